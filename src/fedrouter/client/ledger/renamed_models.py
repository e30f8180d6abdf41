"""Follows rows that are now credited to another model, as after a change of an alias or of the pool.

Cut into cells anew, they would be in two different sums. So a cell moves to the other model whole, with its frozen
values, or its moved rows are never released. See journal/privacy-check.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.cells import count_current_rows
from fedrouter.client.ledger.corrections import ALL_FIELDS, compare_logged_values
from fedrouter.client.ledger.floor_increase import merge_records
from fedrouter.client.ledger.state import NO_INDEX, VALUE_FIELDS, Ledger
from fedrouter.numerics.arrays import Array

# Two different models seldom get equal scores on this share of the same queries.
_MIN_AGREEMENT_SHARE = 0.95
_MIN_CORRELATION = 0.95
# Evaluations that replace those of another model are the same rows if this share keeps its score or its cost.
_MIN_UNEDITED_SHARE = 0.5
_MAX_CHANCE_SHARE = 0.1
# With long prompts, two models at one price have costs within a few percent.
_COST_TOLERANCE = 1e-3


def move_renamed_cells(ledger: Ledger, old_evaluation_count: int) -> None:
    """Give a cell to each evaluation that repeats a frozen one of its query. Call this after reading the log."""
    if not old_evaluation_count:
        return
    evaluations = ledger.evaluations.values
    is_frozen, times_seconds = evaluations["cell"] != NO_INDEX, evaluations["oldest_time_seconds"]
    is_waiting = ~is_frozen & (np.arange(len(evaluations)) < old_evaluation_count)
    for is_source in (is_waiting, is_frozen):
        new_indices, old_indices = _find_renamed_evaluations(ledger, old_evaluation_count, is_source)
        # A row without a timestamp is as old as the first pass that read it, under any model.
        times_seconds[new_indices] = np.minimum(times_seconds[new_indices], times_seconds[old_indices])
    new_indices, old_indices = np.hstack([(new_indices, old_indices), _find_returns_from_merged_cells(ledger)])
    if not len(new_indices):
        return
    own_cells = evaluations["cell"][new_indices]
    np.subtract.at(ledger.cells.values["size"], own_cells[evaluations["row_count"][new_indices] > 0], 1)
    keys = np.stack([evaluations["cell"][old_indices], evaluations["model"][new_indices]])
    (old_cells, models), member_cells = np.unique(keys, axis=1, return_inverse=True)
    member_cells = member_cells.ravel()
    evaluations["cell"][new_indices] = ledger.cells.count + member_cells
    for name in ("row_count", "frozen_logged_cost", "frozen_mix_ratio", *VALUE_FIELDS):
        evaluations[name][new_indices] = evaluations[name][old_indices]
    cells, sizes = ledger.cells.values[old_cells], np.bincount(member_cells, evaluations["row_count"][new_indices] > 0)
    # A regraded member may be another model's answer, to which the frozen score does not apply.
    is_regraded = ~compare_logged_values(evaluations[new_indices], evaluations[old_indices])[0]
    cells["is_erased"] |= (sizes != cells["size"]) | (np.bincount(member_cells, is_regraded) > 0)
    cells["model"], cells["size"], cells["corrected_fields"] = models, sizes, ALL_FIELDS
    cells["first_sequence"] = cells["end_sequence"] = 0
    ledger.cells.extend(len(cells))[:] = cells
    if (has_returned := own_cells != NO_INDEX).any():
        # The merge keeps the record of the uploads that held the earlier cells.
        targets = np.arange(ledger.cells.count)
        targets[own_cells[has_returned]] = evaluations["cell"][new_indices[has_returned]]
        ledger.cells.values["offsets"][own_cells[has_returned]] = 0
        merge_records(ledger.cells, np.unique(targets, return_inverse=True)[1], evaluations["cell"])


def list_moved_evaluations(ledger: Ledger) -> Array:
    """Return pairs [2, n] of an absent evaluation and the one of another model under which its row stayed longer."""
    evaluations = ledger.evaluations.values
    # The spare last entry is for NO_INDEX.
    is_in_moved_cell = np.append(ledger.cells.values["corrected_fields"] == ALL_FIELDS, False)[evaluations["cell"]]
    has_moved_row = np.isin(evaluations["query"], evaluations["query"][is_in_moved_cell])
    members = np.flatnonzero(has_moved_row & (evaluations["cell"] != NO_INDEX))
    counts = evaluations["absent_pass_count"]
    members = members[np.argsort(counts[members], kind="stable")]
    # A move copies the frozen score.
    keys = evaluations["query"][members].astype(np.int64) << 32 | evaluations["quality"][members].view(np.uint32)
    _, positions, indices = np.unique(keys, return_index=True, return_inverse=True)
    pairs = np.stack([members, members[positions][indices]])
    return np.asarray(pairs[:, counts[pairs[0]] > counts[pairs[1]]])


def _find_returns_from_merged_cells(ledger: Ledger) -> Array:
    """Return the pairs of `list_moved_evaluations` whose rows return, after a floor increase has merged their cells."""
    evaluations, sizes, pairs = ledger.evaluations.values, ledger.cells.values["size"], list_moved_evaluations(ledger)
    own_cells, other_cells = evaluations["cell"][pairs]
    has_vote, row_counts = evaluations["row_count"][pairs[0]] > 0, count_current_rows(ledger)
    moves = np.unique(own_cells.astype(np.int64) * len(sizes) + other_cells, return_inverse=True)[1]
    is_merged = (np.bincount(moves, has_vote)[moves] == sizes[own_cells]) & (sizes[own_cells] < sizes[other_cells])
    keys = other_cells.astype(np.int64) * len(ledger.header.models) + evaluations["model"][pairs[0]]
    is_returning = is_merged & (row_counts[pairs[0]] > 0) & (row_counts[pairs[1]] == 0)
    return np.asarray(pairs[:, is_merged & np.isin(keys, keys[is_returning])])


def _find_renamed_evaluations(ledger: Ledger, old_evaluation_count: int, is_source: Array) -> tuple[Array, Array]:
    """Return evaluations that this pass added or found again, and for each the one of `is_source` that had its row."""
    evaluations = ledger.evaluations.values
    is_new = (evaluations["absent_pass_count"] > 0) & (evaluations["cell"] == NO_INDEX)
    is_new[old_evaluation_count:] = True
    pairs = _list_siblings(ledger, np.flatnonzero(is_new), is_source & ~is_new)
    if not pairs.size:
        return pairs[0], pairs[1]
    row_counts = count_current_rows(ledger)
    new_indices, old_indices = pairs[:, row_counts[pairs[0]] > 0]
    new, old, is_absent = evaluations[new_indices], evaluations[old_indices], row_counts[old_indices] == 0
    has_same_score, has_same_cost = compare_logged_values(new, old)
    is_renamed = np.zeros(len(new), np.bool_)
    model_pairs = 2 * (old["model"].astype(np.intp) * len(ledger.header.models) + new["model"]) + is_absent
    for model_pair in np.unique(model_pairs):
        rows = np.flatnonzero(model_pairs == model_pair)
        if is_absent[rows[0]]:
            is_renamed[rows] = _find_replaced_rows(new[rows], old[rows])
        else:
            is_renamed[rows] = (has_same_score & has_same_cost)[rows].mean() >= _MIN_AGREEMENT_SHARE
    new_indices, positions = np.unique(new_indices[is_renamed], return_index=True)
    return new_indices, old_indices[is_renamed][positions]


def _find_replaced_rows(new: Array, old: Array) -> NDArray[np.bool_]:
    """Return which of one model's evaluations `new` may be the absent `old` ones again, with a score or cost edited."""
    # Each row is paired with a random other one. In a sorted log, its neighbor would have about the same value.
    order = np.random.default_rng(0).permutation(len(old))
    other_rows = old[np.roll(order, 1)[np.argsort(order)]]
    (has_same_score, has_same_cost), (has_chance_score, has_chance_cost) = (
        compare_logged_values(new, values, _COST_TOLERANCE) for values in (old, other_rows)
    )
    has_same_time = new["time_ms"] == old["time_ms"]
    # Scores on another scale lie on a line.
    new_scores, old_scores = (values["logged_quality"] - values["logged_quality"].mean() for values in (new, old))
    if (
        has_same_score.mean() >= min(_MIN_AGREEMENT_SHARE, has_chance_score.mean() + _MIN_UNEDITED_SHARE)
        or has_same_cost.mean() >= has_chance_cost.mean() + _MIN_UNEDITED_SHARE
        or _compute_common_ratio_share(new, old) >= _compute_common_ratio_share(new, other_rows) + _MIN_UNEDITED_SHARE
        or (has_same_score & has_same_time).mean() >= _MIN_UNEDITED_SHARE
        or abs(new_scores @ old_scores) > _MIN_CORRELATION * np.linalg.norm(new_scores) * np.linalg.norm(old_scores)
    ):
        return np.ones(len(new), np.bool_)
    # If scores often agree by chance, withholding only the rows that agree would bias the others.
    return np.asarray(has_same_score & (has_same_cost | has_same_time) & (has_chance_score.mean() < _MAX_CHANCE_SHARE))


def _compute_common_ratio_share(new: Array, old: Array) -> float:
    """Return the share of pairs whose logged costs have the median ratio, as after a change of the currency."""
    is_paid = (old["logged_cost"] > 0) & (new["logged_cost"] > 0)
    ratios = new["logged_cost"][is_paid] / old["logged_cost"][is_paid].astype(np.float64)
    return float(np.isclose(ratios, np.median(ratios), _COST_TOLERANCE, 0).sum() / len(old)) if len(ratios) else 0.0


def _list_siblings(ledger: Ledger, indices: Array, is_source: Array) -> Array:
    """Return all pairs [2, n] of one of the evaluation `indices` and one of `is_source` with the same query."""
    evaluations = ledger.evaluations.values
    pairs = np.stack([indices, ledger.queries.values["last_evaluation"][evaluations["query"][indices]]])
    source_pairs = [pairs[:, :0]]
    while pairs.size:
        source_pairs.append(pairs[:, is_source[pairs[1]]])
        pairs[1] = evaluations["previous"][pairs[1]]
        pairs = pairs[:, pairs[1] != NO_INDEX]
    return np.concatenate(source_pairs, axis=1)
