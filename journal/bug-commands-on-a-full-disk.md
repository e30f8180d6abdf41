# `router block` and `gateway report` failed on a full disk

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A firm could not stop a model | The command gave up at the file in the data directory | It then writes the copy beside the second floor, which every process reads. It still exits with an error, because a reboot can take that copy |
| The report failed. Run on a copy of the directory instead, it took a killed worker's records in `/dev/shm` from the original | The report moved the spools into the database | Its transaction stays in memory and is discarded |

**Test.** `test_block_on_a_full_disk_applies_and_is_stored_later` and `test_kill_on_a_full_disk_loses_nothing_and_the_budget_applies`.
