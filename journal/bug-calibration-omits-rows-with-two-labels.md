# Calibration found no query in a log with both an ID and a name column

**Found by** an independent tester (a model), from reading the code, and then reproduced.

**How it showed.** With `matter_id` and `matter_name`, the command said that no text may be sent.

**Cause.** A stored row had room for one label of a kind, so queries with several hashes were left out. A curly apostrophe also gives two.

**Fix.** The row stores a list of hashes, which nodes and readers already split.

**Cost.** None.

**Test.** `test_query_with_several_labels_is_graded_and_erased_by_each` in `tests/integration/gateway/test_calibration.py`.
