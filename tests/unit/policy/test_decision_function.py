from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table import reference
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.samples import create_table_data


def create_table(curvature_count=0, **arrays):
    """Region 0 is the x axis and region 1 the y axis. The one feature is z. All estimates start equal."""
    data = create_table_data(region_count=2, dimension=3, feature_count=1, curvature_count=curvature_count)
    defaults = {
        "region_vectors": [[100, 0, 0], [0, 100, 0]],
        "min_region_scores": 50,
        "feature_vectors": [0, 0, 1],
        "costs": 0.01,
    } | dict.fromkeys(["feature_means", "quality_slopes", "cost_slopes", "quality_scores", "quality_margins"], 0)
    filled = {name: np.full_like(getattr(data.arrays, name), value) for name, value in (defaults | arrays).items()}
    return TableData(data.header, replace(data.arrays, **filled))


def test_links_approximate_exp_and_the_logistic_function():
    scores = np.linspace(-8, 8, 161, dtype=np.float32)
    assert_allclose(reference.apply_quality_link(scores), expit(scores), atol=0.0015)
    assert_allclose(reference.apply_cost_link(scores / 4), np.exp(scores / 4), rtol=0.006)
    quality = np.linspace(0.01, 0.99, 50)
    scores = reference.invert_quality_link(quality).astype(np.float32)
    assert_allclose(reference.apply_quality_link(scores), quality, atol=1e-5)


def test_quantization_scales_the_largest_magnitude_to_127():
    assert reference.quantize_embeddings(np.float32([[-2, 1, 0.01]])).tolist() == [[-127, 64, 1]]


def test_decision_subtracts_cost_and_margin():
    # Qualities are 0.5, 0.731 and 0.881, so the bounds are 0.5 - 0.01, 0.731 - 0.1 and 0.881 - 0.2 - 0.1.
    table = RoutingTable(create_table(quality_scores=[0, 1, 2], costs=[0.001, 0.01, 0.02], quality_margins=[0, 0, 0.1]))
    decision = table.route([1, 0, 0], cost_weight=10)
    assert (decision.model, decision.fallback_models, decision.region) == ("b", ["c", "a"], 0)
    assert (decision.expected_quality, decision.expected_cost) == pytest.approx((0.731, 0.01), rel=1e-3)


def test_slopes_move_estimates_within_a_region():
    # The unit query has z = 0.6, which is 0.5 above the region's mean.
    table = RoutingTable(create_table(feature_means=0.1, quality_slopes=[0, 2, -2], cost_slopes=[0, 1, 0]))
    decision = table.route([4, 0, 3], cost_weight=0)
    assert decision.model == "b"
    assert (decision.expected_quality, decision.expected_cost) == pytest.approx((expit(1), 0.01 * np.exp(0.5)), 3e-3)
    assert table.route([4, 0, -3], cost_weight=0).model == "c"


@pytest.mark.parametrize(("query", "factor"), [([1, 0, 0], -1), ([127, 0, -50], 2.355), ([4, 0, 3], 5.25)])
def test_curvature_adds_the_clipped_square_of_the_position_minus_1(query, factor):
    # The positions are 5 z: 0, -1.83, and 3, which is clipped to 2.5.
    table = RoutingTable(create_table(1, curvature_directions=5, quality_curvatures=[0, 0.2, 0]))
    decision = table.route(query, allowed_models=["b"])
    assert (decision.expected_quality, decision.expected_cost) == pytest.approx((expit(0.2 * factor), 0.01), 3e-3)


@pytest.mark.parametrize("batch_size", [1, 7, 300])
@pytest.mark.parametrize(("model_count", "curvature_count"), [(3, 1), (14, 4), (15, 3)])
def test_kernel_matches_the_reference_with_curvatures(model_count, curvature_count, batch_size):
    models = [f"model-{index}" for index in range(model_count)]
    data = create_table_data(models=models, feature_count=7, curvature_count=curvature_count)
    queries = np.random.default_rng(0).normal(size=(batch_size, 256)).astype(np.float32)
    estimates = reference.compute_estimates(data, queries)
    choices = reference.choose_models(data, estimates, 10.0)
    table = RoutingTable(data)
    assert table.route_batch(queries).models == [models[index] for index in choices]
    qualities = [table.route(query).expected_quality for query in queries]
    assert qualities == estimates.quality[np.arange(batch_size), choices].tolist()


def test_unfamiliar_query_gets_the_cooperative_wide_estimates():
    table = RoutingTable(create_table(quality_scores=[[1, 0, 0], [1, 0, 0], [0, 0, 1]]))
    decisions = [table.route(query) for query in ([1, 0, 1], [1, 0, 2])]  # Scores are 71 and 45.
    assert [(entry.model, entry.is_unfamiliar) for entry in decisions] == [("a", False), ("c", True)]


@pytest.mark.parametrize("batch_size", [1, 2, 63, 129, 60_000])
def test_ties_go_to_the_lowest_region_and_model(batch_size):
    data = create_table(quality_scores=[[0, 1, 1], [2, 0, 0], [2, 0, 0]])
    queries = np.tile(np.float32([1, 1, 0]), (batch_size, 1))
    estimates = reference.compute_estimates(data, queries)
    assert set(reference.choose_models(data, estimates, 10.0)) == {1}
    assert RoutingTable(data).route_batch(queries).models == ["b"] * batch_size


def test_model_without_evidence_is_chosen_only_if_no_other_is_allowed():
    table = RoutingTable(create_table(costs=[1, 1, 0], quality_margins=[0, 0, NO_EVIDENCE_MARGIN]))
    assert table.route([1, 0, 0], cost_weight=1e9).model == "a"
    assert table.route([1, 0, 0], allowed_models=["c"]).model == "c"


def test_derived_table_follows_price_changes_retirements_and_additions():
    source = create_table(quality_scores=[0, 1, 0.5])

    def route_query(models):
        data = derive_table_data(source, models, version=7, parent_digest="parent")
        assert (data.header.version, data.header.parent_digest) == (7, "parent")
        return RoutingTable(data).route([1, 0, 0])

    assert route_query(["c", "b", "a"]).model == "b"
    assert route_query(["a", "c"]).model == "c"
    assert route_query(["a", ModelSpec("b", price_changes=(PriceChange(0, 4.0),)), "c"]).model == "c"
    assert route_query([ModelSpec("b", price_changes=(PriceChange(0, 0.5),))]).expected_cost == pytest.approx(0.005)
    decision = route_query(["new", "a"])
    assert (decision.model, decision.fallback_models) == ("a", [])
