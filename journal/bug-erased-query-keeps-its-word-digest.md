# An erased query kept the digest of its words

**Found by** a review (by a model) of [ledger format 9](bug-default-embedder-counts-name-punctuation.md).

**How it showed.** After an erasure, the ledger still had each erased query's `word_digest`. It has no key, so it confirms a guess of the filtered words and of their order.

**Cause.** The docs listed it among the values that keep an erased query from being released again. But only the members of a new sum are compared by it, and an erased query joins none.

**Fix.** An erasure sets it to 0. The signature stays, and still confirms a guess of the filtered text.

**Cost.** None.

**Test.** `test_ledger_keeps_no_digest_of_an_erased_query`.
