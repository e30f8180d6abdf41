"""Pools of hundreds of models: what a family shares, and that luck among so many wins nothing."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.linalg import eigvalsh
from scipy.special import expit

from fedrouter import ModelSpec, build_table
from fedrouter.formats.federation import parse_model_list
from fedrouter.policy.builder.model.linear import LinearEffects
from fedrouter.policy.builder.model.similarity import Similarity
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from tests.support.cooperative import create_cooperative


def create_summary(cooperative, index, pool, counts, qualities, prices):
    sums = {"quality_sums": 1.0 * cooperative.rng.binomial(counts, qualities), "cost_sums": counts * prices}
    return replace(cooperative.create_summary(index), models=tuple(model.name for model in pool), counts=counts, **sums)


@pytest.mark.parametrize("has_other_samples", [False, True])
def test_lucky_samples_of_290_weak_models_attract_no_traffic(has_other_samples):
    """Each has 15 samples from 2 firms in one topic, with a mean of about 0.85. A family shares that topic."""
    cooperative, pool = (
        create_cooperative(topic_count=29),
        [ModelSpec(f"m{i}", family=f"f{i // 5}") for i in range(300)],
    )
    prices = np.append(np.geomspace(1e-3, 1e-2, 10), np.full(290, 5e-4))
    levels = np.append(np.linspace(0.3, 1.2, 10), np.full(290, -0.8))
    qualities, summaries = expit(levels + cooperative.rng.normal(0, 0.2, (29, 60)).repeat(5, axis=1)), []
    is_lucky = (np.arange(300) >= 10) & (np.arange(300) // 5 % 29 == np.arange(29)[:, None])
    for index in range(24):
        is_source = np.arange(300) // 5 % 12 == index // 2
        counts = np.where(is_lucky, (7 + index % 2) * is_source, 20 * has_other_samples * is_source)
        counts[:, :10] = 30
        summaries.append(create_summary(cooperative, index, pool, counts, np.where(is_lucky, 0.85, qualities), prices))
    assert set(build_table(summaries, pool).route_batch(cooperative.centers).models) <= {f"m{i}" for i in range(10)}


@pytest.mark.parametrize("statement", ["family", "prices", "nothing"])
def test_variant_takes_its_siblings_profile_in_the_topics_that_it_lacks(statement):
    """Five families have four variants each. Model 0 has no samples in the last 15 of 60 topics."""
    cooperative, families = create_cooperative(topic_count=60), np.arange(20) // 4
    fields = {
        "family": lambda family: {"family": f"f{family}"},
        "prices": lambda family: {"input_price": 1.0 + family, "output_price": 4.0},
        "nothing": lambda _: {},
    }[statement]
    pool = [ModelSpec(f"m{index}", **fields(family)) for index, family in enumerate(families.tolist())]
    qualities = expit(cooperative.rng.normal(0, 0.7, (60, 5))[:, families] + cooperative.rng.normal(0, 0.1, (60, 20)))
    counts = np.full((60, 20), 40)
    counts[45:, 0] = 0
    table = build_table([create_summary(cooperative, index, pool, counts, qualities, 1e-3) for index in range(6)], pool)
    errors = [table.estimate_models(center)["m0"].quality for center in cooperative.centers[45:]] - qualities[45:, 0]
    assert np.sqrt(np.mean(errors**2)) < qualities[:, 0].std() / 2


def test_model_list_states_families_and_efforts():
    assert parse_model_list("a=1/4 family=x  effort=high, b effort=low") == (
        ModelSpec("a", input_price=1, output_price=4, family="x", effort="high"),
        ModelSpec("b", effort="low"),
    )


def test_untried_model_starts_from_its_family_and_gets_no_traffic():
    cooperative = create_cooperative()
    pool = [ModelSpec("cheap"), ModelSpec("middle"), ModelSpec("dear"), ModelSpec("next", family="dear")]
    table = build_table(cooperative.create_summaries(6), pool)
    assert table.estimate_models(None)["next"].quality == pytest.approx(cooperative.quality[:, 2].mean(), abs=0.03)
    assert "next" not in table.route_batch(cooperative.centers, 0).models


def test_sampled_hessian_of_the_linear_term_covers_distant_cells():
    """Newton steps diverge if the exact Hessian is over twice the sampled one in any direction."""
    rng, indices = np.random.default_rng(0), np.arange(20_000)
    coordinates = rng.normal(size=(len(indices), 64)).astype(np.float32)
    coordinates[rng.choice(indices, 10)] *= 30
    weights = np.ones(len(indices), np.float32)
    design = SimpleNamespace(
        linear_directions=np.eye(64), centroid_coordinates=coordinates, centroids=indices, models=0 * indices,
        counts=weights, model_count=1, similarity=Similarity([ModelSpec("a")]),
    )  # fmt: skip
    system = LinearEffects(design, DEFAULT_SETTINGS).create_system(weights, weights)
    assert eigvalsh(coordinates.T @ coordinates, system.grams[0]).max() < 1.5


def test_cost_converges_for_a_model_that_was_tried_in_one_ordinary_and_one_extreme_topic():
    """Steps that overshoot in that model's loading would alternate, and leave its cost far off in the other topics."""
    cooperative, pool = create_cooperative(topic_count=60), [ModelSpec(f"m{index}") for index in range(6)]
    lengths, summaries = cooperative.rng.lognormal(0, 0.2, (60, 1)), []
    lengths[:2] = [[1], [30]]
    for index in range(6):
        counts = np.full((60, 6), 100)
        counts[2 * (index == 0) :, 0] = 0
        summary = create_summary(cooperative, index, pool, counts, 0.6, 1e-3 * lengths)
        summaries.append(replace(summary, cost_sums=summary.cost_sums * cooperative.rng.lognormal(0, 0.03, (60, 6))))
    table = build_table(summaries, pool)
    costs = [table.estimate_models(center)["m0"].cost for center in cooperative.centers]
    assert costs == pytest.approx((1e-3 * lengths[:, 0]).tolist(), rel=0.2)
