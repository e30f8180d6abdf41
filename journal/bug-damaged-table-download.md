# One damaged table download ended an upload

**Found by** an independent tester (a model), with a proxy that corrupted a reply.

**Symptom.** `client upload` exited 1 with a signature error. A scheduler takes that for a permanent failure, so the firm missed
the round.

**Cause.** The transport retries failed requests, but the table is verified after the transport has returned.

**Fix.** A table that fails decoding or verification is downloaded again, three times in all. `client evaluate` and `client blend`
use the same function, and the embedder's files get as many attempts. A table that fails every time still exits 1, because waiting does not cure a forged one.

**Cost.** Two more downloads before a forged table is refused.

**Test.** `tests/integration/test_damaged_download.py`.
