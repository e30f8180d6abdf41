"""Keeps standbys from streaming from a primary that has lost WAL, such as one that resumed from a memory snapshot.

PostgreSQL would reconnect by itself, overwrite the standby's WAL with the primary's, and acknowledge new commits. A
rollback breaks every connection that has carried the lost WAL, so one comparison before each new connection suffices.
See journal/snapshot-resume.md.
"""

from collections.abc import Mapping

from fedrouter.cluster.store.election import ServerState
from fedrouter.cluster.store.server_monitor import ServerMonitor


def match_primaries(servers: Mapping[str, ServerState], monitors: Mapping[str, ServerMonitor]) -> dict[str, bool]:
    """Return, for each primary that still answers, whether it holds the last WAL of every voter on its timeline."""
    voters = {name: server.position for name, server in servers.items() if server.has_vote and not server.is_primary}
    matches = {}
    for name, server in servers.items():
        if server.is_primary:
            digest_pairs = [
                (monitors[name].fetch_wal_digest(position), monitors[voter_name].fetch_wal_digest(position))
                for voter_name, position in voters.items()
                if position.timeline == server.position.timeline
            ]
            if any(actual and expected and actual != expected for actual, expected in digest_pairs):
                matches[name] = False
            elif all(actual is not None for actual, _ in digest_pairs):
                matches[name] = True
    return matches
