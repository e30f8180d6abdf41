"""`audit explain`: why one decision chose its model."""

import math
from datetime import UTC, datetime
from typing import Any, Literal

import msgspec

from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.policy.table import kernels, reference
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.reader import AuditRecord

Outcome = Literal[
    "chosen", "fallback", "lower_bound_too_low", "not_allowed", "no_evidence", "below_min_quality", "above_max_cost"
]


class ModelExplanation(msgspec.Struct, frozen=True):
    """`lower_bound` is `expected_quality - quality_margin - cost_weight * expected_cost`; the highest wins."""

    model: str
    outcome: Outcome
    expected_quality: float
    quality_margin: float | None
    expected_cost: float
    lower_bound: float | None
    sample_count: int
    firm_count: int


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """`region_age` counts the rounds for which the region was carried over without new evidence."""

    decision_id: str
    time: datetime
    model: str
    fallback_models: list[str]
    table_version: int
    blend_digest: str | None
    region: int
    region_age: int
    is_unfamiliar: bool
    is_exploration: bool
    cost_weight: float
    min_quality: float | None
    max_cost: float | None
    models: list[ModelExplanation]


def explain_decision(decision_id: str, record: AuditRecord, table: RoutingTable) -> Explanation:
    parameters, region = record.parameters, int(record.decision["region"])
    estimates = reference.compute_estimates(table.data, record.query[None])
    row = table.region_count if estimates.is_unfamiliar[0] else region
    ranked_models = table.get_ranked_models(int(record.decision["ranking"]))
    cost_weight, arrays = float(parameters["cost_weight"]), table.data.arrays
    models = []
    for index, name in enumerate(table.models):
        quality, cost, margin = (float(values[0, index]) for values in estimates[2:])
        has_evidence = margin < NO_EVIDENCE_MARGIN
        if name in ranked_models:
            outcome: Outcome = "chosen" if name == ranked_models[0] else "fallback"
        else:
            outcome = _find_exclusion(parameters, index, quality, cost, has_evidence)
        models.append(
            ModelExplanation(
                name, outcome, quality, margin if has_evidence else None, cost,
                quality - cost_weight * cost - margin if has_evidence else None,
                int(arrays.sample_counts[row, index]), int(arrays.firm_counts[row, index]),
            )
        )  # fmt: skip
    return Explanation(
        decision_id=decision_id,
        time=datetime.fromtimestamp(record.time_ms / 1000, UTC),
        model=ranked_models[0],
        fallback_models=ranked_models[1:],
        table_version=table.version,
        blend_digest=table.blend_digest,
        region=region,
        region_age=int(arrays.region_ages[region]),
        is_unfamiliar=bool(record.decision["flags"] & kernels.FLAG_UNFAMILIAR),
        is_exploration=bool(record.decision["flags"] & kernels.FLAG_EXPLORED),
        cost_weight=cost_weight,
        min_quality=float(parameters["min_quality"]) or None,
        max_cost=float(parameters["max_cost"]) if math.isfinite(parameters["max_cost"]) else None,
        models=sorted(models, key=lambda entry: math.inf if entry.lower_bound is None else -entry.lower_bound),
    )


def _find_exclusion(parameters: Any, index: int, quality: float, cost: float, has_evidence: bool) -> Outcome:
    if not int(parameters["allowed_mask"]) >> index & 1:
        return "not_allowed"
    if not has_evidence:
        return "no_evidence"
    if quality < parameters["min_quality"]:
        return "below_min_quality"
    return "above_max_cost" if cost > parameters["max_cost"] else "lower_bound_too_low"
