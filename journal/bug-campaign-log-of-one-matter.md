# The text campaign's client refused a new embedder after two erasures

**Found by** CI, in 1 of 3 runs.

**How it showed.** A client ended three uploads with `embedding_space_changed`: only 3 of its ledger's 33 groups would have stayed distinct queries.

**Cause.** The harness. Its logs had three small matters, and gave the other 99% of the rows one matter. The name filter removes the words that are concentrated in a few matters. On the
failed run's log, it left 13 words of a text, 10 without the first small matter, and 2.4 without two. The code from before this round's latest fixes gives the same counts. The refusal is the documented
one, and it saved the groups. It needs one client to erase two matters before a change of the embedder, which depends on timing.

**Wrong guess.** That the new merging of repetitive clusters, or a change of the word list, had caused it.

**Fix.** The other rows of a text log have 32 matters. No check, seed or random draw has changed. Accepting that refusal in the checker was rejected, because it would hide a wrong one.

**Test.** `test_history_under_seeded_faults_keeps_every_promise[text]`.
