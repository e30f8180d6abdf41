"""Runs Patroni on a data directory that may be current, outdated or empty."""

import contextlib
import logging
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec

from fedrouter.cluster.processes import is_alive, poll_until
from fedrouter.cluster.store.configuration import NodeConfiguration
from fedrouter.cluster.store.coordination import Coordination, SharedState
from fedrouter.cluster.store.data_directory import DataDirectory
from fedrouter.cluster.store.election import (
    MIN_FREE_BYTE_COUNT,
    NO_DATA,
    DiskState,
    ServerState,
    Upstream,
    demote_rolled_back_disk,
    select_winner,
)
from fedrouter.cluster.store.patroni_settings import create_patroni_settings, write_server_wrapper
from fedrouter.cluster.store.pause_detector import PauseDetector
from fedrouter.cluster.store.poll_rules import Instructions, Poll, decide_poll
from fedrouter.cluster.store.postmaster import find_server_processes, stop_server, stop_server_on_exit
from fedrouter.cluster.store.programs import create_postgres_environment, run_child
from fedrouter.cluster.store.receiver_gate import Permit, ReceiverGate
from fedrouter.cluster.store.server_monitor import (
    DISK_FULL_LOCK_KEY,
    UNREACHABLE_PEER_LOCK_KEY,
    ServerMonitor,
    ServerPoller,
)
from fedrouter.cluster.store.server_tracker import ServerTracker, StopReason
from fedrouter.cluster.store.wal_matching import match_primaries
from fedrouter.errors import RetryLaterError
from fedrouter.formats.files import write_file_atomically

POLL_INTERVAL_SECONDS = 0.5
_MAX_UNANSWERED_POLLS = 60
_MAX_COPY_FAILED_POLLS = 5
_SHUTDOWN_TIMEOUT_SECONDS = 15.0

logger = logging.getLogger(__name__)


class PostgresSupervisor:
    def __init__(
        self, configuration: NodeConfiguration, data_directory: Path, listen_host: str, required_peer_count: int
    ) -> None:
        self._configuration = configuration
        self._name = configuration.name
        self._data = DataDirectory(data_directory)
        self._settings_path = data_directory / "patroni.json"
        self._listen_host = listen_host
        self._required_peer_count = required_peer_count
        self._coordination = Coordination(configuration)
        self._monitors = {node.name: ServerMonitor(configuration, node) for node in configuration.nodes}
        self._peer_poller = ServerPoller(configuration, configuration.peers)
        self._pause_detector = PauseDetector(time.time() - time.monotonic())
        self._needs_copy = False
        self._is_rolled_back = False
        self._max_unanswered_polls = _MAX_UNANSWERED_POLLS

    def run_server(self) -> None:
        """Wait until this node may start, and run Patroni until there is a reason to stop it."""
        stop_server(self._data.path)
        self._data.restore_interrupted_replacement()
        upstream = self._prepare_start()
        # It names a process of an earlier boot or of another machine.
        (self._data.path / "postmaster.pid").unlink(missing_ok=True)
        etcd_nodes = self._coordination.get_etcd_nodes()

        def write_settings(upstream: Upstream) -> None:
            settings = create_patroni_settings(
                self._configuration, self._data.path, self._listen_host, etcd_nodes, upstream
            )
            write_file_atomically(self._settings_path, msgspec.json.encode(settings))

        write_settings(upstream)
        with contextlib.ExitStack() as outer_stack:
            gate = outer_stack.enter_context(contextlib.closing(ReceiverGate()))
            write_server_wrapper(self._data.path, gate.server_environment)
            command = [sys.executable, "-P", "-m", "patroni", self._settings_path]
            with run_child(command, create_postgres_environment(), _SHUTDOWN_TIMEOUT_SECONDS) as patroni:
                # On the outer stack, so that Patroni's graceful shutdown comes first.
                outer_stack.enter_context(stop_server_on_exit(self._data.path, patroni.pid))
                try:
                    reason = self._watch_server(patroni, gate, upstream, write_settings)
                except KeyboardInterrupt:
                    if not self._data.is_standby():
                        self._stop_primary(patroni)
                    raise
                logger.warning("postgres_stopping", extra={"reason": reason})
                patroni.kill()
        self._is_rolled_back = reason is StopReason.ROLLED_BACK
        self._needs_copy = reason.needs_copy
        if reason is StopReason.CANNOT_FOLLOW:
            # A large copy may need more time to become consistent.
            self._max_unanswered_polls *= 2
        elif reason is StopReason.PATRONI_EXITED:
            raise RetryLaterError(f"Patroni exited with exit_status={patroni.returncode}")

    def _stop_primary(self, patroni: "subprocess.Popen[bytes]") -> None:
        """Release the leader lock as soon as the server has exited. Patroni would delay the failover by over 2 s."""
        server_processes = find_server_processes(self._data.path)
        patroni.terminate()
        has_stopped = poll_until(lambda: not any(map(is_alive, server_processes)), _SHUTDOWN_TIMEOUT_SECONDS)
        patroni.kill()
        if has_stopped:
            with contextlib.suppress(RetryLaterError):
                self._coordination.release_leader_lock(self._name)

    def _fetch_primary(self, shared: SharedState) -> ServerState | None:
        server = self._monitors[shared.primary_name].fetch_state() if shared.primary_name else None
        return server if server and server.is_primary else None

    def _prepare_start(self) -> Upstream:
        """Return when another node is the primary and this disk can follow it, or when this node is elected."""
        logger.info("postgres_waiting_for_primary_or_all_nodes")
        disk: DiskState | None = None
        first_revision: int | None = None
        while True:
            with contextlib.suppress(RetryLaterError):
                shared = self._coordination.read_state()
                first_revision = min(shared.revision, first_revision or shared.revision)
                if not self._coordination.is_ready_for_patroni():
                    logger.info("postgres_waiting_for_etcd_version")
                elif shared.leader_name == self._name:
                    # Patroni would promote this node because of the lock that its previous run acquired.
                    self._coordination.release_leader_lock(self._name)
                elif self._fetch_primary(shared):
                    if self._coordination.announce_disk(shared, None):
                        break
                else:
                    disk = disk or self._measure_disk()
                    self._coordination.announce_disk(shared, disk)
                    self._coordination.expire_leader_lock(shared)
                    if self._win_election(shared.get_disks(first_revision)):
                        if disk.position == NO_DATA:
                            self._data.initialize(self._configuration)
                        return Upstream(None, None)
            time.sleep(POLL_INTERVAL_SECONDS / 2)
        # A former primary may hold WAL that no other node received, and its crash recovery would write more.
        if self._needs_copy or not self._data.is_standby():
            self._copy_primary(shared)
        return Upstream(shared.primary_name, shared.term)

    def _measure_disk(self) -> DiskState:
        disk = self._data.measure_disk()
        return demote_rolled_back_disk(disk) if self._is_rolled_back else disk

    def _win_election(self, announced_disks: dict[str, DiskState | None]) -> bool:
        disks = {name: disk for name, disk in announced_disks.items() if disk}
        winner = select_winner(announced_disks, self._required_peer_count)
        if winner != self._name or not self._coordination.record_election(disks):
            return False
        logger.info("postgres_elected", extra={"disks": disks})
        return True

    def _copy_primary(self, shared: SharedState) -> None:
        promotion, failed_poll_count = shared.promotion, 0
        assert promotion is not None

        def is_still_primary() -> bool:
            nonlocal failed_poll_count
            current = self._coordination.read_state()
            failed_poll_count = 0 if self._fetch_primary(current) else failed_poll_count + 1
            return current.promotion == promotion and failed_poll_count < _MAX_COPY_FAILED_POLLS

        logger.info("postgres_copying_primary", extra={"primary": promotion.name})
        primary = self._configuration.get_address(promotion.name)
        self._data.copy_from_primary(self._configuration, primary, is_still_primary)
        self._needs_copy = False

    def _watch_server(
        self,
        patroni: "subprocess.Popen[bytes]",
        gate: ReceiverGate,
        upstream: Upstream,
        write_settings: Callable[[Upstream], None],
    ) -> StopReason:
        tracker = ServerTracker(self._name, self._required_peer_count, self._max_unanswered_polls)
        monitor = self._monitors[self._name]
        endpoints = {node.name: node.postgres_endpoint for node in self._configuration.nodes}
        # The time before the start does not count: the server has no vote yet.
        self._detect_pause(self._peer_poller.fetch_states())
        while patroni.poll() is None:
            time.sleep(POLL_INTERVAL_SECONDS)
            # Read before the local position, which is final only if this period lasts.
            idle_period = gate.idle_period
            local, shared = monitor.fetch_state(), None
            if local and local.start_time == tracker.voting_start_time and not local.has_vote:
                logger.info("postgres_has_vote", extra={"position": local.position})
                monitor.grant_vote()
                self._max_unanswered_polls = _MAX_UNANSWERED_POLLS
            with contextlib.suppress(RetryLaterError):
                shared = self._coordination.read_state()
            peers = self._peer_poller.fetch_states()
            servers = {**peers, self._name: local} if local else peers
            matches = match_primaries(servers, {**self._peer_poller.monitors, self._name: monitor})
            free_byte_count = shutil.disk_usage(self._data.path.parent).free
            if local and local.is_disk_full != (free_byte_count < MIN_FREE_BYTE_COUNT):
                monitor.set_flag(DISK_FULL_LOCK_KEY, not local.is_disk_full)
            if local and local.has_unreachable_peer != (len(peers) < len(self._configuration.peers)):
                monitor.set_flag(UNREACHABLE_PEER_LOCK_KEY, not local.has_unreachable_peer)
            poll = Poll(local, shared, peers, matches, self._detect_pause(peers), free_byte_count)
            result = decide_poll(tracker, upstream, poll, endpoints)
            if isinstance(result, StopReason):
                return result
            if not (local and local.is_primary):
                gate.check_files()
            gate.permit = self._create_permit(idle_period, poll, result)
            if upstream != result.upstream:
                upstream = result.upstream
                logger.info("postgres_upstream_changed", extra={"upstream": upstream.name, "term": upstream.term})
                write_settings(upstream)
                patroni.send_signal(signal.SIGHUP)
            if shared is None:
                continue
            with contextlib.suppress(RetryLaterError):
                if self._coordination.expire_leader_lock(shared):
                    logger.warning("leader_lock_expired", extra={"leader": shared.leader_name})
                if tracker.is_primary_missing:
                    self._coordination.announce_disk(shared, None)
        return StopReason.PATRONI_EXITED

    def _create_permit(self, idle_period: str | None, poll: Poll, instructions: Instructions) -> Permit | None:
        """A primary gets a new role after the comparison, so a rollback to an earlier moment voids the permit."""
        name = instructions.upstream.name
        if not (idle_period and name and instructions.may_connect):
            return None
        if not (poll.peers[name].is_primary and poll.local and poll.local.has_vote):
            return Permit(idle_period)
        prefix = f"fedrouter_permit_{self._configuration.nodes.index(self._configuration.address)}_"
        self._peer_poller.monitors[name].replace_role(prefix, idle_period)
        return Permit(idle_period, prefix + idle_period)

    def _detect_pause(self, peers: Mapping[str, ServerState]) -> bool:
        peer_times = {name: peer.clock_seconds for name, peer in peers.items()}
        return self._pause_detector.record_poll(time.monotonic(), peer_times)
