"""Runs the store's procedures, each in one transaction under the lock that it declares."""

from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

import msgspec
from sqlalchemy import Connection, delete, insert, select, update

from fedrouter.coordinator.store import schema
from fedrouter.coordinator.store.database import Database, LockMode
from fedrouter.errors import FedRouterError, RetryLaterError, create_remote_error
from fedrouter.formats.admin_messages import Schedule
from fedrouter.formats.federation import (
    DEFAULT_RUBRIC,
    MIN_CELL_SIZE,
    MIN_CENTROID_SIZE,
    EmbeddingSpace,
    ModelSpec,
    compute_next_identifier,
    get_time_ms,
)

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

SHORT_TIMEOUT_SECONDS = 3.0
# For transactions that move a table, or a row for every firm.
LONG_TIMEOUT_SECONDS = 20.0
REQUEST_RETENTION_MS = 86_400_000
# Kept whatever their age, because a clock that steps forward makes all requests look old.
MIN_RETAINED_REQUEST_COUNT = 100

_SELECT_STATE = select(schema.federation.c.state)


class RestoreDetectedError(RetryLaterError):
    """The store is older than something it signed, and stays frozen until `admin recover`."""

    code = "restore_detected"

    def __init__(self, evidence: str) -> None:
        super().__init__(f"the store was restored ({evidence}); the operator must run `fedrouter admin recover`")


class FederationState(msgspec.Struct, frozen=True, kw_only=True):
    """The settings and flags of a federation.

    `member_revision` is a random value that changes with any credential. `identifier_floor` is the highest round
    ID or version known to have been issued by a lost store. Unknown proofs up to `recovered_identifier` predate
    the last recovery and raise no alarm. Tables of rounds up to `removal_round_id` may hold a removed firm's evidence.
    """

    embedding_space: EmbeddingSpace
    models: tuple[ModelSpec, ...]
    retired_models: tuple[ModelSpec, ...] = ()
    min_centroid_size: int = MIN_CENTROID_SIZE
    min_cell_size: int = MIN_CELL_SIZE
    retained_round_count: int = 3
    schedule: Schedule | None = None
    member_revision: str = ""
    restore_alarm: str | None = None
    identifier_floor: int = 0
    recovered_identifier: int = 0
    removal_round_id: int = 0
    rubric: str = DEFAULT_RUBRIC

    def check_alarm(self) -> None:
        if self.restore_alarm is not None:
            raise RestoreDetectedError(self.restore_alarm)


class Transaction:
    """What a procedure works with: a connection, the signing key, the time and the federation's state."""

    def __init__(self, connection: Connection, private_key: str, now_ms: int) -> None:
        self.connection = connection
        self.execute = connection.execute
        self.private_key = private_key
        self.now_ms = now_ms

    @cached_property
    def state(self) -> FederationState:
        return msgspec.json.decode(self.execute(_SELECT_STATE).scalar_one(), type=FederationState)

    def update_state(self, **changes: Any) -> None:
        """Requires the exclusive lock."""
        self.state = msgspec.structs.replace(self.state, **changes)
        self.execute(update(schema.federation).values(state=encode_json(self.state)))

    def allocate_identifier(self, previous: int) -> int:
        """Return the round ID or table version that follows `previous`."""
        return compute_next_identifier(max(previous, self.state.identifier_floor), self.now_ms)


@dataclass(frozen=True)
class Procedure(Generic[Parameters, ResultT]):
    """A function of a transaction. Another procedure that holds at least `lock` may call it directly."""

    function: Callable[Concatenate[Transaction, Parameters], ResultT]
    lock: LockMode
    timeout_seconds: float

    def __call__(self, transaction: Transaction, /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> ResultT:
        return self.function(transaction, *args, **kwargs)


def procedure(
    lock: LockMode, timeout_seconds: float = SHORT_TIMEOUT_SECONDS
) -> Callable[[Callable[Concatenate[Transaction, Parameters], ResultT]], Procedure[Parameters, ResultT]]:
    return lambda function: Procedure(function, lock, timeout_seconds)


def encode_json(value: object) -> str:
    return msgspec.json.encode(value).decode()


class Store:
    """A database and the federation's signing key. All methods are thread-safe."""

    def __init__(self, database: Database, private_key: str, clock: Callable[[], int] = get_time_ms) -> None:
        self.database = database
        self.private_key = private_key
        self.clock = clock

    def run(
        self, target: Procedure[Parameters, ResultT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> ResultT:
        """Return or raise the outcome of `target` once the database has confirmed it. An error changes nothing."""
        with self.database.begin_transaction(target.lock, target.timeout_seconds) as connection:
            # A rejection commits too, without its writes: a deposed primary must not give a final answer.
            try:
                with nullcontext() if target.lock == "read" else connection.begin_nested():
                    return target(Transaction(connection, self.private_key, self.clock()), *args, **kwargs)
            except FedRouterError as error:
                rejection = error
        raise rejection

    def run_once(self, request_id: str, target: Procedure[[Any], Any], request: object) -> bytes:
        """Return the JSON reply of an exclusive procedure, which runs only if `request_id` is new.

        A rejection is recorded too. Otherwise a copy of the request on a paused coordinator could succeed later.
        """
        requests = schema.admin_requests

        def run_or_replay(transaction: Transaction) -> str:
            reply = transaction.execute(select(requests.c.reply).where(requests.c.request_id == request_id)).scalar()
            if reply is None:
                try:
                    with transaction.connection.begin_nested():
                        reply = encode_json((200, "ok", target(transaction, request)))
                except RetryLaterError:
                    raise
                except FedRouterError as error:
                    reply = encode_json((error.http_status, error.code, str(error)))
                now_ms, created_ms = transaction.now_ms, requests.c.created_ms
                cutoff_ms = select(created_ms).order_by(created_ms.desc()).offset(MIN_RETAINED_REQUEST_COUNT).limit(1)
                is_expired = (created_ms < now_ms - REQUEST_RETENTION_MS) & (created_ms < cutoff_ms.scalar_subquery())
                transaction.execute(delete(requests).where(is_expired))
                transaction.execute(insert(requests).values(request_id=request_id, created_ms=now_ms, reply=reply))
            return reply

        reply = self.run(Procedure(run_or_replay, "exclusive", target.timeout_seconds))
        http_status, code, body = msgspec.json.decode(reply, type=tuple[int, str, msgspec.Raw])
        if http_status != 200:
            raise create_remote_error(http_status, code, msgspec.json.decode(body))
        return bytes(body)

    def close(self) -> None:
        self.database.close()
