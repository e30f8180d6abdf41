"""Recognizes rows that return with an unrelated embedding, which no signature can match.

That happens to a row that was absent at a change of the embedder, or whose text is now extracted or redacted in
another way. Released again, it would be in two groups and two cells. Such a row repeats the timestamp, the query ID
or the values of an earlier evaluation, in a way that chance cannot explain. Its model, score or cost may have been
edited at the same time. See journal/privacy-check.md and journal/bug-relocated-rows.md.
"""

import itertools

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.rounded_values import LabeledValues, measure_agreement, select_chance_rows
from fedrouter.client.identity.value_histograms import match_histograms
from fedrouter.client.identity.value_runs import (
    extend_keys,
    find_predictable_values,
    find_run_starts,
    hash_runs,
    mark_runs,
    select_rare_runs,
    select_run_length,
)
from fedrouter.client.ledger.cells import compute_current_values, count_current_rows
from fedrouter.client.ledger.state import NO_INDEX, BarCause, Ledger
from fedrouter.numerics.arrays import Array

_MAX_FALSE_MATCH_RATE = 1e-4
# For runs of edited rows. They are searched in three ways, and among the present evaluations too.
_MAX_EDITED_MATCH_RATE, _MIN_EDITED_RUN_LENGTH, _MAX_GAP_RATIO = 1e-7, 4, 4
# A timestamp or ID identifies rows if this share of those that reuse one also have its values. A row number does not.
_MIN_AGREEMENT_SHARE = 0.9
_MAX_CHANCE_PROBABILITY = 0.01
_MIN_SORTED_SHARE = 0.01
# Two matters of a checklist seldom agree in this many consecutive scores.
_MIN_COPY_RUN_LENGTH = 32
# Coarse values are in bins of 0.1 in quality and 10% in cost. With the offset, no usual score is on a boundary.
_BINS_PER_UNIT, _BIN_OFFSET, _MIN_COST = 10, 0.37, 1e-9

_ValueColumns = tuple[tuple[Array, Array], ...]


def hash_values(quality: Array, cost: Array) -> NDArray[np.uint64]:
    """Return one key per row. `quality` and `cost` are float32."""
    return extend_keys(quality.view(np.uint32).astype(np.uint64), cost.view(np.uint32))


def find_relocated_queries(ledger: Ledger, old_query_count: int, now_ms: int) -> Array:
    """Return those of the queries from `old_query_count` on that repeat an evaluation of an earlier query.

    `now_ms` is the time that this pass gave to rows without a timestamp.
    """
    if old_query_count in (0, ledger.queries.count):
        return np.empty(0, np.intp)
    evaluations = ledger.evaluations.values
    queries, models, times_ms = evaluations["query"], evaluations["model"], evaluations["time_ms"]
    # A routed row without a timestamp has its table's version as its time, which identifies no row.
    times_ms = np.where((evaluations["is_routed"] > 0) & (times_ms == evaluations["period"]), 0, times_ms)
    is_new = queries >= old_query_count
    is_absent = (count_current_rows(ledger) == 0) & ~is_new
    quality, cost = evaluations["logged_quality"], evaluations["logged_cost"]
    id_hashes = np.zeros(ledger.queries.count, np.uint64)
    id_hashes[ledger.query_ids.values["query"]] = ledger.query_ids.values["hash"]
    label_columns = times_ms.astype(np.uint64), id_hashes[queries]
    is_relocated = np.zeros(np.count_nonzero(is_new), np.bool_)
    predictable_columns = [find_predictable_values(values[is_new]) for values in (quality, cost)]
    has_predictable_value = np.logical_or(*predictable_columns)
    own_times_ms = np.where(is_new & (times_ms == now_ms), 0, times_ms)
    has_new_label = _find_new_labels(own_times_ms, is_new) | _find_new_labels(id_hashes[queries], is_new)
    is_original = ~is_new & ~_find_possible_returns(ledger.queries.values)[queries]
    if is_absent.any():
        # A ledger before version 3 kept only the cost after its division by the price factor.
        divided_cost = np.where(is_new, compute_current_values(ledger).cost, cost)
        for values in (cost,) if np.array_equal(cost, divided_cost) else (cost, divided_cost):
            keys = extend_keys(hash_values(quality, values), models)
            is_relocated |= _match_unedited_rows(
                keys, label_columns, models, is_new, is_absent, has_predictable_value, has_new_label
            )
            if (is_replaced_copy := is_absent & ~is_original).any():
                # A copy repeats the runs of its original, so the two together make every run seem common.
                length = select_run_length(keys[is_original], _MAX_EDITED_MATCH_RATE / len(keys), _MIN_COPY_RUN_LENGTH)
                starts = find_run_starts(
                    keys[is_new], keys[is_replaced_copy], length, has_predictable_value, has_new_label
                )
                is_relocated |= mark_runs(starts, length, len(is_relocated))
        is_relocated |= np.isin(times_ms[is_new], _list_own_timestamps(evaluations[is_absent], evaluations[~is_new]))
        # An ID that several queries have still identifies a row together with a score that only one query has.
        scores, row_ids = quality.view(np.uint32), id_hashes[queries]
        has_own_score = ~np.isin(scores, _list_shared_labels(scores[~is_new], queries[~is_new]))
        keys = extend_keys(row_ids, scores)
        is_relocated |= np.isin(keys[is_new], keys[is_absent & has_own_score & (row_ids != 0)])
    # Each column has the largest errors that rounding explains.
    value_columns = (quality, np.full_like(quality, 1 / _BINS_PER_UNIT)), (cost, cost / _BINS_PER_UNIT)
    coarse_quality, coarse_cost = (
        np.floor(_BINS_PER_UNIT * values + _BIN_OFFSET).astype(np.uint64)
        for values in (quality, np.log1p(cost.astype(np.float64) / _MIN_COST))
    )
    for values, is_predictable in zip((quality, cost), predictable_columns, strict=True):
        is_relocated |= _match_edited_runs(values.view(np.uint32), (), is_new, is_predictable, has_new_label)
    is_relocated |= _match_edited_runs(
        extend_keys(coarse_quality, coarse_cost), value_columns, is_new, has_predictable_value, has_new_label
    )
    for keys, is_predictable, is_other_predictable in zip(
        (coarse_quality, coarse_cost), predictable_columns, predictable_columns[::-1], strict=True
    ):
        # In a log that is sorted by one column, the order of the other still identifies rows.
        if is_other_predictable.mean() >= _MIN_SORTED_SHARE:
            is_relocated |= _match_edited_runs(keys, value_columns, is_new, is_predictable, has_new_label)
    for labels in label_columns:
        # A label of several queries, such as a date or a question's number, identifies none.
        own_labels = np.where(
            np.isin(labels, _list_shared_labels(labels[is_original], queries[is_original])), 0, labels
        )
        is_relocated |= _match_edited_labels(own_labels, value_columns, models, is_new)
    for is_replaced in _list_replaced_sets(evaluations, is_absent):
        is_candidate = own_times_ms[is_new] <= times_ms[is_replaced].max()
        is_relocated[is_candidate] |= match_histograms(
            evaluations[is_new][is_candidate],
            evaluations[is_replaced],
            is_relocated[is_candidate],
            bool(has_new_label[is_candidate].any()),
        )
    return np.unique(queries[is_new][is_relocated])


def _find_new_labels(labels: Array, is_new: Array) -> NDArray[np.bool_]:
    """Return which new evaluations have a timestamp or ID in `labels` that no old one has. 0 means none."""
    return np.asarray((labels[is_new] != 0) & ~np.isin(labels[is_new], labels[~is_new]))


def _list_replaced_sets(evaluations: Array, is_absent: Array) -> list[Array]:
    """Return masks of the absent evaluations that left the log last, and of all of them if those are more."""
    if not is_absent.any():
        return []
    counts = evaluations["absent_pass_count"]
    is_latest = is_absent & (counts == counts[is_absent].min())
    return [is_absent] if np.array_equal(is_latest, is_absent) else [is_latest, is_absent]


def _find_possible_returns(queries: Array) -> Array:
    """Return the `queries` that may have been barred as relocated."""
    # An earlier release gave no cluster to a query that it barred for another cause when reading it.
    may_have_cause = (queries["bar_cause"] == BarCause.BARRED_BEFORE_UPGRADE) & (queries["cluster"] != NO_INDEX)
    return np.asarray((queries["is_barred"] > 0) & ((queries["bar_cause"] == BarCause.RELOCATED) | may_have_cause))


def _match_unedited_rows(
    keys: Array,
    label_columns: tuple[Array, ...],
    models: Array,
    is_new: Array,
    is_absent: Array,
    is_predictable: Array,
    has_new_label: Array,
) -> Array:
    """Return which new evaluations have the key of an absent one, and also its label or its neighbors."""
    length = select_run_length(keys[~is_new], _MAX_FALSE_MATCH_RATE / np.count_nonzero(is_absent))
    starts = find_run_starts(keys[is_new], keys[is_absent], length, is_predictable, has_new_label)
    is_match = mark_runs(starts, length, len(is_predictable))
    for labels in label_columns:
        is_reused = np.isin(labels[is_new], labels[is_absent & (labels != 0)])
        if is_reused.any():
            is_equal, chance_share = _compare_labeled_values(
                labels, keys, models, np.flatnonzero(is_new)[is_reused], is_absent
            )
            is_match[is_reused] |= is_equal & (is_equal.mean() >= max(_MIN_AGREEMENT_SHARE, (1 + chance_share) / 2))
    return is_match


def _list_own_timestamps(absent: Array, old: Array) -> Array:
    """Return the times of the `absent` evaluations that only one query of the `old` ones has, unlike a date."""
    shared_times_ms = _list_shared_labels(old["time_ms"], old["query"])
    # If most rows share their time, the other times are rare dates.
    is_mostly_shared = np.isin(old["time_ms"], shared_times_ms).mean() >= 0.5
    return shared_times_ms[:0] if is_mostly_shared else np.setdiff1d(absent["time_ms"], shared_times_ms)


def _list_shared_labels(labels: Array, queries: Array) -> Array:
    """Return the `labels` that belong to more than one of `queries`."""
    values, positions, indices = np.unique(labels, return_index=True, return_inverse=True)
    return np.asarray(values[np.bincount(indices, queries != queries[positions][indices]) > 0])


def _match_edited_runs(
    keys: Array, value_columns: _ValueColumns, is_new: Array, is_predictable: Array, has_new_label: Array
) -> Array:
    """Return which new evaluations are in a run of old `keys`, or in a short gap beside such a run.

    In such a run, the `value_columns` are equal up to rounding. The typical costs of a checklist are only similar.
    """
    new_keys, old_keys = keys[is_new], keys[~is_new]
    length = select_run_length(old_keys, _MAX_EDITED_MATCH_RATE / len(old_keys), _MIN_EDITED_RUN_LENGTH)
    starts = find_run_starts(new_keys, old_keys, length, is_predictable, has_new_label)
    # The length suits typical values. A run of a frequent one, such as a perfect score, is far more likely.
    starts = select_rare_runs(new_keys, starts, length, _MAX_FALSE_MATCH_RATE / len(old_keys))
    if value_columns and len(starts):
        new_runs, old_runs = hash_runs(new_keys, length), hash_runs(old_keys, length)
        old_starts = np.flatnonzero(np.isin(old_runs, new_runs))
        new_rows, old_rows = np.flatnonzero(is_new), np.flatnonzero(~is_new)
        for offset, (values, max_errors) in itertools.product(range(length), value_columns):
            rows = old_rows[old_starts + offset]
            old_values = LabeledValues(old_runs[old_starts], values[rows], max_errors[rows])
            starts = starts[old_values.match_values(new_runs[starts], values[new_rows[starts + offset]])]
    is_match = mark_runs(starts, length, len(new_keys))
    if is_match.any():
        # Rounding moves some values to another bin, which ends a run.
        rows = np.flatnonzero(np.concatenate([[True], is_match, [True]]))
        gap_sizes = np.diff(rows) - 1
        is_match[~is_match] = np.repeat(gap_sizes <= _MAX_GAP_RATIO * length, gap_sizes)
    return is_match


def _match_edited_labels(labels: Array, value_columns: _ValueColumns, models: Array, is_new: Array) -> Array:
    """Return which new evaluations reuse a label, if their scores or costs show that the labels identify rows."""
    is_old = ~is_new & (labels != 0)
    is_reused = np.isin(labels[is_new], labels[is_old])
    if not is_reused.any():
        return is_reused
    rows = np.flatnonzero(is_new)[is_reused]
    for column in value_columns:
        share, chance_share = measure_agreement(labels, column, models, rows, is_old)
        # Hoeffding's bound on the probability of such a share.
        probability = np.exp(-2 * len(rows) * (share - chance_share) ** 2)
        if 2 * share > 1 + chance_share and probability <= _MAX_CHANCE_PROBABILITY:
            return is_reused
    return np.zeros_like(is_reused)


def _compare_labeled_values(
    labels: Array, values: Array, models: Array, rows: Array, is_old: Array
) -> tuple[Array, float]:
    """Return which `rows` have the label and value of an old evaluation, and the share that would by chance."""
    old_keys = extend_keys(labels[is_old], values[is_old])
    chance_share = np.isin(extend_keys(labels[rows], values[select_chance_rows(rows, models)]), old_keys).mean()
    return np.isin(extend_keys(labels[rows], values[rows]), old_keys), float(chance_share)
