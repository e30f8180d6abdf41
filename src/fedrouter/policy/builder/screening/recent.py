"""Finds the sources whose scores or costs have stepped, unlike the other firms'. See journal/screening-model.md.

The fit merges the periods, so its screening sees only their mean.
"""

from collections.abc import Iterator

import numpy as np
from scipy import ndimage

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.grouping import combine_keys
from fedrouter.policy.builder.incremental.contrasts import COST, QUALITY, Observations
from fedrouter.policy.builder.incremental.residuals import TableResiduals
from fedrouter.policy.builder.screening import MIN_SCREENED_FIRM_COUNT, Fault
from fedrouter.policy.builder.screening.flags import MIN_FLAGGED_COST_RATIO
from fedrouter.policy.builder.settings import compute_critical_score

# The metric, the variance of one evaluation, the least step beyond noise, and the reason.
_TESTS = (
    (QUALITY, 0.25, 0.1, "latest scores of {models} moved by {size:+.2f} (inverted scale or another grader?)"),
    (
        COST,
        1.0,
        np.log(MIN_FLAGGED_COST_RATIO),
        "latest costs of {models} are about {size:.3g} times its earlier ones (wrong unit?)",
    ),
)


def list_recent_faults(residuals: TableResiduals, shifts: Array) -> Iterator[Fault]:
    """`shifts` [2, M, period_count, topic_count] are the detected changes of quality and of cost, as scores."""
    latest_period = residuals.table.header.latest_period
    table_shifts = shifts[:, :, None, residuals.periods.searchsorted(latest_period, "right") - 1]
    # New rows that too few firms have for a common period get one of their own.
    starts = np.union1d(residuals.periods, latest_period + 1)
    cell_periods = starts.searchsorted(residuals.evidence.cell_periods, "right") - 1
    for (metric, variance, min_step, reason), changes in zip(_TESTS, shifts - table_shifts, strict=True):
        rows = residuals.list_observations(metric, residuals.topics.region_topics, cell_periods)
        rows = rows.select_rows((rows.observed * rows.predicted > 0) | (metric is QUALITY))
        periods = residuals.periods.searchsorted(starts, "right")[rows.periods] - 1
        changed = metric.inverse_link(metric.link(rows.predicted) + changes[rows.models, periods, rows.topics])
        splits, own_steps, errors = _measure_steps(rows, metric is COST)
        steps = _measure_steps(rows._replace(predicted=changed), metric is COST)[1]
        if len(steps):
            labels, counts = np.unique(
                combine_keys((splits.models, splits.periods)), return_inverse=True, return_counts=True
            )[1:]
            steps -= (ndimage.median(steps, labels, np.arange(len(counts))) * (counts >= MIN_SCREENED_FIRM_COUNT))[
                labels
            ]
        # Neither a changed model explains a fault, nor a firm that has yet to follow that change.
        excesses = np.minimum(np.abs(steps), np.abs(own_steps)) - min_step
        excesses -= compute_critical_score(4 * len(steps)) * errors * np.sqrt(variance)
        for row in np.argsort(-excesses)[: np.count_nonzero(excesses > 0)]:
            yield Fault(
                splits.firms[row], splits.models[row], reason, np.exp(steps[row]) if metric is COST else steps[row]
            )


def _measure_steps(rows: Observations, is_logarithmic: bool) -> tuple[Observations, Array, Array]:
    """Return each period of a source but its first, the step in the source's residuals there, and its standard error.

    The error is for a variance of 1 per evaluation.
    """
    rows = rows.merge_rows(rows.models, rows.firms, rows.periods)
    residuals = np.log(rows.observed / rows.predicted) if is_logarithmic else rows.observed - rows.predicted
    sources = combine_keys((rows.models, rows.firms))
    starts, stops = sources.searchsorted(sources), sources.searchsorted(sources, "right")
    splits = np.flatnonzero(starts < np.arange(len(sources)))
    totals = np.pad(np.cumsum([rows.counts, rows.counts * residuals], axis=1), ((0, 0), (1, 0)))
    counts, sums = np.diff(totals[:, [starts[splits], splits, stops[splits]]], axis=1)
    return rows.select_rows(splits), np.diff(sums / counts, axis=0)[0], np.sqrt((1 / counts).sum(axis=0))
