"""The first table's regret on generated legal text, with the release ledger, the name filter and all defaults.

python -m benchmarks.policy.legal_text --cache-directory DIR --seeds reported [--release-python OTHER/.venv/bin/python]

A smaller federation consists of the first firms of the largest. The baselines know the true costs, and each takes the
estimator of quality that does best on the test queries.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Executor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from scipy.special import expit, logit

from benchmarks.policy.cases import parse_seeds
from benchmarks.policy.legal_cache import LegalCase
from benchmarks.policy.pooled_ridge import CLUSTER_COUNT
from benchmarks.policy.results import format_table
from benchmarks.policy.run import add_settings_option, parse_settings
from fedrouter.client.evaluation.local_router import MAX_LOCAL_CLUSTER_COUNT
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation import scoring
from fedrouter.simulation.legal import LegalQueries, LegalWorld, attach_embeddings, score_legal_table
from fedrouter.simulation.legal.baselines import SAMPLE_SIZE, score_best_estimates, score_ridge
from fedrouter.simulation.legal.vocabulary import TASKS
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.workers import create_worker_pool

TUNING_SEEDS, REPORTED_SEEDS = (1, 2), (301, 302, 303)


def score_table(table: RoutingTable, queries: list[LegalQueries], embeddings: list[np.ndarray]) -> scoring.Score:
    """If the table lists tasks, each request states its own."""
    score_firm = partial(score_legal_table, table, has_tasks=bool(table.header.tasks))
    return scoring.concatenate_scores(map(score_firm, queries, embeddings))


def score_builder(case: LegalCase, variant: str, settings: PolicySettings, firm_count: int, tasks=()) -> scoring.Score:
    summaries, models = case.load_summaries(variant)[:firm_count], case.world.model_specs
    table = RoutingTable(build_table_data(summaries, models, None, version=1, settings=settings, tasks=tasks).data)
    return score_table(table, case.queries[:firm_count], case.load_embeddings(variant))


def score_release(case: LegalCase, firm_count: int) -> scoring.Score:
    table = RoutingTable.from_bytes(case.get_release_table_path(firm_count).read_bytes())
    return score_table(table, case.queries[:firm_count], case.load_embeddings("release"))


def score_logs(case: LegalCase, firm_indices: range, embeddings: list[np.ndarray], queries: list[LegalQueries]):
    """Score cluster means and ridge regression on the raw rows of `firm_indices`."""
    sample = np.concatenate(
        [case.load_rows(index).embeddings[: SAMPLE_SIZE // len(firm_indices)].copy() for index in firm_indices]
    )
    max_count = CLUSTER_COUNT if len(firm_indices) > 1 else MAX_LOCAL_CLUSTER_COUNT
    models = np.unique(np.concatenate([case.load_rows(index).model_indices for index in firm_indices]))
    truths = list(map(attach_embeddings, queries, embeddings))
    return score_ridge(map(case.load_rows, firm_indices), sample, models, truths, max_count)


def score_pooled_ridge(case: LegalCase, firm_count: int) -> scoring.Score:
    return score_logs(case, range(firm_count), case.load_embeddings("current")[:firm_count], case.queries[:firm_count])


def score_own_routers(case: LegalCase) -> scoring.Score:
    return scoring.concatenate_scores(
        score_logs(case, range(index, index + 1), [embeddings], [case.queries[index]])
        for index, embeddings in enumerate(case.load_embeddings("current"))
    )


def score_linear_limit(case: LegalCase) -> scoring.Score:
    """Score a linear fit to every model's true logit on the test queries themselves: what the embedding shows."""
    points = np.pad(np.concatenate(case.load_embeddings("current")).astype(float), ((0, 0), (0, 1)), constant_values=1)
    logits = logit(np.concatenate([entry.quality[:, :POOL_SIZE] for entry in case.queries]))
    quality = expit(points @ np.linalg.solve(points.T @ points, points.T @ logits))
    return score_best_estimates([quality], np.arange(POOL_SIZE), list(map(attach_embeddings, case.queries)))


def measure_case(
    case: LegalCase, arguments: argparse.Namespace, executor: Executor
) -> Iterator[tuple[str, int, float]]:
    """Yield a router, a firm count and 1,000 times the regret."""
    settings, firm_counts = parse_settings(arguments.set), arguments.firm_counts
    case.fill_cache(executor)
    routers = {}
    if arguments.release_python:
        case.fill_release_cache(arguments.release_python, firm_counts, executor)
        routers["Earlier release"] = partial(score_release, case)
        routers["Its summaries, this builder"] = partial(score_builder, case, "release", settings)
    routers["Without atoms"] = partial(score_builder, case, "current", replace(settings, max_atom_group_count=0))
    if arguments.baselines:
        without_term = replace(settings, max_linear_dimension=0, max_atom_group_count=0)
        routers["Without the linear term too"] = partial(score_builder, case, "current", without_term)
    routers["Shared table"] = partial(score_builder, case, "current", settings)
    routers["With task tags"] = partial(score_builder, case, "current", settings, tasks=TASKS)
    if arguments.baselines:
        routers["Pooled ridge"] = partial(score_pooled_ridge, case)
        own_routers, linear_limit = (executor.submit(score, case) for score in (score_own_routers, score_linear_limit))
    futures = {(name, count): executor.submit(score, count) for name, score in routers.items() for count in firm_counts}
    for (name, count), future in futures.items():
        yield name, count, 1000 * future.result().mean_regret
    for count in firm_counts if arguments.baselines else ():
        own_score = own_routers.result().select_firms(slice(count))
        yield "Own routers", count, 1000 * own_score.mean_regret
        yield "Linear fit to the truth", count, 1000 * linear_limit.result().firm_regrets[:count].mean()
        won_count = scoring.compare_scores(futures["Shared table", count].result(), own_score).won_count
        yield "Firms behind their own router", count, count - won_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True, help="about 1 GB per seed")
    parser.add_argument("--seeds", default="tuning", help="tuning, reported, or comma-separated integers")
    parser.add_argument("--firm-counts", type=int, nargs="+", default=[40, 150, 400])
    parser.add_argument("--rows", type=int, nargs=2, default=[1000, 7000], help="the range of the logs' sizes")
    parser.add_argument("--formulaic", action="store_true", help="few wordings, and qualities with additive logits")
    parser.add_argument("--release-python", type=Path, help="the interpreter of an installed earlier release")
    parser.add_argument("--baselines", action="store_true", help="also score the pooled ridge and the own routers")
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    add_settings_option(parser)
    arguments, values = parser.parse_args(), defaultdict(lambda: defaultdict(list))
    with create_worker_pool(arguments.workers) as executor:
        for seed in parse_seeds(arguments.seeds, TUNING_SEEDS, REPORTED_SEEDS):
            world = LegalWorld(seed, max(arguments.firm_counts), *arguments.rows)
            world = replace(world, is_formulaic=True, interaction_std=0.0) if arguments.formulaic else world
            case = LegalCase(world, arguments.cache_directory)
            for name, firm_count, value in measure_case(case, arguments, executor):
                values[name][f"{firm_count} firms"].append(value)
    print(
        format_table(
            [
                {"Router": name} | {key: _format_values(cell) for key, cell in row.items()}
                for name, row in values.items()
            ]
        )
    )


def _format_values(values: list[float]) -> str:
    return f"{np.mean(values):.1f} ({', '.join(f'{value:.1f}' for value in values)})"


if __name__ == "__main__":
    main()
