# A copy of a running gateway's data directory replaced its open calls by estimates

**Found by** an independent tester.

**How it showed.** A second gateway started from a cloned disk while 10 calls were open. The provider answered them for 0.075 USD, and the report kept 0 requests and 0.0501 USD.

**Cause.** Nobody locks the copied log, so it passes for a dead writer's, and its open calls are stored at their estimates. The first record of an ID then won.

**Fix.** A record that is no estimate replaces one that is, in the totals and the spend too. Waiting until the writer falls silent was the other option, but it would delay every recovery, and fail if the original is cut off.

**Cost.** One more statement in a batch that repeats an ID.

**Test.** `test_finished_calls_replace_the_estimates_from_a_copy_of_their_log`.
