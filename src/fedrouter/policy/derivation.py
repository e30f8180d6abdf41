"""New versions of a table without new evaluations: republishing, retirement, price changes and added models."""

from collections.abc import Iterable, Sequence
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import ModelSpec, parse_model_pool
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT
from fedrouter.formats.table import (
    ARRAY_SPECS,
    EXTENDED_FORMAT_VERSION,
    MAX_MAGNITUDE,
    NO_EVIDENCE_MARGIN,
    ModelChange,
    TableArrays,
    TableData,
    TableHeader,
)
from fedrouter.policy.table.pricing import complete_input_costs

# The lengths of a prompt, and of an answer relative to it, if no model's costs show them.
_DEFAULT_INPUT_TOKENS, _DEFAULT_OUTPUT_RATIO = 2000.0, 1 / 3


def select_models(source: TableData, models: Sequence[ModelSpec]) -> TableArrays:
    """Return the arrays of `source` for `models`. A model that `source` lacks has no evidence.

    Its costs follow from its list prices, or else are the highest.
    """
    indices_by_name = {model.name: index for index, model in enumerate(source.header.models)}
    indices = np.array([indices_by_name.get(model.name, -1) for model in models])
    is_new, arrays = indices < 0, source.arrays.get_mapping()
    for name, spec in ARRAY_SPECS.items():
        for axis in np.flatnonzero(np.array(spec.axes) == "M").tolist():
            arrays[name] = np.take(arrays[name], indices, axis)
            np.moveaxis(arrays[name], axis, 0)[is_new] = 0
    arrays["quality_margins"][:, is_new] = NO_EVIDENCE_MARGIN
    arrays["costs"][:, is_new] = source.arrays.costs.max(axis=1, keepdims=True)
    arrays["input_token_costs"][is_new] = source.arrays.input_token_costs.max()
    # Token costs follow registered prices that were replaced.
    for index in np.flatnonzero(arrays["has_token_costs"]).tolist():
        old, new = source.header.models[indices[index]], models[index]
        if old.output_price and new.input_price is not None and new.output_price is not None:
            arrays["costs"][:, index] *= new.output_price / old.output_price
            if new.input_price != old.input_price:
                arrays["input_token_costs"][index] = new.input_price / TOKENS_PER_PRICE_UNIT
    priced = [index for index, model in enumerate(source.header.models) if model.output_price]
    if priced and source.arrays.input_token_costs.any():
        prices = np.array([source.header.models[index].output_price for index in priced])
        output_lengths = np.median(source.arrays.costs[:, priced] / prices, axis=1)
        for index, model in enumerate(models):
            if is_new[index] and model.input_price is not None and model.output_price is not None:
                arrays["costs"][:, index] = np.minimum(model.output_price * output_lengths, MAX_MAGNITUDE)
                arrays["input_token_costs"][index] = model.input_price / TOKENS_PER_PRICE_UNIT
    return TableArrays(**arrays)


def derive_table_data(
    source: TableData, models: Iterable[str | ModelSpec], *, version: int, parent_digest: str
) -> TableData:
    """Return the estimates of `source` under a new version, for `models` at their latest prices."""
    pool = parse_model_pool(models)
    names = {model.name for model in pool}
    # A declared change is never estimated again, and a retired model can return at other list prices.
    changes = [entry for entry in source.header.model_changes if entry.model in names or not entry.is_declared]
    header = msgspec.structs.replace(
        source.header,
        version=version,
        models=pool,
        parent_digest=parent_digest,
        provisional_models=tuple(name for name in source.header.provisional_models if name in names),
        model_changes=(*(entry for entry in changes if not entry.is_billed), *list_billed_changes(source.header, pool)),
    )
    arrays = _apply_first_input_prices(select_models(source, pool), source.header.models, pool)
    return raise_free_costs(TableData(header, arrays), source.header.models)


def list_billed_changes(header: TableHeader, pool: Sequence[ModelSpec]) -> list[ModelChange]:
    """Return the billed changes that no entered price has replaced, including those of retired models."""
    prices = {model.name: (model.current_input_price, model.current_output_price) for model in pool}
    changes = (change for change in header.model_changes if change.is_billed)
    return [change for change in changes if prices.get(change.model, change.list_prices) == change.list_prices]


def _apply_first_input_prices(
    arrays: TableArrays, old_models: Sequence[ModelSpec], models: Sequence[ModelSpec]
) -> TableArrays:
    """Price prompts at a model's first list price, if the typical lengths are measured. Its typical costs stay."""
    unpriced_names = {model.name for model in old_models if model.input_price is None}
    is_priced = np.array([bool(model.input_price) and model.name in unpriced_names for model in models])
    if not is_priced.any() or not arrays.has_measured_lengths():
        return arrays
    whole_costs = np.where(is_priced, arrays.compute_typical_costs(), arrays.costs)
    arrays = replace(arrays, costs=whole_costs, input_token_costs=arrays.input_token_costs * ~is_priced)
    return complete_input_costs(arrays, models)


def raise_free_costs(table: TableData, old_models: Sequence[ModelSpec]) -> TableData:
    """Give a model that was free at least the costs that its list prices imply, until uploads show its paid costs.

    `old_models` have the prices that the clients knew. At a registered price of 0, they upload costs of 0 as they are.
    """
    for index, model in enumerate(table.header.models):
        is_newly_priced = any(old.name == model.name and has_replaced_free_price(old, model) for old in old_models)
        if is_newly_priced or (was_free(model) and not table.arrays.costs[-1, index]):
            costs, token_costs = table.arrays.costs.copy(), table.arrays.input_token_costs.copy()
            token_cost, output_costs = _compute_list_costs(table, model)
            costs[:, index], token_costs[index] = np.maximum(costs[:, index], output_costs), token_cost
            table = TableData(table.header, replace(table.arrays, costs=costs, input_token_costs=token_costs))
    return table


def has_replaced_free_price(old: ModelSpec, new: ModelSpec) -> bool:
    """Return whether a registered list price is 0 in `old` and above 0 in `new`."""
    pairs = zip(old.get_list_prices(), new.get_list_prices(), strict=True)
    return any(old_price == 0 and new_price for old_price, new_price in pairs)


def was_free(model: ModelSpec) -> bool:
    """Return whether the input or the output price is above 0 now, and was 0 earlier."""
    *earlier_prices, prices = (model.get_list_prices(change) for change in (None, *model.price_changes))
    return any(old == 0 and new for entry in earlier_prices for old, new in zip(entry, prices, strict=True))


def _compute_list_costs(table: TableData, model: ModelSpec) -> tuple[float, NDArray[np.float64]]:
    """Return the cost per input token and the other costs [K + 1] at the registered list prices of `model`.

    Its answers are taken to be as long as those of the other models. A table of release 0.2 has only whole costs.
    """
    arrays, models = table.arrays, table.header.models
    input_price, output_price = (price or 0.0 for price in model.get_list_prices())
    has_split = table.header.format_version >= EXTENDED_FORMAT_VERSION
    input_lengths = np.where(arrays.typical_input_tokens > 0, arrays.typical_input_tokens, _DEFAULT_INPUT_TOKENS)
    lengths = [
        arrays.costs[:, index] * TOKENS_PER_PRICE_UNIT / other.output_price
        for index, other in enumerate(models)
        if has_split and other.output_price and other is not model and arrays.costs[-1, index] and not was_free(other)
    ]
    costs = output_price * (np.median(lengths, axis=0) if lengths else _DEFAULT_OUTPUT_RATIO * input_lengths)
    costs = (costs + (not has_split) * input_price * input_lengths) / TOKENS_PER_PRICE_UNIT
    return has_split * input_price / TOKENS_PER_PRICE_UNIT, np.minimum(costs, MAX_MAGNITUDE, dtype=np.float64)


def scale_costs(source: TableData, scales: Sequence[float]) -> TableData:
    """Return `source` with each model's typical costs multiplied by its entry of `scales`."""
    arrays, scaled_costs = source.arrays, source.arrays.input_token_costs * scales
    # A cost per token that is the list price does not come from the uploads.
    list_costs = np.array([model.input_price or np.inf for model in source.header.models]) / TOKENS_PER_PRICE_UNIT
    is_kept = np.isclose(arrays.input_token_costs / list_costs, 1, rtol=0.01) | np.equal(scales, 1)
    token_costs = np.where(is_kept, arrays.input_token_costs, np.minimum(scaled_costs, list_costs))
    costs = arrays.costs * scales + np.outer(arrays.typical_input_tokens, scaled_costs - token_costs)
    costs, token_costs = (np.clip(values, 0, MAX_MAGNITUDE).astype(np.float32) for values in (costs, token_costs))
    return TableData(source.header, replace(arrays, costs=costs, input_token_costs=token_costs))
