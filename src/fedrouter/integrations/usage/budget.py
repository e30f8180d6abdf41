"""Steers `cost_weight` so that a calendar month (UTC) ends within its budget. See journal/budget.md."""

import math
from datetime import UTC, datetime, timedelta

import msgspec

from fedrouter.policy.decision import MAX_COST_WEIGHT

_DAY_SECONDS = 86_400.0
_WEEKEND_SECONDS = 2 * _DAY_SECONDS


class ControllerSettings(msgspec.Struct, frozen=True):
    # Spending this share of the remaining budget above the plan multiplies the weight by e.
    response_share: float = 0.005
    # The request rate is an average over about this time, which spans weekdays and a weekend.
    rate_window_seconds: float = 14 * _DAY_SECONDS
    # The plan keeps enough for this much more traffic, which absorbs a burst at the end of the month.
    reserve_seconds: float = 1.5 * _DAY_SECONDS
    # A short history may be a night or a weekend. The rate counts this many times at first, and once after a week.
    initial_rate_factor: float = 4.0


class BudgetState(msgspec.Struct, frozen=True):
    """The month's totals at the last update, the decayed sums whose ratio is the request rate, and the weight."""

    month: str = ""
    update_time: float = 0.0
    request_count: int = 0
    spend: float = 0.0
    recent_request_count: float = 0.0
    recent_seconds: float = 3600.0
    cost_weight: float = 0.0

    def get_cost_weight(self, budget: float) -> float:
        """A spent budget gives the largest weight, which selects the cheapest model."""
        return self.cost_weight if self.spend < budget else MAX_COST_WEIGHT


def get_month(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m")


def get_month_end(unix_seconds: float) -> float:
    start = datetime.fromisoformat(f"{get_month(unix_seconds)}-01T00:00Z")
    return (start + timedelta(days=31)).replace(day=1).timestamp()


def update_budget_state(
    state: BudgetState, budget: float, now: float, request_count: int, spend: float,
    settings: ControllerSettings = ControllerSettings(),  # noqa: B008
) -> BudgetState:  # fmt: skip
    """Return the state after the month of `now` has reached `request_count` requests that cost `spend` USD.

    The plan divides the remaining budget by the requests that are still expected. The logarithm of the weight
    integrates the difference between the spend and the plan.
    """
    month = get_month(now)
    new_count, new_spend = request_count, spend
    if month == state.month:
        new_count, new_spend = request_count - state.request_count, spend - state.spend
    elapsed_seconds = max(0.0, now - state.update_time) if state.recent_request_count else 0.0
    decay = math.exp(-elapsed_seconds / settings.rate_window_seconds)
    recent_seconds = decay * state.recent_seconds + (1 - decay) * settings.rate_window_seconds
    if not state.month:  # Earlier requests of this month were made without a budget.
        new_count = 0
    recent_count, weight = decay * state.recent_request_count + new_count, state.cost_weight
    if new_count > 0 and (remaining_budget := budget - spend) > 0:
        rate = (
            recent_count / recent_seconds * settings.initial_rate_factor ** math.exp(-recent_seconds / _WEEKEND_SECONDS)
        )
        remaining_count = rate * (get_month_end(now) - now + settings.reserve_seconds)
        planned_cost = remaining_budget / max(1.0, remaining_count)
        step = (new_spend - planned_cost * new_count) / (settings.response_share * remaining_budget)
        # At this weight a planned request costs 0.01 in quality. Below it, the weight changes few decisions.
        scale = 0.01 / planned_cost
        weight = (weight + scale) * math.exp(min(max(step, -1.0), 1.0)) - scale
        weight = min(max(weight, 0.0), 1000 * scale, MAX_COST_WEIGHT / 2)
    return BudgetState(month, now, request_count, spend, recent_count, recent_seconds, weight)
