"""The strongest router that a firm can fit to its own log: k-means, ridge regression or a blend of the two."""

from concurrent.futures import Executor

import numpy as np

from fedrouter.client.evaluation.local_router import LogStatistics
from fedrouter.simulation.baselines.rows import CenterIndex, fit_local_clusters, read_rows
from fedrouter.simulation.scoring import (
    COST_WEIGHTS,
    TEST_QUERY_COUNT,
    Floats,
    Score,
    choose_models,
    compute_total_utility,
    concatenate_scores,
    score_choices,
)
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World

_MIN_MODEL_ROW_COUNT = 10


def score_local_router(world: World, firm_index: int) -> Score:
    """Fit every candidate estimator of quality and of cost in one pass over the log, and score the best pair."""
    centers, tried_models = fit_local_clusters(world, firm_index).centers, world.firms[firm_index].tried_models
    statistics = LogStatistics(
        read_rows(world, firm_index), tried_models, centers, CenterIndex(centers).assign_clusters
    )
    queries = world.sample_queries(firm_index, TEST_QUERY_COUNT)
    qualities, costs = statistics.predict_candidates(queries.embeddings)
    row_counts = statistics.counts.sum(axis=0)
    columns = np.flatnonzero(row_counts >= min(_MIN_MODEL_ROW_COUNT, row_counts.max()))
    models = statistics.models[columns]
    true_quality, true_cost = queries.quality[:, models], queries.cost[:, models]
    utilities = true_quality - np.multiply.outer(COST_WEIGHTS, true_cost)

    def compute_utility(quality: Floats, cost: Floats) -> float:
        return compute_total_utility(choose_models(quality, cost, COST_WEIGHTS), utilities)

    cost = max((entry[:, columns] for entry in costs), key=lambda entry: compute_utility(true_quality, entry))
    quality = max((entry[:, columns] for entry in qualities), key=lambda entry: compute_utility(entry, cost))
    return score_choices(models[choose_models(quality, cost)], queries)


def score_local_routers(world: World, executor: Executor | None = None) -> Score:
    return concatenate_scores(map_firms(score_local_router, world, executor))
