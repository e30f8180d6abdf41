"""What a transaction on PostgreSQL must not report, and how long it may block."""

import contextlib
import functools
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import psutil
import psycopg
import pytest
import sqlalchemy
from psycopg.pq import Format

from fedrouter.cluster.processes import poll_until, send_signal
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.database.interface import StoreUnavailableError
from fedrouter.database.postgres import PostgresDatabase
from fedrouter.database.postgres_connections import PrimaryConnector
from tests.support.cluster import wait_until
from tests.support.postgres import create_test_tables, run_pooler, run_postgres_server

# A call without a working deadline blocks until this timeout fails the test.
pytestmark = [pytest.mark.replicated, pytest.mark.timeout(120)]

LONG_TIMEOUT_SECONDS = 60.0
WAITING_BACKENDS = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    """Not the session's server, because these tests pause it and change its settings."""
    with run_postgres_server(tmp_path_factory.mktemp("postgres")) as server:
        yield server


@pytest.fixture
def url(server):
    url = server.create_database()
    with contextlib.closing(PostgresDatabase(url)) as database:
        create_test_tables(database)
    return url


@pytest.fixture
def database(url):
    with contextlib.closing(PostgresDatabase(url)) as database:
        yield database


def run_statement(database, statement, lock="read", timeout_seconds=LONG_TIMEOUT_SECONDS):
    with database.begin_transaction(lock, timeout_seconds) as connection:
        result = connection.exec_driver_sql(statement)
        return result.scalars().all() if result.returns_rows else None


def run_script(database, statement, lock="read", timeout_seconds=LONG_TIMEOUT_SECONDS):
    """Like `FirmStore.run`. `statement` returns at most one integer."""
    if (values := database.try_script(lock, timeout_seconds, "fedround", [(statement, ())])) is None:
        return run_statement(database, statement, lock, timeout_seconds)
    return values[0] and [int(values[0])]


in_both_forms = pytest.mark.parametrize("run_statement", [run_statement, run_script])


@contextlib.contextmanager
def require_absent_standby(server, url):
    """Put the server in the state of a primary that is deposed, or cut off from both standbys."""

    def is_commit_blocked():
        with contextlib.closing(psycopg.connect(url)) as connection:
            connection.pgconn.send_query(b"UPDATE commit_barriers SET counter = 1 WHERE slot = 0")
            return poll_until(lambda: server.execute_statement(f"SELECT pg_cancel_backend(pid) {WAITING_BACKENDS}"), 1)

    server.execute_statement("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
    server.execute_statement("SELECT pg_reload_conf()")
    try:
        wait_until(is_commit_blocked)
        wait_until(lambda: not server.execute_statement(f"SELECT 1 {WAITING_BACKENDS}"))
        yield
    finally:
        server.execute_statement("ALTER SYSTEM RESET synchronous_standby_names")
        server.execute_statement("SELECT pg_reload_conf()")


@contextlib.contextmanager
def pause_processes(processes):
    send_signal(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(processes, signal.SIGCONT)


@in_both_forms
def test_read_of_an_unreplicated_row_is_not_reported(run_statement, server, url, database):
    with require_absent_standby(server, url):
        server.execute_statement("INSERT INTO records VALUES (1)", url.rpartition("/")[2])
        with pytest.raises(StoreUnavailableError, match="timeout_seconds=1 passed"):
            run_statement(database, "SELECT record_id FROM records", timeout_seconds=1)
    assert run_statement(database, "SELECT record_id FROM records") == [1]


@in_both_forms
def test_cancelled_replication_wait_is_not_a_success(run_statement, server, url):
    # The URL's own options must not silence the warning or skip the wait.
    database = PostgresDatabase(url + "?options=-cclient_min_messages%3Derror%20-csynchronous_commit%3Doff")
    with contextlib.closing(database), ThreadPoolExecutor() as executor, require_absent_standby(server, url):
        future = executor.submit(run_statement, database, "INSERT INTO records VALUES (1)")
        wait_until(lambda: server.execute_statement(f"SELECT pg_cancel_backend(pid) {WAITING_BACKENDS}"), 20)
        with pytest.raises(StoreUnavailableError, match="may not be replicated"):
            future.result()


@in_both_forms
def test_commits_that_time_out_without_a_standby_do_not_accumulate_backends(run_statement, server, url, database):
    with require_absent_standby(server, url):
        for _ in range(8):
            with pytest.raises(StoreUnavailableError):
                run_statement(database, "SELECT 1", timeout_seconds=0.3)
        assert len(server.execute_statement(f"SELECT 1 {WAITING_BACKENDS}")) <= 3
    assert run_statement(database, "SELECT 1") == [1]


@in_both_forms
def test_deadline_ends_a_transaction_on_a_paused_server(run_statement, server, database):
    run_statement(database, "SELECT 1")
    with pause_processes(find_server_processes(server.data_path)), pytest.raises(StoreUnavailableError):
        run_statement(database, "SELECT 1", timeout_seconds=0.5)
    assert run_statement(database, "SELECT 1") == [1]


def test_deadline_covers_connecting(server, url):
    database = PostgresDatabase(url + "?connect_timeout=0")
    with pause_processes(find_server_processes(server.data_path)), pytest.raises(StoreUnavailableError):
        run_statement(database, "SELECT 1", timeout_seconds=0.5)


def test_deadline_covers_the_first_queries_on_a_new_connection(database, monkeypatch):
    open_connection = PrimaryConnector.open_connection
    with contextlib.ExitStack() as stack:

        def open_and_pause(connector, timeout_seconds):
            connection, endpoint = open_connection(connector, LONG_TIMEOUT_SECONDS)
            stack.enter_context(pause_processes([psutil.Process(connection.info.backend_pid)]))
            return connection, endpoint

        monkeypatch.setattr(PrimaryConnector, "open_connection", open_and_pause)
        with pytest.raises(StoreUnavailableError):
            run_statement(database, "SELECT 1", timeout_seconds=1)


def test_unresponsive_host_is_skipped(server, url):
    with socket.create_server(("127.0.0.1", 0)) as silent_socket:
        database = PostgresDatabase(url.replace("@", f"@127.0.0.1:{silent_socket.getsockname()[1]},"))
        assert run_statement(database, "SELECT inet_server_port()") == [server.port]
        database.close()


def test_deposed_primary_is_tried_last_after_a_timeout(server, url, postgres_server):
    database_name = url.rpartition("/")[2]
    postgres_server.execute_statement(f"CREATE DATABASE {database_name} OWNER fedrouter")
    with contextlib.closing(PostgresDatabase(url.replace(f":{server.port}", f":{postgres_server.port}"))) as successor:
        create_test_tables(successor)
    database = PostgresDatabase(url.replace(f":{server.port}", f":{server.port},127.0.0.1:{postgres_server.port}"))
    assert run_statement(database, "SELECT inet_server_port()") == [server.port]
    with contextlib.closing(database), require_absent_standby(server, url):
        with pytest.raises(StoreUnavailableError):
            run_statement(database, "SELECT inet_server_port()", timeout_seconds=1)
        assert run_statement(database, "SELECT inet_server_port()") == [postgres_server.port]


def try_exclusive_lock(database):
    with contextlib.suppress(StoreUnavailableError):
        return run_statement(database, "SELECT count(*) FROM records", "exclusive", timeout_seconds=1)


@pytest.mark.parametrize("is_reading_result", [False, True], ids=["idle", "reading_result"])
def test_paused_coordinator_loses_its_lock_and_its_transaction(url, database, monkeypatch, is_reading_result):
    # The deadline's thread is paused together with the rest of the coordinator.
    with monkeypatch.context() as patch:
        patch.setattr(threading.Timer, "start", lambda timer: None)
        transaction = database.begin_transaction("shared", timeout_seconds=3)
        connection = transaction.__enter__()
    connection.exec_driver_sql("INSERT INTO records VALUES (1)")
    session = connection.connection.driver_connection.pgconn
    if is_reading_result:
        session.send_query(b"SELECT repeat('x', 1000000) FROM generate_series(1, 100)")
    with contextlib.closing(PostgresDatabase(url)) as other_database:
        assert wait_until(lambda: try_exclusive_lock(other_database), 30) == [0]
    with pytest.raises(StoreUnavailableError):
        transaction.__exit__(None, None, None)
    assert run_statement(database, "SELECT count(*) FROM records") == [0]


def test_lock_holder_within_its_deadline_is_not_evicted(url, database):
    with contextlib.closing(PostgresDatabase(url)) as other_database:
        with database.begin_transaction("shared", LONG_TIMEOUT_SECONDS) as connection:
            connection.exec_driver_sql("INSERT INTO records VALUES (1)")
            assert try_exclusive_lock(other_database) is None
            run_statement(other_database, "INSERT INTO records VALUES (2)", "shared")
        assert run_statement(other_database, "SELECT count(*) FROM records", "exclusive") == [2]


@in_both_forms
def test_closed_pooled_connection_is_replaced_without_an_error(run_statement, server, database):
    [backend_pid] = run_statement(database, "SELECT pg_backend_pid()")
    server.execute_statement(f"SELECT pg_terminate_backend({backend_pid}, 30000)")
    assert run_statement(database, "SELECT pg_backend_pid()") != [backend_pid]


def test_only_results_with_bytes_are_transferred_in_binary(database):
    columns = (
        sqlalchemy.column("record_id", sqlalchemy.BigInteger),
        sqlalchemy.column("content", sqlalchemy.LargeBinary),
    )
    records, content = sqlalchemy.table("records", *columns), bytes(range(256))
    with database.begin_transaction("shared", 60) as connection:
        connection.execute(records.insert().values(record_id=1, content=content))
        results = [connection.execute(sqlalchemy.select(*columns[:count])) for count in (2, 1)]
        assert [result.cursor.pgresult.fformat(0) for result in results] == [Format.BINARY, Format.TEXT]
        assert [result.all() for result in results] == [[(1, content)], [(1,)]]


def test_error_in_the_body_rolls_back_and_passes_through(database):
    with pytest.raises(sqlalchemy.exc.IntegrityError), database.begin_transaction("shared", 60) as connection:
        connection.exec_driver_sql("INSERT INTO records VALUES (1)")
        connection.exec_driver_sql("INSERT INTO records VALUES (1)")
    assert run_statement(database, "SELECT count(*) FROM records") == [0]


def test_scripts_hold_their_lock_and_roll_back_on_failure_behind_a_pooler(url, tmp_path):
    def try_script(*texts):
        statements = [(text, ()) for text in texts]
        return database.try_script("exclusive", LONG_TIMEOUT_SECONDS, "fedround", statements)

    def insert_record(_):
        insert = "INSERT INTO records SELECT count(*) FROM records"
        assert try_script(insert, "SELECT 1 / 0") is None
        return int(try_script(insert, "SELECT count(*) FROM records")[1])

    with run_pooler(url, tmp_path) as pooler_url, contextlib.closing(PostgresDatabase(pooler_url)) as database:
        with ThreadPoolExecutor(6) as executor:
            assert sorted(executor.map(insert_record, range(60))) == list(range(1, 61))
        large_statement = "SELECT length(%s)", ("a" * (32 << 20),)
        assert database.try_script("read", LONG_TIMEOUT_SECONDS, "fedround", [large_statement]) == [b"%d" % (32 << 20)]


def test_transactions_work_behind_a_pooler_in_transaction_mode(url, tmp_path):
    def insert_record(_):
        with database.begin_transaction("exclusive", LONG_TIMEOUT_SECONDS) as connection:
            record_id = connection.exec_driver_sql("SELECT count(*) FROM records").scalar_one()
            connection.exec_driver_sql("INSERT INTO records VALUES (%s, %s)", (record_id, b"content"))

    with run_pooler(url, tmp_path) as pooler_url, contextlib.closing(PostgresDatabase(pooler_url)) as database:
        with ThreadPoolExecutor(6) as executor:
            list(executor.map(insert_record, range(120)))
        assert run_statement(database, "SELECT record_id FROM records ORDER BY 1") == list(range(120))


@pytest.mark.parametrize(
    ("sender_options", "is_refused"),
    [
        ("replication=true&application_name=walreceiver", True),
        ("replication=true&application_name=pg_basebackup", False),
        ("replication=true&application_name=barman_receive_wal", False),
        ("replication=database&application_name=subscriber", False),
    ],
)
@in_both_forms
def test_write_is_refused_beside_a_standby_that_no_commit_waits_for(
    run_statement, server, database, sender_options, is_refused
):
    insert_record = functools.partial(run_statement, database, "INSERT INTO records VALUES (1)", "shared")
    with psycopg.connect(f"postgresql://postgres@127.0.0.1:{server.port}/postgres?{sender_options}", autocommit=True):
        wait_until(lambda: server.execute_statement("SELECT 1 FROM pg_stat_replication"))
        with (
            pytest.raises(StoreUnavailableError, match="synchronous_standby_names")
            if is_refused
            else contextlib.nullcontext()
        ):
            insert_record()
        assert run_statement(database, "SELECT count(*) FROM records") == [0 if is_refused else 1]
    wait_until(lambda: not server.execute_statement("SELECT 1 FROM pg_stat_replication"))
    run_statement(database, "INSERT INTO records VALUES (2)", "shared")


def test_role_that_reads_statistics_takes_no_archiver_for_a_standby(server, url):
    with (
        psycopg.connect(f"postgresql://postgres@127.0.0.1:{server.port}/?replication=true&application_name=other"),
        contextlib.closing(PostgresDatabase(url.replace("fedrouter@", "postgres@"))) as database,
    ):
        wait_until(lambda: server.execute_statement("SELECT 1 FROM pg_stat_replication"))
        assert run_statement(database, "INSERT INTO records VALUES (1) RETURNING record_id", "shared") == [1]
    wait_until(lambda: not server.execute_statement("SELECT 1 FROM pg_stat_replication"))


def test_pooler_that_first_connected_to_a_read_only_server_is_used_after_its_promotion(server, url, tmp_path):
    name = url.rpartition("/")[2]
    server.execute_statement(f"ALTER DATABASE {name} SET default_transaction_read_only = on")
    with run_pooler(url, tmp_path) as pooler_url, contextlib.closing(PostgresDatabase(pooler_url)) as database:
        with pytest.raises(StoreUnavailableError, match="read-only"):
            run_statement(database, "SELECT 1")
        server.execute_statement(f"ALTER DATABASE {name} RESET default_transaction_read_only")
        server.execute_statement(
            f"SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE datname = '{name}'"
        )

        def can_commit():
            with contextlib.suppress(StoreUnavailableError):
                return run_statement(database, "SELECT 1") == [1]

        wait_until(can_commit, 10, interval_seconds=0.2)


def test_connections_of_a_burst_are_closed_once_they_are_idle(server, url, database, monkeypatch):
    barrier = threading.Barrier(6)

    def hold_connection(_):
        with database.begin_transaction("read", LONG_TIMEOUT_SECONDS):
            barrier.wait(LONG_TIMEOUT_SECONDS)

    def count_sessions():
        return run_statement(
            database,
            "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND usename = current_user",
        )[0]

    for _ in range(2):
        with ThreadPoolExecutor(barrier.parties) as executor:
            list(executor.map(hold_connection, range(barrier.parties)))
        assert count_sessions() == barrier.parties
        with monkeypatch.context() as patch:
            patch.setattr("fedrouter.database.postgres.MAX_IDLE_SECONDS", 0.2, raising=False)
            wait_until(lambda: count_sessions() == 1, 10)


def test_lost_protocol_synchronization_is_an_outage(database, monkeypatch):
    run_statement(database, "SELECT 1")
    with monkeypatch.context() as patch:
        patch.setattr(
            psycopg.Cursor, "execute", Mock(side_effect=psycopg.DatabaseError("lost synchronization with server"))
        )
        with pytest.raises(StoreUnavailableError, match="lost synchronization"):
            run_statement(database, "SELECT 1")
    with pytest.raises(sqlalchemy.exc.DataError):
        run_statement(database, "SELECT 1 / 0")
