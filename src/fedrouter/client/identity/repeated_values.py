"""Finds new evaluations whose scores or costs repeat earlier ones in a way that chance does not explain.

A checklist with fixed costs does so too, so a match only holds rows until the firm answers.
"""

import bisect
import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.key_index import extend_keys
from fedrouter.numerics.arrays import Array

# The probability of a chance match in one pass, for each form of the values.
_MAX_CHANCE_PROBABILITY = 1e-3
_MAX_RUN_LENGTH = 128
_MIN_TIED_PROBABILITY = 0.3
# Two sorted samples seldom agree in the number of ties of several consecutive values.
_MIN_CHANGE_COUNT = 4
# Chance is estimated from this many of the latest rows.
_SAMPLE_SIZE = 50_000
# That two random float32 values of one magnitude are equal.
_FLOAT32_COLLISION_PROBABILITY = 2.0**-23
# Rounding moves some values to another bin, which ends a run. Gaps of up to this many run lengths count too.
_MAX_GAP_RATIO = 4
_MIN_MATCH_RATIO = 4
_FILTER_BIT_COUNT = 20
# Coarse values are in bins of 0.1 in quality and 10% in cost. With the offset, no usual score is on a boundary.
_BINS_PER_UNIT, _BIN_OFFSET, _MIN_COST = 10, 0.37, 1e-9


def list_value_keys(quality: Array, cost: Array) -> Iterator[NDArray[np.uint64]]:
    """Yield a key per row for each form that an edit can keep: both values or one, exact or rounded."""
    exact_columns = [values.view(np.uint32).astype(np.uint64) for values in (quality, cost)]
    coarse_columns = [
        np.floor(_BINS_PER_UNIT * values + _BIN_OFFSET).astype(np.uint64)
        for values in (quality, np.log1p(cost.astype(np.float64) / _MIN_COST))
    ]
    for columns in (exact_columns, coarse_columns):
        yield from (extend_keys(*columns), *columns)


def find_repeated_runs(
    new_keys: Array, old_keys: Array, original_keys: Array, min_probability: float, has_own_keys: bool
) -> NDArray[np.bool_]:
    """Return which `new_keys` are in or beside a run of `old_keys`, so long that `original_keys` repeats none.

    Two keys are equal by chance with at least `min_probability`. Two sorted logs are aligned, so their keys are equal
    as often as neighbors are. That explains a short run only in a log that `has_own_keys`.
    """
    original_keys = original_keys[-_SAMPLE_SIZE:]
    probability = max(min_probability, *map(_compute_collision_probability, (new_keys[-_SAMPLE_SIZE:], original_keys)))
    is_match = _match_runs(new_keys, old_keys, original_keys, probability)
    if has_own_keys and is_match.any() and len(original_keys) > 1:
        probability = max(probability, float(np.mean(original_keys[1:] == original_keys[:-1])))
        is_long = _mark_runs(new_keys, old_keys, len(old_keys) * 3 // 4 + 1, _MIN_CHANGE_COUNT)
        is_match &= is_long | _match_runs(new_keys, old_keys, original_keys, probability)
    return is_match


def _match_runs(new_keys: Array, old_keys: Array, original_keys: Array, probability: float) -> NDArray[np.bool_]:
    if probability == 1 or not len(old_keys):
        return np.zeros(len(new_keys), np.bool_)
    max_probability = _MAX_CHANCE_PROBABILITY / (len(new_keys) * len(old_keys))

    def is_rare(length: int) -> bool:
        return _compute_collision_probability(_hash_runs(original_keys, length)) <= max_probability

    length, max_length = math.ceil(math.log(max_probability, probability)), min(_MAX_RUN_LENGTH, len(new_keys))
    # Neighbors are not independent, as in a log that is sorted by model.
    if probability > _MIN_TIED_PROBABILITY:
        # A sorted column of two or three values has so few changes that a doubled length would skip them all.
        length = bisect.bisect_left(range(max_length + 1), True, length, key=is_rare)
    while length <= max_length and not is_rare(length):
        length *= 2
    is_match = _mark_runs(new_keys, old_keys, length if length <= max_length else len(new_keys) + 1)
    if is_match.any():
        gap_sizes = np.diff(np.flatnonzero(np.pad(is_match, 1, constant_values=True))) - 1
        is_match[~is_match] = np.repeat(gap_sizes <= _MAX_GAP_RATIO * length * (length > 1), gap_sizes)
    return is_match


def _mark_runs(new_keys: Array, old_keys: Array, length: int, min_change_count: int = 0) -> NDArray[np.bool_]:
    """Return which `new_keys` are in a run of `length`, with `min_change_count` changes, that `old_keys` has too."""
    if length > min(len(new_keys), len(old_keys)):
        return np.zeros(len(new_keys), np.bool_)
    starts = np.flatnonzero(find_shared_keys(_hash_runs(new_keys, length), _hash_runs(old_keys, length)))
    change_counts, size = np.cumsum(np.diff(new_keys, prepend=new_keys[:1]) != 0), len(new_keys) + 1
    starts = starts[change_counts[starts + length - 1] - change_counts[starts] >= min_change_count]
    return np.cumsum(np.bincount(starts, minlength=size) - np.bincount(starts + length, minlength=size))[:-1] > 0


def find_repeated_rare_values(new_values: Array, original_values: Array) -> NDArray[np.bool_]:
    """Return which `new_values` equal one that `original_values` has once, if far more do than by chance."""
    values, counts = np.unique(original_values, return_counts=True)
    distinct_values, indices = np.unique(new_values, return_inverse=True)
    is_match = find_shared_keys(distinct_values, values[counts == 1])
    # A new value equals a single one as often as a value has exactly one twin (Good and Turing), and under 1 / e.
    chance_count = len(new_values) * 2 * (1 + np.count_nonzero(counts == 2)) / max(len(original_values), 1)
    is_frequent = np.count_nonzero(is_match) > _MIN_MATCH_RATIO * (1 + chance_count)
    return np.asarray(is_match[indices] & (is_frequent or exceeds_chance(is_match, 1 / math.e)))


def estimate_collision_probability(values: Array) -> float:
    """Return the probability that two rows have one of the exact `values`, also if this sample has no such pair."""
    return max(_compute_collision_probability(values[-_SAMPLE_SIZE:]), _FLOAT32_COLLISION_PROBABILITY)


def exceeds_chance(is_match: Array, chance_share: float) -> bool:
    """Return whether the share of matches is nearer to 1 than to `chance_share`, and significantly above the latter."""
    share = float(is_match.mean()) if len(is_match) else 0.0
    # Hoeffding's bound.
    probability = math.exp(-2 * len(is_match) * (share - chance_share) ** 2)
    return 2 * share > 1 + chance_share and probability <= 10 * _MAX_CHANCE_PROBABILITY


def _compute_collision_probability(keys: Array) -> float:
    counts = np.unique(keys, return_counts=True)[1]
    return float(counts @ (counts - 1)) / max(len(keys) * (len(keys) - 1), 1)


def find_shared_keys(keys: Array, old_keys: Array) -> NDArray[np.bool_]:
    """Return `np.isin(keys, old_keys)` of hashes. It does not sort `old_keys`, which are usually far more."""
    is_used = np.zeros(1 << _FILTER_BIT_COUNT, np.bool_)
    is_used[_compute_filter_indices(keys)] = True
    return np.isin(keys, old_keys[is_used[_compute_filter_indices(old_keys)]])


def _compute_filter_indices(keys: Array) -> Array:
    return np.asarray(extend_keys(keys, keys) & np.uint64((1 << _FILTER_BIT_COUNT) - 1))


def _hash_runs(keys: Array, length: int) -> Array:
    """Return a hash of the run of `length` keys that starts at each index. Two runs that overlap give a longer one."""
    covered_length = 1
    while covered_length < length:
        step = min(covered_length, length - covered_length)
        keys, covered_length = extend_keys(extend_keys(keys[:-step], keys[step:]), keys[step:]), covered_length + step
    return keys
