"""Records each row's period, and finds the rows of the periods that the operator has discarded.

See journal/row-periods.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import DATED_BIT, NO_INDEX, Ledger
from fedrouter.formats.period_sums import INITIAL_PERIOD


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


def find_discarded_evaluations(ledger: Ledger, ranges: Sequence[tuple[int, int]]) -> NDArray[np.bool_]:
    """A timestamp is not compared with `ranges`, because crafted ones would then bisect the time of a released row."""
    evaluations, first_version = ledger.evaluations.values, ledger.header.first_table_version
    is_discarded = np.zeros(len(evaluations), np.bool_)
    for start_version, end_version in ranges:
        is_discarded |= (start_version <= evaluations["period"]) & (evaluations["period"] < end_version)
        if start_version <= first_version < end_version:
            is_later = (evaluations["label_kinds"] & DATED_BIT > 0) & (evaluations["time_ms"] >= first_version)
            is_discarded |= is_later & (evaluations["period"] == INITIAL_PERIOD)
    return is_discarded


def find_discarded_cells(ledger: Ledger, is_discarded: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the cells whose sums hold one of the evaluations that `is_discarded` marks."""
    members = ledger.evaluations.values[["cell", "row_count"]][is_discarded]
    cells = members["cell"][(members["cell"] != NO_INDEX) & (members["row_count"] > 0)]
    return np.bincount(cells, minlength=ledger.cells.count) > 0
