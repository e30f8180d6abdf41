# Bringing a backup of the ledger up to date

## Problem

A ledger that was one upload old was refused, even with an unchanged log. The only way on was a reset, after which one firm's credit fell from 4,500 to 99, and rounds were refused.

The refusal is right in general: the lost uploads held sums that the backup does not know, and it would cut their rows into other groups.

## The proof

A pass is deterministic. If the backup and the log give the exact bytes of each lost upload again, then every value that has left the firm is a sum of this ledger's groups and cells. That is the whole invariant, so it does not matter whether the original cut them in the same way.

| Option | Outcome |
|---|---|
| Compare only the latest receipt | Wrong with two or more lost uploads. Equal final totals do not show that the earlier uploads are sums of the same cells |
| Keep a copy of the ledger at the coordinator | Per-query records may not leave the firm, not even encrypted |
| Compare every lost upload with its receipt | Chosen. `GET /v1/receipts` lists them with each round's pool and table |

Without the [records of erasures and answers](bug-backup-lacks-erasure-or-answer.md), the number of receipts must equal the number of missing sequence numbers, and this is checked before the log is read. Any other number may be an erasure, and a hosted embedder must not get that client's text. Each proven upload is committed by itself, so a failure or a kill leaves a ledger that is less old, and still refused.

## Files that have grown since

The first version took the files that were last modified before the lost round ended, or else the whole log. Any file that had grown since gave other bytes, and a node's current feedback file always has.
The client knew where each file ended, so it now records that.

| Where | Outcome |
|---|---|
| Nowhere: search the prefixes | One pass for each candidate, and the candidates multiply with each growing file. Not built |
| Nowhere: cut at a timestamp | Logs need none, and a row's time is not the time of its write. Not built |
| At the coordinator, encrypted | Works for a read-only log. But two sizes of a file give one row's length, and no part of the ledger may leave the firm. Not built |
| In `/dev/shm` | A lost disk comes with a reboot |
| Beside the log | Chosen. The catch-up needs the log anyway, so the record survives whenever it is of use |

A size is a number of bytes for a text file, and of rows for Parquet, which grows by being rewritten. Readers used to read to the end of the file, wherever a writer had got to. They now stop at the size at which the file was listed, or no record could be exact.
A log that cannot be written to has no record, and keeps the rule of modification times. A wrong choice only fails the comparison.

A joined file that has grown, a changed setting, or a price change after the lost round still gives other bytes. The [copy in the firm store](ledger-copy.md) covers those.

## The fault harness demanded a refusal

The fault `client:old_disk` waited for the client to refuse its restored ledger. In one campaign the client repeated its two lost uploads and went on, and the harness timed out. I first wrote that the log had not changed since the copy. That was wrong: the harness appends 2 to 60 rows before every attempt. So few rows often only wait for a group, which would leave the bytes of an upload equal; I did not verify that for this run.
The fault now also accepts a client that has every lost acknowledged upload again, byte for byte, and fails at once if the client continues with other bytes. An empty disk must still be refused, and an old one after an erasure must be refused or get that erasure back.

A later campaign with `--short-rounds` failed this fault with no upload in 150 s. The wait that expired was the one after the catch-up or the reset had succeeded, where the ledger is current and no upload is repeated.
That run's client log is lost, but the failure recurred at a load average of about 200 on 32 cores, without any repeated upload. Attempts ended 5 to 10 s apart, and rounds are planned for 0.3 to 3 s.
The client without a fault also missed every round for 156 s. So the cause is the [limit of that campaign](bug-eased-fault-workloads.md), not the catch-up.

## The conditions of a replay

With a shared firm store, give `--store-url` or `FEDROUTER_STORE_URL` to `upload`, `run`, `erase`, `holds`, `history`, `preview`,
`confirm-ledger` and `reset-ledger`. The ledger is then in the store before anything is sent, and any machine with the log
continues from it, on an empty or old disk. Of two clients that change it at once, one exits 75 and changes nothing. While
the store is down, uploads wait.

Without a store, restore the latest backup and run `upload`. If the backup lacks some uploads, the client computes them
again and continues if each matches its receipt. That needs the same release, settings and embedder, no erasure, resolved
hold or late upload since the backup, and a log that has only grown. For this, the client records its files' sizes in `.fedrouter-uploads/`
beside them. If the log is read-only, it may only have gained files, with their modification times intact. Joined files
must be unchanged. Otherwise:
