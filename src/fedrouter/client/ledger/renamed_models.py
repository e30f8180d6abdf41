"""Follows rows that are now credited to another model, as after a change of an alias or of the pool.

Cut into cells anew, they would be in two different sums. So a cell moves to the other model whole, with its frozen
values, or its moved rows are never released. See journal/privacy-check.md.
"""

import numpy as np

from fedrouter.client.ledger.cells import compute_current_values
from fedrouter.client.ledger.corrections import ALL_FIELDS
from fedrouter.client.ledger.state import NO_INDEX, VALUE_FIELDS, Ledger
from fedrouter.numerics.arrays import Array

# Two different models seldom get equal scores on this share of the same queries.
_MIN_AGREEMENT_SHARE = 0.95


def move_renamed_cells(ledger: Ledger, old_evaluation_count: int) -> None:
    """Give a cell to each evaluation from `old_evaluation_count` on that replaces a frozen one of its query."""
    if not old_evaluation_count:
        return
    new_indices, old_indices = _find_renamed_evaluations(ledger, old_evaluation_count)
    if not len(new_indices):
        return
    evaluations = ledger.evaluations.values
    keys = np.stack([evaluations["cell"][old_indices], evaluations["model"][new_indices]])
    (old_cells, models), member_cells = np.unique(keys, axis=1, return_inverse=True)
    member_cells = member_cells.ravel()
    evaluations["cell"][new_indices] = ledger.cells.count + member_cells
    for name in ("row_count", *VALUE_FIELDS):
        evaluations[name][new_indices] = evaluations[name][old_indices]
    cells, sizes = ledger.cells.values[old_cells], np.bincount(member_cells, evaluations["row_count"][new_indices] > 0)
    cells["is_erased"] |= sizes != cells["size"]
    cells["model"], cells["size"], cells["corrected_fields"] = models, sizes, ALL_FIELDS
    cells["first_sequence"] = cells["end_sequence"] = 0
    ledger.cells.extend(len(cells))[:] = cells


def _find_renamed_evaluations(ledger: Ledger, old_evaluation_count: int) -> tuple[Array, Array]:
    """Return new evaluations, and for each the frozen one of the same query that had its row."""
    evaluations = ledger.evaluations.values
    new_indices, old_indices = _list_frozen_predecessors(evaluations, old_evaluation_count)
    if not len(new_indices):
        return new_indices, old_indices
    values = compute_current_values(ledger)
    is_absent = values.row_counts[old_indices] == 0
    new_indices, old_indices = new_indices[is_absent], old_indices[is_absent]
    new, old = evaluations[new_indices], evaluations[old_indices]
    # A near copy has no frozen values.
    has_same_score = (values.quality[new_indices] == old["quality"]) | (old["row_count"] == 0)
    pairs = old["model"].astype(np.intp) * len(ledger.header.models) + new["model"]
    is_renamed = (np.bincount(pairs, has_same_score) >= _MIN_AGREEMENT_SHARE * np.bincount(pairs))[pairs]
    is_renamed |= has_same_score & ((new["time_ms"] == old["time_ms"]) | (values.cost[new_indices] == old["cost"]))
    new_indices, positions = np.unique(new_indices[is_renamed], return_index=True)
    return new_indices, old_indices[is_renamed][positions]


def _list_frozen_predecessors(evaluations: Array, old_evaluation_count: int) -> Array:
    """Return all pairs [2, n] of a new evaluation and a frozen one of the same query."""
    pairs = np.tile(np.arange(old_evaluation_count, len(evaluations)), (2, 1))
    frozen_pairs = [pairs[:, :0]]
    while pairs.size:
        pairs[1] = evaluations["previous"][pairs[1]]
        pairs = pairs[:, pairs[1] != NO_INDEX]
        frozen_pairs.append(pairs[:, evaluations["cell"][pairs[1]] != NO_INDEX])
    return np.concatenate(frozen_pairs, axis=1)
