"""Makes one process's decisions: from the node's active table, under its controls, recorded and counted."""

import functools
import logging
import time
from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, RetryLaterError
from fedrouter.numerics.arrays import Array
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT, BatchDecision, Decision
from fedrouter.policy.table.routing_table import DecisionBuffers, RoutingTable, create_parameters
from fedrouter.router.audit.writer import AuditWriter
from fedrouter.router.exploration import ExplorationSchedule
from fedrouter.router.messages import TableInfo
from fedrouter.router.options import RouteOptions
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.block_list import BlockList
from fedrouter.router.state.counters import AUDIT_FAILURE_COUNT, assign_model_counters, load_decision_counting
from fedrouter.router.state.shared_state import ACTIVE_VERSION, SharedState
from fedrouter.router.state.table_loader import TableLoader

_INITIAL_BUFFER_ROW_COUNT = 128
_LOAD_RETRY_SECONDS = 0.25

_logger = logging.getLogger(__name__)


class DecisionEngine:
    """Not thread-safe. Pass the other methods the table that `get_table` returned last."""

    _buffers: DecisionBuffers
    _count_decisions: Callable[[Array, int], None]

    def __init__(self, settings: NodeSettings, state: SharedState, loader: TableLoader, counters: Array) -> None:
        self._settings = settings
        self._state = state
        self._loader = loader
        self._counters = counters
        self.audit_writer = AuditWriter(settings)
        self._exploration = ExplorationSchedule(settings.exploration_rate) if settings.exploration_rate else None
        self._table: RoutingTable | None = None
        self._load_retry_time = 0.0
        self._block_list = BlockList(settings)
        self._blocked_models: frozenset[str] | None = None
        self._node_mask = 0

    def get_table(self) -> RoutingTable:
        """Return the active table, or raise RetryLaterError.

        Call this after receiving a request. Then no process of the node has served a higher version before.
        A change of the blocked models gives a new object, so that callers drop the parameters that they packed.
        """
        table, version = self._table, self._state.get_word(ACTIVE_VERSION)
        blocked_models = self._block_list.get_models()
        if table is not None and table.version >= version and blocked_models is self._blocked_models:
            return table
        if version == 0:
            raise RetryLaterError("the node has no table that it may serve yet", "no_table")
        if time.monotonic() >= self._load_retry_time:
            try:
                return self._switch_table(self._loader.load_table(version), blocked_models)
            except InvalidInputError as error:
                _logger.error("active table cannot be loaded", extra={"table_version": version, "error": str(error)})
                self._load_retry_time = time.monotonic() + _LOAD_RETRY_SECONDS
        raise RetryLaterError(f"the file of table version={version} is damaged and not yet repaired", "no_table")

    def describe_table(self) -> TableInfo:
        table = self.get_table()
        allowed_models = tuple(name for index, name in enumerate(table.models) if self._node_mask >> index & 1)
        return TableInfo(
            table.version, table.embedding_space, table.header.models, allowed_models, table.region_count,
            table.blend_digest,
        )  # fmt: skip

    def pack_parameters(self, table: RoutingTable, options: RouteOptions) -> bytes:
        """Check `options` against `table`, and return one PARAMETER_DTYPE record."""
        return self._convert_options(table, options).tobytes()

    def decide_rows(
        self, table: RoutingTable, embeddings: NDArray[np.float32], parameters: Array, row_count: int
    ) -> tuple[Array, int]:
        """Decide, record and count the first `row_count` rows, each with its own PARAMETER_DTYPE record.

        Both arrays are C-contiguous. Return DECISION_DTYPE records, valid until the next call, of which the first
        `row_count` are filled, and the sequence number of the first.
        """
        buffers = self._buffers
        if row_count > len(buffers.decisions):
            buffers = self._buffers = table.allocate_buffers(row_count)
        if self._exploration is not None:
            parameters = self._exploration.mark_rows(parameters, row_count)
        table.decide_into(embeddings, parameters, row_count, buffers)
        return buffers.decisions, self._record_decisions(
            table, parameters, buffers.decisions, buffers.queries, row_count
        )

    def route_query(self, table: RoutingTable, embedding: NDArray[np.float32], options: RouteOptions) -> Decision:
        decisions, sequence = self.decide_rows(table, embedding[None], self._convert_options(table, options), 1)
        return table.create_decision(decisions, f"{self.audit_writer.stream_id}-{sequence}")

    def route_batch(self, table: RoutingTable, embeddings: NDArray[np.float32], options: RouteOptions) -> BatchDecision:
        """Route the rows of one request. One invalid row fails the batch, and then nothing is recorded."""
        parameters = self._convert_options(table, options)
        if self._exploration is not None:
            parameters = self._exploration.mark_rows(parameters, len(embeddings))
        queries, decisions = table.decide(embeddings, parameters)
        batch = table.create_batch_decision(decisions)
        if not batch.models:
            return batch
        first_sequence = self._record_decisions(table, parameters, decisions, queries, len(decisions))
        return msgspec.structs.replace(batch, first_decision_id=f"{self.audit_writer.stream_id}-{first_sequence}")

    def _convert_options(self, table: RoutingTable, options: RouteOptions) -> Array:
        cost_weight = DEFAULT_COST_WEIGHT if options.cost_weight is None else options.cost_weight
        cost_weight, min_quality, max_cost, allowed_mask, _ = table.parse_parameters(
            cost_weight, options.min_quality, options.max_cost, options.allowed_models, explore=False
        )
        if options.embedding_space not in (None, table.embedding_space.name):
            raise EmbeddingSpaceError(f"embedding_space differs from the table's {table.embedding_space.name!r}")
        if table.version < (options.min_table_version or 0):
            raise RetryLaterError(
                f"table_version={table.version} is below min_table_version={options.min_table_version}",
                "table_too_old",
            )
        return create_parameters(cost_weight, min_quality, max_cost, allowed_mask & self._node_mask, False)

    def _switch_table(self, table: RoutingTable, blocked_models: frozenset[str]) -> RoutingTable:
        self._node_mask = table.get_allowed_mask(self._settings.allowed_models)
        self._node_mask &= ~table.get_allowed_mask(blocked_models)
        self._blocked_models = blocked_models
        model_indices = assign_model_counters(self._counters, table.models)
        self._count_decisions = functools.partial(load_decision_counting(), self._counters, model_indices)
        self._buffers = table.allocate_buffers(_INITIAL_BUFFER_ROW_COUNT)
        unknown_models = sorted(set(self._settings.allowed_models or ()) - set(table.models))
        if unknown_models:
            _logger.warning("allowed models are not in the table's pool", extra={"models": unknown_models})
        self._table = table
        return table

    def _record_decisions(
        self, table: RoutingTable, parameters: Array, decisions: Array, queries: Array, row_count: int
    ) -> int:
        """Return the sequence number of the first decision."""
        first_sequence = self.audit_writer.next_sequence
        if not self.audit_writer.append_records(table, parameters, decisions, queries, row_count):
            self._counters[AUDIT_FAILURE_COUNT] += row_count
            if self._settings.on_audit_failure == "block":
                raise RetryLaterError("the audit log cannot be written, and on_audit_failure=block", "audit_failed")
        self._count_decisions(decisions, row_count)
        return first_sequence
