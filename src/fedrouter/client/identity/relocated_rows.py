"""Recognizes rows that return with an unrelated embedding, which no signature can match.

That happens to a row that was absent at a change of the embedder, or whose text is now extracted or redacted in
another way. Released again, it would be in two groups and two cells. Such a row repeats the model, quality and cost
of an absent evaluation, and also its timestamp, its query ID, or the values of so many neighbors that chance cannot
explain the match. See journal/privacy-check.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.cells import compute_current_values
from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.numerics.arrays import Array

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_MAX_FALSE_MATCH_RATE = 1e-4
_MAX_RUN_LENGTH = 128
# A timestamp or ID identifies rows if this share of those that reuse one also have its values. A row number does not.
_MIN_AGREEMENT_SHARE = 0.9


def hash_values(model_indices: Array, quality: Array, cost: Array) -> NDArray[np.uint64]:
    """Return one key per row. `quality` and `cost` are float32."""
    return _extend_keys(_extend_keys(model_indices.astype(np.uint64), quality.view(np.uint32)), cost.view(np.uint32))


def record_waiting_values(ledger: Ledger) -> None:
    """Call before a pass. It may drop the rows of an evaluation that is in no cell, but whose query is in a group."""
    evaluations, values = ledger.evaluations.values, compute_current_values(ledger)
    indices = np.flatnonzero((evaluations["cell"] == NO_INDEX) & (values.row_counts > 0))
    evaluations["quality"][indices], evaluations["cost"][indices] = values.quality[indices], values.cost[indices]


def find_relocated_queries(ledger: Ledger, old_query_count: int) -> Array:
    """Return those of the queries from `old_query_count` on that repeat an earlier evaluation which now has no row."""
    if old_query_count in (0, ledger.queries.count):
        return np.empty(0, np.intp)
    evaluations, values = ledger.evaluations.values, compute_current_values(ledger)
    queries = evaluations["query"]
    is_new, is_absent = queries >= old_query_count, values.row_counts == 0
    if not is_absent.any():
        return np.empty(0, np.intp)
    quality, cost = (np.where(is_new, getattr(values, name), evaluations[name]) for name in ("quality", "cost"))
    keys, id_hashes = hash_values(evaluations["model"], quality, cost), np.zeros(ledger.queries.count, np.uint64)
    id_hashes[ledger.query_ids.values["query"]] = ledger.query_ids.values["hash"]
    is_relocated = _match_runs(keys[is_new], keys[is_absent], keys[~is_new])
    for labels in (evaluations["time_ms"], id_hashes[queries]):
        is_reused = np.isin(labels[is_new], labels[is_absent & (labels != 0)])
        if is_reused.any():
            labeled_keys = _extend_keys(keys, labels)
            is_equal = is_reused & np.isin(labeled_keys[is_new], labeled_keys[is_absent])
            is_relocated |= is_equal & (is_equal.sum() >= _MIN_AGREEMENT_SHARE * is_reused.sum())
    return np.unique(queries[is_new][is_relocated])


def _match_runs(new_keys: Array, absent_keys: Array, old_keys: Array) -> NDArray[np.bool_]:
    """Return which `new_keys` are in a run that `absent_keys` has too. `old_keys` show how often runs are equal."""
    max_probability = _MAX_FALSE_MATCH_RATE / len(absent_keys)
    probability = _compute_collision_probability(old_keys)
    length = math.ceil(math.log(max_probability, probability)) if 0 < probability < 1 else 1
    while length <= min(_MAX_RUN_LENGTH, len(new_keys), len(absent_keys)):
        if _compute_collision_probability(_hash_runs(old_keys, length)) <= max_probability:
            is_start = np.isin(_hash_runs(new_keys, length), _hash_runs(absent_keys, length))
            return np.convolve(is_start, np.ones(length)) > 0
        # Neighbors are not independent, as in a log that is sorted by model.
        length *= 2
    return np.zeros(len(new_keys), np.bool_)


def _compute_collision_probability(keys: Array) -> float:
    counts = np.unique(keys, return_counts=True)[1]
    return float(counts @ (counts - 1)) / max(len(keys) * (len(keys) - 1), 1)


def _hash_runs(keys: Array, length: int) -> Array:
    run_keys = np.zeros(len(keys) - length + 1, np.uint64)
    for offset in range(length):
        run_keys = _extend_keys(run_keys, keys[offset:][: len(run_keys)])
    return run_keys


def _extend_keys(keys: Array, values: Array) -> NDArray[np.uint64]:
    products = keys * _HASH_MULTIPLIER
    return np.asarray((products ^ (products >> np.uint64(32))) + values.astype(np.uint64))
