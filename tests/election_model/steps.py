"""The steps of the model. The supervisors' decisions come from the product; PostgreSQL and Patroni are modelled.

Any step may be delayed without limit, and each poll reaches any subset of the peers, which covers pauses and
partitions. Patroni is less careful than the real one: any running node may take a free lock, which may end at any time.
"""

import itertools
from functools import cache
from types import SimpleNamespace

from fedrouter.cluster.store import election, poll_rules, server_tracker, wal_matching
from fedrouter.cluster.store.election import DiskState, Upstream
from fedrouter.cluster.store.pause_detector import PauseDetector
from fedrouter.cluster.store.server_tracker import StopReason
from tests.election_model.state import (
    CURRENT_TERM,
    NAMES,
    MemoryCoordination,
    Node,
    Record,
    WalReader,
    create_shared_state,
    get_position,
    observe_server,
)

STORAGE_FAULTS = ("old_disk", "child_crash", "standby_snapshot", "primary_snapshot")
_ENDPOINTS = {name: name for name in NAMES}
_SNAPSHOT_AGE_SECONDS = 60.0


def list_reachable_peers(state, name):
    peers = [(peer, state.get_node(peer)) for peer in NAMES if peer != name and state.get_node(peer).is_running]
    subsets = (subset for size in range(len(peers) + 1) for subset in itertools.combinations(peers, size))
    return [subset for subset in subsets if all(peer in subset for peer in peers if peer[1].is_reachable)]


class Model:
    """Each `generate_*` method yields (description, next state) for one node."""

    required_peer_count = 2
    is_permit_single_use = True
    has_permit_role = True
    # The limit in docs/replication.md: a standby that alone holds forgotten WAL is unreachable.
    is_sole_holder_reachable = True
    # The known issues: a standby without that WAL keeps its connection, or another node restarts around the resume.
    has_connected_laggard = False
    has_restart_near_resume = False

    def __init__(self, storage_fault):
        self._generate_storage_faults = getattr(self, f"generate_{storage_fault}")
        # Otherwise a receiver connects at once without a permit, which only adds behavior and saves most states.
        self._has_gate = storage_fault == "primary_snapshot"
        self.observe_server = cache(self.observe_server)
        self._decide_polls = cache(self._decide_polls)

    def generate_steps(self, state):
        for subject, description, successor in self._generate_steps(state):
            for name, node in zip(NAMES, () if self._has_gate else successor, strict=False):
                if node.source is None and node.upstream.name and successor.get_node(node.upstream.name).is_running:
                    successor = successor.update_node(name, source=node.upstream.name)
            yield subject, description, successor

    def _generate_steps(self, state):
        if state.leader:
            yield "the lock", "ends", state.end_term()
        if state.budget.crashes:
            yield "all", "crash", state.stop_node("a").stop_node("b").stop_node("c").spend_budget("crashes")
        for name, node in zip(NAMES, state, strict=False):
            generators = (
                [self.generate_polls, self.generate_server_steps] if node.is_running else [self.generate_starts]
            )
            if node.is_running and not node.is_primary:
                generators += [self.generate_replication, self.generate_promotion]
            if state.budget.storage_faults:
                for description, successor in self._generate_storage_faults(state, name, node):
                    yield name, description, successor.spend_budget("storage_faults")
            for generator in generators:
                for description, successor in generator(state, name, node):
                    yield name, description, successor

    def observe_server(self, node):
        return observe_server(node)

    def measure_disk(self, name, node):
        disk = DiskState(get_position(node.wal), node.is_primary)
        return election.demote_rolled_back_disk(disk) if node.is_rolled_back else disk

    def generate_starts(self, state, name, node):
        shared = create_shared_state(state.leader, state.promotion)
        primary = shared.primary_name and state.get_node(shared.primary_name)
        if primary and primary.is_running and primary.is_primary:
            is_copied = node.needs_copy or node.is_primary or not node.wal
            upstream = Upstream(shared.primary_name, CURRENT_TERM)
            started = Node(primary.wal if is_copied else node.wal, is_running=True, upstream=upstream)
            yield "starts on a copy" if is_copied else "starts", state.set_node(name, started)
        disks = {
            peer: self.measure_disk(peer, entry) for peer in NAMES if not (entry := state.get_node(peer)).is_running
        }
        if election.select_winner(disks, self.required_peer_count) == name:
            for peer, disk in disks.items():
                etcd = MemoryCoordination(peer, shared)
                etcd.announce_disk(shared, disk)
                shared = etcd.read_state()
            etcd = MemoryCoordination(name, shared)
            if etcd.record_election(disks):
                elected = state._replace(promotion=etcd.read_state().promotion)
                yield "wins the election", elected.set_node(name, Node(node.wal, is_running=True))

    def generate_server_steps(self, state, name, node):
        if state.budget.crashes:
            yield "crashes", state.stop_node(name).spend_budget("crashes")
        if node.is_primary and state.budget.writes:
            record = Record(node.wal[-1].timeline, f"commit {state.budget.writes}")
            yield "writes", state.update_node(name, wal=(*node.wal, record)).spend_budget("writes")
        if state.leader is None and state.budget.lock_acquisitions:
            yield "takes the lock", state._replace(leader=name).spend_budget("lock_acquisitions")

    def generate_polls(self, state, name, node):
        for peers in list_reachable_peers(state, name):
            observed = tuple((peer, self.observe_server(entry), entry.wal) for peer, entry in peers)
            for result in self._decide_polls(name, node, observed, state.leader, state.promotion):
                if isinstance(result, Node):
                    yield "polls", state.set_node(name, result)
                    continue
                is_rolled_back = result is StopReason.ROLLED_BACK
                stopped = state.stop_node(
                    name, needs_copy=result.needs_copy and not node.is_primary, is_rolled_back=is_rolled_back
                )
                if result is not StopReason.CANNOT_FOLLOW:
                    yield f"stops: {result}", stopped
                elif state.budget.crashes:
                    yield f"stops: {result}", stopped.spend_budget("crashes")

    def _decide_polls(self, name, node, observed, leader, promotion):
        """Return the outcomes of one poll, and of so many equal polls that a standby counts as stalled."""
        local, peers = self.observe_server(node), {peer: server for peer, server, _ in observed}
        readers = {name: WalReader(node.wal)} | {peer: WalReader(wal) for peer, _, wal in observed}
        matches = wal_matching.match_primaries(peers | {name: local}, readers)
        was_paused = PauseDetector(0.0).record_poll(0.0, dict.fromkeys(peers, node.was_paused * _SNAPSHOT_AGE_SECONDS))
        poll = poll_rules.Poll(local, create_shared_state(leader, promotion), peers, matches, was_paused, 2**40)
        tracker = server_tracker.ServerTracker(name, self.required_peer_count, 1)
        tracker._start_time, tracker._catch_up_target = local.start_time, node.catch_up_target
        result = poll_rules.decide_poll(tracker, node.upstream, poll, _ENDPOINTS)
        if isinstance(result, StopReason):
            return [result]
        if node.is_primary:
            # No rule reads the upstream or the vote of a primary.
            return []
        has_vote = node.has_vote or tracker.voting_start_time is not None
        target = None if has_vote else tracker._catch_up_target
        polled = node._replace(
            has_vote=has_vote,
            catch_up_target=target,
            upstream=result.upstream,
            may_connect=result.may_connect and self._has_gate,
        )
        is_behind = any(peer.is_primary and peer.position != local.position for peer in peers.values())
        for _ in range(is_behind * (server_tracker.MAX_STALLED_POLLS + 1)):
            result = poll_rules.decide_poll(tracker, polled.upstream, poll, _ENDPOINTS)
        return [polled] * (polled != node) + [result] * isinstance(result, StopReason)

    def generate_replication(self, state, name, node):
        if node.is_replaying:
            yield "ends its replay", state.update_node(name, is_replaying=False)
        elif node.source is None:
            if node.may_connect and state.get_node(node.upstream.name).is_running:
                may_connect = not self.is_permit_single_use
                yield "connects", state.update_node(name, source=node.upstream.name, may_connect=may_connect)
        else:
            yield "is disconnected", state.update_node(name, source=None)
            source = state.get_node(node.source)
            # Within one timeline, a receiver overwrites its own WAL without comparing it.
            if node.wal == source.wal[: len(node.wal)] or node.wal[-1].timeline == source.wal[-1].timeline:
                for length in range(len(node.wal), len(source.wal) + 1):
                    wal = source.wal[:length]
                    is_commit = source.is_primary and wal[-1].timeline == source.wal[-1].timeline
                    commits = {record for record in wal if is_commit and record.content.startswith("commit")}
                    successor = state.update_node(name, wal=wal)._replace(acknowledged=state.acknowledged | commits)
                    yield "receives WAL", successor

    def generate_promotion(self, state, name, node):
        if node.is_authorized:
            wal = (*node.wal, Record(node.wal[-1].timeline + 1, f"promotion of {name}"))
            yield "is promoted", state.set_node(name, Node(wal, is_running=True, is_primary=True, has_vote=True))
        elif node.counted_votes:
            term, promotion, timeline = node.counted_votes
            etcd = MemoryCoordination(name, create_shared_state(state.leader, state.promotion))
            is_recorded = etcd.record_promotion(create_shared_state(name, promotion, term), timeline)
            successor = state.update_node(name, counted_votes=None, is_authorized=is_recorded)
            yield "tries to record its promotion", successor._replace(promotion=etcd.read_state().promotion)
        elif state.leader == name:
            # More answers never add an obstacle, so the subsets of the peers need no steps of their own.
            nodes = (*list_reachable_peers(state, name)[-1], (name, node))
            servers = {peer: self.observe_server(entry) for peer, entry in nodes}
            address = SimpleNamespace(name=name, postgres_endpoint=name)
            if election.find_promotion_obstacle(address, CURRENT_TERM, servers, state.promotion) is None:
                counted_votes = (CURRENT_TERM, state.promotion, servers[name].position.timeline + 1)
                yield "counts the votes", state.update_node(name, counted_votes=counted_votes)

    def generate_old_disk(self, state, name, node):
        for length in range(len(node.wal)):
            wal = node.wal[:length]
            if not node.is_running or not wal:
                for is_primary in {False, bool(wal)}:
                    yield "gets an old or empty disk", state.restart_node(name, Node(wal, is_primary=is_primary))
            else:
                restarted = Node(wal, is_running=True, upstream=node.upstream, may_connect=node.may_connect)
                yield "is restarted by Patroni on an old disk", state.restart_node(name, restarted)

    def generate_child_crash(self, state, name, node):
        if node.is_running and not node.is_primary:
            yield "loses a child process", state.restart_node(name, node._replace(is_replaying=True, source=None))

    def generate_standby_snapshot(self, state, name, node):
        """The snapshot is older than the pause limit and than the current term."""
        if node.is_running and not node.is_primary:
            for length in range(1, len(node.wal)):
                upstream = node.upstream._replace(term=None)
                resumed = Node(node.wal[:length], is_running=True, has_vote=True, upstream=upstream, was_paused=True)
                yield "resumes from a snapshot", state.restart_node(name, resumed)

    def generate_primary_snapshot(self, state, name, node):
        if node.is_running and node.is_primary:
            standbys = {peer: state.get_node(peer) for peer in NAMES if peer != name}
            for length in range(1, len(node.wal)):
                wal, lost_records = node.wal[:length], set(node.wal[length:])
                if wal[-1].timeline != node.wal[-1].timeline:
                    continue
                crash_count = state.budget.crashes * self.has_restart_near_resume
                successor = state.update_node(name, wal=wal)._replace(budget=state.budget._replace(crashes=crash_count))
                holders = [peer for peer, entry in standbys.items() if lost_records.intersection(entry.wal)]
                # A deposed primary is about to restart on a copy.
                is_restarting = any(
                    not entry.has_vote or (entry.is_primary and len(holders) == 1) for entry in standbys.values()
                )
                if holders and is_restarting and not self.has_restart_near_resume:
                    continue
                for peer, entry in standbys.items():
                    if peer not in holders:
                        if holders and not self.has_connected_laggard:
                            successor = successor.update_node(peer, source=None, may_connect=False)
                        continue
                    if len(holders) == 1 and self.is_sole_holder_reachable:
                        successor = successor.update_node(peer, is_reachable=True)
                    # The snapshot predates the connection that carried a lost record, and any later permit.
                    if name in (entry.source, entry.upstream.name):
                        may_connect = entry.may_connect and (entry.source == name or not self.has_permit_role)
                        successor = successor.update_node(peer, source=None, may_connect=may_connect)
                yield "resumes from a snapshot", successor
