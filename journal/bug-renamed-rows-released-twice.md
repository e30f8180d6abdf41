# Rows were released twice after a change of an alias

**Found by** an independent tester (a model). The variant with regraded rows was a limit that the docs admitted.

**Symptom.** A log was exported again with scores at four decimals. A round later an alias credited its rows to another model, and
one row was added. The two uploads differed by exactly that row's score and cost. The same happened when the alias changed together
with the embedder.

**Cause.** A renamed row was recognized by comparing its score, bit for bit, with the frozen one, and frozen values ignore
rounding. The conversion to a new embedding space registered the renamed rows without looking for renames at all.

**Fix.** The ledger, now at format version 3, keeps each evaluation's last logged score and cost beside the frozen ones. Renames are
compared with those, within the tolerance for rounding, also during a conversion. Evaluations that replace those of another model
count as the same rows if they keep their cost or their score far more often than chance explains, or if the
scores lie on a line. A cell with a regraded member is withheld, because the frozen score may belong to another model's answer.

An earlier test required that rows with halved scores and unchanged costs be released under the new model. Their two sums give the
last row's score, so that test now uses independent scores and costs.

**What no rule can fix.** If most scores change with the name, and the costs change too or are all equal, the log equals that of a firm that ran its test set on a
new model and deleted the old results. Withholding both would deny every such firm its evidence on new models. They are released.

**Cost.** A firm that renames and regrades in one round loses those cells. Version 3 takes 30 more bytes per row than version 2,
which took 163 (500,000 rows, dimension 64).

**Test.** `tests/unit/client/test_renamed_models.py`.
