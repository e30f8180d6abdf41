# Erased text was sent again once its row had left the log

**Found by** an independent tester (a model), on real processes.

**How it showed.** After an erasure, `client calibrate` on a plain list of past questions sent the erased client's text to the model and the judge. A repeat under another
query ID also reached them, and a hosted embedder, after the firm had deleted the erased row as the manual says.

**Cause.** The reader learned the erased texts only from rows of the current log that still had an erased identifier.

**Fix.** Calibration embeds its sample, and leaves out what matches the ledger's signatures of erased queries. That cannot protect a hosted embedder, which must get the text to give
a vector. So an erasure also stores in the ledger a 64-bit hash of each text whose cached vector it deletes, and readers treat those texts as erased.

Such hashes had been rejected because they confirm a guess of the text. The ledger's signatures already do that, and both stay in the firm, while the text went outside.

**Cost.** One hash per erased text in the ledger's header. After an erasure, calibration embeds its sample twice, and exits 75 if an upload holds the ledger at its start.
No hash exists for a text that 0.3.0 erased, unless [a later upload read its row](bug-text-labeled-after-its-erasure.md). Once its row is deleted, an unlabeled repeat
cannot be told from a new text without embedding it.

**Tests.** `test_unlabeled_copy_of_an_erased_query_is_not_sent` in `tests/integration/gateway/test_calibration.py`, and
`test_erased_text_stays_withheld_after_its_row_has_left_the_log` in `tests/unit/logs/test_withheld_text.py`.
