# A node's version fell after it and its store returned from one backup

**Found by** an independent tester (a model).

**How it showed.** The rebooted gateway served the backup's table, with a retired model, for as long as its first poll of the running coordinator took.

**Cause.** The store confirmed a starting node's table before the coordinator was asked.

**Fix.** A starting node asks the coordinator first, and takes the store's confirmation only after a failed poll. If the coordinator's table could not be recorded yet,
the node keeps that offer, so the store cannot confirm an earlier one afterwards. The store's version stays a floor for the coordinator's offer.

Without an answer from the coordinator, this history has the same bytes as one in which nothing was published after the backup, and that one must start.
`docs/guarantees.md` states it.

**Cost.** After a reboot, a coordinator that drops packets delays the first answer by the poll's timeout of 10 s.

**Test.** `test_node_serves_no_earlier_version_after_it_and_the_store_return_from_one_backup` in `tests/integration/router/test_store_membership.py`.
