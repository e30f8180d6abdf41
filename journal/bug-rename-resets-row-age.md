# A rename brought back rows beyond the age limit

**Found by** an independent tester (a model), on real processes.

**Symptom.** 800 rows without timestamps were withheld as `too_old`. After an alias credited them to another model, all were uploaded again.

**Cause.** A renamed row is a new evaluation, which got the time of the present pass.

**Fix.** It takes the age of the evaluation that it replaces, whether that was frozen or waiting. Rows that an earlier release renamed stay as old as
their rename.

**Test.** `test_renamed_rows_without_timestamps_keep_their_age` in `tests/unit/client/test_renamed_models.py`.
