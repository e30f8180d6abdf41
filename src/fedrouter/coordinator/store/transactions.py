"""Runs the store's procedures, each in one transaction under the lock that it declares."""

import secrets
from collections.abc import Callable
from contextlib import ExitStack, nullcontext, suppress
from dataclasses import dataclass
from functools import cached_property  # noqa: TID251
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

import msgspec
from sqlalchemy import Connection, delete, func, insert, select, update
from sqlalchemy.exc import ProgrammingError

from fedrouter.coordinator.clocks import ClockOffsets
from fedrouter.coordinator.store import schema
from fedrouter.coordinator.store.state import FederationState
from fedrouter.database.interface import LONG_TIMEOUT_SECONDS as LONG_TIMEOUT_SECONDS
from fedrouter.database.interface import (
    SHORT_TIMEOUT_SECONDS,
    Database,
    LockMode,
    StoreUnavailableError,
    retry_ended_session,
)
from fedrouter.errors import FedRouterError, InvalidInputError, RetryLaterError, create_remote_error
from fedrouter.formats.federation import compute_next_identifier, get_time_ms
from fedrouter.formats.signatures import derive_public_key, get_key_chain

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

REQUEST_RETENTION_MS = 86_400_000
# Kept whatever their age, because a clock that steps forward makes all requests look old.
MIN_RETAINED_REQUEST_COUNT = 100

# The coordinator itself, or a command that runs in its directory.
LOCAL_OPERATOR = "(coordinator)"
# Between the clocks of two coordinators.
MAX_CLOCK_SKEW_MS = 1000

_SELECT_STATE = select(schema.federation.c.state)


class Transaction:
    """What a procedure works with: a connection, the signing key, the time and the federation's state.

    `operator` names the credential of an admin request, or else is LOCAL_OPERATOR.
    """

    def __init__(self, connection: Connection, private_key: str, now_ms: int) -> None:
        self.connection = connection
        self.execute = connection.execute
        self.private_key = private_key
        self.now_ms = now_ms
        self.operator = LOCAL_OPERATOR
        self.request_digest = ""
        self.clock_offsets = ClockOffsets()

    def correct_time(self, correction_ms: int) -> None:
        self.now_ms += correction_ms
        self.clock_offsets = ClockOffsets()

    @cached_property
    def state(self) -> FederationState:
        return msgspec.json.decode(self.execute(_SELECT_STATE).scalar_one(), type=FederationState)

    @property
    def is_key_superseded(self) -> bool:
        return not get_key_chain(self.private_key).startswith(self.state.key_chain)

    def is_successor(self, key_chain: bytes) -> bool:
        own_chain = get_key_chain(self.private_key)
        return key_chain != own_chain and key_chain.startswith(own_chain)

    def check_signing_key(self) -> None:
        if self.is_key_superseded:
            raise StoreUnavailableError(
                "the signing key was rotated; copy the new signing.key to this coordinator, or repeat an interrupted "
                "`rotate-key` in its directory"
            )

    def update_state(self, **fields: Any) -> None:
        """Set `fields` that no command changes. This and the methods below require the exclusive lock."""
        self.write_state(msgspec.structs.replace(self.state, **fields))

    def write_state(self, state: FederationState) -> None:
        self.state = state
        self.execute(update(schema.federation).values(state=encode_json(state)))

    def allocate_identifier(self, previous: int = 0) -> int:
        """Return a new round ID or version, above `previous`, for something that this transaction's key will sign."""
        self.check_signing_key()
        state, now_ms = self.state, self.now_ms
        start_ms = state.identifier_floor_ms or state.created_ms
        if start_ms > now_ms + MAX_CLOCK_SKEW_MS:
            # The clock was set back, so the elapsed time counts from the latest stored time that has passed.
            published_ms = schema.routing_tables.c.published_ms
            start_ms = (
                self.execute(select(func.max(published_ms)).where(published_ms <= now_ms)).scalar() or state.created_ms
            )
        identifier = max(previous + 1, compute_next_identifier(state.identifier_floor, now_ms, now_ms - start_ms))
        self.update_state(
            identifier_floor=identifier,
            identifier_floor_ms=now_ms,
            key_chain=get_key_chain(self.private_key),
            trusted_key_chain=state.get_trusted_key_chain(),
        )
        return identifier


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


def generate_revision() -> str:
    """Return a random value, because a counter could repeat after a restore."""
    return secrets.token_hex(8)


class Store:
    """A database and the federation's signing key. All methods are thread-safe."""

    def __init__(
        self, database: Database, load_private_key: Callable[[], str], clock: Callable[[], int] = get_time_ms
    ) -> None:
        self.database = database
        self._load_private_key = load_private_key
        self.private_key = load_private_key()
        self.clock = clock

    def reload_private_key(self) -> None:
        """Take up a rotated key. A missing or partly copied file, or one of another federation, changes nothing."""
        with suppress(OSError, InvalidInputError):
            private_key = self._load_private_key()
            if private_key != self.private_key and derive_public_key(private_key) == derive_public_key(
                self.private_key
            ):
                self.private_key = private_key

    def run(
        self, target: Procedure[Parameters, ResultT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> ResultT:
        """Return or raise the outcome of `target` once the database has confirmed it. An error changes nothing."""
        return retry_ended_session(lambda: self._run_transaction(target, *args, **kwargs), target.timeout_seconds)

    def _run_transaction(
        self, target: Procedure[Parameters, ResultT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> ResultT:
        with ExitStack() as stack, self.database.begin_transaction(target.lock, target.timeout_seconds) as connection:
            # A rejection commits too, without its writes: a deposed primary must not give a final answer.
            try:
                with nullcontext() if target.lock == "read" else connection.begin_nested():
                    return target(Transaction(connection, self.private_key, self.clock()), *args, **kwargs)
            except FedRouterError as error:
                rejection = error
                # A database without a schema has no barrier row for the commit to write.
                stack.enter_context(suppress(ProgrammingError))
        raise rejection

    def run_once(
        self,
        request_id: str,
        target: Procedure[[Any], Any],
        request: object,
        operator: str = LOCAL_OPERATOR,
        clock_offsets: ClockOffsets | None = None,
    ) -> bytes:
        """Return the JSON reply of an exclusive procedure, which runs only if `request_id` is new.

        A rejection is recorded too. Otherwise a copy of the request on a paused coordinator could succeed later.
        """
        requests = schema.admin_requests

        def run_or_replay(transaction: Transaction) -> str:
            transaction.operator, transaction.clock_offsets = operator, clock_offsets or ClockOffsets()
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
