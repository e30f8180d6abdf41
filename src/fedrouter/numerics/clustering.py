"""Weighted k-means, shared by the client, the table builder and the baseline routers.

Work is split into chunks of a fixed size, so the result does not depend on the number of threads.
"""

from collections.abc import Callable
from concurrent.futures import Executor
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

ResultT = TypeVar("ResultT")

# The scores of one chunk fit in a 2 MiB cache.
_CHUNK_SCORE_COUNT = 1 << 19
TASK_ROW_COUNT, _MAX_SERIAL_ROW_COUNT = 4096, 32768
# Reading a point from memory takes as long as its products with this many centers.
_READ_COST = 64
# Each seeding step adds this fraction of the centers chosen so far.
_SEEDING_GROWTH = 0.3


class Clustering(NamedTuple):
    """`centers` [k, dimension] are the weighted means of the points with each of the `labels` [n]."""

    centers: NDArray[np.float32]
    labels: NDArray[np.intp]


def run_on_chunks(
    function: Callable[[slice], ResultT], row_count: int, executor: Executor | None, chunk_size: int = TASK_ROW_COUNT
) -> list[ResultT]:
    """Call `function` on consecutive slices of `row_count` rows, in parallel if there is an executor."""
    chunks = [slice(start, min(start + chunk_size, row_count)) for start in range(0, row_count, chunk_size)]
    return list((executor.map if executor and len(chunks) > 1 else map)(function, chunks))


def compute_squared_norms(points: NDArray[Any], executor: Executor | None = None) -> NDArray[Any]:
    if executor is None or len(points) <= TASK_ROW_COUNT:
        return np.asarray(np.einsum("ij,ij->i", points, points))
    return np.concatenate(run_on_chunks(lambda rows: compute_squared_norms(points[rows]), len(points), executor))


def find_nearest_centers(
    points: NDArray[np.float32], centers: NDArray[np.float32], executor: Executor | None = None
) -> tuple[NDArray[np.intp], NDArray[np.float32]]:
    """Return each point's nearest center (Euclidean, ties to the lowest index) and the squared distance to it."""
    labels, partial_distances = _search_centers(points, centers, executor)
    return labels, np.maximum(compute_squared_norms(points) + partial_distances, 0)


def assign_clusters(
    points: NDArray[np.float32], centers: NDArray[np.float32], executor: Executor | None = None
) -> NDArray[np.intp]:
    """Return the index of each point's nearest center."""
    return _search_centers(points, centers, executor)[0]


def _search_centers(
    points: NDArray[np.float32], centers: NDArray[np.float32], executor: Executor | None
) -> tuple[NDArray[np.intp], NDArray[np.float32]]:
    """Return each point's nearest center, and the squared distance to it minus the point's squared norm."""
    labels, distances = np.empty(len(points), np.intp), np.empty(len(points), np.float32)
    squared_norms, scaled_centers = compute_squared_norms(centers), np.ascontiguousarray(-2 * centers.T)
    chunk_row_count, task_row_count = min(max(_CHUNK_SCORE_COUNT // len(centers), 256), TASK_ROW_COUNT), TASK_ROW_COUNT
    if executor:
        # Each call gives up the GIL, and getting it back takes longer than the cache misses of a large chunk.
        chunk_row_count = task_row_count = max(2 * _CHUNK_SCORE_COUNT // (len(centers) + _READ_COST), 2048)

    def assign_rows(rows: slice) -> None:
        for start in range(rows.start, rows.stop, chunk_row_count):
            chunk = slice(start, min(start + chunk_row_count, rows.stop))
            scores = points[chunk] @ scaled_centers
            scores += squared_norms
            labels[chunk] = scores.argmin(axis=1)
            distances[chunk] = scores[np.arange(len(scores)), labels[chunk]]

    run_on_chunks(assign_rows, len(points), executor, task_row_count)
    return labels, distances


def create_membership_matrix(labels: NDArray[Any], label_count: int, weights: NDArray[Any] | None = None) -> Any:
    """Return the sparse [label_count, n] matrix whose product with [n, ...] values gives weighted sums per label."""
    entries = np.ones(len(labels), np.float32) if weights is None else weights
    return sparse.csc_array((entries, labels, np.arange(len(labels) + 1)), shape=(label_count, len(labels)))


def compute_cluster_means(
    points: NDArray[np.float32], labels: NDArray[np.intp], weights: NDArray[Any], executor: Executor | None = None
) -> Clustering:
    """Return the weighted mean of each nonempty cluster, with `labels` renumbered in order. `weights` are positive."""
    totals = np.bincount(labels, weights)
    is_used = totals > 0
    new_labels = (np.cumsum(is_used) - 1)[labels]
    shares = (weights / totals[labels]).astype(np.float32)
    membership = create_membership_matrix(new_labels, int(is_used.sum()), shares)
    if executor is None or len(points) <= _MAX_SERIAL_ROW_COUNT:
        return Clustering(membership @ points, new_labels)
    # Each mean still adds its points in their order.
    membership, chunk_size = membership.tocsr(), 1 + membership.shape[0] * TASK_ROW_COUNT * 2 // len(points)
    parts = run_on_chunks(lambda rows: membership[rows] @ points, membership.shape[0], executor, chunk_size)
    return Clustering(np.concatenate(parts), new_labels)


def center_clusters(values: NDArray[Any], labels: NDArray[np.intp], weights: NDArray[Any]) -> NDArray[Any]:
    """Return `values` [n, F] less the weighted mean of each row's cluster."""
    means, new_labels = compute_cluster_means(values, labels, weights)
    return np.asarray(values - means[new_labels])


def fit_clusters(
    points: NDArray[np.float32],
    cluster_count: int,
    weights: NDArray[Any] | None = None,
    *,
    initial_centers: NDArray[np.float32] | None = None,
    seeding_weights: NDArray[Any] | None = None,
    iteration_count: int = 10,
    seed: int = 0,
    executor: Executor | None = None,
) -> Clustering:
    """Cluster `points` [n, dimension] with positive `weights` [n] into at most `cluster_count` nonempty clusters.

    `initial_centers` are a warm start; k-means++ adds centers up to `cluster_count`, by `seeding_weights` if given.
    """
    weights = np.ones(len(points)) if weights is None else np.asarray(weights, np.float64)
    seeding_weights = weights if seeding_weights is None else seeding_weights
    labels = _seed_labels(
        points, cluster_count, seeding_weights, initial_centers, np.random.default_rng(seed), executor
    )
    clustering = compute_cluster_means(points, labels, weights, executor)
    for _ in range(iteration_count - 1):
        labels = assign_clusters(points, clustering.centers, executor)
        if np.array_equal(labels, clustering.labels):
            break
        clustering = compute_cluster_means(points, labels, weights, executor)
    return clustering


def _seed_labels(
    points: NDArray[np.float32],
    cluster_count: int,
    weights: NDArray[np.float64],
    initial_centers: NDArray[np.float32] | None,
    rng: np.random.Generator,
    executor: Executor | None,
) -> NDArray[np.intp]:
    """Run k-means++ in growing batches, which costs about as much as one assignment, and return the labels."""
    if initial_centers is None or len(initial_centers) == 0:
        initial_centers = points[rng.choice(len(points), 1, p=weights / weights.sum())]
    labels, distances = _search_centers(points, initial_centers, executor)
    center_count, squared_norms = len(initial_centers), compute_squared_norms(points, executor)
    while center_count < cluster_count:
        potentials = weights * np.maximum(squared_norms + distances, 0)
        batch_size = min(
            1 + int(_SEEDING_GROWTH * center_count), cluster_count - center_count, int(np.count_nonzero(potentials))
        )
        if batch_size == 0:
            break
        # The largest ratios to exponential variates are a weighted sample without replacement.
        indices = np.argpartition(-potentials / rng.standard_exponential(len(points)), batch_size - 1)[:batch_size]
        new_labels, new_distances = _search_centers(points, points[np.sort(indices)], executor)
        labels = np.where(new_distances < distances, center_count + new_labels, labels)
        distances = np.minimum(distances, new_distances)
        center_count += batch_size
    return labels
