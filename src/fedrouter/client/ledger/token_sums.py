"""Keeps the token sums of different models from isolating a prompt.

A prompt's length belongs to its query, which can be in one cell of each model. Two cells that share only some queries
could be subtracted, so the cells with a sum of input tokens hold either the same queries or none in common.
"""

import numpy as np

from fedrouter.client.ledger.dominance import find_dominant_members
from fedrouter.client.ledger.state import Ledger
from fedrouter.numerics.arrays import Array


def mark_shared_queries(ledger: Ledger) -> None:
    """Mark, for good, each cell that is not the first cell of all its queries and does not hold just those of it."""
    evaluations, cells = ledger.evaluations.values, ledger.cells.values
    # Only members with a vote have a row_count.
    has_vote = evaluations["row_count"] > 0
    queries, member_cells = evaluations["query"][has_vote], evaluations["cell"][has_vote]
    first_cells = np.full(ledger.queries.count, len(cells), member_cells.dtype)
    np.minimum.at(first_cells, queries, member_cells)
    member_first_cells, reference_cells = first_cells[queries], np.zeros(len(cells), member_cells.dtype)
    reference_cells[member_cells] = member_first_cells
    cells["has_shared_queries"][member_cells[member_first_cells != reference_cells[member_cells]]] = True
    cells["has_shared_queries"][cells["size"] != cells["size"][reference_cells]] = True
    # A token sum that one prompt dominates gets the same mark.
    is_dominant = find_dominant_members(evaluations["input_tokens"][has_vote], member_cells)
    cells["has_shared_queries"][member_cells[is_dominant]] = True


def withhold_input_tokens(ledger: Ledger, entries: Array) -> None:
    """Set the token sums of the cells' `entries` to NaN where they could show one prompt."""
    members = ledger.evaluations.values[["cell", "cached_tokens"]][ledger.evaluations.values["cached_tokens"] > 0]
    entries["cached_tokens"][members["cell"][find_dominant_members(members["cached_tokens"], members["cell"])]] = np.nan
    entries["input_tokens"][ledger.cells.values["has_shared_queries"] > 0] = np.nan
    entries["cached_tokens"][np.isnan(entries["input_tokens"])] = np.nan
