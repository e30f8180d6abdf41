# The upgrade took repeats for edits, and dropped their sums

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** After an upgrade from 0.3.0, 245 of 800 evaluations stayed if labeled queries had been repeated since the
last upload. In an unchanged log, 378 of 800 stayed if queries had been asked before and after a price change.

**Cause.** The migration counted the rows of every labeled evaluation again, to drop label copies, and so included the
new repeats. It also looked only at an evaluation's first row to decide whether its stored cost had been divided by a
price factor.

**Fix.** Rows are counted again only if two stored rows have equal values, as a copy does. A count above 1 is adopted
only while the mean score is unchanged. A price factor of any row counts.

**Cost.** An evaluation with equal rows and a changed mean score at the upgrade keeps its frozen values, and takes no
correction.

**Test.** The first two tests of `tests/unit/client/test_ledger_upgrade.py`.
