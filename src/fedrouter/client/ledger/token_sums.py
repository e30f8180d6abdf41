"""Keeps the token sums of different models from isolating a prompt.

A prompt's length belongs to its query, which can be in one cell of each model. Two cells that share only some queries
could be subtracted, so the cells with a sum of input tokens hold either the same queries or none in common.
"""

import numpy as np

from fedrouter.client.ledger.dominance import find_dominant_members
from fedrouter.client.ledger.state import Ledger
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import HASH_MULTIPLIER, extend_keys

# Points lie on a line if their median error is below this share of their median deviation.
_MIN_LINE_POINT_COUNT, _MAX_LINE_ERROR = 4, 0.05
# A rounded sum is known only within this many mean rows.
_ROUNDING_ROW_COUNT = 4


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
    members = np.flatnonzero(ledger.evaluations.values["cached_tokens"] > 0)
    tokens, cells = (ledger.evaluations.values[name][members] for name in ("cached_tokens", "cell"))
    entries["cached_tokens"][cells[find_dominant_members(tokens, cells)]] = np.nan
    entries["input_tokens"][ledger.cells.values["has_shared_queries"] > 0] = np.nan
    entries["cached_tokens"][np.isnan(entries["input_tokens"])] = np.nan


def round_shared_costs(ledger: Ledger, first_cell: int) -> None:
    """Round the dollar sum of each marked cell from `first_cell` on, if its costs follow from its prompts alone.

    That shows as a line through two models' costs on the same queries, as when all answers have one length.
    Each cell has its own grid, shifted by a hash of its members. On one grid, similar sums would all move the same way.
    """
    evaluations, cells = ledger.evaluations.values, ledger.cells.values
    members = np.flatnonzero(np.isnan(evaluations["output_tokens"]))
    members = members[(evaluations["row_count"][members] > 0) & (evaluations["cell"][members] >= first_cell)]
    if not len(members := members[cells["has_shared_queries"][evaluations["cell"][members]] > 0]):
        return
    is_compared = np.zeros(ledger.queries.count, np.bool_)
    is_compared[evaluations["query"][members]] = True
    voters = np.flatnonzero((evaluations["row_count"] > 0) & is_compared[evaluations["query"]])
    members, voters = (part[np.argsort(evaluations["cell"][part], kind="stable")] for part in (members, voters))
    first_voters = np.empty(ledger.queries.count, np.intp)
    first_voters[evaluations["query"][voters[::-1]]] = voters[::-1]
    records = evaluations.take(members)
    others, is_rounded = evaluations.take(first_voters[records["query"]]), np.zeros(len(cells), np.bool_)
    has_tokens = others["output_tokens"] > 0
    prompts = np.where(has_tokens, others["input_tokens"], others["cost"]).astype(np.float64)
    pairs = 2 * (records["model"].astype(np.intp) * len(ledger.header.models) + others["model"]) + has_tokens
    for pair in np.unique(pairs[records["model"] != others["model"]]):
        values, costs = prompts[pairs == pair], records["cost"][pairs == pair].astype(np.float64)
        if len(costs) >= _MIN_LINE_POINT_COUNT and values.std() > 0 and costs.std() > 0:
            errors = np.polyval(np.polyfit(values, costs, 1), values) - costs
            error, spread = np.median(np.abs([errors, costs - np.median(costs)]), axis=1)
            is_rounded[records["cell"][pairs == pair]] |= error < _MAX_LINE_ERROR * spread
    members = members[is_rounded[records["cell"]] & (records["cost"] > 0)]
    member_cells = evaluations["cell"][members]
    keys = np.zeros(len(cells), np.uint64)
    signatures = ledger.signatures.values[evaluations["query"][members], 0]
    np.add.at(keys, member_cells, extend_keys(signatures, evaluations["model"][members]) * HASH_MULTIPLIER)
    steps = _ROUNDING_ROW_COUNT / cells["size"][member_cells]
    positions = np.log(np.bincount(member_cells, evaluations["cost"][members])[member_cells]) / steps
    positions += keys[member_cells] / 2.0**64
    # The divisor is the mean of the factor.
    evaluations["cost"][members] *= np.exp((np.rint(positions) - positions) * steps) / (
        np.sinh(steps / 2) / (steps / 2)
    )
