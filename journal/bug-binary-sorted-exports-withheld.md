# Exports that were sorted by a binary score were withheld

**Found by** a developer (a model), in 2,000 seeded histories with known true rows.

**Symptom.** Each export had 60 or 200 new rows, with the failures first. In several histories, a whole export was withheld as `relocated`.

**Cause.** In one such file, every long window has the change from 0 to 1 at another position, so the windows seemed unique. But every other such
file has the same windows.

**Fix.** A matched run needs one change of value per 8 rows of the window, up to 4.

**Failed attempt.** Counting the changes of each window, not of the whole run, missed 3,506 of 26,400 redacted and regraded rows in logs sorted by cost.

**Cost.** A redacted copy of such an export was sometimes caught by this mistake. With one cost, it now needs IDs or timestamps.

**Test.** `test_new_exports_that_are_sorted_by_a_binary_score_are_released` in `tests/unit/client/test_relocated_rows.py`.
