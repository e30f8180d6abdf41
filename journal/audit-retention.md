# A year of 5-minute rounds on a node's disk

**Problem.** A node deleted audit segments only when their records exceeded 1 GiB, and kept every table and blend that a remaining segment named. With one round a day that was
invisible. With 5-minute rounds, a quiet node writes two small segments a round, never reaches the limit, and pins that round's table and blend for good. Blends that no
segment named still stayed for 31 days. The firm store already expired records and tables by days.

| Size in MB, 412 regions | 14 models | 300 models |
|---|---|---|
| Signed table | 0.49 | 4.3 |
| Blended table | 0.53 | 5.0 |
| Blend of the largest firm | 10.3 | 10.3 |
| **Before:** a table and a blend for each round, for a year | 1,130,000 | 1,540,000 |
| **Now:** a table and two blended tables for each round, for 30 days | 13,400 | 123,000 |

The last two rows are products, not measurements. A round has two blended tables, because its table is served with the previous blend until the client has made the next.

## Options

| Option | Why not, or why |
|---|---|
| Count tables and blends toward `--audit-size-mib` | 1 GiB would hold 8 hours of 5-minute rounds, whatever the traffic |
| An age limit alone | 93 GB for 30 days, nearly all blends, each of which an erasure must read |
| Store the differences between blends | The smallest, if samples are stable. But an erasure would have to rewrite chains of them |
| Compress tables | Zstandard saves 39% and 49% of a blended table. Not worth a second format |
| Store each blended table when it is prepared | No second blending, but it is also written for tables that no decision uses, and an upgraded directory still needs the lazy path |
| **An age limit, and old blends replaced by their blended tables** | An erasure already replays that way, and so does the firm store |

The latest 16 blends stay, for late feedback and so that recent decisions replay from the signed table. An older one goes if no segment names it. Otherwise it is replaced if its tables are
smaller, one table in each maintenance step, and deleted only when all of them are stored. That costs 0.37 s of background CPU time for each table. It is deleted and not emptied: an
empty copy marks an erasure and is never written again, whereas this blend may return.

## Clocks and upgrades

A segment's age counts from the later of its last write and its table's version, which is the coordinator's time of publication. So a node's clock that was far behind deletes
nothing early. The present is the earlier of the node's and the coordinator's time.

Earlier releases promised to keep records while they fit. Applying the default of 30 days to those would have deleted a quiet firm's history at its upgrade, so only format 5 expires.

## Checks

`test_retention.py` runs the node's classes on a simulated clock, with a new table and a new blend in each round. The file counts stop changing, and every record within the
retention replays without a coordinator, in the directory and in PostgreSQL. A longer run of those classes had 5-minute rounds, tiny tables and a retention of one day. It was stopped after 35 simulated
days, because a round took 0.15 s or more. Every fifth day, the directory had the same 579 segments, 290 tables, 16 blends and 2,287,202 bytes, and all records replayed.

What still grows: the label sets, and feedback unless `--feedback-retention-days` is set.
