"""What this firm pays: its stated prices, and the lengths and discounts that its log shows."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Floats
from fedrouter.numerics.linear_systems import sum_in_order
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.router.migration.blend_rules.predictions import Predictions, find_current_rows
from fedrouter.router.migration.blend_rules.regression import fit_effects

# Prior variances of relative differences from the table: of one model's costs, and of each factor that all share.
_MODEL_VARIANCE, _SHARED_VARIANCES = 0.03**2, np.array([0.3, 0.3, 0.7]) ** 2
_ASSUMED_SPLIT_VARIANCES = np.array([0.5, 2.0, 0.7]) ** 2
# Costs that differ more from the table's are in another unit, such as cents, and are not used.
_MAX_COST_RATIO = 30
_MIN_FACTOR = 0.05
# The table's typical length weighs as much as this many rows.
_LENGTH_PRIOR_ROW_COUNT = 10
_STEP_COUNT = 5


def correct_costs(
    table: TableData, predictions: Predictions, details: RowDetails, prices: Sequence[ModelSpec]
) -> TableData:
    """Scale the costs to those in the log. A model in `prices` gets only the firm's factor on the answers' length."""
    arrays, pool = table.arrays, table.header.models
    has_own_price = np.isin([model.name for model in pool], [model.name for model in prices])
    change_times = np.array([model.price_changes[-1].effective_time_ms if model.price_changes else 0 for model in pool])
    # A cost of 0 usually stands for an unknown one. A row without a time may precede the latest price change.
    is_used = (predictions.observed_costs > 0) & (predictions.predicted_costs > 0) & ~has_own_price[predictions.models]
    is_used &= details.times_ms.astype(np.int64) >= change_times[predictions.models]
    is_used &= find_current_rows(table, "cost", predictions, details)

    lengths = details.input_tokens.astype(np.float64)
    typical_lengths = arrays.typical_input_tokens[predictions.table_rows].astype(np.float64)
    token_costs = table.compute_current_costs()[1][predictions.models]
    output_costs = predictions.predicted_output_costs
    typical_input_costs = predictions.predicted_costs - output_costs
    parts = np.array([output_costs, token_costs * lengths, typical_input_costs * (lengths == 0)])
    ratios = predictions.observed_costs / np.maximum(sum_in_order(parts.T), 1e-30)
    for model in np.unique(predictions.models[is_used]):
        rows = is_used & (predictions.models == model)
        is_used[rows] = 1 / _MAX_COST_RATIO < np.median(ratios[rows]) < _MAX_COST_RATIO
    variances = _ASSUMED_SPLIT_VARIANCES if arrays.has_assumed_split.all() else _SHARED_VARIANCES
    model_factors, factors = _fit_factors(predictions.select_rows(is_used), parts[:, is_used], len(pool), variances)
    output_factor, input_factor, unknown_length_factor = factors

    # Rows with token counts show the firm's typical length, and the costs of the others imply it.
    prior_length = _LENGTH_PRIOR_ROW_COUNT * max(float(arrays.typical_input_tokens[-1]), 1)
    implied_lengths = np.where(lengths > 0, lengths, typical_lengths * unknown_length_factor / input_factor)
    length_factor = (sum_in_order(implied_lengths) + prior_length) / (sum_in_order(typical_lengths) + prior_length)
    price_factors = np.where(has_own_price, 1, model_factors * input_factor)
    arrays = replace(
        arrays,
        costs=(arrays.costs * (price_factors * output_factor / input_factor)).astype(np.float32),
        input_token_costs=(arrays.input_token_costs * price_factors).astype(np.float32),
        typical_input_tokens=arrays.typical_input_tokens * np.float32(length_factor),
    )
    return TableData(table.header, arrays)


def apply_prices(table: TableData, prices: Sequence[ModelSpec]) -> TableData:
    """Append each of `prices` to its model's price changes. Models without both list prices are skipped."""
    prices_by_name, pool = {model.name: model for model in prices}, list(table.header.models)
    for index, model in enumerate(pool):
        if (own := prices_by_name.get(model.name)) and model.input_price and model.output_price:
            factor = ((own.input_price or 0) / model.input_price + (own.output_price or 0) / model.output_price) / 2
            time_ms = max([0, *(change.effective_time_ms for change in model.price_changes)])
            change = PriceChange(time_ms, min(max(factor, 1e-6), 1e6), own.input_price, own.output_price)
            pool[index] = msgspec.structs.replace(model, price_changes=(*model.price_changes, change))
    return TableData(msgspec.structs.replace(table.header, models=tuple(pool)), table.arrays)


def _fit_factors(rows: Predictions, parts: Floats, model_count: int, variances: Floats) -> tuple[Floats, Floats]:
    """Fit `cost = model_factors[model] * (factors @ parts)` by Gauss-Newton steps, with errors proportional to it."""
    model_factors, factors = np.ones(model_count), np.ones(len(parts))
    for _ in range(_STEP_COUNT):
        totals = sum_in_order(parts.T * factors)
        covariates, row_factors = parts / totals * model_factors[rows.models], model_factors[rows.models]
        errors = rows.observed_costs / totals - row_factors
        dispersion = (sum_in_order(np.square(errors / row_factors)) + 1) / (len(errors) + 1)
        posterior = fit_effects(
            rows.models, covariates, errors + (row_factors - 1) + sum_in_order(covariates.T * (factors - 1)),
            1 / (dispersion * row_factors * row_factors), _MODEL_VARIANCE * np.eye(model_count), variances,
        )  # fmt: skip
        model_factors, factors = (np.maximum(1 + values, _MIN_FACTOR) for values in posterior[:2])
    return model_factors, factors
