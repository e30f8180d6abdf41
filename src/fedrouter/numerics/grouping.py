"""Statistics of the rows that share a label. Labels count from 0, and a label without weight gets 0."""

from collections.abc import Sequence

import numpy as np

from fedrouter.numerics.arrays import Array, Floats

# Up to this density, a table of all possible keys is faster than a sort.
_MAX_KEYS_PER_ROW = 16


def combine_keys(keys: Sequence[Array]) -> Array:
    """Return one integer per row that orders the rows by their nonnegative integer `keys`."""
    return np.asarray(np.ravel_multi_index(tuple(keys), [int(key.max(initial=0)) + 1 for key in keys]))


def rank_keys(keys: Array) -> Array:
    """Return the index of each of the nonnegative integer `keys` among the distinct ones, in ascending order."""
    key_count = int(keys.max(initial=0)) + 1
    if key_count > _MAX_KEYS_PER_ROW * len(keys):
        return np.unique(keys, return_inverse=True)[1]
    is_present = np.zeros(key_count, bool)
    is_present[keys] = True
    present_keys, ranks = np.flatnonzero(is_present), np.empty(key_count, np.intp)
    ranks[present_keys] = np.arange(len(present_keys))
    return np.asarray(ranks[keys])


def find_first_rows(labels: Array) -> Array:
    """Return the first row with each label. No label below the largest may be missing."""
    rows = np.full(int(labels.max(initial=-1)) + 1, len(labels))
    np.minimum.at(rows, labels, np.arange(len(labels)))
    return rows


def compute_group_means(values: Array, labels: Array, weights: Array) -> Floats:
    """A value with a weight of 0 may be NaN."""
    sums = np.bincount(labels, np.where(weights > 0, values, 0) * weights)
    return np.asarray(sums / np.maximum(np.bincount(labels, weights), 1e-30))


def compute_group_medians(values: Array, labels: Array, weights: Array) -> Floats:
    """Return the upper weighted medians."""
    order, totals = np.lexsort((values, labels)), np.bincount(labels, weights)
    positions = np.cumsum(weights[order], dtype=np.float64).searchsorted(np.cumsum(totals) - totals / 2, "right")
    return np.where(totals > 0, values[order[np.minimum(positions, len(order) - 1)]], 0)
