# A judge outside the pool could not be blocked

**Found by** an independent tester (a model).

**How it showed.** `router block judge` exited with 1, and the judge kept receiving text.

**Cause.** To catch typing errors, the command accepted only the pool's names.

**Fix.** A starting gateway writes its judge's name to `judge-model.1` in the data directory, and the command accepts that name too.

**Test.** `test_judge_outside_the_pool_can_be_blocked`.
