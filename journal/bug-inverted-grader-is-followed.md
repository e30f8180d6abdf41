# The blend followed an inverted grader

**Found by** a review of the tests that [an earlier fix](bug-failing-model-grades-reversed.md) had rewritten.

**How it showed.** Release 0.4.0 reversed inverted scores. Once no score was reversed, six histories with an inverted log or inverted feedback sent their traffic to the worst model, with only a warning.
Their tests had been changed to expect that warning, or deleted.

**Cause.** One or two failing models can equal an inverted grader, and the earlier fix treated every case like those.

**Fix.** `create_blend` refuses scores if the reversed source fits far better, as for the warning, and three models each show it at 3.09 standard errors. Nodes keep their last blend, and the upload is unaffected.
The firm corrects the scores, or states `trusts_scores = true`. The check reads the first 4,096 rows of the sample, which has equally many of each model and source. It runs on every call: the warning is skipped for a stored
sample without new rows, so a repeated command would have passed.

| Option | Verdict |
|---|---|
| Reverse the scores if three models show it | Three models that fail then get all traffic, silently. Not built |
| Omit those rows with a warning | The same result, by the table's estimates. Not built |
| Refuse whenever there is a warning | The last blend would keep sending traffic to the only routed model after it fails. Not built |

**What remains.** An inverted grader of one or two models is followed with a warning. Its rows equal those of `test_only_routed_model_whose_grades_mirror_the_table_is_avoided`, and the scores are the firm's own statement.

**Cost.** A firm whose three routed models all fail, each to the opposite of its estimate, needs `trusts_scores`. The check takes 12 ms of the 119 ms of CPU time in which a blend of 40,000 vectors is created.
The warning now skips a fit of 3 ms if no source falls with the estimates.

**Tests.** Each of the six histories expects the refusal: `test_inverted_grader_is_refused`, the four tests with `is_refused` in `test_blend_graders.py`, and
`test_faulty_grader_of_one_part_of_the_log_does_not_move_the_blended_choice`, which again requires the best model on real processes. `test_two_routed_models_that_fail_beside_explored_ones_are_not_refused` has the other side.
