"""Records each row's period, and finds the rows of the periods that the operator has discarded.

See journal/row-periods.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import DATED_BIT, NO_INDEX, RESCORED_BIT, Ledger
from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.numerics.arrays import Array


class Periods(NamedTuple):
    """The version of the table in force, and the half-open ranges of versions that are discarded."""

    table_version: int = INITIAL_PERIOD
    discarded_ranges: Sequence[tuple[int, int]] = ()


NO_PERIODS = Periods()


def assign_periods(ledger: Ledger, first_evaluation: int, periods: Periods) -> None:
    """Give the unrouted evaluations from `first_evaluation` on the period of this pass, or a discarded one before it.

    A version is a Unix time in milliseconds, so a timestamp decides. A row without one is discarded if the firm took
    part in no round of the period. The other rows of a first log keep INITIAL_PERIOD.
    """
    evaluations = ledger.evaluations.values[first_evaluation:]
    is_unrouted, is_dated = evaluations["is_routed"] == 0, evaluations["label_kinds"] & DATED_BIT > 0
    if first_evaluation:
        evaluations["period"][is_unrouted] = periods.table_version
    else:
        ledger.header.first_table_version = periods.table_version
    last_round_id = max((release.round_id for release in ledger.header.releases), default=0)
    for start_version, end_version in periods.discarded_ranges:
        is_inside = is_dated & (start_version <= evaluations["time_ms"]) & (evaluations["time_ms"] < end_version)
        is_inside |= ~is_dated & (0 < last_round_id < start_version)
        evaluations["period"][is_inside & is_unrouted] = start_version
    # A range ends when it is discarded, so only a range that is already known can hold an earlier repeat alone.
    evaluations = ledger.evaluations.values
    rescored = np.flatnonzero(evaluations["label_kinds"] & RESCORED_BIT)
    evaluations["label_kinds"][rescored] &= ~np.uint32(RESCORED_BIT)
    rescored = rescored[~_is_in_ranges(evaluations["repeat_period"][rescored], periods.discarded_ranges)]
    missed_versions = (start for start, _ in periods.discarded_ranges if 0 < last_round_id < start)
    evaluations["repeat_period"][rescored] = next(missed_versions, periods.table_version * bool(first_evaluation))


def find_discarded_evaluations(ledger: Ledger, ranges: Sequence[tuple[int, int]]) -> NDArray[np.bool_]:
    """A timestamp is not compared with `ranges`, because crafted ones would then bisect the time of a released row."""
    evaluations, first_version = ledger.evaluations.values, ledger.header.first_table_version
    is_discarded = _is_in_ranges(evaluations["period"], ranges) | _is_in_ranges(evaluations["repeat_period"], ranges)
    if _is_in_ranges(np.array(first_version), ranges):
        is_later = (evaluations["label_kinds"] & DATED_BIT > 0) & (evaluations["time_ms"] >= first_version)
        is_discarded |= is_later & (evaluations["period"] == INITIAL_PERIOD)
    return is_discarded


def _is_in_ranges(periods: Array, ranges: Sequence[tuple[int, int]]) -> NDArray[np.bool_]:
    is_inside = np.zeros(periods.shape, np.bool_)
    for start_version, end_version in ranges:
        is_inside |= (start_version <= periods) & (periods < end_version)
    return is_inside


def find_discarded_cells(ledger: Ledger, is_discarded: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the cells whose sums hold one of the evaluations that `is_discarded` marks."""
    members = ledger.evaluations.values[["cell", "row_count"]][is_discarded]
    cells = members["cell"][(members["cell"] != NO_INDEX) & (members["row_count"] > 0)]
    return np.bincount(cells, minlength=ledger.cells.count) > 0
