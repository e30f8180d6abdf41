# The download of a blend delayed blocks

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node had 3 Mbit/s to the firm store, and the blend had the default 32,768 rows, 10 MB. The node never got it. Each `router block` exited 75, and the node chose the model
for another 15 s.

**Cause.** The poll's thread downloaded the blend, with a timeout of 20 s, and began again after each poll. It held the blend's exclusive lock meanwhile.

**Fix.** After a node's first poll, the blend has its own thread. The download takes no lock, and has the 60 s of a table. Only an erasure's read needs the lock, and a node still reports an
erasure only once it has the blend of that revision.

**Cost.** One thread. Below about 1.5 Mbit/s such a blend still never arrives, and a start waits up to 60 s for it.

**Test.** `test_download_of_a_blend_delays_neither_a_block_nor_the_next_blend`. The run over a real slow link needs root and `tc`, and is not part of CI.
