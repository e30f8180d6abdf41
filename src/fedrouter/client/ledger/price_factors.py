"""The factors by which costs are divided, to state them at the registered price.

The operator sets and knows them, so they are weights in a cell's cost sum. A price that is 1,000 times too low for a
minute would make that sum the cost of one row. See journal/privacy-check.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import MIN_CELL_SIZE, ModelSpec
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


def compute_mix_ratios(ledger: Ledger, pool: Sequence[ModelSpec]) -> Array:
    """Return the geometric mean price factor of each evaluation's cell at that evaluation's time, over its own factor.

    A row's factor times this ratio does not show the row's mix of tokens, whatever prices the operator sets.
    """
    evaluations = ledger.evaluations.values
    ratios = np.ones(len(evaluations), np.float32)
    for model in pool:
        if not (model.price_changes and any(model.get_list_prices())):
            continue
        is_member = (evaluations["model"] == ledger.header.models.index(model.name)) & (evaluations["row_count"] > 0)
        members = np.flatnonzero(is_member)
        shares, cells, times_ms = (evaluations[name][members] for name in ("output_share", "cell", "time_ms"))
        tokens, change_counts = np.stack([1 - shares, shares], axis=1), _look_up_factors(model, times_ms)[0]
        own_factors = compute_row_factors(model, times_ms, times_ms, tokens)[0]
        tokens[np.bincount(cells, ~np.isnan(shares))[cells] < MIN_CELL_SIZE] = np.nan
        for change_count in np.unique(change_counts):
            rows = np.flatnonzero(change_counts == change_count)
            is_peer = np.isin(cells, cells[rows])
            peer_times_ms = np.full(np.count_nonzero(is_peer), times_ms[rows[0]])
            log_factors = np.log(compute_row_factors(model, peer_times_ms, peer_times_ms, tokens[is_peer])[0])
            sums, counts = (np.bincount(cells[is_peer], weights)[cells[rows]] for weights in (log_factors, None))
            ratios[members[rows]] = np.exp(sums / counts) / own_factors[rows]
    return ratios


def freeze_mix_ratios(ledger: Ledger, pool: Sequence[ModelSpec], is_present: Array) -> Array:
    """Return the result of `compute_mix_ratios`, and store it for the present cell members that have none."""
    evaluations, ratios = ledger.evaluations.values, compute_mix_ratios(ledger, pool)
    is_unset = np.isnan(evaluations["frozen_mix_ratio"]) & (evaluations["row_count"] > 0) & is_present
    evaluations["frozen_mix_ratio"][is_unset] = ratios[is_unset]
    return ratios


def compute_price_bands(factors: Array) -> Array:
    """Return equal labels for the factors that are close enough to share a cell."""
    return np.asarray(np.rint(np.log2(factors) / np.log2(_BAND_RATIO)), np.int8)


def _look_up_factors(model: ModelSpec, times_ms: Array) -> tuple[Array, Array]:
    """Return the number of price changes up to each time, and the factor of the last one."""
    change_counts = np.searchsorted([change.effective_time_ms for change in model.price_changes], times_ms, "right")
    return change_counts, np.array(model.list_paid_factors())[change_counts]
