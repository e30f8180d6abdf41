"""Baselines that read ground truth instead of logs."""

import numpy as np

from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import TEST_QUERY_COUNT, Score, choose_models, concatenate_scores, score_choices
from fedrouter.simulation.world import World


def score_oracle(world: World) -> Score:
    """Score the best model for each query. Its regret is 0; its frontier bounds every router's."""
    return concatenate_scores(
        score_choices(choose_models(queries.quality[:, :POOL_SIZE], queries.cost[:, :POOL_SIZE]), queries)
        for queries in (world.sample_queries(index, TEST_QUERY_COUNT) for index in range(world.firm_count))
    )


def score_best_single_model(world: World) -> Score:
    """Score the one model that is best for the whole cooperative at each cost weight."""
    quality_sums, cost_sums = np.zeros((2, 1, POOL_SIZE))
    for index in range(world.firm_count):
        queries = world.sample_queries(index, TEST_QUERY_COUNT)
        quality_sums += queries.quality[:, :POOL_SIZE].sum(axis=0)
        cost_sums += queries.cost[:, :POOL_SIZE].sum(axis=0)
    choices = choose_models(quality_sums, cost_sums).repeat(TEST_QUERY_COUNT, axis=1)
    return concatenate_scores(
        score_choices(choices, world.sample_queries(index, TEST_QUERY_COUNT)) for index in range(world.firm_count)
    )
