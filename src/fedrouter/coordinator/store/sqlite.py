"""The SQLite dialect: one file in WAL mode, with an fsync in every commit."""

import fcntl
import os
import sqlite3
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from sqlalchemy import Connection, QueuePool, create_engine
from sqlalchemy.exc import DatabaseError, IntegrityError, ProgrammingError

from fedrouter.coordinator.store.database import LockMode, StoreUnavailableError

BUSY_TIMEOUT_SECONDS = 3.0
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
                connection = stack.enter_context(self._engine.begin())
                connection.exec_driver_sql("BEGIN" if lock == "read" else "BEGIN IMMEDIATE")
                yield connection
        except (IntegrityError, ProgrammingError):
            raise
        except OSError as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error
        except DatabaseError as error:
            raise StoreUnavailableError(f"SQLite failed: {error.orig}") from error

    @contextmanager
    def _exclude_other_processes(self, deadline: float) -> Iterator[None]:
        """Cover the checkpoint that COMMIT runs after SQLite has released its own write lock.

        Up to SQLite 3.51.2, a checkpoint concurrent with another process's commit can lose that commit.
        """
        with open(self._lock_path, "ab") as lock_file:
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
