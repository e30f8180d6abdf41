# A paused `Router` keeps the others of its data directory on their table (open)

**Found by** an independent tester (a model), on real processes.

**How it shows.** Two processes had a `Router` on one data directory, and the first got SIGSTOP. The second still chose a retired model 45 s later, and its `sync_state` was `current`, which lasts for an hour.
If the first is killed, the second takes over within a second.

**Cause.** Only the holder of the follower lock polls, and a paused process keeps its locks. A server's supervisor kills a silent follower, but a library must not kill another program's process.

**Failed attempt.** The second `Router` followed without the lock. The first had been paused just before it stored version 6 in the shared word. The second stored 7, and the first then resumed and lowered the word to 6,
so the node could serve 6 after 7. The floors are raised by a read and a rename, with the same race. Any lock around those steps can be held by a paused process too, and the version's order comes before its delay.

**What users can do.** Resume or end the paused process, or give each program its own data directory. `router block` works meanwhile, unless the process was paused while it changed the block list.

**Test.** `test_router_follows_new_tables_while_another_of_its_directory_is_paused`, a strict `xfail`.
