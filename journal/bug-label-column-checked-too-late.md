# Excluded text reached the hosted embedder before the log was refused

**Found by** an independent tester (a model), with the real client and a mock embeddings endpoint.

**How it showed.** The client's column is named `customer`, and `unlabeled_rows = "keep"`. `client upload` exited 1 with "has no column
'client'", after it had sent all 40 texts of the excluded client.

**Cause.** JSON has no header, so the check ran after the last batch, and each batch is embedded as it is read.

**Fix.** The check reads ahead until it has seen each needed column, before any row is used. Calibration's reader does the same.

**Cost.** With exclusions, the first batches are read twice. A log that lacks the column is read to its end before the error.

**Test.** `test_log_without_the_label_column_is_refused_before_any_text_is_sent` in `tests/unit/logs/test_withheld_text.py`.
