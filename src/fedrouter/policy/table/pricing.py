"""Input prices for the models whose uploads do not separate the cost of the prompt from the rest.

See journal/prompt-length.md.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import INPUT_TOKEN_SHARE, ModelSpec
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT, get_cached_price_share
from fedrouter.formats.table import MAX_MAGNITUDE, TableArrays, TableData

# Without token counts, the prompt's share of a cost is between 0 and 1. The middle has the lowest maximum error.
DEFAULT_INPUT_SHARE = 0.5
# In a region with low costs, prompts are taken to be shorter rather than answers to be free.
MAX_INPUT_SHARE = 0.8
# Without token counts and list prices. Too high a value halves a cost at most, whereas too low a one multiplies it.
_DEFAULT_INPUT_TOKENS = 2000.0


def complete_input_costs(arrays: TableArrays, models: Sequence[ModelSpec]) -> TableArrays:
    """Give each model with `input_token_costs` of 0 a cost per token, and subtract that part from its `costs`.

    The cost per token is the list price, or else gives the prompt the same share of the cost as for the other models.
    The cost at the typical length stays the same unless it is below the cost of the prompt alone.
    """
    totals, lengths = arrays.compute_typical_costs().astype(np.float64), arrays.typical_input_tokens.astype(np.float64)
    is_missing = (arrays.input_token_costs == 0) & (arrays.has_token_costs == 0)
    list_prices = np.array([model.input_price for model in models], np.float64) / TOKENS_PER_PRICE_UNIT
    token_costs = np.where(is_missing, list_prices, arrays.input_token_costs)
    is_known = (token_costs > 0) & (totals[-1] > 0)
    # The length at which the prompt alone would cost as much as a typical query.
    if is_known.any():
        equivalent_length = float(np.median(totals[-1, is_known] / token_costs[is_known]))
    else:
        # The answer is taken to cost as much as a prompt of the default length.
        equivalent_length = (lengths[-1] or _DEFAULT_INPUT_TOKENS) + _DEFAULT_INPUT_TOKENS
    token_costs = np.where(np.isnan(token_costs), totals[-1] / equivalent_length, token_costs)
    if not lengths.any():
        is_priced = (token_costs > 0) & (totals[-1] > 0)
        max_lengths = (totals[:, is_priced] / token_costs[is_priced]).min(axis=1, initial=MAX_MAGNITUDE)
        # Clients have divided such a model's costs by a factor that assumes INPUT_TOKEN_SHARE. Only a split at the same
        # share gives the logged costs back when each part is multiplied by its own price ratio.
        implied_lengths = [
            totals[:, index] / (token_costs[index] * (1 + price_ratio * (1 / INPUT_TOKEN_SHARE - 1)))
            for index, price_ratio in enumerate(map(_get_outdated_price_ratio, models))
            if price_ratio and is_priced[index]
        ]
        assumed_lengths = (
            np.median(implied_lengths, axis=0) if implied_lengths else DEFAULT_INPUT_SHARE * equivalent_length
        )
        lengths = np.minimum(assumed_lengths, MAX_INPUT_SHARE * max_lengths)
    costs = np.where(is_missing, np.maximum(totals - lengths[:, None] * token_costs, 0), arrays.costs)
    return replace(
        arrays,
        costs=costs.astype(np.float32),
        input_token_costs=token_costs.astype(np.float32),
        typical_input_tokens=lengths.astype(np.float32),
        has_assumed_split=arrays.has_assumed_split | is_missing,
    )


def remove_cache_savings(arrays: TableArrays, models: Sequence[ModelSpec]) -> TableArrays:
    """Raise the costs with an assumed split by what the prompt cache saved, which a decision subtracts again."""
    savings = arrays.input_token_costs * get_cache_savings(models) * arrays.has_assumed_split
    return replace(arrays, costs=arrays.costs + np.outer(arrays.typical_input_tokens * arrays.cached_shares, savings))


def get_cache_savings(models: Sequence[ModelSpec]) -> NDArray[np.float32]:
    """Return the share [M] of the input price that a cached token saves."""
    return np.array([1 - get_cached_price_share(model) for model in models], np.float32)


def _get_outdated_price_ratio(model: ModelSpec) -> float | None:
    """Return the registered output price over the input price, if the two have since changed by different factors."""
    if not (model.input_price and model.output_price):
        return None
    ratio = model.output_price / model.input_price
    return None if math.isclose(ratio * (model.current_input_price or 0), model.current_output_price or 0) else ratio


def remove_input_costs(table: TableData) -> TableData:
    """Return a table that estimates only the cost that is independent of input length, at the registered prices."""
    models = tuple(ModelSpec(model.name) for model in table.header.models)
    header = msgspec.structs.replace(table.header, models=models, model_changes=())
    return TableData(header, replace(table.arrays, input_token_costs=np.zeros_like(table.arrays.input_token_costs)))
