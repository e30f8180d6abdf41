# A primary that lost only its PostgreSQL links blocked all commits

**Found by** an independent tester (a model), in network namespaces that dropped port 7430 between the primary and both standbys.

**How it showed.** No commit succeeded during the 100 s of the fault, although both standbys were healthy and could reach each other.

**Cause.** The primary still reached etcd, so it kept the leader lock. Nothing told it that it could never commit.

**Fix.** A running node that cannot reach the primary already says so in etcd, in each poll. A primary that reaches neither peer, and sees both say so for six polls, now stops and releases
the lock. In the same script, commits then waited 8.6 s.

**Rejected.** Stopping whenever no peer answers. That also holds while both standbys copy the primary, and would end their copies again and again.

**Cost.** If the standbys cannot reach each other either, the store holds an election that cannot help. Commits are blocked then in any case.

**Test.** `test_primary_makes_way_only_for_two_running_nodes_that_it_cannot_reach` and `test_primary_stays_while_both_peers_copy_it`. The run on real processes needs network namespaces, and is not
part of CI.
