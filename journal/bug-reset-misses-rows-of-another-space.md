# A ledger reset missed the rows of an earlier embedding space

**Found by** an independent tester (a model), on real processes.

**How it showed.** The operator changed the embedder, a firm reset its ledger, and the operator changed it back. 200 feedback rows were released again with one new row, whose score and cost
were the difference of two uploads.

**Cause.** A feedback row has a vector and no text, so a reset in another space skipped it. The reset also discarded a readable ledger of another space, even a current one, without `--force`.

**Fix.** The reset adds a barred query for the ID of each such row, and for each ID of a readable old ledger. The change back links rows by their IDs, as it does without a reset.
Rows of another space without IDs are refused. A current ledger needs `--force` in any space. Giving those rows random vectors was rejected, since they would move the origin of all signatures.

**Cost.** Such a reset reads the log once more.

**Test.** `test_reset_bars_the_rows_of_an_earlier_space` in `tests/integration/test_ledger_reset.py`.
