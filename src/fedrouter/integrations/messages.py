"""The settings and the report of a decision, which the gateway and the LiteLLM plug-in share."""

from typing import Annotated, Literal

import msgspec

from fedrouter.policy.decision import MAX_COST_WEIGHT

BudgetPolicy = Literal["cheapest", "refuse"]
DEFAULT_BUDGET_POLICY: BudgetPolicy = "refuse"
DEFAULT_MAX_ATTEMPTS = 3


class RoutingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """`cost_weight` and `max_quality_loss` apply to requests that have none. `monthly_budget` is in USD."""

    cost_weight: Annotated[float, msgspec.Meta(ge=0, le=MAX_COST_WEIGHT)] | None = None
    max_quality_loss: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    monthly_budget: Annotated[float, msgspec.Meta(gt=0, le=1e12)] | None = None
    when_budget_spent: BudgetPolicy = DEFAULT_BUDGET_POLICY


class DecisionReport(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """What a caller learns about the decision for the model that answered. docs/gateway.md describes each field."""

    model: str
    table_version: int
    decision_id: str
    expected_quality: float
    expected_cost: float
    is_unfamiliar: bool
    is_exploration: bool
    failed_models: tuple[str, ...]
    skipped_models: tuple[str, ...]
    reasons: tuple[str, ...]
    cost_weight: float
    input_tokens: int
    is_embedded: bool
    provider: str = ""
    task: str | None = None
    routed_model: str = ""

    def create_headers(self) -> dict[str, str]:
        return {
            "x-fedrouter-model": self.model,
            "x-fedrouter-table-version": str(self.table_version),
            "x-fedrouter-decision-id": self.decision_id,
        }
