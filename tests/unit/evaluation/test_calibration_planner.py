"""The planner spends grades where they can change a choice."""

from collections import Counter

import msgspec
import numpy as np
import pytest
from scipy.special import logit

import fedrouter
from fedrouter import CalibrationPlanner, ModelSpec, RoutingTable
from fedrouter.embedders.loading import DEFAULT_EMBEDDER
from fedrouter.errors import InvalidInputError
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.numerics.linear_systems import invert_blockwise, multiply_matrices, sum_pairwise
from tests.support.samples import change_table, create_table_data

EMBEDDINGS = np.random.default_rng(0).normal(size=(400, 16))


def create_planner(quality, models=tuple("abcd"), embedder=None, **changes):
    fields = {"quality_slopes": 0, "quality_curvatures": 0, "cost_slopes": 0, "quality_margins": 0, "costs": 0.001}
    fields |= {"quality_scores": logit(quality), "firm_covariance": 0.25 * np.eye(len(models))} | changes
    data = change_table(create_table_data(models=models, dimension=16), **fields)
    table = RoutingTable(TableData(msgspec.structs.replace(data.header, embedder=embedder), data.arrays))
    return fedrouter.CalibrationPlanner(table, embeddings=EMBEDDINGS)


def add_grades(planner, model, quality, count=400):
    planner.add_grades(EMBEDDINGS[:count], [model] * count, np.arange(count) < quality * count)


def test_grades_go_to_uncertain_contenders_and_follow_their_scores():
    planner = create_planner([0.7, 0.7, 0.7, 0.1])
    add_grades(planner, "a", 0.7)
    assert Counter(planner.choose_models(40)) == {"b": 20, "c": 20}
    add_grades(planner, "b", 0.1, count=40)
    assert set(planner.choose_models()) == {"c"}
    assert set(planner.choose_models(allowed_models=["d", "retired"])) == {"d"}
    assert planner.choose_models(allowed_models=[]) == planner.choose_models(0) == []


def test_expensive_model_gets_fewer_grades_only_under_a_small_budget():
    planner = create_planner([0.7, 0.7, 0.8, 0.1], costs=[0.001, 0.001, 0.01, 0.001])
    ample_count, small_count = (planner.choose_models(60, budget_per_grade=value).count("c") for value in (1, 0.001))
    assert ample_count >= 15 and small_count <= ample_count / 2


@pytest.mark.parametrize(("embedder", "expected_models"), [(DEFAULT_EMBEDDER, {"c", "d"}), (None, {"a", "b"})])
def test_grades_go_to_the_models_that_the_limit_for_long_prompts_leaves(embedder, expected_models):
    """A text request has a length, so it gets `c` or `d`. A vector without a length gets `a` or `b`."""
    fields = {"input_token_costs": [1e-7, 1e-7, 5e-6, 5e-6], "typical_input_tokens": 40_000}
    planner = create_planner([0.3, 0.3, 0.9, 0.9], embedder=embedder, **fields)
    assert set(planner.choose_models(40)) == expected_models


def test_model_without_evidence_is_not_planned():
    planner = create_planner([0.7] * 4, quality_margins=[0, 0, 0, NO_EVIDENCE_MARGIN])
    add_grades(planner, "d", 1)
    assert planner.models == ("a", "b", "c") == tuple(sorted(set(planner.choose_models(30))))


def test_pool_of_512_models_gets_one_group_of_grades_per_family_first():
    models = tuple(ModelSpec(f"m{index}", family=f"f{index // 8}") for index in range(512))
    covariance = 0.25 * (0.9 * np.kron(np.eye(64), np.ones((8, 8))) + 0.1 * np.eye(512))
    quality = np.where(np.arange(512) < 32, 0.7, 0.05) + np.random.default_rng(0).uniform(0, 0.03, (33, 512))
    planner = create_planner(quality, models, firm_covariance=covariance)
    assert Counter(int(name[1:]) // 8 for name in planner.choose_models()) == dict.fromkeys(range(4), 5)


@pytest.mark.parametrize(
    "call",
    [
        lambda planner: planner.add_grades(EMBEDDINGS[:2], ["a"], [1, 1]),
        lambda planner: planner.add_grades(EMBEDDINGS[:1], ["a"], [np.nan]),
        lambda planner: planner.add_grades(EMBEDDINGS[:1], ["a"], ["good"]),
        lambda planner: planner.add_grades(np.zeros((1, 16)), ["a"], [1]),
        lambda planner: planner.choose_models(-1),
        lambda planner: planner.choose_models(allowed_models="a"),
        lambda planner: planner.choose_models(budget_per_grade=0),
        lambda _: CalibrationPlanner(RoutingTable(create_table_data())),
    ],
)
def test_invalid_input_is_refused_and_changes_no_choice(call):
    planner = create_planner([0.7, 0.6, 0.7, 0.1])
    expected = planner.choose_models()
    with pytest.raises(InvalidInputError):
        call(planner)
    assert planner.choose_models() == expected


def test_matrix_product_is_the_same_in_any_order_of_summation():
    rng = np.random.default_rng(0)
    left, right, order = rng.normal(size=(9, 5000)), rng.normal(size=(5000, 7)), rng.permutation(5000)
    assert np.array_equal(multiply_matrices(left, right), multiply_matrices(left[:, order], right[order]))
    np.testing.assert_allclose(multiply_matrices(left, right), left @ right, atol=1e-3)


@pytest.mark.parametrize("size", [65, 333, 516])
def test_blockwise_inverse_and_pairwise_sum_are_accurate(size):
    rng = np.random.default_rng(size)
    factors, scales = rng.normal(size=(size, 9)), 10 ** rng.uniform(-2, 2, size)
    matrix = (factors @ factors.T + 0.01 * np.eye(size)) * np.outer(scales, scales)
    errors = (invert_blockwise(matrix) - np.linalg.inv(matrix)) * np.outer(scales, scales)
    assert np.abs(errors).max() < 1e-3
    np.testing.assert_allclose(sum_pairwise(matrix), matrix.sum(axis=1), rtol=1e-9)


@pytest.mark.parametrize("seed", range(12))
def test_untried_model_with_all_traffic_gets_grades_if_the_other_firms_are_alike(seed):
    quality = dict(zip("abcdef", [0.4, 0.5, 0.6, 0.8, 0.6, 0.55], strict=True))
    covariance = np.cov(np.random.default_rng(seed).normal(0, 0.01, (8, 6)).T) + 0.0014
    planner = create_planner(list(quality.values()), tuple(quality), firm_covariance=covariance, quality_margins=0.01)
    for model in "abc":
        add_grades(planner, model, quality[model], count=200)
    grade_counts = Counter()
    for _ in range(10):
        grade_counts += (batch_counts := Counter(planner.choose_models()))
        for model, count in batch_counts.items():
            add_grades(planner, model, 0.3 if model == "d" else quality[model], count)
    assert grade_counts["d"] >= 20
