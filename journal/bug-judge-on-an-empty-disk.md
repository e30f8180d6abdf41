# A lone gateway's judge got erased texts after a reboot on an empty disk

**Found by** a review.

**How it showed.** It graded an erased client's answers until the next delivery of erasures.

**Cause.** Only a file in the data directory recorded that the firm runs a client.

**Fix.** The config decides it. `waits_for_client` is true by default if the judge's log config names this node's feedback. Waiting whenever there is a log config would stop the judge of a firm that never runs a client. `client upload` now delivers before it contacts the coordinator.

**Cost.** Such a judge grades nothing before the client's first run after the gateway's first start. CI showed that in `test_confidentiality.py`, which now sets `waits_for_client = false`.

**Test.** The cases with an empty disk in `tests/integration/gateway/test_restored_erasures.py`.
