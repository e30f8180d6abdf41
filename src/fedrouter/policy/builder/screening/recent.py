"""Detection of firms whose cost unit or score direction differs between their first and their latest period.

The fit merges the periods, so its screening sees such a firm as a noisy source. See journal/bug-late-faults.md.
"""

from collections.abc import Mapping

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.evidence import combine_keys
from fedrouter.policy.builder.incremental.contrasts import Observations
from fedrouter.policy.builder.screening import MAX_FIRM_COST_RATIO, MIN_SCREENED_FIRM_COUNT, compute_medians
from fedrouter.policy.builder.settings import compute_critical_score

_MIN_SAMPLE_COUNT = 30
# In log cost. Without it, noise would hide half of the errors of exactly MAX_FIRM_COST_RATIO.
_COST_TOLERANCE = 0.25
# Scores must move by this share of what an inversion implies, and by this much quality.
_MIN_INVERSION_SHARE, _MIN_QUALITY_STEP = 0.7, 0.15
_MAX_SCORE_VARIANCE = 0.25


def describe_recent_faults(
    quality: Observations, costs: Observations, costs_by_model: Mapping[str, Observations], firm_count: int
) -> list[tuple[int, str]]:
    """Return the index of each flagged firm with a reason. The predictions are those of the previous table."""
    reason = "latest scores are about 1 minus its earlier ones (inverted scale or another grader?); check its log"
    faults = [(firm, reason) for firm in np.flatnonzero(_find_inversions(quality, firm_count)).tolist()]
    reason = "latest {} are about {:.3g} times its earlier ones (wrong unit?); check its log"
    reasons: dict[int, str] = {}
    # A firm with too few rows of each model can still have enough in all.
    for subject, rows in [("costs", costs), *((f"costs of {name}", rows) for name, rows in costs_by_model.items())]:
        steps = _measure_cost_steps(rows, firm_count)
        for firm in np.flatnonzero(np.abs(steps) > np.log(MAX_FIRM_COST_RATIO) - _COST_TOLERANCE).tolist():
            reasons.setdefault(firm, reason.format(subject, np.exp(steps[firm])))
    return faults + list(reasons.items())


def _measure_cost_steps(costs: Observations, firm_count: int) -> Array:
    """Return the log ratio [firm_count] of each firm's latest costs to its first."""
    costs = costs.select_rows((costs.observed > 0) & (costs.predicted > 0))
    costs = costs._replace(observed=np.log(costs.observed), predicted=np.log(costs.predicted))
    rows = _predict_latest_period(costs, firm_count)[0]
    return _average_by_firm(rows, rows.observed - rows.predicted, firm_count)


def _find_inversions(quality: Observations, firm_count: int) -> Array:
    rows, effective_counts = _predict_latest_period(quality, firm_count)
    implied_steps = 1 - 2 * rows.predicted
    sizes = np.sqrt(_average_by_firm(rows, implied_steps**2, firm_count))
    steps = _average_by_firm(rows, implied_steps * (rows.observed - rows.predicted), firm_count) / (sizes + 1e-9)
    is_significant = steps * np.sqrt(effective_counts / _MAX_SCORE_VARIANCE) > compute_critical_score(firm_count)
    return np.asarray(is_significant & (steps > np.maximum(_MIN_INVERSION_SHARE * sizes, _MIN_QUALITY_STEP)))


def _predict_latest_period(rows: Observations, firm_count: int) -> tuple[Observations, Array]:
    """Return each firm's latest rows, with its mean residual in its first period added to their predictions.

    Also return the effective sample counts [firm_count] of the difference between the two periods.
    """
    rows = _add_median_residuals(rows, firm_count) if len(rows.counts) else rows
    period_count, firms = rows.periods.max(initial=0) + 1, np.arange(firm_count)
    counts = np.bincount(rows.firms * period_count + rows.periods, rows.counts, firm_count * period_count)
    counts = counts.reshape(firm_count, period_count)
    is_usable = counts >= _MIN_SAMPLE_COUNT
    first_periods, latest_periods = is_usable.argmax(axis=1), is_usable.cumsum(axis=1).argmax(axis=1)
    first, latest = (
        rows.select_rows((rows.periods == periods[rows.firms]) & (first_periods < latest_periods)[rows.firms])
        for periods in (first_periods, latest_periods)
    )
    offsets = _average_by_firm(first, first.observed - first.predicted, firm_count)
    effective_counts = 1 / (1 / np.maximum(counts[firms, [first_periods, latest_periods]], 1)).sum(axis=0)
    return latest._replace(predicted=latest.predicted + offsets[latest.firms]), effective_counts


def _add_median_residuals(rows: Observations, firm_count: int) -> Observations:
    """Add the median firm's residual per model and period to the predictions, so that a changed model flags no firm."""
    keys, groups = np.unique(combine_keys((rows.models, rows.periods)), return_inverse=True)
    sums, counts = (
        np.bincount(rows.firms * len(keys) + groups, values, firm_count * len(keys)).reshape(firm_count, -1)
        for values in (rows.counts * (rows.observed - rows.predicted), rows.counts)
    )
    medians = compute_medians(np.ma.masked_array(sums / np.maximum(counts, 1e-9), counts == 0))
    has_majority = np.count_nonzero(counts, axis=0) >= MIN_SCREENED_FIRM_COUNT
    return rows._replace(predicted=rows.predicted + medians[groups]).select_rows(has_majority[groups])


def _average_by_firm(rows: Observations, values: Array, firm_count: int) -> Array:
    sums, counts = (np.bincount(rows.firms, entry, firm_count) for entry in (rows.counts * values, rows.counts))
    return np.asarray(sums / np.maximum(counts, 1e-9))
