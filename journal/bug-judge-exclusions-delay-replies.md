# A judge with many exclusions delayed other replies

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 5,000 excluded matters and `sample_rate = 0.2`, other callers' p99 latency was 0.37 s, against 0.09 s without sampling.

**Cause.** For each sampled answer, the judge parsed the log config and hashed every exclusion twice, once on the event loop.

**Fix.** It still reads the file each time, but parses and hashes only new content. The p99 latency was then 0.096 s.

**Test.** `test_exclusions_are_hashed_once_for_each_content_of_the_log_config`.
