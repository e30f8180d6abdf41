"""Which model an exploring request gets."""

from collections import Counter

import numpy as np
import pytest

from fedrouter import RoutingTable
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, ModelChange
from tests.support.routing import create_embeddings
from tests.support.samples import change_table, create_table_data

EMBEDDINGS = create_embeddings(4000, 32)
TABLE = change_table(
    create_table_data(models=("best", "near", "also-near", "poor"), dimension=32, feature_count=0),
    quality_scores=[1.0, 0.8, 0.8, -1.0],
    quality_margins=0,
    costs=[0.001, 0.001, 0.001, 0.002],
    sample_counts=20_000,
)


def compute_shares(data, **options):
    models = RoutingTable(data).route_batch(EMBEDDINGS, explore=True, **options).models
    return {name: count / len(models) for name, count in Counter(models).items()}


def test_model_without_evidence_gets_every_exploring_request_within_the_limits():
    data = change_table(TABLE, quality_margins=[0, 0, 0, NO_EVIDENCE_MARGIN])
    assert compute_shares(data) == {"poor": 1}
    assert "poor" not in compute_shares(data, max_cost=0.0015)
    assert compute_shares(data, allowed_models=["best", "near"]).keys() <= {"best", "near"}


def test_well_known_models_are_monitored_only_where_an_improvement_would_make_them_win():
    shares = compute_shares(change_table(TABLE, recent_sample_counts=[5000, 0, 0, 0]))
    assert shares == pytest.approx({"near": 0.5, "also-near": 0.5}, abs=0.03)
    # The gap is 0.731 - 0.690, and an improvement of 0.9 in log-odds is worth 0.193: (1 - 0.041 / 0.193) ** 2 = 0.62.
    data = change_table(TABLE, recent_sample_counts=[5000, 346, 0, 0])  # The priority of "near" is 1.
    assert compute_shares(data, allowed_models=["best", "near"])["near"] == pytest.approx(0.62, abs=0.03)


def test_model_that_got_worse_is_monitored_for_a_recovery():
    change = ModelChange(model="poor", metric="quality", since_version=1, detected_version=1, size=-0.5, query_share=1)
    data, options = change_table(TABLE, recent_sample_counts=[5000, 0, 0, 0]), {"allowed_models": ["best", "poor"]}
    assert "poor" not in compute_shares(data, **options)
    assert compute_shares(change_table(data, model_changes=(change,)), **options)["poor"] > 0.05


def test_model_with_recent_traffic_needs_no_monitoring():
    shares = compute_shares(change_table(TABLE, recent_sample_counts=[5000, 10_000, 0, 0]))
    assert shares.get("near", 0) < 0.02 < 0.5 < shares["also-near"]


def test_uncertain_model_is_explored_despite_a_low_estimate():
    data = change_table(TABLE, quality_deviations=[0, 0, 0, 0.4])
    assert compute_shares(data, allowed_models=["best", "poor"])["poor"] > 0.2


def test_each_small_firm_explores_one_model_and_the_firms_together_cover_both():
    firm_shares = [
        compute_shares(change_table(TABLE, exploration_seed=seed, exploration_draw_count=1)) for seed in range(20)
    ]
    assert {tuple(shares.keys() - {"best"}) for shares in firm_shares} == {("near",), ("also-near",)}


def test_only_marked_rows_explore_and_the_usual_choice_is_the_first_fallback():
    table = RoutingTable(change_table(TABLE, quality_margins=[0, 0, 0, NO_EVIDENCE_MARGIN]))
    assert table.route_batch(EMBEDDINGS[:3], explore=np.array([False, True, False])).exploration_indices == [1]
    assert table.route(EMBEDDINGS[0], explore=True).fallback_models == ["best", "near", "also-near"]
