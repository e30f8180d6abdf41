"""The SQLite dialect: one file in WAL mode, with an fsync in every commit."""

import fcntl
import os
import sqlite3
import threading
import time
import weakref
from collections.abc import Collection, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from sqlalchemy import Connection, CursorResult, Delete, QueuePool, Table, create_engine, event
from sqlalchemy.exc import DatabaseError, IntegrityError, ProgrammingError

from fedrouter.database.interface import LONG_TIMEOUT_SECONDS, LockMode, StoreUnavailableError
from fedrouter.formats.files import inherit_owner, sync_directory

BUSY_TIMEOUT_SECONDS = 3.0
CHECKPOINT_TIMEOUT_SECONDS = 0.05
LOCK_POLL_SECONDS = 0.001
_PRAGMAS = (
    "page_size = 16384",
    "journal_mode = WAL",
    "synchronous = FULL",
    # Without this, an fsync on macOS does not flush the drive's cache.
    "fullfsync = ON",
    "foreign_keys = ON",
    # The uploads of a removed firm must not remain in free pages.
    "secure_delete = ON",
    f"journal_size_limit = {64 << 20}",
)


class _ForkGate:
    """Closes every connection before a fork. A child would inherit SQLite's record of locks that it does not hold."""

    def __init__(self) -> None:
        self.databases: weakref.WeakSet[SqliteDatabase] = weakref.WeakSet()
        self._reset()
        os.register_at_fork(before=self._close_databases, after_in_parent=self._resume, after_in_child=self._reset)

    @contextmanager
    def hold(self) -> Iterator[None]:
        with self._entry_lock, self._condition:
            self._transaction_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._transaction_count -= 1
                self._condition.notify_all()

    def _close_databases(self) -> None:
        self._entry_lock.acquire()
        with self._condition:
            self._condition.wait_for(lambda: self._transaction_count <= 0, LONG_TIMEOUT_SECONDS)
        for database in list(self.databases):
            database.close()

    def _resume(self) -> None:
        self._entry_lock.release()

    def _reset(self) -> None:
        self._entry_lock, self._condition, self._transaction_count = threading.Lock(), threading.Condition(), 0


_fork_gate = _ForkGate()


class SqliteDatabase:
    """SQLite has one writer, so `shared` and `exclusive` transactions are the same.

    The file must exist, unless `may_create` is set. No file keeps what a DELETE on one of `erased_tables` removes, or
    a statement with the execution option `is_erasure`.
    """

    def __init__(
        self, path: Path, erased_tables: Collection[Table] = (), may_create: bool = False,
        busy_timeout_seconds: float = BUSY_TIMEOUT_SECONDS,
    ) -> None:  # fmt: skip
        self._busy_timeout_seconds = busy_timeout_seconds
        self._path, self._erased_tables, self._may_create = path.absolute(), erased_tables, may_create
        self._wal_path = f"{path.resolve()}-wal"
        self._lock_path = f"{path.resolve()}.lock"
        self._uri = f"{path.absolute().as_uri()}?mode=rw"
        self._engine = create_engine(
            "sqlite://", creator=self._connect, poolclass=QueuePool, pool_size=16, max_overflow=-1, hide_parameters=True
        )
        # SQLite's busy handler sleeps and retries. This lock hands over between threads without that delay.
        self._write_lock = threading.Lock()
        # True at the start, because a recovered WAL may hold frames whose fsync failed. Linux then treats their pages
        # as written, so a power loss would break the WAL there and lose every later commit.
        self._must_empty_wal = True
        event.listen(self._engine, "after_execute", self._record_statement, named=True)
        _fork_gate.databases.add(self)

    def _record_statement(self, clauseelement: object, result: CursorResult[Any], **_: object) -> None:
        """`secure_delete` writes its zeros to the WAL, so a deleted row stays in both files until a checkpoint."""
        is_erasure = isinstance(clauseelement, Delete) and clauseelement.table in self._erased_tables
        if (is_erasure or result.context.execution_options.get("is_erasure")) and result.rowcount:
            self._must_empty_wal = True

    def _connect(self) -> sqlite3.Connection:
        connection = sqlite3.connect(
            self._uri, uri=True, timeout=self._busy_timeout_seconds, isolation_level=None, check_same_thread=False
        )
        for pragma in _PRAGMAS:
            connection.execute(f"PRAGMA {pragma}")
        # Recovery adopts a commit whose process was killed between its write and its fsync. A retry would find the
        # row and acknowledge it without writing, so a power loss could still take it.
        with suppress(FileNotFoundError), open(self._wal_path, "rb") as wal_file:
            os.fsync(wal_file.fileno())
        return connection

    @contextmanager
    def begin_transaction(
        self, lock: LockMode, timeout_seconds: float, lock_name: str = "fedround"
    ) -> Iterator[Connection]:
        deadline = time.monotonic() + timeout_seconds
        try:
            with _fork_gate.hold(), ExitStack() as stack:
                if self._may_create:
                    self._create_file(deadline)
                if lock != "read":
                    if not self._write_lock.acquire(timeout=timeout_seconds):
                        raise StoreUnavailableError(f"no write lock within timeout_seconds={timeout_seconds:g}")
                    stack.callback(self._write_lock.release)
                    stack.enter_context(self._exclude_other_processes(deadline))
                    stack.callback(self._empty_wal)
                connection = stack.enter_context(self._engine.begin())
                connection.exec_driver_sql("BEGIN" if lock == "read" else "BEGIN IMMEDIATE")
                yield connection
        except (IntegrityError, ProgrammingError):
            raise
        except (OSError, sqlite3.OperationalError) as error:  # `_create_file` bypasses SQLAlchemy.
            raise StoreUnavailableError(f"SQLite failed: {error}") from error
        except DatabaseError as error:
            raise StoreUnavailableError(f"SQLite failed: {error.orig}") from error

    def _create_file(self, deadline: float) -> None:
        """SQLite's switch to WAL mode fails at once, without the busy timeout, if another process races it."""
        if not self._path.exists() or not self._path.stat().st_size:
            with self._exclude_other_processes(deadline):
                # Closing a descriptor of the file would release the locks of this process's connections.
                if not self._path.exists():
                    self._path.touch(mode=0o600)
                    inherit_owner(self._path)
                    sync_directory(self._path.parent)
                self._connect().close()
        self._may_create = False

    def _empty_wal(self) -> None:
        """Copy the WAL to the database and truncate it, if that is due. After a failure, the next write tries again."""
        if self._must_empty_wal:
            # A short timeout, because the reader that it waits for may be a paused process.
            with (
                suppress(sqlite3.Error),
                closing(sqlite3.connect(self._uri, uri=True, timeout=CHECKPOINT_TIMEOUT_SECONDS)) as connection,
            ):
                connection.execute("PRAGMA synchronous = FULL")
                self._must_empty_wal = connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0] != 0

    @contextmanager
    def _exclude_other_processes(self, deadline: float) -> Iterator[None]:
        """Cover the checkpoint that COMMIT runs after SQLite has released its own write lock.

        Up to SQLite 3.51.2, a checkpoint concurrent with another process's commit can lose that commit.
        """
        with open(self._lock_path, "ab") as lock_file:
            inherit_owner(self._lock_path)
            while True:
                with suppress(BlockingIOError):
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                if time.monotonic() > deadline:
                    raise StoreUnavailableError(f"another process holds {self._lock_path}")
                time.sleep(LOCK_POLL_SECONDS)
            yield

    def close(self) -> None:
        self._engine.dispose()
