"""What pricing each request by its length gains on a first table, with heavy-tailed lengths.

python -m benchmarks.decisions.lengths --seeds 201 202 203

Each cell holds 1,000 times the regret, and the largest relative error of the mean expected cost in a decile of length.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

import fedrouter
from benchmarks.year import loop
from benchmarks.year.__main__ import SIZES
from fedrouter.policy.table.reference import choose_models, compute_estimates
from fedrouter.simulation.events import Event
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year

# It uses only names that every release has, and no list prices.
_BASELINE_PROGRAM = """
import pathlib, sys, fedrouter
directory, models = pathlib.Path(sys.argv[1]), sys.argv[2:]
summaries = [
    fedrouter.summarize_log(log, firm_id=log.name, models=models, state_directory=directory / f"baseline-{log.name}")
    for log in sorted(directory.glob("log-*"))
]
fedrouter.build_table(summaries, models=models).save(directory / "baseline.table")
"""


def score_firm(run: loop.Run, firm_index: int) -> dict[str, np.ndarray]:
    """Return each router's [4, n] lengths, regrets, expected costs and true costs."""
    table, baseline = map(fedrouter.load_table, (run.get_table_path(1), run.directory / "baseline.table"))
    blend = fedrouter.create_blend(run.get_log_path(firm_index, 0), table)
    requests, results = run.year.sample_test_requests(firm_index, 1, loop.TEST_REQUEST_COUNT), {}
    regrets, lengths = loop.compute_regrets(run.year, firm_index, 1, requests), requests.input_tokens
    for name, entry, input_tokens in (
        ("no list prices, no input_tokens", baseline, 0),
        ("no list prices", baseline, lengths),
        ("no list prices, blended", baseline.apply_blend(blend), lengths),
        ("list prices", table, lengths),
        ("list prices, blended", table.apply_blend(blend), lengths),
    ):
        estimates = compute_estimates(entry.data, requests.embeddings, input_tokens)
        cells = np.arange(len(lengths)), choose_models(entry.data, estimates, run.year.get_cost_weight(firm_index))
        results[name] = np.array([lengths, regrets[cells], estimates.cost[cells], requests.cost[cells]])
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--baseline-python", default=sys.executable, help="builds the table without list prices")
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with create_worker_pool(options.workers) as executor:
        for seed in options.seeds:
            with tempfile.TemporaryDirectory() as directory:
                world = create_world("default", seed, *SIZES[options.size])
                run = loop.Run(create_year(world, Event()), Path(directory))
                run.map_firms(loop.write_first_log, executor)
                summaries = run.map_firms(loop.summarize_firm, executor, 1)
                fedrouter.build_table(summaries, models=run.year.get_pool(1)).save(run.get_table_path(1))
                subprocess.run([options.baseline_python, "-c", _BASELINE_PROGRAM, directory, *world.models], check=True)
                firms = run.map_firms(score_firm, executor)
            for name in firms[0]:
                lengths, regrets, expected_costs, true_costs = np.hstack([firm[name] for firm in firms])
                deciles = np.array_split(lengths.argsort(), 10)
                error = max(abs(expected_costs[rows].sum() / true_costs[rows].sum() - 1) for rows in deciles)
                print(f"| {seed} | {name} | {1000 * regrets.mean():.1f}, {error:.0%} |", flush=True)


if __name__ == "__main__":
    main()
