# A text that was logged under an erased label reached a hosted embedder later

**Found by** a review of the fix for [erased text without its row](bug-erased-text-outlives-its-row.md) (by a model), and then reproduced.

**How it showed.** A firm erased a client. A later row of that client was withheld, and then deleted. An unlabeled repeat of its text went to the hosted embedder.

**Cause.** Only the erasure stored hashes of texts, and only of those in the embedding cache. A text that was first read after it never enters that cache.

**Fix.** An upload or a ledger reset stores the hash of each text that it reads with an erased identifier. That also covers a text that 0.3.0 erased, if its row is
still in the log. A last row without a line break is left out, since its label `Acme` can become `Acme Two`, and a hash is stored for good.

**Cost.** Eight bytes or more per such text. With exclusions, a new hash has the next upload read the whole log again.

**Tests.** In `tests/unit/logs/test_withheld_text.py`: `test_text_that_is_labeled_after_the_erasure_stays_withheld_without_its_row` and
`test_text_of_a_cut_row_is_embedded_once_its_label_is_another`.
