# Exports that were sorted by a binary score were withheld

**Found by** a developer (a model), in 2,000 seeded histories with known true rows.

**Symptom.** Each export had 60 or 200 new rows, with the failures first. In several histories, a whole export was withheld as `relocated`.

**Cause.** In one such file, every long window has the change from 0 to 1 at another position, so the windows seemed unique. But every other such
file has the same windows.

**Fix.** A matched run needs one change of value per 8 rows of the window, up to 4.

**Failed attempt.** Counting the changes of each window, not of the whole run, missed 3,506 of 26,400 redacted and regraded rows in logs sorted by cost.

**A regression of that fix.** Eleven of the 2,000 histories released more rows twice in 0.3.2 than in 0.3.1. Switching each new rule off traced three to the
[exemption for checklists](bug-edited-copies-pass-for-checklists.md) and eight to this rule. Their redacted copies had no IDs or timestamps, and were repriced, shuffled or kept beside
their originals, so only those runs had matched them. A new export with the same numbers of passes and failures has the same bytes as such a copy.

The rule now applies only to a run in which a row has a new ID or timestamp. No history then releases over 2 more rows twice than in 0.3.1.

**Cost.** Sorted exports without IDs or timestamps can be withheld again. This change alone released 1,284 fewer rows twice, and wrongly withheld 2,962 more, 1,834 of them in 10 unedited
histories. Checking only the first row of each run withheld 4,022 more.

**Test.** `test_new_exports_that_are_sorted_by_a_binary_score_are_released` and `test_redacted_export_that_is_sorted_by_a_binary_score_is_withheld` in `tests/unit/client/test_relocated_rows.py`.
