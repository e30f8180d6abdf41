"""What this firm pays: the lengths, cache use and prices that its log shows."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import TableData, get_price_factors
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.linear_systems import invert_matrix, sum_pairwise
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.policy.table.pricing import get_cache_savings
from fedrouter.router.migration.audit_5_blend_rules.bills import (
    MAX_COST_RATIO,
    MIN_FACTOR,
    BilledRows,
    fit_paid_factors,
)
from fedrouter.router.migration.audit_5_blend_rules.predictions import Predictions, find_current_rows
from fedrouter.router.migration.audit_5_blend_rules.stated_prices import apply_prices

# Prior variances of relative differences from the table: of one model's costs, and of each factor that all share.
_MODEL_VARIANCE, _SHARED_VARIANCES = 0.03**2, np.array([0.7, 0.3, 0.7]) ** 2
_ASSUMED_SPLIT_VARIANCES, _ASSUMED_PRICE_VARIANCES = np.array([[0.5, 0.3, 0.7], [0.5, 2.0, 0.7]]) ** 2
# The prior of the models' variance counts as this many models, so enough rows can show a firm's discounts.
_PRIOR_MODEL_COUNT = 4
# The table's typical length, and the share of cached tokens in similar queries, weigh as much as these many rows.
_LENGTH_PRIOR_ROW_COUNT, _CACHE_PRIOR_ROW_COUNT = 10, 30
_STEP_COUNT, _MIN_SPREAD_RATIO = 8, 1.2


def correct_costs(table: TableData, rows: Predictions, details: RowDetails, prices: Sequence[ModelSpec]) -> TableData:
    """Scale the costs to those in the log. A model in `prices` keeps the scale of its prices, for `apply_prices`."""
    arrays, pool = table.arrays, table.header.models
    has_own_price = np.isin([model.name for model in pool], [model.name for model in prices])
    has_prices = np.array([bool(model.current_output_price) and model.input_price is not None for model in pool])
    has_tokens = (details.input_tokens > 0) & (details.output_tokens > 0) & has_prices[rows.models]
    token_rows, token_details = rows.select_rows(has_tokens), details.select_rows(has_tokens)
    cached_shares = _estimate_cached_shares(table, rows, details)
    if cached_shares is None:
        cached_shares = _infer_cached_shares(table, token_rows, token_details)
    table = TableData(table.header, replace(arrays, cached_shares=cached_shares))

    dollar_rows = rows.select_rows(~has_tokens)
    stated_factors = get_price_factors(apply_prices(table, prices)) / np.maximum(get_price_factors(table), 1e-30)
    dollar_details = details.select_rows(~has_tokens)
    factors, length_ratio = _fit_dollars(table, dollar_rows, dollar_details, has_own_price, stated_factors)
    if has_tokens.any():
        token_factors = np.nan_to_num(_fit_bills(table, token_rows, token_details), nan=1)
        token_factors[:, has_own_price] = 1
        token_factors[0] *= _fit_answer_lengths(table, token_rows, token_details)
        # A row with tokens has far less noise than one with dollars alone.
        token_counts, counts = (np.bincount(entry.models, minlength=len(pool)) for entry in (token_rows, rows))
        uses_tokens = np.where(counts > 0, token_counts / np.maximum(counts, 1), has_tokens.mean()) >= 0.1
        factors = np.where(uses_tokens & has_prices, token_factors, factors)

    # Rows with token counts show the firm's typical length, and the costs of the others imply it.
    typical_lengths = arrays.typical_input_tokens[rows.table_rows].astype(np.float64)
    lengths = np.where(details.input_tokens > 0, details.input_tokens, typical_lengths * length_ratio)
    prior_length = _LENGTH_PRIOR_ROW_COUNT * max(float(arrays.typical_input_tokens[-1]), 1)
    length_factor = (sum_pairwise(lengths) + prior_length) / (sum_pairwise(typical_lengths) + prior_length)
    arrays = replace(
        table.arrays,
        costs=(arrays.costs * factors[0]).astype(np.float32),
        input_token_costs=(arrays.input_token_costs * factors[1]).astype(np.float32),
        typical_input_tokens=arrays.typical_input_tokens * np.float32(length_factor),
    )
    return TableData(table.header, arrays)


def _estimate_cached_shares(table: TableData, rows: Predictions, details: RowDetails) -> Array | None:
    """Return the firm's share [K + 1] of cached input tokens, or None if its log does not state them."""
    is_known = (details.cached_tokens_plus_1 > 0) & (details.input_tokens > 0)
    if not is_known.any():
        return None
    lengths, regions = details.input_tokens[is_known].astype(np.float64), rows.table_rows[is_known]
    cached_lengths, groups = np.minimum(details.cached_tokens_plus_1[is_known] - 1, lengths), table.arrays.slope_groups
    shares = np.full(len(groups), sum_pairwise(cached_lengths) / sum_pairwise(lengths))
    prior_length = _CACHE_PRIOR_ROW_COUNT * sum_pairwise(lengths * lengths) / sum_pairwise(lengths)
    for labels in (groups, np.arange(len(groups))):
        sums, totals = (np.bincount(labels[regions], values, labels.max() + 1) for values in (cached_lengths, lengths))
        shares[:-1] = ((sums[labels] + prior_length * shares) / (totals[labels] + prior_length))[:-1]
    return np.asarray(np.minimum(shares, 1), np.float32)


def _infer_cached_shares(table: TableData, rows: Predictions, details: RowDetails) -> Array:
    """Return the share [K + 1] by which the bills of most models charge less for input than for output."""
    arrays = replace(table.arrays, cached_shares=np.zeros_like(table.arrays.cached_shares))
    output_factors, input_factors = _fit_bills(TableData(table.header, arrays), rows, details)
    shares = (1 - input_factors / output_factors) / np.maximum(get_cache_savings(table.header.models), MIN_FACTOR)
    if not len(shares := shares[rows.models][~np.isnan(shares[rows.models])]):
        return table.arrays.cached_shares
    return np.full_like(arrays.cached_shares, np.clip(np.median(shares), 0, 1))


def _fit_bills(table: TableData, rows: Predictions, details: RowDetails) -> Floats:
    """Return [2, M]: the firm's output and input prices over the table's, or NaN for a model without bills."""
    input_tokens, stated_tokens = details.input_tokens.astype(np.float64), details.cached_tokens_plus_1
    usual_tokens = input_tokens * table.arrays.cached_shares[rows.table_rows]
    cached_tokens = np.where(stated_tokens > 0, np.minimum(stated_tokens - 1.0, input_tokens), usual_tokens)
    columns = details.times_ms.astype(np.int64), input_tokens, cached_tokens, details.output_tokens.astype(np.float64)
    changes = {change.model: change for change in table.header.model_changes if change.is_billed}
    factors, order = np.full((2, len(table.header.models)), np.nan), np.lexsort((details.table_versions, columns[0]))
    order = order[rows.observed_costs[order] > 0]
    declared_changes = {change.model: change for change in table.header.model_changes if change.is_declared}
    for index in np.unique(rows.models[order]).tolist():
        model, indices = table.header.models[index], order[rows.models[order] == index]
        # The table follows a change in the firms' bills, so the rows that follow it are compared with the new price.
        change = changes.get(model.name)
        level, since_version = (1 + change.size, change.since_version) if change else (1, 0)
        is_later = details.table_versions[indices] >= since_version
        bills = rows.observed_costs[indices] / np.where(is_later, level, 1)
        if paid := fit_paid_factors(model, BilledRows._make([*(column[indices] for column in columns), bills])):
            # Bills from before a declared change were at other list prices. A step in them shows that later ones exist.
            if declared := declared_changes.get(model.name):
                has_step = (paid.step * paid.step > 1 + declared.size) == (declared.size > 0)
                if not has_step and details.table_versions[indices[0]] < declared.since_version:
                    continue
            # An unrouted row has no version, so only its bill shows on which side of the change it is.
            is_shown = any((value * value > level) == (level > 1) for value in (paid.output_factor, paid.step))
            is_unrouted = not (is_later[-1] or details.table_versions[indices[-1]])
            factors[:, index] = np.divide(
                [paid.output_factor, paid.input_factor], level if is_shown and is_unrouted else 1
            )
    return factors


def _fit_answer_lengths(table: TableData, rows: Predictions, details: RowDetails) -> Floats:
    """Return the firm's answer lengths [M] over the table's."""
    pool = table.header.models
    levels = {change.model: 1 + change.size for change in table.header.model_changes if change.is_billed}
    prices = np.array([(model.current_output_price or 0) * levels.get(model.name, 1) / 1e6 for model in pool])
    changes = tuple(change for change in table.header.model_changes if not change.is_billed)
    table = TableData(msgspec.structs.replace(table.header, model_changes=changes), table.arrays)
    is_used = find_current_rows(table, "cost", rows, details) & (rows.predicted_output_costs > 0)
    costs, parts = (details.output_tokens * prices[rows.models])[is_used], rows.predicted_output_costs[None, is_used]
    model_factors, (factor,) = _fit_factors(
        rows.models[is_used], costs, parts, np.zeros(len(pool), bool), _SHARED_VARIANCES[:1]
    )
    return np.asarray(model_factors * factor)


def _fit_dollars(
    table: TableData, rows: Predictions, details: RowDetails, has_own_price: Array, stated_factors: Floats
) -> tuple[Floats, float]:
    """Return [2, M], the factors on answers and prompts, and the length of prompts without a count over the table's."""
    arrays, pool = table.arrays, table.header.models
    change_times = np.array([model.price_changes[-1].effective_time_ms if model.price_changes else 0 for model in pool])
    # A cost of 0 usually stands for an unknown one. A row without a time may precede the latest price change.
    is_used = (rows.observed_costs > 0) & (rows.predicted_costs > 0)
    is_used &= details.times_ms.astype(np.int64) >= change_times[rows.models]
    is_used &= find_current_rows(table, "cost", rows, details)

    savings = arrays.cached_shares[rows.table_rows] * get_cache_savings(pool)[rows.models]
    token_costs, lengths = table.compute_current_costs()[1][rows.models] * (1 - savings), details.input_tokens * 1.0
    typical_input_costs = (rows.predicted_costs - rows.predicted_output_costs) * (lengths == 0)
    parts = np.array([rows.predicted_output_costs, token_costs * lengths, typical_input_costs])
    # The dollars of a model with stated prices are its bills, unless the list prices explain the models' far better.
    stated_parts = parts * stated_factors[[0, 1, 1]][:, rows.models]
    listed, billed = (_compute_median_ratios(rows, entry, is_used, len(pool)) for entry in (parts, stated_parts))
    is_compared = (listed > 0) & (billed > 0)
    spreads = [
        entry.max(initial=0, where=is_compared) / entry.min(initial=np.inf, where=is_compared)
        for entry in (listed, billed)
    ]
    parts, ratios = (parts, listed) if spreads[0] * _MIN_SPREAD_RATIO < spreads[1] else (stated_parts, billed)
    is_used &= ratios[rows.models] > 0
    variances, models = _SHARED_VARIANCES, rows.models[is_used]
    if arrays.has_assumed_split.all():
        # The cost of an input token is assumed only for a model without a list price.
        is_listed = all(pool[index].input_price is not None for index in np.unique(models))
        variances = _ASSUMED_SPLIT_VARIANCES if is_listed else _ASSUMED_PRICE_VARIANCES
    # Rows with and without `input_tokens` get an output factor each, or `input_factor` would absorb their difference.
    parts = np.vstack([parts[0] * (lengths > 0), parts[1:], parts[0] * (lengths == 0)])[:, is_used]
    model_factors, (known_output_factor, input_factor, unknown_length_factor, unknown_output_factor) = _fit_factors(
        models, rows.observed_costs[is_used], parts, has_own_price, variances[[0, 1, 2, 0]]
    )
    known_share = np.count_nonzero(lengths[is_used]) / max(len(models), 1)
    output_factor = known_share * known_output_factor + (1 - known_share) * unknown_output_factor
    price_factors = np.where(has_own_price, 1, model_factors * input_factor)
    return np.outer([output_factor / input_factor, 1], price_factors), unknown_length_factor / input_factor


def _compute_median_ratios(rows: Predictions, parts: Floats, is_used: Array, model_count: int) -> Floats:
    """Return each model's median [M] of a cost over the sum of its `parts`, or 0 without costs in the right unit."""
    ratios, medians = rows.observed_costs / np.maximum(sum_pairwise(parts.T), 1e-30), np.zeros(model_count)
    for model in np.unique(rows.models[is_used]):
        medians[model] = np.median(ratios[is_used & (rows.models == model)])
    return np.where((medians > 1 / MAX_COST_RATIO) & (medians < MAX_COST_RATIO), medians, 0)


def _fit_factors(
    models: Array, costs: Floats, parts: Floats, is_fixed: Array, variances: Floats
) -> tuple[Floats, Floats]:
    """Fit `costs = model_factors[models] * (factors @ parts)` by Gauss-Newton steps, with errors proportional to it.

    A model for which `is_fixed` [M] holds keeps a factor of 1.
    """
    model_count = len(is_fixed)
    model_factors, factors, model_variance = np.ones(model_count), np.ones(len(parts)), 1.0
    for _ in range(_STEP_COUNT):
        totals, row_factors = sum_pairwise(parts.T * factors), model_factors[models]
        covariates, errors = parts / totals * row_factors, costs / totals - row_factors
        dispersion = (sum_pairwise(np.square(errors / row_factors)) + 1) / (len(errors) + 1)
        targets = errors + (row_factors - 1) + sum_pairwise(covariates.T * (factors - 1))
        weights, columns = 1 / (dispersion * row_factors * row_factors), np.vstack([covariates, targets])
        # The models' effects are eliminated from the normal equations.
        sums = np.array([np.bincount(models, weights * values, model_count) for values in columns])
        model_weights = np.bincount(models, weights, model_count)
        precisions = np.where(is_fixed, np.inf, model_weights + 1 / model_variance)
        products = sum_pairwise(weights * columns[:-1, None] * columns) - sum_pairwise(
            sums[:-1, None] * sums / precisions
        )
        coefficients = sum_pairwise(invert_matrix(products[:, :-1] + np.diag(1 / variances)) * products[:, -1])
        effects = (sums[-1] - sum_pairwise(sums[:-1].T * coefficients)) / precisions
        squares = _PRIOR_MODEL_COUNT * _MODEL_VARIANCE + float(sum_pairwise(effects * effects))
        determined_count = max(float(sum_pairwise(model_weights / precisions)) - 1, 0)
        model_variance = max(squares / (_PRIOR_MODEL_COUNT + determined_count), _MODEL_VARIANCE)
        model_factors, factors = (np.maximum(1 + values, MIN_FACTOR) for values in (effects, coefficients))
    return model_factors, factors
