"""The centralized baseline: cluster means and ridge regression on the raw logs of all firms together."""

import numpy as np

from fedrouter.client.evaluation.local_router import LogStatistics
from fedrouter.numerics.clustering import fit_clusters
from fedrouter.simulation import scoring
from fedrouter.simulation.baselines.rows import CenterIndex, read_rows, sample_embeddings
from fedrouter.simulation.world import World

CLUSTER_COUNT = 512
_SAMPLE_SIZE, _TUNING_QUERY_COUNT = 50_000, 20_000


def score_pooled_ridge(world: World) -> scoring.Score:
    """Score the estimators of quality and of cost that do best on a sample of the test queries, given their truth."""
    firms = range(world.firm_count)
    sample = np.concatenate([sample_embeddings(world, index, _SAMPLE_SIZE // len(firms)) for index in firms])
    centers = fit_clusters(sample, CLUSTER_COUNT).centers
    models = np.unique(np.concatenate([firm.tried_models for firm in world.firms]))
    batches = (batch for index in firms for batch in read_rows(world, index))
    statistics = LogStatistics(batches, models, centers, CenterIndex(centers).assign_clusters)
    queries = [world.sample_queries(index, scoring.TEST_QUERY_COUNT) for index in firms]
    embeddings, true_quality, true_cost = (
        np.concatenate([getattr(entry, name) for entry in queries]) for name in ("embeddings", "quality", "cost")
    )
    rows = slice(None, None, 1 + len(embeddings) // _TUNING_QUERY_COUNT)
    utilities = true_quality[rows, models] - np.multiply.outer(scoring.COST_WEIGHTS, true_cost[rows, models])

    def compute_utility(quality: np.ndarray, cost: np.ndarray) -> float:
        return scoring.compute_total_utility(scoring.choose_models(quality, cost, scoring.COST_WEIGHTS), utilities)

    qualities, costs = statistics.predict_candidates(embeddings)
    cost = max(costs, key=lambda entry: compute_utility(true_quality[rows, models], entry[rows]))
    quality = max(qualities, key=lambda entry: compute_utility(entry[rows], cost[rows]))
    choices = np.split(models[scoring.choose_models(quality, cost)], len(firms), axis=1)
    return scoring.concatenate_scores(map(scoring.score_choices, choices, queries))
