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
    """Give a cell to each evaluation that repeats a frozen one of its query. Call this after reading the log."""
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
    """Return evaluations that this pass added or found again, and for each the frozen one that had its row."""
    evaluations = ledger.evaluations.values
    is_new = (evaluations["absent_pass_count"] > 0) & (evaluations["cell"] == NO_INDEX)
    is_new[old_evaluation_count:] = True
    pairs = _list_frozen_siblings(ledger, np.flatnonzero(is_new))
    if not pairs.size:
        return pairs[0], pairs[1]
    values = compute_current_values(ledger)
    new_indices, old_indices = pairs[:, values.row_counts[pairs[0]] > 0]
    new, old, is_absent = evaluations[new_indices], evaluations[old_indices], values.row_counts[old_indices] == 0
    # A near copy has no frozen values.
    has_same_score, has_same_cost = (
        (getattr(values, name)[new_indices] == old[name]) | (old["row_count"] == 0) for name in ("quality", "cost")
    )
    model_pairs = 2 * (old["model"].astype(np.intp) * len(ledger.header.models) + new["model"]) + is_absent
    agreement_counts = np.bincount(model_pairs, has_same_score & (is_absent | has_same_cost))
    is_renamed = (agreement_counts >= _MIN_AGREEMENT_SHARE * np.bincount(model_pairs))[model_pairs]
    is_renamed |= is_absent & has_same_score & (has_same_cost | (new["time_ms"] == old["time_ms"]))
    new_indices, positions = np.unique(new_indices[is_renamed], return_index=True)
    return new_indices, old_indices[is_renamed][positions]


def _list_frozen_siblings(ledger: Ledger, indices: Array) -> Array:
    """Return all pairs [2, n] of one of the evaluation `indices` and a frozen evaluation of the same query."""
    evaluations = ledger.evaluations.values
    pairs = np.stack([indices, ledger.queries.values["last_evaluation"][evaluations["query"][indices]]])
    frozen_pairs = [pairs[:, :0]]
    while pairs.size:
        frozen_pairs.append(pairs[:, evaluations["cell"][pairs[1]] != NO_INDEX])
        pairs[1] = evaluations["previous"][pairs[1]]
        pairs = pairs[:, pairs[1] != NO_INDEX]
    return np.concatenate(frozen_pairs, axis=1)
