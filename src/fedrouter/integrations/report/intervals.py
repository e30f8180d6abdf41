"""Compares routed requests with the holdout, with 95% intervals. journal/holdout.md has their measured coverage.

`sums` and `counts` have the axes (day, group, arm), and the arms are routed and holdout.
 A conversation stays in one random
group, so groups are independent although requests are not.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import stdtrit

Array = NDArray[np.float64]

# Each arm needs values in this many groups. With fewer, the intervals cover the truth too rarely.
MIN_GROUP_COUNT = 30
_UPPER_PROBABILITY = 0.975


class Interval(NamedTuple):
    estimate: float
    low: float
    high: float


def estimate_difference(sums: Array, counts: Array) -> Interval | None:
    """Return the routed mean less the holdout's, or None if there are too few values."""
    return _compute_interval(sums, counts, lambda means: means[..., 0] - means[..., 1])


def estimate_ratio(sums: Array, counts: Array) -> Interval | None:
    """Return the routed mean as a multiple of the holdout's, or None if there are too few positive values."""
    interval = _compute_interval(sums, counts, lambda means: np.log(means[..., 0] / means[..., 1]))
    return interval and Interval(*map(math.exp, interval))


def compute_means(sums: Array, counts: Array) -> Array:
    """Return each arm's mean from arrays with the last axes (day, arm).

    Both arms weight the days alike, so a change of the holdout's share is not mistaken for an effect.
    """
    weights = counts[..., ::-1] / np.maximum(counts.sum(axis=-1, keepdims=True), 1)
    means: Array = (weights * sums * (counts > 0)).sum(axis=-2) / (weights * counts).sum(axis=-2)
    return means


def _compute_interval(sums: Array, counts: Array, compute_statistic: Callable[[Array], Array]) -> Interval | None:
    """The jackknife omits one group at a time. Hall's transformation corrects its t interval for skewness."""
    is_comparable = (counts.sum(axis=1) > 0).all(axis=1)
    sums, counts = sums[is_comparable], counts[is_comparable]
    if (counts.sum(axis=0) > 0).sum(axis=0).min() < MIN_GROUP_COUNT:
        return None
    day_sums, day_counts, group_count = sums.sum(axis=1), counts.sum(axis=1), sums.shape[1]
    with np.errstate(divide="ignore", invalid="ignore"):
        estimate = float(compute_statistic(compute_means(day_sums, day_counts)))
        replicates = compute_statistic(
            compute_means(day_sums - sums.swapaxes(0, 1), day_counts - counts.swapaxes(0, 1))
        )
    if not np.isfinite(replicates).all():
        return None
    deviations = replicates.mean() - replicates
    error = math.sqrt((group_count - 1) * np.mean(deviations**2))
    skewness = (
        float(np.mean(deviations**3) / np.mean(deviations**2) ** 1.5) / math.sqrt(group_count) if error > 1e-12 else 0.0
    )
    quantile = float(stdtrit(group_count - 1, _UPPER_PROBABILITY))
    low_factor, high_factor = (max(quantile, _correct_quantile(quantile, sign * skewness)) for sign in (1, -1))
    return Interval(estimate, estimate - low_factor * error, estimate + high_factor * error)


def _correct_quantile(quantile: float, skewness: float) -> float:
    """Return the t for which `t + skewness * (t**2 / 3 + 1 / 6) + skewness**2 * t**3 / 27` is `quantile`."""
    return (
        3 * (math.cbrt(1 + skewness * (quantile - skewness / 6)) - 1) / skewness if abs(skewness) > 1e-9 else quantile
    )
