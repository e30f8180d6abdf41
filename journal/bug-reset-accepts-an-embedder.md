# A ledger reset accepted a new embedder for the firm

**Found by** an independent tester (a model), on real processes.

**How it showed.** The operator changed the embedder, and a firm reset its old ledger. The next upload sent centroids of the new embedder without the firm's consent.

**Cause.** Consent was the equality of the ledger's space and the federation's, and a reset takes the federation's space.

**Fix.** The first upload after a reset also needs a stored upload in that space, or the firm's consent. Asking the coordinator whether the embedder has changed was rejected, because
the consent protects the firm from the operator.

**Cost.** After the loss of the whole state directory, one upload needs `--accept-embedding-space`, also if the embedder is the same.

**Test.** `test_reset_accepts_no_embedder` in `tests/integration/test_ledger_reset.py`.
