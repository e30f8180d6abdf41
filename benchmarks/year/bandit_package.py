"""Compare the year's bandit with the `paretobandit` package, on the same features, requests and grades.

The package's policy learns from every grade at once. It gets the weighted cost of each request as its cost penalty,
because the package's own router would penalize the logarithm of a list price and ignore the length.
"""

import argparse
import itertools
from pathlib import Path

import numpy as np
from pareto_bandit.policy import DisjointLinUCBPolicy

from benchmarks.year.__main__ import SIZES
from benchmarks.year.bandit import COMPONENT_COUNT, Bandits, score_bandit
from benchmarks.year.loop import Run
from benchmarks.year.report import CHANGE_PERIOD
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.models import MODEL_NAMES
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year


class PackageBandits:
    """Has the interface and the meaning of the settings of `Bandits`."""

    SETTINGS = tuple(itertools.product((0.1, 0.3, 0.6), (1.0, 0.85), (30.0, 300.0)))

    def __init__(self, settings: list, period_row_count: int) -> None:
        self._policies = []
        for width, kept_share, penalty in settings:
            factor = kept_share ** (1 / max(period_row_count, 1))
            policy = DisjointLinUCBPolicy(MODEL_NAMES, COMPONENT_COUNT + 1, width, forgetting_factor=factor, seed=0)
            # The package has one penalty for all coefficients, so the scale of the features sets that of the slopes.
            self._policies.append((policy, np.append(np.full(COMPONENT_COUNT, penalty**-0.5), 1)))

    def choose_models(self, features: np.ndarray, cost_terms: np.ndarray) -> np.ndarray:
        return np.array(
            [
                [choose_model(policy, *request) for request in zip(features * scales, cost_terms, strict=True)]
                for policy, scales in self._policies
            ]
        )

    def add_grades(self, features: np.ndarray, models: np.ndarray, grades: np.ndarray) -> None:
        for policy, scales in self._policies:
            for context, model, grade in zip(features * scales, models[0], grades[0], strict=True):
                policy.update(MODEL_NAMES[model], context, grade, advance_time=False)

    def route_graded_requests(self, features: np.ndarray, cost_terms: np.ndarray, grades: np.ndarray) -> None:
        for policy, scales in self._policies:
            for context, costs, model_grades in zip(features * scales, cost_terms, grades, strict=True):
                model = choose_model(policy, context, costs)
                policy.mark_selected(MODEL_NAMES[model])
                policy.update(MODEL_NAMES[model], context, model_grades[model], advance_time=False)


def choose_model(policy: DisjointLinUCBPolicy, context: np.ndarray, cost_terms: np.ndarray) -> int:
    penalties = dict(zip(MODEL_NAMES, cost_terms.tolist(), strict=False))
    return MODEL_NAMES.index(policy.select_arm(context, candidates=list(penalties), cost_penalties=penalties)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=["unchanged"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--size", choices=SIZES, default="tiny")
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with create_worker_pool(options.workers) as executor:
        for seed, event, bandit_class in itertools.product(options.seeds, options.events, (Bandits, PackageBandits)):
            year = create_year(create_world("default", seed, *SIZES[options.size]), EVENTS[event], CHANGE_PERIOD)
            regrets, setting = score_bandit(Run(year, Path()), executor, bandit_class)
            print(seed, event, bandit_class.__name__, f"regret={1000 * regrets.mean():.1f} {setting=}", flush=True)


if __name__ == "__main__":
    main()
