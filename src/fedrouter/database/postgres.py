"""A store on PostgreSQL: one server, a managed service, or the replicated cluster.

A transaction that returns has been replicated together with everything that it read. See
journal/postgres-transactions.md for the failure that each step prevents.
"""

import contextlib
import random
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any, cast

import psycopg
import sqlalchemy
from sqlalchemy.engine import ExecutionContext
from sqlalchemy.exc import DBAPIError, DisconnectionError, InterfaceError, InternalError, OperationalError
from sqlalchemy.pool import ConnectionPoolEntry

from fedrouter.database.interface import (
    BARRIER_SLOT_COUNT,
    LockMode,
    SessionEndedError,
    Statement,
    StoreUnavailableError,
    compute_lock_key,
    format_assertion,
)
from fedrouter.database.postgres_connections import Deadline, PrimaryConnector
from fedrouter.database.postgres_pipeline import run_pipeline

POOL_SIZE = 16
MAX_IDLE_SECONDS = 5.0
_LOCK_STATEMENTS = {
    "read": "",
    "shared": "SELECT pg_advisory_xact_lock_shared({key})",
    "exclusive": "SELECT pg_advisory_xact_lock({key})",
}
_BARRIER_STATEMENT = "UPDATE commit_barriers SET counter = counter + 1 WHERE slot = %s"
# Only a standby replays. A role without pg_read_all_stats sees no `state` and no position, and must go by the
# sender's name, and by its database, which only a logical sender has.
_ASYNCHRONOUS_STANDBY_CLAUSE = """
RETURNING CASE WHEN current_setting('synchronous_standby_names') = '' THEN EXISTS (
  SELECT FROM pg_stat_replication AS sender JOIN pg_stat_activity USING (pid)
  WHERE datid IS NULL AND CASE WHEN sender.state IS NOT NULL THEN replay_lsn IS NOT NULL
    ELSE sender.application_name !~ '^(pg_basebackup|pg_receivewal|barman_)' END
) END
"""
_TERMINATE_OVERDUE_STATEMENT = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE usename = current_user AND datname = current_database()
  AND xact_start + substring(application_name FROM '^fedrouter timeout=([0-9]+ms)$')::interval < clock_timestamp()
"""
# The idle timeout misses a client that is paused in the middle of a large parameter or result.
_EVICTION_STATEMENT = f"{_TERMINATE_OVERDUE_STATEMENT} AND wait_event_type = 'Client'"
# A backend that waits for a standby does not notice that its client has left, and keeps its connection slot.
_ABANDONED_COMMIT_STATEMENT = f"{_TERMINATE_OVERDUE_STATEMENT} AND wait_event = 'SyncRep'"
# InternalError includes a read-only server and a session that the idle timeout has ended.
_OUTAGE_ERRORS = (OperationalError, InterfaceError, InternalError, psycopg.OperationalError)


def _get_settings(timeout_seconds: float) -> dict[str, str]:
    """They are local to a transaction, which also works behind a connection pooler."""
    timeout_ms = round(1000 * timeout_seconds)
    return {
        "application_name": f"fedrouter timeout={timeout_ms}ms",
        "synchronous_commit": "on",
        "client_min_messages": "warning",
        # Before the client's deadline, so that the connection survives and leaves the lock's queue.
        "lock_timeout": f"{timeout_ms * 3 // 4}ms",
        # Releases the locks of a process that is paused or cut off.
        "idle_in_transaction_session_timeout": f"{timeout_ms // 3}ms",
    }


def _format_lock(lock: LockMode, lock_name: str) -> str:
    return _LOCK_STATEMENTS[lock].format(key=compute_lock_key(lock_name))


def _create_begin_statement(lock: LockMode, timeout_seconds: float, lock_name: str) -> str:
    """Return the settings and the lock as one round trip."""
    settings = "".join(f"SET LOCAL {name} = '{value}'; " for name, value in _get_settings(timeout_seconds).items())
    return settings + _format_lock(lock, lock_name)


def _enclose_script(
    lock: LockMode, timeout_seconds: float, lock_name: str, statements: Sequence[Statement]
) -> list[Statement]:
    """Three statements come before `statements`. The barrier fails where `_write_barrier` would raise."""
    settings = _get_settings(timeout_seconds)
    clause = "RETURNING false" if lock == "read" else _ASYNCHRONOUS_STANDBY_CLAUSE
    assertion = format_assertion("count(*) FILTER (WHERE is_unsafe IS NOT TRUE) = 1", "its commit would not be safe")
    barrier = f"WITH barrier (is_unsafe) AS ({_BARRIER_STATEMENT} {clause}) SELECT {assertion} FROM barrier"
    return [
        ("BEGIN ISOLATION LEVEL READ COMMITTED", ()),
        ("SELECT " + ", ".join(f"set_config('{name}', %s, true)" for name in settings), tuple(settings.values())),
        (_format_lock(lock, lock_name) or "SELECT 1", ()),
        *statements,
        (barrier, (random.randrange(BARRIER_SLOT_COUNT),)),
        ("COMMIT", ()),
    ]


def _is_session_ended(error: DBAPIError, may_have_committed: bool) -> bool:
    """A client that is sending when the server ends its session sees only the closed socket."""
    is_idle_timeout = isinstance(error.orig, psycopg.errors.IdleInTransactionSessionTimeout)
    return is_idle_timeout or (error.connection_invalidated and not may_have_committed)


def _describe_outage(reason: str) -> str:
    """Use only the first line, because a DETAIL line can quote a row."""
    return f"PostgreSQL is unavailable: {reason.partition(chr(10))[0]}"


def _get_driver_connection(connection: sqlalchemy.Connection) -> psycopg.Connection[Any]:
    return cast(psycopg.Connection[Any], connection.connection.driver_connection)


def _select_result_format(cursor: psycopg.Cursor[Any], context: ExecutionContext, **_: object) -> None:
    """Request uploads and tables in binary. As text they are hexadecimal, which halves the rate of reading them."""
    statement = context.compiled and context.compiled.statement
    columns = statement.selected_columns if isinstance(statement, sqlalchemy.Select) else ()
    if any(isinstance(column.type, sqlalchemy.LargeBinary) for column in columns):
        cursor.format = psycopg.pq.Format.BINARY


def _write_barrier(connection: sqlalchemy.Connection, lock: LockMode) -> None:
    """Make COMMIT wait for a standby. Without a write it would not, although it may have read unreplicated rows."""
    slot = random.randrange(BARRIER_SLOT_COUNT)
    is_write = lock != "read"
    result = connection.exec_driver_sql(_BARRIER_STATEMENT + is_write * _ASYNCHRONOUS_STANDBY_CLAUSE, (slot,))
    if result.rowcount != 1:
        raise StoreUnavailableError(f"the table commit_barriers has no row with slot={slot}")
    if is_write and result.scalar():
        raise StoreUnavailableError(
            "PostgreSQL has a standby, but synchronous_standby_names is empty, so a failover could lose an "
            "acknowledged write; name a standby in that setting, or run the server without standbys. If it is only "
            "a WAL archiver, grant pg_read_all_stats to fedrouter's role, which can then tell the difference"
        )


@contextlib.contextmanager
def _check_commit(driver_connection: psycopg.Connection[Any]) -> Iterator[None]:
    """PostgreSQL reports success, with only a warning, if the wait for a standby is cancelled."""
    warnings = []

    def record_warning(notice: psycopg.errors.Diagnostic) -> None:
        warnings.append(notice.message_primary)

    driver_connection.add_notice_handler(record_warning)
    try:
        yield
    finally:
        driver_connection.remove_notice_handler(record_warning)
    if warnings:
        raise StoreUnavailableError(f"the commit may not be replicated: {warnings[0]}")


class _IdleConnectionCloser:
    """Closes the connections that a burst has left in the pool. A build or a backup may need their server slots."""

    def __init__(self, engine: sqlalchemy.Engine) -> None:
        self._lock = threading.RLock()
        self._checkin_times: dict[psycopg.Connection[Any], float] = {}
        sqlalchemy.event.listen(engine, "checkin", self._record_checkin)
        sqlalchemy.event.listen(engine, "checkout", self._record_checkout)

    def _record_checkin(self, connection: psycopg.Connection[Any] | None, record: object) -> None:
        with self._lock:
            for idle_connection, checkin_time in list(self._checkin_times.items()):
                if time.monotonic() - checkin_time > MAX_IDLE_SECONDS:
                    del self._checkin_times[idle_connection]
                    idle_connection.close()
            if connection is not None:
                self._checkin_times[connection] = time.monotonic()

    def _record_checkout(self, connection: psycopg.Connection[Any], record: object, proxy: object) -> None:
        with self._lock:
            self._checkin_times.pop(connection, None)
        if connection.closed:
            raise DisconnectionError  # The pool then opens another connection.


class PostgresDatabase:
    """`url` is a libpq URL, which may list several hosts. The first transaction connects."""

    def __init__(self, url: str, url_name: str = "database_url") -> None:
        self._connector = PrimaryConnector(url, url_name)
        self._thread_state = threading.local()
        self.engine = sqlalchemy.create_engine(
            "postgresql+psycopg://",
            isolation_level="READ COMMITTED",
            pool_size=POOL_SIZE,
            # The number of threads bounds the connections, so no caller waits for the pool.
            max_overflow=-1,
            pool_use_lifo=True,
            hide_parameters=True,
            use_native_hstore=False,
        )
        _IdleConnectionCloser(self.engine)
        sqlalchemy.event.listen(self.engine, "do_connect", self._open_connection)
        sqlalchemy.event.listen(self.engine, "before_cursor_execute", _select_result_format, named=True)

    @contextlib.contextmanager
    def begin_transaction(
        self, lock: LockMode, timeout_seconds: float, lock_name: str = "fedround"
    ) -> Iterator[sqlalchemy.Connection]:
        """Raise StoreUnavailableError, with the outcome unknown, unless the commit is confirmed in time."""
        with self._use_connection(timeout_seconds) as (connection, deadline):
            may_have_committed = False
            try:
                statement = _create_begin_statement(lock, timeout_seconds, lock_name)
                self._start_transaction(connection, statement, deadline)
                yield connection
                _write_barrier(connection, lock)
                may_have_committed = True
                with _check_commit(_get_driver_connection(connection)):
                    connection.commit()
            except DBAPIError as error:
                if isinstance(error.orig, psycopg.errors.LockNotAvailable):
                    connection.rollback()
                    connection.exec_driver_sql(_EVICTION_STATEMENT)
                elif _is_session_ended(error, may_have_committed) and not deadline.has_expired:
                    raise SessionEndedError(_describe_outage(str(error.orig))) from None
                raise

    def try_script(
        self, lock: LockMode, timeout_seconds: float, lock_name: str, statements: Sequence[Statement]
    ) -> list[bytes | None] | None:
        """Run `statements` as `begin_transaction` would, in one round trip, and return the first value of each.

        After None, the outcome is unknown, and `begin_transaction` can show the cause.
        """
        with self._use_connection(timeout_seconds) as (connection, deadline):
            deadline.watch_connection(driver_connection := _get_driver_connection(connection))
            self._thread_state.endpoint = connection.info["endpoint"]
            script = _enclose_script(lock, timeout_seconds, lock_name, statements)
            try:
                with _check_commit(driver_connection):
                    if (values := run_pipeline(driver_connection.pgconn, script)) is not None:
                        return values[3:-2]
                    driver_connection.rollback()
            except psycopg.Error:
                connection.invalidate()
                if deadline.has_expired:  # Otherwise the server may have closed a pooled connection long ago.
                    raise
        return None

    def close(self) -> None:
        self.engine.dispose()

    @contextlib.contextmanager
    def _use_connection(self, timeout_seconds: float) -> Iterator[tuple[sqlalchemy.Connection, Deadline]]:
        deadline = self._thread_state.deadline = Deadline(timeout_seconds)
        self._thread_state.endpoint = None
        try:
            with self.engine.connect() as connection:
                try:
                    yield connection, deadline
                finally:
                    self._release_connection(connection, deadline)
        except (DBAPIError, psycopg.Error) as error:
            cause = error.orig if isinstance(error, DBAPIError) else error
            # The base class has no SQLSTATE. libpq raises it when a pooler appends an error to a truncated message.
            if not isinstance(error, _OUTAGE_ERRORS) and type(cause) is not psycopg.DatabaseError:
                raise
            if not isinstance(cause, psycopg.errors.LockNotAvailable):
                self._abandon_server()
            reason = f"timeout_seconds={timeout_seconds:.2g} passed" if deadline.has_expired else str(cause)
            raise StoreUnavailableError(_describe_outage(reason)) from None
        finally:
            deadline.cancel()

    def _open_connection(
        self, dialect: object, record: ConnectionPoolEntry, arguments: object, parameters: object
    ) -> psycopg.Connection[Any]:
        deadline: Deadline = self._thread_state.deadline
        connection, endpoint = self._connector.open_connection(deadline.get_remaining_seconds())
        record.info["endpoint"] = self._thread_state.endpoint = endpoint
        # SQLAlchemy runs queries of its own on a new connection.
        deadline.watch_connection(connection)
        # Each timeout is followed by a new connection. The barrier covers the rows that this makes visible.
        with contextlib.ExitStack() as stack:
            stack.callback(connection.close)
            with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                connection.execute(_ABANDONED_COMMIT_STATEMENT)
            connection.rollback()
            stack.pop_all()
        return connection

    def _start_transaction(self, connection: sqlalchemy.Connection, statement: str, deadline: Deadline) -> None:
        for is_last_attempt in (False, True):
            deadline.watch_connection(_get_driver_connection(connection))
            self._thread_state.endpoint = connection.info["endpoint"]
            try:
                connection.exec_driver_sql(statement)
                return
            except DBAPIError as error:
                # The server may have closed a pooled connection long ago. SQLAlchemy reconnects after the rollback.
                if is_last_attempt or not error.connection_invalidated or deadline.has_expired:
                    raise
                connection.rollback()

    @staticmethod
    def _release_connection(connection: sqlalchemy.Connection, deadline: Deadline) -> None:
        """Roll back under the deadline, then keep the timer away from the connection's next user."""
        with contextlib.suppress(DBAPIError):
            connection.rollback()
        deadline.cancel()
        if deadline.has_expired:
            connection.invalidate()

    def _abandon_server(self) -> None:
        """Each pooled connection to a paused or deposed primary would cost another timeout."""
        if self._thread_state.endpoint is not None:
            self._connector.record_failure(self._thread_state.endpoint)
            self.engine.dispose()
