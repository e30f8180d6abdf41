# A process of release 0.3.4 could start in a later release's directory

**Found by** a review.

**How it showed.** It was not refused, and ignored the erasure log.

**Cause.** That release tests no lock or version at its start.

**Fix.** Every release up to 0.4 first opens `state.lock` as a file. A starting node makes that a directory, and locks another name, so those releases end with "Is a
directory".

Holding the old lock would make them hang instead, and only while a new process runs. A new version of the block list would stop their decisions, but not their writes.

**Cost.** Going back to an earlier release needs a backup of the directory. On a full disk, the directory is created only at a later start.

**Test.** `test_earlier_release_cannot_start_in_a_directory_of_this_one`.
