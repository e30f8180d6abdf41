# An erasure caused the erased text to be sent to the hosted embedder again

**Found by** an independent tester (a model), with the real client and a mock embeddings endpoint.

**How it showed.** Two models answered one query, and each row had its own `query_id`. After `erase --query-id` with one of them, the next upload sent the text.

**Cause.** The erasure deletes the cached vector. Only rows with the erased identifier were then withheld, so the other row was a cache miss.

**Fix.** If the firm has erased anything, a first pass collects the texts of the erased rows in memory, and no row with such a text is embedded. Calibration's reader
had the same gap, and has the same pass. Keeping a hash of the text in the cache was rejected, because it would confirm a guess of the erased text.

**Cost.** After an erasure, a firm with a hosted or transformer embedder parses its whole log in each upload. Rows that have left the log
needed [those hashes after all](bug-erased-text-outlives-its-row.md).

**Tests.** `test_erased_text_is_not_embedded_again_for_another_row` and `test_erased_text_is_no_query_for_calibration` in `tests/unit/logs/test_withheld_text.py`.
