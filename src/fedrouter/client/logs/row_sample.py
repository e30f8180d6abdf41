"""Selects the rows of a firm's blend, in bounded memory."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedrouter.client.evaluation.sampling import encode_queries
from fedrouter.client.log_source import LogBatch
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.blend import RowDetails

BLEND_ROW_COUNT = 32768
# Rows of one period count as equally recent, so that one busy day does not fill the sample.
_PERIOD_MS = 30 * 86_400_000
# Texts wait without a vector until they are this many times the sample, or have this size. Later ones displace most.
_MAX_PENDING_FACTOR, _MAX_PENDING_SIZE, _EMBEDDED_ROW_COUNT = 8, 48 << 20, 4096


class _PendingRows(NamedTuple):
    """`columns` has the hashes of `texts`, and then the result of `_convert_columns`."""

    columns: list[Array]
    texts: pa.Array
    label_sets: list[Array]
    embed_texts: Callable[[list[str]], Array]


class RowSample:
    """Keeps equally many of each model's routed and other rows, so that a short calibration run survives.

    Within such a stratum, later periods come first, then lower hashes of the text or else of the vector. So the order
    of the log does not matter, and a dropped row is not selected after further rows either. Implements Totals.
    """

    def __init__(self, space: EmbeddingSpace, max_row_count: int = BLEND_ROW_COUNT) -> None:
        self.name, self._max_row_count, self.has_new_rows = f"blend-sample-{max_row_count}", max_row_count, False
        empty = LogBatch(np.zeros((0, space.dimension), np.float32), np.zeros(0, np.int32), np.zeros(0), np.zeros(0))
        self._parts, self._label_sets = [_convert_batch(empty)], [np.zeros((0, 2), np.uint64)]
        # By stratum, the sort key of its first dropped row. The last entry is for all further strata.
        self._limits = ~np.zeros(1, np.uint64)
        self._pending, self._pending_count, self._pending_size = list[_PendingRows](), 0, 0

    def find_candidates(self, batch: LogBatch) -> Array:
        """Return which rows the sample may keep. This needs no vector of a row that has a text."""
        if batch.text_hashes is None:
            return np.ones(len(batch.quality), np.bool_)
        strata, keys = _compute_sort_keys(batch.model_indices, _convert_details(batch), batch.text_hashes)
        return np.asarray(self._is_candidate(strata, keys) | (batch.text_hashes == 0))

    def _is_candidate(self, strata: Array, keys: Array) -> Array:
        return keys <= self._limits.take(strata, mode="clip")

    def add_batch(self, batch: LogBatch) -> None:
        self._parts.append(_convert_batch(batch))
        self._label_sets += [] if batch.label_sets is None else [batch.label_sets]
        self.has_new_rows = True
        self._limit_parts()

    def add_texts(self, batch: LogBatch, texts: pa.Array, embed_texts: Callable[[list[str]], Array]) -> None:
        """Add rows whose vectors `embed_texts` gives for their `texts`. It is the same function in each call."""
        assert batch.text_hashes is not None
        label_sets = [] if batch.label_sets is None else [batch.label_sets]
        self._pending.append(
            _PendingRows([batch.text_hashes, *_convert_columns(batch)], texts, label_sets, embed_texts)
        )
        self._pending_count, self._pending_size = self._pending_count + len(texts), self._pending_size + texts.nbytes
        self.has_new_rows = True
        if self._pending_count > _MAX_PENDING_FACTOR * self._max_row_count or self._pending_size > _MAX_PENDING_SIZE:
            self._embed_pending_rows()

    def _embed_pending_rows(self) -> None:
        """Embed the first rows of each stratum, until all others lie behind a dropped row."""
        parts, self._pending, self._pending_count, self._pending_size = self._pending, [], 0, 0
        columns = [np.concatenate(column) for column in zip(*(part.columns for part in parts), strict=True)]
        texts, label_sets = [part.texts for part in parts], [entry for part in parts for entry in part.label_sets]
        strata, keys = _compute_sort_keys(columns[1], RowDetails(*columns[5:]), columns[0])
        order, step_size = np.lexsort((keys, strata)), self._max_row_count * 9 // 8 + 1
        while len(order := order[self._is_candidate(strata[order], keys[order])]):
            first, others = np.split(_interleave_strata(strata[order]), [step_size])
            for rows in np.array_split(np.sort(order[first]), len(first) // _EMBEDDED_ROW_COUNT + 1):
                queries, vector_hashes = encode_queries(parts[0].embed_texts(_take_texts(texts, rows)))
                self._parts.append(
                    [columns[0][rows], vector_hashes, queries, *(column[rows] for column in columns[1:])]
                )
            self._label_sets += label_sets
            if len(order := order[np.sort(others)]):
                self._drop_rows()
        self._limit_parts()

    def _limit_parts(self) -> None:
        if sum(len(part[0]) for part in self._parts) > 2 * self._max_row_count:
            self._drop_rows()

    def select_rows(self) -> tuple[list[Array], Array]:
        """Return the label sets too. The columns are those of Blend, `is_listed` for the cost, and RowDetails."""
        if self._pending:
            self._embed_pending_rows()
        self._drop_rows()
        return self._parts[0][2:], self._label_sets[0]

    def _drop_rows(self) -> None:
        if len(self._parts) > 1:
            columns = [np.concatenate(column) for column in zip(*self._parts, strict=True)]
            hashes, vector_hashes, _, models, quality, costs, _, *detail_columns = columns
            strata, keys = _compute_sort_keys(models, details := RowDetails(*detail_columns), hashes)
            order = np.lexsort((costs, quality, details.times_ms, keys, strata))
            # Repeats of a query are not independent evidence.
            order = order[np.sort(np.unique((vector_hashes + strata)[order], return_index=True)[1])]
            rows, dropped = np.split(order[_interleave_strata(strata[order])], [self._max_row_count])
            self._limits = self._limits.take(
                np.arange(max(int(strata.max(initial=0)) + 2, len(self._limits))), mode="clip"
            )
            np.minimum.at(self._limits, strata[dropped], keys[dropped])
            label_sets, labels = np.concatenate(self._label_sets), (details.client_hashes, details.matter_hashes)
            is_used = np.isin(label_sets[:, 0], [hashes[rows] for hashes in labels])
            self._parts = [[column[rows] for column in columns]]
            self._label_sets = [np.unique(label_sets[is_used], axis=0)]

    def is_worth_saving(self) -> bool:
        return self.has_new_rows

    def export_arrays(self) -> dict[str, Array]:
        arrays = [self.select_rows()[1], self._limits, *self._parts[0]]
        return {str(index): array for index, array in enumerate(arrays)}

    def import_arrays(self, arrays: Mapping[str, Array]) -> None:
        """The entry "is_new" marks rows that no blend has used yet."""
        label_sets, self._limits, *columns = (array for name, array in arrays.items() if name != "is_new")
        self._parts, self._label_sets, self.has_new_rows = [columns], [label_sets], "is_new" in arrays


def _take_texts(arrays: list[pa.Array], rows: Array) -> list[str]:
    """`rows` ascend, and index the concatenation of `arrays`. A ChunkedArray would copy all its chunks first."""
    starts = np.cumsum([0, *map(len, arrays)])
    parts = zip(arrays, starts, np.split(rows, rows.searchsorted(starts[1:-1])), strict=False)
    return [text for array, start, part in parts if len(part) for text in array.take(part - start).to_pylist()]


def _interleave_strata(sorted_strata: Array) -> Array:
    """Return the index of each stratum's first row, then that of each second row, and so on."""
    return np.argsort(np.arange(len(sorted_strata)) - np.searchsorted(sorted_strata, sorted_strata), kind="stable")


def _compute_sort_keys(model_indices: Array, details: RowDetails, hashes: Array) -> tuple[Array, Array]:
    """Return each row's stratum, and its key within that stratum."""
    strata = (2 * model_indices + (details.table_versions > 0)).astype(np.uint16)
    return strata, ~np.minimum(details.times_ms // _PERIOD_MS, 0xFFFF) << 48 | hashes >> 16


def _convert_details(batch: LogBatch) -> RowDetails:
    columns = (
        batch.input_tokens, batch.timestamps_ms, batch.table_versions, batch.query_id_hashes, batch.client_hashes,
        batch.matter_hashes, batch.output_tokens, None if batch.cached_tokens is None else batch.cached_tokens + 1,
        batch.task_hashes,
    )  # fmt: skip
    zeros = np.zeros(len(batch.quality), np.uint64)
    details = RowDetails(*(zeros if column is None else np.maximum(column, 0).astype(np.uint64) for column in columns))
    # A table's version is about the time of its publication.
    return details._replace(times_ms=np.where(details.times_ms > 0, details.times_ms, details.table_versions))


def _convert_batch(batch: LogBatch) -> list[Array]:
    """Return the hash that orders a row, that of its vector, and the columns of `select_rows`."""
    queries, vector_hashes = encode_queries(batch.embeddings)
    hashes = (
        vector_hashes if batch.text_hashes is None else np.where(batch.text_hashes, batch.text_hashes, vector_hashes)
    )
    return [hashes, vector_hashes, queries, *_convert_columns(batch)]


def _convert_columns(batch: LogBatch) -> list[Array]:
    """Return the columns of `select_rows` after the queries."""
    details = _convert_details(batch)
    factors = np.zeros(len(batch.cost)) if batch.price_factors is None else batch.price_factors
    # A cost that a gateway has computed from the list prices says nothing beyond its tokens.
    costs = batch.cost * ~((details.output_tokens > 0) & (factors > 0)) / np.where(factors > 0, factors, 1)
    values = batch.quality.astype(np.float32), costs.astype(np.float32), factors > 0
    return [batch.model_indices.astype(np.uint16), *values, *details]
