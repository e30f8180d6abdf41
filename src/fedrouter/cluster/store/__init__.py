"""One node of the replicated store: an etcd member, and a PostgreSQL server under Patroni.

Patroni configures replication and proposes a new primary. This package keeps the invariants that Patroni does not:

1. An acknowledged commit is on the primary and on at least one standby.
2. A node that starts cannot tell a current disk from a restored one, so it has no vote until it has caught up.
   A long pause counts as a start.
3. A standby is promoted only if two nodes with a vote have left the previous primary and neither is ahead of it,
   or if all three nodes are stopped and it has the most WAL.
4. A standby streams only from the node that its supervisor names, so it never returns to a primary that it voted out.
5. A standby connects to a primary only after its supervisor has found every reachable voter's WAL on that primary.
6. A data directory is discarded only after a complete copy of the current primary is on disk.

journal/replicated-store.md lists the failure that each one prevents.
"""
