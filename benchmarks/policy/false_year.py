"""A year in which two of 100 firms falsify one model in every upload. Prints the others' regret by round.

python -m benchmarks.policy.false_year --seeds 301

Regrets are in thousandths, with blend and exploration. Four firms have the model in their first logs, and the two
largest of them are the false ones. The model has the second largest share of the oracle's traffic.
"""

import argparse
import itertools
import tempfile
from collections.abc import Iterator
from concurrent.futures import Executor
from pathlib import Path

import numpy as np
import pyarrow as pa

import fedrouter
from benchmarks.policy.false_uploads import WITHHOLDING, Falsehood, falsify_summary
from benchmarks.year.loop import Run, compute_regrets, run_period, summarize_firm, write_period
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import Year, create_year

# Name -> the first round with false uploads, and what they state.
SCENARIOS = {
    "true": (1, Falsehood()),
    "withheld": (1, WITHHOLDING),
    "higher": (1, Falsehood(0.15, cost_factor=0.5)),
    "lower": (1, Falsehood(-0.15, cost_factor=3)),
    "by-topic": (1, Falsehood(topic_shift=0.15)),
    "offsets": (1, Falsehood(quality_offset=-0.7, cost_offset=0.7)),
    "sudden": (4, Falsehood(-1.0, count_factor=1000, quality_offset=8, cost_offset=-8)),
}
_FIRM_COUNT, _SOURCE_COUNT, _FALSE_COUNT = 100, 4, 2


def select_model(year: Year) -> int:
    regrets = [compute_regrets(year, firm, 0, year.sample_test_requests(firm, 0, 100)) for firm in range(_FIRM_COUNT)]
    return int(np.bincount(np.concatenate(regrets).argmin(axis=1)).argsort()[-2])


def write_limited_log(run: Run, model: int, sources: list[int], firm_index: int) -> None:
    rows = pa.table(run.year.create_first_log(firm_index))
    rows = rows.filter((rows["model"].to_numpy() != run.year.world.models[model]) | (firm_index in sources))
    write_period(run, firm_index, 0, dict(zip(rows.column_names, rows.columns, strict=True)))


def simulate_false_year(run: Run, first_round: int, falsehood: Falsehood, executor: Executor) -> Iterator[tuple]:
    """Yield, for each round, the other firms' regret and whether the model is provisional."""
    world, model, table = run.year.world, select_model(run.year), None
    sources = [index for index, firm in enumerate(world.firms) if model in firm.tried_models][:_SOURCE_COUNT]
    false_firms = sorted(sources, key=world.row_counts.__getitem__)[-_FALSE_COUNT:]
    run.map_firms(write_limited_log, executor, model, sources)
    for round_number in range(1, run.round_count + 1):
        summaries = run.map_firms(summarize_firm, executor, round_number)
        for index in false_firms * (round_number >= first_round):
            summaries[index] = falsify_summary(summaries[index], model, falsehood)
        table = fedrouter.build_table(summaries, run.year.get_pool(round_number), table)
        table.save(run.get_table_path(round_number))
        regrets = [firm["regret"].mean() for firm in run.map_firms(run_period, executor, round_number)]
        yield 1000 * np.delete(regrets, false_firms).mean(), world.models[model] in table.header.provisional_models


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--scale", type=float, default=0.01, help="of the first logs; 1 is 20,000 to 2 million rows")
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with create_worker_pool(options.workers) as executor:
        for seed, name in itertools.product(options.seeds, options.scenarios):
            year = create_year(create_world("default", seed, _FIRM_COUNT, options.scale), EVENTS["unchanged"])
            with tempfile.TemporaryDirectory() as directory:
                run = Run(year, Path(directory), options.rounds)
                regrets, is_provisional = np.transpose(list(simulate_false_year(run, *SCENARIOS[name], executor)))
            print(f"seed={seed} {name:9} mean={regrets.mean():.2f} provisional_rounds={is_provisional.sum():.0f}")
            print(*(f"{regret:5.1f}" for regret in regrets), flush=True)


if __name__ == "__main__":
    main()
