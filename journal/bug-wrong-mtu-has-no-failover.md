# The replicated store did not fail over when the primary's link dropped large packets

**Found by** an independent tester (a model), on real processes.

**How it showed.** A firewall dropped the packets above 1,000 bytes between the primary and its peers, as a wrong MTU does. No write committed in 94 s. Both standbys stopped with
`cannot_follow` to copy the primary, over the same link. Release 0.4.0 has it too.

**Cause.** The supervisors' polls have replies of about 300 bytes, so they passed where replication did not. Each standby took the fault for its own.

**Fix.** A poll's reply is padded to over 9,216 bytes, which is above a jumbo frame. The fault then looks like a partition, which the existing rule handles: a write committed after 10 s, in
three network namespaces. The first idea was that a primary makes way whenever both standbys have stalled for 6 s. It was not built, because two busy disks look the same, and a failover to
them would lengthen the outage. The wrong guess was that the supervisors had to infer the fault; they only had to send what replication sends.

**Cost.** 9 KiB more for each poll of a server.

**Test.** `test_poll_fails_on_a_link_that_drops_large_packets`, on a real server, together with `test_primary_makes_way_for_answering_nodes_that_cannot_reach_it`. They replace a test of the
first idea. The run in network namespaces is not part of CI.
