# A corrected clock step froze the node list

**Found by** an independent tester (a model), on real processes.

**How it showed.** A coordinator's clock was a day ahead for 18 s. `node list` then kept a node's old version and token, and called the current node `refused`.

**Cause.** A poll replaced only a row with an earlier time.

**Fix.** A poll also replaces a row from the future. A row that is over 3 minutes ahead counts as `silent`, and as no report for `recover` and `rotate-key`. It also no longer hides the other nodes from the wait after a reboot.

**Cost.** While one coordinator's clock is over 3 minutes ahead, the others list its nodes as `silent`, as it already did with theirs.

**Test.** `test_polls_from_a_clock_that_was_ahead_do_not_freeze_the_node_list`.
