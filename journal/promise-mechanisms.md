# How each promise is kept and checked

`docs/guarantees.md` states the promises and their current limits. This entry records the mechanism that was chosen for each detail, and the check that would notice its failure, as of release 0.4.0. Test paths are below `tests/`, and the `check_*` functions belong to the history checker in `tests/faults/`.

## P1: An acknowledged upload is durable and counted exactly once

| Detail | Mechanism | Checked by |
|---|---|---|
| A receipt survives any crash | The receipt is sent after the commit. SQLite syncs each commit. PostgreSQL waits for a standby, also in transactions that only read. | `check_acknowledged_uploads_are_durable`, `test_crash_at_each_step_from_accept_to_publish`, `integration/test_replicated_store.py`, `test_primary_that_resumes_from_a_memory_snapshot_loses_no_commit` |
| A PostgreSQL that loses an acknowledged upload under running coordinators raises the restore alarm | Each coordinator looks up the receipts that it has issued, every second until their round ends. | `test_coordinator_raises_the_alarm_when_its_running_store_loses_an_acknowledged_upload` |
| A retry gets the same receipt, also after the seal. Other bytes are a conflict. | `(round, firm)` is a primary key, and the signature is deterministic. | `check_one_receipt_per_round_and_firm`, `check_receipts_match_requests` |
| An upload is either acknowledged and in the manifest, or refused and not in it | Accepting takes the round lock shared, and sealing takes it exclusively. | `check_refused_uploads_are_not_counted`, `test_manifest_equals_the_acknowledged_uploads_that_race_the_seal` |
| An upload counts once toward coverage, and once in a table | Only its own round credits it. A table is built from the manifest and each absent firm's latest upload, whose digests are verified. | `check_weight_is_counted_once`, `check_tables_hold_one_upload_per_firm`, `check_tables_come_from_published_rounds` |
| A revoked firm cannot upload | The upload's transaction reads the member. | `check_revoked_firms_cannot_upload` |
| A replaced token cannot upload, and the nodes of a removed firm get no table | A replaced token keeps only read access, for its grace period. Both changes are in the signed change log. | `check_old_tokens_lose_their_access` |
| A stalled upload holds up nobody | The body is read before the transaction, under a total deadline. | `test_stalled_firms_delay_neither_the_others_nor_the_end_of_the_round` |
| A firm can neither read nor replace another's upload | No endpoint returns an upload, and the token must name the summary's firm. | `test_firm_can_neither_read_nor_replace_the_upload_of_another` |

## P2: Tables are whole and immutable, and a node's version never falls

| Detail | Mechanism | Checked by |
|---|---|---|
| A version has one content | A table is one signed file, published in one transaction under the exclusive lock. | `check_tables_are_whole_and_immutable`, `check_tables_form_one_chain`, `test_coordinator_paused_before_it_commits_a_table` |
| Versions rise, also after a restore | A version is at least the Unix time in milliseconds. `admin recover` republishes above every lost one. | `check_latest_version_never_falls`, `test_restored_store_publishes_nothing_until_admin_recover` |
| No round, republish or recovery undoes a change of the pool, a price or a context size | Publishing limits a table to the current pool. | `check_only_pool_changes_alter_the_pool` |
| After a reply with version v, each later request to that node gets v, a later version or an error | The node persists the table and two floors, then raises a shared word that each worker reads before each batch. | `check_node_version_never_falls`, `unit/router/test_table_sync.py` |
| A routing client never returns a lower version than it has returned | It sends its highest version as `min_table_version`, and discards a reply that another call has overtaken. | `check_node_version_never_falls`, `integration/router/test_client_failover.py` |
| A node on an old or empty disk serves nothing old | It starts only at or above its second floor, which is outside the data directory, or after a coordinator has answered. | `test_node_that_reboots_on_an_old_disk_waits_for_a_coordinator` |
| A decision carries its version and can be replayed from it | It is a pure function of table, blend, query and parameters. | `check_decisions_replay`, `test_every_decision_replays_across_an_addition_a_retirement_and_a_republish` |
| A superseded key signs no later table | The store names its key, and each signature carries the chain of keys. | `check_superseded_keys_sign_no_table`, the fault `rotate_key` |
| A text is embedded for the table that decides it, also while the embedder changes | A node switches table and embedder together. | `check_decisions_replay` |
| A damaged or forged table is refused | The node verifies the signature of each table that it receives or finds at its start. The workers' packed copy has a checksum. | `faults/test_decoder_fuzzing.py`, the faults `corrupt_disk` and `corrupt_disk_while_running` |

## P3: A round publishes only at 60% coverage

| Detail | Mechanism | Checked by |
|---|---|---|
| Exactly 60% publishes, and one sample less is refused | The seal compares integers, with the weights frozen at the opening. Credit is capped at what an upload summarizes. | `check_coverage_decides_the_outcome`, `test_exactly_sixty_percent_publishes_and_one_sample_less_is_refused` |
| A round has one outcome, and at most one round is unfinished | Each transition is a compare-and-set under the exclusive lock. | `check_round_states_only_advance`, `check_one_round_is_unfinished` |
| A wrong clock stops no round for long | Coordinators count down a round's remaining time in the store, and time the schedule on their monotonic clocks. A build lease that starts far in the future counts as elapsed. | The faults `clock_step` and `clock_step_crash`, `test_forward_clock_step_does_not_seal_the_round` |
| A held or refused round leaves the previous table in force | Only a published round has a table. | `check_tables_come_from_published_rounds`, `check_derived_tables_come_from_published_rounds` |

## P4: Routing continues while the coordinator is down

| Detail | Mechanism | Checked by |
|---|---|---|
| No fault of a coordinator or the store fails a routing request, nor does the node's full disk or clock step | A node decides from its own copy, and follows the coordinator in the background. | `check_routing_continues` |
| A node that restarts during an outage resumes | It finds its table and its second floor. | `test_routing_loses_no_request_while_all_coordinators_are_down` |
| With a shared firm store, a rebooted or new node serves during an outage, at or above every version that the firm has served. Running nodes need neither store nor coordinator. | A node records each table there before it serves it, and applies the store's blocks and erasures before it answers. | `integration/router/test_shared_store.py`, `integration/test_firm_cluster.py` |
| `RouterClient` and `AsyncRouterClient` lose no request while one healthy node has the version that they last returned | They hedge and fail over. | `check_routing_continues` |

## P5: No per-query record leaves a client

| Detail | Mechanism | Checked by |
|---|---|---|
| Each centroid covers at least 20 distinct queries, and each sum at least 5 | The client withholds the rest, and the coordinator refuses smaller values. | `check_uploads_meet_the_floors` |
| No combination of uploads isolates fewer | The ledger freezes disjoint groups and cells before the first byte is sent. | `unit/client/test_release_privacy.py`, `faults/test_traced_uploads.py`, `check_upload_differences_meet_the_floors` |
| A missing or old ledger sends nothing, also if the coordinator was restored too | Its sequence number is compared and set at the coordinator, and kept in memory-backed storage. A backup continues only after it has reproduced every later upload, or from the ledger in a shared firm store, which has each commit first. | `check_ledger_sequence_has_one_content`, the faults `old_disk` and `empty_disk`, `integration/test_restored_ledger.py`, `integration/test_ledger_copy.py` |
| A power loss takes neither the ledger nor the bytes of an upload | Both are synced before the first byte is sent. | `check_clients_keep_their_uploads`, the fault `power_loss` |
| Noisy copies fill no floor, and a log that is embedded again is not released again | Only distant members count, and vanished queries are searched for. | `unit/client/test_near_copies.py` |
| A rewritten row is not released again | Its text's digest or declared key identifies it, or else it is held. | `unit/client/test_row_identity.py`, `unit/client/test_suspected_duplicates.py` |
| A raised floor covers old groups | They are merged. | `unit/client/test_floor_increase.py` |
| An erased query leaves every later upload, also after a power loss | Its group and cells leave whole. The erasure is synced, and the coordinator then refuses an older ledger. | `check_erased_matters_leave_the_uploads`, `check_erased_feedback_leaves_the_uploads`, the fault `old_disk_after_erasure` |
| A table names no firm | It holds only a digest of the manifest. | `check_tables_name_no_firm` |
| Query text is in no upload, ledger, coordinator file, log line or error | Errors name rows and columns, never content. Feedback and its copy in the state directory hold excerpts. | `faults/test_planted_marker.py`, `check_marker_stays_in_the_firm` |

## Restores

A restore undoes nothing that a reachable party can prove. Nodes and coordinators follow one rule: **a process that
starts does not trust its own disk until a copy elsewhere confirms it.** That copy is a floor in memory-backed storage,
which a restart keeps and a reboot loses, or else the other side of the connection.

| What a restore lost | How it comes back | Checked by |
|---|---|---|
| Retirements, prices, settings, revocations and removals | Nodes, clients and the admin command keep the signed change log. A node gets no table until the store has every change that the node holds. The order of their return does not matter. | `test_stores_converge_whatever_the_order_and_the_subsets_of_deliveries`, `check_retirements_and_prices_last`, `check_revoked_firms_cannot_upload`, `test_changes_survive_a_restore_of_the_store` |
| A revocation or a retirement, on a coordinator that starts on an old disk | After a restart, from its copy of the change log in memory-backed storage. After a reboot, and at every start on PostgreSQL, it waits up to 25 s for the nodes that were polling. | `test_rebooted_store_waits_for_a_slow_node_that_holds_a_revocation`, `test_restarted_coordinator_returns_a_revocation_that_no_member_holds` |
| The latest table | A node returns it. | `test_changes_survive_a_restore_of_the_store` |
| The latest version, on the store and the node at once | Versions grow with the clock. A coordinator that cannot confirm its store waits for its members, and republishes before it answers a starting node. | The fault `old_disk_with_nodes`, `test_version_does_not_fall_when_store_and_node_reboot_on_old_disks` |
| A version that was ahead of the clock | Such versions still grow with time, at half the clock's rate. | `test_unnoticed_restore_publishes_above_lost_versions_after_a_clock_step` |
| A node's blocks | The coordinator keeps a copy, under the node's credential, data directory path, and name or first host name. | The same fault, `test_block_survives_a_reboot_on_an_old_disk` |

## A node's controls, and the gateway

| Detail | Mechanism | Checked by |
|---|---|---|
| A blocked model is neither chosen nor a fallback, also on a restored data directory | Each worker rereads the list, which has copies beside the second floor and at the coordinator. | `check_decisions_replay`, the fault `block_model` |
| Exploration stays within its rate on every prefix of a process's decisions | One query of each block but the first explores. | `check_exploration_is_capped` |
| A node with a blend uses it for every decision and says so | The blend applies to each table of its embedding space before that becomes active. A new blend reaches all workers within a second. | `check_nodes_use_their_blend`, `check_decisions_replay` |
| The gateway's answer comes from the model that its decision names | A fallback is a new decision, made only before the first byte. Pool and context sizes come from the table that decides. | `check_completions_come_from_the_named_model`, `check_decisions_replay` |
| An incomplete stream never looks complete | It ends with an error event. SIGTERM lets streams finish. | `check_incomplete_streams_are_reported` |
| A tool's result goes to the model that called the tool, also after a reboot or on another gateway | The hashes of IDs are durable before the reply ends. | `check_tool_exchanges_keep_their_model`, `integration/gateway/test_shared_usage.py` |
| Each answer counts once toward the spend and the budget | An estimate is logged before the call, its record is durable before the reply ends, and the firm store takes each decision ID once. | `check_answers_are_billed_once`, `check_usage_has_the_tokens_prices_and_labels` |
| A budget holds within 1% over all gateways, also after a kill | Workers spend from leases. With `"cheapest"`, each reads the spend once a second. | `check_budget_is_kept`, `integration/gateway/test_shared_usage.py` |
| One provider that fails or hangs before its first content fails no request, in any of the three APIs | The request falls back, and the gateway hedges a stalled call. | `check_every_api_answers_while_a_provider_fails`, `check_stalled_calls_move_to_another_model` |
| A model regains its traffic when its provider recovers | A request probes it at least every 8 s. | `check_recovered_models_regain_their_traffic` |
| A conversation with a valuable prompt cache keeps its model | The saving counts in that model's favor. | `check_long_prompts_keep_their_model` |
| Text reaches only allowed models, and the judge gets none of an excluded or erased client | Restrictions apply to each attempt, and the judge rereads both lists for each answer. | `check_text_reaches_only_permitted_models` |

## The audit log and feedback

| Detail | Mechanism | Checked by |
|---|---|---|
| Each decision has a record that equals its reply, also after a kill or a power loss | The record is flushed to the disk before the reply is sent. | `check_decisions_are_audited` |
| Only a full or failing disk drops records, and the replay lists them as a gap | Sequence numbers are consecutive, and a stream's start is synced before its first reply. | `check_decisions_are_audited` |
| The log replays after every fault | A block that never reached the disk is a gap, not damage. | `check_audit_logs_replay` |
| No decision ID is given twice | Each process starts a new stream with a random ID. | `check_decision_ids_are_unique` |
| A node stores acknowledged feedback exactly once | The row is synced before the reply, and a repeat finds it. | `check_feedback_is_stored_once` |
| Any of a firm's nodes that share a firm store, or without one a token or `feedback_secret`, accepts a grade, also after the audit record or the deciding node is gone | The decision ID carries its own encrypted record. | `check_feedback_is_accepted` |
| `client erase` takes a query out of a running node's audit log, feedback and blends, and its labels out of the usage records, and changes nothing else | The erasure is logged first, and a node finishes it after a kill or a restore. | `check_erased_queries_leave_the_node`, `check_erasure_takes_exactly_the_labeled_records`, `check_decisions_are_audited` |

## The run on separate machines

`tests/faults/README.md` has the procedure.

A run with release 0.3.0 and its checks, on 12 x86-64 virtual machines found no violation. It had the replicated store, 400 firms of which 6
ran the real client, 13 to 15 models, text queries and default exploration. Its nodes were three servers, two gateways, an
application and two LiteLLM plug-ins. The link to the coordinators had a round trip of 80 ms and lost 0.1% of its packets.

| Measure | Count |
|---|---|
| Power losses, counted for each machine | 22, of which 8 ended on an old disk and 2 on an empty one |
| Partitions, and paused machines | 3 and 2 |
| Decisions replayed | 3.3 million |
| Acknowledged uploads | 7,990 |
| Rounds | 11 published, 13 refused |
| Acknowledged grades, a third of them on another node | 6,656 |
| Answers in the closed loop | 7,634, with 772 grades from the judge and 7 erased clients |

All three store machines and five of the nodes came back on old disks together, which lost a firm's removal, a replaced
token, a retirement and a list price until the recovery. The run also included changes of the embedder, new blends, a block
and a key rotation. It had no full disk or clock step, which the campaigns on one machine inject.
The journal has every run, what it found, and
what no run covers.

Random faults rarely hit a window of milliseconds. `integration/test_replicated_store.py` and
`integration/test_store_promotion.py` force the store's known interleavings.

### Recovery times

`python -m benchmarks.faults.recovery`, on loopback on an AMD EPYC virtual machine with 8 vCPUs. The time runs from the
fault until 12 firms, spread over 3 coordinators, all have a receipt; 5 trials. Replication
has the times of the store itself.

| Fault | Median | Range |
|---|---|---|
| Coordinator killed | 0.13 s | 0.12 to 0.16 s |
| Coordinator paused | 1.10 s | 1.07 to 1.12 s |
| Database primary killed | 12.0 s | 11.8 to 12.5 s |
| Database primary paused | 15.5 s | 13.4 to 15.6 s |

With 80 of 400 firms stalled mid-body, the other 320 full-size uploads took a median of 35 ms and at most 74 ms, from 8
senders. Without stalled firms they took 25 ms and 49 ms. The round was sealed within 0.12 s of its deadline.
