# `check` said ready although a new exclusion left nothing to upload

**Found by** an independent tester (a model), on real processes.

**How it showed.** After one of three interleaved clients was excluded, `check --state-directory` exited 0 and `upload` exited 1.

**Cause.** The trial source skipped excluded rows, but did not tell the summary of the exclusions, so no sum was retired.

**Fix.** It passes on the log's exclusions and report.

**Cost.** If rows have left the log, `check` reads the excluded rows once more, as an upload does.

**Test.** `test_check_retires_the_sums_of_a_new_exclusion` in `tests/unit/logs/test_erasure.py`.
