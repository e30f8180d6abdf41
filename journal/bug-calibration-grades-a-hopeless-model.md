# A calibration run graded a hopeless model

**Found by** the project's test of adaptive calibration, which began to fail after a change to the default embedder's vectors.

**How it showed.** Late in a run, 5 of 200 grades went to a model of quality 0.1, against the best model's 0.9.

**Cause.** Once the best model is clear, every grade's value is the tail of a Student t density. The untried model's tail can then be the largest. The test had passed by a small margin.

**Fix.** The planner chooses only among the models that win some query if they are better by 3.09 deviations.

**Cost.** None measured: regret after 200 grades stays at 20.53 and 12.77 for 60 firms of `heterogeneous` and `default` (seed 301).

**Test.** `test_grades_go_to_the_contenders_within_the_limit_and_move_the_blend`.
