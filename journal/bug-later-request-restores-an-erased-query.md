# The audit log recorded an erased label's later queries

**Found by** a review.

**How it showed.** The docs told users to repeat the erasure for those records.

**Cause.** The audit writer did not read the erasure log.

**Fix.** It overwrites the query and labels of such a record before it writes the batch.

**Cost.** 0.15 µs of CPU for each batch. Once a label is erased, 2.3 µs for a batch of one record and 5.7 for 100. Erasures from before release 0.5.0 have other label digests, and must be repeated once. A gateway key keeps its erased label, because removing it would lift that client's provider restriction.

**Test.** `test_later_request_with_an_erased_label_is_recorded_without_its_query`.
