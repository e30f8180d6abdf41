"""Compares sequences of row values by runs that are too long to be equal by chance."""

import math

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import NO_INDEX
from fedrouter.numerics.arrays import Array

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_MAX_RUN_LENGTH = 128


def match_runs(new_keys: Array, old_keys: Array, length: int) -> NDArray[np.bool_]:
    """Return which `new_keys` are in a run of `length` that `old_keys` has too."""
    if not 0 < length <= min(len(new_keys), len(old_keys)):
        return np.zeros(len(new_keys), np.bool_)
    is_start = np.isin(hash_runs(new_keys, length), hash_runs(old_keys, length))
    return np.convolve(is_start, np.ones(length)) > 0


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
    probability = _compute_collision_probability(keys)
    length = max(math.ceil(math.log(max_probability, probability)) if 0 < probability < 1 else 1, min_length)
    while length <= min(_MAX_RUN_LENGTH, len(keys)) and probability < 1:
        if _compute_collision_probability(hash_runs(keys, length)) <= max_probability:
            return length
        # Neighbors are not independent, as in a log that is sorted by model.
        length *= 2
    return 0


def extend_keys(keys: Array, values: Array) -> NDArray[np.uint64]:
    """Return a hash of each pair of a uint64 key and an integer value."""
    products = keys * _HASH_MULTIPLIER
    return np.asarray((products ^ (products >> np.uint64(32))) + values.astype(np.uint64))


def _compute_collision_probability(keys: Array) -> float:
    counts = np.unique(keys, return_counts=True)[1]
    return float(counts @ (counts - 1)) / max(len(keys) * (len(keys) - 1), 1)


def hash_runs(keys: Array, length: int) -> Array:
    """Return a hash of the run of `length` keys that starts at each index."""
    run_keys = np.zeros(len(keys) - length + 1, np.uint64)
    for offset in range(length):
        run_keys = extend_keys(run_keys, keys[offset:][: len(run_keys)])
    return run_keys
