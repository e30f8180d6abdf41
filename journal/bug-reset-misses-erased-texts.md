# A reset did not bar erased texts with a hosted embedder

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** Two clients had asked the same 300 texts. One was erased, the ledger was damaged and reset, and the erased
client's rows were deleted. The 300 queries were released again.

**Cause.** The erasure had deleted their cached vectors, so the reset omitted every row with such a text. It stored text
hashes only for excluded rows.

**Fix.** A reset also bars the texts of erased rows by their hashes.

**Test.** `test_reset_bars_the_erased_texts_that_have_no_cached_vector` in `tests/unit/client/test_withdrawn_rows.py`.
