"""Finds requests that are both in a node's feedback and in the firm's own log, under different query IDs.

Feedback holds an int8 embedding, whose signature is at times too far from the exact one for the query index.
"""

from collections import defaultdict

import numpy as np

from fedrouter.client.identity.missing_queries import MAX_MISSING_DISTANCE, MissingQueries
from fedrouter.client.ledger.corrections import compare_logged_values
from fedrouter.client.ledger.state import FEEDBACK_BIT, LOG_BIT, NO_INDEX, Ledger
from fedrouter.numerics.arrays import Array

# A logged row is routed if it has its decision's `table_version`. Two rows of one source are never a pair.
_UNROUTED, _ROUTED, _FEEDBACK = range(_SOURCE_COUNT := 3)


class FeedbackCopies:
    """A search among the evaluations of `ledger`, which may grow between calls."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        # Both are by the key of `_compute_keys`. A part is a pair of evaluation indices and the search among them.
        self._parts: dict[int, list[tuple[Array, MissingQueries]]] = defaultdict(list)
        self._scanned_counts: dict[int, int] = defaultdict(int)
        self._unrouted_count = 0

    def find_copies(self, queries: Array) -> Array:
        """Return those of `queries` whose only evaluation is the later of such a pair."""
        evaluations = self._ledger.evaluations.values
        if not evaluations["is_routed"][self._unrouted_count :].any():
            self._unrouted_count = len(evaluations)
            return queries[:0]
        indices = self._ledger.queries.values["last_evaluation"][queries]
        pairs = self.find_pairs(indices[evaluations["previous"][indices] == NO_INDEX])
        return np.asarray(pairs[0, pairs[0] > pairs[1]])

    def find_pairs(self, indices: Array) -> Array:
        """Return query pairs [2, n]: that of one of the evaluation `indices`, and its request's other record."""
        evaluations, signatures = self._ledger.evaluations.values, self._ledger.signatures.values
        keys, pairs = _compute_keys(evaluations, indices), [np.empty((2, 0), np.intp)]
        for key in np.flatnonzero(np.bincount(keys)).tolist():
            own_indices, own_source = indices[keys == key], key % _SOURCE_COUNT
            own_signatures = signatures[evaluations["query"][own_indices]]
            for source in sorted({*range(_SOURCE_COUNT)} - {own_source}):
                for other_indices, search in self._update_parts(key - own_source + source):
                    matches = search.find_nearest_queries(own_signatures, MAX_MISSING_DISTANCE)
                    is_matched = matches != NO_INDEX
                    own, others = map(evaluations.take, (own_indices[is_matched], other_indices[matches[is_matched]]))
                    is_pair = np.logical_and(*compare_logged_values(own, others))
                    if _UNROUTED not in (source, own_source):
                        # An evaluation with a row of each source already has both records of its request.
                        is_pair &= own["label_kinds"] & others["label_kinds"] & (FEEDBACK_BIT | LOG_BIT) == 0
                        is_pair &= own["period"] == others["period"]
                    pairs.append(np.stack([own["query"], others["query"]])[:, is_pair])
        return np.hstack(pairs)

    def _update_parts(self, key: int) -> list[tuple[Array, MissingQueries]]:
        """Add the new evaluations with `key`. Each part has under half the size of the previous one."""
        evaluations, parts, start = self._ledger.evaluations.values, self._parts[key], self._scanned_counts[key]
        self._scanned_counts[key] = len(evaluations)
        if len(indices := start + np.flatnonzero(_compute_keys(evaluations, slice(start, None)) == key)):
            while parts and len(parts[-1][0]) <= 2 * len(indices):
                indices = np.append(parts.pop()[0], indices)
            signatures = self._ledger.signatures.values[evaluations["query"][indices]]
            parts.append((indices, MissingQueries(signatures, np.ones(len(indices), np.bool_), None)))
        return parts


def _compute_keys(evaluations: Array, selection: Array | slice) -> Array:
    """Return a key of the model and the source of each selected evaluation."""
    sources = np.where(evaluations["label_kinds"][selection] & FEEDBACK_BIT, _FEEDBACK, _ROUTED)
    sources[evaluations["is_routed"][selection] == 0] = _UNROUTED
    return np.asarray(_SOURCE_COUNT * evaluations["model"][selection].astype(np.int32) + sources)
