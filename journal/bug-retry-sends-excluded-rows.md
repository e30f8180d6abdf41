# A retried upload sent rows that were excluded by then

**Found by** an independent tester (a model).

**Symptom.** An upload failed with 503. Then 100 rows got the label of an excluded client, or `unlabeled_rows` changed to
`exclude`. The next `upload` in that round sent all 100, in the only upload that the coordinator received.

**Cause.** A retry sends the stored bytes unless the list of exclusions has changed. Whether a row is excluded also depends
on the log and on the rest of the log config. A label that had been erased, and a new `--max-age-days` or `--expired-rounds`,
were ignored in the same way.

**Fix.** If the firm has exclusions or erasures, the stored bytes are sent only if the fingerprints of the log's segments, which
cover the log config, are those of the pass that made them. The two retention limits joined the digest of the exclusions.
Otherwise the client summarizes again. The ledger makes that safe, and the coordinator then refuses the earlier bytes.

Always summarizing again was rejected: `client run` would store a new upload at every poll while only uploads fail.

**Cost.** Such a retry hashes the log. If the log grows all the time, each retry stores another upload in the state directory.

**Test.** `test_retry_omits_rows_that_may_no_longer_be_sent` in `tests/integration/test_client_uploads.py`.
