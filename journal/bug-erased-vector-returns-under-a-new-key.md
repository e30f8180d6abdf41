# An erased vector returned under a new declared key

**Found by** an independent tester (a model). It was a regression of [row conservation](row-conservation.md), and in no release.

**How it showed.** With `row_identity = "query_id"`, 200 erased vectors were logged again with new IDs and a little noise. The next upload had a centroid of 31 of them. After a reset, such repeats were released again.

**Cause.** A new key made a row a new query unless its signature was identical, also if its match was erased or barred.

**Fix.** A row without another text, within the usual distance of an erased or barred query, is that query whatever its key.

**Cost.** A distinct query that close to an erased one is withheld, as in release 0.4.0.

**Test.** `test_erased_vector_with_noise_and_a_new_key_is_in_no_centroid`.
