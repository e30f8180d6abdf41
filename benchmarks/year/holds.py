"""How often an ordinary round is held, and whether each table that a broken judge has damaged is.

A year runs for each event. In the unchanged year, each fault of the judge is also applied to one period's grades at all
firms. `regret_ratio` compares the table from those grades with that from the true ones. `flagged_count` counts
flagged firms, and `alarm_count` the reported changes that did not happen.
"""

import argparse
import itertools
import shutil
import tempfile
from concurrent.futures import Executor
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

import fedrouter
from benchmarks.year import loop
from benchmarks.year.__main__ import SIZES
from benchmarks.year.absence import score_tables, write_period
from benchmarks.year.report import CHANGE_PERIOD, count_alarms
from fedrouter.formats.federation import get_time_ms
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.plausibility import find_hold_reason
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year

JUDGE_FAULTS = {
    "inverted": lambda scores, _: 1 - scores,
    "tenth": lambda scores, _: scores / 10,
    "constant": lambda scores, _: np.ones_like(scores),
    "random": lambda scores, rng: rng.random(len(scores)),
    "minus-0.2": lambda scores, _: scores - 0.2,
    "minus-0.1": lambda scores, _: scores - 0.1,
    "plus-0.1": lambda scores, _: scores + 0.1,
    "zero-for-30%": lambda scores, rng: scores * (rng.random(len(scores)) > 0.3),
}


def summarize_with_fault(run: loop.Run, number: int, fault_name: str, firm_index: int) -> fedrouter.Summary:
    """Summarize a copy of the firm's log and ledger, in which the judge has misgraded the last period."""
    with tempfile.TemporaryDirectory() as directory:
        copy = replace(run, directory=Path(directory))
        for name in (f"log-{firm_index}", f"state-{firm_index}"):
            shutil.copytree(run.directory / name, copy.directory / name)
        copy.get_table_path(number - 1).symlink_to(run.get_table_path(number - 1))
        rows = pyarrow.parquet.read_table(path := copy.get_log_path(firm_index, number - 1))
        scores = JUDGE_FAULTS[fault_name](rows["quality"].to_numpy(), np.random.default_rng(firm_index))
        pyarrow.parquet.write_table(rows.drop("quality").append_column("quality", pa.array(scores.clip(0, 1))), path)
        return loop.summarize_firm(copy, number, firm_index)


def print_holds(run: loop.Run, label: str, fault_names: list[str], executor: Executor) -> None:
    run.map_firms(loop.write_first_log, executor)
    previous, held_count, flagged_count, alarm_count = None, 0, 0, 0
    for number in range(1, run.round_count + 1):
        pool, reasons, paths = run.year.get_pool(number), [], []
        for name in [*(fault_names if number == CHANGE_PERIOD + 1 else ()), None]:
            arguments = (
                (summarize_with_fault, executor, number, name) if name else (loop.summarize_firm, executor, number)
            )
            summaries = run.map_firms(*arguments)
            data, flags = build_table_data(summaries, pool, previous and previous.data, version=get_time_ms())
            table = fedrouter.RoutingTable(data)
            reasons.append(previous and find_hold_reason(previous.data, table.data, summaries))
            paths.append(run.directory / f"{name}.variant" if name else run.get_table_path(number))
            table.save(paths[-1])
        if len(paths) > 1:
            regrets = np.mean(run.map_firms(score_tables, executor, number, paths), axis=0)
            for name, reason, regret in zip(fault_names, reasons, regrets, strict=False):
                print(f"{label} {name} regret_ratio={regret / regrets[-1]:.2f} is_held={bool(reason)}", flush=True)
        if reasons[-1]:
            held_count += 1
            print(f"{label} round={number}: {reasons[-1]}", flush=True)
        previous, flagged_count = table, flagged_count + len(flags)
        alarm_count += count_alarms(run.year, table)[1]
        run.map_firms(write_period, executor, number)
    print(f"{label} held_count={held_count} of {run.round_count - 1} {flagged_count=} {alarm_count=}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="tiny")
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=["default"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[301], help="1 to 99 are for tuning")
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with create_worker_pool(options.workers) as executor:
        for family, seed, event in itertools.product(options.families, options.seeds, options.events):
            year = create_year(create_world(family, seed, *SIZES[options.size]), EVENTS[event], CHANGE_PERIOD)
            with tempfile.TemporaryDirectory() as directory:
                run = loop.Run(year, Path(directory), options.rounds, has_blend=False)
                print_holds(run, f"{family} {seed} {event}", [*JUDGE_FAULTS] * (event == "unchanged"), executor)


if __name__ == "__main__":
    main()
