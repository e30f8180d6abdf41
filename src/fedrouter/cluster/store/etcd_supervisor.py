"""Runs an etcd member that never starts on its previous data.

Raft assumes that a member never forgets. One on an old disk either panics, or wins an election and erases committed
entries. So a starting member joins the quorum of the other two under a new ID. If no quorum is left, all three form
a new, empty cluster, and the PostgreSQL supervisors rebuild its content from their disks.
"""

import contextlib
import hashlib
import http.server
import logging
import secrets
import shutil
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import httpx

from fedrouter.cluster.store.configuration import NodeAddress, NodeConfiguration
from fedrouter.cluster.store.etcd_client import EtcdClient, create_http_client, create_tls_context
from fedrouter.cluster.store.programs import find_program, read_program_version, run_child
from fedrouter.errors import RetryLaterError

_NONCE_PATH = "/fedrouter/nonce"
# Announced in place of a nonce. A new cluster is unusable until all its members have started, so it omits such a node.
_DISK_FULL_REPLY = "disk_full"
# etcd allocates two files of its WAL at its start.
_MIN_FREE_BYTE_COUNT = 128 * 2**20
_POLL_INTERVAL_SECONDS = 0.25
_HEALTH_INTERVAL_SECONDS = 1.0
_MAX_FAILED_HEALTH_CHECKS = 6
# etcd's graceful stop only hands over the leadership, and blocks if the others are stopping too.
_STOP_TIMEOUT_SECONDS = 1.0

logger = logging.getLogger(__name__)


class Membership(NamedTuple):
    """`cluster_token` identifies a new cluster, and is None for joining one."""

    nodes: list[NodeAddress]
    cluster_token: str | None


class EtcdSupervisor:
    def __init__(
        self, configuration: NodeConfiguration, data_directory: Path, listen_host: str, required_peer_count: int
    ) -> None:
        self._configuration = configuration
        self._data_directory = data_directory
        self._listen_host = listen_host
        self._required_peer_count = required_peer_count
        self._http_client = create_http_client(configuration)
        self._local_client = EtcdClient(self._http_client, [configuration.address])
        self._peer_client = EtcdClient(self._http_client, configuration.peers)

    def run_server(self) -> None:
        """Wait until this member can start, and run it for as long as it can be part of a quorum."""
        if (member_directory := self._data_directory / "member").exists():
            shutil.rmtree(member_directory)
        self._wait_for_free_space()
        membership = self._wait_for_membership()
        logger.info("etcd_starting", extra={"is_new_cluster": membership.cluster_token is not None})
        with run_child(self._create_command(membership), stop_timeout_seconds=_STOP_TIMEOUT_SECONDS) as child:
            reason = self._watch_member(child)
        logger.warning("etcd_stopped", extra={"reason": reason})
        if reason == "exited":
            raise RetryLaterError(f"etcd exited with exit_status={child.returncode}")

    def _is_disk_full(self) -> bool:
        return shutil.disk_usage(self._data_directory).free < _MIN_FREE_BYTE_COUNT

    def _wait_for_free_space(self) -> None:
        if self._is_disk_full():
            logger.warning("etcd_waiting_for_free_space", extra={"byte_count": _MIN_FREE_BYTE_COUNT})
            with self._announce_nonce(_DISK_FULL_REPLY):
                while self._is_disk_full():
                    time.sleep(_POLL_INTERVAL_SECONDS)

    def _wait_for_membership(self) -> Membership:
        logger.info("etcd_waiting_for_quorum_or_all_nodes")
        nonce = secrets.token_hex(16)
        with self._announce_nonce(nonce):
            while not self._peer_client.has_quorum():
                if peer_nonces := self._fetch_waiting_peers():
                    nonces = {self._configuration.address: nonce, **peer_nonces}
                    # The peers read the same nonces meanwhile. One that is too slow joins the other two later.
                    time.sleep(3 * _POLL_INTERVAL_SECONDS)
                    token = hashlib.sha256("".join(sorted(nonces.values())).encode()).hexdigest()
                    return Membership(list(nonces), token)
                time.sleep(_POLL_INTERVAL_SECONDS)
        peer_urls = self._peer_client.replace_member(self._configuration.address.etcd_peer_url)
        return Membership([node for node in self._configuration.nodes if node.etcd_peer_url in peer_urls], None)

    def _watch_member(self, child: "subprocess.Popen[bytes]") -> str:
        """Return the reason to stop."""
        has_joined, failed_check_count = False, 0
        while child.poll() is None:
            time.sleep(_HEALTH_INTERVAL_SECONDS)
            if self._local_client.has_quorum():
                has_joined, failed_check_count = True, 0
            elif has_joined and self._fetch_waiting_peers():
                return "quorum_lost"
            # A member that is only cut off keeps running: a peer may need it for a quorum when the network heals.
            elif not has_joined or self._peer_client.has_quorum():
                failed_check_count += 1
                if failed_check_count > _MAX_FAILED_HEALTH_CHECKS:
                    return "cannot_join"
        return "exited"

    def _fetch_waiting_peers(self) -> dict[NodeAddress, str]:
        """Return the peers' nonces if enough of them are waiting and none runs etcd, or else nothing.

        A peer with a full disk counts as waiting, and has no nonce.
        """
        nonces = {}
        for peer in self._configuration.peers:
            with contextlib.suppress(httpx.HTTPError, ssl.SSLError):
                response = self._http_client.get(peer.etcd_peer_url + _NONCE_PATH)
                if not response.is_success:
                    return {}
                nonces[peer] = response.text
        if len(nonces) < self._required_peer_count:
            return {}
        return {peer: nonce for peer, nonce in nonces.items() if nonce != _DISK_FULL_REPLY}

    @contextlib.contextmanager
    def _announce_nonce(self, nonce: str) -> Iterator[None]:
        """Answer on the peer port while etcd does not, so that the peers can tell waiting from unreachable."""

        class NonceHandler(http.server.BaseHTTPRequestHandler):
            timeout = 5.0

            def handle(self) -> None:
                with contextlib.suppress(OSError):
                    super().handle()

            def do_GET(self) -> None:
                self.send_response_only(200 if self.path == _NONCE_PATH else 503)
                self.send_header("Content-Length", str(len(nonce)))
                self.end_headers()
                self.wfile.write(nonce.encode())

            def log_message(self, format: str, *args: object) -> None:
                """Running peers send Raft messages many times per second."""

        address = (self._listen_host, self._configuration.address.etcd_peer_port)
        with http.server.ThreadingHTTPServer(address, NonceHandler) as server:
            context = create_tls_context(self._configuration, ssl.Purpose.CLIENT_AUTH)
            server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
            try:
                yield
            finally:
                server.shutdown()

    def _create_command(self, membership: Membership) -> list[object]:
        configuration, address = self._configuration, self._configuration.address
        program = find_program("etcd")
        experimental_prefix = "experimental-" if read_program_version(program) < (3, 6) else ""
        options: dict[str, object] = {
            "name": configuration.name,
            "data-dir": self._data_directory,
            "listen-client-urls": f"https://{self._listen_host}:{address.etcd_client_port}",
            "advertise-client-urls": address.etcd_client_url,
            "listen-peer-urls": f"https://{self._listen_host}:{address.etcd_peer_port}",
            "initial-advertise-peer-urls": address.etcd_peer_url,
            "initial-cluster": ",".join(f"{node.name}={node.etcd_peer_url}" for node in membership.nodes),
            "initial-cluster-state": "new" if membership.cluster_token else "existing",
            "initial-cluster-token": membership.cluster_token or "unused",
            "pre-vote": "true",
            "auto-compaction-retention": "1h",
            # The check delays a replacement until the peers have been connected for 5 s. The supervisor has just
            # seen both of them in a quorum.
            "strict-reconfig-check": "false",
            # Behind NAT, a peer's source address is not in its certificate. Only the nodes have client certificates.
            f"{experimental_prefix}peer-skip-client-san-verification": "true",
            "logger": "zap",
            "log-level": "error",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}cert-file"] = configuration.certificate_path
            options[f"{prefix}key-file"] = configuration.key_path
            options[f"{prefix}trusted-ca-file"] = configuration.ca_path
            options[f"{prefix}client-cert-auth"] = "true"
        return [program, *(f"--{name}={value}" for name, value in options.items())]
