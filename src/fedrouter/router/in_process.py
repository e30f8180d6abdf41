"""`Router`: a routing node inside the application's process."""

import asyncio
import contextlib
import functools
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Collection, Iterable, Sequence
from numbers import Real
from pathlib import Path
from typing import Self, TypeVar, Unpack

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from fedrouter.embedders import Embedder
from fedrouter.errors import (
    AuthenticationError,
    AuthorizationError,
    FedRouterError,
    InvalidInputError,
    RetryLaterError,
    check_type,
    convert_os_errors,
)
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.files import PathLike, create_private_directory, parse_path
from fedrouter.numerics.arrays import Array
from fedrouter.policy.decision import BatchDecision, Decision
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.feedback.group_commit import FeedbackQueue
from fedrouter.router.feedback.recorder import FeedbackLog, FeedbackOutcome
from fedrouter.router.messages import Feedback, FeedbackKeywords, FeedbackReceipt, create_feedback
from fedrouter.router.options import BatchKeywords, RouteKeywords, RouteOptions, check_text, check_texts, create_options
from fedrouter.router.queries import Outcome, Query, QueryCollector, embed_queries, get_decision
from fedrouter.router.serving.warm_up import compile_missing_kernels
from fedrouter.router.settings import (
    DEFAULT_AUDIT_RETENTION_DAYS,
    DEFAULT_EXPLORATION_RATE,
    DEFAULT_MAX_EXPLORATION_RATE,
    AuditFailurePolicy,
    NodeSettings,
    get_default_name,
    parse_stated_prices,
)
from fedrouter.router.state.counters import create_counters
from fedrouter.router.state.shared_state import SharedState
from fedrouter.router.state.sync_state import SyncState, get_sync_state
from fedrouter.router.state.table_loader import TableLoader
from fedrouter.router.state.table_sync import TableFollower
from fedrouter.router.text_records import TextRecord, embed_and_record

ResultT = TypeVar("ResultT")

_BATCH_STEP_ROW_COUNT = 2048


class _NodeMember:
    """What one process holds of a node."""

    def __init__(self, settings: NodeSettings, loader: TableLoader, counters: Array | None) -> None:
        self._pid = os.getpid()
        self.state = SharedState(settings)
        self.follower = TableFollower(settings, self.state, loader.prepare_table, loader.refresh_blend)
        counters = create_counters(1)[0] if counters is None else counters
        self.engine = DecisionEngine(settings, self.state, loader, counters)
        threading.Thread(target=self.follower.run, name="fedrouter-sync", daemon=True).start()

    def close(self) -> None:
        if os.getpid() == self._pid:
            self.follower.stop()
            self.engine.close()
            self.state.close()
            return
        # A forked child only gives up its copies of the parent's locks.
        self.engine.audit_writer.abandon_segment()
        self.follower.close_lock_files()


class Router:
    """Follows the coordinator in background threads, and decides without any network call.

    It is thread-safe and survives `fork`. All processes that use one `data_directory` form one node, with one
    version floor. The constructor waits up to `timeout_seconds` for a table, then raises RetryLaterError; with 0
    it does not wait. The other keywords match the options of `fedrouter router serve`, except three. `prices` are
    what the firm pays, as in `create_blend`. Nodes with the
    same `feedback_secret` accept feedback on each other's decisions; by default each has a random key. A server
    that reports metrics passes one row of `create_counters` as `counters`.
    """

    def __init__(
        self,
        credentials_path: PathLike | Credentials,
        data_directory: PathLike,
        *,
        store_url: str | None = None,
        timeout_seconds: float = 30.0,
        name: str | None = None,
        floor_directory: PathLike | None = None,
        allowed_models: Collection[str] | None = None,
        exploration_rate: float = DEFAULT_EXPLORATION_RATE,
        max_exploration_rate: float = DEFAULT_MAX_EXPLORATION_RATE,
        blend_path: PathLike | None = None,
        prices: Sequence[ModelSpec] = (),
        audit_size_mib: int | None = None,
        audit_retention_days: int = DEFAULT_AUDIT_RETENTION_DAYS,
        on_audit_failure: AuditFailurePolicy = "drop",
        feedback_retention_days: int | None = None,
        feedback_secret: bytes | None = None,
        counters: Array | None = None,
    ) -> None:
        check_type("timeout_seconds", timeout_seconds, Real)
        if math.isnan(timeout_seconds):
            raise InvalidInputError(f"timeout_seconds={timeout_seconds!r}, expected a number")
        with convert_os_errors():
            data_directory = create_private_directory(parse_path("data_directory", data_directory))
        source = credentials_path
        self._settings = NodeSettings(
            credentials=source if isinstance(source, Credentials) else load_credentials(source),
            credentials_path=None if isinstance(source, Credentials) else Path(source).absolute(),
            data_directory=data_directory,
            store_url=store_url,
            name=name or get_default_name(),
            floor_directory=None
            if floor_directory is None
            else parse_path("floor_directory", floor_directory).absolute(),
            allowed_models=allowed_models,
            exploration_rate=exploration_rate,
            max_exploration_rate=max_exploration_rate,
            blend_path=None if blend_path is None else parse_path("blend_path", blend_path).absolute(),
            prices=parse_stated_prices(prices),
            audit_size_mib=audit_size_mib,
            audit_retention_days=audit_retention_days,
            on_audit_failure=on_audit_failure,
            feedback_retention_days=feedback_retention_days,
            feedback_secret=feedback_secret,
        )
        self.store.check_owner()
        with convert_os_errors():
            self._loader, self._counters = TableLoader(self._settings), counters
        self._feedback_log = FeedbackLog(self._settings, self._loader)
        self._start_feedback_queue()
        self._mutex, self._collector = threading.Lock(), QueryCollector()
        self._is_closed = False
        self._member: _NodeMember | None = None
        with convert_os_errors():
            member = self._join_node()
        _routers.add(self)
        try:
            compile_missing_kernels(member.engine.table_event)
            if timeout_seconds > 0:
                _wait_for_table(member, timeout_seconds)
        except BaseException:
            self.close()
            raise

    @property
    def table(self) -> RoutingTable:
        """The table in force. Routing with it directly bypasses the node's controls and audit log."""
        with self._mutex:
            return self._get_engine().get_table()

    @property
    def embedder(self) -> Embedder | None:
        """The embedder that the table in force names, if any."""
        with self._mutex:
            engine = self._get_engine()
            engine.get_table()
            return engine.embedder

    @property
    def settings(self) -> NodeSettings:
        return self._settings

    @property
    def store(self) -> FirmStore:
        return self._settings.store

    @property
    def data_directory(self) -> Path:
        return self._settings.data_directory

    @property
    def blend_path(self) -> Path:
        """The blend file that the node watches. It need not exist."""
        return self._settings.get_blend_path()

    @property
    def allowed_models(self) -> Collection[str] | None:
        """The node's own restriction, or None if it has none."""
        return self._settings.allowed_models

    @property
    def excluded_models(self) -> frozenset[str]:
        """The pool's models that the node may not choose, as of its latest call. `get_options` may read this."""
        return self._latest_engine.excluded_models

    def set_prices(self, prices: Sequence[ModelSpec]) -> None:
        """Replace `prices` within about a second. All processes of a node must state the same."""
        self._loader.set_prices(parse_stated_prices(prices))

    def get_sync_state(self) -> SyncState:
        with self._mutex:
            return get_sync_state((self._member or self._join_node()).state)

    def route(
        self, embedding: ArrayLike, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]
    ) -> Decision:
        query = _create_vector_query(embedding, create_options(cost_weight, keywords))
        return self.flush_decision(self._decide_query(query))

    async def route_async(
        self, embedding: ArrayLike, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]
    ) -> Decision:
        """`route` for an event loop, which keeps running during the flush. Concurrent calls share the work."""
        query = _create_vector_query(embedding, create_options(cost_weight, keywords))
        # Another task could change the caller's buffer before the group is decided. That reports these errors.
        with contextlib.suppress(TypeError, ValueError, OverflowError):
            query.embedding = np.asarray(embedding, np.float32).copy()
        return await self._collector.add_query(query, self)

    def decide_queries(self, queries: Sequence[Query]) -> list[Outcome]:
        """Decide all with one table. Call `flush_decision` before acting on a result.

        Texts are embedded outside the mutex, and again if a table with another embedder has come into force meanwhile.
        """
        embedder, text_queries = None, [query for query in queries if query.text is not None]
        try:
            while True:
                with self._mutex:
                    engine = self._get_engine()
                    table = engine.get_table()
                    if not text_queries or engine.embedder is None or engine.embedder is embedder:
                        return engine.route_queries(table, queries)
                    embedder = engine.embedder
                embed_queries(embedder, text_queries)
        except FedRouterError as error:
            return [error] * len(queries)

    def flush_decision(self, decision: Decision) -> Decision:
        """Wait until the audit record is durable. Concurrent calls share a flush."""
        return self._latest_engine.flush_decision(decision)

    async def flush_decisions_async(self, decisions: Sequence[Decision]) -> None:
        """`decisions` are in the order in which they were made. They fail together."""
        await self._latest_engine.flush_decisions_async(decisions)

    def route_text(self, text: str, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]) -> Decision:
        """Route with the federation's embedder. By default, `input_tokens` is estimated from the length of `text`."""
        return self.flush_decision(self._decide_query(Query(create_options(cost_weight, keywords), check_text(text))))

    async def route_text_async(
        self, text: str, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]
    ) -> Decision:
        """`route_text` for an event loop. An embedder that is no lookup table runs in a thread."""
        query = Query(create_options(cost_weight, keywords), check_text(text))
        # A group's first call checks the table in force, and the others follow within the same iteration.
        embedder = self._latest_engine.embedder if self._collector.has_group() else self.embedder
        if embedder is None or embedder.is_inline:
            return await self._collector.add_query(query, self)
        return await self._latest_engine.flush_decision_async(await asyncio.to_thread(self._decide_query, query))

    def route_batch(
        self, embeddings: ArrayLike, cost_weight: float | None = None, *, input_tokens: ArrayLike | None = None,
        cached_tokens: ArrayLike | None = None, **keywords: Unpack[BatchKeywords],
    ) -> BatchDecision:  # fmt: skip
        options = create_options(cost_weight, keywords)
        with self._mutex:
            engine = self._get_engine()
            table = engine.get_table()
            engine.check_vector_options(options)
            embeddings = table.convert_embeddings(embeddings, axis_count=2)
            batch = _route_rows(options, input_tokens, cached_tokens, engine, table, embeddings)
        engine.flush_batch(batch)
        return batch

    def route_text_batch(
        self, texts: Iterable[str], cost_weight: float | None = None, *, input_tokens: ArrayLike | None = None,
        cached_tokens: ArrayLike | None = None, **keywords: Unpack[BatchKeywords],
    ) -> BatchDecision:  # fmt: skip
        route_rows = functools.partial(_route_rows, create_options(cost_weight, keywords), input_tokens, cached_tokens)
        batch = self._route_texts(check_texts(texts), route_rows)
        self._latest_engine.flush_batch(batch)
        return batch

    def record_feedback(
        self,
        decision_id: str | None,
        quality: float,
        cost: float,
        model: str | None = None,
        **keywords: Unpack[FeedbackKeywords],
    ) -> FeedbackReceipt:
        """Add an evaluation to the log in `data_directory/feedback`. This waits for the disk."""
        feedback = create_feedback(decision_id, quality, cost, model, keywords)
        return self._finish_feedback(self._feedback_queue.record_feedback(feedback))

    async def record_feedback_async(self, feedback: Feedback) -> FeedbackReceipt:
        """`record_feedback` for an event loop. Concurrent calls share one flush of the disk."""
        return self._finish_feedback(await self._feedback_queue.record_feedback_async(feedback))

    def close(self) -> None:
        with self._mutex:
            self._is_closed = True
            self._leave_node()
        self._feedback_queue.close()
        self.store.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _decide_query(self, query: Query) -> Decision:
        return get_decision(self.decide_queries([query])[0])

    def _route_texts(
        self,
        texts: list[str],
        route_rows: Callable[[DecisionEngine, RoutingTable, Array, list[int], list[TextRecord]], ResultT],
    ) -> ResultT:
        """Embed outside the mutex, and again if a table with another embedder has come into force meanwhile."""
        embedder, embeddings, token_counts = None, np.empty((0, 0), np.float32), list[int]()
        text_records: list[TextRecord] = []
        while True:
            with self._mutex:
                engine = self._get_engine()
                table = engine.get_table()
                if embedder is engine.get_embedder():
                    return route_rows(engine, table, embeddings, token_counts, text_records)
                embedder = engine.get_embedder()
            embeddings = np.empty((len(texts), table.embedding_space.dimension), np.float32)
            token_counts, text_records = embed_and_record(embedder, texts, embeddings)

    def _start_feedback_queue(self) -> None:
        self._feedback_queue = FeedbackQueue(self._feedback_log)
        self._feedback_finalizer = weakref.finalize(self, self._feedback_queue.close)

    def _finish_feedback(self, outcome: FeedbackOutcome) -> FeedbackReceipt:
        if isinstance(outcome, FedRouterError):
            raise outcome
        if (member := self._member) is not None:
            member.engine.note_feedback()
        return outcome

    def _get_engine(self) -> DecisionEngine:
        return (self._member or self._join_node()).engine

    def _join_node(self) -> _NodeMember:
        if self._is_closed:
            raise FedRouterError("the Router is closed", "closed")
        self._member = _NodeMember(self._settings, self._loader, self._counters)
        self._latest_engine = self._member.engine  # A decision can be flushed after `close`.
        # Also runs when the Router is collected or the interpreter exits.
        self._finalizer = weakref.finalize(self, self._member.close)
        return self._member

    def _leave_node(self) -> None:
        self._member = None
        self._finalizer()


def _create_vector_query(embedding: ArrayLike, options: RouteOptions) -> Query:
    if embedding is None:
        raise InvalidInputError("embedding is None, expected an array of numbers", "invalid_embedding")
    return Query(options, None, embedding)


def _route_rows(
    options: RouteOptions, input_tokens: ArrayLike | None, cached_tokens: ArrayLike | None, engine: DecisionEngine,
    table: RoutingTable, embeddings: Array, estimated_token_counts: list[int] | None = None,
    text_records: Sequence[TextRecord] = (),
) -> BatchDecision:  # fmt: skip
    input_tokens = estimated_token_counts if input_tokens is None else input_tokens
    *_, result = engine.route_batch(
        table, embeddings, options, input_tokens, _BATCH_STEP_ROW_COUNT, cached_tokens, text_records
    )
    assert result is not None  # The mutex keeps the table from changing.
    batch, id_parts = result
    return msgspec.structs.replace(batch, decision_ids=msgspec.json.decode(b"".join(id_parts)) or ())


def _wait_for_table(member: _NodeMember, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            member.engine.get_table()
            return
        except RetryLaterError as error:
            cause = member.follower.last_error
            if isinstance(cause, AuthenticationError | AuthorizationError):
                raise cause from None
            if time.monotonic() >= deadline:
                raise RetryLaterError(
                    f"no table within timeout_seconds={timeout_seconds}: {cause or error}", error.code
                ) from None
        time.sleep(0.01)


def _detach_routers() -> None:
    """A forked child has none of the parent's threads, so it joins the node anew on first use."""
    for router in _routers:
        router._mutex = threading.Lock()
        router._feedback_finalizer.detach()
        router._start_feedback_queue()
        router._leave_node()


_routers: "weakref.WeakSet[Router]" = weakref.WeakSet()
os.register_at_fork(after_in_child=_detach_routers)
