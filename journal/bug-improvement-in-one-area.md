# A model that improves in one practice area is noticed slowly

**Found by** `benchmarks.year`. **Open.**

**How it shows.** An unused model gains 0.2 in two of eight topics. After two rounds of 7,200 grades, it has none of their traffic. The target is 80%.

**Cause.** Only explored requests show the gain, and they are [divided among all areas and models](routing-exploration.md).

**Attempt.** Follow up a suspected gain from a Bayes factor of 0.5 and a bonus of 0.4, instead of 2 and 0.8 (`benchmarks/alternatives/early_follow_up.py`).

| | Now | Attempt |
|---|---|---|
| The tests' closed loop, seeds 1 to 3: the model's share after two rounds | 0%, 0%, 0% | 0%, 0%, 0% |
| After four | 0%, 0%, 21% | 19%, 0%, 49% |
| 24 firms, seeds 321 to 323: share of the ideal move after two rounds | -1%, -22%, 171% | -1%, -7%, 51% |
| Their regret x 1,000 with the event | 20.7, 22.7, 20.2 | 21.2, 22.9, 21.4 |
| Without it | 18.4, 22.1, 19.8 | 18.7, 22.5, 20.5 |

It meets no target and raises every regret, so it is not used. An exploration rate of 5% follows the area in two rounds, at a cost in every other round.

**Test.** `test_model_that_improves_in_two_topics_has_80_percent_of_them_after_two_rounds`, an expected failure.
