"""The regret of the shared table while a fifth of the firms stay absent, against tables of all firms' uploads.

The absence and the event start in round 4. Every variant builds its own series of tables from the summaries of one
simulated year. `latest` represents an absent firm by its last summary, and `omitted` leaves it out.
"""

import argparse
import functools
import itertools
import tempfile
from concurrent.futures import Executor
from pathlib import Path

import numpy as np

import fedrouter
from benchmarks.year import loop
from benchmarks.year.__main__ import SIZES
from benchmarks.year.report import CHANGE_PERIOD
from fedrouter.policy.builder import build_table_data
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year

ABSENT_SHARE = 0.2


def score_tables(run: loop.Run, period: int, paths: list[Path], firm_index: int) -> list[float]:
    requests = run.year.sample_test_requests(firm_index, period, loop.TEST_REQUEST_COUNT)
    regrets = loop.compute_regrets(run.year, firm_index, period, requests)
    decisions = (loop.route_requests(run, load_table(path), firm_index, requests, False) for path in paths)
    return [regrets[np.arange(len(regrets)), loop.get_models(entry)].mean() for entry in decisions]


load_table = functools.lru_cache(maxsize=16)(fedrouter.load_table)


def print_regret_changes(run: loop.Run, label: str, executor: Executor) -> None:
    world = run.year.world
    absent_count = round(ABSENT_SHARE * world.firm_count)
    absent_sets = {
        "largest": np.argsort(world.row_counts)[-absent_count:],
        "random": np.random.default_rng(world.seed).permutation(world.firm_count)[:absent_count],
    }
    variants = list(itertools.product(absent_sets, ("latest", "omitted")))
    run.map_firms(loop.write_first_log, executor)
    table, variant_tables, last_summaries = None, {}, []
    for number in range(1, run.round_count + 1):
        summaries, pool = run.map_firms(loop.summarize_firm, executor, number), run.year.get_pool(number)
        table = fedrouter.build_table(summaries, pool, table)
        table.save(run.get_table_path(number))
        if number < CHANGE_PERIOD:
            variant_tables, last_summaries = dict.fromkeys(variants, table.data), summaries
        else:
            paths = [run.get_table_path(number)]
            for set_name, method in variants:
                inputs = [entry for index, entry in enumerate(summaries) if index not in absent_sets[set_name]]
                inputs += [last_summaries[index] for index in absent_sets[set_name] if method == "latest"]
                data = build_table_data(inputs, pool, variant_tables[set_name, method], version=table.version).data
                variant_tables[set_name, method] = data
                paths.append(run.directory / f"{number}-{set_name}-{method}.variant")
                fedrouter.RoutingTable(data).save(paths[-1])
            regrets = np.array(run.map_firms(score_tables, executor, number, paths))
            for column, (set_name, method) in enumerate(variants, 1):
                absent, total = (regrets[rows].mean(axis=0) for rows in (absent_sets[set_name], slice(None)))
                changes = f"absent={absent[column] / absent[0] - 1:+.3f} all={total[column] / total[0] - 1:+.3f}"
                print(f"{label} {set_name} {method} missed_rounds={number - CHANGE_PERIOD + 1} {changes}", flush=True)
        run.map_firms(write_period, executor, number)


def write_period(run: loop.Run, period: int, firm_index: int) -> None:
    table = loop.load_table(run.get_table_path(period))
    loop.write_period(run, firm_index, period, loop.route_period(run, table, period, firm_index))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=["unchanged", "worse"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[701])
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with create_worker_pool(options.workers) as executor:
        for seed, event in itertools.product(options.seeds, options.events):
            year = create_year(create_world("default", seed, *SIZES[options.size]), EVENTS[event], CHANGE_PERIOD)
            with tempfile.TemporaryDirectory() as directory:
                run = loop.Run(year, Path(directory), options.rounds, has_blend=False)
                print_regret_changes(run, f"seed={seed} {event}", executor)


if __name__ == "__main__":
    main()
