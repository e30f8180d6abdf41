# The replicated store did not fail over after a one-way partition

**Found by** an independent tester (a model), on real processes.

**How it showed.** A firewall on the primary dropped its peers' packets to PostgreSQL's port. Its own connections to them worked, and so did etcd. No write committed in 93 s. Release 0.4.0
has it too.

**Cause.** The rule by which an isolated primary makes way required that no peer answers it.

**Fix.** A peer may answer, if it reports an unreachable server and either does not stream or is behind. Both must still announce that they miss the primary. A write then committed after 9
s. The first attempt asked only whether a peer streams, and failed: a cut-off receiver counts as streaming for 10 s, and by then the standbys had given up their votes, so the election chose
the same primary again.

**Cost.** None. A link that drops only large packets needed [another fix](bug-wrong-mtu-has-no-failover.md).

**Test.** `test_primary_makes_way_for_answering_nodes_that_cannot_reach_it`. The run on real servers needs network namespaces, and is not part of CI.
