"""Loopback ports that stay available to a cluster while its processes are down.

A port comes from below the ephemeral range, so no outgoing connection takes it. It is reserved by a symbolic link
to the cluster's directory, so no other cluster of this user takes it.
"""

import contextlib
import os
import random
import socket
import tempfile
from collections.abc import Iterable
from pathlib import Path

from fedrouter.cluster.info import ClusterError
from fedrouter.formats.files import create_private_directory

LOOPBACK_HOST = "127.0.0.1"
# The default ephemeral range starts at 32768 on Linux and at 49152 on macOS, and at 16384 on some virtual machines.
# Inside it, a probe of a closed port can connect to itself, and the port then stays in TIME-WAIT for a minute.
PORT_RANGE = range(10000, 16384)


def is_port_free(port: int) -> bool:
    try:
        socket.create_server((LOOPBACK_HOST, port)).close()
    except OSError:
        return False
    return True


def is_port_listening(port: int) -> bool:
    with socket.socket() as probe:
        probe.settimeout(1.0)
        return probe.connect_ex((LOOPBACK_HOST, port)) == 0


def _get_reservation_path(port: int) -> Path:
    return create_private_directory(Path(tempfile.gettempdir(), f"fedrouter-ports-{os.getuid()}")) / str(port)


def reserve_port(port: int, directory: Path) -> bool:
    """Return whether `port` is now reserved. The reservation ends when `directory` is deleted."""
    path = _get_reservation_path(port)
    if path.is_symlink() and not path.exists():
        path.unlink(missing_ok=True)
    try:
        path.symlink_to(directory)
    except FileExistsError:
        return False
    return True


def allocate_port(directory: Path) -> int:
    """Reserve and return a free port."""
    # SystemRandom, because test processes that seed the global generator would all try the same ports.
    for port in random.SystemRandom().choices(PORT_RANGE, k=200):
        if is_port_free(port) and reserve_port(port, directory):
            return port
    raise ClusterError(f"found no free loopback port from {PORT_RANGE.start} to {PORT_RANGE.stop - 1}")


def release_ports(ports: Iterable[int], directory: Path) -> None:
    for path in map(_get_reservation_path, ports):
        with contextlib.suppress(FileNotFoundError):
            if path.readlink() == directory:
                path.unlink()
