# Runs of perfect scores were withheld

**Found by** a run of the year benchmark (by a model), through the counts of withheld evaluations.

**Symptom.** In logs that only grew, a few firms had 8 or 9 rows withheld as `relocated`, all with the score 1.

**Cause.** The length of a run that proves a copy was chosen for typical values. Continuous scores are nearly all distinct, so it was 4
to 8, but that many perfect scores in a row occur by chance.

**Fix.** A matched run counts only if it is also improbable given its own values' frequencies among the new rows. The benchmark then had
no such row, and the seeded histories of [checklists](bug-checklist-ids-withhold-rows.md) and
[sorted exports](bug-sorted-exports-withheld.md) gave unchanged results.

**Failed attempt.** Judging each window alone missed 600 of 26,400 redacted rows with new costs. Consecutive windows now count as one run.

**Test.** `test_run_of_a_common_score_among_continuous_ones_is_released` in `tests/unit/client/test_relocated_rows.py`.
