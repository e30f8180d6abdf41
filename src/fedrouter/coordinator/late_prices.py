"""The costs of a model whose uploaded dollars did not know of a price, free of I/O. See journal/late-prices.md."""

from collections.abc import Collection, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from fedrouter.coordinator.prices import compute_ratio_range, list_price_corrections
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import TableData, get_entered_factors
from fedrouter.policy.derivation import was_free


class LatePrice(NamedTuple):
    """What the rows of a round may have paid, relative to the prices that the clients knew."""

    start_ms: int  # Earlier rows paid the known prices.
    min_ratio: float
    max_ratio: float


def list_dollar_models(table: TableData) -> list[str]:
    """Return the models whose costs come from logged dollars, which depend on the prices of the past."""
    has_dollars = (table.arrays.sample_counts[-1] > 0) & (table.arrays.has_token_costs == 0)
    return [model.name for model in compress(table.header.models, has_dollars)]


def find_late_prices(
    table: TableData, known_prices: Sequence[tuple[ModelSpec, int]], pool: Sequence[ModelSpec]
) -> dict[str, LatePrice]:
    """`known_prices` are the price histories of the clients, each with the time until which they used it."""
    names, late_prices = set(list_dollar_models(table)), dict[str, LatePrice]()
    models = {model.name: model for model in pool if model.name in names}
    for old, end_ms in known_prices:
        if old.name in models and (corrections := list_price_corrections(old, models[old.name], end_ms)):
            new = LatePrice(corrections[0][0], *compute_ratio_range(old, models[old.name], end_ms))
            start_ms, min_ratio, max_ratio = late_prices.get(old.name, new)
            late_prices[old.name] = LatePrice(
                min(start_ms, new.start_ms), min(min_ratio, new.min_ratio), max(max_ratio, new.max_ratio)
            )
    return late_prices


def get_typical_costs(table: TableData) -> dict[str, float]:
    """Return the cooperative-wide cost of each model with evidence, at its registered prices."""
    columns = table.header.models, table.arrays.compute_typical_costs()[-1].tolist(), table.arrays.sample_counts[-1]
    return {model.name: cost for model, cost, count in zip(*columns, strict=True) if cost and count}


def compute_max_scale(
    table: TableData, earlier: TableData, sealed_ms: int, model: ModelSpec, late_names: Collection[str]
) -> float:
    """Return the factor on `model` in `table` that gives its cost in `earlier`, times the growth of the requests.

    The round of `earlier` was sealed at `sealed_ms`. The growth is the largest of the prompts and of the models that
    are not in `late_names`. The result is infinite if the tables do not show it.
    """
    costs, earlier_costs = get_typical_costs(table), get_typical_costs(earlier)
    old = next((entry for entry in earlier.header.models if entry.name == model.name), None)
    growths = [cost / earlier_costs[name] for name, cost in costs.items() if name in earlier_costs.keys() - late_names]
    if not (old and growths and model.name in costs.keys() & earlier_costs.keys()):
        return np.inf
    is_comparable = old.get_list_prices() == model.get_list_prices() and not was_free(model)
    is_reliable = not (list_price_corrections(old, model, sealed_ms) or old.name in earlier.header.provisional_models)
    if not (is_comparable and is_reliable):
        return np.inf
    if table.arrays.has_measured_lengths() and earlier.arrays.has_measured_lengths():
        growths.append(float(table.arrays.typical_input_tokens[-1] / earlier.arrays.typical_input_tokens[-1]))
    elif not np.isclose(*np.multiply(get_entered_factors(model, True), get_entered_factors(old, True)[::-1])):
        # The effect of a change in one of the two list prices depends on a split that the table has only assumed.
        return np.inf
    return max(1, *growths) * earlier_costs[model.name] / costs[model.name]
