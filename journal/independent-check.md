# The independent check of release 0.4.0

A model that did not write the code listed what the requirements and the manual promise, read each checker, and added what was missing.
`python -m benchmarks.faults.release_check` repeats the whole check.

## What was missing

| Gap | Now |
|---|---|
| No real power loss had been run on one machine. The simulated one only shortens files that Python syncs, so it spared SQLite, PostgreSQL, etcd, renames and directories | `--file-systems` gives each data directory an ext4 on a loop device. A power loss is the kernel's shutdown without a flush of the journal, and then a new mount |
| A full disk was a file size limit of 0, which also refuses overwrites and allows new empty files | The same option takes every free block |
| A firm of several gateways had no power loss, full disk, clock step or rotation | It has all four, also a power loss of the whole firm. Gateway keys are replaced throughout each run |
| No check of the firm compared a request's, key's or client's allowed models with what the providers received | `check_text_reaches_only_permitted_models` |
| The firm's checker excused any number of `overloaded` replies | At most a quarter of a node's calls |
| It took an audit record for erased once its vector was | The digests of its labels and text must be gone too |
| It did not check that the store's grades reach an upload, or that nodes take up the last table | Both end each run |
| A round that was refused for a failed build passed | It is a violation |
| The upgrades used only vectors and routing nodes | `benchmarks.upgrade.text_firm` has a text log, a gateway and the move to the name filter |
| Two workloads had been eased | [Restored](bug-eased-fault-workloads.md) |

A planted `synchronous = OFF` in SQLite shows that the new power loss can fail a run: after one fault, six checks reported it, that of durable uploads 138 times.

Copying the image in place of the shutdown was rejected, because the kernel writes back during the copy. A tmpfs has no unsynced state to lose.

## The promises

F is `tests.faults.campaign`, on SQLite and on the replicated store. L is its closed loop (`--extended`), with a lone gateway and the plug-in.
G is `tests.faults.firm.campaign`: two gateways, a routing node and a shared store, single or replicated, with 80% streams. Each check has a corrupted history that it must report.

| Page | Promise | Run | Check, after `check_` |
|---|---|---|---|
| P1 | An acknowledged upload is durable and counted once, across retries and crashes | F | `acknowledged_uploads_are_durable`, `one_receipt_per_round_and_firm`, `weight_is_counted_once`, `tables_come_from_published_rounds` |
| P1 | A refused upload is not counted. A revoked or replaced token cannot upload | F, L, G | `refused_uploads_are_not_counted`, `revoked_firms_cannot_upload`, `old_tokens_lose_their_access`, the fault `rotate_token` |
| P2 | Tables are whole and immutable, and versions rise, also after a restore or a new signing key | F | `tables_are_whole_and_immutable`, `tables_form_one_chain`, `latest_version_never_falls`, `superseded_keys_sign_no_table` |
| P2 | A node's version never falls. A decision carries its version and replays from it | F, G | `node_version_never_falls`, `versions_never_fall`, `decisions_replay` |
| P2 | Nothing undoes a change of the pool or of a price | F | `only_pool_changes_alter_the_pool`, `retirements_and_prices_last` |
| P3 | A round publishes only at 60%, and has one outcome | F | `coverage_decides_the_outcome`, `round_states_only_advance`, `one_round_is_unfinished` |
| P4 | Routing continues without the coordinator, on a full disk and in a clock step | F, G | `routing_continues`, `only_calls_on_a_failed_machine_fail` |
| P5 | Centroids cover 20 queries and sums 5, also across uploads. No text leaves | F, L | `uploads_meet_the_floors`, `upload_differences_meet_the_floors`, `ledger_sequence_has_one_content`, `marker_stays_in_the_firm`, `tables_name_no_firm` |
| Replication | One lost disk, and any kills, lose no commit and need no operator | F, G | The checks of P1 and of spend, and the wait for recovery after each fault |
| Gateway | An answer is the named model's. A cut stream never looks complete. One failing provider fails no request | F, L, G | `completions_come_from_the_named_model`, `incomplete_streams_are_reported`, `cut_streams_do_not_look_complete`, `every_api_answers_while_a_provider_fails` |
| Gateway | Tool exchanges and conversations keep their model, on any gateway | F, L, G | `tool_exchanges_keep_their_model`, `long_prompts_keep_their_model`, `conversations_and_tool_exchanges_keep_their_model` |
| Firm store | A rebooted or new node serves the firm's table without a coordinator, and has the blocks and erasures before it answers | G | `rebooted_nodes_serve_the_firms_version`, `blocks_hold`, `erased_text_is_not_sent_to_the_judge` |
| Firm store | A client continues on an empty disk, and reads every gateway's grades | G | `ledger_has_every_upload`, and the row count of the last upload |
| Spend | Each answer is billed once, at its cost and to its labels, before its reply ends | F, L, G | `answers_are_billed_once`, `usage_has_the_tokens_prices_and_labels`, `completed_calls_are_billed_to_their_user_and_matter`, `each_delivery_has_one_usage_record`, `report_counts_each_record_once` |
| Spend, keys | A budget of the firm, a team or a key holds within 1% | L, G | `budget_is_kept`, `budgets_hold`, `budgets_refuse_only_when_spent` |
| Keys | A new key works and a revoked one does not. Allowed models and providers bind the judge too | L, G | `revoked_keys_are_refused`, `text_reaches_only_permitted_models` |
| Audit | Each decision has an equal record, also after a power loss. Only a full disk drops some, and a lost disk takes 5 s. The replay lists each gap | F, G | `decisions_are_audited`, `audit_logs_replay`, `decision_ids_are_unique`, `audit_log_loses_only_its_last_seconds` |
| Feedback | An acknowledged grade is stored once, and any node accepts it | F, G | `feedback_is_stored_once`, `feedback_is_accepted`, `acknowledged_grades_are_kept_once`, `every_grade_is_accepted` |
| Erasure | The query leaves later uploads, feedback, blends, the audit log and usage records, and nothing else changes | F, L, G | `erased_matters_leave_the_uploads`, `erased_feedback_leaves_the_uploads`, `erased_queries_leave_the_node`, `erasure_takes_exactly_the_labeled_records`, `erased_matters_are_not_stored` |
| Changelog | Earlier releases' state opens whole, and nodes answer throughout an upgrade | `benchmarks.upgrade`, its `stored_state` and `text_firm` | Listings, receipts, decisions, spend and grades are compared |
| README | The demo and the tour work from a clone, a wheel and a git URL | `benchmarks.upgrade.installation` | The tour runs as it is written |

## What it found

| Finding | Cause | State |
|---|---|---|
| One gateway's clock was 40 days slow for 18 s. Spent keys were served again, up to 35.07 USD on a budget of 18.10, 240 usage records were deleted, and 9 follow-ups lost their cache | Each gateway dated records, months and turns by its own clock | [Fixed](usage-clock.md) |
| The same step took 286 audit records out of the store, 84 of them from before it | The node moved its segments' times back, and the others expired them | Fixed |
| A few false dollar rows lowered the blend's input price of several models to a third, and at worst to 5% | [The rows came from the harness](bug-eased-fault-workloads.md), but their error spread to other models | The spread is fixed |
| After an erasure beside held rows, a firm's summary had 2 centroids for 2,052 queries, against 34 for 1,496 without the hold | Held rows kept clusters that had merged meanwhile | Fixed: 34 for 1,816 |

A log of 9,000 texts with control characters, ligatures and listed parties, in three formats, gave the same upload before and after the client's word counts moved into kernels.

### Mistakes in the harness

- A kill on the simulated full disk lost 32 and 59 usage records. The usage log had moved to `pwrite`, which the harness's exemption of `/dev/shm` did not cover. CI's seeds do not draw that fault on a gateway, so nobody had noticed.
- Eight audit records looked unerased. Their client's providers excluded the embedder, so they had no vector to erase. Their labels were gone.
- I first reported the blend's prices as a fault of the product alone, without reading the rows that the harness had sent.

## The runs

They ran on a shared 32-core virtual machine at load averages of 30 to 120, while the source was still changing. So each result is of its commit, and not of the release.

| Run | Commit | Faults | Answers | Result |
|---|---|---|---|---|
| F and L on SQLite, over TLS | 8d90e959 | 60 | 403,418 | No violation |
| F and L on SQLite, with real power losses and full disks | dc02377e | 37 | 169,154 | No violation |
| F on the replicated store, with texts, a power loss of all three machines, a full disk, a clock step and a new signing key | dc02377e | 20 | 146,852 | No violation |
| F with random faults, on each store | dc02377e | 52 and 30 | 261,540 and 150,517 | The harness's own lost usage records, and nothing else. After its fix, a run of that fault and another of 15 random ones passed |
| G on a single server, with real power losses and full disks, clock steps of 40 days, and rotations | 1be2509e, 8d90e959 | 17 each | 6,608 in the second | The two clock faults above, and then no violation |
| G on the replicated store, with real power losses, a full disk and clock steps | 7e8ad1b5, 24304ecd | 8 each | | The clock's faults in spend and conversations, and then no violation |
| G on the replicated store, with lost disks, partitions, a clock step and rotations | 8d90e959 | 11 | 7,839 | No violation |
| G with random faults | 8d90e959 | 12 | 4,068 | No violation |
| G on a store from a backup, and then on an empty one | 4abf82d7 | 3 | | No violation. An earlier schedule also took a gateway's disk, and so both copies of its audit log |
| The state of 0.2.1, 0.3.0 and 0.3.4, on SQLite and on the replicated store | 1be2509e, dc02377e | | | All six opened whole |
| A running 0.3.4 federation on SQLite and on PostgreSQL, and its text firm | 8d90e959 | | | No failed request, and nothing lost |
| The tour from a wheel, a git URL and a clone, and `make demo` | 1be2509e | | | Passed |

The parts take about 175 minutes of CPU together.

## What the checkers excuse

- A call may fail from the start of a fault that stops its node until the node has recovered, which may take 150 to 180 s. No check bounds a recovery more tightly.
- A budget may refuse early if any of its calls overlapped a fault. That covers most keys, so this half of the promise rests on the few others.
- While a gateway cannot reach the store, a plain follow-up on another gateway may change its model, and a running worker may lack a revocation for 10 s more.
- After a restore of the firm store, spend, grades and conversations are not checked, because the manual says that they are lost.
- The differences between uploads are checked on totals, within the periods between erasures. `test_traced_uploads.py` searches all linear combinations, on fixed schedules.
- The references for a blend, an embedding and an exploration are the product's own functions.

## Promises that were not checked under load and faults

Unit or integration tests cover most of these, and were not reviewed here.

- Regret, the lead over each firm's own router, and every rate and latency, such as 30,000 decisions a second. These runs have 15 to 25 firms, and at most 200 requests a second per node.
- The name filter, and what an aggregate reveals. That a firm cannot read another's upload has one scenario, without faults.
- Rate limits, `requires_client`, several endpoints, reloads, surcharges, shadow mode, the holdout and calibration.
- With a shared store: the Responses and Messages APIs, the plug-in, an in-process `Router`, and an erasure by client or decision ID.
- Replacing the token that callers send to a node, `feedback_secret`, the admin's token and the TLS certificates.
- A step of PostgreSQL's or etcd's clock, and a real step of the kernel's. The harness shifts Python's `time`, so file times stay true.
- A disk that lies about `fsync`, tears a sector, or has another file system than ext4. A stalled disk is excused, and not injected.
- Partitions between a replicated store's machines, which need `--packet-filter`. Memory snapshots, and two lost disks.
- A power loss of the primary's machine beside a lagging standby, other than by chance.
- Retention after 30, 31 and 35 days, and how a budget steers over a month.
- A rolling upgrade of the replicated store's machines, and a running federation of a release before 0.3.4.
- The systemd units and the containers. No container engine was available.

## The run on the frozen code

All 21 parts ran at once on commit cac316cf with the new seed 4746, beside a CI run, at load averages of up to 165. **18 passed and 3 failed.** All upgrades and installations passed, as did six of the nine campaigns.

| Part | Failure | Cause | Outcome |
|---|---|---|---|
| `firm-random`, `firm-restore` | The operations made no progress for 180 s | `client erase` took up to three transactions for each of 236 audit segments in each search, and up to 116 s in all | Two transactions now read 64 segments, which took one search from 0.8 to 0.09 s. Both campaigns then passed with the same seeds, at a load of 50 to 80, and erasures took 6 to 21 s |
| `sqlite-file-systems` | 802 decisions had an earlier blend than another worker of their node | The disk was full, so the follower could not store the new blend's table. A killed worker's replacement applied that blend by itself | A known issue. A starting worker cannot tell its own replacement from a restart of the node, which must use the new blend; the supervisor could record that |
| The same | One reply listed a failed model "that would have answered" | The mock aborts every model's stream for that query. The gateway logged the closed connection, and fell back before it had relayed anything | The checker was wrong, and now accepts that for aborted streams only. A second model narrowed that from all interrupted streams |

## The published figures on new seeds

An independent tester (a model) repeated these on a93ae260, on a busy machine.

| Figure | The docs | Measured |
|---|---|---|
| Regret by default, seed 7713 | 0.0067 | 0.0059, and the lowest of all methods in all ten families |
| Against each firm's own router, 12 firms on real processes | | 0.046 against 0.105, with no firm behind |
| Coverage of `client evaluate`, seeds 7713 to 7716 | 95% to 97% | 91% to 100%, with a mean of 96% |
| Coverage of the holdout, 1,000 seeds | 93.5% to 97.7% | 94.5% to 98.3% |
| The best decoder of a party, 48 and 96 firms | 51% to 53% | 52% to 57%. No figure grew with the matter's size, so this is probably the noise of a maximum over eight decoders |
| Decisions per CPU second at 128 connections | 37,000 vectors, 19,000 texts | 27,500 to 33,500, and 17,400 to 25,400 |
| 30,000 decisions a second on one worker | None fails | One of three runs refused 450 with 503 |
