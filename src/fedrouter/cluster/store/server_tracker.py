"""Decides from successive observations when the local server has a vote, and when it has to stop. No I/O."""

import enum
from collections import deque
from collections.abc import Mapping

from fedrouter.cluster.store.configuration import STORE_NODE_COUNT
from fedrouter.cluster.store.coordination import SharedState
from fedrouter.cluster.store.election import NO_DATA, QUORUM_SIZE, Promotion, ServerState, Upstream, WalPosition

# The limits count polls, not seconds, so that a paused machine does not exceed them all when it resumes.
MAX_STALLED_POLLS = 20
MAX_POLLS_WITHOUT_PRIMARY = 24
MAX_POLLS_BEFORE_ELECTION = 4
# The winner of an election may first have to replay max_wal_size of WAL.
_MAX_POLLS_BEFORE_PROMOTION = 1200
_PRESENCE_WINDOW_POLLS = 6
# An announcement counts for half of these polls, so the single one of a peer that starts is not enough.
MAX_ISOLATED_POLLS = 6


class StopReason(enum.StrEnum):
    PATRONI_EXITED = "patroni_exited"
    DEPOSED = "deposed"
    DISK_FULL = "disk_full"
    ISOLATED = "isolated"
    PAUSED = "paused"
    ROLLED_BACK = "rolled_back"
    CANNOT_FOLLOW = "cannot_follow"
    NO_PRIMARY = "no_primary"
    NEW_ETCD_CLUSTER = "new_etcd_cluster"

    @property
    def needs_copy(self) -> bool:
        """Whether the server can run again only on a copy of the primary."""
        return self in (StopReason.CANNOT_FOLLOW, StopReason.DEPOSED, StopReason.ROLLED_BACK)


def select_upstream(own_name: str, shared: SharedState, leader: ServerState | None) -> Upstream:
    """`leader` is the server of `shared.leader_name`. Patroni alone would follow a deposed primary with the lock."""
    is_current = shared.primary_name is not None or (leader is not None and not leader.is_primary)
    return Upstream(shared.leader_name if is_current and shared.leader_name != own_name else None, shared.term)


def _needs_election(shared: SharedState, servers: Mapping[str, ServerState], stopped_names: set[str]) -> bool:
    """Return whether no promotion is in progress, and only an election among all nodes can lead to one."""
    timeline = max((server.position.timeline for server in servers.values()), default=0)
    if shared.promotion is None or any(server.is_primary for server in servers.values()):
        return False
    if shared.promotion.timeline > timeline:
        # Only the promoted node knows whether it has used that timeline.
        return shared.promotion.name in stopped_names
    names_without_vote = stopped_names | {name for name, server in servers.items() if not server.has_vote}
    return STORE_NODE_COUNT - len(names_without_vote) < QUORUM_SIZE


def _is_lone_primary(local: ServerState, peers: Mapping[str, ServerState]) -> bool:
    """After a one-way partition, a peer still answers, and counts as streaming until its receiver's timeout."""
    return local.is_primary and all(
        peer.has_unreachable_peer and (not peer.is_streaming or peer.position < local.position)
        for peer in peers.values()
    )


class ServerTracker:
    def __init__(self, name: str, required_peer_count: int, max_unanswered_polls: int) -> None:
        self.name = name
        self._required_peer_count = required_peer_count
        self._max_unanswered_polls = max_unanswered_polls
        self._start_time: str | None = None
        self._catch_up_target: WalPosition | None = None
        self._last_position: WalPosition | None = None
        self._primary_position = NO_DATA
        self._stalled_poll_count = 0
        self._promotion: Promotion | None = None
        self._poll_count_without_primary = 0
        self._recent_revisions: deque[int] = deque(maxlen=_PRESENCE_WINDOW_POLLS)
        self._isolated_poll_count = 0
        self._isolation_revisions: deque[int] = deque(maxlen=MAX_ISOLATED_POLLS // 2)
        # The `start_time` of the server process that has caught up.
        self.voting_start_time: str | None = None

    @property
    def is_primary_missing(self) -> bool:
        return self._poll_count_without_primary > 0

    def record_poll(
        self, local: ServerState | None, shared: SharedState, peers: Mapping[str, ServerState]
    ) -> StopReason | None:
        """The arguments were read in this order. `peers` holds the servers that answered."""
        servers = {**peers, self.name: local} if local else peers
        if local and local.start_time != self._start_time:
            # The disk may have been replaced while Patroni restarted the server.
            self._start_time, self._catch_up_target = local.start_time, None
        if shared.promotion is None:
            return StopReason.NEW_ETCD_CLUSTER
        if shared.promotion != self._promotion:
            # Otherwise a node that started slowly would be stopped between its authorization and its promotion.
            self._promotion, self._poll_count_without_primary = shared.promotion, 0
        if local and local.is_primary:
            # PostgreSQL restarts after a child's crash by itself, on whatever its directory holds by then.
            if local.position < self._primary_position:
                return StopReason.ROLLED_BACK
            self._primary_position = local.position
        # Also if Patroni has restarted it as a standby: its shutdown checkpoint is not in the new primary's history.
        if self._primary_position != NO_DATA and shared.promotion.name != self.name:
            return StopReason.DEPOSED
        if self._record_isolation(local is not None and _is_lone_primary(local, peers), shared):
            return StopReason.ISOLATED
        primary = servers.get(shared.primary_name or "")
        if primary is None or not primary.is_primary:
            return self._record_missing_primary(shared, servers)
        self._poll_count_without_primary = 0
        if local is None:
            self._stalled_poll_count += 1
            return StopReason.CANNOT_FOLLOW if self._stalled_poll_count > self._max_unanswered_polls else None
        if self._catch_up_target is None or self._catch_up_target.timeline != primary.position.timeline:
            self._catch_up_target = primary.position
        is_on_timeline = local.position.timeline == primary.position.timeline
        if is_on_timeline and local.position >= self._catch_up_target:
            self.voting_start_time = local.start_time
        # A standby stalls if its history has diverged, or if the primary no longer has the WAL that it needs.
        is_current = is_on_timeline and local.position >= primary.position
        is_stalled = not is_current and local.position == self._last_position
        self._stalled_poll_count = self._stalled_poll_count + 1 if is_stalled else 0
        self._last_position = local.position
        return StopReason.CANNOT_FOLLOW if self._stalled_poll_count > MAX_STALLED_POLLS else None

    def _record_isolation(self, is_lone_primary: bool, shared: SharedState) -> bool:
        """Return whether this primary must make way. It keeps its lock, but cannot commit without a standby.

        A running node that cannot reach the primary says so in each poll, by announcing no disk.
        """
        self._isolation_revisions.append(shared.revision)
        disks = shared.get_disks(self._isolation_revisions[0]) if is_lone_primary else {}
        waiting_names = {name for name, disk in disks.items() if disk is None} - {self.name}
        self._isolated_poll_count = self._isolated_poll_count + 1 if len(waiting_names) >= QUORUM_SIZE else 0
        return self._isolated_poll_count >= MAX_ISOLATED_POLLS

    def _record_missing_primary(self, shared: SharedState, servers: Mapping[str, ServerState]) -> StopReason | None:
        self._stalled_poll_count = 0
        self._poll_count_without_primary += 1
        self._recent_revisions.append(shared.revision)
        is_elected = shared.promotion is not None and shared.promotion.elected_position is not None
        disks, max_poll_count = shared.get_disks(self._recent_revisions[0]), MAX_POLLS_WITHOUT_PRIMARY
        if is_elected:
            max_poll_count = _MAX_POLLS_BEFORE_PROMOTION
        elif _needs_election(shared, servers, {name for name, disk in disks.items() if disk}):
            max_poll_count = MAX_POLLS_BEFORE_ELECTION
        present_peers = disks.keys() - {self.name}
        # Stopping costs the vote, so it helps only if an election among all nodes can follow.
        if self._poll_count_without_primary > max_poll_count and len(present_peers) >= self._required_peer_count:
            return StopReason.NO_PRIMARY
        return None
