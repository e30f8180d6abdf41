"""RouterBench in one process: the shared table, with the ledger and all floors on, against the baselines.

python -m benchmarks.policy.routerbench routerbench.npz --seeds reported --baselines
"""

from collections import defaultdict

import numpy as np

from benchmarks.policy import routerbench_protocol as protocol
from benchmarks.policy.few_sources import compute_coverages
from benchmarks.policy.routerbench_protocol import COST_WEIGHTS, DataSet, FirmLog, compute_score
from benchmarks.policy.run import add_settings_option, parse_settings
from fedrouter.client.evaluation.shrinkage import sum_cells
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.numerics.clustering import assign_clusters, fit_clusters
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.baselines.pooled import estimate_pooled_means
from fedrouter.simulation.scoring import choose_models, get_model_indices

# The paper's cluster counts.
_LOCAL_ROUTER_CLUSTER_COUNT, _FIRM_CLUSTER_COUNT, _PAPER_REGION_COUNT = 8, 15, 20
_OTHER_REGION_COUNTS = (5, 10, 40, 80)
_NEIGHBOR_COUNTS = (20, 50, 100, 200, 400)


def build_shared_table(data: DataSet, logs: list[FirmLog], settings: PolicySettings, tasks=()) -> RoutingTable:
    space = EmbeddingSpace(dimension=data.embeddings.shape[1])
    summaries = [
        summarize_with_ledger(
            Ledger(), log, firm_id=f"firm-{index}", models=data.models, embedding_space=space, tasks=tasks
        )
        for index, log in enumerate(logs)
    ]
    return RoutingTable(build_table_data(summaries, data.models, None, version=1, settings=settings, tasks=tasks).data)


def score_shared_table(
    data: DataSet, logs: list[FirmLog], test_rows: np.ndarray, settings: PolicySettings, has_tasks: bool = False
) -> float:
    """With `has_tasks`, the name of each query's data set is its task tag."""
    table = build_shared_table(data, logs, settings, np.unique(data.tasks).tolist() if has_tasks else ())
    embeddings, tasks = data.embeddings[test_rows], data.tasks[test_rows].tolist() if has_tasks else None
    batches = (table.route_batch(embeddings, weight, task=tasks) for weight in COST_WEIGHTS)
    return compute_score(data, test_rows, np.stack([get_model_indices(batch.models, data.models) for batch in batches]))


def score_cluster_means(data: DataSet, logs: list[FirmLog], test_rows: np.ndarray, centers: np.ndarray) -> float:
    shape = len(centers), len(data.models)
    sums = sum(
        sum_cells(assign_clusters(batch.embeddings, centers), batch.model_indices, (batch.quality, batch.cost), shape)
        for batch in map(FirmLog.get_batch, logs)
    )
    quality, cost = estimate_pooled_means(*sums)
    choices = choose_models(quality, cost, COST_WEIGHTS)
    return compute_score(data, test_rows, choices[:, assign_clusters(data.embeddings[test_rows], centers)])


def score_full_information(data: DataSet, logs: list[FirmLog], test_rows: np.ndarray) -> float:
    """Score nearest neighbors that see every model on every training query, at the best neighbor count."""
    training_rows = np.concatenate([log.rows for log in logs])
    training_embeddings, neighbors = data.embeddings[training_rows], []
    for rows in np.array_split(test_rows, 16):
        distances = -data.embeddings[rows] @ training_embeddings.T
        nearest = np.argpartition(distances, max(_NEIGHBOR_COUNTS), axis=1)[:, : max(_NEIGHBOR_COUNTS)]
        order = np.take_along_axis(distances, nearest, axis=1).argsort(axis=1)
        neighbors.append(training_rows[np.take_along_axis(nearest, order, axis=1)])
    scores = []
    for count in _NEIGHBOR_COUNTS:
        rows = np.concatenate(neighbors)[:, :count]
        choices = choose_models(data.quality[rows].mean(axis=1), data.cost[rows].mean(axis=1), COST_WEIGHTS)
        scores.append(compute_score(data, test_rows, choices))
    return max(scores)


def score_baselines(data: DataSet, logs: list[FirmLog], test_rows: np.ndarray) -> dict[str, float]:
    def fit_log(log: FirmLog, cluster_count: int):
        return fit_clusters(data.embeddings[log.rows], cluster_count, iteration_count=30)

    local_scores = [
        score_cluster_means(data, [log], test_rows, fit_log(log, _LOCAL_ROUTER_CLUSTER_COUNT).centers) for log in logs
    ]
    fits = [fit_log(log, _FIRM_CLUSTER_COUNT) for log in logs]
    centroids = np.concatenate([fit.centers for fit in fits])
    sizes = np.concatenate([np.bincount(fit.labels) for fit in fits])
    published_scores = {
        f"Published method, K = {count}": score_cluster_means(
            data, logs, test_rows, fit_clusters(centroids, count, sizes, iteration_count=30).centers
        )
        for count in sorted((_PAPER_REGION_COUNT, *_OTHER_REGION_COUNTS))
    }
    return {
        "The paper's local routers": float(np.mean(local_scores)),
        "Mixing single models": compute_score(data, test_rows, np.arange(len(data.models))[:, None]),
        **published_scores,
        "Centralized nearest neighbors, every model on every query": score_full_information(data, logs, test_rows),
    }


def main() -> None:
    parser = protocol.create_parser(__doc__)
    parser.add_argument("--baselines", action="store_true", help="also score the baselines")
    parser.add_argument("--coverage", action="store_true", help="also report how often the intervals hold the truth")
    parser.add_argument("--tasks", action="store_true", help="also score the data sets' names as task tags")
    parser.add_argument("--max-rows", type=int, help="keep only this many rows of each firm's log")
    add_settings_option(parser)
    arguments = parser.parse_args()
    data, scores_by_router = protocol.load_data_set(arguments.data_path), defaultdict(list)
    for seed in arguments.seeds:
        logs, test_rows = protocol.split_firms(data, seed)
        logs = [FirmLog(data, log.rows[: arguments.max_rows], log.model_indices[: arguments.max_rows]) for log in logs]
        split = data, logs, test_rows
        scores = score_baselines(*split) if arguments.baselines else {}
        scores["Shared table"] = score_shared_table(*split, parse_settings(arguments.set))
        if arguments.tasks:
            scores["With task tags"] = score_shared_table(*split, parse_settings(arguments.set), has_tasks=True)
        if arguments.coverage:
            table = build_shared_table(data, logs, parse_settings(arguments.set))
            scores |= compute_coverages(table.data, data.embeddings[test_rows], data.quality[test_rows])
        for name, score in scores.items():
            scores_by_router[name].append(score)
    print(protocol.format_scores(scores_by_router))
    print(f"\nTarget for the shared table: at least {protocol.TARGET_SCORE}")


if __name__ == "__main__":
    main()
