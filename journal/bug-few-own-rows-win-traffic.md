# Fifteen outstanding rows won a poor model most of a firm's traffic

**Found by** a review.

**How it showed.** A firm's log had 15 rows of a poor, cheap model, each scored above the best model. With the blend, that model got 80% of the traffic instead of 1.4% where firms differ, and 31% instead of 2.0% where they are alike. Of 60 firms, 50 and 16 fell behind their own router.

**Cause.** The table holds back thin evidence, and the blend had no such rule. Its regression takes rows for independent draws, so 15 from one easy matter or one lenient reviewer are far beyond luck.

**Fix.** If fewer than 30 rows raise a model by more than one prior deviation, the blend is fitted without them. From the 16th on, each row counts together with an earlier one. What they would have added becomes an exploration bonus, so feedback confirms or refutes it. Poor rows count at once.

These are 60 differing firms of seed 1. Regrets are times 1,000.

| Rule | Share of the poor model | Regret without such rows | After 200 grades |
|---|---|---|---|
| None | 80% | 46.8 | 18.9 |
| A margin that offsets the gain beyond one deviation | 27% | 46.8 | 18.9 |
| One that offsets all of it | 3.8% | 47.4 | 19.6 |
| The gain is subtracted from the scores | 9.1% | 47.5 | 19.7 |
| All favorable rows of such a model are deferred | 1.4% | 47.7 | 19.3 |
| **Only if they raise it by over one deviation** | 1.4% | 47.2 | 18.8 |
| By over 1.5 | 2.0% | 47.2 | 18.9 |

A margin or a subtraction leaves the rows' effect on the posterior's width, and on the simulated own router.

**Cost.** In six rounds with feedback (60 differing firms, seed 302), mean regret went from 24.5 to 24.9 with all answers graded, and from 44.4 to 44.2 with 1%. Of 360 firm-rounds, 15 were behind instead of 13, and 19 as before.
Deferring all favorable rows had 27.1 on that seed, which prompted the threshold. These runs also have [the slope](bug-flat-scores-invent-a-preference.md). Audit logs have format version 7, and version 6 replays without the rule.

**Tests.** `test_few_outstanding_rows_win_a_poor_model_only_exploration`, `test_few_poor_rows_count_at_once`, `test_current_rules_give_the_recorded_table`.
