"""Steers `cost_weight` so that a calendar month (UTC) ends within its budget. See journal/budget.md."""

import math
from datetime import datetime, timedelta

import msgspec

from fedrouter.formats.usage import get_month
from fedrouter.policy.decision import MAX_COST_WEIGHT, UNLIMITED_COST_WEIGHT

_DAY_SECONDS = 86_400.0
# This limits integral windup. At this value, a request of the planned cost loses the whole range of quality.
_MAX_RELATIVE_WEIGHT = 1.0
# While the month's mean cost is at most this share of the planned cost, the budget changes no decision.
_MIN_PLAN_SHARE = 0.1


class ControllerSettings(msgspec.Struct, frozen=True):
    # Spending this share of the remaining budget above the plan multiplies the relative weight by e.
    response_share: float = 0.125
    # The request rate is an average over about this time.
    rate_window_seconds: float = 4 * _DAY_SECONDS
    # The plan allows for this multiple of the rate, because a tight budget cannot make up for early overspending.
    growth_factor: float = 1.4
    # The plan keeps enough for this much more traffic, which absorbs a burst at the end of the month.
    reserve_seconds: float = 1.5 * _DAY_SECONDS
    # This suits a tight budget. A short history may be a night or a weekend, which makes any budget look generous.
    initial_relative_weight: float = 0.2
    # This is added to the relative weight before each multiplication, so that the weight can reach and leave 0.
    weight_offset: float = 0.05


class BudgetState(msgspec.Struct, frozen=True):
    """The month's totals at the last update, the decayed sums whose ratio is the request rate, and the weight.

    `relative_weight` is `cost_weight` times the planned cost of a request, so it has the unit of quality.
    """

    month: str = ""
    update_time: float = 0.0
    request_count: int = 0
    spend: float = 0.0
    recent_request_count: float = 0.0
    recent_seconds: float = _DAY_SECONDS / 4
    cost_weight: float = 0.0
    relative_weight: float = 0.0
    budget: float = 0.0

    def get_cost_weight(self, budget: float) -> float:
        """A spent budget gives the largest weight, which selects the cheapest model."""
        return self.cost_weight if self.spend < budget else MAX_COST_WEIGHT


def get_month_end(unix_seconds: float) -> float:
    start = datetime.fromisoformat(f"{get_month(unix_seconds)}-01T00:00Z")
    return (start + timedelta(days=31)).replace(day=1).timestamp()


def update_budget_state(
    state: BudgetState, budget: float, now: float, request_count: int, spend: float,
    settings: ControllerSettings = ControllerSettings(),  # noqa: B008
) -> BudgetState:  # fmt: skip
    """Return the state after the month of `now` has reached `request_count` requests that cost `spend` USD.

    The plan divides the remaining budget by the requests that are still expected. The weight follows a change of the
    plan at once, and the logarithm of the relative weight integrates the difference between the spend and the plan.
    """
    month = get_month(now)
    new_count, new_spend = request_count, spend
    if month == state.month:
        new_count, new_spend = request_count - state.request_count, spend - state.spend
    elapsed_seconds = max(0.0, now - state.update_time) if state.recent_request_count else 0.0
    decay = math.exp(-elapsed_seconds / settings.rate_window_seconds)
    recent_seconds = decay * state.recent_seconds + (1 - decay) * settings.rate_window_seconds
    relative_weight, weight = state.relative_weight, state.cost_weight
    if not state.month:  # Earlier requests of this month were made without a budget.
        new_count, relative_weight = 0, settings.initial_relative_weight
    elif month != state.month or budget > state.budget:
        relative_weight = min(relative_weight, settings.initial_relative_weight)
    recent_count = decay * state.recent_request_count + new_count
    if (remaining_budget := budget - spend) > 0:
        planned_seconds = settings.growth_factor * (get_month_end(now) - now) + settings.reserve_seconds
        planned_count = recent_count / recent_seconds * planned_seconds
        if new_count > 0:
            step = (new_spend / remaining_budget - new_count / planned_count) / settings.response_share
            factor, offset = math.exp(min(max(step, -1.0), 1.0)), settings.weight_offset
            relative_weight = min(max((relative_weight + offset) * factor - offset, 0.0), _MAX_RELATIVE_WEIGHT)
        is_binding = spend * planned_count > _MIN_PLAN_SHARE * remaining_budget * request_count
        # The limit for long prompts follows the absolute weight. The second term makes it at least relative_weight**2,
        # so that it can reach 1 at any planned cost. See journal/bug-budget-cannot-steer-long-prompts.md.
        weight = relative_weight * max(planned_count / remaining_budget, relative_weight * UNLIMITED_COST_WEIGHT)
        weight = min(weight, MAX_COST_WEIGHT / 2) if is_binding else 0.0
    return BudgetState(month, now, request_count, spend, recent_count, recent_seconds, weight, relative_weight, budget)
