"""The ports of a local cluster stay free while its processes are down."""

import socket

import pytest

from fedrouter.cluster import ports
from fedrouter.cluster.info import ClusterError

# Some virtual machines start the ephemeral range here. An outgoing connection could take any port from it on.
MIN_EPHEMERAL_PORT = 16384


@pytest.fixture(autouse=True)
def use_private_reservations(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))


def test_ports_are_distinct_and_below_every_known_ephemeral_range(tmp_path):
    allocated_ports = {ports.allocate_port(tmp_path) for _ in range(300)}
    assert len(allocated_ports) == 300
    assert min(allocated_ports) >= 1024 and max(allocated_ports) < MIN_EPHEMERAL_PORT


def test_port_is_not_allocated_while_it_is_bound_or_reserved(tmp_path, monkeypatch):
    first, second = tmp_path / "first", tmp_path / "second"
    for directory in (first, second):
        directory.mkdir()
    with socket.create_server((ports.LOOPBACK_HOST, 0)) as listener:
        port = listener.getsockname()[1]
        monkeypatch.setattr(ports, "PORT_RANGE", range(port, port + 1))
        with pytest.raises(ClusterError, match="no free loopback port"):
            ports.allocate_port(first)
    assert ports.reserve_port(port, first) and not ports.reserve_port(port, second)
    first.rmdir()
    assert ports.reserve_port(port, second)
