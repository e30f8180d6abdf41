"""The budget controller over simulated months of drifting, bursty traffic, against the best fixed weight in hindsight.

Usage: python -m benchmarks.gateway.budget [--seeds 100 120] [--prompt-factor 50] [--set reserve_seconds=0 ...]

Each month starts without any history. Its budget is what one fixed weight spends on that month's requests, so that
weight has the highest quality within the budget. The controller sees only the count and the cost of past requests.
"""

import argparse
import functools
import itertools
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np

from fedrouter.integrations.usage.budget import BudgetState, ControllerSettings, update_budget_state
from fedrouter.policy.decision import apply_defaults
from fedrouter.policy.table.reference import compute_loss_thresholds
from fedrouter.simulation.world import create_world

FIRM_COUNT = 4
DAY_COUNT = 30
STEP_SECONDS = 60
START_TIME = datetime(2027, 4, 1, tzinfo=UTC).timestamp()
FIXED_WEIGHTS = (3, 10, 30, 100)


class Traffic(NamedTuple):
    """Requests in time order. `quality`, `expected_cost` and `cost` are [n, model_count]."""

    counts_by_step: np.ndarray
    quality: np.ndarray
    expected_cost: np.ndarray
    cost: np.ndarray
    answer_share: float = 1.0  # Of a cost. At 1, the limit for long prompts excludes no choice.

    def add_prompts(self, factor):
        """Multiply each cost by `factor`, all of the increase being the prompt's."""
        return self._replace(
            expected_cost=factor * self.expected_cost, cost=factor * self.cost, answer_share=1 / factor
        )

    def route_rows(self, rows, cost_weight):
        """Return the sums of quality and cost."""
        quality, weighted_costs = self.quality[rows], cost_weight * self.expected_cost[rows]
        max_loss = np.array(apply_defaults(cost_weight, None)[2])
        thresholds = compute_loss_thresholds(quality, self.answer_share * weighted_costs, max_loss)
        models = np.where(quality >= thresholds, quality - weighted_costs, -np.inf).argmax(axis=1)
        indices = np.arange(len(models)), models
        return self.quality[rows][indices].sum(), self.cost[rows][indices].sum()


def create_traffic(seed, request_count, drift):
    """Office hours, random busy days and ten bursts.

    With `drift` 1, the rate grows or shrinks by up to 3x, the prompt length moves by 8% a day, and all topics are
    replaced three times. `drift` scales the first two on a logarithmic scale, and is the share of replaced requests.
    """
    rng, days = np.random.default_rng(seed), np.arange(0, DAY_COUNT, STEP_SECONDS / 86_400)
    is_office_time = ((days + rng.integers(7)) % 7 < 5) & (days % 1 > 8 / 24) & (days % 1 < 18 / 24)
    rates = np.where(is_office_time, 1, 0.1) * 3 ** (drift * rng.uniform(-1, 1) * days / DAY_COUNT)
    rates *= rng.lognormal(0, 0.3, DAY_COUNT)[days.astype(int)]
    for start in rng.uniform(0, DAY_COUNT, 10):
        rates[(days > start) & (days < start + rng.uniform(0.5, 3) / 24)] += rng.uniform(3, 10)
    counts = rng.multinomial(request_count, rates / rates.sum())
    world = create_world(seed=seed, firm_count=FIRM_COUNT, dimension=16)
    parts = [world.sample_queries(index, request_count // FIRM_COUNT) for index in range(FIRM_COUNT)]
    lengths = np.exp(rng.normal(0, 0.08 * drift, DAY_COUNT).cumsum())[days.repeat(counts).astype(int)]
    lengths *= rng.lognormal(0, 0.7, request_count)
    noise, rows = rng.lognormal(0, 0.4, (request_count, 1)), np.arange(request_count)
    is_stationary = rng.random(request_count) >= drift
    rows[is_stationary] = rng.permutation(rows[is_stationary])
    cost = np.concatenate([part.cost for part in parts])[rows] * lengths[:, None]
    return Traffic(counts, np.concatenate([part.quality for part in parts])[rows], cost, cost * noise)


def run_month(traffic, budget, settings):
    """Return the sums of quality and cost under the controller."""
    state, count, quality, spend = BudgetState(), 0, 0.0, 0.0
    for step in np.flatnonzero(traffic.counts_by_step).tolist():
        rows = slice(count, count := count + int(traffic.counts_by_step[step]))
        step_quality, step_spend = traffic.route_rows(rows, state.get_cost_weight(budget))
        quality, spend = quality + step_quality, spend + float(step_spend)
        state = update_budget_state(state, budget, START_TIME + step * STEP_SECONDS, count, spend, settings)
    return quality, spend


def measure_month(run_controller, request_count, drift, prompt_factor, seed):
    """Return, for each budget, the shares of the budget and of the fixed weight's quality."""
    traffic, results = create_traffic(seed, request_count, drift).add_prompts(prompt_factor), []
    for weight in FIXED_WEIGHTS:
        best_quality, budget = traffic.route_rows(slice(None), weight)
        quality, spend = run_controller(traffic, float(budget))
        results.append((spend / budget, quality / best_quality))
    return results


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seeds", type=int, nargs=2, default=(100, 120), help="A range. Tuning: 200 to 800.")
    parser.add_argument("--requests", type=int, nargs="+", default=(3_000, 100_000), help="Per month.")
    parser.add_argument("--drifts", type=float, nargs="+", default=(0, 0.5, 1))
    parser.add_argument("--prompt-factor", type=float, default=1, help="Long prompts multiply each cost by this.")
    parser.add_argument("--workers", type=int, default=3)
    return parser


def report_controller(run_controller, arguments):
    with ProcessPoolExecutor(arguments.workers) as executor:
        for request_count, drift in itertools.product(arguments.requests, arguments.drifts):
            measure = functools.partial(measure_month, run_controller, request_count, drift, arguments.prompt_factor)
            spend, quality = np.array(list(executor.map(measure, range(*arguments.seeds)))).T
            print(
                f"requests={request_count} drift={drift} months={spend.size}",
                f"spend={np.median(spend):.1%} ({spend.min():.1%} to {spend.max():.1%}) over={(spend > 1.002).sum()}",
                f"quality={np.median(quality):.1%} ({quality.min():.1%} to {quality.max():.1%})",
                f"mean={quality.mean():.1%} by_budget={quality.mean(axis=1).round(3)}",
                flush=True,
            )


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--set", nargs="*", default=[], metavar="NAME=VALUE", help="Fields of ControllerSettings.")
    arguments = parser.parse_args()
    settings = ControllerSettings(**{name: float(value) for name, value in (text.split("=") for text in arguments.set)})
    report_controller(functools.partial(run_month, settings=settings), arguments)


if __name__ == "__main__":
    main()
