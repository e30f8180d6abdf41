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

## Not covered

- Clock steps, and power loss on a client's machine. Clients are only killed, which keeps the page cache.
- Two disks lost at once, or a restored store together with a firm that lost its state. No promise covers them.
- The gateway and the in-process `Router` under the campaign. They share the node's table sync, and have their own tests.
