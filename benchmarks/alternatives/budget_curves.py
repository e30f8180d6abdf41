"""A budget controller that knows what recent requests would have cost at every weight. See journal/budget.md.

Usage: python -m benchmarks.alternatives.budget_curves

It takes the lowest weight whose projected spend fits, beside a reserve for the cheapest model. In a gateway, that
needs every model's estimates for every request.
"""

import math

import numpy as np

from benchmarks.gateway.budget import STEP_SECONDS, create_parser, report_controller

WEIGHTS = np.r_[0, np.geomspace(0.3, 3000, 81), 1e12]
STEPS_PER_DAY = 86_400 // STEP_SECONDS
WINDOW_DAYS = 7
RESERVE_FACTOR = 2


def run_month(traffic, budget):
    spend_sums, step_sum, count, quality, spend = np.zeros(len(WEIGHTS)), STEPS_PER_DAY / 24, 0, 0.0, 0.0
    decay = math.exp(-1 / (WINDOW_DAYS * STEPS_PER_DAY))
    for step, request_count in enumerate(traffic.counts_by_step.tolist()):
        spend_sums, step_sum = decay * spend_sums, decay * step_sum + 1
        if request_count:
            rates, remaining_steps = spend_sums / step_sum, len(traffic.counts_by_step) - step
            reserve = RESERVE_FACTOR * rates[-1] * math.sqrt(remaining_steps * STEPS_PER_DAY)
            weight = min(WEIGHTS[rates * remaining_steps + reserve <= budget - spend], default=WEIGHTS[-1])
            rows = slice(count, count := count + request_count)
            step_quality, step_spend = traffic.route_rows(rows, weight)
            quality, spend = quality + step_quality, spend + step_spend
            models = (traffic.quality[rows, None] - WEIGHTS[:, None] * traffic.expected_cost[rows, None]).argmax(axis=2)
            spend_sums += np.take_along_axis(traffic.cost[rows], models, axis=1).sum(axis=0)
    return quality, spend


if __name__ == "__main__":
    report_controller(run_month, create_parser(__doc__).parse_args())
