"""What this firm pays: the lengths, cache use and prices that its log shows."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import TableData, get_price_factors
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.linear_systems import invert_matrix, sum_pairwise
from fedrouter.policy.table.blend.bills import MAX_COST_RATIO, MIN_FACTOR, BilledRows, fit_paid_factors
from fedrouter.policy.table.blend.predictions import Predictions, find_current_rows
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.policy.table.blend.stated_prices import apply_prices
from fedrouter.policy.table.pricing import get_cache_savings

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
    factors, length_ratio, models = _fit_dollars(table, dollar_rows, dollar_details, has_own_price, stated_factors)
    typical_lengths = arrays.typical_input_tokens[rows.table_rows].astype(np.float64)
    if has_tokens.any():
        bills = np.where(has_own_price, np.nan, _fit_bills(table, token_rows, token_details))
        token_factors, paid_factors = np.where(np.isnan(bills), factors[1], bills), np.nan_to_num(bills, nan=1)
        token_factors[0] *= _fit_answer_lengths(table, token_rows, token_details)
        # Bills show the latest price. The dollar rows paid that or the list price, so they only bound the lengths.
        bounded_factors = np.median([token_factors[0], factors[0], factors[0] * paid_factors[0]], axis=0)
        token_counts, counts = (np.bincount(entry, minlength=len(pool)) for entry in (token_rows.models, models))
        shares = (token_counts + token_counts.sum() / (token_counts.sum() + len(models))) / (token_counts + counts + 1)
        token_factors[0] = shares * token_factors[0] + (1 - shares) * bounded_factors
        factors = np.where(has_prices, token_factors, factors)
        token_ratio = token_details.input_tokens.sum() / max(sum_pairwise(typical_lengths[has_tokens]), 1)
        paid_factor = sum_pairwise(paid_factors[1, rows.models]) / len(rows.models)
        length_ratio = float(np.median([token_ratio, length_ratio, length_ratio / paid_factor]))

    # Rows with token counts show the firm's typical length, and the costs of the others imply it.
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
) -> tuple[Floats, float, Array]:
    """Return the factors [2, M] on answers and prompts, that on uncounted lengths, and the used rows' models."""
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
    answers, prompts, typical_prompts = parts[:, is_used]
    # The table's differences among answers may not be the firm's, so they must not show what a counted prompt costs.
    mean_answers = _compute_means(models, answers, is_counted := prompts > 0, len(pool))
    counted_answers, uncounted_answers = mean_answers[models] * is_counted, answers * ~is_counted
    costs = rows.observed_costs[is_used] - ratios[models] * (answers * is_counted - counted_answers)
    slopes, reliabilities, mean_prompts = _fit_slopes(
        models[is_counted], costs[is_counted], prompts[is_counted], mean_answers, ratios, variances[1]
    )
    # Rows with and without a count get an output factor each, or `input_factor` would absorb their difference.
    parts = np.array([counted_answers, mean_prompts[models] * is_counted, typical_prompts, uncounted_answers])
    offsets = (slopes + (1 - reliabilities) * ratios)[models] * (prompts - parts[1])
    model_factors, (counted_factor, input_factor, length_factor, uncounted_factor) = _fit_factors(
        models, costs, parts, has_own_price, variances[[0, 1, 2, 0]], offsets
    )
    # A slope moves cost between the prompt and the answer. What most models show, such as a cache, applies to all.
    steps = slopes / model_factors - reliabilities * input_factor
    shared_step = float(np.quantile(steps[np.unique(models)], 0.5, method="higher")) if len(models) else 0.0
    input_factors = np.maximum(input_factor + steps + (1 - reliabilities) * shared_step, MIN_FACTOR)
    prompt_ratios = np.full(len(pool), sum_pairwise(mean_prompts) / (sum_pairwise(mean_answers) + 1e-30))
    np.divide(mean_prompts, mean_answers, prompt_ratios, where=mean_answers > 0)
    counted_factors = np.maximum(counted_factor - (input_factors - input_factor) * prompt_ratios, MIN_FACTOR)
    counted_share = np.count_nonzero(is_counted) / max(len(models), 1)
    factors = np.array([counted_share * counted_factors + (1 - counted_share) * uncounted_factor, input_factors])
    factors *= np.where(has_own_price, 1 / input_factors, model_factors)
    return factors, float(length_factor) / max(float(input_factor + shared_step), MIN_FACTOR), models


def _fit_slopes(
    models: Array, costs: Floats, prompts: Floats, answers: Floats, levels: Floats, variance: float
) -> tuple[Floats, Floats, Floats]:
    """Regress each model's `costs` on the table's costs of the `prompts`. `levels` [M] times the table's are expected.

    Return the slopes [M] times their reliabilities, those reliabilities, and the mean prompts [M].
    """
    totals, model_count = levels[models] * (answers[models] + prompts), len(levels)
    weights, errors = 1 / (totals * totals), costs - totals
    means = [_compute_means(models, values, weights, model_count) for values in (prompts, errors)]
    prompts, errors = (prompts - means[0][models]) / totals, (errors - means[1][models]) / totals
    counts, squares, products, error_squares = (
        np.bincount(models, values, model_count)
        for values in (None, prompts * prompts, prompts * errors, errors * errors)
    )
    dispersions = (error_squares - products * products / (squares + 1e-9) + 1) / (counts + 1)
    # An error of the table that follows the length does not average out.
    precisions = squares + (dispersions + counts * _MODEL_VARIANCE) / variance
    return (squares * levels + products) / precisions, squares / precisions, means[0]


def _compute_means(models: Array, values: Floats, weights: Array, model_count: int) -> Floats:
    sums, totals = (np.bincount(models, column, model_count) for column in (weights * values, weights))
    return np.asarray(sums / np.maximum(totals, 1e-30))


def _compute_median_ratios(rows: Predictions, parts: Floats, is_used: Array, model_count: int) -> Floats:
    """Return each model's median [M] of a cost over the sum of its `parts`, or 0 without costs in the right unit."""
    ratios, medians = rows.observed_costs / np.maximum(sum_pairwise(parts.T), 1e-30), np.zeros(model_count)
    for model in np.unique(rows.models[is_used]):
        medians[model] = np.median(ratios[is_used & (rows.models == model)])
    return np.where((medians > 1 / MAX_COST_RATIO) & (medians < MAX_COST_RATIO), medians, 0)


def _fit_factors(
    models: Array, costs: Floats, parts: Floats, is_fixed: Array, variances: Floats,
    offsets: Floats | float = 0.0,
) -> tuple[Floats, Floats]:  # fmt: skip
    """Fit `costs = offsets + model_factors[models] * (factors @ parts)` by Gauss-Newton steps, with relative errors.

    A model for which `is_fixed` [M] holds keeps a factor of 1.
    """
    model_count = len(is_fixed)
    model_factors, factors, model_variance = np.ones(model_count), np.ones(len(parts)), 1.0
    for _ in range(_STEP_COUNT):
        totals, row_factors = sum_pairwise(parts.T * factors), model_factors[models]
        covariates, errors = parts / totals * row_factors, (costs - offsets) / totals - row_factors
        scales = row_factors + np.maximum(offsets, 0) / totals
        dispersion = (sum_pairwise(np.square(errors / scales)) + 1) / (len(errors) + 1)
        targets = errors + (row_factors - 1) + sum_pairwise(covariates.T * (factors - 1))
        weights, columns = 1 / (dispersion * scales * scales), np.vstack([covariates, targets])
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
