# A round's time outside its build

## Problem

On [400 machines](full-size-run.md) a round with unchanged logs took 31 s, of which 17 s were not the build. The targets are 11 s for such a round and 15 s with 1% new rows, with a
build of 4 s. Clients waited on the coordinator for 76% of the 4.7 s until 90% had uploaded, and a table was served after 4.2 s at the median.

The limit of the coordinator's part is its write: 400 uploads of 460 KB take SQLite 0.6 s, in groups of 8 with a flush each. New uploads also take 1.5 s on a link of 1 Gbit/s.

## Where the time went

`python -m benchmarks.rounds.burst` has 400 firms on their own TLS connections, with the requests of `client run` and a node's poll, and legal uploads. Its 400 threads share **four cores**
with the coordinator's four workers and the build, so the elapsed times up to the seal overstate those of a coordinator with its own cores. Old and new alternated three times. Figures are medians and ranges.

| Round | Step | Before | After |
|---|---|---|---|
| First | Coordinator's CPU per firm, ms | 14.0 (13.8 to 15.7) | 10.8 (10.0 to 12.6) |
| | Opening to seal, s | 4.1 (3.9 to 4.5) | 3.4 (3.0 to 3.6) |
| | Publication to the last download, s | 2.4 (2.4 to 2.5) | 2.3 (2.3 to 2.4) |
| New rows | CPU per firm | 16.4 (14.8 to 18.3) | 12.1 (11.4 to 13.4) |
| | Opening to seal | 4.3 (3.9 to 5.3) | 3.3 (3.1 to 3.6) |
| | To the last download | 2.4 (2.3 to 2.4) | 1.3 (1.3 to 1.3) |
| Unchanged | CPU per firm | 18.8 (17.8 to 21.9) | 10.5 (9.3 to 13.5) |
| | Opening to seal | 4.6 (4.4 to 5.1) | 2.8 (2.5 to 3.8) |
| | To the last download | 2.4 (2.4 to 2.5) | 0.26 (0.23 to 0.29) |

The benchmark omits the client's own download of the table, which was 535 MB more and is now nothing.

Before, a worker's samples in an unchanged round were 26% in ledger advances, half of that in polling the store's lock between processes. 18% were in rebuilding the repeated upload, 9% in its
commit, and 7% in statuses. Each request had its own transactions, in up to 8 threads that handed the interpreter lock back and forth.

## Changes

| Change | By itself |
|---|---|
| Statuses, ledger advances and the reads of repeated uploads are batched like [uploads](upload-commit.md), and a repeated upload is validated once | The CPU rows above. A firm had four transactions of its own, and now has none |
| A worker that sees a new round, its last upload or a table wakes the others through a pipe | Each of three steps waited up to 0.2 s for a read. A seal followed the last receipt after 0.04 to 0.14 s before. Not timed apart |
| The build process stays for the next round, and loads its kernels while the first is open | In a later round, no imports and no loading of kernels, which a short round would wait for. It costs 305 to 350 MiB between rounds |
| [Tables travel as patches](table-patches.md), and the client takes its node's copy | The download rows above |
| `client run` writes its blend after the upload, during the build | With 1.7 million rows and 1% new ones, the blend was done 0.17 s after the publication instead of 0.96. The node prepares a new table once instead of twice |
| An idle `client run` summarizes 300 generated texts at its start | A first summary of 20,000 rows took 0.73 CPU s instead of 1.97. The embedder's download, 12 GB for 400 firms, and a new installation's compilation move before the round too |
| A client asks every second during an outage, and at once when it ends | After a coordinator's restart, 8 clients had uploaded within 0.7 to 0.9 s instead of 5.0 to 7.8 |

The blend takes only the pool, its prices and the embedder from the table. So the round's table keeps the blend of the round's upload unless one of those has changed, and there is still one blend for
each round. A second one after the table would have had the rows of a few more seconds, at the cost of a second preparation and a second stored copy of 11 MB on each node.

## Faults

With 2 of 10 firms dead, a round sealed 0.06 s after its deadline. Their earlier uploads are read after the seal, at about 1 ms each. A coordinator that was down for 3.2 s postponed a deadline
by 4.1 s, before and after: the outage, and the part of a second that it had not recorded. A build that loses its coordinator starts again after the lease of 3 s.

## The embedder's download

On a cluster whose coordinator could send only 50 MB/s, 400 nodes fetched the embedder's 30 MB at once. The downloads timed out and started again, 18 GB were sent for 12, and all uploads waited. A rate like that of the tables
would need the link's true capacity. Now each worker sends 8 files at a time, and starts the next when one has ended. A request waits 10 s for a slot and then gets 429, which every member retries. A slot expires after 60 s, or after
[5 s without progress](bug-stalled-downloads-delay-others.md), so slow or stalled members delay the others by that much at a time. This was tested on loopback, and not timed on a congested link.

## Wrong guesses, and what was not built

- The client of 1.8 million rows that computed for 4.8 s in the unchanged round. Such a round costs 0.2 CPU s at that size, in the same release. The benchmark adds the new rows after a firm's first blend, which for that firm
  probably ended after its second upload had begun, so they came in the third round.
- Parsing an upload was a third of the event loop's samples, but takes 0.7 ms alone. The rest was probably waiting for the interpreter lock and the core.
- Deferring SQLite's checkpoint until after the burst took the write from 0.6 to 0.5 s, and once to 0.9.
- Storing a repeated upload as a reference would save those 0.6 s only if no log has changed, and needs reference counts for retention and erasure.
- Counting a log's words before the round opens would shorten the round on paper, but saves no work.

## What stands in the way

- The remaining 10 ms per firm are flat: 44% in the interpreter, with no function of the project above a few percent, 18% in the kernel, and 18% in OpenSSL. That is 1.0 s on four workers,
  against the write's 0.6 s. More workers divide it. The exchange of the change log could be left out while a digest in the status matches, which would save 2 of a firm's 8 requests.
- With 1% new rows, the largest client computes for over a second, most of it in comparing the new rows with the ledger, and on a shared core it also waits for its node.
