"""A summary's sums as a sparse list by centroid, model, period and origin."""

from enum import IntFlag
from typing import Any

import numpy as np
from numpy.typing import NDArray


class SumFlag(IntFlag):
    # A table chose the model, by its usual rule or to explore.
    ROUTED = 1
    # The queries come from several clusters, of which the entry's centroid is the most central.
    POOLED = 2
    # The rows have been rotated out of the log.
    EXPIRED = 4
    # The cost of 0 means that nobody knew the cost, and not that the model is free.
    UNPRICED = 8
    # The entry has token sums, and its cost is what the firm was billed under the model's current list prices.
    BILLED = 16


# The period of the rows of a firm's first log, and of unrouted rows that were summarized without a table.
INITIAL_PERIOD = 0
# Bounds the mean offsets, in logits and log cost.
MAX_OFFSET = 8.0
# The limits of one member's offsets in quality and cost. Without them, a table with an extreme prediction for each of
# many candidate queries would show which of them a cell holds.
MAX_MEMBER_OFFSETS = np.array([1.5, 1.0])

# Each is NaN unless it is known for every evaluation of the entry. An entry with `output_tokens` states its cost in
# tokens, and its `cost` follows from those. Any other entry can have `net_cost`, the cost less the list price of the
# input, or without that price `input_tokens`. An offset is the prediction for the queries minus that for their
# centroid: in logits for quality, and as a logarithm for the cost of the answer.
TOKEN_FIELDS = ("input_tokens", "cached_tokens", "output_tokens")
OPTIONAL_SUM_FIELDS = ("net_cost", "quality_offset", "cost_offset", *TOKEN_FIELDS)
# Of the evaluations of an entry with a `task`, `task_count` have that tag. The two offsets are what the table in force
# added for the tag at the centroid, times the count.
TASK_OFFSET_FIELDS = ("task_quality_offset", "task_cost_offset")
TASK_SUM_FIELDS = ("task_count", *TASK_OFFSET_FIELDS)
SUM_FIELDS = ("quality", "cost", *OPTIONAL_SUM_FIELDS, *TASK_SUM_FIELDS)
KEY_FIELDS = ("model", "centroid", "period", "flags", "task")
# `period` is the version of the table in force. An entry that covers several periods has the earliest.
# `task` is a task number in the summary's list.
PERIOD_SUM_DTYPE = np.dtype(
    [
        *[("model", "<u2"), ("flags", "u1"), ("task", "u1"), ("centroid", "<u4"), ("period", "<i8"), ("count", "<i8")],
        *[(name, "<f4" if name in TASK_OFFSET_FIELDS else "<f8") for name in SUM_FIELDS],
    ]
)


def has_flag(entries: NDArray[Any], flags: SumFlag) -> NDArray[np.bool_]:
    """Return which records have any of `flags`."""
    return np.asarray((entries["flags"] & flags.value) > 0)


def is_in_totals(entries: NDArray[Any]) -> NDArray[np.bool_]:
    """Return which entries are part of a summary's `counts`, `quality_sums` and `cost_sums`."""
    return ~has_flag(entries, SumFlag.POOLED | SumFlag.EXPIRED)


def clear_tasks(entries: NDArray[Any], is_selected: Any = slice(None)) -> None:
    for name in ("task", *TASK_SUM_FIELDS):
        entries[name][is_selected] = 0


def merge_entries(entries: NDArray[Any]) -> NDArray[Any]:
    """Add up the entries that have equal keys and the same unknown sums. The result is sorted by KEY_FIELDS."""
    unknown_bits = sum(np.isnan(entries[name]) << bit for bit, name in enumerate(OPTIONAL_SUM_FIELDS))
    keys = np.array([*(entries[name] for name in KEY_FIELDS), unknown_bits], np.int64)
    order = np.lexsort(keys[::-1])
    starts = np.flatnonzero(np.diff(keys[:, order], prepend=-1).any(axis=0))
    merged = entries[order[starts]]
    for name in ("count", *SUM_FIELDS):
        merged[name] = np.add.reduceat(entries[name][order], starts)
    return np.asarray(merged)
