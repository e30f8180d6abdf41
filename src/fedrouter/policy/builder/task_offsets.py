"""The tags of a cell's members, and their part in its offsets. See journal/task-tags.md."""

from typing import NamedTuple

import numpy as np

from fedrouter.formats.period_sums import MAX_MEMBER_OFFSETS, TASK_OFFSET_FIELDS, SumFlag, has_flag, merge_entries
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.grouping import combine_keys, rank_keys

_LIMIT = MAX_MEMBER_OFFSETS[1]
# The usual shares of the tags weigh as much as this many evaluations of one model and period.
_PRIOR_COUNT = 30
# Beside a firm's own evaluations, those of all firms weigh as much as this many at most.
_MAX_POOLED_COUNT = 300


class TaskMixes(NamedTuple):
    shares: Array  # [C, T]; of each cell's members.
    # [C]; what an earlier table has attributed to those tags, in the cell's offsets of quality and of cost.
    offset_logits: Floats
    offset_factors: Floats


def estimate_task_mixes(
    cells: Array, cell_firms: Array, cell_weights: Array, usual_shares: Array, mean_shares: Array
) -> TaskMixes:
    """A cell counts one tag. Its other members get `usual_shares` [C, T], weighted by their model's and period's.

    `cell_weights` [C] apply where the cells of several firms are pooled.
    """
    periods = np.unique(cells["period"], return_inverse=True)[1]
    groups = rank_keys(combine_keys((cells["model"], periods, has_flag(cells, SumFlag.ROUTED))))
    tasks, shape = cells["task"].astype(np.intp) - 1, (groups.max() + 1, len(mean_shares))
    counts, logit_sums, log_cost_sums = (
        np.bincount(groups * shape[1] + tasks, cell_weights * cells[name], shape[0] * shape[1]).reshape(shape)
        for name in ("count", *TASK_OFFSET_FIELDS)
    )
    weights = counts / np.maximum(mean_shares, 1e-9) + _PRIOR_COUNT
    weights *= np.minimum(_MAX_POOLED_COUNT / (weights @ mean_shares), 1)[:, None]
    sources = rank_keys(combine_keys((groups, cell_firms)))
    own_counts = np.bincount(sources * shape[1] + tasks, cells["count"], (sources.max() + 1) * shape[1])
    own_weights = (own_counts.reshape(-1, shape[1]) / np.maximum(mean_shares, 1e-9)).astype(np.float32)
    shares = np.maximum(usual_shares, 1e-6) * (weights.astype(np.float32)[groups] + own_weights[sources])
    rows = np.arange(len(cells))
    shares[rows, tasks], own_shares = 0, cells["task_count"] / cells["count"]
    shares *= ((1 - own_shares) / np.maximum(shares.sum(axis=1), 1e-30))[:, None]
    own_logits, own_log_costs = (cells[name] / cells["count"] for name in TASK_OFFSET_FIELDS)
    logits, log_costs = ((sums / np.maximum(counts, 1e-30)).astype(np.float32) for sums in (logit_sums, log_cost_sums))
    offset_logits = own_shares * own_logits + (shares * logits[groups]).sum(axis=1)
    offset_factors = 1 + own_shares * np.expm1(own_log_costs) + (shares * np.expm1(log_costs)[groups]).sum(axis=1)
    shares[rows, tasks] = own_shares
    return TaskMixes(shares, offset_logits, offset_factors)


def restore_cost_offsets(entries: Array, centroid_firms: Array) -> None:
    """Restore, in place, what the clients' limit on a member's cost offset has cut from the effect of its tag.

    Without that, a model that gets only the cheapest task seems to have become cheaper.
    """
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


def merge_tags(entries: Array) -> Array:
    """Merge the `entries` that differ only in their tags, which changes the argument too.

    Their costs add up, so the merged `cost_offset` is the logarithm of their mean factor.
    """
    entries["task"], entries["cost_offset"] = 0, np.exp(entries["cost_offset"] / entries["count"]) * entries["count"]
    merged = merge_entries(entries)
    merged["cost_offset"] = np.log(merged["cost_offset"] / merged["count"]) * merged["count"]
    return merged
