# A lost or old ledger put erased rows back into the blend

**Found by** an independent tester (a model), on real processes.

**Symptom.** After an erasure, the state directory was lost or restored, and `client run` started between rounds. All 40 erased rows returned to
the node's blend. With a lost directory, their texts also went to the hosted embedder.

**Cause.** Only uploads compared the ledger with the coordinator's record. The blend took the erased identifiers from whatever ledger it found.

**Fix.** A refresh makes the same check before it opens the log, and `run` exits with status 1 if that fails.

**Cost.** One more status request per blend.

**Test.** `test_running_client_makes_no_blend_with_a_ledger_from_before_an_erasure` in `tests/integration/test_client_operation.py`.
