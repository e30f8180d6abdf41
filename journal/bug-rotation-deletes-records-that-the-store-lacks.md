# The size limit deleted audit records that the store lacked

**Found by** an independent tester (a model).

**How it showed.** After a long outage of the store, its replay lacked whole streams, and listed no gap for them.

**Cause.** The node's retention did not know what was uploaded.

**Fix.** The uploader lists the segments that the store has whole, and the size limit deletes only those. Reporting the deleted ones as gaps was rejected, because it
still loses them.

**Cost.** In an outage the log grows by 31 GB a day at 1,000 decisions a second, until `--on-audit-failure` applies.

**Test.** `test_size_limit_deletes_only_the_records_that_the_store_has`.
