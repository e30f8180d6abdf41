# A joined score of another model's answer went to the logged model

**Found by** an independent tester (a model), from reading the code, and then reproduced.

**How it showed.** The log had model a's answer to an ID, and the scores had only model b's. Model a got that score.

**Cause.** The model was compared only for IDs that had several models within one of the two files.

**Fix.** If the column `model` of the scores agrees with the log otherwise, such a row is skipped as `ambiguous_score`.

**Cost.** If the column has one value, or differs for over a tenth of the answers, it still [counts as the judge](bug-joined-scores-averaged-across-models.md). A file of judges from the pool has the same content.

**Test.** `test_score_of_an_unlogged_answer_is_not_credited_to_the_logged_model` in `tests/unit/logs/test_misreads.py`.

**Open.** That case is `test_scores_of_many_unlogged_answers_are_not_credited_to_the_logged_model`, a strict `xfail`.
