"""Makes one process's decisions: from the node's active table, under its controls, recorded and counted."""

import asyncio
import contextlib
import functools
import itertools
import logging
import operator
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedrouter.embedders import Embedder
from fedrouter.errors import EmbeddingSpaceError, FedRouterError, InvalidInputError, RetryLaterError
from fedrouter.formats.federation import get_time_ms
from fedrouter.numerics.arrays import Array
from fedrouter.policy.decision import BatchDecision, Decision
from fedrouter.policy.table.kernels import PARAMETER_DTYPE
from fedrouter.policy.table.routing_table import DecisionBuffers, RoutingTable, create_parameters, set_row_parameters
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.audit.records import DecisionRows
from fedrouter.router.audit.writer import AuditWriter
from fedrouter.router.context import MAX_CONTEXT_SIZE, pack_context, set_token_counts
from fedrouter.router.exploration import ExplorationSchedule
from fedrouter.router.feedback.decision_ids import MAX_TOKEN_ROW_COUNT, TokenEncoder
from fedrouter.router.feedback.files import has_recent_feedback
from fedrouter.router.feedback.keys import KeyProvider
from fedrouter.router.messages import PREPARED_VERSION_HEADER, TableInfo
from fedrouter.router.options import SharedOptions
from fedrouter.router.queries import Outcome, Query
from fedrouter.router.settings import NodeSettings, RateWithFeedback
from fedrouter.router.shared_store.pacing import MAX_DELAY_SECONDS, BatchPacer
from fedrouter.router.state.block_list import BlockList
from fedrouter.router.state.counters import (
    AUDIT_FAILURE_COUNT,
    PREPARED_VERSION,
    REFUSAL_END_NS,
    REQUESTED_VERSION,
    assign_model_counters,
    load_decision_counting,
)
from fedrouter.router.state.file_watcher import FileWatcher, Snapshot
from fedrouter.router.state.identity import load_identity
from fedrouter.router.state.shared_state import ACTIVE_VERSION, STORE_BATCH_RATE, SharedState
from fedrouter.router.state.table_loader import TableLoader
from fedrouter.router.text_records import TextRecord, create_text_contexts, write_text_records

_LOAD_RETRY_SECONDS = 0.25
# After a refused write. A load balancer then sends requests again, and they show whether the disk has space.
_UNREADY_NS = 5_000_000_000
_MAX_CACHED_OPTIONS_COUNT = 1024
_MAX_CACHED_OPTIONS_SIZE = 16 << 10
_get_options_key = operator.attrgetter(
    "cost_weight",
    "allowed_models",
    "min_quality",
    "max_cost",
    "max_quality_loss",
    "min_table_version",
    "embedding_space",
    "task",
)

_logger = logging.getLogger(__name__)


class _Controls(NamedTuple):
    """What the node's files say. `outdated_table` is the table in force if its blend or its key has changed."""

    blocked_models: frozenset[str]
    has_feedback: bool
    outdated_table: RoutingTable | None


class DecisionEngine:
    """Not thread-safe. Pass the other methods the table that `get_table` returned last.

    `embedder`, `token_encoder` and `excluded_models` belong to that table.
    """

    token_encoder: TokenEncoder
    _buffers: DecisionBuffers
    _embeddings: NDArray[np.float32]
    _count_decisions: Callable[[Array, int], None]

    def __init__(self, settings: NodeSettings, state: SharedState, loader: TableLoader, counters: Array) -> None:
        self._settings = settings
        self._state = state
        self._loader = loader
        self._counters = counters
        self.audit_writer = AuditWriter(settings, loader.store_blend_copy, functools.partial(_report_stall, counters))
        _report_stall(counters, False)
        self.embedder: Embedder | None = None
        self.excluded_models: frozenset[str] = frozenset()
        self.table_event = threading.Event()  # Set once a table is loaded.
        self._key_provider, self._batch_pacer = KeyProvider(settings), BatchPacer()
        self._exploration, self._is_exploring = ExplorationSchedule(settings.exploration_rate), False
        self._table: RoutingTable | None = None
        self._load_retry_time = self._feedback_time = 0.0
        self._block_list = BlockList(settings)
        self._blocked_models = frozenset[str]()
        self._watcher = FileWatcher(self._read_controls, state.get_block_changes, self._block_list.max_age_seconds)
        self._snapshot: Snapshot[_Controls] | None = None
        self._node_mask = self._retired_mask = 0
        self._is_space_ambiguous = False
        self._parameters_by_key: dict[Any, bytes] = {}
        self._parameters = np.zeros(MAX_TOKEN_ROW_COUNT, PARAMETER_DTYPE)
        self._contexts = np.empty((MAX_TOKEN_ROW_COUNT, MAX_CONTEXT_SIZE), np.uint8)
        # A memoryview is several times faster than NumPy for single rows.
        self._parameter_bytes, self._context_bytes = self._parameters.view(np.uint8).data, self._contexts.ravel().data
        self._token_counts = self._parameters["input_tokens"].data

    def get_table(self) -> RoutingTable:
        """Return the active table, or raise RetryLaterError.

        Call this after receiving a request. Then no process of the node has served a higher version before.
        A change of the blocked models gives a new object, so that callers drop the parameters that they packed.
        """
        if (snapshot := self._watcher.get_snapshot()) is not self._snapshot:
            self._apply_controls(snapshot)
        table, version = self._table, self._state.get_word(ACTIVE_VERSION)
        if table is not None and table.version >= version:
            return table
        if version == 0:
            self._loader.note_missing_table()
            raise RetryLaterError("the node has no table that it may serve yet", "no_table")
        if time.monotonic() >= self._load_retry_time:
            try:
                return self._switch_table(self._loader.load_table(version))
            except FedRouterError as error:
                _logger.error("active table cannot be loaded", extra={"table_version": version, "error": str(error)})
                self._load_retry_time = time.monotonic() + _LOAD_RETRY_SECONDS
        raise RetryLaterError(f"a file of table version={version} is damaged and not yet repaired", "no_table")

    def get_embedder(self) -> Embedder:
        if self.embedder is None:
            raise InvalidInputError("the federation names no embedder, so a request needs an embedding", "no_embedder")
        return self.embedder

    def note_feedback(self) -> None:
        """Start the default exploration at once. Other processes of the node follow at their next file check."""
        self._is_exploring, self._feedback_time = self._settings.exploration_rate > 0, time.monotonic()

    def describe_table(self) -> TableInfo:
        table = self.get_table()
        allowed_models = tuple(name for name in table.models if name not in self.excluded_models)
        return TableInfo(
            table.version, table.embedding_space, table.header.models, allowed_models, table.region_count,
            table.blend_digest, table.header.tasks,
        )  # fmt: skip

    def check_version(self, table: RoutingTable, options: SharedOptions) -> None:
        """Call this before any other check against the table, whose error would end the call of a failover client."""
        if table.version < (version := options.min_table_version or 0):
            self.request_version(table.version + 1)
            message = f"table_version={table.version} is below min_table_version={version}"
            raise RetryLaterError(message, "table_too_old")

    def request_version(self, version: int) -> None:
        """Ask the follower to activate `version` as soon as it is prepared."""
        self._counters[REQUESTED_VERSION] = max(version, self._counters[REQUESTED_VERSION])

    def get_reply_headers(self, table_version: int) -> bytes:
        """Return the header line that announces a later table than that of a reply, or nothing."""
        version = self._counters.data[PREPARED_VERSION]
        return b"%b: %d\r\n" % (PREPARED_VERSION_HEADER, version) if version > table_version else b""

    def check_vector_options(self, options: SharedOptions) -> None:
        """Call this for a request with vectors that the caller has computed."""
        if self._is_space_ambiguous and options.embedding_space is None:
            raise EmbeddingSpaceError(
                "the federation has changed to another embedding space of the same dimension, so a request with "
                "vectors must state their embedding_space"
            )

    def pack_options(self, table: RoutingTable, options: SharedOptions) -> tuple[bytes, bytes]:
        """Check `options` against `table`. Return a PARAMETER_DTYPE record without token counts, and the context."""
        if (parameters := self._parameters_by_key.get(key := _get_options_key(options))) is None:
            parameters = self._convert_options(table, options).tobytes()
            if len(self._parameters_by_key) >= _MAX_CACHED_OPTIONS_COUNT:
                self._parameters_by_key.clear()
            if len(repr(key)) <= _MAX_CACHED_OPTIONS_SIZE:
                self._parameters_by_key[key] = parameters
        if options.client or options.matter:
            self.audit_writer.note_labels(options.client, options.matter)
        return parameters, pack_context(options.client, options.matter, options.explore, getattr(options, "reasons", 0))

    def decide_rows(
        self, table: RoutingTable, embeddings: NDArray[np.float32], parameters: Array, contexts: Array, row_count: int
    ) -> DecisionRows:
        """Decide, record and count the first `row_count` rows, at most MAX_TOKEN_ROW_COUNT.

        All arrays are C-contiguous. The result is valid until the next call, and its first `row_count` rows are filled.
        Call `flush_records` before replying.
        """
        buffers = self._buffers
        if self._is_exploring:
            self._exploration.mark_rows(parameters, contexts, self.audit_writer.next_sequence, row_count)
        table.decide_into(embeddings, parameters, row_count, buffers)
        return self._record_decisions(table, parameters, contexts, buffers.decisions, buffers.queries, row_count)

    def route_queries(self, table: RoutingTable, queries: Sequence[Query]) -> list[Outcome]:
        """A query with a text must have been embedded by `embedder`. Call `flush_decision` before replying."""
        if len(queries) > MAX_TOKEN_ROW_COUNT:
            starts = range(0, len(queries), MAX_TOKEN_ROW_COUNT)
            groups = (self.route_queries(table, queries[start : start + MAX_TOKEN_ROW_COUNT]) for start in starts)
            return list(itertools.chain.from_iterable(groups))
        errors: dict[int, FedRouterError] = {}
        records_by_row, row_count = {}, 0
        for index, query in enumerate(queries):
            try:
                self._write_query(table, query, row_count)
            except FedRouterError as error:
                errors[index] = error
                continue
            if query.text_record is not None:
                records_by_row[row_count] = query.text_record
            row_count += 1
        if records_by_row:
            write_text_records(self._contexts, list(records_by_row), list(records_by_row.values()))
        outcomes = self._decide_queries(table, row_count) if row_count else []
        for index, query_error in errors.items():
            outcomes.insert(index, query_error)
        return outcomes

    def route_batch(
        self, table: RoutingTable, embeddings: NDArray[np.float32], options: SharedOptions,
        input_tokens: ArrayLike | None, step_row_count: int, cached_tokens: ArrayLike | None = None,
        text_records: Sequence[TextRecord] = (),
    ) -> Iterator[tuple[BatchDecision, list[bytes | memoryview]] | None]:  # fmt: skip
        """Route the rows of one request in steps, between which the caller may use the engine.

        Yield None after each step, and finally the result and the parts of its `decision_ids` as JSON. Nothing is
        recorded if one row is invalid, which fails the batch, or if `get_table` returns another table meanwhile, which
        ends the steps without a result. Call `flush_batch` before replying.
        """
        (content, context), row_count = self.pack_options(table, options), len(embeddings)
        parameters = np.frombuffer(bytearray(content) * row_count, PARAMETER_DTYPE)
        parameters = set_row_parameters(parameters, row_count, input_tokens, cached_tokens=cached_tokens)
        contexts = create_text_contexts(context, text_records) if text_records else _convert_context(context)
        queries, inverse_norms, features, decisions = table.allocate_buffers(row_count)
        if self._is_exploring:
            self._exploration.mark_rows(parameters, contexts, self.audit_writer.next_sequence, row_count)
        for start in range(0, row_count, step_row_count):
            step = slice(start, start + step_row_count)
            buffers = DecisionBuffers(queries[step], inverse_norms, features, decisions[step])
            table.decide(embeddings[step], parameters[step], buffers)
            yield None
            if table is not self._table:
                return
        batch = table.create_batch_decision(decisions)
        if not row_count:
            yield batch, [b"[]"]
            return
        self._read_batch_rate()
        rows, id_parts = self._record_decisions(table, parameters, contexts, decisions, queries, row_count), []
        for part in self.token_encoder.encode_ids(rows):
            id_parts.append(part)
            yield None
        first_decision_id = f"{self.audit_writer.stream_id}-{rows.first_sequence}"
        yield msgspec.structs.replace(batch, first_decision_id=first_decision_id), id_parts

    def flush_records(self, first_sequence: int, row_count: int) -> None:
        """Wait until the audit records of one call are durable. This is thread-safe."""
        self._run_audit_step(lambda: self.audit_writer.log.flush_records(first_sequence), row_count)

    def flush_decision(self, decision: Decision) -> Decision:
        self.flush_records(_get_sequence(decision), 1)
        return decision

    def flush_batch(self, batch: BatchDecision) -> None:
        if batch.first_decision_id:
            self.flush_records(parse_decision_id(batch.first_decision_id)[1], len(batch.models))
            with contextlib.suppress(ValueError):  # Another thread has closed the node's state.
                self._batch_pacer.wait_for_rows(len(batch.models), self._read_batch_rate)

    async def flush_decision_async(self, decision: Decision) -> Decision:
        await self.audit_writer.log.wait_until_finished(sequence := _get_sequence(decision))
        self.flush_records(sequence, 1)
        return decision

    async def flush_decisions_async(self, decisions: Sequence[Decision]) -> None:
        await self.audit_writer.log.wait_until_finished(_get_sequence(decisions[-1]))
        # A failure or a refusal of a later record also covers the first.
        self.flush_records(_get_sequence(decisions[0]), len(decisions))

    async def flush_batch_async(self, batch: BatchDecision) -> None:
        if batch.first_decision_id:
            await self.audit_writer.log.wait_until_finished(sequence := parse_decision_id(batch.first_decision_id)[1])
            self.flush_records(sequence, len(batch.models))
            if delay_seconds := self._batch_pacer.reserve_rows(len(batch.models)):
                await asyncio.sleep(min(delay_seconds, MAX_DELAY_SECONDS))

    def check_batch_backlog(self) -> None:
        """A server calls this before a batch. A thread's batch waits in `flush_batch` instead."""
        self._read_batch_rate()
        if self._batch_pacer.is_behind():
            raise RetryLaterError("the firm store has yet to take the audit records of earlier batches", "overloaded")

    def _read_batch_rate(self) -> None:
        if self._settings.store.is_shared:
            self._batch_pacer.set_rate(self._state.get_word(STORE_BATCH_RATE))

    def close(self) -> None:
        self.audit_writer.close()
        self._key_provider.close()
        self._watcher.close()

    def _write_query(self, table: RoutingTable, query: Query, row: int) -> None:
        if query.text is not None:
            self.get_embedder()
        elif query.embedding is not None and not callable(query.options):
            self.check_vector_options(query.options)
        if (embedding := query.embedding) is not None and query.text is None:
            embedding = table.convert_embeddings(embedding, axis_count=1)
        self._embeddings[row] = 0 if embedding is None else embedding
        options = query.options(table) if callable(query.options) else query.options
        parameters, context = self.pack_options(table, options)
        offset = row * len(parameters)
        self._parameter_bytes[offset : offset + len(parameters)] = set_token_counts(parameters, options)
        self._context_bytes[row * MAX_CONTEXT_SIZE : row * MAX_CONTEXT_SIZE + len(context)] = context
        if options.input_tokens is None:
            self._token_counts[row] = query.estimated_tokens
        if query.embedding is None:
            self._parameters["ignores_embedding"][row] = 1

    def _decide_queries(self, table: RoutingTable, row_count: int) -> list[Outcome]:
        try:
            rows = self.decide_rows(table, self._embeddings, self._parameters, self._contexts, row_count)
        except FedRouterError as error:
            return [error] * row_count
        decision_ids = self.token_encoder.list_ids(rows, row_count)
        return list(map(table.create_outcome, rows.decisions[:row_count].tolist(), decision_ids))

    def _run_audit_step(self, step: Callable[[], bool], row_count: int) -> None:
        """`step` returns False for a failed write, to which `on_audit_failure` applies. A stalled disk raises."""
        try:
            if step():
                return
        except RetryLaterError:
            self._counters[AUDIT_FAILURE_COUNT] += row_count
            raise
        self._counters[AUDIT_FAILURE_COUNT] += row_count
        if self._settings.on_audit_failure == "block":
            self._counters[REFUSAL_END_NS] = time.monotonic_ns() + _UNREADY_NS
            raise RetryLaterError("the audit log cannot be written, and on_audit_failure=block", "audit_failed")

    def _read_controls(self) -> _Controls:
        """This runs in the watcher's thread."""
        table = self._table
        if table is not None and not (self._loader.has_new_blend(table.version) or self._key_provider.has_new_key()):
            table = None
        return _Controls(self._block_list.read_models(), has_recent_feedback(self._settings.data_directory), table)

    def _apply_controls(self, snapshot: Snapshot[_Controls]) -> None:
        if isinstance(controls := snapshot.value, Exception):
            raise controls.with_traceback(None)
        rate, has_feedback = self._settings.exploration_rate, self._feedback_time >= snapshot.start_time
        self._is_exploring = rate > 0 and (
            has_feedback or controls.has_feedback or not isinstance(rate, RateWithFeedback)
        )
        if (table := self._table) is not None and (
            controls.blocked_models != self._blocked_models
            or controls.outdated_table is table
            or self._state.get_retired_mask(table.version) != self._retired_mask
        ):
            self._table = None
        self._snapshot, self._blocked_models = snapshot, controls.blocked_models

    def _convert_options(self, table: RoutingTable, options: SharedOptions) -> Array:
        self.check_version(table, options)
        *limits, allowed_mask, _ = table.parse_parameters(
            options.cost_weight, options.min_quality, options.max_cost, options.allowed_models, False,
            options.max_quality_loss,
        )  # fmt: skip
        if options.embedding_space not in (None, table.embedding_space.name):
            raise EmbeddingSpaceError(f"embedding_space differs from the table's {table.embedding_space.name!r}")
        return create_parameters(*limits, allowed_mask & self._node_mask, False, table.get_task_number(options.task))

    def _switch_table(self, table: RoutingTable) -> RoutingTable:
        self.embedder = self._loader.embedders.get_embedder(table.header)
        self.token_encoder = TokenEncoder(self._key_provider.provide_key(), self.audit_writer.stream_id, table)
        self._parameters_by_key = {}
        self._node_mask = table.get_allowed_mask(self._settings.allowed_models)
        self._retired_mask = self._state.get_retired_mask(table.version)
        self._node_mask &= ~(table.get_allowed_mask(self._blocked_models) | self._retired_mask)
        self.excluded_models = frozenset(
            name for index, name in enumerate(table.models) if not self._node_mask >> index & 1
        )
        identity = load_identity(self._settings.data_directory)
        # A coordinator on a restored store may not name every space that this node has served.
        spaces = table.header.earlier_embedding_spaces + (identity.embedding_spaces if identity else ())
        self._is_space_ambiguous = table.embedding_space.is_ambiguous(spaces)
        model_indices = assign_model_counters(self._counters, table.models)
        self._count_decisions = functools.partial(load_decision_counting(), self._counters, model_indices)
        self._buffers = table.allocate_buffers(MAX_TOKEN_ROW_COUNT)
        self._embeddings = np.empty(self._buffers.queries.shape, np.float32)
        unknown_models = sorted(set(self._settings.allowed_models or ()) - set(table.models))
        if unknown_models:
            _logger.warning("allowed models are not in the table's pool", extra={"models": unknown_models})
        self._table = table
        self.table_event.set()
        return table

    def _record_decisions(
        self, table: RoutingTable, parameters: Array, contexts: Array, decisions: Array, queries: Array, row_count: int
    ) -> DecisionRows:
        rows = DecisionRows(self.audit_writer.next_sequence, get_time_ms(), parameters, contexts, decisions, queries)
        self._run_audit_step(lambda: self.audit_writer.append_records(table, rows, row_count), row_count)
        self._count_decisions(decisions, row_count)
        return rows


def _get_sequence(decision: Decision) -> int:
    """`parse_decision_id` would check the whole token, which takes longer than a decision."""
    decision_id = decision.decision_id or ""
    return int(decision_id[decision_id.index("-") + 1 : decision_id.index(".")])


def _report_stall(counters: Array, is_stalled: bool) -> None:
    counters[REFUSAL_END_NS] = np.iinfo(np.int64).max if is_stalled else 0


@functools.lru_cache(1024)
def _convert_context(context: bytes) -> Array:
    return np.frombuffer(context, np.uint8)[None]
