"""The prices that a firm states, in its blend or in its gateway's config. See journal/stated-prices.md."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT
from fedrouter.formats.table import TableData
from fedrouter.numerics.linear_systems import sum_pairwise
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.router.migration.audit_5_blend_rules.predictions import Predictions


def apply_prices(table: TableData, prices: Sequence[ModelSpec]) -> TableData:
    """Append each of `prices` to its model's price changes. Models without both list prices are skipped."""
    prices_by_name, pool = {model.name: model for model in prices}, list(table.header.models)
    changes = table.header.model_changes
    for index, model in enumerate(pool):
        if (own := prices_by_name.get(model.name)) and model.input_price and model.output_price:
            factor = ((own.input_price or 0) / model.input_price + (own.output_price or 0) / model.output_price) / 2
            time_ms = max([0, *(change.effective_time_ms for change in model.price_changes)])
            change = PriceChange(
                time_ms, min(max(factor, 1e-6), 1e6), own.input_price, own.output_price, own.cached_input_price
            )
            pool[index] = msgspec.structs.replace(model, price_changes=(*model.price_changes, change))
            changes = tuple(entry for entry in changes if not (entry.is_billed and entry.model == model.name))
    return TableData(msgspec.structs.replace(table.header, models=tuple(pool), model_changes=changes), table.arrays)


def price_unlisted_models(
    table: TableData, shared: TableData, rows: Predictions, details: RowDetails, prices: Sequence[ModelSpec]
) -> TableData:
    """Register `prices` for the models without both list prices, for which `shared` has only dollars.

    Their answers cost the tokens of the firm's `rows` at those prices. Without such rows, they keep the table's cost.
    """
    prices_by_name, pool = {model.name: model for model in prices}, list(table.header.models)
    is_unlisted = [model.name in prices_by_name and not (model.input_price and model.output_price) for model in pool]
    if not (indices := np.flatnonzero(is_unlisted).tolist()):
        return table
    costs, token_costs = table.arrays.costs.copy(), table.arrays.input_token_costs.copy()
    shared_costs, output_prices = shared.compute_current_costs()[0].astype(np.float64), np.zeros(len(pool))
    for index in indices:
        own = prices_by_name[pool[index].name]
        pool[index] = msgspec.structs.replace(
            pool[index], price_changes=(), input_price=own.input_price, output_price=own.output_price,
            cached_input_price=own.cached_input_price,
        )  # fmt: skip
        token_costs[index] = (own.input_price or 0) / TOKENS_PER_PRICE_UNIT
        output_prices[index] = (own.output_price or 0) / TOKENS_PER_PRICE_UNIT
    is_used = (details.output_tokens > 0) & (output_prices[rows.models] > 0)
    models, lengths = rows.models[is_used], details.output_tokens[is_used].astype(np.float64)
    expected_lengths = rows.predicted_output_costs[is_used] / output_prices[models]
    for index in indices:
        # A model without rows of its own gets the ratio of the others.
        is_own = models == index if index in models else np.ones(len(models), np.bool_)
        length, expected_length = sum_pairwise(lengths[is_own]), sum_pairwise(expected_lengths[is_own])
        if output_prices[index] and shared_costs[-1, index]:
            costs[:, index] = shared_costs[:, index] * (length / expected_length if expected_length else 1)
        else:
            costs[:, index] = output_prices[index] * length / max(np.count_nonzero(is_own), 1)
    arrays = replace(table.arrays, costs=costs, input_token_costs=token_costs)
    return TableData(msgspec.structs.replace(table.header, models=tuple(pool)), arrays)
