# A rotation after a rename dropped the expired sums

**Found by** a developer (a model), on real processes.

**Symptom.** A log had 300 imported and 600 routed rows. One model got a new name, and the imported rows were then rotated out. The upload held 607 evaluations, against 898 without
the rename. Routed rows cannot replace those sums.

**Cause.** The client finds a rotation by sorting the evaluations by period and time. A renamed row had the period of its rename, so it seemed newer than the routed rows, and deleted.
Its first evaluation also counted as an absent row.

**Fix.** A row that has moved counts once, with the period, time and position of its first evaluation. The upload now holds 898, also if 0.3.2 made the rename. Sums that an earlier release
has dropped return after one upload of a log that has their rows.

**Test.** `test_rotation_after_a_rename_keeps_the_expired_sums` in `tests/unit/client/test_renamed_models.py`.
