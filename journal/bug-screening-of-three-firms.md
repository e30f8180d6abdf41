# Among three firms, cents and inverted scores were not flagged

**Found by** an independent tester (a model), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| One firm logged cents, and 5 of 6 models cost 100 times the truth. | A model with two sources started at the higher price. | A firm that is 10 times above all other sources, of at least two firms, is divided by that ratio for the first prices. |
| A firm with far lower costs was not flagged. | A model that only it had tried voted for its unit. | Such a model has no vote. |
| A model that only the flagged firm had tried cost 100 times the truth. | Its costs were used as they were. | They are divided by the firm's factor. Low costs are not, because they may be true. |
| An inverted firm was not flagged. | It made both others look inverted, so all verdicts were dropped. | The firm whose reversal makes all three agree is the inverted one. |
| The flag said 197 for a factor of 100. | It gave the ratio without the prompts. | It gives that of whole costs. |

The original cases now flag the right firm, with costs within 1% and a regret of at most 0.0024. The regret before and after is in [bug-carried-estimates-replaced.md](bug-carried-estimates-replaced.md#regret).

**Tests.** `tests/unit/policy/test_three_firms.py`, and `test_flag_gives_the_ratio_of_whole_costs` in `test_learning.py`.
