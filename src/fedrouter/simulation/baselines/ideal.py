"""Baselines that read ground truth instead of logs. `firm_queries` has the test queries of each firm."""

from collections.abc import Sequence

import numpy as np

from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import Score, choose_models, concatenate_scores, score_choices
from fedrouter.simulation.world import Queries


def score_oracle(firm_queries: Sequence[Queries]) -> Score:
    """Score the best model for each query. Its regret is 0; its frontier bounds every router's."""
    return concatenate_scores(
        score_choices(choose_models(queries.quality[:, :POOL_SIZE], queries.cost[:, :POOL_SIZE]), queries)
        for queries in firm_queries
    )


def score_best_single_model(firm_queries: Sequence[Queries]) -> Score:
    """Score the one model that is best for the whole cooperative at each cost weight."""
    sums = np.sum([[queries.quality.sum(axis=0), queries.cost.sum(axis=0)] for queries in firm_queries], axis=0)
    choices = choose_models(*sums[:, None, :POOL_SIZE])
    return concatenate_scores(
        score_choices(choices.repeat(len(queries.topics), axis=1), queries) for queries in firm_queries
    )
