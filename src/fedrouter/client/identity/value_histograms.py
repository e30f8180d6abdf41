"""Recognizes a copy in any order: its histogram of scores and costs is nearer to the original's than a new sample's.

See journal/bug-reordered-rows-released-twice.md.
"""

import functools
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.rounded_values import compute_rounding_errors
from fedrouter.client.identity.value_runs import extend_keys
from fedrouter.numerics.arrays import Array

_MAX_FALSE_MATCH_RATE = 1e-4
# A copy leaves at most this share of the unmatched rows that a random split leaves, and far fewer than any such split.
_MAX_UNMATCHED_RATIO, _MIN_STANDARD_SCORE, _SPLIT_COUNT = 0.1, 6, 64
# If this share of independent counts are equal, nearly half as many are larger in the smaller set.
_MIN_EQUAL_SHARE, _MIN_EQUAL_RATIO = 0.25, 8
# Float32 holds 7 decimal digits. A value that is rounded further is compared by its bits.
_MAX_UNIT_COUNT, _FLOAT32_DIGIT_COUNT = 1e6, 7
_Rounding = Callable[[Array, float], Array]
# Each maps values and a power of 10 to integers: as NumPy rounds, as printf does, with ties up or even, and truncated.
_ROUNDINGS: tuple[_Rounding, ...] = (
    lambda values, scale: np.rint(values * scale),
    lambda values, scale: np.rint(values.astype(np.longdouble) * scale),
    lambda values, scale: np.floor(np.round(values * scale, 8) + 0.5),
    lambda values, scale: np.rint(np.round(values * scale, 8)),
    lambda values, scale: np.floor(np.round(values * scale, 8)),
)


class _Histograms(NamedTuple):
    counts: Array  # [2, bin_count]; of the new evaluations, and of the absent ones.
    models: Array  # [bin_count]
    new_bins: Array  # The bin of each new evaluation.


def match_histograms(new: Array, absent: Array, is_matched: Array, has_new_labels: bool) -> NDArray[np.bool_]:
    """Return which `new` evaluations may be `absent` ones, besides those that `is_matched` marks already.

    Unless `has_new_labels`, no timestamp or ID tells them from a copy, so any equal histogram counts.
    """
    is_match = np.zeros(len(new), np.bool_)
    if is_matched.all() or not len(absent):
        return is_match
    models, quality, cost = (np.append(new[name], absent[name]) for name in ("model", "logged_quality", "logged_cost"))
    columns = [_list_roundings(values, len(new)) for values in (quality, cost)]
    histograms = (
        _create_histograms(models, [roundings[index % len(roundings)] for roundings in columns], len(new))
        for index in range(max(map(len, columns)))
    )
    best = max(histograms, key=lambda histogram: np.minimum(*histogram.counts).sum())
    if _is_copy(best.counts, best.models) or (np.array_equal(*best.counts) and not has_new_labels):
        is_match = (np.bincount(best.new_bins, is_matched, len(best.models)) < best.counts[1])[best.new_bins]
    return is_match


def _create_histograms(models: Array, columns: list[Array], new_count: int) -> _Histograms:
    keys = functools.reduce(extend_keys, columns, models.astype(np.uint64))
    _, positions, bins = np.unique(keys, return_index=True, return_inverse=True)
    counts = np.stack([np.bincount(part, minlength=len(positions)) for part in np.split(bins, [new_count])])
    return _Histograms(counts, models[positions], bins[:new_count])


def _list_roundings(values: Array, new_count: int) -> list[Array]:
    """Return integer keys of the float32 `values` at the coarser precision of the first `new_count` and the others."""
    # The longer part may also hold other rows, with more digits.
    middle = min(new_count, len(values) - new_count) // 2
    parts = np.split(-np.log10(compute_rounding_errors(values)), [new_count])
    digit_counts = [round(np.partition(part, middle)[middle]) for part in parts]
    scale = 10.0 ** min(digit_counts)
    if digit_counts[0] == digit_counts[1] or np.median(values) * scale > _MAX_UNIT_COUNT:
        return [values.view(np.uint32)]
    # How a tie is rounded depends on the decimal value, which float32 has changed.
    scales = 10.0 ** (_FLOAT32_DIGIT_COUNT - np.ceil(np.log10(np.where(values > 0, values, 1), dtype=np.float64)))
    decimals = np.rint(values * scales) / scales
    decimals = np.where(decimals.astype(np.float32) == values, decimals, values)
    return [round_values(decimals, scale) for round_values in _ROUNDINGS]


def _is_copy(counts: Array, models: Array) -> bool:
    """Return whether a random split of each model's rows seldom leaves so few without a row of equal values."""
    if np.array_equal(*counts):
        log_probability = _count_log_splits(counts[0]) - _count_log_splits(np.bincount(models, counts[0]))
        return log_probability <= math.log(_MAX_FALSE_MATCH_RATE)
    # The larger set may also hold rows of another distribution, which a random split would leave unmatched.
    is_occupied = counts[counts.sum(axis=1).argmin()] > 0
    counts, models = counts[np.argsort(counts.sum(axis=1), kind="stable")][:, is_occupied], models[is_occupied]
    equal_share, excess_share = (counts[0] == counts[1]).mean(), (counts[0] > counts[1]).mean()
    if equal_share < max(_MIN_EQUAL_SHARE, _MIN_EQUAL_RATIO * excess_share):
        return False
    sizes = [np.bincount(models, values).astype(np.int64) for values in counts]
    max_match_count = np.minimum(*sizes).sum()
    unmatched_count = counts[0].sum() - np.minimum(*counts).sum()
    rng, chance_counts = np.random.default_rng(0), np.full(_SPLIT_COUNT, max_match_count)
    for model in np.flatnonzero(np.minimum(*sizes)):
        model_counts = counts[:, models == model].sum(axis=0)
        for index in range(_SPLIT_COUNT):
            split_counts = rng.multivariate_hypergeometric(model_counts, sizes[0][model])
            chance_counts[index] -= np.minimum(split_counts, model_counts - split_counts).sum()
    mean, deviation = chance_counts.mean(), max(chance_counts.std(), 1)
    return bool(unmatched_count <= min(_MAX_UNMATCHED_RATIO * mean, mean - _MIN_STANDARD_SCORE * deviation))


def _count_log_splits(half_sizes: Array) -> float:
    """Return the logarithm of the number of ways to choose half of each set of `2 * half_sizes` rows."""
    sizes, counts = np.unique(half_sizes, return_counts=True)
    return float(counts @ [math.lgamma(2 * size + 1) - 2 * math.lgamma(size + 1) for size in sizes])
