"""Decides whether the rows of a window that are farthest from every cluster form a new topic.

It runs for every window, so it is two kernels: the same steps in NumPy release the GIL hundreds of times.
"""

from typing import NamedTuple

import numpy as np
from numba import njit

from fedrouter.client.ledger.state import FIXED_POINT_SCALE
from fedrouter.numerics.arrays import Array

_SAMPLE_SIZE, _CENTER_COUNT = 384, 16
# Fixed draws keep the result independent of the thread that computes it.
_DRAWS = np.random.default_rng(0).random(_CENTER_COUNT)
_MIN_TOPIC_ROW_COUNT = 3
_BISECTION_COUNT = 20


class OutlierClusters(NamedTuple):
    centers: Array  # float32 [_CENTER_COUNT, dimension]
    row_counts: Array  # [_CENTER_COUNT]
    max_distance: float  # The largest squared distance of a row to its cluster.


def cluster_outliers(embeddings: Array, indices: Array, distances: Array) -> OutlierClusters:
    """Cluster the fixed-point `embeddings[indices]` with the largest `distances`."""
    return OutlierClusters(*_cluster_outliers(embeddings, indices, distances, _DRAWS))


@njit(cache=True, fastmath=True, forceinline=True)
def _compute_squared_distance(first: Array, first_row: int, second: Array, second_row: int) -> np.float32:
    total = np.float32(0)
    for column in range(first.shape[1]):
        difference = first[first_row, column] - second[second_row, column]
        total += difference * difference
    return total


@njit(cache=True, nogil=True)
def _cluster_outliers(embeddings: Array, indices: Array, distances: Array, draws: Array) -> tuple[Array, Array, float]:
    # Bisect for the largest distance that _SAMPLE_SIZE rows reach. Squared distances of unit vectors are 0 to 4.
    low, high = np.float32(-1), np.float32(5)
    for _ in range(_BISECTION_COUNT):
        middle, count = (low + high) / np.float32(2), np.int32(0)
        for position in range(len(distances)):
            count = np.int32(count + (distances[position] >= middle))
        low, high = (middle, high) if count >= _SAMPLE_SIZE else (low, middle)
    rows, count, max_distance = np.empty(_SAMPLE_SIZE, np.int64), np.int32(0), low
    for lower, upper in ((high, np.float32(np.inf)), (low, high)):
        for position in range(len(distances)):
            if lower <= distances[position] < upper and count < _SAMPLE_SIZE:
                rows[count], count = indices[position], np.int32(count + 1)
                max_distance = max(max_distance, distances[position])
    centers, row_counts = _fit_centers(embeddings, rows[:count], draws)
    return centers, row_counts, float(max_distance)


@njit(cache=True, fastmath=True, error_model="numpy")
def _fit_centers(embeddings: Array, rows: Array, draws: Array) -> tuple[Array, Array]:
    """Run k-means++ with the uniform variates `draws`, then one Lloyd iteration. Return centers and row counts."""
    points = np.empty((len(rows), embeddings.shape[1]), np.float32)
    for point in range(len(rows)):
        for column in range(points.shape[1]):
            points[point, column] = embeddings[rows[point], column] * np.float32(1 / FIXED_POINT_SCALE)
    # No two unit vectors are farther apart.
    labels, distances = np.zeros(len(points), np.int64), np.full(len(points), 4.0)
    for center in range(len(draws)):
        seed, remainder = 0, draws[center] * distances.sum()
        while seed < len(points) - 1 and remainder >= distances[seed]:
            seed, remainder = seed + 1, remainder - distances[seed]
        for point in range(len(points)):
            distance = _compute_squared_distance(points, point, points, seed)
            if distance < distances[point]:
                labels[point], distances[point] = center, distance
    centers, counts = _average_points(points, labels, len(draws))
    for point in range(len(points)):
        nearest_distance = np.float32(4)
        for center in range(len(centers)):
            distance = _compute_squared_distance(points, point, centers, center)
            if counts[center] and distance < nearest_distance:
                labels[point], nearest_distance = center, distance
    return _average_points(points, labels, len(draws))


@njit(cache=True, fastmath=True, error_model="numpy")
def _average_points(points: Array, labels: Array, center_count: int) -> tuple[Array, Array]:
    centers, counts = np.zeros((center_count, points.shape[1]), np.float32), np.zeros(center_count, np.int64)
    for point in range(len(points)):
        center = labels[point]
        counts[center] += 1
        share = np.float32(1 / counts[center])
        for column in range(points.shape[1]):
            centers[center, column] += (points[point, column] - centers[center, column]) * share
    return centers, counts


@njit(cache=True, nogil=True, fastmath=True, error_model="numpy")
def has_new_topic(
    seeds: Array, row_counts: Array, max_distance: float, sums: Array, masses: Array, has_room: bool
) -> bool:
    """Return whether one of the OutlierClusters would remove more inertia than the cheapest merge adds."""
    centers: Array = np.empty(sums.shape, np.float32)
    for center in range(len(centers)):
        for column in range(centers.shape[1]):
            centers[center, column] = sums[center, column] / masses[center]
    gain = 0.0
    for seed in range(len(seeds)):
        if row_counts[seed] >= _MIN_TOPIC_ROW_COUNT:
            distance = np.float32(4)
            for center in range(len(centers)):
                distance = min(distance, _compute_squared_distance(seeds, seed, centers, center))
            # The mean of any rows removes about one row's squared distance by chance.
            gain = max(gain, row_counts[seed] * float(distance) - max_distance)
    if gain == 0 or has_room:
        return gain > 0
    for first in range(len(centers)):
        for second in range(first):
            weight = 1 / masses[first] + 1 / masses[second]
            if _compute_squared_distance(centers, first, centers, second) < gain * weight:
                return True
    return False
