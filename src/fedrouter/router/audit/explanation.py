"""`audit explain`: why one decision chose its model."""

import math
from datetime import UTC, datetime
from typing import Any, Literal

import msgspec

from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.policy.decision import NO_QUALITY_LOSS_LIMIT, ModelEstimate, find_models_beyond_limit
from fedrouter.policy.table import kernels
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.reader import AuditRecord
from fedrouter.router.options import DecisionReason

Outcome = Literal[
    "chosen", "fallback", "lower_bound_too_low", "not_allowed", "no_evidence", "below_min_quality", "above_max_cost",
    "context_too_short", "above_max_quality_loss",
]  # fmt: skip


class ModelExplanation(msgspec.Struct, frozen=True):
    """`lower_bound` is `expected_quality - quality_margin - cost_weight * expected_cost`; the highest wins.

    `quality_error` is two standard deviations of `expected_quality`, if the table states them.
    """

    model: str
    outcome: Outcome
    expected_quality: float
    quality_error: float | None
    quality_margin: float | None
    expected_cost: float
    lower_bound: float | None
    sample_count: int
    firm_count: int


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """`region_age` counts the rounds for which the region was carried over without new evidence.

    `reasons` says why the caller or the gateway departed from the usual parameters.
    """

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
    has_embedding: bool
    reasons: list[str]
    input_tokens: int | None
    cached_tokens: int | None
    task: str | None
    cost_weight: float
    min_quality: float | None
    max_cost: float | None
    max_quality_loss: float | None
    max_length_loss: float | None
    models: list[ModelExplanation]


def explain_decision(decision_id: str, record: AuditRecord, table: RoutingTable) -> Explanation:
    parameters, region = record.parameters, int(record.decision["region"])
    input_tokens, has_embedding = int(parameters["input_tokens"]), not parameters["ignores_embedding"]
    cached_tokens = (
        None if parameters["cached_tokens"] == kernels.UNKNOWN_CACHED_TOKENS else int(parameters["cached_tokens"])
    )
    query, task = record.query if has_embedding else None, table.header.get_task(int(parameters["task"]))
    estimates = table.estimate_models(query, input_tokens or None, cached_tokens, task)
    is_unfamiliar = bool(record.decision["flags"] & kernels.FLAG_UNFAMILIAR)
    row = table.region_count if is_unfamiliar else region
    ranked_models = table.get_ranked_models(int(record.decision["ranking"]))
    cost_weight, arrays = float(parameters["cost_weight"]), table.data.arrays
    models = []
    for index, name in enumerate(table.models):
        quality, cost, margin, cautious_quality, _ = msgspec.structs.astuple(estimates[name])
        has_evidence = margin < NO_EVIDENCE_MARGIN
        quality_error = 2 * float(arrays.quality_deviations[row, index]) if has_evidence else None
        if name in ranked_models:
            outcome: Outcome = "chosen" if name == ranked_models[0] else "fallback"
        else:
            context_tokens = table.header.models[index].context_tokens or math.inf
            outcome = _find_exclusion(parameters, index, cautious_quality, cost, has_evidence, context_tokens)
        models.append(
            ModelExplanation(
                name, outcome, quality, quality_error or None,
                margin if has_evidence else None, cost, quality - cost_weight * cost - margin if has_evidence else None,
                int(arrays.sample_counts[row, index]), int(arrays.firm_counts[row, index]),
            )
        )  # fmt: skip
    max_losses = float(parameters["max_quality_loss"]), float(parameters["max_length_loss"] if input_tokens else 1)
    models = _mark_quality_losses(models, estimates, cost_weight, *max_losses)
    max_quality_loss, max_length_loss = (
        round(loss, 6) if loss < NO_QUALITY_LOSS_LIMIT else None for loss in max_losses
    )
    return Explanation(
        decision_id=get_short_decision_id(decision_id),
        time=datetime.fromtimestamp(record.time_ms / 1000, UTC),
        model=ranked_models[0],
        fallback_models=ranked_models[1:],
        table_version=table.version,
        blend_digest=table.blend_digest,
        region=region,
        region_age=int(arrays.region_ages[region]),
        is_unfamiliar=is_unfamiliar,
        is_exploration=bool(record.decision["flags"] & kernels.FLAG_EXPLORED),
        has_embedding=has_embedding,
        reasons=[str(reason.name).lower() for reason in DecisionReason(int(record.context["reasons"]))],
        input_tokens=input_tokens or None,
        cached_tokens=cached_tokens,
        task=task,
        cost_weight=cost_weight,
        min_quality=float(parameters["min_quality"]) or None,
        max_cost=float(parameters["max_cost"]) if math.isfinite(parameters["max_cost"]) else None,
        max_quality_loss=max_quality_loss,
        max_length_loss=max_length_loss,
        models=sorted(models, key=lambda entry: math.inf if entry.lower_bound is None else -entry.lower_bound),
    )


def _mark_quality_losses(
    models: list[ModelExplanation], estimates: dict[str, ModelEstimate], *parameters: float
) -> list[ModelExplanation]:
    """A fallback model beyond the limit gets this outcome too, since it explains why a higher bound did not win."""
    names = [
        entry.model
        for entry in models
        if entry.outcome in ("chosen", "fallback", "lower_bound_too_low") and entry.lower_bound is not None
    ]
    excluded_models = find_models_beyond_limit({name: estimates[name] for name in names}, *parameters)
    return [
        msgspec.structs.replace(entry, outcome="above_max_quality_loss")
        if entry.outcome != "chosen" and entry.model in excluded_models
        else entry
        for entry in models
    ]


def _find_exclusion(
    parameters: Any, index: int, quality: float, cost: float, has_evidence: bool, context_tokens: float
) -> Outcome:
    if not kernels.unpack_masks(parameters, index + 1)[index]:
        return "not_allowed"
    if parameters["input_tokens"] > context_tokens:
        return "context_too_short"
    if not has_evidence:
        return "no_evidence"
    if quality < parameters["min_quality"]:
        return "below_min_quality"
    return "above_max_cost" if cost > parameters["max_cost"] else "lower_bound_too_low"
