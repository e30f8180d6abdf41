"""Turns a budget or a quality floor into a `cost_weight`."""

import bisect
from collections.abc import Callable, Collection
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.client.evaluation.sampling import Rows
from fedrouter.errors import InvalidInputError, NoEligibleModelError
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.numerics.arrays import Array

_MAX_ROW_COUNT = 20_000
# Every value with two significant digits, so that the printed value is the one that was checked.
_COST_WEIGHTS = [0.0, *(float(f"{digits}e{exponent}") for exponent in range(-3, 7) for digits in range(10, 100))]
# Once the cost is this near its minimum, a larger weight only gives up quality, and ignores it in later tables.
_MAX_COST_RATIO = 1.01
_LIST_PRICE_TOLERANCE = 0.05


class Recommendation(msgspec.Struct, frozen=True):
    """Means per query that the table predicts for the firm's queries, on the firm's own scale of scores and costs."""

    cost_weight: float
    expected_quality: float
    expected_cost: float


def recommend_cost_weight(
    table: TableData,
    rows: Rows,
    budget: float | None,
    min_quality: float | None,
    allowed_models: Collection[str] | None = None,
    prices: Collection[ModelSpec] = (),
) -> Recommendation:
    """Return the best quality within `budget` (USD per query), or else the lowest cost that keeps `min_quality`.

    `prices` are the firm's own, which `table` already has.
    """
    rows = rows.select(slice(_MAX_ROW_COUNT))
    estimates, indices = rows.compute_estimates(table), np.arange(len(rows))
    logged = indices, rows.model_indices
    if not (is_known := estimates.margins[logged] < NO_EVIDENCE_MARGIN).any():
        raise NoEligibleModelError("the table has no evidence on any model of the log")
    errors = (rows.quality - estimates.quality[logged])[is_known & _find_current_rows(table, "quality", rows)]
    quality_offset = float(errors.sum() / max(len(errors), 1))
    for own_prices in prices:
        rows = _apply_own_prices(table, rows, own_prices)
    is_used = is_known & _find_current_rows(table, "cost", rows)
    cost_factor = _estimate_cost_factor(table, rows.select(is_used), estimates.cost[logged][is_used])

    def predict_outcome(index: int) -> Recommendation:
        weight = _COST_WEIGHTS[index]
        choices = indices, rows.choose_models(table, estimates, weight, allowed_models)
        quality = min(float(estimates.quality[choices].mean()) + quality_offset, 1.0)
        return Recommendation(weight, quality, float(estimates.cost[choices].mean()) * cost_factor)

    def find_first_index(predicate: Callable[[Recommendation], bool], end: int) -> int:
        """Return `end` if no earlier weight qualifies. Cost and quality both fall as the weight rises."""
        return bisect.bisect_left(range(end), True, key=lambda index: predicate(predict_outcome(index)))

    last_index, quality_floor = len(_COST_WEIGHTS) - 1, min_quality or 0
    lowest_cost = predict_outcome(last_index).expected_cost
    is_budget_reachable = budget is not None and budget >= lowest_cost
    max_cost = budget if budget is not None and is_budget_reachable else _MAX_COST_RATIO * lowest_cost
    index = find_first_index(lambda outcome: outcome.expected_cost <= max_cost, last_index)
    if budget is None:
        index = max(find_first_index(lambda outcome: outcome.expected_quality < quality_floor, index + 1) - 1, 0)
    outcome = predict_outcome(index)
    if (budget is not None and not is_budget_reachable) or outcome.expected_quality < quality_floor:
        targets = {"budget": budget, "min_quality": min_quality}
        description = " and ".join(f"{name}={value}" for name, value in targets.items() if value is not None)
        raise InvalidInputError(
            f"no cost_weight meets {description}; the closest, "
            f"{outcome.cost_weight:g}, has quality={outcome.expected_quality:.3f} at cost={outcome.expected_cost:.3g}",
            "unreachable_target",
        )
    return outcome


def _apply_own_prices(table: TableData, rows: Rows, own_prices: ModelSpec) -> Rows:
    """Replace each cost of that model that equals its tokens at a list price. Any other is what the firm has paid."""

    def compute_costs(input_price: float | None, output_price: float | None) -> Array:
        return np.asarray((rows.input_tokens * (input_price or 0) + rows.output_tokens * (output_price or 0)) / 1e6)

    model = table.header.models[index := [entry.name for entry in table.header.models].index(own_prices.name)]
    listed_costs = [compute_costs(*model.get_list_prices(change)) for change in (None, *model.price_changes)]
    is_listed = np.isclose(listed_costs, rows.logged_cost, rtol=_LIST_PRICE_TOLERANCE, atol=0).any(axis=0)
    costs = np.where(is_listed, compute_costs(*own_prices.get_list_prices()), rows.logged_cost)
    return replace(rows, cost=np.where(rows.model_indices == index, costs, rows.cost))


def _find_current_rows(table: TableData, metric: str, rows: Rows) -> Array:
    """Return whether each row is dated after every reported change in its model's `metric`. A version is a time."""
    is_current, names = np.ones(len(rows), np.bool_), np.array([model.name for model in table.header.models])
    for change in table.header.model_changes:
        if change.metric == metric and not change.is_declared:
            is_current &= (names[rows.model_indices] != change.model) | (rows.timestamps_ms >= change.since_version)
    return is_current


def _estimate_cost_factor(table: TableData, rows: Rows, predicted_costs: Array) -> float:
    """Return the ratio of the firm's costs to the table's.

    An undated row may have been paid at any of its model's prices. Within that range, such rows follow the others.
    Without others, none counts below its logged cost, so that the budget holds.
    """
    pool = table.header.models
    is_ambiguous = (rows.timestamps_ms < 0) & np.array([bool(model.price_changes) for model in pool])[
        rows.model_indices
    ]
    total, predicted_total = rows.cost[~is_ambiguous].sum(), predicted_costs[~is_ambiguous].sum()
    factor = total / predicted_total if predicted_total else 1.0
    for index, model in enumerate(pool):
        is_selected = is_ambiguous & (rows.model_indices == index)
        sums = rows.cost[is_selected].sum() * model.price_factor / np.array(model.list_paid_factors())
        min_sum = sums.min() if predicted_total else sums[-1]
        total += np.clip(factor * predicted_costs[is_selected].sum(), min_sum, sums.max())
    return float(total / predicted_costs.sum()) if predicted_costs.any() else 1.0
