"""List prices in the builder: the prompt's part of each cost, and the cost of a model whose uploads show no price."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logit

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT
from fedrouter.formats.table import ModelChange
from fedrouter.numerics.grouping import compute_group_means
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.model.design import MIN_COST, Design
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening import MAX_FAULTY_FIRM_COUNT, MIN_SCREENED_FIRM_COUNT, compute_medians
from fedrouter.policy.builder.screening.price_slopes import compute_source_moments, estimate_answer_discounts
from fedrouter.policy.derivation import was_free
from fedrouter.policy.table.pricing import DEFAULT_INPUT_SHARE, MAX_INPUT_SHARE, get_cache_savings

# A firm's cells in one region and model count as at most this many prompts.
_MAX_PROMPT_COUNT = 100
_MAX_LENGTH_RATIO, _LENGTH_ITERATION_COUNT = 20.0, 4
_MAX_SOURCE_LENGTH_RATIO = 1.3
_FIRMS_PER_SUSPECT = 30
# The assumed share of the prompt weighs as much as this many firms with token counts.
_ASSUMED_FIRM_COUNT, _MAX_USUAL_COST_RATIO = 2, 2.0
_MAX_UNDERPAID_SHARE = 0.2
# The standard error of a median, in median deviations over the root of the count.
_MEDIAN_ERROR_FACTOR = 1.86
# A fitted input price leaves every answer a cost, which the regression's logarithm needs.
_MAX_PROMPT_SHARE = 0.98
# Below this share of what its list price implies, a model's cost is taken for a discount that all its sources have.
_MIN_LIST_PRICE_SHARE = 0.25
# A smaller factor between a cost and the full price is no discount.
_MIN_DISCOUNT_FACTOR = 1.1
# Detected changes are a price cut if they multiply a model's cost by less than this.
_MAX_CUT_FACTOR = 0.8


class ListPrices(NamedTuple):
    values: Floats  # [M]; proportional to the net costs at list prices, after detected cuts. Negative if unknown.
    is_unpriced: NDArray[np.bool_]  # [M]; a firm has stated that its costs of 0 are unknown ones.
    has_token_costs: NDArray[np.bool_]  # [M]


class InputCosts(NamedTuple):
    """Without token counts, `token_costs` and `typical_tokens` are 0."""

    token_costs: Floats  # [M]; 0 for a model with neither a list price nor a fitted one.
    typical_tokens: Floats  # [K]
    cached_shares: Floats  # [K]
    net_costs: NDArray[np.float32]  # [C]; each cell's mean cost without the part that `token_costs` cover.
    list_prices: ListPrices
    answer_discounts: Floats  # [M]; the log ratio of the full `net_costs` to those that the median source pays.


def separate_input_costs(
    design: Design, pool: Sequence[ModelSpec], changes: Sequence[ModelChange], evidence: Evidence
) -> InputCosts:
    is_unpriced = np.array([model.name in evidence.unpriced_models for model in pool])
    cut_factors, has_token_costs = _compute_cut_factors(pool, changes), evidence.has_token_costs
    counts, tokens = design.counts * ~np.isnan(design.input_tokens), np.nan_to_num(design.input_tokens)
    suspect_count = min(MAX_FAULTY_FIRM_COUNT, design.firm_count // _FIRMS_PER_SUSPECT)
    has_lengths = np.count_nonzero(np.bincount(design.firms, counts * tokens)) > suspect_count
    token_costs = np.array([model.input_price or 0.0 for model in pool]) / TOKENS_PER_PRICE_UNIT
    token_costs *= has_lengths | has_token_costs
    list_prices = ListPrices(cut_factors * compute_list_prices(pool, token_costs), is_unpriced, has_token_costs)
    if not has_lengths:
        zeros = np.zeros(design.region_count)
        return InputCosts(token_costs, zeros, zeros, design.costs, list_prices, np.zeros(len(pool)))
    cached_shares = _estimate_cached_shares(
        design, evidence, counts * _compute_length_ratios(design, tokens, counts)[1]
    )
    has_answers, savings = has_token_costs[design.models] & (design.costs > 0), get_cache_savings(pool)[design.models]
    paid_tokens, is_counted = tokens - design.cached_tokens * savings, counts > 0

    dollar_counts = counts * ~has_token_costs[design.models]
    prompt_costs = token_costs[design.models] * paid_tokens
    token_costs *= _estimate_paid_shares(design, pool, prompt_costs * (dollar_counts > 0), cut_factors < 1)
    discounts = estimate_answer_discounts(design, prompt_costs * (dollar_counts > 0)) * (cut_factors == 1)
    is_unlisted = np.array([model.input_price is None for model in pool])
    if (unlisted_counts := dollar_counts * is_unlisted[design.models] * (design.costs * tokens > 0)).any():
        token_costs += _estimate_input_prices(design, np.flatnonzero(unlisted_counts))
    prompt_costs = token_costs[design.models] * paid_tokens
    whole_costs = design.costs + design.dollars + prompt_costs * has_answers
    net_costs, dollar_counts = whole_costs - prompt_costs, counts * ~has_answers * (whole_costs > 0)
    is_discounted = _find_discounted_sources(design, dollar_counts, net_costs).ravel()[design.firm_models]
    net_costs[is_discounted & ~has_answers] = 0

    is_open = ~is_counted & ~has_answers & (whole_costs * token_costs[design.models] > 0)
    if is_open.any():
        is_split = is_counted & (net_costs > 0) & (prompt_costs > 0)
        open_costs = whole_costs * _estimate_prompt_shares(design, token_costs, whole_costs, paid_tokens, is_split)
        open_tokens = np.divide(open_costs, token_costs[design.models], np.zeros(len(tokens)), where=is_open)
        open_tokens *= _limit_source_lengths(design, open_tokens, design.counts * (design.dollars > 0) * is_open)
        net_costs -= open_tokens * token_costs[design.models]
        tokens = tokens + open_tokens / (1 - cached_shares[design.centroid_regions[design.centroids]] * savings + 1e-9)
    typical_tokens = _estimate_typical_tokens(design, tokens, design.counts * (is_counted | is_open))
    return InputCosts(token_costs, typical_tokens, cached_shares, net_costs.astype(np.float32), list_prices, discounts)


def _limit_source_lengths(design: Design, tokens: Floats, counts: Floats) -> Floats:
    """Return factors [C] that keep each source's mean of `tokens` near its firm's median."""
    sums, totals = (design.sum_by_source(counts * values) for values in (tokens, 1))
    means = np.ma.masked_array(sums, totals == 0) / totals
    factors = (_MAX_SOURCE_LENGTH_RATIO * compute_medians(means.T)[:, None] / means).filled(1)
    return np.asarray(np.minimum(factors, 1).ravel()[design.firm_models])


def _estimate_typical_tokens(design: Design, tokens: Floats, counts: Floats) -> Floats:
    """Return the median firm's mean [K] of `tokens` [C], as the answers' level is a typical firm's too."""
    regions, factors = design.centroid_regions[design.centroids], np.ones(design.region_count)
    # A firm's mean also depends on its topics.
    for _ in range(_LENGTH_ITERATION_COUNT):
        firm_means, ratios = _compute_length_ratios(design, tokens / factors[regions], counts)
        ratios *= factors[regions]
        mean_ratio = np.average(ratios, weights=counts)
        factors = np.maximum(_shrink_ratios(design, ratios / mean_ratio, counts), 1 / _MAX_LENGTH_RATIO**2)
    return np.asarray(np.median(firm_means[firm_means > 0]) * mean_ratio * factors)


def _compute_length_ratios(design: Design, tokens: Floats, counts: Floats) -> tuple[Floats, Floats]:
    """Return each firm's mean of `tokens` [C], and their ratios [C] to it."""
    firm_means = compute_group_means(tokens, design.firms, counts)
    return firm_means, np.minimum(tokens / np.maximum(firm_means, 1e-9)[design.firms], _MAX_LENGTH_RATIO)


def _estimate_prompt_shares(
    design: Design, token_costs: Floats, whole_costs: Floats, tokens: Floats, is_split: NDArray[np.bool_]
) -> Floats:
    """Return the prompt's share [C] of each cost, from the firm's and the region's cells whose `tokens` are known.

    Its log-odds are the model's, plus the firm's, plus the region's.
    """
    counts = design.counts * (whole_costs > 0)
    sums, totals = (design.sum_by_source(counts * values) for values in (whole_costs, 1))
    log_costs = np.ma.log(np.ma.masked_array(sums, totals == 0) / totals)
    levels = compute_medians(log_costs)
    levels += compute_medians(log_costs - levels - compute_medians((log_costs - levels).T)[:, None])
    model_costs, counts = np.exp(levels), counts * is_split
    # Lengths for a request of the usual cost. A few firms cannot move theirs far from the assumed share.
    is_priced = (token_costs > 0) & totals.any(axis=0)
    assumed_length = DEFAULT_INPUT_SHARE * np.median(model_costs[is_priced] / token_costs[is_priced])
    lengths, sizes = (
        np.bincount(design.firms, counts * values) for values in (tokens, whole_costs / model_costs[design.models])
    )
    length = np.median([*(lengths[sizes > 0] / sizes[sizes > 0]), *[assumed_length] * _ASSUMED_FIRM_COUNT])
    # A federation without suspects believes the firms whose requests cost about as much as the others'.
    row_counts = np.bincount(design.firms, counts)
    is_usual = (sizes * _MAX_USUAL_COST_RATIO > row_counts) & (sizes < _MAX_USUAL_COST_RATIO * row_counts)
    if design.firm_count < _FIRMS_PER_SUSPECT and 0 < np.count_nonzero(is_usual) <= _ASSUMED_FIRM_COUNT:
        length = np.median(lengths[is_usual] / sizes[is_usual])

    def compute_log_odds(shares: Floats) -> Floats:
        return np.asarray(logit(np.clip(shares, 1 - _MAX_PROMPT_SHARE, _MAX_PROMPT_SHARE)))

    log_odds = compute_log_odds(length * token_costs / model_costs)[design.models]
    errors = compute_log_odds(tokens * token_costs[design.models] / np.maximum(whole_costs, MIN_COST)) - log_odds
    firm_errors = compute_group_means(errors, design.firms, counts)[design.firms]
    region_errors = (
        _shrink_ratios(design, 1 + errors - firm_errors, counts) - 1 if counts.any() else np.zeros(design.region_count)
    )
    return np.asarray(expit(log_odds + firm_errors + region_errors[design.centroid_regions[design.centroids]]))


def _estimate_input_prices(design: Design, cells: NDArray[np.intp]) -> Floats:
    """Return the median source's slope [M] of cost on input tokens in `cells`, or 0 where the sources leave it open."""
    max_prices = np.full((design.firm_count, design.model_count), np.inf)
    ratios = design.costs[cells] / design.input_tokens[cells].astype(np.float64)
    np.minimum.at(max_prices.ravel(), design.firm_models[cells], ratios)
    squares, products, _ = compute_source_moments(design, cells, design.input_tokens)
    slopes = np.ma.masked_array(products / np.maximum(squares, 1), squares <= 1)
    prices, source_counts = compute_medians(slopes), slopes.count(axis=0)
    max_prices = compute_medians(np.ma.masked_array(max_prices, slopes.mask))
    errors = _MEDIAN_ERROR_FACTOR * compute_medians(np.ma.abs(slopes - prices)) / np.sqrt(np.maximum(source_counts, 1))
    # The sources that may be false must be a minority. A small federation needs most of its firms instead.
    min_count = np.clip(design.firm_count // 2 + 1, MIN_SCREENED_FIRM_COUNT, 2 * MAX_FAULTY_FIRM_COUNT + 1)
    is_known = (source_counts >= min(min_count, design.firm_count)) & (2 * errors < prices)
    return np.where(is_known, np.minimum(prices, _MAX_PROMPT_SHARE * max_prices), 0)


def _estimate_paid_shares(
    design: Design, pool: Sequence[ModelSpec], prompt_costs: Floats, has_price_cut: NDArray[np.bool_]
) -> Floats:
    """Return the share [M] of the list price that prompts cost, for dollar sums whose `prompt_costs` [C] are known.

    Costs below those are accepted after a detected cut, or from all sources if they are half of the firms.
    """
    counts, net_costs = design.counts * (prompt_costs > 0) * (design.costs > 0), design.costs - prompt_costs
    totals, costs, prompts = (design.sum_by_source(counts * values) for values in (1, design.costs, prompt_costs))
    is_discounted = _find_discounted_sources(design, counts, net_costs)
    discounted_counts, payer_counts = is_discounted.sum(axis=0), np.count_nonzero(totals, axis=0)
    is_accepted = (discounted_counts == payer_counts) & (2 * payer_counts >= design.firm_count)
    # The rows of a free period lower every source's costs too.
    is_accepted &= ~np.array(list(map(was_free, pool))) & ~np.isin(range(len(pool)), design.models[design.costs == 0])
    is_accepted |= has_price_cut & (discounted_counts > _MAX_UNDERPAID_SHARE * payer_counts)
    # Both prices are taken to fall by one factor, and a firm's answers to be as long as those of its other models.
    output_prices = np.array([model.output_price or 0.0 for model in pool])
    lengths = np.ma.masked_array(costs - prompts, is_discounted | is_accepted) / (totals * output_prices)
    list_costs = prompts + totals * np.outer(compute_medians(lengths.T), output_prices)
    shares = np.ma.masked_array(costs, totals == 0) / np.maximum(list_costs, prompts / MAX_INPUT_SHARE)
    return np.where(is_accepted, np.minimum(compute_medians(shares), 1), 1)


def _estimate_cached_shares(design: Design, evidence: Evidence, weights: Floats) -> Floats:
    """Return each region's share [K] of cached input tokens. A log that does not state them counts as having none."""
    sums, totals = (
        np.bincount(evidence.cell_centroids, evidence.cell_counts * np.nan_to_num(values), len(evidence.sizes))
        for values in (evidence.cell_cached_tokens, evidence.cell_input_tokens)
    )
    firm_sums, firm_totals = (np.bincount(evidence.firms, values) for values in (sums, totals))
    if not (mean_share := np.mean(firm_sums[firm_totals > 0] / firm_totals[firm_totals > 0])):
        return np.zeros(design.region_count)
    firm_shares, shares = (firm_sums / np.maximum(firm_totals, 1e-9))[design.firms], sums / np.maximum(totals, 1e-9)
    ratios = np.minimum(shares[design.centroids] / np.maximum(firm_shares, 1e-9), _MAX_LENGTH_RATIO)
    return np.asarray(np.clip(mean_share * _shrink_ratios(design, ratios, weights * (firm_shares > 0)), 0, 1))


def _compute_cut_factors(pool: Sequence[ModelSpec], changes: Sequence[ModelChange]) -> Floats:
    """Return the factor [M] of each model's price cut that nobody has entered, or 1."""
    factors, names = np.ones(len(pool)), [model.name for model in pool]
    for change in changes:
        if change.metric == "cost" and not change.is_declared:
            factors[names.index(change.model)] *= 1 + change.size * change.query_share
    return np.where(factors < _MAX_CUT_FACTOR, factors, 1)


def _find_discounted_sources(design: Design, counts: Floats, net_costs: Floats) -> NDArray[np.bool_]:
    """A source [firm_count, M] that often pays less than the prompt's price has a discount on its other cells too."""
    return design.sum_by_source(counts * (net_costs < 0)) > _MAX_UNDERPAID_SHARE * design.source_counts


def compute_list_prices(pool: Sequence[ModelSpec], token_costs: Floats) -> Floats:
    """Return values [M] proportional to the net costs that the list prices imply; -1 without a list price."""
    prices = np.array([(model.input_price, model.output_price) for model in pool], np.float64)
    # Where a cost includes the prompt, that is taken to be three times as long as the answer.
    return np.asarray(np.nan_to_num(3 * prices[:, 0] * (token_costs == 0) + prices[:, 1], nan=-1))


def complete_costs(
    costs: Floats, design: Design, prices: ListPrices, discounts: Floats
) -> tuple[Floats, NDArray[np.bool_]]:
    """Return the fitted `costs` [K, M] with a price for every model, and the models [M] whose price was replaced.

    Nothing, or far less than the list price, is a model's price only if at least half of all firms report it, or the
    tokens of more firms than may be false. Otherwise the model costs what its list price implies, or as much as the
    most expensive model. Dollar costs also lose the log `discounts` [M], up to what a list price implies.
    """
    list_prices, is_replaced = prices.values, ~costs.any(axis=0)
    is_reference = (list_prices > 0) & ~is_replaced
    expected_costs = costs.max(axis=1, keepdims=True) * (list_prices != 0)
    is_unknown, factors = (
        prices.is_unpriced & is_replaced,
        np.exp(np.minimum(discounts, -np.log(_MIN_LIST_PRICE_SHARE))),
    )
    if is_reference.any():
        implied_costs = np.median(costs[:, is_reference] / list_prices[is_reference], axis=1)[:, None] * list_prices
        expected_costs = np.where(list_prices > 0, implied_costs, expected_costs)
        is_replaced |= costs.sum(axis=0) < _MIN_LIST_PRICE_SHARE * implied_costs.sum(axis=0)
        max_factors = implied_costs.sum(axis=0) / np.maximum(costs.sum(axis=0), MIN_COST)
        factors = np.where(list_prices < 0, factors, np.minimum(factors, max_factors))
    expected_costs = np.where(is_replaced, expected_costs, costs * factors)
    is_replaced |= (factors > _MIN_DISCOUNT_FACTOR) & ~prices.has_token_costs
    is_replaced &= ~prices.has_token_costs | (design.firm_counts[-1] <= 2 * MAX_FAULTY_FIRM_COUNT)
    is_replaced &= expected_costs.any(axis=0) & (is_unknown | (2 * design.firm_counts[-1] < design.firm_count))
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
