"""Turns a budget or a quality floor into a `cost_weight`."""

from collections.abc import Collection

import msgspec
import numpy as np

from fedrouter.client.evaluation.sampling import Rows
from fedrouter.errors import InvalidInputError, NoEligibleModelError
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.reference import choose_models, compute_estimates

_MAX_ROW_COUNT = 20_000
# Every value with two significant digits, so that the printed value is the one that was checked.
_COST_WEIGHTS = [0.0, *(float(f"{digits}e{exponent}") for exponent in range(-3, 7) for digits in range(10, 100))]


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
    estimates, indices = compute_estimates(table, rows.queries.astype(np.float32)), np.arange(len(rows))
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

    def is_acceptable(outcome: Recommendation) -> bool:
        return outcome.expected_cost <= budget if budget is not None else outcome.expected_quality >= (min_quality or 0)

    # Cost and quality both fall as the weight rises. The search keeps `accepted` on an acceptable weight.
    accepted, rejected = (len(_COST_WEIGHTS) - 1, -1) if budget is not None else (0, len(_COST_WEIGHTS))
    while abs(accepted - rejected) > 1:
        middle = (accepted + rejected) // 2
        accepted, rejected = (middle, rejected) if is_acceptable(predict_outcome(middle)) else (accepted, middle)
    outcome = predict_outcome(accepted)
    if not is_acceptable(outcome) or outcome.expected_quality < (min_quality or 0):
        raise InvalidInputError(
            f"no cost_weight meets budget={budget} and min_quality={min_quality}; the closest, "
            f"{outcome.cost_weight:g}, has quality={outcome.expected_quality:.3f} at cost={outcome.expected_cost:.3g}",
            "unreachable_target",
        )
    return outcome
