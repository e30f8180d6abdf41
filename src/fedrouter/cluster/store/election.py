"""The rules that decide which node may become the primary. No I/O."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from fedrouter.cluster.store.configuration import STORE_NODE_COUNT, NodeAddress

QUORUM_SIZE = STORE_NODE_COUNT // 2 + 1
# One WAL segment.
MIN_FREE_BYTE_COUNT = 16 * 2**20


class WalPosition(NamedTuple):
    """Ordered like Raft's (term, index): a later timeline holds every acknowledged commit of the earlier ones."""

    timeline: int
    lsn: int


NO_DATA = WalPosition(0, 0)
UNKNOWN_UPSTREAM = "unknown"


class DiskState(msgspec.Struct, frozen=True, omit_defaults=True):
    """The data directory of a stopped server. `position` is the start of its last WAL record."""

    position: WalPosition
    was_primary: bool
    is_full: bool = False


class ServerState(msgspec.Struct, frozen=True, kw_only=True):
    """A running server. `position` is the end of its durable WAL.

    `upstreams` holds `HOST:PORT` of each server that it streams from or is configured to, and UNKNOWN_UPSTREAM while
    it connects or replays WAL from its disk. `has_vote` means that it has caught up with a current primary since
    `start_time`, so it holds every commit that it ever acknowledged. `term` is that of its last `Upstream`.
    `is_streaming` means that its WAL receiver is connected. `clock_seconds` is its machine's Unix time.
    """

    position: WalPosition
    is_primary: bool
    has_vote: bool
    upstreams: frozenset[str]
    is_streaming: bool
    term: int | None
    start_time: str
    clock_seconds: float
    is_disk_full: bool = False
    has_unreachable_peer: bool = False


class Upstream(NamedTuple):
    """The only node that a standby may stream from while the leader lock of `term` is the last one that it knows."""

    name: str | None
    term: int | None


class Promotion(msgspec.Struct, frozen=True):
    """The node that was last allowed to become primary, and on which timeline.

    `elected_position` is set for the winner of an election among stopped nodes, until it uses that permission.
    """

    name: str
    timeline: int
    elected_position: WalPosition | None = None


def select_most_advanced(disks: Mapping[str, DiskState]) -> str:
    """Return the name of the node to start first.

    A tie goes to a node with free space, and then to a former primary, which otherwise needs a copy.
    """
    return max(sorted(disks), key=lambda name: (disks[name].position, not disks[name].is_full, disks[name].was_primary))


def demote_rolled_back_disk(disk: DiskState) -> DiskState:
    """The WAL that a primary wrote after its rollback must not outrank the commits that it lost."""
    return DiskState(disk.position._replace(lsn=0), was_primary=False)


def select_winner(announced_disks: Mapping[str, DiskState | None], required_peer_count: int) -> str | None:
    """Return the winner of an election among stopped nodes, or None while a server runs or a node is missing."""
    disks = {name: disk for name, disk in announced_disks.items() if disk}
    return select_most_advanced(disks) if required_peer_count < len(disks) == len(announced_disks) else None


def should_step_down(free_byte_count: int, peers: Iterable[ServerState | None]) -> bool:
    """Return whether a primary should make way because its disk is full. `peers` is read only then.

    Such a primary rejects every write but keeps running, so Patroni sees no reason for a failover.
    """
    return free_byte_count < MIN_FREE_BYTE_COUNT and all(peer and peer.has_vote for peer in peers)


def may_connect_receiver(
    local: ServerState | None, upstream_endpoint: str | None, verified_endpoints: set[str]
) -> bool:
    """Return whether the local WAL receiver may open a connection. Patroni may still name the previous upstream."""
    endpoints = {upstream_endpoint, *(local.upstreams if local else ())} - {UNKNOWN_UPSTREAM}
    return not (local and local.is_streaming) and endpoints <= verified_endpoints


def find_promotion_obstacle(
    candidate: NodeAddress, term: int | None, servers: Mapping[str, ServerState], last_promotion: Promotion | None
) -> str | None:
    """Return why `candidate` must not be promoted in `term`, or None. `servers` holds the reachable ones."""
    if candidate.name not in servers:
        return "the local server does not answer"
    position = servers[candidate.name].position
    if last_promotion is None:
        return "etcd has been reset, and no election has followed"
    if last_promotion.name == candidate.name:
        if (elected_position := last_promotion.elected_position) is not None:
            return None if position >= elected_position else f"{position=} is before {elected_position=}"
    elif last_promotion.timeline > position.timeline:
        # A second promotion would give two different histories the same timeline number.
        return f"{last_promotion.name} may have started timeline={last_promotion.timeline}"
    # Any two nodes include one that holds each acknowledged commit. A peer that follows the previous primary, or has
    # not seen `term` and may return to it, could acknowledge more of its commits. The candidate may, because promotion
    # replays all that it received. A peer on an earlier timeline does not report what it received of this one.
    # A supervisor sets `term` only after it has checked that its machine was not paused.
    voters = [
        name
        for name, server in servers.items()
        if server.has_vote
        and not server.is_primary
        and server.position.timeline == position.timeline
        and server.position <= position
        and server.term == term
        and (name == candidate.name or server.upstreams <= {candidate.postgres_endpoint})
    ]
    return None if len(voters) >= QUORUM_SIZE else f"voters={sorted(voters)}, expected at least {QUORUM_SIZE}"
