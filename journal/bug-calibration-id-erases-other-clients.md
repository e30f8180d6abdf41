# After a calibration, erasing one client erased another's evidence

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each file of a log numbered its rows from 1. Acme's file was calibrated but never uploaded. Erasing Acme cut Beta's uploaded evaluations from 600 to 26.
The same run dropped 12 of 200 paid grades without a message.

**Cause.** A calibration row has the log's query ID, which need not be unique. The erasure took it for a decision ID and withheld every query with it. A node stores one grade per ID and model.

**Fix.** Only the IDs of decisions lead from a node's records to other rows. A calibration row carries its labels, as does the row that it came from, so it needs no such link.
A sampled query whose ID another has taken is left out before any call.

The first version gave such a query the hash of its text as its ID. An independent tester (a model) showed that its row then survived an erasure by the shared ID, and was
uploaded (`test_erasure_by_a_shared_query_id_deletes_all_its_calibration_rows`).

**Cost.** A log that reuses IDs gives a smaller sample than `--queries`. The report states its size.

**Test.** `test_reused_query_id_joins_no_calibration_row_to_other_queries` in `tests/integration/gateway/test_calibration.py`.
