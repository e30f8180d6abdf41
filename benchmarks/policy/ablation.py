"""What each part of the table builder gains by itself: the regret with that one part off or changed.

python -m benchmarks.policy.ablation --cache-directory DIR [--routerbench routerbench.npz]

`benchmarks.policy.run --fill-cache summaries` fills the cache. Only tuning seeds are used.
"""

import argparse
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.policy import routerbench_protocol
from benchmarks.policy.cases import SIZES, TUNING_SEEDS, Case
from benchmarks.policy.context import Context
from benchmarks.policy.routerbench import score_shared_table
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.workers import create_worker_pool

CHANGES = {
    "Defaults": {},
    "Another clustering seed": {"seed": 1},
    "No slopes": {"max_feature_count": 0},
    "One slope group": {"max_group_count": 1},
    "One prior for all features": {"slope_freedom": 1e9},
    "No linear term": {"max_linear_dimension": 0},
    "No minimum penalty on the linear term": {"min_linear_penalty": 1e-9},
    "No prior against the linear term": {"linear_prior_count": 0.0},
    "No spread of queries in the links": {"has_query_variance": False},
    "No atoms": {"max_atom_group_count": 0},
    "No curvature": {"max_curvature_count": 0},
    "Grader offset only": {"has_grader_scale": False},
    "No selection term": {"has_selection_term": False},
    "Equal correlations between slopes": {"covariance_prior_count": 1000.0},
    "One tree": {"tree_count": 1},
    "No smoothing": {"smoothing_scale": 0.0},
    "No whitening": {"whitening_ratio": 1e9},
    "No merging": {"merge_distance": 0.0},
    "No search for missed topics": {"max_outlier_count": 0},
    "No outlier variances": {"outlier_deviations": 1e9},
    "No limit on two firms": {"influence_limit": 1e9},
    "No limit on all sources": {"max_prior_deviations": 1e9},
    "No thin evidence left out": {"thin_scale": 1e9},
    "No variance in the margin": {"variance_penalty": 0.0},
}
_SCORED_FIRM_COUNT = 25
_ROUTERBENCH_SEEDS = range(10)


def measure_case(cache_directory: Path, case: Case, changes: dict) -> float:
    context = Context(case, cache_directory, None, replace(DEFAULT_SETTINGS, **changes))
    firm_indices = range(0, context.world.firm_count, context.world.firm_count // _SCORED_FIRM_COUNT)
    return context.score_table(context.first_round.table, firm_indices).mean_regret


def measure_routerbench(path: Path, changes: dict) -> str:
    data, settings = routerbench_protocol.load_data_set(path), replace(DEFAULT_SETTINGS, **changes)
    splits = (routerbench_protocol.split_firms(data, seed) for seed in _ROUTERBENCH_SEEDS)
    return f"{np.mean([score_shared_table(data, *split, settings) for split in splits]):.4f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--routerbench", type=Path, help="RouterBench as an .npz file")
    parser.add_argument("--size", choices=SIZES, default="100-firms")
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    arguments = parser.parse_args()
    cases = [Case(family, arguments.size, TUNING_SEEDS[0]) for family in arguments.families]
    columns = [partial(measure_case, arguments.cache_directory, case) for case in cases]
    if arguments.routerbench:
        columns.append(partial(measure_routerbench, arguments.routerbench))
    print("| Change | Regret, geometric mean | Largest rise | RouterBench |\n|---|---|---|---|")
    with create_worker_pool(arguments.workers) as executor:
        rows = {name: [executor.submit(column, changes) for column in columns] for name, changes in CHANGES.items()}
        default_regrets = np.array([future.result() for future in rows["Defaults"][: len(cases)]])
        for name, futures in rows.items():
            results = [future.result() for future in futures]
            ratios = results[: len(cases)] / default_regrets
            mean, worst = np.expm1(np.log(ratios).mean()), f"{ratios.max() - 1:+.0%} ({cases[ratios.argmax()].family})"
            print(f"| {name} | {mean:+.1%} | {worst} | {''.join(results[len(cases) :])} |", flush=True)


if __name__ == "__main__":
    main()
