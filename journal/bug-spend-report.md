# The report took the judge's tokens for a saving, and omitted compaction

**Found by.** An independent tester (a model).

**Symptom.** With every request on the baseline model, the report claimed a saving of $0.141, and counted each grade as
a request. An answer with compaction was recorded at $0.0075 instead of $0.4925.

**Cause.** The monthly sums did not tell a judge's call from an answer. The Messages API reports compaction only in
`usage.iterations`. Cache writes for an hour, which cost twice the input price, counted 1.25 times.

**Fix.** A judge's call is stored under the model's name with the suffix ` overhead`. The report adds it to that model's
cost, not to its requests, and subtracts it from the saving. A new column was rejected, because a process of release
0.3.0 that shares the data directory would refuse the database. The iterations and the long cache writes are priced.

**Cost.** Sums that release 0.3.0 stored cannot be split, so their saving stays overstated if a judge ran.

**Test.** `test_judge_grades_after_the_reply` and `test_compaction_and_cache_writes_are_priced`.
