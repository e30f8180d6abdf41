"""A budget controller that holds the cost per request close to a plan without growth. See journal/budget.md.

Usage: python -m benchmarks.alternatives.budget_high_gain

It spends more of the budget than the gateway's controller, but exceeds the tightest one in about 4% of the months.
"""

import math

import numpy as np

from benchmarks.gateway.budget import DAY_COUNT, STEP_SECONDS, create_parser, report_controller
from fedrouter.policy.decision import MAX_COST_WEIGHT

RESPONSE_SHARE = 0.005
WINDOW_DAYS = 14
RESERVE_DAYS = 1.5
INITIAL_RATE_FACTOR = 4


def run_month(traffic, budget):
    count, quality, spend, weight, recent_count, recent_days = 0, 0.0, 0.0, 0.0, 0.0, 1 / 24
    steps = np.flatnonzero(traffic.counts_by_step)
    days = steps * STEP_SECONDS / 86_400
    for step, day, decay in zip(steps, days, np.exp(-np.diff(days, prepend=days[0]) / WINDOW_DAYS), strict=True):
        new_count = int(traffic.counts_by_step[step])
        rows = slice(count, count := count + new_count)
        step_quality, step_spend = traffic.route_rows(rows, weight if spend < budget else MAX_COST_WEIGHT)
        quality, spend = quality + step_quality, spend + step_spend
        recent_count, recent_days = decay * recent_count + new_count, decay * recent_days + (1 - decay) * WINDOW_DAYS
        if spend < budget:
            rate = recent_count / recent_days * INITIAL_RATE_FACTOR ** math.exp(-recent_days / 2)
            planned_cost = (budget - spend) / max(1.0, rate * (DAY_COUNT - day + RESERVE_DAYS))
            error = (step_spend - planned_cost * new_count) / (RESPONSE_SHARE * (budget - spend))
            scale = 0.01 / planned_cost
            weight = min(max((weight + scale) * math.exp(min(max(error, -1.0), 1.0)) - scale, 0.0), 1000 * scale)
    return quality, spend


if __name__ == "__main__":
    report_controller(run_month, create_parser(__doc__).parse_args())
