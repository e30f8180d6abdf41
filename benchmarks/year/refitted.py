"""Baselines that are fitted again in each round to the logs that the clients read: one per firm, and one for all.

Both know the prompt lengths and the list prices, and their hyperparameters are chosen with the test requests' truth.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from pathlib import Path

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
from fedrouter.simulation.models import MODEL_NAMES
from fedrouter.simulation.scoring import get_model_indices

POOLED_CLUSTER_COUNT = 512
_MIN_MODEL_ROW_COUNT = 10
# Limits the memory for the predictions of all candidates. With 400 firms, each has 150 of its test requests scored.
_MAX_SCORED_REQUEST_COUNT = 60_000


def read_batches(run: Run, paths: list) -> Iterator[LogBatch]:
    """Yield each file's rows, with costs at the prices at registration and without the cost of the input."""
    for path in paths:
        rows = pyarrow.parquet.ParquetFile(path).read(use_threads=False)
        models = get_model_indices(rows["model"].to_pylist())
        cost = rows["cost"].to_numpy() / run.year.get_price_factors(int(path.stem))[models]
        if run.year.event.has_token_counts:
            cost = cost - rows["input_tokens"].to_numpy() * run.year.input_prices[models] / 1e6
        embeddings = np.array(rows["embedding"].combine_chunks().flatten()).reshape(len(rows), -1)
        yield LogBatch(embeddings, models, rows["quality"].to_numpy(), cost)


def list_log_files(run: Run, firm_indices: Sequence[int]) -> list[Path]:
    return [path for index in firm_indices for path in sorted(run.get_log_path(index, 0).parent.glob("*.parquet"))]


def fit_statistics(run: Run, paths: list[Path], max_cluster_count: int, models: Iterable[int] = ()) -> LogStatistics:
    """The statistics cover `models` and the models in the files."""
    row_count = sum(pyarrow.parquet.read_metadata(path).num_rows for path in paths)
    cluster_count = int(np.clip(row_count // MIN_ROWS_PER_CLUSTER, 1, max_cluster_count))
    step, sample, models = max(row_count // (SAMPLE_ROWS_PER_CLUSTER * cluster_count), 1), [], set(models)
    for batch in read_batches(run, paths):
        sample.append(batch.embeddings[::step].copy())
        models.update(np.unique(batch.model_indices).tolist())
    centers = fit_clusters(np.concatenate(sample), cluster_count).centers
    assign_clusters = CenterIndex(centers).assign_clusters
    return LogStatistics(read_batches(run, paths), np.array(sorted(models)), centers, assign_clusters)


def score_router(run: Run, period: int, firm_indices: Sequence[int], statistics: LogStatistics) -> np.ndarray:
    """Return the regrets [firm, request] of cluster means with ridge slopes."""
    year, rows = run.year, slice(_MAX_SCORED_REQUEST_COUNT // len(firm_indices))
    row_counts = statistics.counts.sum(axis=0)
    columns = np.flatnonzero(row_counts >= min(_MIN_MODEL_ROW_COUNT, row_counts.max()))
    models = statistics.models[columns]
    parts = []
    for index in firm_indices:
        requests = year.sample_test_requests(index, period, TEST_REQUEST_COUNT)
        arrays = (
            compute_regrets(year, index, period, requests)[:, models],
            requests.embeddings,
            requests.quality,
            requests.input_cost,
            np.full((TEST_REQUEST_COUNT, 1), year.get_cost_weight(index)),
        )
        parts.append([array[rows] for array in arrays])
    regrets, embeddings, true_quality, input_cost, cost_weights = map(np.concatenate, zip(*parts, strict=True))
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
    statistics = fit_statistics(run, list_log_files(run, [firm_index]), MAX_LOCAL_CLUSTER_COUNT)
    return score_router(run, period, [firm_index], statistics)[0]


class RefittedBaselines:
    """Scores those of "own" and "pooled" that are in `names`, in the rounds of one year."""

    def __init__(self, names: Collection[str]) -> None:
        self._names, self._pooled_paths, self._pooled_statistics = names, set(), None

    def score_round(self, run: Run, period: int, executor: Executor) -> dict:
        results = {}
        if "own" in self._names:
            results["own"] = np.stack(run.map_firms(score_own_router, executor, period))
        if "pooled" in self._names:
            results["pooled"] = self._score_pooled_router(run, period)
        return results

    def _score_pooled_router(self, run: Run, period: int) -> np.ndarray:
        """The clusters are kept as long as no row was deleted and the distribution of queries is the same."""
        firm_indices = range(run.year.world.firm_count)
        paths = list_log_files(run, firm_indices)
        has_new_topics = run.year.event.new_topic_share and period > run.year.change_period
        if period == 1 or has_new_topics or self._pooled_paths - set(paths):
            self._pooled_statistics = fit_statistics(run, paths, POOLED_CLUSTER_COUNT, range(len(MODEL_NAMES)))
        else:
            self._pooled_statistics.add_batches(read_batches(run, sorted(set(paths) - self._pooled_paths)))
        self._pooled_paths = set(paths)
        return score_router(run, period, firm_indices, self._pooled_statistics)
