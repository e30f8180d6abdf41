"""Runs an etcd member whose disk may be current, outdated or empty.

Raft assumes that a member never forgets. One that did either panics, or wins an election and erases committed
entries. So a member rejoins under a new ID with an empty disk whenever the other two have a quorum. It uses its own
disk only when another member is starting too, because then no quorum can form without one of them.
"""

import contextlib
import enum
import http.server
import logging
import shutil
import ssl
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import httpx

from fedrouter.cluster.store.configuration import NodeAddress, NodeConfiguration
from fedrouter.cluster.store.etcd_client import EtcdClient, create_http_client, create_tls_context
from fedrouter.cluster.store.programs import find_program, run_child
from fedrouter.errors import RetryLaterError

_STATE_PATH = "/fedrouter/state"
_POLL_INTERVAL_SECONDS = 0.25
_JOIN_TIMEOUT_SECONDS = 10.0
# After a failed start, the other waiting member goes first: this one's disk may hold an obsolete member list.
_RETRY_DELAY_SECONDS = 3.0

logger = logging.getLogger(__name__)


class MemberState(enum.StrEnum):
    UNREACHABLE = "unreachable"
    WAITING_EMPTY = "waiting_empty"
    WAITING_WITH_DATA = "waiting_with_data"
    RUNNING = "running"


def may_start_without_quorum(has_data: bool, peer_states: Sequence[MemberState], required_peer_count: int) -> bool:
    """Return whether a member may start on its own disk, given that its peers have no quorum without it."""
    reachable_states = [state for state in peer_states if state is not MemberState.UNREACHABLE]
    if len(reachable_states) < required_peer_count:
        return False
    if has_data:
        # Two running peers are about to elect a leader.
        return any(state is not MemberState.RUNNING for state in peer_states)
    # With data on both peers this disk was lost. Otherwise the cluster is new.
    return MemberState.WAITING_EMPTY in peer_states


class EtcdSupervisor:
    def __init__(
        self, configuration: NodeConfiguration, data_directory: Path, listen_host: str, required_peer_count: int
    ) -> None:
        self._configuration = configuration
        self._data_directory = data_directory
        self._listen_host = listen_host
        self._required_peer_count = required_peer_count
        self._http_client = create_http_client(configuration)
        self._peers = EtcdClient(self._http_client, configuration.peers)
        self._earliest_start_time = 0.0

    def run_server(self) -> None:
        """Wait until this member may start, and run it until it exits or fails to join."""
        cluster_state = self._prepare_start()
        logger.info("etcd_starting", extra={"cluster_state": cluster_state})
        local_client = EtcdClient(self._http_client, [self._configuration.address])
        with run_child(self._create_command(cluster_state)) as child:
            deadline = time.monotonic() + _JOIN_TIMEOUT_SECONDS
            while child.poll() is None and time.monotonic() < deadline:
                if local_client.has_quorum():
                    logger.info("etcd_joined")
                    child.wait()
                time.sleep(_POLL_INTERVAL_SECONDS)
        self._earliest_start_time = time.monotonic() + _RETRY_DELAY_SECONDS
        raise RetryLaterError(f"etcd stopped with exit_status={child.returncode}")

    def _prepare_start(self) -> str:
        """Return etcd's `--initial-cluster-state`, which it ignores if its disk has data."""
        member_directory = self._data_directory / "member"
        has_data = any(member_directory.glob("wal/*.wal"))
        logged_states = None
        with self._announce_state(MemberState.WAITING_WITH_DATA if has_data else MemberState.WAITING_EMPTY):
            while not self._peers.has_quorum():
                states = [self._fetch_state(peer) for peer in self._configuration.peers]
                may_start = may_start_without_quorum(has_data, states, self._required_peer_count)
                if may_start and time.monotonic() >= self._earliest_start_time:
                    # The other waiting members then reach the same verdict, and all start together.
                    time.sleep(2 * _POLL_INTERVAL_SECONDS)
                    return "new"
                if states != logged_states:
                    logger.info("etcd_waiting_for_peers", extra={"peer_states": states})
                    logged_states = states
                time.sleep(_POLL_INTERVAL_SECONDS)
        # Delete first: after a crash between the two steps, a removed member's disk would count as data.
        if member_directory.exists():
            shutil.rmtree(member_directory)
        self._peers.replace_member(self._configuration.address.etcd_peer_url)
        return "existing"

    def _fetch_state(self, peer: NodeAddress) -> MemberState:
        try:
            response = self._http_client.get(peer.etcd_peer_url + _STATE_PATH)
        except (httpx.HTTPError, ssl.SSLError):
            return MemberState.UNREACHABLE
        return MemberState(response.text) if response.is_success else MemberState.RUNNING

    @contextlib.contextmanager
    def _announce_state(self, state: MemberState) -> Iterator[None]:
        """Answer on the peer port while etcd does not, so that the peers can tell waiting from unreachable."""

        class StateHandler(http.server.BaseHTTPRequestHandler):
            timeout = 5.0

            def handle(self) -> None:
                with contextlib.suppress(OSError):
                    super().handle()

            def do_GET(self) -> None:
                self.send_response_only(200 if self.path == _STATE_PATH else 503)
                self.send_header("Content-Length", str(len(state)))
                self.end_headers()
                self.wfile.write(state.encode())

            def log_message(self, format: str, *args: object) -> None:
                """Running peers send Raft messages many times per second."""

        address = (self._listen_host, self._configuration.address.etcd_peer_port)
        with http.server.ThreadingHTTPServer(address, StateHandler) as server:
            context = create_tls_context(self._configuration, ssl.Purpose.CLIENT_AUTH)
            server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
            try:
                yield
            finally:
                server.shutdown()

    def _create_command(self, cluster_state: str) -> list[object]:
        configuration, address = self._configuration, self._configuration.address
        options: dict[str, object] = {
            "name": configuration.name,
            "data-dir": self._data_directory,
            "listen-client-urls": f"https://{self._listen_host}:{address.etcd_client_port}",
            "advertise-client-urls": address.etcd_client_url,
            "listen-peer-urls": f"https://{self._listen_host}:{address.etcd_peer_port}",
            "initial-advertise-peer-urls": address.etcd_peer_url,
            "initial-cluster": ",".join(f"{node.name}={node.etcd_peer_url}" for node in configuration.nodes),
            "initial-cluster-state": cluster_state,
            "pre-vote": "true",
            "auto-compaction-retention": "1h",
            # The check delays a replacement until the peers have been connected for 5 s. The supervisor has just
            # seen both of them in a quorum.
            "strict-reconfig-check": "false",
            "logger": "zap",
            "log-level": "error",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}cert-file"] = configuration.certificate_path
            options[f"{prefix}key-file"] = configuration.key_path
            options[f"{prefix}trusted-ca-file"] = configuration.ca_path
            options[f"{prefix}client-cert-auth"] = "true"
        return [find_program("etcd"), *(f"--{name}={value}" for name, value in options.items())]
