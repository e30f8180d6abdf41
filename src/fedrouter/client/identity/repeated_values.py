"""Finds new evaluations whose scores or costs repeat earlier ones in a way that chance does not explain.

A checklist with fixed costs does so too, so a match only holds rows until the firm answers.
"""

import bisect
import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.key_index import create_key_filter
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import extend_keys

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
# A sorted column changes this many times as often in one direction, and its sorted parts have this many rows.
_MIN_DIRECTION_RATIO, _MIN_SORTED_ROW_COUNT = 8, 50
_MIN_MATCH_RATIO, _THREAD_COUNT = 4, 4
# The keys of this many old rows are computed at a time, so that they stay in the cache.
_PART_ROW_COUNT = 1 << 16
# Coarse values are in bins of 0.1 in quality and 10% in cost. With the offset, no usual score is on a boundary.
_BINS_PER_UNIT, _BIN_OFFSET, _MIN_COST = 10, 0.37, 1e-9


def _compute_form(quality: Array, cost: Array, form: int) -> NDArray[np.uint64]:
    """Return a key per row for one of the six forms that an edit can keep: both values or one, exact or rounded."""
    if form % 3 == 0:
        return extend_keys(_compute_form(quality, cost, form + 1), _compute_form(quality, cost, form + 2))
    if form < 3:
        return np.asarray((quality if form == 1 else cost).view(np.uint32), np.uint64)
    values = quality if form == 4 else np.log1p(cost.astype(np.float64) / _MIN_COST)
    return np.asarray(np.floor(_BINS_PER_UNIT * values + _BIN_OFFSET), np.uint64)


class ValueKeys:
    """The keys of one of the forms of `_compute_form`, or for -1 of both exact values and the model, by slice."""

    def __init__(self, values: Array, form: int) -> None:
        self._values, self._form = values, form

    def __len__(self) -> int:
        return len(self._values)

    def __getitem__(self, rows: slice) -> NDArray[np.uint64]:
        values = self._values[rows]
        keys = _compute_form(values["quality"], values["cost"], max(self._form, 0))
        return extend_keys(keys, values["model"]) if self._form < 0 else keys


def find_repeated_values(new: Array, old: Array, absent: Array, is_original: Array, has_own_keys: bool) -> Array:
    """Return which of `new` repeat a run of `old` or of `absent`, or a rare value of `old[is_original]`.

    Each has the fields `quality`, `cost` and `model`.
    """
    tail_size = _SAMPLE_SIZE + len(old) - np.count_nonzero(is_original)
    is_repeat, sample = (
        np.zeros(len(new), np.bool_),
        old[-tail_size:].compress(is_original[-tail_size:])[-_SAMPLE_SIZE:],
    )
    if not has_own_keys and (is_sorted(sample["quality"]) or is_sorted(sample["cost"])):
        # Any few rows of another sorted export can be rounded copies of these.
        return np.ones_like(is_repeat)
    # A small sample has too few pairs to show how often both values collide.
    min_probability = math.prod(_estimate_collision_probability(ValueKeys(sample, form)[:]) for form in (1, 2))

    def match_form(form: int) -> Array:
        new_keys, original_keys = ValueKeys(new, form)[:], ValueKeys(sample, form)[:]
        probability = min_probability if form < 1 else _estimate_collision_probability(original_keys)
        sources = (ValueKeys(values, form) for values in (old, absent))
        return np.asarray(
            np.any(
                [_find_repeated_runs(new_keys, keys, original_keys, probability, has_own_keys) for keys in sources],
                axis=0,
            )
        )

    with ThreadPoolExecutor(_THREAD_COUNT, "repeated-values") as executor:
        for is_match in (executor.map if len(old) > _PART_ROW_COUNT else map)(match_form, range(-1, 6)):
            is_repeat |= is_match
    for name in ("quality", "cost"):
        is_repeat |= _find_repeated_rare_values(new[name].view(np.uint32), old[name].view(np.uint32)[is_original])
    return is_repeat


def is_sorted(values: Array) -> bool:
    steps = np.diff(values)
    reversal_count, step_count = sorted([np.count_nonzero(steps > 0), np.count_nonzero(steps < 0)])
    part_count = int(reversal_count) + 1
    return bool(step_count >= _MIN_DIRECTION_RATIO * part_count and len(values) >= _MIN_SORTED_ROW_COUNT * part_count)


def _find_repeated_runs(
    new_keys: Array, old_keys: ValueKeys, original_keys: Array, min_probability: float, has_own_keys: bool
) -> NDArray[np.bool_]:
    """Return which `new_keys` are in or beside a run of `old_keys`, so long that `original_keys` repeats none.

    Two keys are equal by chance with at least `min_probability`. Two sorted logs are aligned, so their keys are equal
    as often as neighbors are. That explains a short run only in a log that `has_own_keys`.
    """
    if not len(old_keys):
        return np.zeros(len(new_keys), np.bool_)
    probability = max(min_probability, *map(_compute_collision_probability, (new_keys[-_SAMPLE_SIZE:], original_keys)))
    is_match = _match_runs(new_keys, old_keys, original_keys, probability)
    if has_own_keys and is_match.any() and len(original_keys) > 1:
        probability = max(probability, float(np.mean(original_keys[1:] == original_keys[:-1])))
        is_long = _mark_runs(new_keys, old_keys, len(old_keys) * 3 // 4 + 1, _MIN_CHANGE_COUNT)
        is_match &= is_long | _match_runs(new_keys, old_keys, original_keys, probability)
    return is_match


def _match_runs(new_keys: Array, old_keys: ValueKeys, original_keys: Array, probability: float) -> NDArray[np.bool_]:
    if probability == 1:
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


def _mark_runs(new_keys: Array, old_keys: ValueKeys, length: int, min_change_count: int = 0) -> NDArray[np.bool_]:
    """Return which `new_keys` are in a run of `length`, with `min_change_count` changes, that `old_keys` has too."""
    if length > min(len(new_keys), len(old_keys)):
        return np.zeros(len(new_keys), np.bool_)
    is_new_run, old_runs = create_key_filter(new_runs := _hash_runs(new_keys, length)), []
    for start in range(0, len(old_keys) - length + 1, _PART_ROW_COUNT):
        runs = _hash_runs(old_keys[start : start + _PART_ROW_COUNT + length - 1], length)
        old_runs.append(runs[is_new_run(runs)])
    starts = np.flatnonzero(create_key_filter(np.concatenate(old_runs))(new_runs))
    change_counts, size = np.cumsum(np.diff(new_keys, prepend=new_keys[:1]) != 0), len(new_keys) + 1
    starts = starts[change_counts[starts + length - 1] - change_counts[starts] >= min_change_count]
    return np.cumsum(np.bincount(starts, minlength=size) - np.bincount(starts + length, minlength=size))[:-1] > 0


def _find_repeated_rare_values(new_values: Array, original_values: Array) -> NDArray[np.bool_]:
    """Sort `original_values`. Return which `new_values` equal one that it has once, if far more do than by chance."""
    original_values.sort()
    values, (distinct_values, indices) = original_values, np.unique(new_values, return_inverse=True)
    is_match = values.searchsorted(distinct_values, "right") - values.searchsorted(distinct_values) == 1
    # A new value equals a single one as often as a value has exactly one twin (Good and Turing), and under 1 / e.
    is_tied = np.pad(values[1:] == values[:-1], 1)
    twin_count = np.count_nonzero(is_tied[1:-1] & ~is_tied[:-2] & ~is_tied[2:])
    chance_count = len(new_values) * 2 * (1 + twin_count) / max(len(original_values), 1)
    is_frequent = np.count_nonzero(is_match) > _MIN_MATCH_RATIO * (1 + chance_count)
    return np.asarray(is_match[indices] & (is_frequent or exceeds_chance(is_match, 1 / math.e)))


def _estimate_collision_probability(values: Array) -> float:
    """Return the probability that two rows have one of the exact `values`, also if this sample has no such pair."""
    return max(_compute_collision_probability(values), _FLOAT32_COLLISION_PROBABILITY)


def exceeds_chance(is_match: Array, chance_share: float) -> bool:
    """Return whether the share of matches is nearer to 1 than to `chance_share`, and significantly above the latter."""
    share = float(is_match.mean()) if len(is_match) else 0.0
    # Hoeffding's bound.
    probability = math.exp(-2 * len(is_match) * (share - chance_share) ** 2)
    return 2 * share > 1 + chance_share and probability <= 10 * _MAX_CHANCE_PROBABILITY


def _compute_collision_probability(keys: Array) -> float:
    counts = np.unique(keys, return_counts=True)[1]
    return float(counts @ (counts - 1)) / max(len(keys) * (len(keys) - 1), 1)


def _hash_runs(keys: Array, length: int) -> Array:
    """Return a hash of the run of `length` keys that starts at each index. Two runs that overlap give a longer one."""
    covered_length = 1
    while covered_length < length:
        step = min(covered_length, length - covered_length)
        keys, covered_length = extend_keys(extend_keys(keys[:-step], keys[step:]), keys[step:]), covered_length + step
    return keys
