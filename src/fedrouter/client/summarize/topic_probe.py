"""Decides whether the rows of a window that are farthest from every cluster form a new topic."""

from typing import NamedTuple

import numpy as np

from fedrouter.client.ledger.state import FIXED_POINT_SCALE
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import find_nearest_centers, fit_clusters

_SAMPLE_SIZE, _CENTER_COUNT = 384, 16
_MIN_TOPIC_ROW_COUNT, _ROWS_PER_CENTER = 3, 8


class OutlierClusters(NamedTuple):
    centers: Array  # float32 [k, dimension]
    row_counts: Array  # [k]
    max_distance: float  # The largest squared distance of a row to its cluster.

    def compute_gain(self, centers: Array) -> float:
        """Return the most inertia that adding one of these clusters to `centers` would remove, or 0."""
        distances = find_nearest_centers(self.centers, centers)[1]
        # The mean of any rows removes about one row's squared distance by chance.
        gains = self.row_counts * distances - self.max_distance
        return float(gains[self.row_counts >= _MIN_TOPIC_ROW_COUNT].max(initial=0))


def select_points(embeddings: Array, indices: Array, priorities: Array, max_count: int) -> Array:
    """Return the unit vectors of the fixed-point `embeddings[indices]` with the highest `priorities`, in log order."""
    count = min(max_count, len(indices))
    sample = indices[np.sort(np.argpartition(-priorities, count - 1)[:count])]
    return np.asarray(embeddings[sample] * np.float32(1 / FIXED_POINT_SCALE))


def cluster_outliers(embeddings: Array, indices: Array, distances: Array) -> OutlierClusters:
    """Cluster the fixed-point `embeddings[indices]` with the largest `distances`."""
    points = select_points(embeddings, indices, distances, _SAMPLE_SIZE)
    centers, labels = fit_clusters(points, min(_CENTER_COUNT, 1 + len(points) // _ROWS_PER_CENTER), iteration_count=2)
    return OutlierClusters(centers, np.bincount(labels), float(distances.max()))
