"""Baselines that are fitted again in each round to the logs that the clients read: one per firm, and one for all.

Both know the prompt lengths and the list prices, and their hyperparameters are chosen with the test requests' truth.
"""

from collections.abc import Iterator, Sequence
from concurrent.futures import Executor

import numpy as np
import pyarrow.parquet

from benchmarks.year.loop import TEST_REQUEST_COUNT, Run, compute_regrets
from fedrouter.client.evaluation.local_router import (
    MAX_LOCAL_CLUSTER_COUNT,
    MIN_ROWS_PER_CLUSTER,
    SAMPLE_ROWS_PER_CLUSTER,
    LogStatistics,
)
from fedrouter.client.log_source import LogBatch
from fedrouter.numerics.clustering import fit_clusters
from fedrouter.simulation.baselines.rows import CenterIndex
from fedrouter.simulation.scoring import get_model_indices

POOLED_CLUSTER_COUNT = 512
_MIN_MODEL_ROW_COUNT = 10


def read_batches(run: Run, paths: list) -> Iterator[LogBatch]:
    """Yield each file's rows, with costs at the prices at registration and without the cost of the input."""
    for path in paths:
        rows = pyarrow.parquet.read_table(path, use_threads=False)
        models = get_model_indices(rows["model"].to_pylist())
        cost = rows["cost"].to_numpy() / run.year.get_price_factors(int(path.stem))[models]
        if run.year.event.has_token_counts:
            cost = cost - rows["input_tokens"].to_numpy() * run.year.input_prices[models] / 1e6
        embeddings = np.array(rows["embedding"].combine_chunks().flatten()).reshape(len(rows), -1)
        yield LogBatch(embeddings, models, rows["quality"].to_numpy(), cost)


def fit_statistics(run: Run, firm_indices: Sequence[int], max_cluster_count: int) -> LogStatistics:
    paths = [path for index in firm_indices for path in sorted(run.get_log_path(index, 0).parent.glob("*.parquet"))]
    row_count = sum(pyarrow.parquet.read_metadata(path).num_rows for path in paths)
    cluster_count = int(np.clip(row_count // MIN_ROWS_PER_CLUSTER, 1, max_cluster_count))
    step, sample, models = max(row_count // (SAMPLE_ROWS_PER_CLUSTER * cluster_count), 1), [], set()
    for batch in read_batches(run, paths):
        sample.append(batch.embeddings[::step].copy())
        models.update(np.unique(batch.model_indices).tolist())
    centers = fit_clusters(np.concatenate(sample), cluster_count).centers
    assign_clusters = CenterIndex(centers).assign_clusters
    return LogStatistics(read_batches(run, paths), np.array(sorted(models)), centers, assign_clusters)


def score_router(run: Run, period: int, firm_indices: Sequence[int], max_cluster_count: int) -> np.ndarray:
    """Return the regrets [firm, request] of cluster means with ridge slopes, fitted to the logs of `firm_indices`."""
    year, statistics = run.year, fit_statistics(run, firm_indices, max_cluster_count)
    row_counts = statistics.counts.sum(axis=0)
    columns = np.flatnonzero(row_counts >= min(_MIN_MODEL_ROW_COUNT, row_counts.max()))
    models = statistics.models[columns]
    requests = {index: year.sample_test_requests(index, period, TEST_REQUEST_COUNT) for index in firm_indices}
    regrets = np.concatenate([compute_regrets(year, index, period, requests[index]) for index in requests])[:, models]
    embeddings, true_quality, input_cost = (
        np.concatenate([getattr(entry, name) for entry in requests.values()])
        for name in ("embeddings", "quality", "input_cost")
    )
    cost_weights = np.repeat([year.get_cost_weight(index) for index in firm_indices], TEST_REQUEST_COUNT)[:, None]
    known_cost, price_factors = input_cost[:, models] * year.event.has_token_counts, year.get_price_factors(period)

    def compute_choice_regrets(quality: np.ndarray, cost: np.ndarray) -> np.ndarray:
        choices = (quality - cost_weights * (known_cost + price_factors[models] * cost)).argmax(axis=1)
        return regrets[np.arange(len(regrets)), choices]

    qualities, costs = statistics.predict_candidates(embeddings)
    cost = min(
        (entry[:, columns] for entry in costs),
        key=lambda entry: compute_choice_regrets(true_quality[:, models], entry).sum(),
    )
    best_regrets = min((compute_choice_regrets(entry[:, columns], cost) for entry in qualities), key=np.sum)
    return best_regrets.reshape(len(firm_indices), -1)


def score_own_router(run: Run, period: int, firm_index: int) -> np.ndarray:
    return score_router(run, period, [firm_index], MAX_LOCAL_CLUSTER_COUNT)[0]


def score_baselines(run: Run, period: int, executor: Executor) -> dict:
    pooled = executor.submit(score_router, run, period, range(run.year.world.firm_count), POOLED_CLUSTER_COUNT)
    return {"own": np.stack(run.map_firms(score_own_router, executor, period)), "pooled": pooled.result()}
