"""Stream a firm's raw rows for a baseline, and assign them to clusters."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.evaluation.local_router import (
    MAX_LOCAL_CLUSTER_COUNT,
    MIN_ROWS_PER_CLUSTER,
    SAMPLE_ROWS_PER_CLUSTER,
)
from fedrouter.client.log_source import LogBatch
from fedrouter.numerics.arrays import QUERY_ZERO_POINT
from fedrouter.numerics.clustering import Clustering, compute_squared_norms, fit_clusters
from fedrouter.numerics.compilation import njit
from fedrouter.numerics.matrix_product import create_matrix_product
from fedrouter.simulation.world import World

_CHUNK_ROW_COUNT = 64
# Queries spread further than centers do; larger values are clipped.
_QUERY_RANGE_FACTOR = 1.5


def read_rows(world: World, firm_index: int) -> Iterator[LogBatch]:
    """Yield the firm's log with costs at the latest prices: baselines know the price changes, as clients do."""
    changes = [(index, model.price_changes[0]) for index, model in enumerate(world.model_specs) if model.price_changes]
    for batch in world.generate_batches(firm_index, world.row_counts[firm_index]):
        for model_index, change in changes:
            assert batch.timestamps_ms is not None
            has_old_price = (batch.model_indices == model_index) & (batch.timestamps_ms < change.effective_time_ms)
            batch = replace(batch, cost=np.where(has_old_price, change.factor * batch.cost, batch.cost))
        yield batch


def sample_embeddings(world: World, firm_index: int, count: int) -> NDArray[np.float32]:
    """Return a uniform sample of at most `count` embeddings of the firm's log."""
    row_count = world.row_counts[firm_index]
    count = min(count, row_count)
    if not world.settings.has_drift:
        # The rows are independent and identically distributed, so a prefix is a uniform sample.
        return np.concatenate([batch.embeddings for batch in world.generate_batches(firm_index, count)])
    rows, start, parts = np.arange(count) * row_count // count, 0, []
    for batch in world.generate_batches(firm_index, row_count):
        parts.append(batch.embeddings[rows[(rows >= start) & (rows < start + len(batch.cost))] - start])
        start += len(batch.cost)
    return np.concatenate(parts)


def fit_local_clusters(world: World, firm_index: int) -> Clustering:
    """Cluster a sample of the firm's log. The labels are those of the sample."""
    cluster_count = int(np.clip(world.row_counts[firm_index] // MIN_ROWS_PER_CLUSTER, 1, MAX_LOCAL_CLUSTER_COUNT))
    return fit_clusters(sample_embeddings(world, firm_index, SAMPLE_ROWS_PER_CLUSTER * cluster_count), cluster_count)


class CenterIndex:
    """Nearest-center search in int8, which is six times faster than in float32 and differs only in near ties."""

    def __init__(self, centers: NDArray[np.float32]) -> None:
        self._origin = centers.mean(axis=0)
        offsets = centers - self._origin
        center_scale = 127 / max(float(np.abs(offsets).max()), 1e-3)
        self._query_scale = np.float32(center_scale / _QUERY_RANGE_FACTOR)
        self._multiply = create_matrix_product(np.rint(offsets * center_scale).astype(np.int8))
        self._half_norms = np.rint(compute_squared_norms(offsets) * center_scale * self._query_scale / 2).astype("i4")

    def assign_clusters(self, embeddings: NDArray[np.float32]) -> NDArray[np.intp]:
        labels, queries = np.empty(len(embeddings), np.intp), np.empty(embeddings.shape, np.uint8)
        _quantize_offsets(embeddings, self._origin, self._query_scale, queries)
        for start in range(0, len(embeddings), _CHUNK_ROW_COUNT):
            chunk = slice(start, start + _CHUNK_ROW_COUNT)
            products = self._multiply(queries[chunk])
            products -= self._half_norms
            labels[chunk] = products.argmax(axis=1)
        return labels


@njit(cache=True)
def _quantize_offsets(embeddings: Any, origin: Any, scale: Any, queries: Any) -> None:
    for row in range(len(embeddings)):
        for column in range(len(origin)):
            value = np.rint((embeddings[row, column] - origin[column]) * scale)
            queries[row, column] = np.int32(min(max(value, np.float32(-127)), np.float32(127))) + QUERY_ZERO_POINT
