"""Simulate a year for each family, seed and event, and print each series by round.

Regrets are in thousandths. `regret` includes the blend and exploration, `greedy` leaves exploration out, and `shared`
also the blend. The event starts in round 4, so round 5 has the first table that can know of a silent change.
"""

import argparse
import itertools
import json
import tempfile
from pathlib import Path

from benchmarks.year.bandit import score_bandit
from benchmarks.year.loop import DEFAULT_EXPLORATION_RATE, Run, simulate_rounds
from benchmarks.year.refitted import score_baselines
from benchmarks.year.report import CHANGE_PERIOD, compute_figures, summarize_round
from fedrouter.client.settings import DEFAULT_EXPIRED_ROUND_COUNT
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year

# Size -> (firm count, scale of the first logs). The logs of a year take 0.3, 0.7, 5, 23 and 460 GB.
SIZES = {"tiny": (24, 0.01), "small": (60, 0.01), "medium": (60, 0.08), "twentieth": (400, 0.05), "full": (400, 1.0)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=["default"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="1 to 9 are for tuning, 201 and up reported")
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--baselines", action="store_true", help="also score own routers, pooled ridge and bandits")
    parser.add_argument("--no-blend", action="store_true")
    parser.add_argument("--exploration-rate", type=float, default=DEFAULT_EXPLORATION_RATE)
    parser.add_argument("--expired-rounds", type=int, default=DEFAULT_EXPIRED_ROUND_COUNT)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--output", type=Path, help="append one JSON line per year to this file")
    return parser.parse_args()


def measure_year(run: Run, executor, has_baselines: bool) -> dict[str, list[float]]:
    rounds = simulate_rounds(run, executor, score_baselines if has_baselines else None)
    rows = [summarize_round(run.year, results) for results in rounds]
    series = {name: [row[name] for row in rows] for name in rows[0]}
    if has_baselines:
        regrets, setting = score_bandit(run, executor)
        series |= {"bandit": (1000 * regrets).tolist(), "bandit_setting": list(setting)}
    return series


def main() -> None:
    options = parse_arguments()
    with create_worker_pool(options.workers) as executor:
        for family, seed in itertools.product(options.families, options.seeds):
            world, series_by_event = create_world(family, seed, *SIZES[options.size]), {}
            for event in options.events:
                year = create_year(world, EVENTS[event], CHANGE_PERIOD)
                with tempfile.TemporaryDirectory() as directory:
                    run = Run(
                        year,
                        Path(directory),
                        options.rounds,
                        not options.no_blend,
                        options.exploration_rate,
                        options.expired_rounds,
                    )
                    series = series_by_event[event] = measure_year(run, executor, options.baselines)
                figures = compute_figures(year.event, series, series_by_event.get("unchanged"))
                case = {"event": event, "family": family, "size": options.size, "seed": seed}
                print(*case.values(), *(f"{name}={value:.2f}" for name, value in figures.items()))
                for name, values in series.items():
                    print(f"  {name:24}", *(f"{value:5.1f}" for value in values), flush=True)
                if options.output:
                    with options.output.open("a") as output:
                        print(json.dumps(case | {"figures": figures, "series": series}), file=output)


if __name__ == "__main__":
    main()
