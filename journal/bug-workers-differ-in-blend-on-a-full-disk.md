# A node's workers used different blends on a full disk

**Found by** a review.

**How it showed.** The blend file changed while the disk was full, and one worker restarted. It served the new blend, and the others the old one.

**Cause.** A running worker takes a blend once its prepared table is on disk. A starting worker that found none applied the blend in memory, and told nobody.

**Fix.** A starting worker stores its result, which makes the others take it. If the disk refuses that, it takes the table that they serve. It never does so for a blend whose stored copy an erasure has emptied.
Letting running workers blend in memory would have stalled each for 0.4 s, and served decisions that cannot be replayed without the blend's copy.

**Cost.** A whole node that restarts on a full disk keeps its previous blend, as a running one does. After an erasure on a full disk, a starting worker can still differ from the running ones.

**Test.** `test_worker_that_starts_on_a_full_disk_uses_the_blend_of_the_running_workers` and `test_node_that_starts_on_a_full_disk_does_not_return_to_an_erased_blend`.
