"""The seam between the store's procedures and a database dialect."""

from contextlib import AbstractContextManager
from typing import Literal, Protocol

from sqlalchemy import Connection

from fedrouter.errors import RetryLaterError

# `read` takes no lock and writes nothing. `shared` transactions may overlap each other. An `exclusive` one
# overlaps no `shared` or `exclusive` transaction, and sees all that committed before it.
LockMode = Literal["read", "shared", "exclusive"]


class StoreUnavailableError(RetryLaterError):
    """The database did not confirm a transaction, which may or may not have committed."""

    code = "store_unavailable"


class Database(Protocol):
    def begin_transaction(self, lock: LockMode, timeout_seconds: float) -> AbstractContextManager[Connection]:
        """Commit on a normal exit, and roll back on an exception.

        A normal exit means that everything the transaction wrote or read is durable and was current. An outage, a
        full disk or a wait beyond `timeout_seconds` raises StoreUnavailableError.
        """

    def close(self) -> None:
        """Close all connections."""
