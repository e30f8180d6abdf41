"""Statistics of the rows that share a label. Labels count from 0, and a label without weight gets 0."""

from collections.abc import Sequence

import numpy as np

from fedrouter.numerics.arrays import Array, Floats


def combine_keys(keys: Sequence[Array]) -> Array:
    """Return one integer per row that orders the rows by their nonnegative integer `keys`."""
    return np.asarray(np.ravel_multi_index(tuple(keys), [int(key.max(initial=0)) + 1 for key in keys]))


def compute_group_means(values: Array, labels: Array, weights: Array) -> Floats:
    """A value with a weight of 0 may be NaN."""
    sums = np.bincount(labels, np.where(weights > 0, values, 0) * weights)
    return np.asarray(sums / np.maximum(np.bincount(labels, weights), 1e-30))


def compute_group_medians(values: Array, labels: Array, weights: Array) -> Floats:
    """Return the upper weighted medians."""
    order, totals = np.lexsort((values, labels)), np.bincount(labels, weights)
    positions = np.cumsum(weights[order], dtype=np.float64).searchsorted(np.cumsum(totals) - totals / 2, "right")
    return np.where(totals > 0, values[order[np.minimum(positions, len(order) - 1)]], 0)
