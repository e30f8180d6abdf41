"""The first table's regret and build time with 14, 100 and 300 models in families, on vectors and on legal text.

python -m benchmarks.policy.large_pools --cache-directory DIR --seeds reported

Regret counts from the best model of the same pool for each query. `Utility` compares pools of different sizes.
"""

import argparse
import itertools
import time
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from benchmarks.policy import cache
from benchmarks.policy.cases import parse_seeds
from benchmarks.policy.legal_cache import LegalCase
from benchmarks.policy.results import format_table
from benchmarks.policy.run import add_list_option, add_settings_option, parse_settings
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation import scoring
from fedrouter.simulation.legal import LegalWorld, attach_embeddings
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import World, create_world

TUNING_SEEDS, REPORTED_SEEDS = (1, 2), (301, 302, 303)
INPUTS = ("vectors", "legal", "formulaic")
_QUERY_COUNT = 250
# A choice rests on thin evidence if at most this many firms have tried the model.
_MAX_THIN_FIRM_COUNT = 2


@dataclass(frozen=True)
class PoolCase:
    """Firms have 1,000 to 100,000 vectors, or 1,000 to 7,000 texts."""

    input_name: str
    model_count: int
    seed: int
    firm_count: int
    cache_directory: Path

    @property
    def world(self) -> World:
        return create_world("default", self.seed, self.firm_count, 0.05, model_count=self.model_count)

    @property
    def legal_case(self) -> LegalCase:
        options = {"is_formulaic": True, "interaction_std": 0} if self.input_name == "formulaic" else {}
        world = LegalWorld(self.seed, self.firm_count, 1000, 7000, model_count=self.model_count, **options)
        return LegalCase(world, self.cache_directory / f"{self.model_count}-models")

    def load_summaries(self, executor: Executor | None = None) -> list:
        """`executor` is needed to fill the cache."""
        if self.input_name == "vectors":
            name = f"{self.model_count}-models/vectors.{self.seed}.{self.firm_count}"
            return cache.load_summaries(self.cache_directory / name, self.world, executor)
        if executor:
            self.legal_case.fill_cache(executor)
        return self.legal_case.load_summaries("current")

    def load_queries(self) -> list:
        """Return each firm's test queries, with their lengths or None."""
        if self.input_name == "vectors":
            return [(self.world.sample_queries(index, _QUERY_COUNT), None) for index in range(self.firm_count)]
        case = self.legal_case
        pairs = zip(case.queries, case.load_embeddings("current"), strict=True)
        return [(attach_embeddings(queries, embeddings), queries.input_tokens) for queries, embeddings in pairs]


def score_table(table: RoutingTable, queries_by_firm: list) -> dict:
    scores, thin_shares = [], []
    is_thin = table.data.arrays.firm_counts[-1] <= _MAX_THIN_FIRM_COUNT
    for queries, lengths in queries_by_firm:
        batches = (
            table.route_batch(queries.embeddings, w, input_tokens=lengths, max_quality_loss=1)
            for w in scoring.FRONTIER_COST_WEIGHTS
        )
        choices = np.stack([scoring.get_model_indices(batch.models, table.models) for batch in batches])
        scores.append(scoring.score_choices(choices, queries, len(table.models)))
        thin_shares.append(is_thin[choices].mean())
    score, weights = scoring.concatenate_scores(scores), np.array(scoring.FRONTIER_COST_WEIGHTS)
    utilities = (score.quality - weights * score.cost)[:, np.isin(weights, scoring.COST_WEIGHTS)]
    return {
        "Regret": 1000 * score.mean_regret,
        "Worst firm": 1000 * score.firm_regrets.max(),
        "Utility": 1000 * utilities.mean(),
        "Thin choices, %": 100 * np.mean(thin_shares),
    }


def measure_case(case: PoolCase, has_families: bool, settings: PolicySettings) -> dict:
    summaries, models = case.load_summaries(), case.world.catalog.list_specs(has_families)[:-1]
    start_time = time.process_time()
    data = build_table_data(summaries, models, None, version=1, settings=settings).data
    sizes = {"CPU seconds": time.process_time() - start_time, "Table, MB": len(data.to_bytes()) / 1e6}
    return score_table(RoutingTable(data), case.load_queries()) | sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True, help="about 1 GB per pool and seed of text")
    parser.add_argument("--seeds", default="tuning", help="tuning, reported, or comma-separated integers")
    parser.add_argument("--model-counts", type=int, nargs="+", default=[14, 100, 300])
    parser.add_argument("--firm-count", type=int, default=400)
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    add_list_option(parser, "--inputs", list(INPUTS), list(INPUTS))
    add_settings_option(parser)
    arguments, futures = parser.parse_args(), {}
    seeds, settings = parse_seeds(arguments.seeds, TUNING_SEEDS, REPORTED_SEEDS), parse_settings(arguments.set)
    with create_worker_pool(arguments.workers) as executor:
        for name, model_count in itertools.product(arguments.inputs, arguments.model_counts):
            first_case = PoolCase(name, model_count, 0, arguments.firm_count, arguments.cache_directory)
            cases = [replace(first_case, seed=seed) for seed in seeds]
            for case in cases:
                case.load_summaries(executor)
            for has_families in (False, True):
                key = name, model_count, "stated" if has_families else "not stated"
                futures[key] = [executor.submit(measure_case, case, has_families, settings) for case in cases]
        rows = []
        for key, entries in futures.items():
            results = [future.result() for future in entries]
            means = {name: f"{np.mean([result[name] for result in results]):.1f}" for name in results[0]}
            regrets = ", ".join(f"{result['Regret']:.1f}" for result in results)
            rows.append(dict(zip(("Input", "Models", "Families"), key, strict=True)) | means | {"Each seed": regrets})
    print(format_table(rows))


if __name__ == "__main__":
    main()
