"""Generated store configuration, port reservations and database URLs."""

import json
import stat
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID
from psycopg.conninfo import conninfo_to_dict

from fedrouter.cluster import ports
from fedrouter.cluster.info import ClusterError, load_cluster_info
from fedrouter.cluster.store.configuration import load_node_configuration, parse_node_addresses, read_database_url
from fedrouter.database.postgres import PostgresDatabase
from fedrouter.errors import InvalidInputError
from tests.support.cluster import run_command

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures" / "cluster"


def read_extension(path, extension_type):
    return x509.load_pem_x509_certificate(path.read_bytes()).extensions.get_extension_for_class(extension_type).value


def test_configure_writes_one_directory_per_machine_and_never_overwrites(tmp_path):
    arguments = ["cluster", "configure", "--output-directory", tmp_path, "--ca-path", "/etc/my ca.crt", "--json"]
    arguments += ["--node", "db0.example", "--node", "DB1.example:5000", "--node", "192.0.2.3", "--coordinator", "api"]
    node_directories = json.loads(run_command(*arguments).stdout)["node_directories"]
    node = load_node_configuration(node_directories[1])
    assert node.address.etcd_peer_url == "https://db1.example:5003"
    assert read_extension(Path(node.certificate_path), x509.SubjectAlternativeName)[0].value == "db1.example"

    url = read_database_url(tmp_path)
    parameters = conninfo_to_dict(url)
    assert (parameters["port"], parameters["sslmode"]) == ("7430,5000,7430", "verify-full")
    assert parameters["sslrootcert"] == "/etc/my ca.crt"
    assert node.superuser_password not in url + repr(node)
    # A coordinator's certificate must not open etcd or Patroni.
    usages = read_extension(tmp_path / "coordinator" / "tls.crt", x509.ExtendedKeyUsage)
    assert list(usages) == [ExtendedKeyUsageOID.SERVER_AUTH]
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob("*/*") if path.suffix != ".crt"} == {0o600}

    assert "already holds" in run_command(*arguments, expected_status=1).stderr
    assert read_database_url(tmp_path) == url


@pytest.mark.parametrize(
    ("nodes", "message"),
    [
        (["a", "b"], "node_count=2"),
        (["a", "b", "https://c"], "node='https://c'"),
        (["a", "b", "c:65535"], "node='c:65535'"),
        (["a", "b:5000", "B:5003"], "overlap"),
    ],
)
def test_invalid_nodes_are_refused(nodes, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_node_addresses(nodes)


def test_version_1_files_open():
    assert load_node_configuration(FIXTURE_DIRECTORY).address.host == "db0.example"
    assert load_cluster_info(FIXTURE_DIRECTORY).get_process("router-0").role == "router"


def test_port_stays_reserved_until_it_is_released_or_its_directory_is_deleted(tmp_path, monkeypatch):
    first, second = tmp_path / "first", tmp_path / "second"
    first.mkdir()
    second.mkdir()
    port = ports.allocate_port(first)
    monkeypatch.setattr(ports, "PORT_RANGE", range(port, port + 1))
    ports.release_ports([port], second)
    with pytest.raises(ClusterError, match="no free loopback port"):
        ports.allocate_port(second)
    first.rmdir()
    assert ports.allocate_port(second) == port
    ports.release_ports([port], second)
    assert ports.reserve_port(port, tmp_path)


def test_malformed_database_url_does_not_show_its_password():
    with pytest.raises(InvalidInputError) as caught:
        PostgresDatabase("postgresql://user:secret%zz@localhost/name")
    assert "secret" not in str(caught.value)
    assert caught.value.__suppress_context__
