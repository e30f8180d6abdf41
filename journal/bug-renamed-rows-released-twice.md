# Rows were released twice after a change of an alias

**Found by** an independent tester (a model). The variant with regraded rows was a limit that the docs admitted.

**Symptom.** A log was exported again with scores at four decimals. A round later an alias credited its rows to another model, and
one row was added. The two uploads differed by exactly that row's score and cost. The same happened when the alias changed together
with the embedder.

**Cause.** A renamed row was recognized by comparing its score, bit for bit, with the frozen one, and frozen values ignore
rounding. The conversion to a new embedding space registered the renamed rows without looking for renames at all.

**Fix.** The ledger, now at format version 3, keeps each evaluation's last logged score and cost beside the frozen ones. Renames are
compared with those, within the tolerance for rounding, also during a conversion. Evaluations that replace those of another model
count as the same rows if they keep their score, or their cost up to one common factor, far more often than chance
explains, or if the scores lie on a line. A cell with a regraded member is withheld, because the frozen score may belong to another model's answer.

An earlier test required that rows with halved scores and unchanged costs be released under the new model. Their two sums give the
last row's score, so that test now uses independent scores and costs.

**What no rule can fix.** Rows that get a new name, unrelated scores and unrelated or equal costs at once are byte for
byte a test set that was run on a new model, with the old results deleted. Withholding both would deny every such firm its evidence on new
models, and no later log tells them apart, so waiting does not help. They are released. The new values are no linear function of the old
ones, so the two sums cannot be subtracted exactly. 
`test_rows_that_change_their_model_score_and_cost_at_once_are_withheld` is expected to fail.

**Failed attempt.** Equal timestamps alone counted as proof. An independent tester (a model) replayed 600 queries on a new model with their
old timestamps, and all were withheld for good. That loss is worse than the leak, so it was undone.

**Cost.** A firm that renames and regrades in one round loses those cells. They are counted as `cell_withdrawn`.
Version 3 took 30 more bytes per row
than version 2, which took 163 (500,000 rows, dimension 64).

**Test.** `tests/unit/client/test_renamed_models.py`.
