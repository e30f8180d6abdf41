# `erase --dry-run` wrote to a gateway's usage record

**Found by** a review of the code (by a model), and reproduced with the command.

**How it showed.** A dry run moved spooled records into the database, deleted the spool files of ended processes, and rewrote the spend snapshot. No total changed.

**Cause.** Every transaction on the usage record does that, unless it is opened read-only.

**Fix.** A dry run opens it read-only. A real erasure still commits the spooled records before it tells the node the erased labels. Otherwise those records would lose their labels
on insertion, and its report would count fewer than the dry run's.

**Test.** `test_dry_run_changes_no_file_and_counts_spooled_usage`.
