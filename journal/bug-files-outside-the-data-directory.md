# Files in `/dev/shm` and `/tmp` were never deleted, or were deleted under a running process

**Found by** a review of the code (by a model).

| Trigger | Effect | Fix |
|---|---|---|
| A data directory is removed | Its table copy and its map of conversations stayed in `/dev/shm` until a reboot, once for each directory | A file beside each names its directory. A starting node deletes those whose directory is gone, except the latest four, which may belong to a restore in progress. Version floors are small and must stay |
| More than five containers share `/dev/shm`, but do not see each other's data directories | A start deleted the maps of running gateways, which then had to restore them | A process locks its maps, and a locked file stays. A deleted table copy returns with the next poll |
| A follower is killed while it writes the copy | The temporary file stayed | The next follower deletes it |
| systemd-logind empties `/dev/shm` at a logout | A gateway worker that started afterwards shared no conversations or circuits with the others | Each process checks at least once a second, also while idle, whether its file is deleted, and then moves its entries into a new one |
| A cleaner of `/tmp` deletes the FIFOs of a store machine's receiver gate | The standby could not reconnect, and in the end copied the whole primary again. With both standbys affected and an almost empty store, writes stopped for 15 s | The directory is locked, which systemd-tmpfiles respects. A standby whose FIFO is gone anyway restarts without a copy; with both affected, writes resumed after 4.5 s |

A data directory that stays has one table copy, so months of tables add nothing. A routing node already restored a deleted floor
directory with its next poll, also during an outage.

**What remains.** Usage records that were spooled to `/dev/shm` because the disk is full are lost if that is emptied too, as by a reboot.

**Test.** `tests/unit/router/test_external_files.py` and `test_directory_is_locked_against_cleaners_and_its_deletion_is_noticed`.
