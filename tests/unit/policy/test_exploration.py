"""Which model an exploring request gets."""

from collections import Counter

import numpy as np
import pytest

from fedrouter import RoutingTable
from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.policy.table.exploration import FOLLOW_UP_BONUS, select_firm_bonuses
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


def test_models_without_evidence_divide_the_regions():
    shares = compute_shares(change_table(TABLE, quality_margins=[0, NO_EVIDENCE_MARGIN, 0, NO_EVIDENCE_MARGIN]))
    assert shares == pytest.approx({"near": 0.5, "poor": 0.5}, abs=0.1)


@pytest.mark.parametrize(("bonus", "expected_model"), [(0.18, "best"), (0.2, "near")])
def test_model_is_monitored_where_its_bonus_exceeds_its_utility_gap(bonus, expected_model):
    # The gap is 0.731 - 0.690, which is 0.192 logits at a quality of 0.69.
    assert compute_shares(change_table(TABLE, monitoring_bonuses=[0, bonus, 0, 1])) == {expected_model: 1}


def test_uncertain_model_is_explored_despite_a_low_estimate():
    data = change_table(TABLE, quality_deviations=[0, 0, 0, 0.4])
    assert compute_shares(data, allowed_models=["best", "poor"])["poor"] > 0.2


@pytest.mark.parametrize(("row_count", "bonus", "model_count"), [(300, 1, 1), (300, FOLLOW_UP_BONUS, 4), (600, 1, 4)])
def test_small_firm_monitors_few_models_and_the_firms_together_cover_all(row_count, bonus, model_count):
    bonuses = np.full((1, 4), bonus, np.float32)
    is_monitored = np.vstack([select_firm_bonuses(bonuses, row_count, seed << 30) for seed in range(4)]) > 0
    assert (is_monitored.sum(axis=1) == model_count).all() and is_monitored.any(axis=0).all()


def test_only_marked_rows_explore_and_the_usual_choice_is_the_first_fallback():
    table = RoutingTable(change_table(TABLE, quality_margins=[0, 0, 0, NO_EVIDENCE_MARGIN]))
    assert table.route_batch(EMBEDDINGS[:3], explore=np.array([False, True, False])).exploration_indices == [1]
    assert table.route(EMBEDDINGS[0], explore=True).fallback_models == ["best", "near", "also-near"]
