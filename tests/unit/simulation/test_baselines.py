import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedrouter.client.evaluation.shrinkage import estimate_prices, shrink_means
from fedrouter.numerics.clustering import assign_clusters
from fedrouter.simulation import baselines
from fedrouter.simulation.baselines.pooled import estimate_pooled_means
from fedrouter.simulation.baselines.rows import CenterIndex, fit_local_clusters, read_rows
from fedrouter.simulation.scoring import TEST_QUERY_COUNT, choose_models, score_choices
from fedrouter.simulation.world import create_world


def test_local_router_nearly_matches_the_oracle_over_the_models_that_the_firm_tried():
    world = create_world(seed=1, firm_count=1, dimension=64)
    queries, models = world.sample_queries(0, TEST_QUERY_COUNT), world.firms[0].tried_models
    quality, cost = queries.quality[:, models], queries.cost[:, models]
    limit = score_choices(models[choose_models(quality, cost)], queries).mean_regret
    constant_choices = choose_models(quality.mean(axis=0)[None], cost.mean(axis=0)[None]).repeat(TEST_QUERY_COUNT, 1)
    constant_regret = score_choices(models[constant_choices], queries).mean_regret
    assert limit < baselines.score_local_router(world, 0).mean_regret < limit + 0.5 * (constant_regret - limit)


def test_search_for_the_published_method_s_region_count_ends_at_a_minimum():
    world = create_world("graders", seed=1, firm_count=12, scale=0.01, dimension=32)
    published = baselines.score_published_method(world)
    regrets = published.regrets_by_region_count
    assert (
        baselines.score_oracle([world.sample_queries(index, TEST_QUERY_COUNT) for index in range(12)]).mean_regret == 0
    )
    assert 0 < published.score.mean_regret == regrets[published.region_count] == min(regrets.values())
    assert 2 * published.region_count in regrets


def test_best_single_model_is_the_same_for_every_query():
    world = create_world(seed=1, firm_count=1, dimension=8)
    queries = world.sample_queries(0, TEST_QUERY_COUNT)
    assert baselines.score_best_single_model([queries]).quality[0, 0] == pytest.approx(
        queries.quality[:, :14].mean(0).max()
    )


@pytest.mark.parametrize("family", ["default", "anisotropic"])
def test_int8_search_agrees_with_exact_search_except_for_near_ties(family):
    world = create_world(family, firm_count=1, scale=0.01)
    centers, embeddings = fit_local_clusters(world, 0).centers, world.sample_queries(0, 1000).embeddings
    distances = [
        ((embeddings - centers[labels]) ** 2).sum(axis=1)
        for labels in (CenterIndex(centers).assign_clusters(embeddings), assign_clusters(embeddings, centers))
    ]
    assert distances[0].mean() < 1.001 * distances[1].mean()


def test_baselines_see_costs_at_the_latest_prices():
    world = create_world("drift", seed=1, firm_count=20, scale=0.01, dimension=8)
    batches = [batch for index in range(20) for batch in read_rows(world, index)]
    models = np.concatenate([batch.model_indices for batch in batches])
    prices = world.simulated_models.prices * world.simulated_models.price_factors
    lengths = np.concatenate([batch.cost for batch in batches]) / prices[models]
    is_repriced = world.simulated_models.price_factors[models] != 1
    assert np.log(lengths[is_repriced]).std() == pytest.approx(np.log(lengths[~is_repriced]).std(), abs=0.08)


def test_published_method_never_picks_a_model_without_data():
    quality, cost = estimate_pooled_means(np.array([[2.0, 0]]), np.array([[0.2, 0]]), np.array([[0.5, 0]]))
    assert (quality[0, 0], cost[0, 0]) == (0.1, 0.25)
    assert not choose_models(quality, cost).any()


def test_shrinkage_moves_a_mean_toward_the_model_s_mean():
    counts, sums = np.array([[10.0], [10.0]]), np.array([[2.0], [8.0]])
    # With 10 samples and a prior count of 10, each mean moves halfway to 0.5.
    assert_allclose(shrink_means(counts, sums, [np.arange(2)], (1e12, 10)), [[0.35], [0.65]])


def test_prices_are_corrected_for_the_clusters_in_which_a_model_was_tried():
    # Queries of the second cluster cost three times as much, and the second model was mostly tried there.
    counts = np.array([[900.0, 500], [500, 900]])
    prices = estimate_prices(counts, counts * np.outer([1, 3], [1, 2]))
    assert prices[1] / prices[0] == pytest.approx(2, rel=0.01)
