"""Decides which groups and cells the next release holds.

Erasure is permanent. Every other retirement is decided anew in each pass: releasing a frozen sum again reveals
nothing, so a pass over an incomplete or wrong log loses no evidence.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.numerics.arrays import Array


class LiveEvidence(NamedTuple):
    """The groups and cells that are not retired, and the sums of every cell."""

    is_group_live: NDArray[np.bool_]
    is_cell_live: NDArray[np.bool_]
    quality_sums: NDArray[np.float64]
    cost_sums: NDArray[np.float64]
    distinct_query_count: int
    evaluation_count: int


def find_tagged_queries(ledger: Ledger, hashes: Sequence[int]) -> NDArray[np.intp]:
    """Return the queries that had a row with one of the query IDs, clients or matters in `hashes`."""
    selected_hashes = np.array(hashes, np.uint64)
    tables = (ledger.query_ids.values, ledger.clients_and_matters.values)
    matches = [table["query"][np.isin(table["hash"], selected_hashes)] for table in tables]
    return np.unique(np.concatenate(matches)).astype(np.intp)


def find_unknown_hashes(ledger: Ledger, hashes: Collection[int]) -> set[int]:
    """Return those of the identifier `hashes` that no row of the ledger had."""
    selected_hashes = np.fromiter(hashes, np.uint64)
    columns = (ledger.query_ids.values["hash"], ledger.clients_and_matters.values["hash"])
    return set(hashes).difference(*(column[np.isin(column, selected_hashes)].tolist() for column in columns))


def erase_frozen_sums(ledger: Ledger, query_indices: Array) -> tuple[Array, Array]:
    """Retire forever every group and cell that holds one of the queries, and return their indices."""
    is_selected = np.zeros(ledger.queries.count, np.bool_)
    is_selected[query_indices] = True
    evaluations = ledger.evaluations.values
    groups = np.unique(ledger.queries.values["group"][query_indices])
    cells = np.unique(evaluations["cell"][is_selected[evaluations["query"]]])
    groups, cells = groups[groups >= 0], cells[cells >= 0]
    ledger.groups.values["is_erased"][groups] = True
    ledger.group_means.values[groups] = 0
    ledger.cells.values["is_erased"][cells] = True
    ledger.drop_waiting_queries(is_selected[ledger.waiting_queries.values])
    return groups, cells


def find_live_evidence(ledger: Ledger, row_counts: Array, edited_fields: Array, min_time_ms: int) -> LiveEvidence:
    """A sum retires if it is erased, if a member is too old, or if most members are absent or edited."""
    groups, cells = ledger.groups.values, ledger.cells.values
    group_votes, cell_votes = np.zeros(len(groups), np.int64), np.zeros(len(cells), np.int64)
    sums = np.zeros((len(cells), 2))
    is_present = np.zeros(ledger.queries.count, np.bool_)
    _tally_members(
        (ledger.queries.values, ledger.evaluations.values, row_counts, edited_fields),
        min_time_ms,
        (is_present, group_votes, cell_votes, sums),
    )
    return LiveEvidence(
        (group_votes >= 0) & (groups["is_erased"] == 0),
        (cell_votes >= 0) & ~cells["is_erased"],
        sums[:, 0],
        sums[:, 1],
        int(np.count_nonzero(is_present)),
        int(np.count_nonzero(row_counts)),
    )


_VETO = -(2**31)


@njit(cache=True, nogil=True)
def _tally_members(
    inputs: tuple[Array, Array, Array, Array], min_time_ms: int, outputs: tuple[Array, Array, Array, Array]
) -> None:
    queries, evaluations, row_counts, edited_fields = inputs
    is_present, group_votes, cell_votes, sums = outputs
    for index in range(len(evaluations)):
        evaluation = evaluations[index]
        is_present[evaluation.query] |= row_counts[index] > 0
        if evaluation.cell != NO_INDEX:
            vote = 1 if row_counts[index] > 0 and edited_fields[index] == 0 else -1
            cell_votes[evaluation.cell] += vote if evaluation.time_ms >= min_time_ms else _VETO
            sums[evaluation.cell, 0] += evaluation.quality
            sums[evaluation.cell, 1] += evaluation.cost
    for index in range(len(queries)):
        query = queries[index]
        if query.group >= 0:
            vote = 1 if is_present[index] else -1
            group_votes[query.group] += vote if query.time_seconds >= min_time_ms // 1000 else _VETO
