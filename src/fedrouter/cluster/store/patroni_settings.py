"""The configuration of one node's Patroni and PostgreSQL."""

import os
import shlex
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

from fedrouter.cluster.store.configuration import REPLICATION_USER_NAME, SUPERUSER_NAME, NodeAddress, NodeConfiguration
from fedrouter.cluster.store.coordination import PATRONI_SCOPE
from fedrouter.cluster.store.election import Upstream
from fedrouter.cluster.store.programs import find_postgres_directory
from fedrouter.cluster.store.server_monitor import TERM_SETTING_NAME
from fedrouter.formats.files import write_file_atomically

_WRAPPER_NAME = "run-postgres"

_SHARED_SETTINGS = {
    "ttl": 20,
    "loop_wait": 1,
    # Long enough for an etcd election while one member does not answer. The primary demotes itself after it.
    "retry_timeout": 6,
    "primary_start_timeout": 0,
    "check_timeline": True,
    # With the default of 1 MiB, one unreplicated table disqualifies both standbys.
    "maximum_lag_on_failover": 2**60,
    # Off: the list of synchronous standbys is constant, and the pre_promote script counts the votes. Patroni's
    # quorum mode drops a disconnected standby from its voters before the other one has caught up.
    "synchronous_mode": False,
    "postgresql": {
        # Only the supervisor discards data. pg_rewind does not repair a former primary on a restored disk.
        "use_pg_rewind": False,
        # Without slots, an absent standby cannot fill the primary's disk. One that is too far behind is copied.
        "use_slots": False,
        "parameters": {
            "max_connections": 200,
            "max_wal_senders": 32,
            "wal_keep_size": "1GB",
            "max_wal_size": "2GB",
            "wal_retrieve_retry_interval": "500ms",
            "wal_receiver_timeout": "10s",
            "wal_sender_timeout": "10s",
        },
    },
}


def write_server_wrapper(data_path: Path, environment: Mapping[str, str]) -> None:
    """Write the program that Patroni runs as `postgres`. It skips Patroni's crash recovery in single-user mode.

    That recovery appends checkpoint records to a former primary's WAL. On a disk that was rolled back, they would
    outrank the commits that the standbys hold. A start as a standby recovers too, and appends nothing.
    """
    program = shlex.quote(str(find_postgres_directory() / "postgres"))
    exports = "".join(f"export {name}={shlex.quote(value)}\n" for name, value in environment.items())
    script = f'#!/bin/sh\n{exports}[ "$1" = --single ] || exec {program} "$@"\n'
    write_file_atomically(data_path.parent / _WRAPPER_NAME, script.encode(), mode=0o700)


def create_patroni_settings(
    configuration: NodeConfiguration,
    data_path: Path,
    listen_host: str,
    etcd_nodes: Sequence[NodeAddress],
    upstream: Upstream,
) -> dict[str, object]:
    """Patroni exits unless the first of `etcd_nodes` answers at its start."""
    address = configuration.address
    ca_path, certificate_path, key_path = configuration.ca_path, configuration.certificate_path, configuration.key_path
    # verify-ca: Patroni reaches its own server at `listen_host`, which need not be the name in the certificate.
    client_tls = {"sslmode": "verify-ca", "sslrootcert": ca_path, "sslcert": certificate_path, "sslkey": key_path}
    promotion_command = [sys.executable, "-P", "-m", "fedrouter.cluster.store.promotion", configuration.directory]
    return {
        "scope": PATRONI_SCOPE,
        "name": configuration.name,
        "log": {"deduplicate_heartbeat_logs": True, "traceback_level": "DEBUG"},
        "etcd3": {
            "hosts": [f"{node.host}:{node.etcd_client_port}" for node in etcd_nodes],
            "protocol": "https",
            # Keeps this list of hosts. The member list is incomplete while a member is being replaced.
            "use_proxies": True,
            "cacert": ca_path,
            "cert": certificate_path,
            "key": key_path,
        },
        "restapi": {
            "listen": f"{listen_host}:{address.patroni_port}",
            "connect_address": f"{address.host}:{address.patroni_port}",
            "cafile": ca_path,
            "certfile": certificate_path,
            "keyfile": key_path,
            "verify_client": "required",
        },
        "ctl": {"cacert": ca_path, "certfile": certificate_path, "keyfile": key_path},
        # Only the supervisor creates a database. Patroni would do so if it found its data directory empty.
        "bootstrap": {"dcs": _SHARED_SETTINGS, "method": "refuse", "refuse": {"command": "false"}},
        "tags": {"replicatefrom": upstream.name} if upstream.name else {"nostream": True},
        "watchdog": {"mode": "off"},
        "postgresql": {
            "listen": f"{listen_host}:{address.postgres_port}",
            "connect_address": address.postgres_endpoint,
            "data_dir": str(data_path),
            "bin_dir": str(find_postgres_directory()),
            "bin_name": {"postgres": str(data_path.parent / _WRAPPER_NAME)},
            "pgpass": str(data_path.parent / "pgpass"),
            "pre_promote": shlex.join([*promotion_command, str(os.getpid())]),
            "authentication": {
                "superuser": {"username": SUPERUSER_NAME, "password": configuration.superuser_password} | client_tls,
                "replication": {"username": REPLICATION_USER_NAME, "password": configuration.replication_password}
                | client_tls,
            },
            "pg_hba": ["hostssl all all all scram-sha-256", "hostssl replication all all scram-sha-256"],
            "parameters": {
                # Tells a candidate that Patroni has loaded the tags above.
                TERM_SETTING_NAME: str(upstream.term or 0),
                "ssl": "on",
                "ssl_cert_file": certificate_path,
                "ssl_key_file": key_path,
                "unix_socket_directories": "",
                # By default, the idle sessions of a machine that lost its power hold their slots for two hours.
                "tcp_keepalives_idle": 30,
                "tcp_keepalives_interval": 5,
                # A killed server leaves no POSIX shared memory behind.
                "dynamic_shared_memory_type": "mmap",
            },
        },
    }
