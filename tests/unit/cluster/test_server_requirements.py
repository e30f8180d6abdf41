"""What fedrouter requires of a database server: a supported version, and verified TLS off loopback."""

import os
import socket
import ssl
from unittest import mock

import psycopg
import pytest

from fedrouter.cluster.info import ClusterError
from fedrouter.cluster.store.programs import SERVER_PATH_VARIABLE, check_program
from fedrouter.cluster.store.service import resolve_listen_host
from fedrouter.database.postgres_connections import PrimaryConnector


@pytest.mark.parametrize(
    ("name", "template", "old_version", "min_version"),
    [
        ("postgres", "postgres (PostgreSQL) {} (Debian 1.pgdg120+1)", "14.9", "15.0"),
        ("etcd", "etcd Version: {}.25", "3.3", "3.4"),
    ],
)
def test_outdated_server_is_refused(tmp_path, monkeypatch, name, template, old_version, min_version):
    monkeypatch.setenv(SERVER_PATH_VARIABLE, str(tmp_path))
    path = tmp_path / name
    path.touch(mode=0o700)
    path.write_text(f"#!/bin/sh\necho '{template.format(min_version)}'\n")
    check_program(name)
    path.write_text(f"#!/bin/sh\necho '{template.format(old_version)}'\n")
    with pytest.raises(ClusterError, match=f"version={old_version}, expected"):
        check_program(name)


def test_own_name_on_loopback_is_refused_only_with_a_remote_peer(monkeypatch):
    addresses = {"own": "127.0.1.1", "local": "127.0.0.1", "remote": "192.0.2.1"}
    monkeypatch.setattr(socket, "gethostbyname", addresses.get)

    def resolve_for(host, peer_host):
        return resolve_listen_host(mock.Mock(address=mock.Mock(host=host), peers=[mock.Mock(host=peer_host)]))

    assert (resolve_for("own", "local"), resolve_for("remote", "remote")) == ("127.0.1.1", "192.0.2.1")
    with pytest.raises(ClusterError, match="--listen-host"):
        resolve_for("own", "remote")


@pytest.mark.parametrize(
    ("url", "environment", "expected_mode"),
    [
        ("postgresql://db.example/name", {}, "verify-full"),
        ("postgresql:///name", {"PGHOST": "db.example"}, "verify-full"),
        ("postgresql://localhost/name?hostaddr=192.0.2.1", {}, "verify-full"),
        ("postgresql://db.example/name?sslmode=require", {}, "require"),
        ("postgresql://127.0.0.1/name", {"PGHOST": "db.example"}, None),
        ("postgresql:///name", {}, None),
        ("postgresql:///name?service=firm", {}, "verify-full"),
        ("postgresql:///name", {"PGSERVICE": "firm"}, "verify-full"),
    ],
)
def test_remote_server_is_verified_by_default(monkeypatch, url, environment, expected_mode):
    for name in ("PGHOST", "PGHOSTADDR", "PGSSLMODE"):
        monkeypatch.delenv(name, raising=False)
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(psycopg, "connect", connect := mock.Mock(side_effect=psycopg.OperationalError("refused")))
    with pytest.raises(psycopg.OperationalError, match="refused"):
        PrimaryConnector(url).open_connection(timeout_seconds=30)
    assert connect.call_args.kwargs.get("sslmode") == expected_mode


@pytest.mark.parametrize(
    ("root", "environment", "expected"),
    [
        ("system", {}, {"SSL_CERT_DIR": "/system/certs"}),
        ("system", {"SSL_CERT_FILE": "own.pem"}, {"SSL_CERT_FILE": "own.pem"}),
        ("ca.crt", {}, {}),
    ],
)
def test_system_root_certificate_is_the_trust_store_of_the_machine(monkeypatch, root, environment, expected):
    paths = ssl.get_default_verify_paths()._replace(cafile=None, capath="/system/certs")
    monkeypatch.setattr(ssl, "get_default_verify_paths", lambda: paths)
    with mock.patch.dict(os.environ, environment, clear=True):
        PrimaryConnector(f"postgresql://db.example:7430/name?sslrootcert={root}")
        assert os.environ == expected
