"""Keeps one extreme value from making up nearly all of its sum. See journal/bug-extreme-cost-dominates-sum.md."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array

_MAX_SHARE = 0.95


def find_dominant_members(values: Array, member_cells: Array) -> NDArray[np.bool_]:
    """Return which `values` exceed _MAX_SHARE of their cell's sum."""
    return np.asarray(values > _MAX_SHARE * np.bincount(member_cells, values)[member_cells])


def merge_dominated_cells(costs: Array, member_cells: Array, buckets: Array) -> tuple[Array, NDArray[np.bool_]]:
    """Return each member's cell after the merge, and whether it may be frozen. `member_cells` ascend from 0.

    A dominated cell merges with an adjacent one of its bucket. If a member dominates that too, it waits, which leaves
    enough others for the floor. A cell that is still dominated, or is alone in its bucket, waits whole.
    """
    is_kept = np.ones(len(costs), np.bool_)
    if not len(cells := member_cells[find_dominant_members(costs, member_cells)]):
        return member_cells, is_kept
    # The spare last entry is for the cell after the last.
    is_bucket_start = np.ones(member_cells[-1] + 2, np.bool_)
    is_bucket_start[1:-1] = np.diff(buckets)[np.diff(member_cells) > 0] != 0
    is_start = np.ones_like(is_bucket_start)
    is_start[cells + is_bucket_start[cells]] = False
    is_kept[np.isin(member_cells, cells[is_bucket_start[cells] & is_bucket_start[cells + 1]])] = False
    member_cells = np.cumsum(is_start | is_bucket_start)[member_cells]
    is_kept &= ~find_dominant_members(costs, member_cells)
    is_kept &= ~np.isin(member_cells, member_cells[find_dominant_members(costs * is_kept, member_cells)])
    return np.cumsum(np.bincount(member_cells, is_kept) > 0)[member_cells] - 1, is_kept
