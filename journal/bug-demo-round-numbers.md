# The demo's report numbered rounds in two ways

**Found by** an independent tester (a model), in a browser.

**How it showed.** The chart counted seven rounds of feedback from 1, and the observations below it counted eight rounds, of which
five had feedback.

**Cause.** The chart numbered periods of traffic. The first two follow the same round, because adding a model needs none.

**Fix.** Each period is labeled with the round that it follows. `demo --json` has these labels as `period_labels`.

**Test.** `test_demo_runs_every_step_and_cleans_up` in `tests/integration/test_demo.py`.
