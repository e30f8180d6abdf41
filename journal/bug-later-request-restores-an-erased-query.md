# The audit log recorded an erased label's later queries

**Found by** a review.

**How it showed.** The docs told users to repeat the erasure for those records.

**Cause.** The audit writer did not read the erasure log.

**Fix.** It overwrites the query and labels of such a record before it writes the batch.

**Cost.** One `stat` for each batch, and a set lookup for each record once a label is erased. Erasures from before release 0.5.0 have other label digests, and must be repeated once. A gateway key keeps its erased label, because removing it would lift that client's provider restriction.

**Test.** `test_later_request_with_an_erased_label_is_recorded_without_its_query`.
