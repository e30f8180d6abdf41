# A table is published although a shared judge has shifted

**Found by** `benchmarks.year.holds`. **Partly fixed.**

**How it showed.** A judge that gave 0.1 more in one period was held in none of 10 worlds, at 1.13 to 1.61 times the regret. Most scores are near 1, so they rose by about 0.05.

**Cause.** A single estimate had to move by 0.04 plus twice its error. The same builds reported gains of 0.05 to 0.13 for two to seven models.

**Fix.** If the table reports a change of over 0.04 in most of a model's topics, each of its estimates that moved that way counts as changed.

| 24 firms | Held before | After |
|---|---|---|
| 0.1 more; `default` and `confounded`, seeds 1 and 2 (tuning) | 0 of 4 | 3 of 4 |
| 0.1 more; `default`, `nonlinear` and `graders`, seeds 304 and 305 | 0 of 6 | 3 of 6 |
| 0.1 less; the same six | 6 of 6 | 6 of 6 |
| Ordinary rounds of those six, and of five events in which one model or the topics change | 0 of 128 | 0 of 128 |

**Open.** A round that reports the change of only one or two models is still published. The three unheld tables had 1.32 to 1.45 times the regret. In the tests' closed loop, so is a shift of -0.1 in 2,400 grades, and one of -0.5 in 120.

I also measured a pooled test: each source's routed residuals after the last table minus those before, over all models but the most affected. On the tuning seeds it gave 0.043 to 0.051 for the shifted judge, and at most 0.006 in 17 ordinary rounds.
It is not in the product. Two false firms could hold every round with it, and it was not validated with trimmed firms or after an approval. It is the next thing to try.

**Two histories, for the smallest rounds only.** If just one model's new rows have filled cells, a judge that gives every model 0.5 less and a loss of 0.5 in that model give the same uploads. The first needs a hold, and the second a table.
The shift of 0.1 in larger rounds is not inherent.

**Cost.** Two models that really change in one direction in one round are held from 0.04 on, if the second has 40% of the other grades.

**Tests.** `test_routed_period` with 0.06, and the expected failure `test_round_is_held_if_a_shared_judge_shifts_all_models_in_few_grades`.

**Verdict.** A review (by a model) agrees with the two histories for a round with one model's cells. The builder publishes that table, which is not the safe side, and larger rounds show the shift. So the known issue stays.
In that review's own closed loops of 10 firms, this check and the earlier one held the same rounds.
