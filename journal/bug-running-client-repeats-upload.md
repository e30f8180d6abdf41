# A running client sent one round's upload twice

**Found by** a run of the tests under load, in which `test_running_client_sends_again_an_upload_that_the_store_lost` saw three
acknowledgements and expected two.

**How it showed.** A round opened between the client's progress poll and its request for the status. The client uploaded, the next
poll reported that round as new, and the client uploaded again. The upload counted once.

**Cause.** After any change of the progress, the client assumed that the store had no receipt.

**Fix.** It assumes that only if the round ID has fallen, which takes a restore.

**Cost.** None: each later status still checks the receipt.

**Test.** `test_round_that_the_status_showed_before_the_poll_gets_one_upload`.
