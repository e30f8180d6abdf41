# Answering 1,000 long polls

## Problem

A table must be served on 1,000 nodes within 5 s. Each poll needs a token check, a check of the node's table proof, the latest version, an inventory update and sometimes the table. On the replicated store every transaction, even a read, is a replicated commit, and an earlier spike measured about 100 of those per second on 2 cores. One transaction per poll would take 10 s per publication and starve uploads.

A plain cache is wrong, though. A starting node treats the reply as proof that no newer table exists, so the reply must reflect the store at a time after the request arrived.

## Options

| Option | Verdict |
|---|---|
| A transaction per poll | Ruled out by the arithmetic above |
| A cache refreshed on a timer | Up to one interval stale: a node could start on a version below one that it has served |
| `LISTEN`/`NOTIFY` | PostgreSQL only, and silent after a failover, so it needs the timer anyway |
| One reader; a request waits for the next read that begins after it arrived | Chosen |

The reader runs every 0.2 s. A long poll simply waits for that read. A poll without a wait, an unknown token or an admin change triggers it early, at most every 10 ms, which also bounds what unauthenticated requests can cost the store. The same snapshot holds the tokens, which are read again only when a random revision changes (a counter could repeat after a restore). A table's bytes and each distinct proof are fetched once and shared. The inventory is written in one transaction every 0.5 s.

## Results

1,000 real nodes on 25 machines, 80 ms from one coordinator, with TLS and a table of 482 KB: the last node served after 2.51, 2.28 and 2.09 s, and the median one after 1.61, 1.40 and 1.21 s. Over the whole run, including the nodes' start, the coordinator made 727 shared reads and used 24 s of CPU time.

With all 1,000 nodes on one fully loaded machine, the last served after 3.5, 3.4 and 4.4 s. The coordinator answered 4,881 requests with 680 shared reads and 9.8 s of CPU time in 54 s.

Each publication moves 482 MB through one process. With tables of several megabytes that would become the limit, and the remedy is more coordinators, over which nodes already spread at random. Deltas and compression were not tried: the table is mostly int8 and float arrays that change in every round.
