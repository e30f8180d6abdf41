# Erasing millions of decisions

**Found by** an independent tester.

**How it showed.** `client erase` of 1.4 million decisions in a shared store took 6 minutes, and the node logged "PostgreSQL is unavailable" while the server was up.

**Cause.** An entry listed each decision as a digest and as a string, and each text, in Python sets. Every process of the firm decoded, merged and sorted them again and again, in calls that hold the interpreter's lock for seconds.
The node's other threads then passed the timeouts of their transactions, which look like an outage. The command also kept every erased embedding, redacted audit records one at a time, looked up three usage IDs for each decision,
and read all of a client's usage rows in one transaction. And the key of decision IDs lost each decision's own secret, which takes up to 256 bytes if the decisions are scattered among others.

## Options

| Option | Outcome |
|---|---|
| Longer timeouts | Hides the warnings, but grades still wait, and every worker keeps a gigabyte for good |
| Record no decisions, only labels | A log row or a turn that has only the decision's ID would escape |
| Many small entries | Bounds each transaction, but not the union that every process needs |
| **Runs of sequence numbers, and a sorted array of text digests** | Chosen. Only the client and a blend need the decisions' digests, which they compute once |

An entry also records which decisions had no erased label in their request. Only those need their own secret removed, and their usage looked up by ID. The store keeps the texts in a column of their own, which the short transactions of usage and grades never load.
Earlier entries keep their fields, because their IDs depend on them.

## Measurements

`python -m benchmarks.privacy.large_erasure`, with another client's decisions and grades about 15 times a second. Each is one run, at a load average of 40 to 80 on 32 cores.

| | 1.4 million texts, before | After | 10 million vectors of dimension 32, a million with usage |
|---|---|---|---|
| Duration | 506 s | 90 s | 446 s |
| Peak of the command | 4,130 MiB | 641 MiB | 1,904 MiB |
| Node: before, peak, afterwards | 406, 2,510, 1,180 MiB | 253, 320, 291 MiB | 253 MiB throughout |
| Warnings of an outage | 11 | 0 | 0 |
| Slowest grade | 2.8 s | 1.4 s | 0.8 s |

Sizes are resident sets. The command's peak was mostly the signatures of the erased queries and their index, 104 bytes each. Full pages of them now go to temporary files.
The run of 10 million then took 321 s, and the command peaked at 817 MiB and the node at 150, not counting the pages of files. I did not find what the rest of that peak is, or whether it grows.

Ten million texts were not run, because their audit records exceeded the disk that was available. The changes were not measured one by one.

**What stays linear.** Each erased text takes 8 bytes in the log and in each process for good. A run of decisions takes 16 bytes in memory, and a process with a blend or a ledger keeps 8 for each decision.

**Cost.** Version 3 of the erasure log. A node of release 0.4 refuses such an entry.

**Tests.** `test_erasure_of_many_scattered_decisions_keeps_the_log_and_the_key_small`, `test_erasure_of_many_decisions_deletes_the_turns_of_the_latest`, and `tests/unit/erasure/test_packed_sets.py`.
