"""Decides which rows without a timestamp or a table version precede a price change.

Such a row has the time of the run that first read it, and was logged since the release before that run. If the price
changed in between, only the costs show how many rows paid the old one. See journal/bug-round-undoes-price.md.
"""

import numpy as np

from fedrouter.client.ledger.price_factors import compute_row_factors
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec
from fedrouter.numerics.arrays import Array

_MIN_REFERENCE_ROW_COUNT = 500


def date_rows_by_cost(ledger: Ledger, model: ModelSpec, row_indices: Array, tokens: Array) -> None:
    """Move evaluations of each such run before the change, so that the run's mean cost stays as it was.

    `row_indices` are the rows of `model` without a timestamp that this pass has read, and `tokens` [n, 2] their counts.
    """
    rows, evaluations = ledger.rows.values, ledger.evaluations.values
    members = rows["evaluation"][row_indices]
    run_times_ms = np.where(evaluations["is_routed"][members], 0, evaluations["time_ms"][members])
    is_paid = (rows["cost"][row_indices] > 0) & ~np.isnan(rows["quality"][row_indices])
    release_times_ms = [release.time_ms for release in ledger.header.releases if release.kind != "erasure"]
    change_times_ms = [change.effective_time_ms for change in model.price_changes]
    for end_ms in np.unique(run_times_ms).tolist():
        start_ms = max((time_ms for time_ms in release_times_ms if time_ms < end_ms), default=end_ms)
        early_times_ms = [time_ms - 1 for time_ms in change_times_ms if start_ms < time_ms <= end_ms]
        # An earlier pass may have moved them.
        if not early_times_ms or np.isin(early_times_ms, run_times_ms).any():
            continue
        selected = np.flatnonzero((run_times_ms == end_ms) & is_paid)
        indices, run_members = row_indices[selected], members[selected]
        # Frozen costs are kept, unless a backdated price has changed their factor.
        if not len(indices) or np.isclose(rows["cost"][indices], evaluations["cost"][run_members], 0.02).mean() >= 0.5:
            continue
        times_ms = np.full(len(indices), early_times_ms[0])
        early_costs = rows["logged_cost"][indices] / compute_row_factors(model, times_ms, times_ms, tokens[selected])
        references = _list_earlier_costs(ledger, model, start_ms)[-max(len(indices), _MIN_REFERENCE_ROW_COUNT) :]
        if not len(references):
            continue
        is_early = _find_early_rows(run_members, early_costs[0], rows["cost"][indices], references)
        evaluations["time_ms"][run_members[is_early]] = early_times_ms[0]
        rows["cost"][indices[is_early]], rows["unclipped_cost"][indices[is_early]] = early_costs[:, is_early]


def _find_early_rows(members: Array, early_costs: Array, late_costs: Array, references: Array) -> Array:
    """Return which rows take their `early_costs`, so that the mean is that of `references`.

    They are the first evaluations `members` in log order, in reverse, or by cost: whichever keeps the spread best.
    """
    _, first_rows, labels = np.unique(members, return_index=True, return_inverse=True)
    differences, indices = np.bincount(labels, early_costs - late_costs), np.arange(len(first_rows))
    excess, candidates = late_costs.sum() - references.mean() * len(members), []
    for order in (indices, indices[::-1], np.argsort(np.sign(differences) * late_costs[first_rows], kind="stable")):
        early_count = np.abs(excess + np.append(0, differences[order].cumsum())).argmin()
        candidates.append(np.isin(labels, order[:early_count]))
    deviations = np.log(np.where(candidates, early_costs, late_costs)).std(axis=1)
    return np.asarray(candidates[np.abs(deviations - np.log(references).std()).argmin()])


def _list_earlier_costs(ledger: Ledger, model: ModelSpec, end_ms: int) -> Array:
    """Return the costs above 0 of the evaluations of `model` up to `end_ms`, at the registered price, in time order."""
    rows, evaluations = ledger.rows.values, ledger.evaluations.values
    # A repeat has the time of its first row, and may have paid a later price.
    costs, (indices, first_rows) = evaluations["cost"].copy(), np.unique(rows["evaluation"], return_index=True)
    costs[indices] = rows["cost"][first_rows]
    is_selected = (evaluations["model"] == ledger.header.models.index(model.name)) & (costs > 0)
    is_selected &= evaluations["time_ms"] <= end_ms
    return np.asarray(costs[is_selected][np.argsort(evaluations["time_ms"][is_selected], kind="stable")])
