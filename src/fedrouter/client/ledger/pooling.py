"""Chooses the clusters over which routed evaluations are pooled if they cannot fill a cell in their own."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX, Ledger
from fedrouter.numerics.arrays import Array

# A cluster without a centroid belongs to the topic of a released one if its projection on that center is at least
# this share of the center. Otherwise it is a new topic, whose rows would be credited to the wrong one, and they wait.
_MIN_PROJECTION_SHARE = 0.7


def find_proxy_clusters(
    ledger: Ledger, is_released: NDArray[np.bool_], min_share: float = _MIN_PROJECTION_SHARE
) -> Array:
    """Return, per cluster, the released cluster that represents it, or NO_INDEX."""
    released = np.flatnonzero(is_released)
    centers = ledger.cluster_centers.values - ledger.origin.values / FIXED_POINT_SCALE
    products, squared_norms = centers @ centers[released].T, (centers[released] ** 2).sum(axis=1)
    nearest = (2 * products - squared_norms).argmax(axis=1)
    is_near = products[np.arange(len(centers)), nearest] >= min_share * squared_norms[nearest]
    return np.where(is_near, released[nearest], NO_INDEX)


def generate_partitions(centers: Array, is_released: NDArray[np.bool_]) -> Iterator[Array]:
    """Yield labels of the released clusters for ever coarser partitions, each with half as many parts, down to one."""
    # Imported on use: SciPy adds to the start-up time of a pass without routed rows.
    from scipy.cluster.hierarchy import fcluster, ward

    labels, part_count = np.zeros(len(centers), np.intp), int(is_released.sum())
    tree = ward(centers[is_released]) if part_count > 1 else None
    while part_count > 1:
        labels[is_released] = fcluster(tree, part_count, "maxclust") - 1
        yield labels
        part_count //= 2
    yield np.zeros_like(labels)


def select_central_clusters(centers: Array, member_cells: Array, member_clusters: Array) -> Array:
    """Return the medoid of each cell's member clusters. `member_cells` counts from 0."""
    counts = np.zeros((member_cells.max() + 1, len(centers)))
    np.add.at(counts, (member_cells, member_clusters), 1)
    products = centers @ centers.T
    distances = products.diagonal()[:, None] + products.diagonal() - 2 * products
    return np.asarray(np.where(counts > 0, counts @ distances, np.inf).argmin(axis=1))
