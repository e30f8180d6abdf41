"""The factors by which costs are divided, to state them at the registered price.

The operator sets and knows them, so they are weights in a cell's cost sum. A price that is 1,000 times too low for a
minute would make that sum the cost of one row. See journal/privacy-check.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec
from fedrouter.numerics.arrays import Array

# Together, these let the weights in a cell differ 16 times. Costs of one model differ by about that much anyway.
_BAND_RATIO, _MAX_TOKEN_RATIO = 4, 2
_MAX_REPEAT_RATIO = 16


class EvaluationPrices(NamedTuple):
    """At the time of each evaluation: the number of earlier price changes, and the factor for a typical request."""

    change_counts: Array
    factors: Array


def compute_row_factors(model: ModelSpec, times_ms: Array, first_times_ms: Array, tokens: Array) -> tuple[Array, Array]:
    """Return each row's price over that at registration: from its `tokens` [n, 2], or else for a typical request.

    `first_times_ms` are the times of the rows' evaluations, whose factors bound those of the rows. The second result
    has no bounds.
    """
    change_counts, factors = _look_up_factors(model, times_ms)
    prices = np.array([model.get_list_prices(change) for change in (None, *model.price_changes)], np.float64)
    list_costs, registered_costs = (tokens * prices[change_counts]).sum(axis=1), tokens @ prices[0]
    ratios = np.divide(list_costs, registered_costs, factors.copy(), where=list_costs * registered_costs > 0)
    factors = np.clip(ratios, factors / _MAX_TOKEN_RATIO, factors * _MAX_TOKEN_RATIO)
    return np.maximum(factors, _look_up_factors(model, first_times_ms)[1] / _MAX_REPEAT_RATIO), ratios


def look_up_prices(ledger: Ledger, pool: Sequence[ModelSpec]) -> EvaluationPrices:
    evaluations = ledger.evaluations.values
    change_counts, factors = np.zeros(len(evaluations), np.int32), np.ones(len(evaluations), np.float32)
    for model in pool:
        if model.price_changes:
            is_selected = evaluations["model"] == ledger.header.models.index(model.name)
            times_ms = evaluations["time_ms"][is_selected]
            change_counts[is_selected], factors[is_selected] = _look_up_factors(model, times_ms)
    return EvaluationPrices(change_counts, factors)


def compute_price_bands(factors: Array) -> Array:
    """Return equal labels for the factors that are close enough to share a cell."""
    return np.asarray(np.rint(np.log2(factors) / np.log2(_BAND_RATIO)), np.int8)


def _look_up_factors(model: ModelSpec, times_ms: Array) -> tuple[Array, Array]:
    """Return the number of price changes up to each time, and the factor of the last one."""
    change_counts = np.searchsorted([change.effective_time_ms for change in model.price_changes], times_ms, "right")
    return change_counts, np.array(model.list_paid_factors())[change_counts]
