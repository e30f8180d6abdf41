"""`FirmStore`: a PostgreSQL that a firm's machines share, or else a SQLite file in a data directory."""

import asyncio
import os
import time
import weakref
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, ParamSpec, Self, TypeVar, cast

from sqlalchemy.exc import DataError, ProgrammingError

from fedrouter.database.interface import (
    LONG_TIMEOUT_SECONDS,
    SHORT_TIMEOUT_SECONDS,
    Database,
    LockMode,
    StoreUnavailableError,
    retry_ended_session,
)
from fedrouter.database.sqlite import SqliteDatabase
from fedrouter.errors import InvalidInputError, NotFoundError, check_type
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, is_member
from fedrouter.firm_store.schema import EmptyStoreError, create_store, prepare_topic
from fedrouter.firm_store.topic import Procedure, Topic
from fedrouter.formats.credentials import Credentials

if TYPE_CHECKING:
    from fedrouter.database.postgres import PostgresDatabase

__all__ = ["STORE_FILE_NAME", "FirmStore", "RejectedValueError", "StoreUnavailableError"]

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

STORE_FILE_NAME = "firm.sqlite"
# Bounds the connections that one process opens for its event loop.
THREAD_COUNT = 4
# SQLite has no other server to try, and its lock is held through each flush, so a blocking call outwaits a disk stall.
SQLITE_TIMEOUT_SECONDS = 60.0
_SCHEMA_LOCK_NAME = "schema"
# A missing table, and a missing primary key for ON CONFLICT.
_RESTORE_STATES = "42P01", "42P10"
_EMPTY_TOPIC = Topic("core")


class FirmStore:
    """Thread-safe, and usable after `fork`. The constructor neither connects nor creates a file.

    The first transaction of each topic creates what is missing, and raises ConflictError if the store belongs to
    another firm or federation than `credentials`.
    """

    def __init__(
        self, store_url: str | None, data_directory: Path | None = None, credentials: Credentials | None = None,
        *, is_migration: bool = False, is_reader: bool = False,
    ) -> None:  # fmt: skip
        """`is_migration` opens the SQLite file that a directory had before it joined a shared store.

        `is_reader` refuses an empty PostgreSQL database instead of creating a store in it.
        """
        check_type("store_url", store_url, str | None)
        if not store_url and data_directory is None:
            raise InvalidInputError("neither a data directory nor a store URL is given, expected at least one")
        if not (store_url or is_migration) and data_directory and is_member(data_directory):
            raise InvalidInputError(
                f"data_directory={str(data_directory)!r} belongs to a shared firm store; give --store-url, or delete "
                f"{data_directory / SHARED_MARKER_NAME} to run this node without the store's grades, spend and later "
                "erasures",
                "store_url_missing",
            )
        self._is_reader = is_reader
        self._url, self._data_directory, self._credentials = store_url, data_directory, credentials
        self._prepared_topics: set[Topic] = set()
        self._store_id = ""
        self._start_in_process()
        _stores.add(self)

    @property
    def is_shared(self) -> bool:
        """Whether the store is PostgreSQL, and so independent of this machine's disk."""
        return bool(self._url)

    def __repr__(self) -> str:
        return f"FirmStore(is_shared={self.is_shared})"  # The URL may hold a password.

    def get_store_id(self) -> str:
        """Return the random ID that the store got at its creation."""
        self._prepare_topic(_EMPTY_TOPIC, time.monotonic() + LONG_TIMEOUT_SECONDS)
        return self._store_id

    def check_owner(self) -> None:
        """Raise ConflictError if a shared store answers at once, and is another firm's or federation's."""
        if self.is_shared:
            with suppress(StoreUnavailableError):
                self._prepare_topic(_EMPTY_TOPIC, time.monotonic() + SHORT_TIMEOUT_SECONDS)

    def run(
        self, target: Procedure[Parameters, ResultT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> ResultT:
        """Return the result of `target` once all that it wrote or read is durable. An exception rolls it back.

        After StoreUnavailableError the outcome is unknown, so `target` must be safe to repeat. It also runs again,
        with the same arguments, if a pause of this process has cost it its session.
        """
        timeout_seconds = target.timeout_seconds if self.is_shared else SQLITE_TIMEOUT_SECONDS
        return self._run_until(time.monotonic() + timeout_seconds, target, *args, **kwargs)

    def submit(
        self, target: Procedure[Parameters, ResultT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Future[ResultT]:
        """`run` in one of the store's threads, under `target`'s timeout also on SQLite. The wait for one counts."""
        deadline = time.monotonic() + target.timeout_seconds
        return self._executor.submit(lambda: self._run_until(deadline, target, *args, **kwargs))

    async def run_async(
        self, target: Procedure[Parameters, ResultT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> ResultT:
        """`run` for an event loop. Its timeout also holds while SQLite's disk is stalled."""
        try:
            return await asyncio.wait_for(
                asyncio.wrap_future(self.submit(target, *args, **kwargs)), target.timeout_seconds + 1
            )
        except TimeoutError:
            raise StoreUnavailableError(f"the firm store exceeded timeout_seconds={target.timeout_seconds:g}") from None

    def close(self) -> None:
        """Close the idle connections. A later transaction opens a new one."""
        self._database.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _start_in_process(self) -> None:
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "fedrouter-store")
        self._database = self._create_database()

    def _create_database(self) -> Database:
        if not self._url:
            assert self._data_directory is not None
            return SqliteDatabase(self._data_directory / STORE_FILE_NAME, (), True, SQLITE_TIMEOUT_SECONDS)
        if not self._url.startswith(("postgresql://", "postgres://")):
            raise InvalidInputError("store_url must start with postgresql://; omit it to use SQLite")
        # Importing psycopg takes 0.1 s, which a process on SQLite avoids.
        from fedrouter.database.postgres import PostgresDatabase

        return PostgresDatabase(self._url, "store_url")

    def _run_until(
        self, deadline: float, target: Procedure[Parameters, ResultT], /, *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> ResultT:  # fmt: skip
        deadline += self._prepare_topic(target.topic, deadline)
        if target.create_script is not None and self.is_shared:
            database = cast("PostgresDatabase", self._database)
            if (script := target.create_script(database.engine, *args, **kwargs)) is not None:
                timeout_seconds = _get_remaining_seconds(deadline)
                if values := database.try_script(target.lock, timeout_seconds, target.lock_name, script.statements):
                    return script.read_result(values)
        timeout_seconds = _get_remaining_seconds(deadline)

        def run_transaction() -> ResultT:
            with self._database.begin_transaction(target.lock, timeout_seconds, target.lock_name) as connection:
                return target(connection, *args, **kwargs)

        try:
            return retry_ended_session(run_transaction, timeout_seconds)
        except (DataError, OverflowError, UnicodeEncodeError) as error:
            cause = error.orig if isinstance(error, DataError) else error
            raise RejectedValueError(f"the firm store rejects a value: {type(cause).__name__}") from None
        except ProgrammingError as error:
            if getattr(error.orig, "sqlstate", None) in _RESTORE_STATES:
                self._prepared_topics.clear()
            raise StoreUnavailableError(f"the firm store refuses a statement: {_get_reason(error)}") from None

    def _prepare_topic(self, topic: Topic, deadline: float) -> float:
        """Return the seconds spent on creating tables, which do not count toward `deadline`."""
        if topic in self._prepared_topics:
            return 0.0
        # Reading first lets a process start on a full disk, and keeps it out of the lock's queue.
        with suppress(_MissingSchemaError):
            self._check_schema(topic, "read", _get_remaining_seconds(deadline))
            return 0.0
        start_time = time.monotonic()
        self._check_schema(topic, "exclusive", max(LONG_TIMEOUT_SECONDS, deadline - start_time))
        return time.monotonic() - start_time

    def _check_schema(self, topic: Topic, lock: LockMode, timeout_seconds: float) -> None:
        def run_transaction() -> str:
            with self._database.begin_transaction(lock, timeout_seconds, _SCHEMA_LOCK_NAME) as connection:
                try:
                    store_id = prepare_topic(connection, topic, self._credentials, lock == "exclusive")
                except EmptyStoreError:
                    self._check_creation()
                    store_id = create_store(connection, topic, self._credentials) if lock == "exclusive" else None
                if store_id is None:
                    raise _MissingSchemaError  # An empty PostgreSQL database could not commit.
                return store_id

        try:
            store_id = retry_ended_session(run_transaction, timeout_seconds)
        except ProgrammingError as error:
            raise InvalidInputError(f"the role in store_url cannot use the firm store: {_get_reason(error)}") from None
        self._store_id = store_id
        _opened_urls.add(self._url)
        self._prepared_topics.add(topic)

    def _check_creation(self) -> None:
        """New tables would make the `pg_restore` fail that may be about to fill this database."""
        if self.is_shared and self._is_reader:
            raise NotFoundError("the firm store holds no table, because its database is empty; check the store URL")
        if self.is_shared and (self._url in _opened_urls or (self._data_directory and is_member(self._data_directory))):
            raise StoreUnavailableError(
                "the database of store_url is empty, but has held the firm store; restore its backup, or else delete "
                f"{SHARED_MARKER_NAME} in one node's data directory and restart that node"
            )


class RejectedValueError(InvalidInputError):
    """The database cannot hold a value of a transaction, so repeating it cannot succeed."""


def _get_reason(error: ProgrammingError) -> str:
    """A later line can quote a row."""
    return str(error.orig).partition("\n")[0]


class _MissingSchemaError(Exception):
    """A read-only transaction found that the schema needs a write."""


def _get_remaining_seconds(deadline: float) -> float:
    """A transaction with less time would fail, and close connections that work."""
    if (remaining_seconds := deadline - time.monotonic()) < 0.25:
        raise StoreUnavailableError("the firm store's earlier transactions did not end in time")
    return remaining_seconds


def _detach_stores() -> None:
    """A forked child must use neither the parent's threads nor its connections."""
    for store in _stores:
        store._start_in_process()


_opened_urls: set[str | None] = set()  # `client run` opens its store again for each round.
_stores: "weakref.WeakSet[FirmStore]" = weakref.WeakSet()
os.register_at_fork(after_in_child=_detach_stores)
