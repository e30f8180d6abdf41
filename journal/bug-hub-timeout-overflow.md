# A model's download failed now and then in the tests

**Found by** a developer (a model), in a run of CI under load with an empty model cache.

**How it showed.** `test_vector_follows_the_question` failed with `cannot download config.json ...: timeout is too large`. The same
download passed 3 of 3 times in a new process.

**Cause.** The environment set `HF_HUB_ETAG_TIMEOUT=1500000000`, to wait for a slow mirror. httpcore2 2.19 passes a connection's timeout
to `epoll_wait`, which takes at most 2^31 ms. Only a metadata request that has to open a connection fails, so the outcome depended on
which tests the worker had run before. Two downloads 7 s apart in one process failed 2 of 2 times, and passed 2 of 2 times with 86400.

**Fix.** The Makefile's test targets set the timeout to an hour. httpcore2 2.19.1 has the same fault, so an upgrade did not help. The
product is unchanged: the variable overrides the argument of `hf_hub_download`, and the error names the timeout. `docs/embedders.md`
gives the limit. The fix costs nothing.

**Test.** `make test` with an empty model cache and that variable. No single test shows it, since the fault is in a library.
