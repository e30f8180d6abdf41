"""Finds requests that are both in a node's feedback and in the firm's own log, under different query IDs.

Feedback holds an int8 embedding, whose signature is at times too far from the exact one for the query index.
"""

import numpy as np

from fedrouter.client.identity.missing_queries import MAX_MISSING_DISTANCE, MissingQueries
from fedrouter.client.ledger.corrections import compare_logged_values
from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.numerics.arrays import Array


def find_feedback_copies(ledger: Ledger, old_query_count: int) -> Array:
    """Return the queries from `old_query_count` on whose only evaluation is the later of such a pair."""
    evaluations, signatures = ledger.evaluations.values, ledger.signatures.values
    queries, is_routed, copies = evaluations["query"], evaluations["is_routed"] > 0, [np.empty(0, np.intp)]
    if is_routed.all() or not is_routed.any():
        return copies[0]
    is_candidate = (queries >= old_query_count) & (np.bincount(queries)[queries] == 1)
    for model, routed_flag in np.unique(evaluations[is_candidate][["model", "is_routed"]]).tolist():
        has_model = evaluations["model"] == model
        new = evaluations[has_model & (is_routed == routed_flag) & is_candidate]
        others = evaluations[has_model & (is_routed != routed_flag)]
        search = MissingQueries(signatures[others["query"]], np.ones(len(others), np.bool_), None)
        matches = search.find_nearest_queries(signatures[new["query"]], MAX_MISSING_DISTANCE)
        new, others = new[matches != NO_INDEX], others[matches[matches != NO_INDEX]]
        is_copy = np.logical_and(*compare_logged_values(new, others)) & (others["query"] < new["query"])
        copies.append(new["query"][is_copy])
    return np.concatenate(copies)
