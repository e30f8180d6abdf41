# Rows whose IDs restart in each file were dropped

**Found by** an independent tester.

**How it showed.** Without a declaration, a templated job numbered each day's 300 rows from 0. 299 rows of the second day were neither uploaded nor held.

**Cause.** An equal `query_id` within 64 bits of a query's signature merged the row into it, although the texts' digests differed.

**Fix.** Such a row is a new query, held with the cause `similar_rows`. Releasing it at once would release an edited copy twice, which the merge had prevented. If `query_id` is declared, two texts with one ID and different values on one model are now refused. See [row-conservation.md](row-conservation.md).

**Cost.** The firm must answer, or declare `timestamp` or `embedding`.

**Test.** `test_rows_are_conserved`, which failed in all 32 histories before. `test_declared_key_with_other_texts_and_values_is_refused_although_the_vectors_are_equal`.
