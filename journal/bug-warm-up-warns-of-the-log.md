# The client's warm-up warned about a log that it had not read

**Found by** an independent tester, before the release.

**How it showed.** In a federation with its own allowlist, each start of `client run` logged "100% of the log's texts lose most words to the federation's allowlist", before any round.

**Cause.** The warm-up summarizes generated texts, whose words were English. The allowlist removed them, and the warning does not name its log.

**Fix.** The texts consist of 100 words of the federation's allowlist. Muting the logger would have hidden other threads' warnings too, and left the warm-up with empty texts.

**Cost.** The warm-up sorts the allowlist once, and loads a transformer embedder twice.

**Test.** `test_warm_up_logs_no_warning_that_seems_to_describe_the_log`.
