"""Compares sequences of row values by runs that are too long to be equal by chance."""

import math

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.rounded_values import compute_rounding_errors
from fedrouter.client.ledger.state import NO_INDEX
from fedrouter.numerics.arrays import Array

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_MAX_RUN_LENGTH = 128
_MAX_MEAN_TIE_COUNT, _MIN_RUN_CHANGE_COUNT = 8, 4
# Values in a random order seldom rise or fall this many times in a row.
_MIN_SORTED_CHANGE_COUNT = 8
# In units of the last decimal digit.
_MAX_PREDICTABLE_GAP = 100
# Two sorted samples seldom have this many consecutive values, each with the same number of ties.
_SORTED_RUN_LENGTHS, _MAX_SORTED_RUN_PROBABILITY = (6, 8, 12, 16), 1e-8


def find_predictable_values(values: Array) -> NDArray[np.bool_]:
    """Return which float32 `values` are sorted and so near the previous one that another sorted log has them too."""
    gaps = np.diff(values, prepend=values[:1])
    is_rising = gaps[gaps != 0] > 0
    stretches = np.cumsum(np.diff(is_rising, prepend=False))
    is_sorted_change = np.pad(np.bincount(stretches)[stretches] >= _MIN_SORTED_CHANGE_COUNT, 1)
    is_predictable = (is_sorted_change[:-1] | is_sorted_change[1:])[np.cumsum(gaps != 0)]
    rows = np.flatnonzero(is_predictable)
    is_predictable[rows] = np.abs(gaps[rows]) <= _MAX_PREDICTABLE_GAP * compute_rounding_errors(values[rows])
    return np.asarray(is_predictable)


def find_run_starts(
    new_keys: Array, old_keys: Array, length: int, is_predictable: Array, has_new_label: Array
) -> NDArray[np.intp]:
    """Return the indices at which `new_keys` start a run of `length` that `old_keys` has too.

    A run with a key that `is_predictable` from the previous one counts only inside a far longer run. One with few
    changes counts only if none of its rows `has_new_label`.
    """
    starts = _find_shared_runs(new_keys, old_keys, length)
    # Any two logs that are sorted by a binary score share the long runs around its one change.
    change_counts = np.cumsum(np.diff(new_keys, prepend=new_keys[:1]) != 0)
    min_count = min(length // _MAX_MEAN_TIE_COUNT, _MIN_RUN_CHANGE_COUNT)
    first_rows, last_rows = _join_runs(starts, length)
    label_counts = np.append(0, np.cumsum(has_new_label))
    may_be_copy = label_counts[last_rows + 1] == label_counts[first_rows]
    starts = starts[(change_counts[last_rows] - change_counts[first_rows] >= min_count) | may_be_copy]
    if len(starts) and is_predictable.any():
        (new_blocks, sizes), (old_blocks, _) = _merge_ties(new_keys), _merge_ties(old_keys)
        # Two Poisson counts with the mean n are equal with a probability of about 1 / sqrt(4 pi n).
        log_sums = np.append(0, np.cumsum(-np.log(4 * np.pi * sizes) / 2))
        is_confirmed = np.zeros(len(new_keys), np.bool_)
        for block_count in _SORTED_RUN_LENGTHS:
            indices = _find_shared_runs(new_blocks, old_blocks, block_count)
            is_rare = log_sums[indices + block_count] - log_sums[indices] <= np.log(_MAX_SORTED_RUN_PROBABILITY)
            is_confirmed |= mark_runs(indices[is_rare], block_count, len(sizes)).repeat(sizes)
        unconfirmed_counts = np.cumsum(is_predictable & ~is_confirmed)
        starts = starts[unconfirmed_counts[starts] == unconfirmed_counts[starts + length - 1]]
    return np.asarray(starts)


def select_rare_runs(keys: Array, starts: Array, length: int, max_probability: float) -> Array:
    """Return the `starts` of the runs that independent draws from the other `keys` give with <= `max_probability`."""
    if not len(starts):
        return starts
    _, indices, counts = np.unique(keys, return_inverse=True, return_counts=True)
    log_sums = np.append(0, np.cumsum(np.log(np.maximum((counts - 1) / len(keys), max_probability))[indices]))
    first_rows, last_rows = _join_runs(starts, length)
    return np.asarray(starts[log_sums[last_rows + 1] - log_sums[first_rows] <= np.log(max_probability)])


def _join_runs(starts: Array, length: int) -> tuple[Array, Array]:
    """Return, for each of `starts`, the first and last index of the longer run that consecutive starts form."""
    _, first_indices, sizes = np.unique(starts - np.arange(len(starts)), return_index=True, return_counts=True)
    return starts[first_indices].repeat(sizes), (starts[first_indices] + sizes + length - 2).repeat(sizes)


def mark_runs(starts: Array, length: int, count: int) -> NDArray[np.bool_]:
    """Return which of `count` entries are in a run of `length` from one of `starts`."""
    changes = np.bincount(starts, minlength=count + 1) - np.bincount(starts + length, minlength=count + 1)
    return np.cumsum(changes[:-1]) > 0


def _find_shared_runs(new_keys: Array, old_keys: Array, length: int) -> NDArray[np.intp]:
    if not 0 < length <= min(len(new_keys), len(old_keys)):
        return np.empty(0, np.intp)
    return np.flatnonzero(np.isin(hash_runs(new_keys, length), hash_runs(old_keys, length)))


def _merge_ties(keys: Array) -> tuple[Array, Array]:
    """Return, for each block of equal consecutive `keys`, a hash of its key and size, and its size."""
    starts = np.flatnonzero(np.append(True, keys[1:] != keys[:-1]))
    sizes = np.diff(starts, append=len(keys))
    return extend_keys(keys[starts].astype(np.uint64), sizes), sizes


def link_runs(new_keys: Array, old_keys: Array, old_queries: Array, length: int) -> Array:
    """Return, for each of `new_keys`, the one of `old_queries` that equal runs of `length` agree on, or NO_INDEX."""
    queries, positions = np.full(len(new_keys), NO_INDEX), np.full(len(new_keys), NO_INDEX)
    if not 0 < length <= min(len(new_keys), len(old_keys)):
        return queries
    runs, old_starts, indices = np.unique(hash_runs(old_keys, length), return_index=True, return_inverse=True)
    query_runs = hash_runs(old_queries, length)
    is_unambiguous = np.bincount(indices, query_runs != query_runs[old_starts][indices]) == 0
    _, new_starts, indices = np.intersect1d(hash_runs(new_keys, length), runs[is_unambiguous], return_indices=True)
    old_starts, has_conflict = old_starts[is_unambiguous][indices], np.zeros(len(new_keys), np.bool_)
    # A run can extend past the end of a file by chance. It then conflicts with a run of the adjacent file.
    for offset in range(length):
        rows, run_queries = new_starts + offset, old_queries[old_starts + offset]
        has_conflict[rows] |= (queries[rows] != NO_INDEX) & (queries[rows] != run_queries)
        queries[rows], positions[rows] = run_queries, old_starts + offset
    has_conflict |= np.bincount(positions + 1)[positions + 1] > 1
    return np.where(has_conflict, NO_INDEX, queries)


def select_run_length(keys: Array, max_probability: float, min_length: int = 1) -> int:
    """Return a length at which two runs of `keys` are equal with at most `max_probability`, or 0 if there is none."""
    probability = compute_collision_probability(keys)
    length = max(math.ceil(math.log(max_probability, probability)) if 0 < probability < 1 else 1, min_length)
    while length <= min(_MAX_RUN_LENGTH, len(keys)) and probability < 1:
        if compute_collision_probability(hash_runs(keys, length)) <= max_probability:
            return length
        # Neighbors are not independent, as in a log that is sorted by model.
        length *= 2
    return 0


def extend_keys(keys: Array, values: Array) -> NDArray[np.uint64]:
    """Return a hash of each pair of a uint64 key and an integer value."""
    products = keys * _HASH_MULTIPLIER
    return np.asarray((products ^ (products >> np.uint64(32))) + values.astype(np.uint64))


def compute_collision_probability(keys: Array) -> float:
    counts = np.unique(keys, return_counts=True)[1]
    return float(counts @ (counts - 1)) / max(len(keys) * (len(keys) - 1), 1)


def hash_runs(keys: Array, length: int) -> Array:
    """Return a hash of the run of `length` keys that starts at each index."""
    run_keys = np.zeros(len(keys) - length + 1, np.uint64)
    for offset in range(length):
        run_keys = extend_keys(run_keys, keys[offset:][: len(run_keys)])
    return run_keys
