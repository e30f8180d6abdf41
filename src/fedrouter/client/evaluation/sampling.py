"""Samples of a log's queries, in bounded memory."""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from fedrouter.client.log_source import (
    UNKNOWN_TIMESTAMP,
    LogSource,
    list_free_periods,
    restate_list_costs,
    set_model_pool,
)
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec
from fedrouter.formats.table import TableData
from fedrouter.formats.tasks import find_task_numbers
from fedrouter.policy.decision import NO_QUALITY_LOSS_LIMIT, apply_defaults
from fedrouter.policy.table.reference import Estimates, choose_models, compute_estimates, quantize_embeddings

_CHUNK_ROW_COUNT = 512


@dataclass(frozen=True, repr=False)
class Rows:
    """n rows. `keys` is a hash of the query, so the evaluations of one query are always selected together."""

    queries: NDArray[np.int8]  # [n, dimension]; as a routing node quantizes them.
    keys: NDArray[np.uint64]
    model_indices: NDArray[np.int32]
    quality: NDArray[np.float64]
    cost: NDArray[np.float64]  # USD at the latest price.
    logged_cost: NDArray[np.float64]
    timestamps_ms: NDArray[np.int64]
    input_tokens: NDArray[np.int64]  # 0 if unknown.
    output_tokens: NDArray[np.int64]  # 0 if unknown.
    task_hashes: NDArray[np.int64]

    def __len__(self) -> int:
        return len(self.keys)

    def select(self, selection: Any) -> "Rows":
        return Rows(*(array[selection] for array in vars(self).values()))

    def compute_unit_queries(self) -> NDArray[np.float32]:
        values = self.queries.astype(np.float32)
        values /= np.sqrt(np.einsum("ij,ij->i", values, values))[:, None]
        return values

    def compute_estimates(self, table: TableData) -> Estimates:
        chunks = map(self.select, np.array_split(np.arange(len(self)), len(self) // _CHUNK_ROW_COUNT + 1))
        parts = (
            compute_estimates(
                table,
                chunk.queries,
                chunk.input_tokens,
                task_numbers=find_task_numbers(chunk.task_hashes, table.header.tasks),
            )
            for chunk in chunks
        )
        return Estimates(*map(np.concatenate, zip(*parts, strict=True)))

    def choose_models(
        self, table: TableData, estimates: Estimates, cost_weight: float, allowed_models: Collection[str] | None
    ) -> NDArray[np.int64]:
        """Return the choices [n] of a node for requests that state `cost_weight` and no `max_quality_loss`."""
        max_losses = compute_length_limits(table, self.input_tokens, cost_weight)
        return choose_models(table, estimates, cost_weight, allowed_models, max_length_loss=max_losses)


def compute_length_limits(table: TableData, input_tokens: NDArray[Any], cost_weight: float) -> NDArray[np.float64]:
    """Return each row's default `max_length_loss` [n]. `input_tokens` [n] are 0 if unknown."""
    # A text request always has a length, also if the log does not record it.
    has_length = (input_tokens > 0) | (table.header.embedder is not None)
    return np.where(has_length, apply_defaults(cost_weight, None)[2], NO_QUALITY_LOSS_LIMIT)


def _concatenate_rows(parts: Sequence[Rows]) -> Rows:
    return Rows(*map(np.concatenate, zip(*(vars(part).values() for part in parts), strict=True)))


def encode_queries(embeddings: NDArray[np.float32]) -> tuple[NDArray[np.int8], NDArray[np.uint64]]:
    """Return the quantized queries and their hashes."""
    chunks = np.array_split(embeddings, len(embeddings) // _CHUNK_ROW_COUNT + 1)
    queries = np.concatenate([quantize_embeddings(chunk) for chunk in chunks])
    return queries, np.fromiter(map(xxhash.xxh3_64_intdigest, queries), np.uint64, len(queries))


def read_rows(source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace) -> Iterator[Rows]:
    """Yield the log's rows. A row without a timestamp counts as being at the latest price.

    A cost of 0 says nothing about the price that followed a free period, so those rows are left out, as are
    those with an estimate.
    """
    set_model_pool(source, pool)
    has_ended_free_period = np.array([any(periods) and not periods[-1] for periods in map(list_free_periods, pool)])
    for batch in source.read_batches([model.name for model in pool], space):
        queries, keys = encode_queries(batch.embeddings)
        times = np.full(len(keys), UNKNOWN_TIMESTAMP) if batch.timestamps_ms is None else batch.timestamps_ms
        cost = batch.cost.copy()
        for index, model in enumerate(pool):
            if model.price_changes:
                is_dated = (batch.model_indices == index) & (times >= 0)
                change_times = [change.effective_time_ms for change in model.price_changes]
                factors = np.array(model.list_paid_factors())[np.searchsorted(change_times, times[is_dated], "right")]
                cost[is_dated] *= model.price_factor / factors
        cost = restate_list_costs(batch, cost, pool)
        columns = batch.input_tokens, batch.output_tokens, batch.task_hashes
        details = (np.zeros_like(times) if column is None else np.maximum(column, 0) for column in columns)
        rows = Rows(queries, keys, batch.model_indices, batch.quality, cost, batch.cost, times, *details)
        is_unknown = has_ended_free_period[batch.model_indices] | (batch.is_estimate is not None and batch.is_estimate)
        if (is_priced := (cost > 0) | ~is_unknown).any():
            yield rows if is_priced.all() else rows.select(is_priced)


class RowSampler:
    """Keeps the rows with the smallest keys, so the sample does not depend on the order of the log."""

    def __init__(self, max_row_count: int) -> None:
        self._max_row_count = max_row_count
        self._parts: list[Rows] = []
        self._max_key = np.uint64(2**64 - 1)

    def add_rows(self, rows: Rows) -> None:
        self._parts.append(rows.select(rows.keys <= self._max_key))
        if sum(map(len, self._parts)) > 1.5 * self._max_row_count:
            self._parts = [self.get_rows()]
            self._max_key = self._parts[0].keys[-1]

    def get_rows(self) -> Rows:
        """Return the sample in ascending order of key."""
        if not self._parts:
            raise InvalidLogError("the log has no usable row; `fedrouter client check` shows why")
        rows = _concatenate_rows(self._parts)
        return rows.select(np.argsort(rows.keys, kind="stable")[: self._max_row_count])
