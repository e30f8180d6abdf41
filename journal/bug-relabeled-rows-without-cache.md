# Without the embedding cache, relabeled rows stayed in uploads (partly open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a hosted embedder, 12 released rows got an excluded or erased client, and the cache was deleted, which the docs called safe. The next upload counted them as excluded, and had the same sums as before.

**Cause.** Such a text may not be embedded again, so only its cached vector linked the row to its sums. Without it, the rows passed for deleted ones.

**Fix.** A row that has the score, the cost and the timestamp or `query_id` of an absent evaluation withdraws its sums, if chance would give at most 0.01 such matches in the whole pass. The ledger's own evaluations give that chance. The tester's history now gives the same upload with and without the cache.

**A fault of the first version.** It required only a timestamp that no other query of the ledger had. A second tester (a model) used whole minutes, binary scores and one cost, and a file was absent for one round. Rows that had always been
excluded then withdrew 926 of 2,400 queries for good. It was never released. The test is `test_excluded_rows_with_common_times_and_values_do_not_withdraw_absent_rows`.
The second version allowed 1% of the matches, so the rows of an earlier erasure, which match their own evaluations in every pass, let 40 false ones pass. A third tester (a model) showed that, and its test is
`test_erased_rows_that_stay_in_the_log_do_not_justify_chance_matches`.

**Still open.** A row with neither an ID nor a distinctive timestamp keeps only its score and cost. The same log and ledger arise if a row of Beta was deleted and Acme added a row with those values, and no stored byte depends on the text.
We considered three rules that withdraw in both cases, and built none:

| Rule | Why not |
|---|---|
| Withdraw every absent row's sums if an excluded text has no vector | A client that was always excluded never has one, so every rotation would end the sums of rotated rows, which nothing can replace |
| Withdraw those with the score and cost of such a row | With binary scores and one cost, that is every absent row |
| Do so only in the pass after a new cache appears | A pass reads only changed files, so the cache can lack a row's vector for any number of passes |

The docs now tell such firms to keep the cache.

**Cost.** 24 bytes per excluded row that a pass reads.

**Test.** `test_relabeled_row_leaves_the_upload_after_the_cache_is_deleted`. Its cases without a timestamp or an ID are expected to fail.
