# A table's version passed for a row's timestamp

**Found by** a review of this release's changes (by a model). No release had it.

**Symptom.** A log had routed rows with binary scores, one cost and no timestamps. It was rotated while one table was in force, and that
table's 150 later rows were withheld as `relocated`.

**Cause.** Such a row is now dated by its table's version, to find its price. So it had the time and the values of an absent row.

**Fix.** The search for relocated rows ignores that time.

**Test.** `test_rotation_during_one_table_version_withholds_no_undated_routed_row` in `tests/unit/client/test_relocated_rows.py`.
