"""Cuts each cluster's evaluations of one model, in log order, into frozen cells, and applies corrections to them."""

from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.identity.near_copies import CELL_COPY, CELL_START, compute_max_copy_distance, find_cell_roles
from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.numerics.arrays import Array

# Smaller differences are rounding by another export format, not edits.
_QUALITY_TOLERANCE = 0.006
_RELATIVE_COST_TOLERANCE = 0.02
_ABSOLUTE_COST_TOLERANCE = 1e-6
_RATIO_TOLERANCE = 1e-3
_QUALITY_FIELD, _COST_FIELD = 1, 2
_MAX_ROW_COUNT = 2**16 - 1


class CurrentValues(NamedTuple):
    """Per evaluation, the number of rows now in the log and their mean quality and cost."""

    row_counts: NDArray[np.int32]
    quality: NDArray[np.float32]
    cost: NDArray[np.float32]


def compute_current_values(ledger: Ledger) -> CurrentValues:
    count = ledger.evaluations.count
    values = CurrentValues(np.zeros(count, np.int32), np.zeros(count, np.float32), np.zeros(count, np.float32))
    _average_rows(ledger.rows.values, *values)
    return values


@njit(cache=True, nogil=True, error_model="numpy")
def _average_rows(rows: Array, row_counts: Array, quality: Array, cost: Array) -> None:
    for row in rows:
        index = row.evaluation
        row_counts[index] += 1
        share = np.float32(1) / np.float32(row_counts[index])
        quality[index] += (row.quality - quality[index]) * share
        cost[index] += (row.cost - cost[index]) * share


def freeze_cells(ledger: Ledger, values: CurrentValues, min_size: int, min_time_ms: int) -> None:
    """Freeze the releasable evaluations that are in no cell. The last cell of a run takes the remainder."""
    evaluations, cells, model_count = ledger.evaluations.values, ledger.cells, len(ledger.header.models)
    selection = np.empty((3, len(evaluations)), np.int32)
    member_count = _select_evaluations(
        (evaluations, ledger.queries.values, ledger.cluster_indices.values, values.row_counts),
        model_count,
        min_time_ms,
        selection,
    )
    members, member_queries, buckets = selection[:, :member_count]
    distances = [compute_max_copy_distance(mean, 1, ledger.origin.values) for mean in ledger.cluster_centers.values]
    max_distances = np.array(distances, np.int64).repeat(model_count)
    roles = find_cell_roles(ledger.signatures.values, member_queries, buckets, max_distances, min_size)
    first_cell = cells.count
    cells.extend(int(np.count_nonzero(roles == CELL_START))).view(np.uint8)[:] = 0
    _cut_cells(
        (evaluations, ledger.queries.values, cells.values),
        values,
        (members, buckets, roles),
        first_cell,
        len(max_distances),
    )


@njit(cache=True, nogil=True)
def _select_evaluations(
    inputs: tuple[Array, Array, Array, Array], model_count: int, min_time_ms: int, selection: Array
) -> int:
    """Fill the rows of `selection` with evaluations, their queries and their buckets. Return their count."""
    evaluations, queries, cluster_indices, row_counts = inputs
    count = 0
    for index in range(len(evaluations)):
        evaluation = evaluations[index]
        if evaluation.cell == NO_INDEX and row_counts[index] > 0 and evaluation.time_ms >= min_time_ms:
            query = queries[evaluation.query]
            if not query.is_barred and query.cluster != NO_INDEX:
                selection[0, count], selection[1, count] = index, evaluation.query
                selection[2, count] = cluster_indices[query.cluster] * model_count + evaluation.model
                count += 1
    return count


@njit(cache=True, nogil=True)
def _cut_cells(
    records: tuple[Array, Array, Array],
    values: CurrentValues,
    selection: tuple[Array, Array, Array],
    next_cell: int,
    bucket_count: int,
) -> None:
    evaluations, queries, cells = records
    members, buckets, roles = selection
    open_cells = np.full(bucket_count, NO_INDEX, np.int64)
    for position in range(len(members)):
        index, bucket = members[position], buckets[position]
        evaluation, cell = evaluations[index], open_cells[bucket]
        if roles[position] == CELL_START:
            cell = open_cells[bucket] = next_cell
            cells[cell].cluster, cells[cell].model = queries[evaluation.query].cluster, evaluation.model
            next_cell += 1
        evaluation.cell = cell
        # A copy keeps row_count=0 and zero values. With votes, many copies would outweigh the other members.
        if cell != NO_INDEX and roles[position] != CELL_COPY:
            cells[cell].size += 1
            evaluation.row_count = min(values.row_counts[index], _MAX_ROW_COUNT)
            evaluation.quality, evaluation.cost = values.quality[index], values.cost[index]


def apply_corrections(ledger: Ledger, values: CurrentValues, min_size: int) -> NDArray[np.uint8]:
    """Replace the values of the cells that may be corrected. Return, per evaluation, the fields that still differ."""
    evaluations, cells = ledger.evaluations.values, ledger.cells.values
    edited_fields = np.zeros(len(evaluations), np.uint8)
    if not _find_edits(evaluations, values, edited_fields):
        return edited_fields
    for field, name in ((_QUALITY_FIELD, "quality"), (_COST_FIELD, "cost")):
        is_edited = (edited_fields & field) > 0
        # The spare last entry is for NO_INDEX.
        is_candidate = np.bincount(evaluations["cell"][is_edited], minlength=len(cells) + 1) >= min_size
        members = np.flatnonzero(is_candidate[evaluations["cell"]] & (evaluations["row_count"] > 0))
        members = members[np.argsort(evaluations["cell"][members], kind="stable")]
        candidates = np.flatnonzero(is_candidate)
        sizes = cells["size"][candidates]
        old_values = evaluations[name][members]
        new_values = np.where(is_edited[members], getattr(values, name)[members], old_values)
        is_safe, is_proportional = _classify_corrections(old_values, new_values, sizes, min_size)
        # A second correction could revert all but one value of the first. A common factor reveals nothing new.
        is_first = (cells["corrected_fields"][candidates] & field) == 0
        is_accepted = is_proportional | (is_safe & is_first)
        cells["corrected_fields"][candidates[is_accepted & ~is_proportional]] |= field
        is_replaced = np.repeat(is_accepted, sizes)
        evaluations[name][members[is_replaced]] = new_values[is_replaced]
        edited_fields[members[is_replaced]] &= ~np.uint8(field)
    return edited_fields


@njit(cache=True, nogil=True)
def _find_edits(evaluations: Array, values: CurrentValues, edited_fields: Array) -> int:
    """A mean over another number of rows is the effect of repeats or rotation, and is no edit."""
    count = 0
    for index in range(len(evaluations)):
        frozen = evaluations[index]
        if frozen.cell != NO_INDEX and frozen.row_count == values.row_counts[index]:
            cost_tolerance = _ABSOLUTE_COST_TOLERANCE + _RELATIVE_COST_TOLERANCE * frozen.cost
            fields = _QUALITY_FIELD * (abs(values.quality[index] - frozen.quality) > _QUALITY_TOLERANCE)
            fields += _COST_FIELD * (abs(values.cost[index] - frozen.cost) > cost_tolerance)
            if fields:
                edited_fields[index] = fields
                count += 1
    return count


@njit(cache=True, nogil=True, error_model="numpy")
def _classify_corrections(old_values: Array, new_values: Array, sizes: Array, min_size: int) -> tuple[Array, Array]:
    """Return, per cell, whether new sum - ratio * old sum isolates no fewer than `min_size` values, and whether all
    values changed by one ratio.

    If 5 of 6 costs are divided by 100, the two sums are two equations that give the sixth cost.
    """
    is_safe, is_proportional = np.ones(len(sizes), np.bool_), np.zeros(len(sizes), np.bool_)
    start = 0
    for cell in range(len(sizes)):
        for reference in range(start, start + sizes[cell]):
            if old_values[reference] > 0 and new_values[reference] > 0:
                ratio, other_count = new_values[reference] / old_values[reference], 0
                for member in range(start, start + sizes[cell]):
                    residual = abs(new_values[member] - ratio * old_values[member])
                    other_count += residual > _RATIO_TOLERANCE * new_values[member]
                is_proportional[cell] |= other_count == 0
                # Any single value has some ratio, but an observer cannot know it.
                is_shared = other_count < sizes[cell] - 1 or ratio == 1
                is_safe[cell] &= not (is_shared and 0 < other_count < min_size)
        start += sizes[cell]
    return is_safe, is_proportional
