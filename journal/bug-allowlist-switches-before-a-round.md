# Another allowlist changed every node's embedder before a round

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `admin set-embedder default --allowlist words.txt`, the coordinator published a table within seconds. Requests with ready vectors that stated their space got 400,
and texts went through the new list to the old centroids, so an easy question moved to the large model. The manual says that nodes switch when the next round publishes. Release 0.4.0 has it
too.

**Cause.** The immediate switch was built for the upgrade from unfiltered texts, in which a federation of another language first gets the English list and needs its own at once. It applied
to every change of the list.

**Fix.** It applies only while the table's build, which its origin records, has no allowlist. Stating the switch in the manual was rejected, because the centroids of one list do not fit the
vectors of another.

**Cost.** As with any other embedder, the nodes' feedback until that round is in the old space.

**Test.** `test_federation_of_release_0_3_4_continues_with_the_filter` has both sides. It had required the immediate switch after a filtered round, and now requires it before that round.
