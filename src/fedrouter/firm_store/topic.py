"""How a module declares its part of the firm store."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Concatenate, Generic, NamedTuple, ParamSpec, TypeVar

from sqlalchemy import BigInteger, Connection, Engine, MetaData, Table, cast, extract, func, select
from sqlalchemy.dialects import postgresql, sqlite

from fedrouter.database.interface import (
    LONG_TIMEOUT_SECONDS,
    SHORT_TIMEOUT_SECONDS,
    LockMode,
    Statement,
    compute_lock_key,
)
from fedrouter.formats.federation import get_time_ms

__all__ = ["LONG_TIMEOUT_SECONDS", "SHORT_TIMEOUT_SECONDS", "Procedure", "Script", "Topic", "create_insert"]

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

# In Unix seconds. Shared rows are dated by this, so that the machines' clocks need not agree.
STORE_TIME = cast(extract("epoch", func.now()), BigInteger)
UpgradeStep = Callable[[Connection], None]

# Raise it with any change to the tables. Release 0.4 writes version 1, and version 2 has two layouts.
STORE_VERSION = 3


@dataclass(frozen=True, eq=False)
class Topic:
    """Tables that change together, under one lock. The first transaction on a topic creates those in `metadata`.

    `dependencies` are the other topics whose tables its procedures use. A store with a later `version` is refused. One
    with an earlier `version` gets the missing tables, columns and indexes, and then `upgrade_steps`. So a new column
    comes last in its table, and is nullable or has a `server_default`.
    """

    name: str
    version: int = STORE_VERSION
    dependencies: tuple["Topic", ...] = ()
    metadata: MetaData = field(default_factory=MetaData)
    upgrade_steps: list[tuple[int, UpgradeStep]] = field(default_factory=list)

    def upgrade_step(self, version: int) -> Callable[[UpgradeStep], None]:
        """Declare a change of rows, or a removal, that runs once in a store that lacks `version` of this topic."""
        return lambda step: self.upgrade_steps.append((version, step))

    def procedure(
        self, lock: LockMode, timeout_seconds: float = SHORT_TIMEOUT_SECONDS, lock_name: str = ""
    ) -> Callable[[Callable[Concatenate[Connection, Parameters], ResultT]], "Procedure[Parameters, ResultT]"]:
        """Declare a function of a connection as one transaction under `lock`, by default of this topic."""
        return lambda function: Procedure(self, function, lock, timeout_seconds, lock_name or self.name)

    def acquire_lock(self, connection: Connection) -> None:
        """Take this topic's exclusive lock in a procedure with another `lock_name`. SQLite has only one writer."""
        if connection.dialect.name == "postgresql":
            connection.execute(select(func.pg_advisory_xact_lock(cast(compute_lock_key(self.name), BigInteger))))


class Script(NamedTuple, Generic[ResultT]):
    """A procedure's statements for PostgreSQL. `read_result` gets the first value of each, as text."""

    statements: Sequence[Statement]
    read_result: Callable[[list[bytes | None]], ResultT]


@dataclass(eq=False)
class Procedure(Generic[Parameters, ResultT]):
    """What `FirmStore.run` takes. Another procedure may call it directly, with its own connection.

    A procedure that a request waits for also has `create_script`, whose statements take one round trip and need no
    result in between. If they fail, as they must on a wrong assumption, or if there are none, `function` runs.
    """

    topic: Topic
    function: Callable[Concatenate[Connection, Parameters], ResultT]
    lock: LockMode
    timeout_seconds: float
    lock_name: str
    create_script: Callable[Concatenate[Engine, Parameters], Script[ResultT] | None] | None = None

    def __call__(self, connection: Connection, /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> ResultT:
        return self.function(connection, *args, **kwargs)


def create_insert(connection: Connection, table: Table) -> postgresql.Insert | sqlite.Insert:
    """Return an INSERT that has `on_conflict_do_nothing`, `on_conflict_do_update` and `excluded`."""
    return postgresql.insert(table) if connection.dialect.name == "postgresql" else sqlite.insert(table)


def disable_compression(topic: Topic, table: Table) -> None:
    """PostgreSQL would spend most of a write of binary `content` on trying to compress it."""

    @topic.upgrade_step(2)
    def set_storage(connection: Connection) -> None:
        if connection.dialect.name == "postgresql":
            connection.exec_driver_sql(f"ALTER TABLE {table.name} ALTER COLUMN content SET STORAGE EXTERNAL")


def get_store_time_ms(connection: Connection) -> int:
    """The machines' clocks may differ, so all use the server's."""
    if connection.dialect.name == "sqlite":
        return get_time_ms()
    return int(1000 * connection.execute(select(extract("epoch", func.clock_timestamp()))).scalar_one())
