# A Router that knew the data directory by another path got no new blend

**Found by** an independent tester (a model), on real processes.

**How it showed.** Through a symbolic link, a `Router` still decided without the blend 30 s after the server had it.

**Cause.** A regression of the fix in `bug-second-router-drops-its-blend.md`, which put the spelling of the blend's path into a prepared file's name.

**Fix.** A process takes the prepared file of its own blend file and prices under any spelling. The spelling only limits which older file it may use meanwhile.

**Cost.** One listing of a directory of two files, in the watcher's thread, while the process's own name is missing.

**Test.** `test_worker_that_knows_the_directory_by_another_path_gets_a_new_blend`.
