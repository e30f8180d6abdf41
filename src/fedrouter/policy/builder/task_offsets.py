"""Restores what the clients' limit on a member's cost offset has cut from the effect of its tag.

Without it, a model that gets only the cheapest task seems to have become cheaper. See journal/task-tags.md.
"""

import numpy as np

from fedrouter.formats.period_sums import MAX_MEMBER_OFFSETS, SumFlag, has_flag
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.grouping import combine_keys

_LIMIT = MAX_MEMBER_OFFSETS[1]


def restore_cost_offsets(entries: Array, centroid_firms: Array) -> None:
    """Change the `cost_offset` of the tagged `entries` in place."""
    rows = np.flatnonzero((entries["task"] > 0) & ~np.isnan(entries["cost_offset"]))
    cells = entries[rows]
    scores = cells["task_cost_offset"] / cells["count"]
    if not (np.abs(scores) > _LIMIT).any():
        return
    periods = np.unique(cells["period"], return_inverse=True)[1]
    keys = combine_keys((centroid_firms[cells["centroid"]], cells["model"], periods, has_flag(cells, SumFlag.ROUTED)))
    groups = np.unique(keys, return_inverse=True)[1]
    tags = np.unique(combine_keys((groups, cells["task"])), return_inverse=True)[1]
    cuts, other_counts = np.exp(scores) - np.exp(np.clip(scores, -_LIMIT, _LIMIT)), cells["count"] - cells["task_count"]
    # A cell's tag is that of an arbitrary member, so other cells hold as many members with it as its cells hold others.
    host_counts = np.bincount(groups, other_counts)[groups] - np.bincount(tags, other_counts)[tags]
    shares = cuts * other_counts / np.maximum(host_counts, np.bincount(tags, other_counts)[tags] + 1)
    other_cuts = np.bincount(groups, shares)[groups] - np.bincount(tags, shares)[tags]
    factors = np.exp(cells["cost_offset"] / cells["count"])
    restored = factors + (cuts * cells["task_count"] + other_cuts * other_counts) / cells["count"]
    min_factors = factors * np.exp(min(scores.min() + _LIMIT, 0))
    entries["cost_offset"][rows] = np.log(np.maximum(restored, min_factors)) * cells["count"]
