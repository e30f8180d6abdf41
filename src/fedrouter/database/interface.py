"""The seam between a store's procedures and a database dialect."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Literal, Protocol, TypeVar

from sqlalchemy import BigInteger, Column, Connection, Integer, MetaData, Table

from fedrouter.errors import InvalidInputError, RetryLaterError

# `read` takes no lock and writes nothing. `shared` transactions may overlap each other. An `exclusive` one
# overlaps no `shared` or `exclusive` transaction, and sees all that committed before it.
LockMode = Literal["read", "shared", "exclusive"]

SHORT_TIMEOUT_SECONDS = 3.0
# For transactions that move a table, or many rows.
LONG_TIMEOUT_SECONDS = 20.0
BARRIER_SLOT_COUNT = 256
# SQL in the driver's format, and its parameters.
Statement = tuple[str, tuple[object, ...]]
ResultT = TypeVar("ResultT")


def compute_lock_key(lock_name: str) -> int:
    """Return the key of PostgreSQL's advisory lock."""
    return int.from_bytes(lock_name.encode()) % (2**63 - 25)


def format_assertion(condition: str, reason: str) -> str:
    """Return an expression for PostgreSQL that fails its transaction unless `condition` holds.

    Only a stored function can raise an error of its own, but a failed cast quotes `reason` in the server's log.
    """
    return f"CAST(CASE WHEN {condition} THEN '1' ELSE 'fedrouter repeats this transaction: {reason}' END AS INTEGER)"


def define_barrier_table(metadata: MetaData) -> Table:
    """PostgreSQL waits for replication only in a transaction that writes, so every transaction updates one slot."""
    slot = Column("slot", Integer, primary_key=True, autoincrement=False)
    return Table("commit_barriers", metadata, slot, Column("counter", BigInteger, nullable=False))


def check_encoding(connection: Connection, remedy: str) -> None:
    """Anyone can send a name that another encoding cannot hold. SQL_ASCII stores the bytes unchanged."""
    if connection.dialect.name == "postgresql":
        encoding = connection.exec_driver_sql("SELECT current_setting('server_encoding')").scalar_one()
        if encoding not in ("UTF8", "SQL_ASCII"):
            raise InvalidInputError(f"the database has encoding={encoding}, expected UTF8; {remedy}")


class StoreUnavailableError(RetryLaterError):
    """The database did not confirm a transaction, which may or may not have committed."""

    code = "store_unavailable"


class SessionEndedError(StoreUnavailableError):
    """The server ended the session before the commit, as it does when this process pauses. Nothing was written."""


def retry_ended_session(run_transaction: Callable[[], ResultT], timeout_seconds: float) -> ResultT:
    """Call `run_transaction` again after each SessionEndedError within `timeout_seconds` of the first call."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return run_transaction()
        except SessionEndedError:
            if time.monotonic() >= deadline:
                raise


class Database(Protocol):
    def begin_transaction(
        self, lock: LockMode, timeout_seconds: float, lock_name: str = "fedround"
    ) -> AbstractContextManager[Connection]:
        """Commit on a normal exit, and roll back on an exception. Locks with different names need not conflict.

        A normal exit means that everything the transaction wrote or read is durable and was current. An outage, a
        full disk or a wait beyond `timeout_seconds` raises StoreUnavailableError.
        """

    def close(self) -> None:
        """Close all connections."""
