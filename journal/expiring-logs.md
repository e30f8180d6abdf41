# When only routed rows are left

A firm that keeps a window of its log soon has only routed rows, which hold one model for each kind of query. In release
0.2.1, regret jumped from 4 to 45 thousandths in the round in which the first logs expired. With randomly assigned
models, the same window gave 3.4.

| Option | Objection |
|---|---|
| Add the previous table to the fit as pseudo-observations | It is shrunk again in every round, and rows that are still in the window count twice. Not built. |
| Keep the sums of expired uploads at the coordinator | A firm's erasure could not reach them. Not built. |
| The client repeats the sums that it has already sent | Aggregates outlive their rows, and a firm that turns it off or loses its ledger contributes none. |
| Update the previous table with each new period, by a Kalman filter | Regions and slopes are frozen. Absorbed evidence cannot be erased, and removing a firm loses all of it. |

The last two are built. The client's repetition keeps one estimator, and keeps erasure and the removal of a firm exact.
The sequential update takes over when firms opt out.

These runs have 60 firms at a hundredth of the full size, a window of 2 rounds and no blend. Cells are the mean regret
x 1,000 of rounds 5 to 8, for seed 1 and, where given, seed 2. The first table has 19 to 20.

| | Unchanged | A model gets worse | A good model joins | New topics |
|---|---|---|---|---|
| Logs that only grow | 10.8, 10.6 | | | |
| Neither mechanism | 33.3, 45.9 | | | |
| Sequential update alone | 13.6, 13.5 | 14.7 | 18.3 | 24.6 |
| Repeated sums | 10.9, 11.2 | 13.3 | 13.7 | 23.7 |

The last three columns were measured with a costlier exploration rule, which adds about 1.3 to both rows. With a window
of 6 rounds, the table has learned most of what it can before the first logs expire, and the two mechanisms are equal in
an unchanged world: 8.7 over the year, against 8.5 with growing logs. A build after the removal of a firm corresponds to
the row "Neither mechanism" unless the sums are repeated.

**Rotation or deletion.** Only the oldest rows expire. The client orders its evaluations by period and time, and finds
the point that best separates the absent from the present ones. Rows that are deleted elsewhere, such as those of one
matter, retire as before. So does everything in a ledger without routed rows.

**When the update is sequential.** A table stores the peak of the sum over firms of the root of their unrouted samples.
The root keeps one large firm from deciding, and the peak shrinks with the number of firms, so that absence is not taken
for expiry. Below 80% of the peak, with at least a third of the rows routed, the update is sequential.

## Could one mechanism serve?

We tried to delete each. With a window of 6 rounds and no repetition, the regrets of rounds 8 to 13 were 9.0 to 10.8 with the
sequential update, and 14 to 38 without it, with 7 false alarms (two worlds; the first tables had 20 and 23). A federation
whose firms set `--max-age-days` therefore needs it. But with it alone, every removal of a firm gives that second result, and
erasure never reaches the table.

So both stay, and only one acts by default. The repetition was limited to 26 uploads, after which every federation that
rotates its logs became sequential. It now has no default limit. The sequential update joins its tables with the function
that carries regions over, instead of its own two. With a window of 2 rounds, the regrets of round 8 before and after were
15.5 and 15.4 unchanged, 18.6 and 17.8 with a good new model, and 19.1 and 20.8 with new topics (three worlds; exploration
became about 0.3 cheaper in between).
