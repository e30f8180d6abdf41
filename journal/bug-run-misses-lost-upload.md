# `client run` did not notice that the store had lost its upload

**Found by** an independent tester (a model).

**Symptom.** The store rebooted on an old disk during a round. No alarm was raised, and the round was published without a firm whose
running client held a receipt.

**Cause.** The client skipped a round that it remembered having joined.

**Fix.** It skips the round only while the coordinator's status has its receipt. Otherwise it uploads again, which shows the receipt to the
store and raises the restore alarm.

**Limit.** A round that is sealed before the client's next poll still lacks the upload.

**Test.** `test_running_client_sends_again_an_upload_that_the_store_lost` in `tests/integration/test_restored_ledger.py`.
