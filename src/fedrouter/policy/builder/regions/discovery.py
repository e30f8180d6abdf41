"""Small topics that k-means missed: groups of centroids from several firms, near each other and far from all regions.

k-means++ seeds by distance alone, so it spends its seeds on single outliers as readily as on such groups.
"""

from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.settings import PolicySettings

_CHUNK_ROW_COUNT = 256


def find_missed_centers(
    points: NDArray[np.float32],
    distances: NDArray[np.float32],
    firms: NDArray[np.intp],
    min_firm_count: int,
    settings: PolicySettings,
    executor: Executor,
) -> NDArray[np.float32]:
    """Return the means [k, D] of disjoint groups of unit `points` [N, D], the largest fall in `distances` first.

    `distances` [N] are squared, from each point to its region. Each group has `min_firm_count` distinct `firms` [N].
    """
    min_products = 1 - settings.neighbor_distance * distances / 2
    is_neighbor, gains = np.empty((len(points), len(points)), bool), np.empty(len(points), np.float32)

    def find_neighbors(start: int) -> None:
        chunk = slice(start, start + _CHUNK_ROW_COUNT)
        np.greater(points[chunk] @ points.T, min_products, out=is_neighbor[chunk])
        gains[chunk] = is_neighbor[chunk] @ distances

    list(executor.map(find_neighbors, range(0, len(points), _CHUNK_ROW_COUNT)))
    is_unassigned, centers = np.ones(len(points), bool), [points[:0]]
    for row in np.argsort(-gains, kind="stable"):
        if is_unassigned[row] and gains[row] > distances[row]:
            members = np.flatnonzero(is_neighbor[row] & is_unassigned)
            if len(set(firms[members].tolist())) >= min_firm_count:
                centers.append(points[members].mean(axis=0, keepdims=True))
                is_unassigned[members] = False
    return np.concatenate(centers)
