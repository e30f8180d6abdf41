"""Finds the new rows that may be earlier ones with a rewritten text, which neither a digest nor a signature matches.

Released again, such a row would be in two groups and two cells. Only the firm knows which rows they are, so it either
declares `row_identity` or answers a hold. See journal/row-identity.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.key_index import extend_keys
from fedrouter.client.identity.repeated_values import (
    estimate_collision_probability,
    exceeds_chance,
    find_repeated_rare_values,
    find_repeated_runs,
    find_shared_keys,
    list_value_keys,
)
from fedrouter.client.ledger.cells import count_current_rows
from fedrouter.client.ledger.state import (
    DATED_BIT,
    DELETED_BIT,
    LOG_BIT,
    NO_INDEX,
    HoldCause,
    Ledger,
    WithholdReason,
    is_feedback_only,
)
from fedrouter.numerics.arrays import Array

# A copy repeats its original, so the two together would make every run and key seem common.
_COPY_REASONS = int(
    WithholdReason.SUSPECTED_DUPLICATE | WithholdReason.DUPLICATE | WithholdReason.BARRED_BEFORE_UPGRADE
)
# Fewer rows cannot show that their reused keys are only row numbers.
_MIN_TESTED_ROW_COUNT = 32


def find_suspected_duplicates(ledger: Ledger, is_new: NDArray[np.bool_]) -> dict[HoldCause, Array]:
    """Return, by their first cause, the indices of the doubtful evaluations among those that `is_new` marks.

    A node's feedback is never doubtful, because nobody rewrites it.
    """
    evaluations, identity = ledger.evaluations.values, ledger.header.row_identity
    is_old = ~is_new & ~is_feedback_only(evaluations)
    new_rows = np.flatnonzero(is_new & (evaluations["label_kinds"] & LOG_BIT > 0))
    if not (len(new_rows) and is_old.any()):
        return {}
    queries, reasons = evaluations["query"], ledger.queries.values["withhold_reasons"][evaluations["query"]]
    is_absent = is_old & (count_current_rows(ledger) == 0)
    # A row that was never in a sum, and is not withheld, can return in any form.
    is_spent = (evaluations["cell"] != NO_INDEX) | (ledger.queries.values["group"][queries] >= 0) | (reasons > 0)
    is_departed = is_absent & is_spent & (evaluations["label_kinds"] & DELETED_BIT == 0)
    is_original = is_old & (reasons & _COPY_REASONS == 0)
    if identity == "embedding":
        is_departed &= reasons & WithholdReason.ABSENT_AT_EMBEDDER_CHANGE.value > 0
        return _list_first_causes(new_rows, {"departed_rows": _find_replacements(evaluations, new_rows, is_departed)})
    id_hashes = np.zeros(ledger.queries.count, np.uint64)
    id_hashes[ledger.query_ids.values["query"]] = ledger.query_ids.values["hash"]
    times = np.where(evaluations["label_kinds"] & DATED_BIT, evaluations["time_ms"] + 1, 0).astype(np.uint64)
    columns = {"query_id": id_hashes[queries], "timestamp": times}
    if identity:
        # The declaration does not cover rows that left the log before they had such a key.
        keys = _clear_shared_keys(columns[identity], queries, is_original if is_departed.any() else is_departed)
        is_reused = _find_reused_keys(columns[identity], new_rows, is_old)
        is_replacement = _find_replacements(evaluations, new_rows, is_departed & (keys == 0))
        return _list_first_causes(new_rows, {"reused_key": is_reused, "departed_rows": is_replacement})
    value_keys = list(list_value_keys(evaluations["logged_quality"], evaluations["logged_cost"]))
    is_repeat, is_reused = np.zeros((2, len(new_rows)), np.bool_)
    # A small sample has too few pairs to show how often both values collide.
    min_probability = math.prod(estimate_collision_probability(keys[is_original]) for keys in value_keys[1:3])
    has_own_keys = not is_departed.any() and any(
        _has_own_keys(keys, queries, new_rows, is_old) for keys in columns.values()
    )
    for index, keys in enumerate([extend_keys(value_keys[0], evaluations["model"]), *value_keys]):
        original_keys = keys[is_original]
        probability = min_probability if index < 2 else estimate_collision_probability(original_keys)
        for is_source in (is_old, is_absent):
            is_repeat |= find_repeated_runs(keys[new_rows], keys[is_source], original_keys, probability, has_own_keys)
    is_later = times[new_rows] > times[is_old].max()
    for keys in value_keys[1:3]:
        is_repeat |= find_repeated_rare_values(keys[new_rows], keys[is_original])
    for column in columns.values():
        if not _find_reused_keys(column, new_rows, is_old).any():
            continue
        keys = _clear_shared_keys(column, queries, is_original)
        if (is_selected := _find_reused_keys(keys, new_rows, is_old)).any():
            has_same_values = _has_same_values(keys, value_keys, evaluations["model"], new_rows[is_selected], is_old)
            is_reused |= is_selected & (has_same_values | (is_selected.sum() < _MIN_TESTED_ROW_COUNT) | ~is_later)
    if ledger.text_digests.count:
        # A text whose names were replaced keeps its vector. Unlike another matter's, it also keeps its values.
        vectors = extend_keys(*ledger.signatures.values[:, :2].T)[queries]
        if (is_selected := _find_reused_keys(vectors, new_rows, is_old)).sum() >= _MIN_TESTED_ROW_COUNT:
            is_repeat |= is_selected & _has_same_values(
                vectors, value_keys[:3], evaluations["model"], new_rows[is_selected], is_old
            )
    if _find_reused_keys(columns["query_id"], new_rows, is_absent).any():
        # Even a shared ID identifies an absent row, together with a score that only its query has.
        scores = _clear_shared_keys(value_keys[1], queries, is_old)
        pairs = extend_keys(columns["query_id"], scores) * ((columns["query_id"] != 0) & (scores != 0))
        is_reused |= _find_reused_keys(pairs, new_rows, is_absent)
    is_replacement = _find_replacements(evaluations, new_rows, is_departed)
    causes: dict[HoldCause, Array] = {"repeated_values": is_repeat, "reused_key": is_reused}
    return _list_first_causes(new_rows, causes | {"departed_rows": is_replacement})


def is_later_evaluation(new: Array, old: Array) -> NDArray[np.bool_]:
    """Return which of `new` have a timestamp or a table version that their counterpart in `old` cannot have had."""
    has_later_version = (new["is_routed"] > 0) & ((old["is_routed"] == 0) | (new["period"] > old["period"]))
    return np.asarray(has_later_version | ((new["label_kinds"] & DATED_BIT > 0) & (new["time_ms"] > old["time_ms"])))


def _find_replacements(evaluations: Array, new_rows: Array, is_departed: Array) -> NDArray[np.bool_]:
    """Return which of `new_rows` are not later than every departed evaluation."""
    if not len(departed := evaluations[is_departed]):
        return np.zeros(len(new_rows), np.bool_)
    latest = departed[:1].copy()
    latest["time_ms"], latest["is_routed"] = departed["time_ms"].max(), departed["is_routed"].max()
    latest["period"] = departed["period"].max(initial=0, where=departed["is_routed"] > 0)
    return ~is_later_evaluation(evaluations[new_rows], latest)


def _clear_shared_keys(keys: Array, queries: Array, is_original: Array) -> Array:
    """Return `keys` with 0 for each key of several original queries, such as a date or a question's number."""
    own_keys, own_queries = keys[is_original & (keys != 0)], queries[is_original & (keys != 0)]
    values, positions, indices = np.unique(own_keys, return_index=True, return_inverse=True)
    return np.where(
        np.isin(keys, values[np.bincount(indices, own_queries != own_queries[positions][indices]) > 0]), 0, keys
    )


def _has_own_keys(keys: Array, queries: Array, new_rows: Array, is_old: Array) -> bool:
    """Return whether each old row has a key, and each of `new_rows` one that no other query has."""
    own_keys = _clear_shared_keys(keys[new_rows], queries[new_rows], np.ones(len(new_rows), np.bool_))
    return bool(own_keys.all() and keys[is_old].all() and not _find_reused_keys(keys, new_rows, is_old).any())


def _find_reused_keys(keys: Array, new_rows: Array, is_old: Array) -> NDArray[np.bool_]:
    return find_shared_keys(keys[new_rows], keys[is_old & (keys != 0)])


def _has_same_values(keys: Array, value_keys: list[Array], models: Array, rows: Array, is_old: Array) -> bool:
    """Return whether `rows` have the values of the old evaluations with their keys, unlike shifted row numbers."""
    # The previous row of the same model has the same default cost.
    rows = rows[np.argsort(models[rows], kind="stable")]
    for index, values in enumerate(value_keys):
        old_pairs = extend_keys(keys[is_old], values[is_old])
        is_match, is_chance_match = (
            np.isin(extend_keys(keys[rows], values[value_rows]), old_pairs) for value_rows in (rows, np.roll(rows, 1))
        )
        # In a sorted log, a neighbor has the same values too. The keys 0 and 3 hold both values.
        if exceeds_chance(is_match, float(is_chance_match.mean())) or (index % 3 == 0 and is_match.all()):
            return True
    return False


def _list_first_causes(new_rows: Array, masks: dict[HoldCause, Array]) -> dict[HoldCause, Array]:
    causes, is_taken = {}, np.zeros(len(new_rows), np.bool_)
    for cause, mask in masks.items():
        if (mask := mask & ~is_taken).any():
            causes[cause], is_taken = new_rows[mask], is_taken | mask
    return causes
