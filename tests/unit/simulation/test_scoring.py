import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedrouter.errors import InvalidInputError
from fedrouter.simulation.scoring import (
    BLOCK_COUNT,
    FRONTIER_COST_WEIGHTS,
    Score,
    choose_models,
    compare_scores,
    compute_costs_at_equal_quality,
    compute_spend_saved,
    compute_upper_hull,
    score_choices,
)
from fedrouter.simulation.world import Queries

POINT_COUNT = len(FRONTIER_COST_WEIGHTS)
# The second model is better below a cost weight of 20.
QUERIES = Queries(np.zeros((50, 2)), np.tile([0.5, 0.7], (50, 1)), np.tile([0.0, 0.01], (50, 1)), np.zeros(50, int))


def create_score(points, block_regrets=0.0):
    """Return one firm's score, whose last (cost, quality) point is repeated."""
    cost, quality = np.array([*points, *[points[-1]] * (POINT_COUNT - len(points))]).T
    return Score(quality[None], cost[None], np.broadcast_to(block_regrets, (1, BLOCK_COUNT)))


def test_regret_is_the_mean_over_the_five_cost_weights():
    cheap, expensive = (score_choices(np.full((POINT_COUNT, 50), index), QUERIES, 2) for index in (0, 1))
    assert cheap.mean_regret == pytest.approx((0.19 + 0.17 + 0.1) / 5)
    assert expensive.mean_regret == pytest.approx((0.1 + 0.8) / 5)
    assert score_choices(choose_models(QUERIES.quality, QUERIES.cost), QUERIES, 2).mean_regret == 0


def test_oracle_ignores_models_outside_the_pool():
    assert score_choices(np.zeros((POINT_COUNT, 50), int), QUERIES, model_count=1).mean_regret == 0


def test_choices_for_other_cost_weights_are_refused():
    with pytest.raises(InvalidInputError, match=r"shape=\(5, 50\)"):
        score_choices(np.zeros((5, 50), int), QUERIES)


def test_error_bars_are_paired():
    shared_noise, own_noise = np.linspace(0, 1, BLOCK_COUNT), np.resize([0.07, -0.07], BLOCK_COUNT)
    baseline = create_score([(1, 1)], shared_noise + 0.01)
    paired = compare_scores(create_score([(1, 1)], shared_noise), baseline)
    assert_allclose([paired.gains[0], paired.error_bars[0]], [0.01, 0], atol=1e-12)
    noisy = compare_scores(create_score([(1, 1)], shared_noise + own_noise), baseline)
    # The standard error is 0.07 / sqrt(49), and the quantile of Student's t is 2.0096.
    assert noisy.error_bars[0] == pytest.approx(0.020096, abs=1e-6)
    assert (paired.significant_won_count, noisy.won_count, noisy.significant_won_count) == (1, 1, 0)


def test_upper_hull_drops_dominated_points():
    cost, quality = compute_upper_hull(np.array([3, 1, 2, 1, 4.0]), np.array([0.9, 0.5, 0.6, 0.4, 0.8]))
    assert (cost.tolist(), quality.tolist()) == ([1, 3], [0.5, 0.9])


@pytest.mark.parametrize(("baseline_quality", "expected_share"), [(0.7, 0.5), (0.4, 0.75), (0.95, 0)])
def test_spend_saved_interpolates_the_frontier(baseline_quality, expected_share):
    costs = compute_costs_at_equal_quality(create_score([(1, 0.5), (3, 0.9)]), create_score([(4, baseline_quality)]))
    saved_share = compute_spend_saved(costs)
    assert saved_share == pytest.approx(expected_share)
