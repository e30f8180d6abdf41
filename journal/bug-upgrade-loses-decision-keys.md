# The upgrade lost the store's keys of decision IDs

**Found by** a review, and reproduced by an independent tester (a model).

**How it showed.** An ID that 0.4.0 had issued got 404 as a grade, if its key was only in the firm store.

**Cause.** The keys had moved to a new table without a new version of the store, and the fixture of 0.4.0 had been regenerated. An erasure likewise ignored the plain text
digests of stored grades.

**Fix.** The store has version 2, and [an upgrade step](firm-store-upgrades.md) converts the keys. An erasure reads both kinds of digest. The fixture is again that of
0.4.0.

**Cost.** 0.4.0 refuses an upgraded store.

**Test.** `test_upgrade_keeps_the_keys_of_decision_ids`, `test_erasure_reads_the_text_digests_of_stored_grades`.
