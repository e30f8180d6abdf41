"""The SQLite dialect: one file in WAL mode, with an fsync in every commit."""

import fcntl
import os
import sqlite3
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from sqlalchemy import Connection, CursorResult, Delete, QueuePool, create_engine, event
from sqlalchemy.exc import DatabaseError, IntegrityError, ProgrammingError

from fedrouter.coordinator.store.database import LockMode, StoreUnavailableError
from fedrouter.coordinator.store.schema import upload_contents
from fedrouter.formats.files import inherit_owner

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


class SqliteDatabase:
    """SQLite has one writer, so `shared` and `exclusive` transactions are the same. The file must exist."""

    def __init__(self, path: Path) -> None:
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

    def _record_statement(self, clauseelement: object, result: CursorResult[Any], **_: object) -> None:
        """`secure_delete` writes its zeros to the WAL, so a deleted upload stays in both files until a checkpoint."""
        if isinstance(clauseelement, Delete) and clauseelement.table is upload_contents and result.rowcount:
            self._must_empty_wal = True

    def _connect(self) -> sqlite3.Connection:
        connection = sqlite3.connect(
            self._uri, uri=True, timeout=BUSY_TIMEOUT_SECONDS, isolation_level=None, check_same_thread=False
        )
        for pragma in _PRAGMAS:
            connection.execute(f"PRAGMA {pragma}")
        # Recovery adopts a commit whose process was killed between its write and its fsync. A retry would find the
        # row and acknowledge it without writing, so a power loss could still take it.
        with suppress(FileNotFoundError), open(self._wal_path, "rb") as wal_file:
            os.fsync(wal_file.fileno())
        return connection

    @contextmanager
    def begin_transaction(self, lock: LockMode, timeout_seconds: float) -> Iterator[Connection]:
        deadline = time.monotonic() + timeout_seconds
        try:
            with ExitStack() as stack:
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
        except OSError as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error
        except DatabaseError as error:
            raise StoreUnavailableError(f"SQLite failed: {error.orig}") from error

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
