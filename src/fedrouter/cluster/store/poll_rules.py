"""What a supervisor does after one poll of the servers and of etcd. No I/O."""

from collections.abc import Mapping
from typing import NamedTuple

from fedrouter.cluster.store.coordination import SharedState
from fedrouter.cluster.store.election import ServerState, Upstream, may_connect_receiver, should_step_down
from fedrouter.cluster.store.server_tracker import ServerTracker, StopReason, select_upstream


class Poll(NamedTuple):
    """The fields were read in this order. `matches` is the result of `match_primaries`."""

    local: ServerState | None
    shared: SharedState | None
    peers: Mapping[str, ServerState]
    matches: Mapping[str, bool]
    was_paused: bool
    free_byte_count: int


class Instructions(NamedTuple):
    """For a server that keeps running. `may_connect` permits one connection of its WAL receiver."""

    upstream: Upstream
    may_connect: bool


def decide_poll(
    tracker: ServerTracker, upstream: Upstream, poll: Poll, endpoints: Mapping[str, str]
) -> StopReason | Instructions:
    """`upstream` is the one in force, and `endpoints` maps each node's name to its server's `HOST:PORT`."""
    local, shared, peers = poll.local, poll.shared, poll.peers
    if not poll.matches.get(tracker.name, True):
        return StopReason.ROLLED_BACK
    if poll.was_paused:
        return StopReason.PAUSED
    peer_states = (peers.get(name) for name in endpoints if name != tracker.name)
    if local and local.is_primary and should_step_down(poll.free_byte_count, peer_states):
        return StopReason.DISK_FULL
    # A primary without the voters' WAL counts as absent, so no standby follows it or is copied from it.
    verified_peers = {name: peer for name, peer in peers.items() if poll.matches.get(name, not peer.is_primary)}
    if shared and (reason := tracker.record_poll(local, shared, verified_peers)):
        return reason
    # Patroni has installed its SIGHUP handler by the time that its server answers.
    if shared and local:
        # The term is a vote, and without a peer's clock a pause could have gone unnoticed.
        term = shared.term if peers or upstream.term == shared.term else None
        upstream = select_upstream(tracker.name, shared, peers.get(shared.leader_name or ""))._replace(term=term)
    verified_endpoints = {endpoints[name] for name in verified_peers}
    return Instructions(upstream, may_connect_receiver(local, endpoints.get(upstream.name or ""), verified_endpoints))
