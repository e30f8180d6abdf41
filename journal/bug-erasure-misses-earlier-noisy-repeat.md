# An erasure missed an earlier noisy repeat under another key

**Found by** a review of the fix (by a model).

**How it showed.** In a log of ready vectors with `row_identity = "query_id"`, a client's queries were logged again with slight noise, new IDs and no label. An erasure of that client
afterwards left the repeats in the uploads. Release 0.4.0 covered them.

**Cause.** A regression of [row conservation](row-conservation.md). Such a repeat used to be merged into its query, which also made new rows vanish in plain use. It is now a query of its
own, and an erasure followed only labels, keys and digests.

**Fix.** The merge stays out, because it lost far more. An erasure now also withholds each query within 6 bits of an erased one, unless both have a text. That is the rule for later rows, so
the order of repeat and erasure no longer matters. It also applies when a pass first reads the labeled row after the erasure. The search starts only from the erased queries themselves, so it does not spread from pass to pass.

**Cost.** A distinct vector that close to an erased one is withheld, as in release 0.4.0. An erasure, and a pass that reads an erased row, filter all signatures once: 0.04 s for 200 erased queries, and 0.15 s for 30,000, among a million.

**Test.** `test_erased_vector_with_noise_and_a_new_key_is_in_no_centroid`, in all three orders.
