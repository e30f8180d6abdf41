"""New versions of a table without new evaluations: republishing, retirement, price changes and added models."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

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


class PriceCorrection(NamedTuple):
    """From `time_ms` on, uploaded costs were paid at `min_ratio` to `max_ratio` times the price that clients knew."""

    time_ms: int
    min_ratio: float
    max_ratio: float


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


def estimate_cost_scale(
    source: TableData,
    earlier: TableData,
    name: str,
    corrections: Mapping[str, PriceCorrection],
    applied_corrections: Mapping[str, PriceCorrection],
) -> float:
    """Return the scale that removes a late price from the costs of the model `name`, so that it can be applied to them.

    An unknown share of the uploaded costs is at the new price. So the model's level comes from `earlier`, a table from
    before the change, as far as the price can explain the difference. Both tables must have a level for it.
    `source` was already scaled for `applied_corrections`, without knowledge of `corrections`.
    """
    levels, old_levels = get_cost_levels(source), get_cost_levels(earlier)
    # That scaling may have been too large or too small.
    applied = {
        model: entry._replace(min_ratio=entry.min_ratio / entry.max_ratio, max_ratio=entry.max_ratio / entry.min_ratio)
        for model, entry in applied_corrections.items()
    }
    bounds = {**applied, **corrections}
    ratio = levels[name] / old_levels[name] if name in corrections else _estimate_growth(source, earlier, applied)
    learned_ratio = ratio / _estimate_growth(source, earlier, bounds)
    return 1 / min(max(learned_ratio, bounds[name].min_ratio), bounds[name].max_ratio)


def _estimate_growth(source: TableData, earlier: TableData, corrections: Mapping[str, PriceCorrection]) -> float:
    """Return the factor by which longer or shorter requests have changed all costs since `earlier`.

    Each model confines it to an interval, which is one value unless the model has a correction. Any value between the
    two middle bounds is nearest to all intervals, and the length of the prompts selects one.
    """
    levels, old_levels = get_cost_levels(source), get_cost_levels(earlier)
    names, version = levels.keys() & old_levels.keys(), earlier.header.version
    changes = [entry for entry in source.header.model_changes if not 0 < entry.detected_version <= version]
    changed_names = {entry.model for entry in changes if entry.metric == "cost"}
    # A change that only some of the other models have is theirs, such as a price that nobody has entered yet.
    if names - corrections.keys() - changed_names:
        names -= changed_names - corrections.keys()
    bounds = [
        levels[name] / old_levels[name] / ratio
        for name in names
        for ratio in ((corrections[name].min_ratio, corrections[name].max_ratio) if name in corrections else (1, 1))
    ]
    interval, arrays = np.sort(bounds)[len(names) - 1 : len(names) + 1], earlier.arrays
    growth = 1.0
    if all(entry.has_measured_lengths() and entry.typical_input_tokens[-1] for entry in (source.arrays, arrays)):
        # Answers have either kept their length or followed the prompts. A bound means that all rows have one price.
        prompt_growth = source.arrays.typical_input_tokens[-1] / arrays.typical_input_tokens[-1]
        answer_share = arrays.costs[-1].sum() / arrays.compute_typical_costs()[-1].sum()
        candidates = answer_share + (1 - answer_share) * prompt_growth, prompt_growth
        growth = min(candidates, key=lambda candidate: np.abs(np.log(interval / candidate)).min())
    return float(np.clip(growth, *interval))


def scale_costs(source: TableData, name: str, scale: float) -> TableData:
    """Return `source` with the typical costs of the model `name` multiplied by `scale`."""
    arrays, index = source.arrays, [entry.name for entry in source.header.models].index(name)
    model, totals = source.header.models[index], arrays.compute_typical_costs().astype(np.float64)
    costs, token_costs = arrays.costs.copy(), arrays.input_token_costs.copy()
    # A cost per token that is the list price does not come from the uploads.
    list_cost = (model.input_price or np.inf) / TOKENS_PER_PRICE_UNIT
    if not np.isclose(token_costs[index] / list_cost, 1, rtol=0.01):
        token_costs[index] = min(scale * token_costs[index], list_cost)
    costs[:, index] = np.clip(
        scale * totals[:, index] - arrays.typical_input_tokens * token_costs[index], 0, MAX_MAGNITUDE
    )
    return TableData(source.header, replace(arrays, costs=costs, input_token_costs=token_costs))


def get_cost_levels(table: TableData | None) -> dict[str, float]:
    """Return the cost of a typical query at the registered price, for each model that has evidence and a cost."""
    if table is None:
        return {}
    entries = zip(
        table.header.models, table.arrays.compute_typical_costs()[-1], table.arrays.sample_counts[-1], strict=True
    )
    return {model.name: float(cost) for model, cost, sample_count in entries if cost and sample_count}
