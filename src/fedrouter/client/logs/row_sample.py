"""Selects the rows of a firm's blend, in bounded memory."""

from collections.abc import Mapping

import numpy as np

from fedrouter.client.evaluation.sampling import encode_queries
from fedrouter.client.log_source import LogBatch
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.blend import RowDetails

BLEND_ROW_COUNT = 32768
# Rows of one period count as equally recent, so that one busy day does not fill the sample.
_PERIOD_MS = 30 * 86_400_000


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

    def find_candidates(self, batch: LogBatch) -> Array:
        """Return which rows the sample may keep. This needs no vector of a row that has a text."""
        if batch.text_hashes is None:
            return np.ones(len(batch.quality), np.bool_)
        strata, keys = _compute_sort_keys(batch.model_indices, _convert_details(batch), batch.text_hashes)
        return np.asarray((keys <= self._limits.take(strata, mode="clip")) | (batch.text_hashes == 0))

    def add_batch(self, batch: LogBatch) -> None:
        self._parts.append(_convert_batch(batch))
        self._label_sets += [] if batch.label_sets is None else [batch.label_sets]
        self.has_new_rows = True
        if sum(len(part[0]) for part in self._parts) > 2 * self._max_row_count:
            self.select_rows()

    def select_rows(self) -> tuple[list[Array], Array]:
        """Return the label sets too. The columns are those of Blend, `is_listed` for the cost, and RowDetails."""
        if len(self._parts) > 1:
            columns = [np.concatenate(column) for column in zip(*self._parts, strict=True)]
            hashes, vector_hashes, _, models, quality, costs, _, *detail_columns = columns
            strata, keys = _compute_sort_keys(models, details := RowDetails(*detail_columns), hashes)
            order = np.lexsort((costs, quality, details.times_ms, keys, strata))
            # Repeats of a query are not independent evidence.
            order = order[np.sort(np.unique((vector_hashes + strata)[order], return_index=True)[1])]
            ranks = np.arange(len(order)) - np.searchsorted(strata[order], strata[order])
            rows, dropped = np.split(order[np.argsort(ranks, kind="stable")], [self._max_row_count])
            self._limits = self._limits.take(
                np.arange(max(int(strata.max(initial=0)) + 2, len(self._limits))), mode="clip"
            )
            np.minimum.at(self._limits, strata[dropped], keys[dropped])
            label_sets, labels = np.concatenate(self._label_sets), (details.client_hashes, details.matter_hashes)
            is_used = np.isin(label_sets[:, 0], [hashes[rows] for hashes in labels])
            self._parts = [[column[rows] for column in columns]]
            self._label_sets = [np.unique(label_sets[is_used], axis=0)]
        return self._parts[0][2:], self._label_sets[0]

    def is_worth_saving(self) -> bool:
        return self.has_new_rows

    def export_arrays(self) -> dict[str, Array]:
        arrays = [self.select_rows()[1], self._limits, *self._parts[0]]
        return {str(index): array for index, array in enumerate(arrays)}

    def import_arrays(self, arrays: Mapping[str, Array]) -> None:
        """The entry "is_new" marks rows that no blend has used yet."""
        label_sets, self._limits, *columns = (array for name, array in arrays.items() if name != "is_new")
        self._parts, self._label_sets, self.has_new_rows = [columns], [label_sets], "is_new" in arrays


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
    (queries, vector_hashes), details = encode_queries(batch.embeddings), _convert_details(batch)
    hashes = (
        vector_hashes if batch.text_hashes is None else np.where(batch.text_hashes, batch.text_hashes, vector_hashes)
    )
    factors = np.zeros(len(hashes)) if batch.price_factors is None else batch.price_factors
    # A cost that a gateway has computed from the list prices says nothing beyond its tokens.
    costs = batch.cost * ~((details.output_tokens > 0) & (factors > 0)) / np.where(factors > 0, factors, 1)
    values = batch.quality.astype(np.float32), costs.astype(np.float32), factors > 0
    return [hashes, vector_hashes, queries, batch.model_indices.astype(np.uint16), *values, *details]
