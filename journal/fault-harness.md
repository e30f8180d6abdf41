# The fault harness and what it found

## Problem

The five promises are about histories, not single calls: "an acknowledged upload is counted once" fails only when a
crash, a retry and a seal meet. Each component's tests inject the faults that its author thought of. So the harness was
written apart from the product, from the list of promises, and sees only what a client sees.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to check | One small check per detail, over the whole history. Receipts and tables carry unique digests, so no search over orders is needed. "Never falls" is a sort and a running maximum. | A general linearizability search: it cannot take 26 million decisions, and does not name the broken promise. |
| Where to record uploads | In an HTTP proxy per party and coordinator. It sees the real client's bytes, and the receipt even when it then drops the reply, so a lost acknowledgement still binds the coordinator. | In the callers: a killed client records nothing. |
| Crashes inside a transaction | A `sitecustomize` module hooks SQLAlchemy's events and signals the process group before any write, and before and after COMMIT. | Hooks in the product. Random kills alone, which rarely hit the moment after COMMIT. |
| Full disk | `RLIMIT_FSIZE=0` on running processes. It needs no privilege, and is harsher than ENOSPC, since overwrites fail too. | A small file system per role, which needs root. Real ENOSPC was run on separate machines, and once on tmpfs for a node, SQLite and a client. |
| Store partitions on one machine | nftables rules on ports, in a private network namespace, with Patroni paused. | Proxies: every etcd and replication address would have to be rewritten. |
| Real clients | One process per attempt, from a fork server that has done the imports. | A new interpreter per attempt: its start-up is longer than many of the rounds. |
| Restores | Events between the backup and the restore are left out, and every check runs on the rest. Version uniqueness, node versions and replay still cover the lost interval. | Leaving restores out of the random campaign. |

A returning routing node stays cut off from the coordinators for its first half second. Otherwise it fetches the latest
table at once, and a rollback would pass unseen.

## Does it detect anything?

The checker's own tests use synthetic histories. To test the whole path, three bugs were planted in copies of the
product:

| Planted bug | Run | Reported |
|---|---|---|
| Uploads are accepted after the seal | SQLite, 41 faults | 25 uploads missing from a sealed manifest, 10 changed manifests, 7 tables with wrong counts |
| A starting node ignores its floors | The same run | 1,721 decisions below an earlier version |
| `synchronous_commit=local` | Replicated, 83 faults | 31 reports of lost uploads, 38 reads of an older version, a forked table chain, a restore alarm |

## Bugs in the product

No run found a violation of P1 to P5. These were found, and are fixed:

| Found by | Bug |
|---|---|
| Campaign, `client:old_disk` | A reset of an old ledger kept its 21 empty clusters. 330 new queries spread over them, none reached 20, and the firm had "nothing to release" for two rounds. |
| Campaign, `coordinator:old_disk` | A store restored between a client's status request and its ledger advance gave a permanent ledger error, although the next attempt would succeed. `client run` exits on that error, so the firm would have left all later rounds. |
| Table fuzzing | Finite but huge values passed validation. The kernel overflowed, and a request without constraints had no eligible model. |
| Request fuzzing | An unknown JSON field gave HTTP 500 on a routing node: the error path itself raised `KeyError`. |
| HTTP fuzzing | Malformed bytes after a valid request closed the transport under the running handler. Any peer could fill the coordinator's log with tracebacks. |
| ENOSPC on tmpfs | The coordinator answered uploads with 503 and logged nothing, so an operator saw no cause. |
| Marker test | `client check` was not registered as a command. |

Reading the store, the table sync, the group commit and the ledger for races gave one suspicion worth a test: a worker
that is replaced after its data directory was swapped would map another shared word than its siblings. It was wrong,
because the supervisor maps the word before it forks. The fault stays in the campaign.

## What it missed

A separate review of the replicated store then reproduced three interleavings that lost acknowledged commits, such as a
voter that returns to a deposed primary. About 200 random faults on the store and its coordinators had hit none. The
campaign lets the store become healthy between two of its faults, and so never stacks them. Zero violations under random
faults is weak evidence for an election protocol; forced interleavings are needed beside it.

## Mistakes in the harness

- **Too few rounds published.** Raw firms had weights up to 6,000 and summarized 3,200 samples, so full participation
  gave about 70% coverage: one run published 19 of 322 rounds. With weights up to 3,800, about 60% of rounds publish.
- **Uploads did not race the seal on a busy machine**; they were simply late. The operator now waits for the early
  uploads, and only three firms send within 0.1 s of the seal.
- **On two busy cores a real client never succeeded.** An attempt took 14 s or more, and no round stayed open that long.
  A round now waits up to 20 s for a client that has missed twice.
- **A paused client died of SIGHUP.** The kernel sends it to an orphaned process group with a stopped member, so a
  campaign in the background needs its own session.
- **Exit status 255.** `multiprocessing` polls all children when one starts, which races with `join` in another thread.
- **Counting steps across all tables** let the background deletion of old uploads shift the index, and the crash test
  ended before it reached the publication. It now counts per statement, and asserts that each moment was reached.
- **The replay test assumed that a new model with random evidence gets traffic.** The model now has the best quality.
- **The checker took over 5 minutes** on one history, because it scanned all events for the setup once per manifest
  entry, and decoded each upload again. With both cached it takes 14 s.

## A second review

A reader of the design and the docs who had written neither the product nor the harness listed the promises again.

- **Three had no check**, and now do: one content per ledger sequence number, no firm name in a table, and a republished
  table descends from a published round. Differences of uploads were checked for one model, and now for all three.
- **The two real leaks were outside the campaign's reach**, because its logs hold only distinct, appended queries. See
  [query-identity.md](query-identity.md).
- **A truncated ledger block could load.** The unread part of a reused buffer still held the block's bytes, so the checksum
  matched. An existing test failed by chance, and the size is now compared.
- **The launcher's ports overlapped one machine's ephemeral range**, which stopped one campaign before its first fault.
  All seeds were started again after the fix.
- **The int8 product was run without VNNI**, under `valgrind --tool=none`. Signed weights saturate there, the self-test
  notices, and all 120 extreme cases are exact: the router's with unsigned weights, and the client's with weights up to 63.
- **A raised floor does not cover old groups.** With the floor at 50, deleting 20 old rows changed a size from 400 to 380.
  The only cure is to withhold all earlier evidence, so the docs state the limit.
- **The changes to the harness above removed no assertion.** The cap of 10 crash steps can miss the publication's update
  of `rounds` if lease renewals use up the steps, but the other pattern crashes before and after that commit. The wait for
  a slow client makes one liveness condition easier: a client need not fit into a 3 s round.

The first campaign had 602 faults and ran before the store's binding votes and the client's hedge backoff. The repeat on
the final code had 668, and found no violation either. On 7 machines, the longest time without an acknowledged upload rose
from 23 s to 48 s under the same schedule, and 403 uploads were acknowledged instead of 621.

## A third review, with wider records

Another reader listed the promises afresh from the design, the README and every page of the docs, and compared each with
the checks. The first two campaigns had passed 1,270 faults, so the question was what they could not see.

| Promise | Why no history could violate it | Now |
|---|---|---|
| Routing continues while the node is cut off from the coordinators, or has a full disk | `check_routing_continues` excused every failure during any fault on that node, including these two. | Only a fault that stops the node excuses a failure. |
| The gateway and the in-process `Router` are nodes | Neither ran in the campaign. | Both do, under all node faults. |
| One audit record per decision, visible gaps, unique IDs, durable feedback | Decision IDs were not recorded, and no disk was read. | Each reply is joined with its record. |
| Decisions are identical everywhere | Estimates were compared within 1e-6, and only `cost_weight` varied. | Bit for bit, with the first fallback, `allowed_models`, `max_cost`, raw batches and invalid neighbors. |
| `min_table_version` orders replies across nodes | It was never sent. | One client sends its highest version. |
| The ledger and the bytes are on disk before the first byte is sent | A kill keeps the page cache. | Power losses, real and simulated, and a check of the state directory. |
| Repeats are one query | The logs had none. | Half of the appended rows are repeats. |
| A pool change survives an open round, and a table carries its round's manifest digest | No check. | One check each. |
| On separate machines, a node fails only during its faults | `--failing` excused two of three nodes for the whole run. | Fault intervals come from heartbeats of each machine. |

### What that found

| Found by | Violation | Fix |
|---|---|---|
| Campaign, `old_disk_while_running` on the application | **P2:** 41 decisions below an earlier version. A worker that was forked after the data directory was replaced mapped a new shared word and started a second follower. The same suspicion had been tested before, but only on the server, whose supervisor maps the word before it forks. | A second word and follower lock beside the second floor. |
| Simulated and real power loss | `audit replay` failed for ever on segments that came back empty. Lost decisions were listed as `rotated`, or not at all: 178,896 on one machine. Another lost records that were 190 s old, although the docs said about 30 s. | A flush every second, a synced stream start, and empty blocks read as gaps. |
| Campaign, `full_disk_kill_child` | A worker that started on a full disk listed 2,195 dropped records as `rotated`, and would have left no gap had it ended first. | The stream keeps its empty first file. |
| Campaign, `corrupt_disk` | Valid feedback got 400 while the node's own table file was damaged, so a caller would drop it. | 503. |
| Reading, then `clock_step_crash` | A build lease from a clock that was ahead blocked the round until that time: 28 s for a step of 30 s, and so two days for a step of two days. | A lease far in the future counts as expired. |
| Reading | After a clock excursion, versions are consecutive, so `admin recover` reused lost ones. | It skips a million identifiers. |

Every one of them is in a path that the earlier campaigns did not run. More seeds would have found none.

### Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| One timeline for 25 machines, with clock steps | Monotonic time on each machine. One machine records all uploads, and one all decisions of a node, so every order check uses one clock. Only fault intervals cross machines, with 0.3 to 0.5 s of margin. | Wall clocks with an error bound, which would hide an inversion of a few milliseconds. That is the size of a table swap. |
| Where to check 150 million decisions | On each node's machine, against its own audit log: about 2 minutes in parallel. | Collecting 7.7 GB of replies and 46 GB of audit logs on one machine. |
| Load generator | The Python recorder with pipelined bursts of 64: 43,000 decisions per second from 3 processes. | The C generator, which neither reconnects nor keeps absolute times. |
| Power loss on one machine | `sitecustomize` notes each file's size at its `fsync`, and the fault cuts files there or later. It found the same audit bug as the real power losses. It cannot see a missing `fsync` of a directory. | A block device that drops writes, which needs root. |
| An audit log on a lost disk | The fault renames the directory, and the check reads all of them. | Excusing the records, which would have excused most of a run. |
| Replay through the gateway, which normalizes embeddings | Queries lie at least 0.01 from a rounding boundary of the quantizer. | A tolerance, which would hide a wrong decision. |

### Mistakes

- **18 tables "miscounted" their uploads** on separate machines. The remote firms were registered with a weight of 300 and
  their logs grew to 2,300 queries, so the builder capped them at four times the registration, as documented. They now
  register 1,000.
- **The fsync recorder stopped PostgreSQL's supervisor**, which runs as another user and could not write its notes.
- **"Failures without cause" of 0.1 ms** on the gateway and the application. Each quick retry advanced a connection's
  schedule, so after an outage it slept for seconds, and woke on a connection that the next fault had closed.
- **A cold kernel cache took a client 100 to 190 s** on busy cores, longer than a short campaign. So few client faults
  were injected. The faults now start after each client's first upload.

### Planted bugs

| Planted bug | Reported |
|---|---|
| Feedback is not synced | 557 lost rows |
| A client writes an upload's bytes without a sync | 7 uploads missing from the state directory |
| A node ignores `min_table_version` | **Nothing**, in 63 faults: the client's own preference for the highest version hides it while any current node answers. The new fault `kill_beside_lag` gives 423 reports. |

### The repeat on the final code

The schedule of 35 faults ran three times on 25 machines. The first run found the audit violations above, and the others
none, at means of 347,000 and 337,000 decisions per second. The longest time without an acknowledged upload was 43 s in
the first run, and 32 s and 34 s in the others. In between, the store's wait before an election fell from 12 s to 2 s.

18 campaigns with 1,478 faults then made four reports:

| Report | Cause | Change |
|---|---|---|
| Feedback got 500 on a full disk | The first feedback after an installation compiles the audit reader's kernel, and Numba could not write its cache. | The product replies 503. That first feedback still takes about 3 s. |
| A recovery changed the pool | The operator had retired a model during the restore alarm, as the manual advises, and the recovery published that. The check was wrong. | It lets a recovery add or retire only the one model that the operator changes. The recorded runs used a wider exemption, of all recoveries. |
| A fault "did not end" | Stacked faults kept the store down for over 60 s, the default of the harness's admin client. The run recovered. | The client waits for the 150 s that every other wait has. |
| One request to the application hung for 20 s | It began 0.4 s into a partition of the store, whose filter dropped by local port alone. Most likely it shared that port; this was not reproduced. | The filter matches both ports. |

Four further runs with 494 faults, seed 232 of the first and the last report among them, made none.

## A fourth review: the optional features

The promises were listed once more. Everything that is off by default had been left out of the campaign, and so had two
commands that change a running node.

| Promise | How a history shows it | Rejected, and why |
|---|---|---|
| An erased query is in no later upload | Each of three matters owns one coordinate of the embeddings, which is 0 in all other rows, and adds 1/512 to qualities that are otherwise multiples of 1/16. So a centroid or a sum that holds one of its rows shows that. | Reading the ledger, which takes the client's word. Totals, which an erasure changes by any number. |
| An erasure reaches a running node's files, and nothing else | The first `client erase` is killed. Afterwards each earlier record of those queries must lack its query and keep its decision, and no other record may change. | Excusing the replay's `erased` gaps. A whole segment can be one, which would hide lost records. |
| Blends and exploration replay | Replies carry the blend and the flags. The reference explores by choosing with negated margins. | Trusting `audit replay`, which runs the same kernel as the node. |
| Exploration stays within its rate | The draws in the audit log, on every prefix of each stream | Counting `is_exploration`. It is set only if the draw changes the choice, so a planted excess passed. |
| A block outlasts a restore | The replay omits the model between the two commands, and accepts either choice while one of them runs. | |
| A stream is whole or visibly incomplete, and comes from the named model | The query index decides what each model sends, refuses or breaks off, in parts that end inside an event. | One event per reply. Only the first of equal ones is kept. |
| A price or context size applies from its version on | The operator changes both during builds, and a quarter of the embedding calls take up to 0.3 s. | |

Uploads on both sides of an erasure can no longer be compared by their totals, so one client never erases.

### Planted bugs

| Planted bug | Reported |
|---|---|
| An erasure retires groups but not cells | 9 and 30 uploads with an erased matter |
| An erasure skips the last audit segment | 6 records |
| A worker that finds its packed table damaged does not blend | 19,189 decisions |
| The block list has no second copy | `router unblock` failed after the restore |
| A broken stream ends without an error event | 463 replies |
| The first block of queries explores | Nothing from the flags; 45 streams from the draws |
| The gateway takes the eligible models from the table before the embedding call. This was [a real bug](gateway.md#the-table-can-change-during-the-embedding-call), found by chance on 2 cores. | Nothing with a slow embedder alone, because a new model has no evidence and is not chosen. With changes of the context size, 1 decision in 4 minutes. |

### The earlier corrections, reviewed

| Correction | Verdict |
|---|---|
| A recovery may add or retire the operator's one model | **Strictness was lost.** No other model ever changes, so no recovery could fail the check. It now needs a recorded request of the same direction between the restore and the recovery. |
| The admin client waits 150 s | It is the limit of every other wait, and no promise bounds an outage under stacked faults. |
| The packet filter matches both ports | It drops the same connections of the target, and no others. |
| The lagging standby is paused | Every assertion stays, and the test now has the premise that it needs. |
| A disk fills without a pause ([the stall on a full disk](full-disk-stall.md)) | Stricter: the harness no longer stops the node without a record. |

### Mistakes

- **Exploration "exceeded its rate"** because a restored disk repeats the records of the lost one.
- **A fallback was "missing".** With one model blocked, only a model without evidence was left, and the kernel does not
  list one behind a model with evidence. The manual had not said so. The reference now follows the kernel here.
- **A short campaign erased nothing**: with 1% of 1,000 rows in three matters, one had no row. The minimum of activity
  caught that. The oldest rows now include each matter.

### The repeat on the final code

The check ran twice, because a fix to the gateway's supervisor came between.

| Commit | 25 machines, 34 faults | Campaigns |
|---|---|---|
| e64ecce | 115.1 million decisions, a mean of 361,000 per second and at least 306,000; no violation. Uploads waited up to 41 s. | 24 runs, 1,951 faults, 22.4 million decisions. One run failed its minimum of activity: its first client fault took the ledger before an upload showed the erasure. The faults now start after that upload. |
| 2a37204 | 110.7 million, a mean of 346,000 and at least 287,000; no violation. Uploads waited up to 25 s. | 22 runs, 1,679 faults, 14.7 million decisions. **One violation of P2.** |

With seed 941, one version had two contents. Versions were ahead of the clock, so each was its predecessor plus 1. A
republish took the next one between a disk snapshot and its restore. The restored store then gave that version to a change
of a context size, before any node's poll raised the alarm. Nodes served only the first content, so no decision was wrong.
The third review had fixed the same cause for `admin recover` alone. The campaign most likely reached it now because the
operator publishes more often. `tests/faults/test_version_reuse.py` reproduces it.

| Option | Verdict |
|---|---|
| Advance by the time since the previous version | That time is negative after the clock steps back, which is the failing case. |
| Store the clock's offset | A snapshot from before the step back lacks it, and both histories then compute the same first version. |
| **The next integer that is congruent to the clock, modulo a prime** | It needs no state. Two versions are equal only if their times differ by a multiple of that many milliseconds. |

Within 1 s of the clock, versions stay consecutive. Otherwise two tables in one millisecond, or a small skew between
coordinators, would put versions further ahead. A recovery while versions are ahead skips 1,000 of the largest steps.

Our first prime was 1,000,003, for the fewest collisions. A review showed that versions then advance as fast as the clock
while publications are under 17 minutes apart, so the clock never caught up, and `admin recover` landed 940 s and
3,940 s below a lost version in two examples. The prime is now 10,007.

## The runs of release 0.2.1

No run lost data or gave a wrong decision. One found a version with two contents, after a clock step and a restore. The
runs below are from commit 2a37204, which lacks the fix; `faults/test_version_reuse.py` checks it.

### Separate machines

**No violation in 110.7 million decisions under 34 faults.** The 25 x86-64 virtual machines were 3 store nodes with a
coordinator each (3 cores), 8 servers with 3 workers (6 cores), a gateway, an application, 2 machines with 3 clients
each, 1 for `rounds` and 9 for `routing`, with `--requests-per-second 46000 --processes 3` for each server. Five nodes
had a blend, and five explored. The link between the firms and the store nodes had a round trip of 80 to 100 ms and lost
0.2% of its packets. Every link but the application's had TLS.

| Measure | Result |
|---|---|
| Faults, in 312 s | 15 power losses, 6 partitions, 4 full disks, 4 pauses, 3 clock steps of an hour and 2 kills, many of them on several machines. After the power losses, 2 disks were old and 4 empty, and once the clients' clocks were an hour behind. |
| Decisions per second | Mean 346,000. It was below 300,000 in 7 seconds, and 287,000 in the worst. |
| Blended and explored decisions | 53.4 million and 213,000 |
| Calls of the failover clients | None failed, for 4.4 million decisions. The slowest took 0.12 s. |
| Acknowledged uploads | 1,005, of which 312 from real clients; 645 requests had an unknown outcome. Five erased matters left the uploads. |
| Rounds | 42 published, 49 refused |
| Audit records, acknowledged feedback | 111.0 million, 5,725 |
| Longest time without an acknowledged upload | 25 s: all store nodes cut off from each other for 12 s, then one lost its power and its disk. Another run of this schedule had 41 s, when a pause and that partition followed each other. |

The tables had 256 dimensions and 3 or 4 models, and the requests repeated 1,024 queries in pipelined bursts of 64. So
this is a check of answers at that rate. [Performance](../docs/performance.md) has the speed figures.

### Campaigns

| Run | Seeds | Faults | Decisions replayed | Uploads acknowledged | Rounds published, refused | Violations |
|---|---|---|---|---|---|---|
| SQLite, `--faults 50` | 927 to 936 in steps of 3 | 485 | 3,434,535 | 3,875 | 247, 167 | None |
| Replicated, `--packet-filter`, `--faults 12` | 928, 931, 934 | 181 | 2,916,789 | 2,440 | 176, 100 | None |
| Replicated, `--packet-filter`, `machine:stacked` three times | 926 to 935 in steps of 3 | 102 | 2,834,750 | 2,094 | 155, 89 | None |
| SQLite, `--faults 40` or 24, with `--only` node faults of the gateway | 937 to 948, without 943 | 911 | 5,479,071 | 8,865 | 562, 387 | The reused version, with seed 941 |

A `stacked` series counts as one fault. The runs included 39 erasures that changed an upload, 19 erasures on a node, and
243 streams that a fault cut. Each had 4 cores of an x86-64 virtual machine, and 2 from seed 944 on.

Random faults rarely hit a window of milliseconds. `integration/test_replicated_store.py` and
`integration/test_store_promotion.py` force the store's known interleavings.

## A fifth review: texts, 400 firms and joint restores

Release 0.2.1 passed on vectors, 4 models and about 20 firms, and the faults that were reproduced afterwards lay just
outside that. A reader who had written none of the new code listed the promises again.

| Promise | Workload | Check |
|---|---|---|
| Retirements, prices, revocations, blocks and versions survive a restore of the store together with nodes | `old_disk_with_nodes`. One node keeps its disk, is cut off half of the time, and then reboots on its own old disk | `change_checks.py`, and the existing checks of versions and blocks |
| Any node accepts feedback at any age | A backlog of grades goes to random nodes, and one audit log is tiny. A 404 used to be ignored | `check_feedback_is_accepted` |
| Callers that send text do not notice a change of the embedder | Two embedders alternate every few rounds | The replay embeds each text with the embedder of the decision's table |
| A running node takes up a new blend | One every 5 s | `check_nodes_use_their_blend` |
| A rotated key stays superseded | `rotate_key` | `check_superseded_keys_sign_no_table` |
| A tool exchange keeps its model | Eight open exchanges for the gateway and for the plug-in | `check_tool_exchanges_keep_their_model` |
| Each answer counts once toward the budget | The usage database of every disk is read | `check_answers_are_billed_once` |

The operator toggles one model every few seconds, so a lost change of that model is soon hidden by the next. The check of
restores therefore uses changes that are never undone: one more model retired, one more firm revoked, and a price that only
falls. The workload on vectors stays beside the new one, because only it has a slow hosted embedder and erasures on a node.

### What that found

| Found by | Violation | Fix |
|---|---|---|
| `old_disk_with_nodes` | **P2:** 725 decisions below an earlier version. The first coordinator to start raised its floor to the restored table, and the second took that floor as a confirmation. A restart or a second worker would have done the same | An unconfirmed table leaves no floor |
| A real full disk on separate machines | A node took up a new blend without storing its copy, and never tried again. Those decisions could not be replayed. The simulated full disk also fails the write of the blend itself, which hid this | The blend waits for its copy |
| A fallback across a change of the embedder | The gateway and the plug-in dropped the embedding, and decided from the cooperative-wide estimates | Each attempt embeds again if the space has changed |
| Separate machines, 1 of 1,905 tool exchanges | With every allowed model skipped, the last resort ignored the conversation | It holds the model too |
| An erasure after a change of the embedder | `client erase` was refused until the firm had uploaded the matter once more | The ledger keeps its own space |
| A reset, then a change of the embedder | Every upload ended in `IndexError` | Withheld rows have no cluster |
| The start of the last run on separate machines | An application forked while its `Router` fetched the embedder. The child kept the directory's `flock`, so the follower waited for ever and the node never served | The lock is released before its descriptor is closed |
| A restore during an upload | The client ended with a permanent `not_found` for the table that the status had named | Retry later |

One run also broke the cap on exploration with sliced batches. That had been fixed minutes earlier.

### Mistakes

- **Firms with a weight of 10** were capped by the builder, as documented, and 23 tables "miscounted". The third review made the
  same mistake.
- **Four checks asked for more than the product promises.** A repeated receipt has a new signature after a key rotation. A
  blend reaches the workers one by one. An empty disk forgets the conversations. A table that a node returns late is not the
  parent of the next version. Each check now permits exactly that, and the guarantees state the first three.
- **Rotated records** were first excused by the listed gaps. A stream that is deleted whole leaves none, so the check now
  requires the latest half of the log's capacity.
- **400 firms through 1,200 proxies in one process** took 110 s for a round. Letting idle proxies sleep did not change that.
  With 96 senders, requests queued in the harness and were hedged to all three coordinators. With 24, a round takes 30 s.

### The runs

| Run | Commit | Faults | Decisions | Result |
|---|---|---|---|---|
| Separate machines, both stores | 9410600 | 62 | 8,062,774 | The missing blend, twice, and the tool exchange. Three timeouts came from stopping the nodes before `rounds` had finished |
| `--text --seed 3 --faults 36`, the schedule that found the P2 violation | b95204a | 152 | 374,470 | No violation |
| Separate machines, replicated | 31a2acf | 33 | 2,881,289 | No violation |
| Separate machines, SQLite | 31a2acf | 0 | 0 | The inherited lock, before the first fault |
| The same, with that fix | 31a2acf plus the change of 43e536a | 29 | 2,813,519 | No violation |

The runs on separate machines used `--raw-firms 386`, `--requests-per-second 3000` and one schedule of 270 s, with 0.1% packet loss
to the store. Their checks and the replay's table versions were spread over 8 processes, which took under a minute.

### The changes that others made to these tests

| Change | Verdict |
|---|---|
| A table that a node returned needs no parent and no round; a recovery may repeat a change made before the restore | Justified, since adopting them is the new promise. It had no violating history, and now has: a table that nobody had read before the restore |
| An exploration must equal the reference's draw | As exact as before, but the reference is now the product's own |
| A node with default options may explore 2% | Justified. That it waits for feedback is checked only in `unit/router/test_controls.py` |
| The replay omits a gateway's `skipped_models`, each of which must have failed before | Justified, but weaker: a model that stays skipped for too long would pass. The gateway's own tests cover the probes |
| A new model gets no traffic before it has evidence | Replaced, because exploration is now the default. It gets only explorations |
| The memory snapshot test no longer waits for the gate to close | Stricter |
| The election model's `is_tolerable` excludes any forgotten WAL that one standby holds, not only commits | Justified, since no rule can choose between the two histories. It narrows the promise, as `replication.md` says. The model also skips such states when both standbys are reachable |
| A stopped, restored node can unblock only what its file knows | Fails on the safe side |
| Identifiers have no largest step | Follows from versions that grow with the elapsed time |

## A sixth review: a firm that uses everything

The list under "Not covered" had grown to most of what a firm does with a gateway. Another reader, who had written none of the
product, added a firm whose feedback returns through `client run` as uploads and blends.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the new requests go | A separate gateway and plug-in, whose callers and providers both record each request under one ID | The existing gateway. Its replay needs a fixed set of parameters and known blends, and a budget changes the weight every second. The price is that this firm's decisions are replayed only by the product's own `audit replay` |
| When it runs | With `--extended`, and on separate machines | In CI. One hang must last 45 s, and the schedule takes about 4 minutes |
| How long a model may stay skipped | 8 s after a failure that the provider recorded, or after the first probe that follows it, plus 3 s | From the end of the outage. A model that no request prefers is probed late, and is skipped again during that probe |
| An erasure with texts | A ledger that has passed through both embedders, so that records of the first need its earlier signatures | Skipping the fault, as before |

It found one fault. The plug-in wrote no usage record for a stream that broke off after its first content, in 23 of 23 cases,
so the budget missed their cost. Reading for its cause showed two more: a stream that its caller abandoned was not recorded
either, and an answer in progress during an erasure wrote the erased label into the monthly totals. All three are fixed.

Ten bugs were planted together in one copy of the product, and each new check reported its own:

| Planted bug | Reports |
|---|---|
| A removed firm's node keeps its token | 1 |
| A broken Responses or Messages stream ends with a last event | 20 |
| The judge ignores exclusions | 12 |
| Probes come every 15 s | 174 |
| Stalled calls are not hedged | 3 |
| The prompt cache has no value | 96 |
| A budget counts as spent at twice its amount | 81 |
| The Messages API's cached tokens are not counted as input | 402 |
| An erasure leaves the query in the audit record | 31 |
| An erasure retires groups but not cells | 5 |

### Mistakes

- **Two uploads "held an erased grade".** Such grades are marked by not being multiples of 1/16, and neither was the mean of a
  judge's and a caller's grade of one answer. All other grades now have means that are.
- **The minimum of activity depended on the machine's speed.** A campaign ended after its last fault, whether or not a round
  had been refused or a second embedder served. It now continues until the minima are reached. A routing scenario that failed
  under load had the same flaw, and now waits for the choices that it asserts.

### The runs on separate machines

One schedule of 425 s ran three times on 12 machines, with `--raw-firms 385` and `--requests-per-second 2000`. For the first
time it restored all three disks of the replicated store at once. Two rehearsals and two `--extended` campaigns of 20 faults
on one machine had shown neither of the two faults below.

| Commit | Decisions | Result |
|---|---|---|
| a544af6 | 3,350,873 | One answer of the closed loop's gateway had no usage record, with no fault on that machine |
| 49f5b87 | 3,329,474 | `audit replay` reported one damaged record |
| 49f5b87 plus the fix of the erasure | 3,301,100 | No violation |

**The lost record.** A hedged request to a slow coordinator outlived its `CoordinatorConnection`, whose `close` freed the
socket's descriptor. When the late reply woke that thread, OpenSSL wrote an alert of 24 bytes to whichever file had that number
by then. A test with two coordinators reproduced this in four unrelated files. The run's spool file was gone, so the link to the
record is an inference: it was lost just after an outage of the store, in which the judge had opened and closed many
connections. A stress test of the spool alone lost none of 5,000 records. The connection now closes after its last request.
The campaigns on one machine use no TLS to the coordinators, so they could not show it.

**The damaged record.** A power loss had torn a record, whose trailing zeros made it a gap. The erasure of its client then
overwrote those zeros, and every later replay failed. An erasure now leaves bytes of 0.

### Tests that their authors had changed

| Change | Verdict |
|---|---|
| The smoothing test checks that scores move, and no longer that their error falls | **Strictness was lost.** On the old test's circle of topics, the error is now unchanged. On the new test's continuum, it rises by 17% with 7 samples per cell, and falls by 17% with 7,000 |
| A changed model's test dropped `since_version`, and another's tolerance rose from 0.03 to 0.05 | **Lost without need.** The first holds in all four cases, and the second deviates by 0.025 |
| The learning tests allow a regret of 0.015 | 30 times the value measured without a change |
| Routing tests use short decision IDs, and the feedback tests moved to their own file | As strict |
| The tests of a configurable shedding ratio and of a warm-up without the compiler are gone | So are those features |
| A block on a stopped, restored node no longer returns the later blocks | The decision is still asserted, and is right. The command's output is incomplete |
| The changes in the fifth review's table | That review's verdicts stand |

The smoothing test now compares with the truth again, for scattered queries. Both assertions of the learning tests are back,
and the test without a change allows a regret of 0.003.

## Not covered

- Two disks of the replicated store lost at once. No promise covers that.
- LiteLLM's proxy, the plug-in's Responses and Messages calls, callers that abandon a stream, refusals by a model, and
  `client calibrate`.
- How well a budget steers over a month, and the turn of a month.
- Raised floors, `min_quality`, `--on-audit-failure block`, and members of an earlier release.
- Old, empty and full disks under the closed loop's firm. It gets kills and power losses.
- An erasure under a power loss, except by chance. The simulated power loss only shortens files, and spares SQLite's. That of `--file-systems` is real.
- That a blend is a good correction or an embedding is right. The checker calls the product's `apply_blend` and embedder, so
  it shows only that every process agrees.
- The campaigns check leaks on totals. The search over all linear combinations has only the fixed schedules of
  `tests/faults/test_traced_uploads.py` under process faults.
- That each region draws on 3 firms. A table does not show it, so only the builder's tests do.

## Tables that arrive as patches

The proxy first fetched a patch's parent from the coordinator, and recorded nothing if that had just died, although the node got the table. It now keeps the tables that it has relayed, and fetches only a parent that it has not seen.
If that fails too, it drops the reply, so no patched table reaches a node without a record.
