"""Counts, by cause, the evaluations of the log that a release lacks."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from fedrouter.client.ledger.discarded_rows import find_discarded_cells
from fedrouter.client.ledger.retirement import LogCoverage
from fedrouter.client.ledger.state import NO_INDEX, Ledger, WithholdReason, is_in_last_release
from fedrouter.numerics.arrays import Array

WAITING_CAUSE = "waiting"


def count_unsent_evaluations(
    ledger: Ledger, coverage: LogCoverage, models: Sequence[str], is_selected: Array
) -> Counter[str]:
    """Call this after `sum_live_evidence`. An evaluation counts toward its first cause; docs/client.md lists them."""
    evaluations, cells = ledger.evaluations.values, ledger.cells.values
    indices = np.flatnonzero(is_selected & coverage.is_evaluation_present)
    # The spare last entries are for NO_INDEX.
    is_in_sent_cell = np.append(is_in_last_release(cells), False)[evaluations["cell"][indices]]
    if not len(indices := indices[~is_in_sent_cell | (evaluations["row_count"][indices] == 0)]):
        return Counter()
    member_cells, queries = evaluations["cell"][indices], ledger.queries.values[evaluations["query"][indices]]

    def select_members(is_cell_selected: Array) -> Array:
        return np.asarray(np.append(is_cell_selected, False)[member_cells])

    def select_cells_with(is_evaluation_selected: Array) -> Array:
        return np.asarray(np.isin(member_cells, evaluations["cell"][is_evaluation_selected]) & has_cell)

    has_cell = member_cells != NO_INDEX
    is_retired = select_members(~coverage.classify_cells().is_live) if has_cell.any() else has_cell
    is_cell_discarded = find_discarded_cells(ledger, coverage.is_discarded)
    reasons, hold_ids = queries["withhold_reasons"].copy(), evaluations["hold_id"][indices]
    is_rewritten = np.array([False, *(hold.resolution == "rewritten" for hold in ledger.header.holds)])[hold_ids]
    reasons[hold_ids > 0] |= WithholdReason.SUSPECTED_DUPLICATE.value
    reasons[is_rewritten] |= WithholdReason.DUPLICATE.value
    conditions = {name.lower(): reasons & reason.value > 0 for name, reason in WithholdReason.__members__.items()}
    conditions |= {
        "model_retired": ~np.isin(ledger.header.models, models)[evaluations["model"][indices]],
        "near_copy": has_cell & (evaluations["row_count"][indices] == 0),
        "period_discarded": coverage.is_discarded[indices] | select_members(is_cell_discarded),
        "too_old": coverage.is_too_old[indices] | select_cells_with(coverage.is_too_old),
        "cell_withdrawn": select_members(cells["is_erased"]),
        "cell_edited": is_retired & select_cells_with(coverage.is_edited),
        "cell_rows_absent": is_retired,
        "cell_not_releasable": has_cell,
        WAITING_CAUSE: ~has_cell,
    }
    counts = np.bincount(np.argmax(list(conditions.values()), axis=0), minlength=len(conditions))
    return +Counter(dict(zip(conditions, counts.tolist(), strict=True)))
