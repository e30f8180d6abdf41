"""Simulate a year for each family, seed and event, and print each series by round.

Regrets are in thousandths. `regret` includes the blend and exploration, `greedy` leaves exploration out, and `shared`
also the blend. The event starts in round 4, so round 5 has the first table that can know of a silent change.
"""

import argparse
import copy
import itertools
import json
import os
import shutil
import tempfile
from collections.abc import Iterator
from concurrent.futures import Executor
from dataclasses import replace
from pathlib import Path

from benchmarks.year.bandit import score_bandit
from benchmarks.year.loop import DEFAULT_EXPLORATION_RATE, Run, simulate_rounds
from benchmarks.year.refitted import RefittedBaselines
from benchmarks.year.report import CHANGE_PERIOD, compute_figures, summarize_round
from fedrouter.simulation.events import EVENTS, WHOLE_YEAR_FIELDS, Event
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import World, create_world
from fedrouter.simulation.year import create_year

# Size -> (firm count, scale of the first logs). The logs of a year take 0.3, 0.7, 5, 5, 23 and 460 GB.
SIZES = {
    "tiny": (24, 0.01),
    "small": (60, 0.01),
    "medium": (60, 0.08),
    "hundredth": (400, 0.01),
    "twentieth": (400, 0.05),
    "full": (400, 1.0),
}
PERIOD_DAYS = 21
BASELINES = ("own", "pooled", "bandit")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=["default"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="1 to 99 are for tuning")
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--baselines", nargs="*", choices=BASELINES, help="also score these; all if none is named")
    parser.add_argument("--no-blend", action="store_true")
    parser.add_argument("--released-blend", action="store_true", help="apply blends as release 0.3.4 did")
    parser.add_argument("--exploration-rate", type=float, default=DEFAULT_EXPLORATION_RATE)
    parser.add_argument("--expired-rounds", type=int)
    parser.add_argument("--round-days", type=float, default=PERIOD_DAYS, help="scales the graded rows of each round")
    parser.add_argument("--old-firm-share", type=float, default=0.0, help="share of firms that act as in release 0.2.1")
    parser.add_argument("--workers", type=int)
    parser.add_argument("--output", type=Path, help="append one JSON line per year to this file")
    options = parser.parse_args()
    options.baselines = () if options.baselines is None else options.baselines or BASELINES
    return options


def simulate_years(world: World, options: argparse.Namespace, executor: Executor) -> Iterator[tuple[Run, list[dict]]]:
    """Yield each event's results by round. The events that start in CHANGE_PERIOD share the rounds before it."""

    def simulate_year(event: Event, directory: Path, round_count: int, baselines: RefittedBaselines):
        event = replace(event, graded_share=event.graded_share * options.round_days / PERIOD_DAYS)
        settings = not options.no_blend, options.exploration_rate, options.expired_rounds, options.old_firm_share
        run = Run(create_year(world, event, CHANGE_PERIOD), directory, round_count, *settings, options.released_blend)
        return run, list(simulate_rounds(run, executor, baselines.score_round))

    with tempfile.TemporaryDirectory() as shared_directory:
        shared_rounds, shared_baselines = [], RefittedBaselines(options.baselines)
        for event in map(EVENTS.get, options.events):
            with tempfile.TemporaryDirectory() as directory:
                first_rounds, baselines = [], RefittedBaselines(options.baselines)
                if all(getattr(event, name) == getattr(Event(), name) for name in WHOLE_YEAR_FIELDS):
                    if not shared_rounds:
                        round_count = min(CHANGE_PERIOD - 1, options.rounds)
                        _, shared_rounds = simulate_year(Event(), Path(shared_directory), round_count, shared_baselines)
                    shutil.copytree(shared_directory, directory, copy_function=copy_file, dirs_exist_ok=True)
                    first_rounds, baselines = shared_rounds, copy.deepcopy(shared_baselines)
                run, later_rounds = simulate_year(event, Path(directory), options.rounds, baselines)
            yield run, first_rounds + later_rounds


def copy_file(source: str, destination: str) -> None:
    """Log files never change, so they are linked."""
    (os.link if source.endswith(".parquet") else shutil.copy2)(source, destination)


def compute_series(run: Run, rounds: list[dict], executor: Executor, baselines: list[str]) -> dict[str, list[float]]:
    rows = [summarize_round(run.year, results) for results in rounds]
    series = {name: [row[name] for row in rows] for name in rows[0]}
    if "bandit" in baselines:
        regrets, setting = score_bandit(run, executor)
        series |= {"bandit": (1000 * regrets).tolist(), "bandit_setting": list(setting)}
    return series


def main() -> None:
    options = parse_arguments()
    with create_worker_pool(options.workers) as executor:
        for family, seed in itertools.product(options.families, options.seeds):
            world, series_by_event = create_world(family, seed, *SIZES[options.size]), {}
            for event, (run, rounds) in zip(options.events, simulate_years(world, options, executor), strict=True):
                series = series_by_event[event] = compute_series(run, rounds, executor, options.baselines)
                figures = compute_figures(run.year.event, series, series_by_event.get("unchanged"))
                case = {"event": event, "family": family, "size": options.size, "seed": seed}
                print(*case.values(), *(f"{name}={value:.2f}" for name, value in figures.items()))
                for name, values in series.items():
                    print(f"  {name:24}", *(f"{value:5.1f}" for value in values), flush=True)
                if options.output:
                    with options.output.open("a") as output:
                        print(json.dumps(case | {"figures": figures, "series": series}), file=output)


if __name__ == "__main__":
    main()
