# A Router lost its own blend at the next table

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `Router` with a `blend_path`, beside a server without one on the same data directory, served the shared table from the next version on.

**Cause.** To avoid blending in its event loop, a running process took the newest prepared file of that version, and assumed that the follower would prepare its blend next. A follower with
another blend file never does. The change that did this was never released.

**Fix.** A prepared file's name records the blend's path and the stated prices, and a process takes only one with its own.

**Cost.** None.

**Test.** `test_worker_with_another_blend_file_keeps_its_blend_at_a_new_table`.
