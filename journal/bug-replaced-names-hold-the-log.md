# Replacing a name in place held rows that kept their IDs

**Found by** an independent tester, as a regression of [row-conservation.md](row-conservation.md) before its release.

**How it showed.** In a log without `row_identity`, one name was replaced in every text. Queries with repeats were held as `similar_rows`, and so were 391 of 400 rows if the same save rounded the costs.

**Cause.** Another text took an absent row's place only with exactly that row's values. The ledger has only the mean of repeats, and an equal ID or timestamp counted for nothing.

**Fix.** The mean of a text's repeats is compared too. Rounded values suffice with an equal timestamp, or with an equal ID and one exact value, and an equal ID and timestamp need no equal value. Of several texts with one vector, the one with the row's ID is the candidate. An equal ID with both values only close merged two rows of a generated history whose IDs restart, so that is still held.

**Cost.** An index of the query IDs, in a pass over texts after rows have left.

**Test.** `test_names_that_are_replaced_in_place_are_not_held_if_the_rows_keep_their_ids`.
