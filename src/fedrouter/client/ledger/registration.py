"""Appends the rows of a window to the ledger, with the queries and evaluations that they introduce."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.key_index import find_first_keys
from fedrouter.client.ledger.state import (
    DATED_BIT,
    DELETED_BIT,
    FEEDBACK_BIT,
    LABEL_BITS,
    LOG_BIT,
    NEW_KEY_BIT,
    NO_INDEX,
    UNKNOWN_LABEL_BIT,
    Ledger,
)
from fedrouter.client.log_source import NOT_ROUTED
from fedrouter.client.summarize.windows import Window
from fedrouter.formats.period_sums import INITIAL_PERIOD, TOKEN_FIELDS
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import njit


class Candidates(NamedTuple):
    """The first row in a window of each query that is not withheld, and those of them that need a cluster."""

    row_indices: Array
    query_indices: Array
    new_row_indices: Array
    new_query_indices: Array


def find_present_queries(ledger: Ledger) -> NDArray[np.bool_]:
    """Return which queries have a row in `ledger.rows`."""
    is_present = np.zeros(ledger.queries.count, np.bool_)
    is_present[ledger.evaluations.values["query"][ledger.rows.values["evaluation"]]] = True
    return is_present


def register_rows(
    ledger: Ledger, window: Window, query_indices: Array, has_new_key: Array, now_ms: int, period: int
) -> Array:
    """Append to `ledger.rows`, and return whether each row introduced its query.

    New evaluations that no table routed get `period`.
    """
    queries, evaluations = ledger.queries, ledger.evaluations
    old_evaluation_count = evaluations.count
    queries.reserve(len(query_indices))
    evaluations.reserve(len(query_indices))
    records, is_new = ledger.rows.extend(len(query_indices)), np.empty(len(query_indices), np.bool_)
    label_kinds = np.where(window.is_feedback, FEEDBACK_BIT, LOG_BIT).astype(np.uint32)
    for kind, bit in LABEL_BITS.items():
        if (hashes := getattr(window, f"{kind}_hashes")) is not None:
            label_kinds[hashes != 0] |= bit
    queries.count, evaluations.count = _register_rows(
        (queries.buffer, queries.count, evaluations.buffer, evaluations.count),
        (query_indices, window.model_indices, window.timestamps_ms, window.quality, window.cost, label_kinds),
        now_ms,
        (records, is_new),
    )
    is_anonymous = ~window.is_feedback & (ledger.header.row_identity != "embedding")
    for hashes in (window.query_id_hashes, window.text_digests):
        is_anonymous &= hashes is None or hashes == 0
    queries.values["is_anonymous"][query_indices[is_new]] = is_anonymous[is_new]
    new_evaluations = evaluations.values[old_evaluation_count:]
    records["price_factor"] = window.price_factors
    for name in TOKEN_FIELDS:
        records[name], new_evaluations[name] = np.where(getattr(window, name) < 0, np.nan, getattr(window, name)), 0
    np.minimum(records["cached_tokens"], records["input_tokens"], out=records["cached_tokens"])
    new_evaluations["absent_pass_count"] = new_evaluations["hold_id"] = new_evaluations["span_ms"] = 0
    new_evaluations["price_factor"], new_evaluations["repeat_period"] = 1, INITIAL_PERIOD
    first_rows = find_first_rows(records, old_evaluation_count)
    # The pass replaces these with the means of all rows. A label copy has no values.
    has_values = ~np.isnan(window.quality[first_rows])
    for name, values in (("logged_quality", window.quality), ("logged_cost", window.cost)):
        new_evaluations[name] = np.where(has_values, values[first_rows], 0)
    new_evaluations["label_kinds"][window.timestamps_ms[first_rows] >= 0] |= DATED_BIT
    new_evaluations["label_kinds"][has_new_key[first_rows]] |= NEW_KEY_BIT
    versions, new_evaluations["task"] = window.table_versions[first_rows], window.task_hashes[first_rows]
    # A version is a Unix time, and each price change publishes one, so it tells which price a routed row has paid.
    is_undated = (window.timestamps_ms[first_rows] < 0) & (versions != NOT_ROUTED)
    new_evaluations["time_ms"][is_undated] = np.minimum(versions[is_undated], now_ms)
    new_evaluations["is_routed"], new_evaluations["offsets"] = versions != NOT_ROUTED, np.nan
    new_evaluations["period"] = np.where(versions == NOT_ROUTED, period, np.clip(versions, INITIAL_PERIOD + 1, 2**53))
    return is_new


def find_first_rows(records: Array, old_evaluation_count: int) -> NDArray[np.intp]:
    """Return the position in `records` of the first row of each evaluation from `old_evaluation_count` on."""
    last_indices = np.maximum.accumulate(np.append(old_evaluation_count - 1, records["evaluation"]))
    return np.flatnonzero(np.diff(last_indices))


def select_candidates(
    ledger: Ledger, query_indices: Array, is_new: Array, has_own_vector: Array, has_no_cluster: Array
) -> Candidates:
    """`has_no_cluster` marks the known queries that were withheld from the start. This clears those it selects."""
    rows = np.flatnonzero(has_own_vector)
    rows = rows if is_new.all() else rows[find_first_keys(query_indices[rows]) == np.arange(len(rows))]
    rows = rows[ledger.queries.values["withhold_reasons"][query_indices[rows]] == 0]
    needs_cluster, known_rows = is_new.copy(), rows[query_indices[rows] < len(has_no_cluster)]
    needs_cluster[known_rows] = has_no_cluster[query_indices[known_rows]]
    has_no_cluster[query_indices[known_rows]] = False
    new_rows = rows[needs_cluster[rows]]
    return Candidates(rows, query_indices[rows], new_rows, query_indices[new_rows])


@njit(cache=True, nogil=True)
def _register_rows(
    state: tuple[Array, int, Array, int], columns: tuple[Array, ...], now_ms: int, outputs: tuple[Array, Array]
) -> tuple[int, int]:
    queries, query_count, evaluations, evaluation_count = state
    query_indices, model_indices, timestamps_ms, quality, cost, label_kinds = columns
    records, is_new = outputs
    for row in range(len(query_indices)):
        query, time_ms = queries[query_indices[row]], timestamps_ms[row] if timestamps_ms[row] >= 0 else now_ms
        time_seconds = min(time_ms // 1000, 2**32 - 1)
        is_new[row] = query_indices[row] == query_count
        if is_new[row]:
            query.cluster = query.group = query.last_evaluation = NO_INDEX
            query.time_seconds, query.withhold_reasons, query.word_digest = time_seconds, 0, 0
            query_count += 1
        index = query.last_evaluation
        while index != NO_INDEX and evaluations[index].model != model_indices[row]:
            index = evaluations[index].previous
        if index == NO_INDEX:
            index, evaluation = evaluation_count, evaluations[evaluation_count]
            evaluation.query, evaluation.model = query_indices[row], model_indices[row]
            evaluation.time_ms, evaluation.previous, evaluation.cell = time_ms, query.last_evaluation, NO_INDEX
            evaluation.quality = evaluation.cost = evaluation.row_count = 0
            evaluation.frozen_logged_cost = evaluation.label_kinds = 0
            evaluation.oldest_time_seconds = time_seconds
            query.last_evaluation = index
            evaluation_count += 1
        evaluation = evaluations[index]
        evaluation.oldest_time_seconds = min(evaluation.oldest_time_seconds, time_seconds)
        evaluation.label_kinds = (evaluation.label_kinds & ~(UNKNOWN_LABEL_BIT | DELETED_BIT)) | label_kinds[row]
        records[row].evaluation, records[row].quality, records[row].cost = index, quality[row], cost[row]
    return query_count, evaluation_count
