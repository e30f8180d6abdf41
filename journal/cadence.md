# Evidence counts the same at any cadence

## The problem

A model that had lost 0.2 in quality was unreported after 67 rounds of 60 rows, although the same rows showed it in larger rounds. Four rules counted rounds instead of grades:

1. Clients merged all but their last six periods, so the comparison never had more than six rounds on its later side.
2. A period counted only if three firms reported that very period. In small rounds, a firm fills a cell of 5 only every few rounds.
3. A sequential table missed [rows that arrived late](sequential-prior.md).
4. A doubtful loss was applied in part. That took the model's traffic away, and the evidence stopped growing.

## The design

**The table lists the spans.** Clients merge their periods between `header.period_starts`. Two spans merge once they hold at most 0.7 times the evaluations after them, so
some boundary keeps two thirds of any change's squared standard score; a test checks that over 1,000 rounds. Spans with over 100,000 later evaluations merge if six remain, so large
federations upload no more than before. Boundaries at powers of two of the age would need no table, but versions are times, and each firm would label a span differently.

**A run of periods that three firms report together is a span**, so one firm still cannot invent one.

**A doubtful loss waits.** In a world of 3 firms with 12 rows per round and the new spans, the model lost all traffic at a log Bayes factor of 1.7, on 17 rows, and was never reported.
Three of four such worlds had no report after 600 grades. An unchanged model that is suspected once would be shut out in the same way, and small rounds look more often. Doubtful gains still apply, because they bring the traffic that
tests them. So does a doubtful loss after a recorded one: without it, a drop to 0.40 was estimated at 0.435.

**One false-positive rate.** A Bayes factor of an unchanged model reaches 1/p with probability at most p, however often it is computed. With p = 0.001, the threshold is 6.9 instead of 9, and a common
step in cost needs 3.1 standard errors instead of 3. The threshold of 9 had been chosen against one cause: first logs whose models people chose by difficulty. In 87 rounds of unchanged
worlds of 24 firms (`default` and `confounded`, seeds 1 to 4), the comparison of all routed periods with the first logs reached 9.2, and every other one at most 4.5. That comparison alone now needs twice the threshold, and still applies a doubtful loss,
which corrects that bias.

## Results

`benchmarks.year.cadence` counts the grades of all 12 firms until a drop of 0.2 is reported; the traffic moved with the same table in every case. Each cadence draws its own noise.

| Grades per round | Seed 301 | 302 | 303 | 304 | 305 | 306 | Geometric mean |
|---|---|---|---|---|---|---|---|
| 12 | 324 | 216 | 252 | 228 | 300 | 132 | 233 |
| 60 | 180 | 300 | 300 | 180 | 300 | 180 | 232 |
| The smallest single round | 372 | 276 | 276 | 144 | 276 | 120 | 226 |

The world of 3 firms that showed the fault was among those on which we developed the design. With the new spans and no doubtful loss, its log Bayes factor reached only 5.7 in 240 grades. It now reports after 72, with the builder's linear term.

## What it costs with large rounds

Cells are the mean regret x 1,000 of 7 rounds, or 8 in the last row, before and after (`benchmarks.year --size tiny --no-blend`). No run had a false report.

| Event | Seed 311 | 312 | 313 |
|---|---|---|---|
| A model gets worse | 30.0, 29.7 | 26.2, 26.1 | 27.3, 27.3 |
| The same in one area | 24.2, 24.1 | 22.7, 22.6 | 23.7, 23.9 |
| A model gets better | 22.9, 22.8 | 24.2, 24.0 | 27.9, 28.1 |
| None, `confounded` | 21.3, 21.5 | 18.4, 18.0 | |

## What did not work

| Option | Result |
|---|---|
| A larger tolerance for the comparison with the first logs | It moved a true change from its period to the next |
| Count rows in topics that the table has merged, if their centroid has first logs | 72 rows instead of 62, but a log Bayes factor of 4.7 instead of 5.7, because their predictions are poor |

## A new topic passed for a change

With the oldest permitted libraries, `test_new_topic_is_learned_and_is_no_change_of_a_model` reported a gain of 0.36 for an unchanged model, with a log Bayes factor
of 10.6. The first guess was the lower threshold, but that also exceeds the old one. The model had no earlier rows in two new topics. A topic with few earlier rows
borrows its level from the others, which assumes that the table has the shape of the earlier results. For a new topic the table held a guess of 0.34, against a true
0.8, and that error counted as evidence. New topics now borrow nothing. The largest factor in that run fell to 4.4, and the other tests of learning are unchanged.

## Daily rounds with 1% of the answers graded

With 400 firms and about 7,000 grades per round, a loss of 0.4 logits in the most used model was never reported: the log Bayes factor stayed at 3.1 after
five rounds (seed 2). That is 0.08 over all queries, but 0.04 on the easy ones that the model gets. The tolerance for the effect of routing, 0.01 over all topics,
capped the standard score whatever the rows. That error arises between the first logs and routed rows. Routed periods differed from each other by under 0.007.

| Comparison | Tolerance | Log Bayes factor after 1, 2 and 3 rounds | Highest of 13 other models |
|---|---|---|---|
| With all earlier periods | 1 | 0.1, 1.1, 1.3 | 3.2 |
| With the routed ones | 1 | 0.8, 2.5, 3.1 | 3.2 |
| With the routed ones (added) | 0.4 | 4.3, 11.5, 15.2 | 5.7 |
| With the routed ones | 0.2 | 7.8, 22.4, 30.9 | 6.5 |

On seed 302, the loss is now reported after two rounds, and regret falls from 8.4 to 5.8 instead of 7.9, against 5.4 before the loss. Traffic makes 52% of the ideal move
instead of 7%, and 57% a round later. A firm has under three such grades a day, so its cells of 5 mix both sides of the change; we did not test whether that explains the rest.
With 24 firms and rounds of three weeks (seed 311), the move went from 51% to 132%, and in `confounded` from 60% to 97%.

At first the new comparison also applied doubtful gains. One unchanged `confounded` year then had 3.5% more regret, so now it must reach the threshold. The figures above are from before that.
After it, seed 303 made 101% of the move, and had its report after one round.
Applying the tolerance to spans with a recorded change made its size 0.06 too large.

## The loss was detected by one comparison and sized by another

On seed 302 the true step was -0.4 logits. The comparison of routed periods found -0.29 and reported it. The recorded change was then estimated again against all earlier periods at the full
tolerance, and the scan shrank that to -0.21. A loss is now sized by whichever of the two comparisons is more precise. A gain is not, because the model may have had no routed rows where it gained.

| Sized by | Step, seeds 302 and 2 | Share of the ideal move, without exploration | Regret |
|---|---|---|---|
| All earlier periods | -0.21, -0.31 | 69%, 75% | 5.46, 5.49 |
| The same at 0.4 of the tolerance | -0.25, -0.32 | 77%, 74% | 5.28, 5.52 |
| The routed periods (built) | -0.29, -0.37 | 86%, 82% | 5.14, 5.41 |

Seed 302 found the fault, so it no longer counts as unseen. Cells that mix both sides explain about 0.05 of what remains: the last period before the change was at -0.08, against about 0 in the two before it.
With 24 firms and rounds of three weeks (seeds 1 and 2, three kinds of loss), mean regret changed by -0.7% to +0.4%.

On seed 322 (`--size tiny --events worse`), an unchanged model was reported as worse one round after another's true loss. That also happens with the earlier sizing, which gave it
-0.06 instead of -0.11. Regret in that round is 20.2 against 19.8. An earlier version, whose blend routed slightly differently, made no such report.

**That report was mostly noise in the grades.** Against their true means, the model's grades were off by +0.067 ± 0.022 (41 rows), +0.023 ± 0.011 (416) and then -0.028 ± 0.011 (404). The log Bayes factor was 8.4, against the threshold
of 6.9. Any change in routing gives a model other rows, so we did not bisect. The later version made no false report on seeds 323 to 334, in 324 series of an unchanged quality or cost, and the earlier one none on seeds 322 to 330. On the
eight shared seeds, their largest log Bayes factors differed by at most 0.2, and neither exceeded 4.3. So the detector has not regressed. These runs bound its rate only to 0.9% per series, and cannot confirm the stated 0.1%.
They predate the [removal of private directions](disclosure-measurement.md#what-tables-reveal), with which seed 322 has no false report.

## Grades until a change is followed

After a drop of 0.2 in the most used model, 12 firms need this many grades in all until a table reports it and has moved 80% of
its traffic (`python -m benchmarks.year.cadence --firms 12 --max-grades 2400 --seeds 301 302 303 304 305 306`). A round of 2,400 grades always suffices.

| Grades per round | 12 | 60 | All in one round |
|---|---|---|---|
| Geometric mean (range) | 233 (132 to 324) | 232 (180 to 300) | 226 (120 to 372) |

With 400 firms and daily rounds of about 7,000 grades, traffic made 99% of the ideal move in two rounds after a threefold price that
nobody entered (seed 302). After a drop of about 0.08, it made 79%, 108% and 105% on seeds 302 to 304
(`python -m benchmarks.year --size hundredth --round-days 1 --rounds 6 --no-blend --events slightly-worse unentered-prices --seeds 302 303 304`).
