"""Assigns unrouted rows to a period that the operator has discarded. See journal/held-rounds.md."""

from collections.abc import Sequence

from fedrouter.client.ledger.state import DATED_BIT, NO_INDEX, Ledger


def assign_discarded_periods(ledger: Ledger, first_evaluation: int, periods: Sequence[tuple[int, int]]) -> None:
    """An unrouted row otherwise has the period of its first pass, which can follow the discarded one.

    A version is a Unix time in milliseconds, so a timestamp decides. A row without one, from `first_evaluation` on,
    is discarded if the firm took part in no round of the period.
    """
    evaluations = ledger.evaluations.values[first_evaluation:]
    last_round_id = max((release.round_id for release in ledger.header.releases), default=0)
    for start_version, end_version in periods:
        is_dated, times_ms = evaluations["label_kinds"] & DATED_BIT > 0, evaluations["time_ms"]
        is_inside = is_dated & (start_version <= times_ms) & (times_ms < end_version)
        is_inside |= ~is_dated & (0 < last_round_id < start_version)
        is_inside &= (evaluations["is_routed"] == 0) & (evaluations["cell"] == NO_INDEX)
        evaluations["period"][is_inside] = start_version
