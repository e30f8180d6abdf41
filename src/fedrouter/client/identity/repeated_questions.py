"""Tells a later matter of a checklist, whose questions each keep their cost or score, from an edited copy.

See journal/bug-checklist-ids-withhold-rows.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.rounded_values import measure_agreement
from fedrouter.client.identity.value_runs import extend_keys
from fedrouter.client.ledger.state import Ledger
from fedrouter.numerics.arrays import Array

_STANDARD_DEVIATION_COUNT = 3


class RepeatedQuestions:
    """Every argument has one entry per evaluation. `times_ms` is 0 for a new one without a timestamp."""

    def __init__(self, ledger: Ledger, times_ms: Array, id_hashes: Array, is_new: Array, is_absent: Array) -> None:
        self._evaluations, self._times_ms, self._id_hashes = ledger.evaluations.values, times_ms, id_hashes
        self._is_new, self._is_absent = is_new, is_absent
        labels, label_digests = ledger.clients_and_matters.values, np.zeros(ledger.queries.count, np.uint64)
        np.add.at(label_digests, labels["query"], labels["hash"])
        self._label_digests = label_digests[self._evaluations["query"]]

    def find_new_rows(self, keys: Array, is_candidate: Array, is_possible_copy: Array) -> NDArray[np.bool_]:
        """Return which new evaluations differ in three ways from the old ones with the same nonzero entry of `keys`.

        `is_candidate` has one entry per new evaluation. `is_possible_copy` marks old and new ones that matched a row.
        """
        models, is_old = self._evaluations["model"], ~self._is_new & (keys != 0)
        keys, is_new_row = extend_keys(keys, models), np.zeros_like(self._is_new)
        rows = np.flatnonzero(self._is_new)[is_candidate]
        if not len(rows := rows[np.isin(keys[rows], keys[is_old])]):
            return np.zeros_like(is_candidate)
        has_same_values = has_other_values = False
        for name in ("logged_quality", "logged_cost"):
            column = self._evaluations[name], np.full(len(keys), np.inf)
            share, chance_share = measure_agreement(keys, column, models, rows, is_old)
            # One chance pair of each model has a row of another model, and differs even in a flat cost.
            chance_error = len(np.unique(models[rows])) / len(rows)
            chance_error += _STANDARD_DEVIATION_COUNT * np.sqrt(chance_share * (1 - chance_share) / len(rows))
            has_same_values |= bool(share > max((1 + chance_share) / 2, chance_share + chance_error))
            has_other_values |= share < (1 + chance_share) / 2
        if not has_same_values:
            # These keys do not link a row to the one that it matched.
            return np.zeros_like(is_candidate)
        has_other_id, has_other_label = (
            _find_changed_hashes(keys, hashes, rows, is_old) for hashes in (self._id_hashes, self._label_digests)
        )
        indices = np.unique(keys, return_inverse=True)[1]
        last_times_ms = np.zeros(len(keys), np.int64)
        np.maximum.at(last_times_ms, indices[is_old], self._times_ms[is_old])
        is_later = self._times_ms[rows] > last_times_ms[indices[rows]]
        has_originals = ~np.isin(keys[rows], keys[self._is_absent])
        has_second_copy = has_originals & self._find_second_copies(keys, rows, is_possible_copy)
        differences = is_later, has_other_label, has_originals, has_originals & has_other_id, has_second_copy
        # One redacted and regraded copy can have other values, and also new IDs, labels or timestamps.
        is_other_matter = has_other_values & has_other_label & is_later
        is_new_row[rows] = is_other_matter | has_second_copy & (np.sum(differences, axis=0) + has_other_values >= 3)
        # New rows can share the latest date with old ones, but seldom an earlier one.
        old_times_ms = self._times_ms[~self._is_new]
        is_new_row[rows] &= ~np.isin(self._times_ms[rows], np.setdiff1d(old_times_ms, [0, old_times_ms.max()]))
        return np.asarray(is_new_row[self._is_new])

    def _find_second_copies(self, keys: Array, rows: Array, is_possible_copy: Array) -> Array:
        """Return the `rows` whose key and ID have two possible copies for each original, if most `rows` do.

        The turns of a conversation share an ID within one copy.
        """
        indices = np.unique(extend_keys(keys, self._id_hashes), return_inverse=True)[1]
        copy_counts, original_counts = (
            np.bincount(indices, weights)[indices[rows]] for weights in (is_possible_copy, ~is_possible_copy)
        )
        has_two_copies = (copy_counts >= 2 * original_counts) & (original_counts > 0) & (self._id_hashes[rows] != 0)
        return np.asarray(has_two_copies & (has_two_copies.mean() > 0.5))


def _find_changed_hashes(keys: Array, hashes: Array, rows: Array, is_old: Array) -> Array:
    """Return which `rows` have a nonzero hash, while the old evaluations with their key have only other ones."""
    is_known, pairs = is_old & (hashes != 0), extend_keys(keys, hashes)
    has_hashes = (hashes[rows] != 0) & np.isin(keys[rows], keys[is_known])
    return np.asarray(has_hashes & ~np.isin(pairs[rows], pairs[is_known]))
