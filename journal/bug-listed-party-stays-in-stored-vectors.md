# A newly listed party stayed in pending, waiting and cached vectors

**Found by** an independent tester (a model).

**How it showed.** The preview showed no trace of the party, but the next upload had it. Three scripts reached this through a failed upload, waiting feedback and a hosted embedder's cache.

**Cause.** No stored vector recorded the word list that made it.

**Fix.** The ledger and the cache record it, as [the design](word-list-of-stored-vectors.md) describes. The first version recorded only words that today's log used,
so a firm that also redacted the party in its log still uploaded it. Another tester (a model) found that. A listed word now counts without a use.

**Cost.** After a new party, one pass reads the whole log. Unacknowledged groups with its word are lost.

**Test.** `test_party_that_is_listed_after_a_failed_upload_is_in_no_later_one` and `tests/unit/vocabulary/test_stored_vectors.py`.
