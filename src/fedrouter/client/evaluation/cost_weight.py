"""Turns a budget or a quality floor into a `cost_weight`."""

import bisect
from collections.abc import Callable, Collection

import msgspec
import numpy as np

from fedrouter.client.evaluation.sampling import Rows
from fedrouter.errors import InvalidInputError, NoEligibleModelError
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.table.reference import choose_models

_MAX_ROW_COUNT = 20_000
# Every value with two significant digits, so that the printed value is the one that was checked.
_COST_WEIGHTS = [0.0, *(float(f"{digits}e{exponent}") for exponent in range(-3, 7) for digits in range(10, 100))]
# Once the cost is this near its minimum, a larger weight only gives up quality, and ignores it in later tables.
_MAX_COST_RATIO = 1.01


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
) -> Recommendation:
    """Return the best quality within `budget` (USD per query), or else the lowest cost that keeps `min_quality`."""
    rows = rows.select(slice(_MAX_ROW_COUNT))
    estimates, indices = rows.compute_estimates(table), np.arange(len(rows))
    known = np.flatnonzero(estimates.margins[indices, rows.model_indices] < NO_EVIDENCE_MARGIN)
    if not len(known):
        raise NoEligibleModelError("the table has no evidence on any model of the log")
    logged = known, rows.model_indices[known]
    quality_offset = float(np.mean(rows.quality[known] - estimates.quality[logged]))
    cost_factor = float(rows.cost[known].sum() / max(estimates.cost[logged].sum(), 1e-30))

    def predict_outcome(index: int) -> Recommendation:
        choices = indices, choose_models(table, estimates, _COST_WEIGHTS[index], allowed_models)
        quality = min(float(estimates.quality[choices].mean()) + quality_offset, 1.0)
        return Recommendation(_COST_WEIGHTS[index], quality, float(estimates.cost[choices].mean()) * cost_factor)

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
