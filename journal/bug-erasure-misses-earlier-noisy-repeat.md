# An erasure misses an earlier noisy repeat under another key (open)

**Found by** a review of the fix (by a model).

**How it showed.** In a log of ready vectors with `row_identity = "query_id"`, a client's queries are logged again with slight noise, new IDs and no label. An erasure of that client
afterwards leaves the repeats in the uploads. Release 0.4.0 covered them.

**Cause.** A regression of [row conservation](row-conservation.md). Such a repeat used to be merged into its query, which also made new rows vanish in plain use. It is now a query of its
own, and an erasure follows only labels, keys and digests.

**Fix.** None yet. The merge stays out, because it lost far more. Left to try: an erasure also withholds the queries whose signatures are near an erased one, as it already does for later
rows.

**Cost.** None.

**Test.** `test_erased_vector_with_noise_and_a_new_key_is_in_no_centroid`, whose second case is expected to fail.
