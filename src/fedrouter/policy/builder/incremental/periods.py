"""The spans of time that the builder compares. They follow the evidence, not the rounds. See journal/cadence.md."""

import numpy as np

from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.evidence import Evidence

# No change needs more evaluations to show, so earlier spans beyond this count merge.
_SUFFICIENT_EVALUATION_COUNT, _MIN_SPAN_COUNT = 100_000, 6
_MIN_FIRMS_PER_PERIOD, _MAX_PERIOD_COUNT = 3, 1024
# Two spans merge if they hold at most this share of the evaluations after them. A change within a span is then
# compared at a boundary that keeps at least two thirds of its evidence.
_MAX_SPAN_SHARE = 0.7


def list_common_periods(evidence: Evidence) -> Array:
    """Return the sorted starts of the spans after the first logs that several firms report, which one cannot invent.

    A span is a period that they all report, or else a run of consecutive periods.
    """
    cells, firm_count = np.flatnonzero(evidence.cell_periods != INITIAL_PERIOD), len(evidence.firm_ids)
    periods, min_count = np.unique(evidence.cell_periods[cells]), min(_MIN_FIRMS_PER_PERIOD, (firm_count + 1) // 2)
    pairs = periods.searchsorted(evidence.cell_periods[cells]) * firm_count
    pairs = np.unique(pairs + evidence.firms[evidence.cell_centroids[cells]])
    firm_lists = np.split(pairs % firm_count, pairs.searchsorted(firm_count * np.arange(1, len(periods) + 1)))
    starts, run_start, run_firms = [], INITIAL_PERIOD, set[int]()
    for period, firms in zip(periods.tolist(), firm_lists, strict=False):
        if not run_firms or len(firms) >= min_count:
            run_start = period
        run_firms.update(firms.tolist())
        if len(run_firms) >= min_count:
            starts.append(run_start)
            run_firms.clear()
    return np.array(starts[-_MAX_PERIOD_COUNT:], np.int64)


def select_period_starts(evidence: Evidence, periods: Array, required_version: int) -> tuple[int, ...]:
    """Return those of the sorted `periods` that clients keep apart, including the first from `required_version` on.

    The spans grow geometrically with the evaluations after them, so a few cover any number of rounds.
    """
    counts = np.bincount(periods.searchsorted(evidence.cell_periods, "right") - 1, evidence.cell_counts, len(periods))
    starts, later_count, span_count = list[int](), 0.0, 0.0
    for index in range(len(periods) - 1, 0, -1):
        span_count += counts[index]
        if later_count > _SUFFICIENT_EVALUATION_COUNT and len(starts) >= _MIN_SPAN_COUNT:
            break
        if index == 1 or span_count + counts[index - 1] > _MAX_SPAN_SHARE * later_count:
            starts.append(int(periods[index]))
            later_count, span_count = later_count + span_count, 0.0
    required_starts = periods[periods >= required_version][:1].tolist() if required_version else []
    return tuple(sorted({*starts, *required_starts}))
