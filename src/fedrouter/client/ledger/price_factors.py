"""The factors by which costs are divided, to state them at the registered price.

The operator sets and knows them, so they are weights in a cell's cost sum. A price that is 1,000 times too low for a
minute would make that sum the cost of one row. See journal/privacy-check.md.
"""

from collections.abc import Sequence

import numpy as np

from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec
from fedrouter.numerics.arrays import Array

# Costs of one model differ by about this much anyway.
_MAX_FACTOR_RATIO = 16


def compute_row_factors(model: ModelSpec, times_ms: Array, first_times_ms: Array, tokens: Array) -> Array:
    """Return each row's price over that at registration: from its `tokens` [n, 2], or else for a typical request.

    `first_times_ms` are the times of the rows' evaluations, whose factors bound those of the rows.
    """
    change_counts, factors = _look_up_factors(model, times_ms)
    prices = np.array([model.get_list_prices(change) for change in (None, *model.price_changes)], np.float64)
    list_costs, registered_costs = (tokens * prices[change_counts]).sum(axis=1), tokens @ prices[0]
    np.divide(list_costs, registered_costs, factors, where=list_costs * registered_costs > 0)
    return np.asarray(np.maximum(factors, _look_up_factors(model, first_times_ms)[1] / _MAX_FACTOR_RATIO))


def compute_evaluation_factors(ledger: Ledger, pool: Sequence[ModelSpec]) -> Array:
    """Return the factor for a typical request at the time of each evaluation."""
    evaluations, factors = ledger.evaluations.values, np.ones(ledger.evaluations.count, np.float32)
    for model in pool:
        if model.price_changes:
            is_selected = evaluations["model"] == ledger.header.models.index(model.name)
            factors[is_selected] = _look_up_factors(model, evaluations["time_ms"][is_selected])[1]
    return factors


def compute_price_bands(factors: Array) -> Array:
    """Return equal labels for the factors that are close enough to share a cell."""
    return np.asarray(np.rint(np.log2(factors) / np.log2(_MAX_FACTOR_RATIO)), np.int8)


def _look_up_factors(model: ModelSpec, times_ms: Array) -> tuple[Array, Array]:
    """Return the number of price changes up to each time, and the factor of the last one."""
    change_counts = np.searchsorted([change.effective_time_ms for change in model.price_changes], times_ms, "right")
    return change_counts, np.array([1.0, *(change.factor for change in model.price_changes)])[change_counts]
