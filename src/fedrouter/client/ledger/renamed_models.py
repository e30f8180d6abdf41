"""Follows rows that are now credited to another model, as after a change of an alias or of the pool.

Cut into cells anew, they would be in two different sums. So a cell moves to the other model whole, with its frozen
values. Rows that replace those of another model with other values are held, and so are those of a cell that does not
move whole. See journal/row-identity.md.
"""

import numpy as np

from fedrouter.client.identity.repeated_values import exceeds_chance
from fedrouter.client.identity.suspected_duplicates import is_later_evaluation
from fedrouter.client.ledger.cells import count_current_rows
from fedrouter.client.ledger.corrections import ALL_FIELDS, compare_logged_values
from fedrouter.client.ledger.floor_increase import merge_records
from fedrouter.client.ledger.holds import hold_evaluations
from fedrouter.client.ledger.state import DELETED_BIT, LOG_BIT, NEW_KEY_BIT, NO_INDEX, VALUE_FIELDS, Ledger
from fedrouter.numerics.arrays import Array

# Two different models seldom get equal scores on this share of the same queries.
_MIN_AGREEMENT_SHARE = 0.95
_MIN_CORRELATION = 0.95
# With long prompts, two models at one price have costs within a few percent.
_RATIO_TOLERANCE = 1e-3


def move_renamed_cells(ledger: Ledger, old_evaluation_count: int) -> None:
    """Give a cell to each evaluation that repeats a frozen one of its query. Call this after reading the log."""
    if not old_evaluation_count:
        return
    evaluations = ledger.evaluations.values
    is_frozen, times_seconds = evaluations["cell"] != NO_INDEX, evaluations["oldest_time_seconds"]
    is_waiting = ~is_frozen & (np.arange(len(evaluations)) < old_evaluation_count)
    for is_source in (is_waiting, is_frozen):
        new_indices, old_indices, doubtful = _find_renamed_evaluations(ledger, old_evaluation_count, is_source)
        # A row without a timestamp is as old as the first pass that read it, under any model.
        times_seconds[new_indices] = np.minimum(times_seconds[new_indices], times_seconds[old_indices])
        for name in ("period", "repeat_period"):
            evaluations[name][new_indices] = evaluations[name][old_indices]
        evaluations["label_kinds"][old_indices] |= DELETED_BIT
    new_indices, old_indices = np.hstack([(new_indices, old_indices), _find_returns_from_merged_cells(ledger)])
    is_moved = _find_whole_cells(ledger, new_indices, old_indices) | (evaluations["cell"][new_indices] != NO_INDEX)
    doubtful = np.union1d(doubtful[doubtful >= old_evaluation_count], new_indices[~is_moved])
    hold_evaluations(ledger, doubtful[evaluations["hold_id"][doubtful] == 0], "replaced_model")
    new_indices, old_indices = new_indices[is_moved], old_indices[is_moved]
    if not len(new_indices):
        return
    ledger.require_all_records("rows have moved to another model")
    own_cells = evaluations["cell"][new_indices]
    np.subtract.at(ledger.cells.values["size"], own_cells[evaluations["row_count"][new_indices] > 0], 1)
    keys = np.stack([evaluations["cell"][old_indices], evaluations["model"][new_indices]])
    (old_cells, models), member_cells = np.unique(keys, axis=1, return_inverse=True)
    member_cells = member_cells.ravel()
    evaluations["cell"][new_indices] = ledger.cells.count + member_cells
    for name in ("row_count", "frozen_logged_cost", "span_ms", "price_factor", *VALUE_FIELDS):
        evaluations[name][new_indices] = evaluations[name][old_indices]
    cells, sizes = ledger.cells.values[old_cells], np.bincount(member_cells, evaluations["row_count"][new_indices] > 0)
    # A regraded member may be another model's answer, to which the frozen score does not apply.
    is_regraded = ~compare_logged_values(evaluations[new_indices], evaluations[old_indices])[0]
    is_regraded &= evaluations["row_count"][new_indices] > 0
    cells["is_erased"] |= (sizes != cells["size"]) | (np.bincount(member_cells, is_regraded) > 0)
    cells["model"], cells["size"], cells["corrected_fields"] = models, sizes, ALL_FIELDS
    cells["first_sequence"] = cells["end_sequence"] = 0
    ledger.cells.extend(len(cells))[:] = cells
    if (has_returned := own_cells != NO_INDEX).any():
        # The merge keeps the record of the uploads that held the earlier cells.
        targets = np.arange(ledger.cells.count)
        targets[own_cells[has_returned]] = evaluations["cell"][new_indices[has_returned]]
        for name in ("offsets", "copy_count"):
            ledger.cells.values[name][own_cells[has_returned]] = 0
        merge_records(ledger.cells, np.unique(targets, return_inverse=True)[1], evaluations["cell"])


def _find_whole_cells(ledger: Ledger, new_indices: Array, old_indices: Array) -> Array:
    """Return the pairs whose old cell has all its votes among the pairs of one new model, with the same scores."""
    new, old = ledger.evaluations.values[new_indices], ledger.evaluations.values[old_indices]
    moves = np.unique(old["cell"].astype(np.int64) << 16 | new["model"], return_inverse=True)[1]
    vote_counts = np.bincount(moves, (old["row_count"] > 0) & compare_logged_values(new, old)[0])
    return np.asarray(vote_counts[moves] == ledger.cells.values["size"][old["cell"]])


def list_moved_evaluations(ledger: Ledger) -> Array:
    """Return pairs [2, n] of an absent evaluation and the one of another model under which its row stayed longer."""
    evaluations = ledger.evaluations.values
    if not (is_moved := ledger.cells.values["corrected_fields"] == ALL_FIELDS).any():
        return np.empty((2, 0), np.intp)
    # The spare last entry is for NO_INDEX.
    is_in_moved_cell = np.append(is_moved, False)[evaluations["cell"]]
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


def _find_renamed_evaluations(ledger: Ledger, old_evaluation_count: int, is_source: Array) -> tuple[Array, ...]:
    """Return evaluations that this pass added or found again, and for each the one of `is_source` that had its row.

    Also return those that replace an absent one of `is_source`, and may be its row with edited values.
    """
    evaluations = ledger.evaluations.values
    is_new = (evaluations["absent_pass_count"] > 0) & (evaluations["cell"] == NO_INDEX)
    is_new[old_evaluation_count:] = True
    pairs = _list_siblings(ledger, np.flatnonzero(is_new), is_source & ~is_new)
    if not pairs.size:
        return pairs[0], pairs[1], pairs[0]
    row_counts = count_current_rows(ledger)
    new_indices, old_indices = pairs[:, row_counts[pairs[0]] > 0]
    new, old, is_absent = evaluations[new_indices], evaluations[old_indices], row_counts[old_indices] == 0
    has_same_score, has_same_cost = compare_logged_values(new, old)
    is_renamed, is_later = np.zeros(len(new), np.bool_), is_later_evaluation(new, old)
    is_doubtful = is_absent & (new["label_kinds"] & (LOG_BIT | NEW_KEY_BIT) == LOG_BIT)
    model_pairs = 2 * (old["model"].astype(np.intp) * len(ledger.header.models) + new["model"]) + is_absent
    # A row with a new declared key is new, whatever its values.
    has_old_key = new["label_kinds"] & NEW_KEY_BIT == 0
    for model_pair in np.unique(model_pairs[has_old_key]):
        rows = np.flatnonzero((model_pairs == model_pair) & has_old_key)
        # A row that replaces another may have the cost of its new model.
        agreement_share = (has_same_score & (has_same_cost | is_absent))[rows].mean()
        if agreement_share >= _MIN_AGREEMENT_SHARE:
            # Two models that seldom fail agree as often, so a later row must repeat more than most scores.
            is_renamed[rows] = ~is_later[rows] | (agreement_share == 1)
            has_equal_cost = compare_logged_values(new[rows], old[rows], _RATIO_TOLERANCE)[1]
            is_doubtful[rows] |= has_equal_cost.mean() > 0.5 and bool((new["label_kinds"][rows] & LOG_BIT).all())
        elif is_absent[rows[0]] and not _has_related_values(new[rows], old[rows]):
            is_doubtful[rows] &= ~is_later[rows] | (has_same_score & has_same_cost)[rows]
    doubtful_indices = np.setdiff1d(new_indices[is_doubtful], new_indices[is_renamed])
    new_indices, positions = np.unique(new_indices[is_renamed], return_index=True)
    return new_indices, old_indices[is_renamed][positions], doubtful_indices


def _has_related_values(new: Array, old: Array) -> bool:
    """Return whether most pairs have one score or one ratio of costs, or their scores lie on a line."""
    new_scores, old_scores = (values["logged_quality"] - values["logged_quality"].mean() for values in (new, old))
    is_linear = abs(new_scores @ old_scores) > _MIN_CORRELATION * np.linalg.norm(new_scores) * np.linalg.norm(
        old_scores
    )
    ratios = new["logged_cost"] / np.where(old["logged_cost"] > 0, old["logged_cost"], np.inf)
    has_same_score, has_chance_score = (compare_logged_values(new, values)[0] for values in (old, np.roll(old, 1)))
    return (
        bool(is_linear)
        or exceeds_chance(has_same_score, float(has_chance_score.mean()))
        or exceeds_chance(np.isclose(ratios, np.median(ratios), _RATIO_TOLERANCE, 0), 0)
    )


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
