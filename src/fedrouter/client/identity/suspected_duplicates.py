"""Finds the new rows that may be earlier ones with a rewritten text, which neither a digest nor a signature matches.

Released again, such a row would be in two groups and two cells. Only the firm knows which rows they are, so it either
declares `row_identity` or answers a hold. See journal/row-identity.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.key_index import create_key_filter
from fedrouter.client.identity.repeated_values import exceeds_chance, find_repeated_values
from fedrouter.client.ledger.cells import count_current_rows
from fedrouter.client.ledger.registration import find_present_queries
from fedrouter.client.ledger.state import (
    DATED_BIT,
    DELETED_BIT,
    LOG_BIT,
    NO_INDEX,
    HoldCause,
    Ledger,
    WithholdReason,
    compress_records,
    is_feedback_only,
)
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import extend_keys

# A copy repeats its original, so the two together would make every run and key seem common.
_COPY_REASONS = int(
    WithholdReason.SUSPECTED_DUPLICATE | WithholdReason.DUPLICATE | WithholdReason.BARRED_BEFORE_UPGRADE
)
# Fewer rows can have the values of the texts with their vectors by chance.
_MIN_TESTED_ROW_COUNT = 32
_VALUE_DTYPE = np.dtype([("quality", "<f4"), ("cost", "<f4"), ("model", "<u2"), ("is_absent", "?"), ("kind", "u1")])
_OTHER, _COPY, _ORIGINAL = range(3)


class _History:
    """Classifies the evaluations that `is_new` does not mark. `columns` has each evaluation's keys, or 0."""

    def __init__(self, ledger: Ledger, is_new: NDArray[np.bool_]) -> None:
        evaluations, identity = ledger.evaluations.values, ledger.header.row_identity
        queries, reasons = evaluations["query"], ledger.queries.values["withhold_reasons"][evaluations["query"]]
        self.is_old = ~is_new & ~is_feedback_only(evaluations)
        self.has_no_row, self.is_original = (
            count_current_rows(ledger) == 0,
            self.is_old & (reasons & _COPY_REASONS == 0),
        )
        # A row that was never in a sum, and is not withheld, can return in any form.
        is_spent = (evaluations["cell"] != NO_INDEX) | (ledger.queries.values["group"][queries] >= 0) | (reasons > 0)
        self.is_departed = self.is_old & self.has_no_row & is_spent & (evaluations["label_kinds"] & DELETED_BIT == 0)
        id_hashes = np.zeros(ledger.queries.count, np.uint64)
        id_hashes[ledger.query_ids.values["query"]] = ledger.query_ids.values["hash"]
        times = np.where(evaluations["label_kinds"] & DATED_BIT, evaluations["time_ms"] + 1, 0).astype(np.uint64)
        self.columns: dict[str, Array] = {"query_id": id_hashes[queries], "timestamp": times}
        if identity == "embedding":
            self.is_departed &= reasons & WithholdReason.ABSENT_AT_EMBEDDER_CHANGE.value > 0
        elif identity and self.is_departed.any():
            # The declaration does not cover rows that left the log before they had such a key.
            self.is_departed &= _clear_shared_keys(self.columns[identity], queries, self.is_original) == 0


def list_witnesses(ledger: Ledger) -> dict[str, int]:
    """Return evaluations that give a part of the ledger every maximum and every existence that a pass asks about."""
    evaluations, history = ledger.evaluations.values, _History(ledger, np.zeros(ledger.evaluations.count, np.bool_))
    is_routed, times = evaluations["is_routed"] > 0, evaluations["time_ms"]
    criteria = {
        "any": (np.ones_like(is_routed), times),
        "missing": (~find_present_queries(ledger)[evaluations["query"]], times),
        "latest": (history.is_old, history.columns["timestamp"]),
        "departed": (history.is_departed, times),
        "departed_routed": (history.is_departed & is_routed, evaluations["period"]),
    } | {f"without_{name}": (history.is_old & (keys == 0), times) for name, keys in history.columns.items()}
    witnesses = {
        name: int(np.flatnonzero(mask)[values[mask].argmax()])
        for name, (mask, values) in criteria.items()
        if mask.any()
    }
    if (keys := history.columns.get(ledger.header.row_identity or "")) is not None:
        for name, index in [entry for entry in witnesses.items() if entry[0].startswith("departed") and keys[entry[1]]]:
            sharing = np.flatnonzero(history.is_original & (keys == keys[index]))
            firsts = np.unique(evaluations["query"][sharing], return_index=True)[1][:2]
            witnesses |= {f"{name}_{rank}": int(sharing[first]) for rank, first in enumerate(firsts)}
    return witnesses


def find_suspected_duplicates(ledger: Ledger, is_new: NDArray[np.bool_]) -> dict[HoldCause, Array]:
    """Return, by cause, the indices of the doubtful evaluations among those that `is_new` marks.

    A node's feedback is never doubtful, because nobody rewrites it.
    """
    evaluations, identity = ledger.evaluations.values, ledger.header.row_identity
    new_rows = np.flatnonzero(is_new & (evaluations["label_kinds"] & LOG_BIT > 0))
    if not (len(new_rows) and (is_old := (history := _History(ledger, is_new)).is_old).any()):
        return {}
    queries, columns = evaluations["query"], history.columns
    replacements = _find_replacements(evaluations, new_rows, history.is_departed)
    if identity:
        keys = columns.get(identity, np.zeros(len(queries), np.uint64))
        return {"reused_key": new_rows[_find_reused_keys(keys, new_rows, is_old)], "departed_rows": replacements}

    has_own_keys = not history.is_departed.any() and any(
        _has_own_keys(keys, queries, new_rows, is_old) for keys in columns.values()
    )
    is_repeat = _find_repeats(ledger, is_new, new_rows, history, has_own_keys)
    if ledger.text_digests.count:
        # A text whose names were replaced keeps its vector. Unlike another matter's, it also keeps its values.
        vectors = extend_keys(*ledger.signatures.values[:, :2].T)[queries]
        if (is_selected := _find_reused_keys(vectors, new_rows, is_old)).sum() >= _MIN_TESTED_ROW_COUNT:
            is_repeat |= is_selected & _has_same_values(vectors, evaluations, new_rows[is_selected], is_old)
    if (is_reused := _find_reused_keys(columns["query_id"], new_rows, is_absent := is_old & history.has_no_row)).any():
        ledger.require_all_records("a new row has the ID of an absent one")
        # Even a shared ID identifies an absent row, together with a score that only its query has.
        scores = _clear_shared_keys(evaluations["logged_quality"].view(np.uint32), queries, is_old)
        pairs = extend_keys(columns["query_id"], scores) * ((columns["query_id"] != 0) & (scores != 0))
        is_reused = _find_reused_keys(pairs, new_rows, is_absent)
    for keys in columns.values():
        if _find_reused_keys(keys, new_rows, is_old).any():
            is_reused |= _find_reused_keys(_clear_shared_keys(keys, queries, history.is_original), new_rows, is_old)
    return {"repeated_values": new_rows[is_repeat], "reused_key": new_rows[is_reused], "departed_rows": replacements}


def _find_repeats(ledger: Ledger, is_new: Array, new_rows: Array, history: _History, has_own_keys: bool) -> Array:
    """Compare the values of `new_rows` with those of the whole ledger, of which a new one is always loaded."""

    def describe_values(evaluations: Array, reasons: Array, is_absent: Array) -> Array:
        values = np.empty(len(evaluations), _VALUE_DTYPE)
        values["quality"], values["cost"] = evaluations["logged_quality"], evaluations["logged_cost"]
        values["model"], values["is_absent"] = evaluations["model"], is_absent
        values["kind"] = np.where(reasons & _COPY_REASONS, _COPY, _ORIGINAL) * ~is_feedback_only(evaluations)
        return values

    values, first_index = ledger.describe_evaluations(describe_values, history.has_no_row), int(is_new.argmax())
    recent_values = values[len(values) - len(is_new) + first_index :]
    new_values = recent_values[new_rows - first_index]
    recent_values["kind"][is_new[first_index:]] = _OTHER
    old = compress_records(values, values["kind"] != _OTHER)
    is_original = old["kind"] == _ORIGINAL
    return find_repeated_values(new_values, old, old.compress(old["is_absent"]), is_original, has_own_keys)


def is_later_evaluation(new: Array, old: Array) -> NDArray[np.bool_]:
    """Return which of `new` have a timestamp or a table version that their counterpart in `old` cannot have had."""
    has_later_version = (new["is_routed"] > 0) & ((old["is_routed"] == 0) | (new["period"] > old["period"]))
    return np.asarray(has_later_version | ((new["label_kinds"] & DATED_BIT > 0) & (new["time_ms"] > old["time_ms"])))


def _find_replacements(evaluations: Array, new_rows: Array, is_departed: Array) -> Array:
    """Return those of `new_rows` that are not later than every departed evaluation."""
    if not len(departed := evaluations[is_departed]):
        return new_rows[:0]
    latest = departed[:1].copy()
    latest["time_ms"], latest["is_routed"] = departed["time_ms"].max(), departed["is_routed"].max()
    latest["period"] = departed["period"].max(initial=0, where=departed["is_routed"] > 0)
    return np.asarray(new_rows[~is_later_evaluation(evaluations[new_rows], latest)])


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
    old_keys = keys[is_old & (keys != 0)]
    return np.isin(keys[new_rows], old_keys[create_key_filter(keys[new_rows])(old_keys)])


def _has_same_values(keys: Array, evaluations: Array, rows: Array, is_old: Array) -> bool:
    """Return whether `rows` have the values of the old evaluations with their keys more often than by chance."""
    # The previous row of the same model has the same default cost.
    rows = rows[np.argsort(evaluations["model"][rows], kind="stable")]
    quality, cost = (evaluations[name].view(np.uint32) for name in ("logged_quality", "logged_cost"))
    for values in (both_values := extend_keys(quality.astype(np.uint64), cost), quality, cost):
        is_old_pair = create_key_filter(extend_keys(keys[is_old], values[is_old]))
        is_match, is_chance_match = (
            is_old_pair(extend_keys(keys[rows], values[value_rows])) for value_rows in (rows, np.roll(rows, 1))
        )
        # In a sorted log, a neighbor has the same values too.
        if exceeds_chance(is_match, float(is_chance_match.mean())) or (values is both_values and is_match.all()):
            return True
    return False
