# The warning about inverted feedback advised reversing the log

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a true log and inverted feedback, following the advice to reverse `score_range` raised regret from 0.020 to 0.160.

**Cause.** The warning that replaced the blend's reversal had one text for both sources, and `score_range` does not apply to a node's feedback.

**Fix.** The warning names the source, and gives the step for it.

**Cost.** None.

**Test.** `test_inverted_feedback_beside_a_real_log_is_reported`.
