# A paused coordinator blocks a shared SQLite store

**Found by** a review of the docs (by a model), which admitted it.

**How it shows.** A coordinator that is stopped inside a write holds SQLite's write lock. Other coordinators and workers on that file answer 503 to uploads until it resumes or ends. Nothing is lost, and routing continues.

**Cause.** The kernel releases a file lock only when its holder does, or exits. There is no server that could end the session, as PostgreSQL does.

| Option | Verdict |
|---|---|
| Break the lock, by replacing the lock or shared-memory file | The paused process would resume and write into a WAL that has moved on, which corrupts the store |
| One writer process for all coordinators | It can be paused too |
| A session process for each coordinator, which owns the connection and rolls back after an idle second, as PostgreSQL does | Built as a stand-alone prototype. With only the coordinator paused, another writer committed after 1.04 s and the paused write was void, in 3 of 3 runs. With both processes paused, as a container's freezer does, the writer still timed out in 3 of 3. Not adopted, since every statement would also cross a pipe |
| Kill the holder after a timeout | It works, but ends a process that the operator or a freezer has paused on purpose, may be a backup, and cannot cross containers. Not built |

A write that survives any writer's pause needs a commit that can be fenced: the paused writer must find, on resuming, that its write is void. SQLite checks its lock before it writes the WAL and not afterwards, so only the writer's death fences it. A second store beside it, such as one file per upload, would need the seal's lock to acknowledge, and that is the lock that is held. The 503 is therefore the safe answer, and PostgreSQL is the store that has such fencing.

**Test.** This is [an inherent limit](inherent-store-limits.md). `test_paused_coordinator_delays_but_loses_no_write_on_a_shared_sqlite_store` checks the safe side.
