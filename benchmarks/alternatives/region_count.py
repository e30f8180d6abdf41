"""Regret against time per decision, by region count. See journal/routing-batch-and-start.md.

python -m benchmarks.alternatives.region_count --cache-directory DIR

`benchmarks.policy.run --fill-cache summaries` fills the cache. Only tuning seeds are used.
"""

import argparse
import time
from dataclasses import replace
from pathlib import Path

from benchmarks.policy.cases import TUNING_SEEDS, Case
from benchmarks.policy.context import Context
from benchmarks.routing.traffic import sample_embeddings
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.workers import create_worker_pool

CASES = [Case(family, "twentieth", TUNING_SEEDS[0]) for family in ("default", "rare-topics")]
DESIGNS = {
    "At most 128": {"max_region_count": 128},
    "At most 256": {"max_region_count": 256},
    "At most 512": {"max_region_count": 512},
    "At most 1,024 (default)": {},
    "At most 2,048": {"max_region_count": 2048},
    "At most 2,048, not merged": {"max_region_count": 2048, "merge_distance": 0.0},
}
_SCORED_FIRM_STEP = 4
_BATCH_SIZE = 256
_BATCH_COUNT = 400


def build_design(cache_directory: Path, case: Case, changes: dict) -> tuple[RoutingTable, float]:
    """Return the table, and its mean regret on every fourth firm."""
    context = Context(case, cache_directory, None, replace(DEFAULT_SETTINGS, **changes))
    table = context.first_round.table
    return table, context.score_table(table, range(0, context.world.firm_count, _SCORED_FIRM_STEP)).mean_regret


def time_tables(tables: list[RoutingTable], case: Case) -> list[float]:
    """Return microseconds per decision in the fastest batch. The tables alternate, so noise affects all alike."""
    embeddings = sample_embeddings(case.create_world(), _BATCH_COUNT * _BATCH_SIZE)
    min_seconds = [float("inf")] * len(tables)
    for batch in embeddings.reshape(_BATCH_COUNT, _BATCH_SIZE, -1):
        for index, table in enumerate(tables):
            table.route_batch(batch)  # Reloads the table that the others evicted from the CPU's cache.
            start_time = time.perf_counter()
            table.route_batch(batch)
            min_seconds[index] = min(min_seconds[index], time.perf_counter() - start_time)
    return [1e6 * seconds / _BATCH_SIZE for seconds in min_seconds]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    cache_directory = parser.parse_args().cache_directory
    print(f"| World | Design | Regions | Features | Regret x 1,000 | Microseconds |\n{'|---' * 6}|")
    for case in CASES:
        with create_worker_pool(None) as executor:
            futures = [executor.submit(build_design, cache_directory, case, changes) for changes in DESIGNS.values()]
            tables, regrets = zip(*(future.result() for future in futures), strict=True)
        for name, table, regret, duration_us in zip(DESIGNS, tables, regrets, time_tables(tables, case), strict=True):
            shape = f"{table.region_count} | {len(table.data.arrays.feature_vectors)}"
            print(f"| {case.family} | {name} | {shape} | {1000 * regret:.2f} | {duration_us:.2f} |", flush=True)


if __name__ == "__main__":
    main()
