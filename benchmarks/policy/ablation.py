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
from benchmarks.policy.cases import TUNING_SEEDS, Case
from benchmarks.policy.context import Context
from benchmarks.policy.routerbench import score_shared_table
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.simulation.workers import create_worker_pool

CASES = [
    Case(family, size, TUNING_SEEDS[0])
    for family, size in (
        ("default", "twentieth"),
        ("confounded", "twentieth"),
        ("rare-topics", "twentieth"),
        ("nonlinear", "twentieth"),
        ("default", "36-firms"),
        ("flat", "36-firms"),
    )
]
CHANGES = {
    "Defaults": {},
    "No slopes": {"max_feature_count": 0},
    "One slope group": {"max_group_count": 1},
    "No floor or gate on slopes": {"slope_floor": 0.0, "full_reliability": 1e-9},
    "No curvature": {"max_curvature_count": 0},
    "Grader offset only": {"has_grader_scale": False},
    "No selection term": {"has_selection_term": False},
    "Equal correlations between models": {"covariance_prior_count": 1000.0},
    "One tree": {"tree_count": 1},
    "No smoothing": {"smoothing_scale": 0.0},
    "No whitening": {"whitening_ratio": 1e9},
    "No merging": {"merge_distance": 0.0},
    "No search for missed topics": {"max_outlier_count": 0},
    "No outlier variances": {"outlier_deviations": 1e9},
    "At most 256 regions": {"max_region_count": 256},
    "At most 512 regions": {"max_region_count": 512},
    "At most 2,048 regions": {"max_region_count": 2048},
}
_SCORED_FIRM_STEP = 4
_ROUTERBENCH_SEEDS = range(10)


def measure_case(cache_directory: Path, case: Case, changes: dict) -> str:
    """Return 1,000 times the regret, and the region count. Of 400 firms, every fourth is scored."""
    context = Context(case, cache_directory, None, replace(DEFAULT_SETTINGS, **changes))
    firm_count, table = context.world.firm_count, context.first_round.table
    score = context.score_table(table, range(0, firm_count, _SCORED_FIRM_STEP if firm_count >= 400 else 1))
    return f"{1000 * score.mean_regret:.2f} ({table.region_count})"


def measure_routerbench(path: Path, changes: dict) -> str:
    data, settings = routerbench_protocol.load_data_set(path), replace(DEFAULT_SETTINGS, **changes)
    splits = (routerbench_protocol.split_firms(data, seed) for seed in _ROUTERBENCH_SEEDS)
    return f"{np.mean([score_shared_table(data, *split, settings) for split in splits]):.4f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--routerbench", type=Path, help="RouterBench as an .npz file")
    arguments = parser.parse_args()
    columns = {f"{case.family}, {case.size}": partial(measure_case, arguments.cache_directory, case) for case in CASES}
    if arguments.routerbench:
        columns["RouterBench"] = partial(measure_routerbench, arguments.routerbench)
    print(f"| Change | {' | '.join(columns)} |\n{'|---' * (len(columns) + 1)}|")
    with create_worker_pool(None) as executor:
        rows = {
            name: [executor.submit(measure, changes) for measure in columns.values()]
            for name, changes in CHANGES.items()
        }
        for name, futures in rows.items():
            print(f"| {name} | {' | '.join(future.result() for future in futures)} |", flush=True)


if __name__ == "__main__":
    main()
