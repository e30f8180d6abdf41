"""Routers fitted to raw legal logs. They know the true costs, and take the best estimator in hindsight."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.evaluation.local_router import MAX_LOCAL_CLUSTER_COUNT, MIN_ROWS_PER_CLUSTER, LogStatistics
from fedrouter.client.log_source import LogBatch
from fedrouter.numerics.clustering import fit_clusters
from fedrouter.simulation.baselines.rows import CenterIndex
from fedrouter.simulation.scoring import Floats, Score, choose_models, concatenate_scores, score_choices
from fedrouter.simulation.world import Queries

# The number of rows to which the clusters of `score_ridge` are fitted.
SAMPLE_SIZE = 50_000


def score_best_estimates(candidates: Iterable[Floats], models: NDArray[np.intp], queries: Sequence[Queries]) -> Score:
    """Score the best of the `candidates` [n, len(models)] for the qualities of all firms' equally many `queries`."""
    costs = np.concatenate([entry.cost[:, models] for entry in queries])
    choices = (np.split(models[choose_models(quality, costs)], len(queries), axis=1) for quality in candidates)
    scores = (concatenate_scores(map(score_choices, parts, queries)) for parts in choices)
    return min(scores, key=lambda score: score.mean_regret)


def score_ridge(
    batches: Iterable[LogBatch], sample: NDArray[np.float32], models: NDArray[np.intp], queries: Sequence[Queries],
    max_cluster_count: int = MAX_LOCAL_CLUSTER_COUNT,
) -> Score:  # fmt: skip
    """Score cluster means and ridge regression on `batches`, which have `models` and the embeddings `sample`."""
    centers = fit_clusters(sample, int(np.clip(len(sample) // MIN_ROWS_PER_CLUSTER, 1, max_cluster_count))).centers
    statistics = LogStatistics(batches, models, centers, CenterIndex(centers).assign_clusters)
    candidates = statistics.predict_candidates(np.concatenate([entry.embeddings for entry in queries]))[0]
    return score_best_estimates(candidates, models, queries)
