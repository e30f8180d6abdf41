"""Runs one role of a store node as a foreground service."""

import contextlib
import fcntl
import importlib.util
import ipaddress
import logging
import math
import os
import pwd
import signal
import socket
import sys
import time
from pathlib import Path
from types import FrameType

from fedrouter.cluster.info import ClusterError
from fedrouter.cluster.store.configuration import NodeConfiguration, load_node_configuration
from fedrouter.cluster.store.programs import check_program, find_program
from fedrouter.errors import FedRouterError
from fedrouter.formats.files import create_private_directory
from fedrouter.logging_setup import configure_logging

UNPRIVILEGED_USER_NAME = "nobody"
_MIN_RESTART_DELAY_SECONDS = 0.5
# Each failed copy costs the primary a checkpoint and a WAL segment.
_MAX_RESTART_DELAY_SECONDS = 8.0

logger = logging.getLogger(__name__)


def create_unprivileged_command(data_directory: Path) -> list[str]:
    """For root: give `data_directory` to an unprivileged user, and return the prefix that runs a command as that user.

    PostgreSQL refuses to run as root. The user keeps CAP_DAC_READ_SEARCH, because the interpreter and the data
    directory may be below a directory that only root can enter. `no_setuid_fixup` applies it to access(2) too.
    """
    user = pwd.getpwnam(UNPRIVILEGED_USER_NAME)
    for path in (data_directory, *data_directory.rglob("*")):
        os.chown(path, user.pw_uid, user.pw_gid, follow_symlinks=False)
    return [
        str(find_program("setpriv")),
        *(f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups", "--no-new-privs"),
        *("--securebits=+no_setuid_fixup", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"),
    ]


def check_installation() -> None:
    """Raise ClusterError if a part of the replicated store is not installed."""
    check_program("etcd")
    check_program("postgres")
    if importlib.util.find_spec("patroni") is None:
        raise ClusterError("the replicated store needs Patroni: pip install 'fedrouter[replicated]'")


def resolve_listen_host(configuration: NodeConfiguration) -> str:
    """Return the address of this node's name. Debian's /etc/hosts maps a machine's own name to 127.0.1.1."""
    host = configuration.address.host
    address = socket.gethostbyname(host)
    for peer in configuration.peers if ipaddress.ip_address(address).is_loopback else ():
        with contextlib.suppress(socket.gaierror):
            if not ipaddress.ip_address(socket.gethostbyname(peer.host)).is_loopback:
                raise ClusterError(
                    f"host={host!r} resolves to the loopback address {address}, which the node on {peer.host!r} "
                    "cannot reach; pass --listen-host with this machine's address, or 0.0.0.0"
                )
    return address


def _interrupt_service(signal_number: int, frame: FrameType | None) -> None:
    # A second signal must not interrupt the shutdown. SIG_IGN would be inherited by children.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: None)
    raise KeyboardInterrupt


def run_service(
    role: str,
    node_directory: Path,
    data_directory: Path,
    listen_host: str | None,
    allow_missing_node: bool,
    metrics_port: int | None,
) -> None:
    """Run the role `etcd` or `postgres` until SIGTERM or SIGINT."""
    configuration = load_node_configuration(node_directory)
    check_installation()
    data_directory = create_private_directory(data_directory).resolve()
    try:
        fcntl.flock(os.open(data_directory, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError as error:
        raise ClusterError(f"data_directory={str(data_directory)!r} is in use by another process") from error
    if role == "postgres" and os.geteuid() == 0:
        command = [*create_unprivileged_command(data_directory), sys.executable, *sys.orig_argv[1:]]
        os.execv(command[0], command)

    # Imported after the change of user, which would repeat the work.
    from fedrouter.cluster.store.etcd_supervisor import EtcdSupervisor
    from fedrouter.cluster.store.metrics import start_metrics_server
    from fedrouter.cluster.store.postgres_supervisor import PostgresSupervisor

    configure_logging()
    listen_host = listen_host or resolve_listen_host(configuration)
    if metrics_port is not None:
        start_metrics_server(configuration, data_directory, listen_host, metrics_port)
    supervisor = (EtcdSupervisor if role == "etcd" else PostgresSupervisor)(
        configuration, data_directory, listen_host, len(configuration.peers) - allow_missing_node
    )
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, _interrupt_service)
    delay_seconds, last_failure_time = 0.0, -math.inf
    try:
        while True:
            try:
                supervisor.run_server()
            except (FedRouterError, OSError) as error:
                # A full disk or a lost peer may be temporary.
                logger.warning("start_failed", extra={"error": str(error)})
                is_repeated = time.monotonic() - last_failure_time < 4 * _MAX_RESTART_DELAY_SECONDS
                delay_seconds = (
                    min(2 * delay_seconds, _MAX_RESTART_DELAY_SECONDS) if is_repeated else _MIN_RESTART_DELAY_SECONDS
                )
                last_failure_time = time.monotonic()
                time.sleep(delay_seconds)
    except KeyboardInterrupt:
        logger.info("stopped")
