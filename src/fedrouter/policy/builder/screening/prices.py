"""List prices in the builder: the prompt's part of each cost, and the cost of a model whose uploads show no price."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import ModelSpec
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening import SUSPECT_COUNT
from fedrouter.policy.table.pricing import TOKENS_PER_PRICE_UNIT

# A firm's cells in one region and model count as at most this many prompts.
_MAX_PROMPT_COUNT = 100
_MAX_LENGTH_RATIO = 20.0
_FIRMS_PER_SUSPECT = 30
_MAX_UNDERPAID_SHARE = 0.2
# Below this share of what its list price implies, a model's cost is taken for a discount that all its sources have.
_MIN_LIST_PRICE_SHARE = 0.25


class InputCosts(NamedTuple):
    """Without token counts, `token_costs` and `typical_tokens` are 0."""

    token_costs: Floats  # [M]; 0 for a model without a list price.
    typical_tokens: Floats  # [K]
    net_costs: NDArray[np.float32]  # [C]; each cell's mean cost without the part that `token_costs` cover.


def separate_input_costs(design: Design, pool: Sequence[ModelSpec]) -> InputCosts:
    counts, tokens = design.counts * ~np.isnan(design.input_tokens), np.nan_to_num(design.input_tokens)
    firm_sums, firm_counts = (np.bincount(design.firms, counts * values) for values in (tokens, 1))
    suspect_count = min(SUSPECT_COUNT, design.firm_count // _FIRMS_PER_SUSPECT)
    if np.count_nonzero(firm_sums) <= suspect_count:
        return InputCosts(np.zeros(design.model_count), np.zeros(design.region_count), design.costs)
    firm_means = firm_sums / np.maximum(firm_counts, 1e-9)
    # A mean over firms, in which none counts as more than the largest that is beyond suspicion.
    mean_tokens = np.minimum(firm_means[firm_sums > 0], np.sort(firm_means)[-1 - suspect_count]).mean()
    ratios = np.minimum(tokens / np.maximum(firm_means, 1e-9)[design.firms], _MAX_LENGTH_RATIO)
    token_costs = np.array([model.input_price or 0.0 for model in pool]) / TOKENS_PER_PRICE_UNIT
    net_costs = design.costs - token_costs[design.models] * tokens
    # A source that often pays less than the prompt's list price has a discount on its other cells too.
    is_discounted = design.sum_by_source(counts * (net_costs < 0)) > _MAX_UNDERPAID_SHARE * design.source_counts
    net_costs[is_discounted.ravel()[design.firm_models]] = 0
    # A cell without token counts is split like its model's median cell, or like that of all models.
    is_split = (counts > 0) & (net_costs > 0)
    shares, models = net_costs[is_split] / design.costs[is_split], design.models[is_split]
    net_shares = np.ones(design.model_count)
    for model in np.flatnonzero(token_costs * is_split.any()):
        net_shares[model] = np.median(shares[models == model] if model in models else shares)
    net_costs = np.where(counts > 0, net_costs, design.costs * net_shares[design.models])
    return InputCosts(token_costs, mean_tokens * _shrink_ratios(design, ratios, counts), net_costs.astype(np.float32))


def compute_list_prices(pool: Sequence[ModelSpec], token_costs: Floats) -> Floats:
    """Return values [M] proportional to the net costs that the list prices imply; -1 without a list price."""
    prices = np.array([(model.input_price, model.output_price) for model in pool], np.float64)
    # Where a cost includes the prompt, that is taken to be three times as long as the answer.
    return np.asarray(np.nan_to_num(3 * prices[:, 0] * (token_costs == 0) + prices[:, 1], nan=-1))


def complete_costs(
    costs: Floats, design: Design, pool: Sequence[ModelSpec], token_costs: Floats
) -> tuple[Floats, NDArray[np.bool_]]:
    """Return the fitted `costs` [K, M] with a price for every model, and the models [M] whose price was replaced.

    Nothing, or far less than the list price, is a model's price only if at least half of all firms report it.
    Otherwise the model costs what its list price implies, or as much as the most expensive model.
    """
    list_prices = compute_list_prices(pool, token_costs)
    is_reference = (list_prices > 0) & costs.any(axis=0)
    expected_costs = costs.max(axis=1, keepdims=True) * (list_prices != 0)
    is_replaced = ~costs.any(axis=0)
    if is_reference.any():
        implied_costs = np.median(costs[:, is_reference] / list_prices[is_reference], axis=1)[:, None] * list_prices
        expected_costs = np.where(list_prices > 0, implied_costs, expected_costs)
        is_replaced |= costs.sum(axis=0) < _MIN_LIST_PRICE_SHARE * implied_costs.sum(axis=0)
    is_replaced &= expected_costs.any(axis=0) & (2 * design.firm_counts[-1] < design.firm_count)
    return np.where(is_replaced, expected_costs, costs), is_replaced


def _shrink_ratios(design: Design, ratios: Floats, counts: Floats) -> Floats:
    """Return each region's mean [K] of `ratios` [C], shrunk toward 1 as far as sampling noise explains it."""
    regions = design.centroid_regions[design.centroids]
    totals = np.maximum(np.bincount(design.contributions, counts), _MAX_PROMPT_COUNT)
    weights = counts * (_MAX_PROMPT_COUNT / totals)[design.contributions]
    sums, totals = (np.bincount(regions, weights * values, design.region_count) for values in (ratios - 1, 1))
    means = sums / np.maximum(totals, 1e-9)
    freedom = np.maximum(np.count_nonzero(counts) - np.count_nonzero(totals), 1)
    noise_variance = weights @ (ratios - 1 - means[regions]) ** 2 / freedom
    variance = np.maximum(sums @ means - noise_variance * np.count_nonzero(totals), 0) / totals.sum()
    return np.asarray(1 + sums * variance / (totals * variance + noise_variance + 1e-12))
