"""The SQLite dialect: one file in WAL mode, with an fsync in every commit."""

import os
import sqlite3
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from sqlalchemy import Connection, QueuePool, create_engine
from sqlalchemy.exc import DatabaseError, IntegrityError, ProgrammingError

from fedrouter.coordinator.store.database import LockMode, StoreUnavailableError

BUSY_TIMEOUT_SECONDS = 3.0
_PRAGMAS = (
    "page_size = 16384",
    "journal_mode = WAL",
    "synchronous = FULL",
    "foreign_keys = ON",
    # The uploads of a removed firm must not remain in free pages.
    "secure_delete = ON",
    f"journal_size_limit = {64 << 20}",
)


class SqliteDatabase:
    """SQLite has one writer, so `shared` and `exclusive` transactions are the same. The file must exist."""

    def __init__(self, path: Path) -> None:
        self._wal_path = f"{path.resolve()}-wal"
        self._uri = f"{path.absolute().as_uri()}?mode=rw"
        self._engine = create_engine(
            "sqlite://", creator=self._connect, poolclass=QueuePool, pool_size=16, max_overflow=-1, hide_parameters=True
        )
        # SQLite's busy handler sleeps and retries. This lock hands over between threads without that delay.
        self._write_lock = threading.Lock()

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
        try:
            with ExitStack() as stack:
                if lock != "read":
                    if not self._write_lock.acquire(timeout=timeout_seconds):
                        raise StoreUnavailableError(f"no write lock within timeout_seconds={timeout_seconds:g}")
                    stack.callback(self._write_lock.release)
                connection = stack.enter_context(self._engine.begin())
                connection.exec_driver_sql("BEGIN" if lock == "read" else "BEGIN IMMEDIATE")
                yield connection
        except (IntegrityError, ProgrammingError):
            raise
        except OSError as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error
        except DatabaseError as error:
            raise StoreUnavailableError(f"SQLite failed: {error.orig}") from error

    def close(self) -> None:
        self._engine.dispose()
