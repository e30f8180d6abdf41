# The limit of 16 requests without a token was per worker

**Found by** an independent tester (a model).

**How it showed.** With `--workers N`, strangers could hold 16 × N bodies of 2 MiB.

**Cause.** Each worker had its own semaphore.

**Fix.** These requests take slots from the file of byte locks that the workers already share for uploads.

**Cost.** Up to 16 `fcntl` calls for each such request.

**Test.** `test_workers_share_the_limit_of_requests_without_a_token`.
