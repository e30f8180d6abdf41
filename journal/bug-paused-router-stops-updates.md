# A paused `Router` kept the others of its data directory on their table

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two processes had a `Router` on one data directory, and the first got SIGSTOP. The second still chose a retired model 45 s later.

**Cause.** Only the holder of the follower lock polled, and a paused process keeps its locks. A library must not kill another program's process.

**Failed attempt.** The second `Router` followed without the lock. The first had been paused just before it stored version 6 in the shared word. The second
stored 7, and the first then resumed and lowered the word to 6. The floors, which are raised by a read and a rename, had the same race. Any lock around
those steps can be held by a paused process too.

**Fix.** Make both steps safe without a lock, and then let a second process follow.

- There are 8 follower slots, each with its own locks and its own version word. The active version is the highest word, so a late store lowers nothing.
  An atomic maximum on one word would need compiled code, which a starting node lacks.
- A new floor is first written under a unique name that holds its version. Before its rename, a follower deletes every such file but the highest. A
  paused follower's rename then fails. One floor file per slot was the other option, but a damaged one among them can hide the highest version.
- Followers change a heartbeat word. A process that sees none for 32 of its own intervals, 8 s, takes a free slot. Counting intervals keeps a pause of the
  whole machine from starting a takeover. A follower that resumes below the active version reloads the stored state.

**Cost.** The node polls twice until one of the two processes ends. A process that is paused while it changes the block list or the erasure log still
holds up other such changes. The follower therefore gives up on that lock after 0.5 s, and tries again later. `router block` waited without a limit or a word, and now exits 75 after 30 s
(`test_block_command_that_is_paused_under_its_lock_delays_no_table`). Breaking the lock would let the paused process overwrite the later change.

**Tests.** `test_router_follows_new_tables_while_another_of_its_directory_is_paused`, `test_router_takes_a_retirement_while_the_follower_process_is_stopped`
with SIGSTOP, and `test_follower_that_resumes_just_before_a_store_lowers_no_version` for both races.
