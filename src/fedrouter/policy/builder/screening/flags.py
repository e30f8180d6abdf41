"""What the operator is told about the firms whose uploads contradict the others'."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import ModelChange
from fedrouter.policy.builder.bills import Bills
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.regression import CostRegression, QualityRegression, Regression
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening import (
    MAX_FAULTY_FIRM_COUNT,
    MAX_FIRM_COST_RATIO,
    MIN_SCREENED_FIRM_COUNT,
    Fault,
    Screening,
)
from fedrouter.policy.builder.settings import compute_critical_score

# Screening also removes smaller errors. Only those beyond doubt are reported.
MIN_FLAGGED_COST_RATIO, _MIN_QUALITY_ERROR = 5.0, 0.75
# Below the factor of 10 of a misplaced decimal point, and above that of a discount with a prompt cache.
_MAX_BILL_RATIO = 8.0
# Firms' requests differ in length by up to 30 times, and cents are 100 times the dollars.
_MAX_LENGTH_RATIO = 40.0
INVERSION = "quality scores fall where the other firms' rise (inverted scale?); reversed"


def describe_faults(faults: Iterable[Fault], firm_ids: Sequence[str], pool: Sequence[ModelSpec]) -> dict[str, str]:
    """Return the reasons of each flagged firm, by firm ID. Each has the size of its first fault."""
    groups: dict[int, dict[str, list[Fault]]] = {}
    for fault in faults if len(firm_ids) >= MIN_SCREENED_FIRM_COUNT else ():
        groups.setdefault(fault.firm, {}).setdefault(fault.reason, []).append(fault)
    return {
        firm_ids[firm]: ". Also, ".join(
            reason.format(
                models=", ".join(pool[model].name for model in sorted({entry.model for entry in group})),
                size=group[0].size,
            )
            for reason, group in groups[firm].items()
        )
        for firm in sorted(groups)
    }


def list_source_faults(
    screening: Screening, quality: QualityRegression, cost: CostRegression, token_costs: Floats, may_be_free: Any
) -> Iterator[Fault]:
    """`may_be_free` [M] marks the models whose costs can be 0 without a fault."""
    is_paid, firm_errors = cost.sources.precisions > 0, screening.firm_cost_errors
    quality_errors = _confirm_errors(screening.quality_errors, quality)
    cost_errors = _confirm_errors(screening.source_cost_errors, cost)
    cost_errors += firm_errors * is_paid * (np.abs(firm_errors) > np.log(MAX_FIRM_COST_RATIO))
    # The errors are those of the costs without the prompt. The operator is told the ratio of whole costs.
    net_costs = cost.design.sum_by_source(cost.design.counts * cost.design.costs)
    prompt_costs = token_costs * cost.design.sum_by_source(cost.design.counts * np.nan_to_num(cost.design.input_tokens))
    cost_ratios = (prompt_costs + net_costs) / (prompt_costs + net_costs * np.exp(-cost_errors) + 1e-30)
    for reason, is_flagged in {
        "scores of {models} are far above the other firms'; not used": quality_errors > _MIN_QUALITY_ERROR,
        "scores of {models} are far below the other firms'; not used": quality_errors < -_MIN_QUALITY_ERROR,
        "costs of {models} are about {size:.3g} times the other firms' (discount or wrong unit?); not used": (
            np.abs(cost_errors) > np.log(MIN_FLAGGED_COST_RATIO)
        ),
        "costs of {models} are 0, or below the list price of the prompts; not used": (
            (cost.design.source_counts > 0) & ~is_paid & is_paid.any(axis=0) & ~may_be_free
        ),
    }.items():
        yield from (Fault(firm, model, reason, cost_ratios[firm, model]) for firm, model in np.argwhere(is_flagged))


def list_unit_faults(design: Design, log_lengths: Floats) -> Iterator[Fault]:
    """Yield the firms without any token count whose dollars imply `log_lengths` [firm_count] beyond belief."""
    has_tokens = np.bincount(design.firms, design.input_tokens > 0, design.firm_count) > 0
    reason = "costs are about {size:.3g} times the other firms' (wrong unit?); taken for longer requests"
    for firm in np.flatnonzero(~has_tokens & (log_lengths > np.log(_MAX_LENGTH_RATIO))):
        yield Fault(firm, 0, reason, np.exp(log_lengths[firm]))


def list_billing_faults(bills: Bills, pool: Sequence[ModelSpec], changes: Sequence[ModelChange]) -> Iterator[Fault]:
    """Yield the sources whose latest bills are far from both the list price and the billed one."""
    sizes = {change.model: change.size for change in changes}
    levels = np.array([1 + sizes.get(model.name, 0) for model in pool])[bills.models]
    latest = bills.find_latest_rows()
    is_far = np.abs(np.log([bills.ratios, bills.ratios / levels])).min(axis=0) > np.log(_MAX_BILL_RATIO)
    reason = "latest costs of {models} are about {size:.3g} times their tokens' price (discount or wrong unit?)"
    for row in latest[is_far[latest]]:
        yield Fault(bills.firms[row], bills.models[row], reason, bills.ratios[row])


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
