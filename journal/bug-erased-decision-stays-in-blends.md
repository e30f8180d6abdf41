# Rows that were erased through their decision IDs stayed in blends and reached calibration

**Found by** an independent tester (a model), on real processes.

**How it showed.** Requests to a node had a client label, and the firm's own log had only their decision IDs. After an upload and an erasure of that client, later uploads withheld
the 40 rows. They stayed in every blend, and `client calibrate` sent their texts.

**Cause.** The ledger stored only those decision IDs that it had not read, and barred the queries of the others. Every other reader knows an erasure only by the stored hashes.

**Fix.** That special case is gone: all decision IDs are stored, and they also select cached vectors and blend rows. The node's labels are gone after an erasure, so repeating it finds no
decision. Any erasure therefore also recovers the ID of each query that is barred as erased without a stored identifier, if the two belong only to each other.

**Cost.** One hash in the ledger's header for each erased decision.

**Tests.** `test_uploaded_row_of_an_erased_decision_is_read_by_no_later_command` in `tests/unit/logs/test_withheld_text.py`, and
`test_blend_loses_the_rows_of_erased_decisions` in `tests/unit/router/test_erase_command.py`.
