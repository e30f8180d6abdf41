"""Appends the rows of a window to the ledger, with the queries and evaluations that they introduce."""

from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.client.summarize.windows import Window
from fedrouter.numerics.arrays import Array


class Candidates(NamedTuple):
    """The first row in a window of each query that is not barred, and those of them whose query is new."""

    row_indices: Array
    query_indices: Array
    new_row_indices: Array
    new_query_indices: Array


def find_present_queries(ledger: Ledger) -> NDArray[np.bool_]:
    """Return which queries have a row in `ledger.rows`."""
    is_present = np.zeros(ledger.queries.count, np.bool_)
    _mark_queries(ledger.rows.values, ledger.evaluations.values, is_present)
    return is_present


@njit(cache=True, nogil=True)
def _mark_queries(rows: Array, evaluations: Array, is_present: Array) -> None:
    for row in rows:
        is_present[evaluations[row.evaluation].query] = True


def register_rows(ledger: Ledger, window: Window, query_indices: Array, now_ms: int) -> tuple[Array, Array]:
    """Return the appended records of `ledger.rows`, and whether each row introduced its query."""
    queries, evaluations = ledger.queries, ledger.evaluations
    queries.reserve(len(query_indices))
    evaluations.reserve(len(query_indices))
    records, is_new = ledger.rows.extend(len(query_indices)), np.empty(len(query_indices), np.bool_)
    queries.count, evaluations.count = _register_rows(
        (queries.buffer, queries.count, evaluations.buffer, evaluations.count),
        (query_indices, window.model_indices, window.timestamps_ms, window.quality, window.cost),
        now_ms,
        (records, is_new),
    )
    return records, is_new


def select_candidates(ledger: Ledger, query_indices: Array, is_new: Array) -> Candidates:
    return Candidates(*_select_candidates(ledger.queries.values, query_indices, is_new))


@njit(cache=True, nogil=True)
def _select_candidates(queries: Array, query_indices: Array, is_new: Array) -> tuple[Array, Array, Array, Array]:
    indices = np.empty((4, len(query_indices)), np.intp)
    seen_bits = np.zeros(0 if is_new.all() else len(queries) // 8 + 1, np.uint8)
    count = new_count = 0
    for row in range(len(query_indices)):
        query = query_indices[row]
        if len(seen_bits):
            if seen_bits[query >> 3] >> (query & 7) & 1:
                continue
            seen_bits[query >> 3] |= 1 << (query & 7)
        if not queries[query].is_barred:
            indices[0, count], indices[1, count], indices[2, new_count], indices[3, new_count] = row, query, row, query
            count, new_count = count + 1, new_count + is_new[row]
    return indices[0, :count], indices[1, :count], indices[2, :new_count], indices[3, :new_count]


@njit(cache=True, nogil=True)
def _register_rows(
    state: tuple[Array, int, Array, int], columns: tuple[Array, ...], now_ms: int, outputs: tuple[Array, Array]
) -> tuple[int, int]:
    queries, query_count, evaluations, evaluation_count = state
    query_indices, model_indices, timestamps_ms, quality, cost = columns
    records, is_new = outputs
    for row in range(len(query_indices)):
        query, time_ms = queries[query_indices[row]], timestamps_ms[row] if timestamps_ms[row] >= 0 else now_ms
        is_new[row] = query_indices[row] == query_count
        if is_new[row]:
            query.cluster = query.group = query.last_evaluation = NO_INDEX
            query.time_seconds, query.is_barred = min(time_ms // 1000, 2**32 - 1), False
            query_count += 1
        index = query.last_evaluation
        while index != NO_INDEX and evaluations[index].model != model_indices[row]:
            index = evaluations[index].previous
        if index == NO_INDEX:
            index, evaluation = evaluation_count, evaluations[evaluation_count]
            evaluation.query, evaluation.model = query_indices[row], model_indices[row]
            evaluation.time_ms, evaluation.previous, evaluation.cell = time_ms, query.last_evaluation, NO_INDEX
            evaluation.quality = evaluation.cost = evaluation.row_count = 0
            query.last_evaluation = index
            evaluation_count += 1
        records[row].evaluation, records[row].quality, records[row].cost = index, quality[row], cost[row]
    return query_count, evaluation_count
