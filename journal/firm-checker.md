# Checking a firm's history

## Problem

The firm store makes several gateways one service. Its authors tested each fault that they had thought of, one at a time and mostly without
other traffic. `tests/faults/firm/` was written apart from the product, from the list of promises below.

## The promises

| Promise | Check |
|---|---|
| A completed call is billed to its user, team, client and matter, at the provider's cost. It is lost only with a disk that could not reach the store, and the report then lists a gap | `check_completed_calls_are_billed_to_their_user_and_matter` |
| A cancelled call is billed for its input, exactly if it has a file, and each call of the judge has a record | `check_cancelled_calls_are_billed`, `check_judge_is_billed` |
| It is billed once. A call that broke off is billed too, unless its disk was lost | `check_each_delivery_has_one_usage_record`, `check_report_counts_each_record_once` |
| A budget of the firm, a team or a key holds within 1% of what the provider bills, and refuses only when it is spent | `check_budgets_hold`, `check_budgets_refuse_only_when_spent` |
| Any gateway accepts any grade, and an acknowledged one is kept once | `check_every_grade_is_accepted`, `check_acknowledged_grades_are_kept_once` |
| Only calls on the failed machine fail, also without store or coordinator, and a cut stream does not look complete | `check_only_calls_on_a_failed_machine_fail`, `check_cut_streams_do_not_look_complete` |
| Conversations and tool exchanges keep their model on any gateway | `check_conversations_and_tool_exchanges_keep_their_model` |
| A node's version never falls. On an old or empty disk it serves the firm's version, also during a coordinator outage | `check_versions_never_fall`, `check_rebooted_nodes_serve_the_firms_version` |
| A block holds once its command ends, and a revoked key stays revoked. A restarted node has both from its first answer | `check_blocks_hold`, `check_revoked_keys_are_refused` |
| The judge gets no erased text, and no table or file keeps an erased label, grade or earlier query | `check_erased_text_is_not_sent_to_the_judge`, `check_erased_matters_are_not_stored` |
| A lost disk takes at most 5 s of the audit log, the replay lists that gap, and the rest replays | `check_audit_log_loses_only_its_last_seconds` |
| The ledger survives the client's disk and a failover | `check_ledger_has_every_upload`. Each upload starts on an empty disk |

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a budget is compared with | The provider's own record of each call | The store's sums, which lack exactly the calls that a fault loses |
| When budgets run out | 150 keys in turn, each good for about 5 s | One budget for the run. It ends once, and rarely during a fault |
| How to see that a model is remembered | Only the first turn is restricted, to a random model | Comparing free choices, which mostly agree anyway |
| Partitions | A TCP proxy per node and store server, which holds bytes or closes in place of a reply | A packet filter, which needs root and cannot lose only a commit's reply |
| Old disks | The kill waits until a block, an erasure, a revocation and a round have followed the copy | A fixed delay, after which the old disk may lack nothing |
| Times | Three allowances for a busy machine: 10 s for a running worker to read a change that no command confirmed, 2 s to reconnect, 2 s for a judge's call in transit. A restarted node gets none | None at all. The product promises a polling rate, not a deadline |
| The machine's own disk | A probe records each `fsync` over 2 s, which then counts as an outage of the store. One over 6 s permits `audit_failed`. A run fails if one stall lasts 20 s, or all cover a quarter of the load | Trusting the refusal's text: a false stall would read the same. Excusing stalls without a bound, as at first, under which a machine that always stalls passes |
| A store from a backup | All checks, once the nodes have sent what it lost | A subset, as at first, which hid [a spent budget's new lease](bug-restored-store-leases-spent-money.md) |

[The run at full load](firm-campaign-at-full-load.md) changed some of these: the two allowances for a busy machine now need `--busy-machine`.

## Bugs in the product

| Finding | Cause |
|---|---|
| Three erasures under traffic left 254 log entries of 960 KB, and took 16, 28 and 85 s | Each node extended every other node's entry by its own links |
| After a kill, 21 of 21 cut streams ended as normal HTTP replies | A request with `Connection: close` got no chunks, so the close marked the end |
| Keys spent up to 20.52 of 18 around outages of the store | An offline worker admitted one call on any rest of a lease |
| After that fix, still 20.52 of 18.10 | A key without an earlier call had no dearest call for the lease to cover |
| Follow-ups left their model after a new table | The table [ignored the gateway's prices](stated-prices.md) |
| 4 turns left their model as a killed gateway's calls moved to the other, with the store up | One failed or slow lookup counted as an unknown conversation |
| 4 turns left their model while a starved mock opened the circuits of all models but a blocked one | The last resort, all models, had no hold before it |
| After a restore of the store, 52 requests of spent keys waited 60 s for 503 instead of getting 402 | The restored spend was below the workers' own |

## Planted bugs

Five bugs were planted together in a copy of the product, at 30 requests a second.

| Planted bug | Reported |
|---|---|
| A reply does not wait for its record's commit | 13 completed calls without a record, in 3 lost gateway disks |
| Conversations are not looked up in the store | 174 turns on another model |
| The judge ignores erasures | 64 calls |
| A starting node skips the store's blocks | 9 answers of a blocked model |
| The audit log is sent once a minute | Nothing at first, because every block and erasure makes the nodes send it. The fault `disk_loss_without_commands` was added, and found 254 lost records |

## Mistakes in the harness

- 157 follow-ups left their model, rightly. The first turn had been forced onto a poor model, which the default limit for long prompts then excluded.
- One more left because the blend had learned the mock's high prices for some models only. All now have the same prices from the start.
- A block ends a hold, which the check at first did not allow for.
- The check of early refusals could not fail, because the firm's own budget overlaps every fault and excused them all. Its corrupted history showed that.
- A kill was timed at its end, so the calls that it had cut seemed to precede it.
- An upload that exits 75 may have completed its round, and the repeat then waited for a round that nobody opened.

## Runs

All ran on one 32-core virtual machine, whose load average was 60 to 200 unless stated.

| Run | Completed calls | Result |
|---|---|---|
| Full load on the replicated store: 285 requests a second during the faults, up to 1,682 open streams, prompts up to 400 KB. A gateway lost its disk during a coordinator outage, and then the primary did | 34,337, with 7,508 grades | No call's cost and no grade was lost, and no budget exceeded. 33 audit records were lost, all within 5 s. The run failed for 3 follow-ups that left their model: a new table put its cost 2.3 to 6.7 above another's, more than the cache saved. The pool then got list prices, which hid the fault. They are now the option `--list-prices`, and [stated-prices.md](stated-prices.md) has the cause |
| The same load and faults without list prices, five times, at load averages of 20 to 150. The first, second and fourth had 10, 1 and 4 turns that left their model, each time for another cause in the table above | 26,515 to 47,972 | The third and, after the last fix, the fifth had no violation, with up to 2,528 open streams. In the third, 75 follow-ups lost their prompt cache in the failover, and no tool exchange its model |
| 14 random faults at 30 requests a second, 5 of them without the coordinator | 9,252 | No violation |
| 22 random faults at 30 requests a second, before the disk probe existed | | Budgets, bills, grades, blocks, keys and erasures held. The machine's disk stalled for up to 19 s, which caused 1,470 refusals and moved one tool exchange. One upload crashed because the source tree was changed under it |
| 8 faults on the replicated store, with a firm budget that ran out | | No violation |
| A store from a backup, and then an empty one | | Versions, blocks, keys, erasures, audit records and the ledger survived. A repeat after the last fixes timed out at a load average of 200 |

Erasing one matter whose requests continue took 15 to 131 s in these runs, also after the fix. How much of that is the machine's load was not measured.

## Not covered

[The independent check](independent-check.md) has since added power losses, full disks, the nodes' clock steps, rotations and restrictions.

- A step of the store's own clock; a partition between the store's own servers.
- Tool exchanges in the Responses and Messages APIs, the LiteLLM plug-in, an in-process `Router`, rate limits, several endpoints, failing providers and reloads.
- Erasure by client or decision ID, and its effect on uploads, blends and a hosted embedder. The other campaigns and `tests/integration/test_ledger_copy.py` have these.
- That a client's upload is sent only after its ledger is copied, and a lone machine's catch-up from a backup.
- The amount of a lost lease.
