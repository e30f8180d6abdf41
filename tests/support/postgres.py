"""A single PostgreSQL server on loopback, for tests of the store that need no failover."""

import contextlib
import os
import subprocess
import uuid

import psycopg

from fedrouter.cluster.ports import allocate_port, release_ports
from fedrouter.cluster.store.postmaster import stop_server_on_exit
from fedrouter.cluster.store.programs import (
    create_postgres_environment,
    find_postgres_directory,
    find_program,
    run_child,
)
from fedrouter.cluster.store.service import create_unprivileged_command
from fedrouter.coordinator.store.schema import commit_barriers
from fedrouter.database.interface import BARRIER_SLOT_COUNT
from tests.support.cluster import wait_until


class PostgresServer:
    def __init__(self, port, data_path):
        self.port = port
        self.data_path = data_path

    def execute_statement(self, statement, database_name="postgres"):
        """Run `statement` as the superuser, without waiting for a standby, and return its rows."""
        url = f"postgresql://postgres@127.0.0.1:{self.port}/{database_name}"
        with psycopg.connect(url, autocommit=True, options="-c synchronous_commit=local") as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def is_ready(self):
        with contextlib.suppress(psycopg.OperationalError):
            return bool(self.execute_statement("SELECT 1"))

    def create_database(self):
        """Return the URL of a new, empty database. Its owner is no superuser, as on a managed service."""
        name = f"test_{uuid.uuid4().hex}"
        self.execute_statement(f"CREATE DATABASE {name} OWNER fedrouter")
        return f"postgresql://fedrouter@127.0.0.1:{self.port}/{name}"


@contextlib.contextmanager
def run_postgres_server(directory, is_durable=False, extra_settings=()):
    prefix = create_unprivileged_command(directory) if os.geteuid() == 0 else []
    programs, data_path, port = find_postgres_directory(), directory / "pgdata", allocate_port(directory)
    environment = create_postgres_environment()
    initdb_options = ["--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--locale=C"]
    subprocess.run([*prefix, programs / "initdb", "-D", data_path, *initdb_options], check=True, env=environment)
    settings = ["listen_addresses=127.0.0.1", f"port={port}", "unix_socket_directories=", f"fsync={is_durable}"]
    settings += extra_settings
    command = [*prefix, programs / "postgres", "-D", data_path, *(f"--{setting}" for setting in settings)]
    with run_child(command, environment), stop_server_on_exit(data_path):
        server = PostgresServer(port, data_path)
        wait_until(server.is_ready)
        server.execute_statement("CREATE ROLE fedrouter LOGIN")
        yield server
    release_ports([port], directory)


@contextlib.contextmanager
def run_pooler(url, directory):
    """Yield the URL of PgBouncer in transaction mode, with two server connections for all its clients."""
    prefix = create_unprivileged_command(directory) if os.geteuid() == 0 else []
    parameters, port = psycopg.conninfo.conninfo_to_dict(url), allocate_port(directory)
    (directory / "pgbouncer.ini").write_text(
        f"[databases]\npooled = {psycopg.conninfo.make_conninfo(**parameters)}\n"
        f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
        "auth_type = any\npool_mode = transaction\ndefault_pool_size = 2\n"
    )
    pooler_url = f"postgresql://fedrouter@127.0.0.1:{port}/pooled"
    with run_child([*prefix, find_program("pgbouncer"), directory / "pgbouncer.ini"], create_postgres_environment()):
        wait_until(lambda: psycopg.pq.PGconn.ping(pooler_url.encode()) == psycopg.pq.Ping.OK)
        yield pooler_url
    release_ports([port], directory)


def create_test_tables(database):
    """Create what a PostgresDatabase needs, and the table `records`."""
    with database.begin_transaction("exclusive", 60) as connection:
        commit_barriers.create(connection)
        connection.execute(commit_barriers.insert(), [{"slot": n, "counter": 0} for n in range(BARRIER_SLOT_COUNT)])
        connection.exec_driver_sql("CREATE TABLE records (record_id BIGINT PRIMARY KEY, content BYTEA)")
