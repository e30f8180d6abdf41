"""What this firm pays: the lengths, cache use and prices that its log shows. See journal/bill-model.md."""

from collections.abc import Sequence

import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import MAX_MAGNITUDE, TableData
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.elementary import compute_exp
from fedrouter.numerics.linear_systems import sum_in_order, sum_pairwise
from fedrouter.policy.table.blend import bill_model
from fedrouter.policy.table.blend.bill_model import Fit, Observations, Prior, fit_factors
from fedrouter.policy.table.blend.bills import (
    PricedRows,
    Usage,
    follow_earlier_prompts,
    follow_later_prompts,
    measure_usage,
    price_rows,
    sum_bills,
    sum_counts,
)
from fedrouter.policy.table.blend.contracts import get_unit_prices
from fedrouter.policy.table.blend.predictions import Predictions
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.policy.table.blend.stated_prices import apply_prices
from fedrouter.policy.table.pricing import get_cache_savings

# The share of cached tokens in similar queries weighs as much as this many rows.
_CACHE_PRIOR_ROW_COUNT = 30
# Bills that differ less from the assumed share of cached tokens leave it as it is.
_MIN_CACHE_STEP = 0.02
# Dollars alone hardly tell long prompts from long answers, so the two lengths then have a correlation of 0.8.
_UNCOUNTED_PRECISION = np.array([[25, -20, 0], [-20, 25, 0], [0, 0, 9]]) / 9
# Negative log prior odds: that a firm with stated prices logs list prices instead of its bills, and of another use of
# the cache than the log and the table state.
_LIST_LOG_LOSS, _CACHE_LOSS = 2.0, 2.0


def correct_costs(
    table: TableData, rows: Predictions, details: RowDetails, prices: Sequence[ModelSpec], has_audit_7_costs: bool
) -> TableData:
    """Scale the costs to those in the log. A model in `prices` keeps the scale of its prices, for `apply_prices`."""
    arrays, pool = table.arrays, table.header.models
    usage = measure_usage(table, rows, details, _compute_table_prompts(table, rows))
    prompts = usage.counts[0]
    is_stated = (details.cached_tokens_plus_1 > 0) & (prompts > 0)
    stated_shares = np.minimum((details.cached_tokens_plus_1 - 1.0) / np.maximum(prompts, 1), 1)
    if (stated_shares[is_stated] == 0).any():
        empty_shares = _estimate_cached_shares(table, rows.table_rows, prompts * is_stated, stated_shares)
    else:
        # A log that states cache hits, but never a miss, leaves the misses empty.
        empty_shares = arrays.cached_shares.astype(np.float64) * (not is_stated.any())

    def complete_shares(step: float) -> tuple[Floats, Floats]:
        """Return the cached shares of the regions [K + 1] and rows [n], with `step` added to the unstated ones."""
        usual_shares = np.clip(empty_shares + step, 0, 1)
        shares = np.where(is_stated, stated_shares, usual_shares[rows.table_rows])
        if is_stated.any():
            usual_shares = _estimate_cached_shares(table, rows.table_rows, prompts, shares)
        return usual_shares, np.where(prompts > 0, shares, usual_shares[rows.table_rows])

    cached_shares, shares = complete_shares(0)
    priced = price_rows(table, usage, shares)
    has_own_price = np.isin([model.name for model in pool], [model.name for model in prices])
    stated_prices = _list_stated_prices(table, prices, has_own_price)
    table_counts = usage.table_counts
    usage, prompt_factor = follow_later_prompts(usage, priced, shares, stated_prices)
    if not has_audit_7_costs:
        usage = follow_earlier_prompts(usage, priced, shares)
    if usage.table_counts is not table_counts:
        priced = price_rows(table, usage, shares)
    (factors, loss), free_fit = _fit_usage(table, usage, priced, shares, stated_prices, has_own_price)
    if abs(step := _infer_cache_step(table, usage, priced, shares, is_stated, free_fit.factors)) > _MIN_CACHE_STEP:
        inferred_shares, shares = complete_shares(step)
        fit = _fit_usage(table, usage, priced, shares, stated_prices, has_own_price)[0]
        if fit.loss + _CACHE_LOSS < loss:
            factors, cached_shares = fit.factors, inferred_shares

    prompt_length, answer_length, unlisted_price, input_prices, paid_shares, verbosities = factors[: len(pool)].T
    prompt_prices = paid_shares + input_prices + unlisted_price * _find_unlisted_models(table)
    contents = {
        "costs": arrays.costs * compute_exp(answer_length + verbosities + paid_shares * ~has_own_price),
        "input_token_costs": arrays.input_token_costs * compute_exp(prompt_prices * ~has_own_price),
        "typical_input_tokens": arrays.typical_input_tokens * compute_exp(prompt_length[0]) * prompt_factor,
        "cached_shares": cached_shares,
    }
    return table.replace_arrays({name: np.minimum(values, MAX_MAGNITUDE) for name, values in contents.items()})


def _compute_table_prompts(table: TableData, rows: Predictions) -> Floats:
    """Return the length [n] at which the table has priced each row's prompt."""
    arrays, models = table.arrays, rows.models
    savings = arrays.cached_shares[rows.table_rows] * get_cache_savings(table.header.models)[models]
    token_costs = table.compute_current_costs()[1][models] * (1 - savings.astype(np.float64))
    lengths = arrays.typical_input_tokens[rows.table_rows].astype(np.float64)
    is_scaled = (arrays.has_assumed_split[models] > 0) & (token_costs > 0)
    return np.asarray(
        np.divide(rows.predicted_costs - rows.predicted_output_costs, token_costs, lengths, where=is_scaled)
    )


def _find_unlisted_models(table: TableData) -> Array:
    return np.array([model.input_price is None for model in table.header.models])


def _list_stated_prices(table: TableData, prices: Sequence[ModelSpec], has_own_price: Array) -> Floats:
    """Return `prices` [M, 3] per unit of `Bills.amounts`, and 0 for the other models."""
    unit_prices = np.zeros((len(has_own_price), 3))
    if has_own_price.any():
        own_pool = apply_prices(table, prices).header.models
        for index in np.flatnonzero(has_own_price).tolist():
            unit_prices[index] = get_unit_prices(own_pool[index], float(table.arrays.input_token_costs[index]))
    return unit_prices


def _fit_usage(
    table: TableData, usage: Usage, priced: PricedRows, cached_shares: Floats, stated_prices: Floats,
    has_own_price: Array,
) -> tuple[Fit, Fit]:  # fmt: skip
    """Return the best fit, and the one that starts from free input prices."""
    models, price_options = priced.group_models, [priced.prices]
    if (is_stated := has_own_price[usage.models[priced.rows]]).any():
        own_prices = stated_prices[usage.models[priced.rows]]
        is_stated &= sum_in_order(usage.compute_amounts(cached_shares)[priced.rows] * own_prices) > 0
        price_options.append(np.where(is_stated[:, None], own_prices, priced.prices))
    has_prompts = bool(usage.counts[0].any())
    is_unlisted, counts = _find_unlisted_models(table)[models] & has_prompts, sum_counts(usage, models)
    prior = Prior(
        np.eye(3) if usage.counts.any() else _UNCOUNTED_PRECISION,
        np.where(has_own_price[models], bill_model.EXCEPTION_LOSS, bill_model.DISCOUNT_LOSS),
    )
    options = sum_bills(usage, priced, cached_shares, is_unlisted, price_options)
    if not len(counts.groups) + len(options[0].groups):
        return (fit := Fit(np.zeros((len(models), bill_model.FACTOR_COUNT)), 0)), fit
    fits = [fit_factors(_join_observations(counts, bills), prior) for bills in options]
    best_fits = [min(entry, key=lambda fit: fit.loss) for entry in fits]
    index = 0 if best_fits[0].loss + _LIST_LOG_LOSS < best_fits[-1].loss else -1
    return best_fits[index], fits[index][-1]


def _join_observations(first: Observations, second: Observations) -> Observations:
    axes = (int(name in ("parts", "loadings")) for name in Observations._fields)
    return Observations._make(np.concatenate(pair, axis) for *pair, axis in zip(first, second, axes, strict=True))


def _infer_cache_step(
    table: TableData, usage: Usage, priced: PricedRows, shares: Floats, is_stated: Array, factors: Floats
) -> float:
    """Return what to add to the assumed `shares` [n] of cached tokens, so that the median bill has the input price."""
    rows, models = priced.rows, usage.models[priced.rows]
    prompts, prices = usage.counts[0, rows], priced.prices
    savings = prompts * (prices[:, 0] - prices[:, 1])
    costs, open_savings = (
        np.bincount(priced.groups, values, len(factors))
        for values in (prompts * prices[:, 0] - savings * shares[rows], savings * ~is_stated[rows])
    )
    steps = (1 - compute_exp(factors[:, bill_model.INPUT_PRICE])) * costs / np.maximum(open_savings, 1e-30)
    is_used = (savings > 0) & ~is_stated[rows] & ~_find_unlisted_models(table)[models]
    if not is_used.any():
        return 0.0
    # Where the bills are evenly split, the smaller step applies.
    steps = np.sort(steps[priced.groups[is_used]])
    return float(np.clip(0, steps[(len(steps) - 1) // 2], steps[len(steps) // 2]))


def _estimate_cached_shares(table: TableData, regions: Array, lengths: Floats, row_shares: Floats) -> Floats:
    """Return the firm's share [K + 1] of cached input tokens, from the rows' `row_shares` of their `lengths`."""
    cached_lengths, groups = lengths * row_shares, table.arrays.slope_groups
    shares = np.full(len(groups), sum_pairwise(cached_lengths) / sum_pairwise(lengths))
    prior_length = _CACHE_PRIOR_ROW_COUNT * sum_pairwise(lengths * lengths) / sum_pairwise(lengths)
    for labels in (groups, np.arange(len(groups))):
        sums, totals = (np.bincount(labels[regions], values, labels.max() + 1) for values in (cached_lengths, lengths))
        shares[:-1] = ((sums[labels] + prior_length * shares) / (totals[labels] + prior_length))[:-1]
    return np.asarray(np.minimum(shares, 1))
