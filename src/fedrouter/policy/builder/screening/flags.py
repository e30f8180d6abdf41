"""What the operator is told about the firms whose uploads contradict the others'."""

from collections.abc import Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import ModelSpec
from fedrouter.policy.builder.model.regression import CostRegression, QualityRegression, Regression
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening import (
    MAX_FAULTY_FIRM_COUNT,
    MAX_FIRM_COST_RATIO,
    MIN_SCREENED_FIRM_COUNT,
    Screening,
)
from fedrouter.policy.builder.settings import compute_critical_score

# Screening also removes smaller errors. Only those beyond doubt are reported.
_MIN_COST_RATIO = 5.0
_MIN_QUALITY_ERROR = 0.75


def describe_flags(
    firm_ids: Sequence[str],
    pool: Sequence[ModelSpec],
    is_inverted: NDArray[np.bool_],
    screening: Screening,
    quality: QualityRegression,
    cost: CostRegression,
    token_costs: Floats,
    has_new_change: NDArray[np.bool_],
    recent_faults: Sequence[tuple[int, str]],
) -> dict[str, str]:
    """Return the reason for each flagged firm, by firm ID. `recent_faults` are further reasons, by firm index."""
    if len(firm_ids) < MIN_SCREENED_FIRM_COUNT:
        return {}
    is_paid, firm_errors = cost.sources.precisions > 0, screening.firm_cost_errors
    quality_errors = _confirm_errors(screening.quality_errors, quality)
    cost_errors = _confirm_errors(screening.source_cost_errors, cost)
    cost_errors += firm_errors * is_paid * (np.abs(firm_errors) > np.log(MAX_FIRM_COST_RATIO))
    # The errors are those of the costs without the prompt. The operator is told the ratio of whole costs.
    net_costs = cost.design.sum_by_source(cost.design.counts * cost.design.costs)
    prompt_costs = token_costs * cost.design.sum_by_source(cost.design.counts * np.nan_to_num(cost.design.input_tokens))
    cost_ratios = (prompt_costs + net_costs) / (prompt_costs + net_costs * np.exp(-cost_errors) + 1e-30)
    sources_by_reason = {
        "scores of {models} are far above the other firms'; not used": quality_errors > _MIN_QUALITY_ERROR,
        "scores of {models} are far below the other firms'; not used": quality_errors < -_MIN_QUALITY_ERROR,
        "costs of {models} are about {ratio:.3g} times the other firms' (discount or wrong unit?); not used": (
            np.abs(cost_errors) > np.log(_MIN_COST_RATIO)
        ),
        # The round that detects a price cut applies only a part of it to the prompts.
        "costs of {models} are 0, or below the list price of the prompts; not used": (
            (cost.design.source_counts > 0) & ~is_paid & is_paid.any(axis=0) & ~has_new_change
        ),
    }
    reasons: dict[str, list[str]] = {
        firm_id: ["quality scores fall where the other firms' rise (inverted scale?); reversed"]
        for firm_id in compress(firm_ids, is_inverted)
    }
    for reason, is_flagged in sources_by_reason.items():
        for firm in np.flatnonzero(is_flagged.any(axis=1)).tolist():
            models = ", ".join(model.name for model in compress(pool, is_flagged[firm]))
            ratio = cost_ratios[firm, np.abs(cost_errors[firm]).argmax()]
            reasons.setdefault(firm_ids[firm], []).append(reason.format(models=models, ratio=ratio))
    for firm, reason in recent_faults:
        reasons.setdefault(firm_ids[firm], []).append(reason)
    return {firm_id: ". Also, ".join(reasons[firm_id]) for firm_id in sorted(reasons)}


def _confirm_errors(errors: Floats, regression: Regression) -> Floats:
    """Keep the `errors` of the sources that differ beyond doubt from more included sources than could be false."""
    means, precisions = regression.estimate_levels()
    variances, confirmed = 1 / (precisions + 1e-30), errors.copy()
    min_score = compute_critical_score(2 * np.square(np.count_nonzero(precisions, axis=0)).sum())
    for firm, model in np.argwhere(errors):
        squares = (means[:, model] - means[firm, model]) ** 2 / (variances[:, model] + variances[firm, model])
        is_contradicting = (squares > min_score**2) & ~regression.is_excluded[:, model]
        confirmed[firm, model] *= np.count_nonzero(is_contradicting) > MAX_FAULTY_FIRM_COUNT
    return confirmed
