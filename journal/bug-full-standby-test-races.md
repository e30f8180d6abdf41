# The test of a standby's full disk failed while it filled the disk

**Found by** a run of the whole suite under load.

**How it showed.** `test_store_is_not_healthy_while_a_standby_has_a_full_disk` got `ENOSPC` while it wrote its padding, before any assertion.

**Cause.** It measured the free space once, and wrote all but 4 MiB of it. Meanwhile the standby used more than that, probably for a WAL segment of 16 MiB.

**Fix.** It measures the free space before each write of at most 1 MiB. The remaining space, the timeout and the assertions are unchanged.
