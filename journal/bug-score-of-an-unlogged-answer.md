# A joined score of another model's answer went to the logged model

**Found by** an independent tester (a model), from reading the code, and then reproduced.

**How it showed.** The log had model a's answer to an ID, and the scores had only model b's. Model a got that score.

**Cause.** The model was compared only for IDs that had several models within one of the two files.

**Fix.** If the column `model` of the scores agrees with the log otherwise, such a row is skipped as `ambiguous_score`.

That first fix still took the column [for the judge's name](bug-joined-scores-averaged-across-models.md) if it had one value or differed for over a tenth of the answers, so the logged
model got those scores. A file of judges from the pool has the same content as a file of unlogged answers, so no rule can read both. The read now stops there with an error
that names both remedies. Skipping the rows was rejected: for a firm whose column does name a judge, they would seem deleted, and their sums would leave the upload.

**Cost.** A firm whose column `model` names a judge from the pool must rename it. A name outside the pool still counts as a judge or as another spelling of the logged model.

**Tests.** In `tests/unit/logs/test_misreads.py`: `test_score_of_an_unlogged_answer_is_not_credited_to_the_logged_model` and
`test_scores_of_many_unlogged_answers_are_not_credited_to_the_logged_model`.
