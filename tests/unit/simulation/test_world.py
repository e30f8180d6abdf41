import pickle

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from fedrouter.errors import EmbeddingSpaceError, InvalidInputError
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.world import World, create_world


def read_columns(log, models=None):
    batches = list(log.read_batches(models or log.world.all_models, log.world.embedding_space))
    names = [name for name, array in vars(batches[0]).items() if isinstance(array, np.ndarray)]
    return {name: np.concatenate([getattr(batch, name) for batch in batches]) for name in names}


def test_default_world_has_the_cooperative_s_shape():
    world = create_world(seed=3)
    assert len(set(world.firm_ids)) == 400
    assert 20_000 <= min(world.row_counts) < 25_000 and 1_600_000 < max(world.row_counts) <= 2_000_000
    assert len(world.models) == 14 and world.held_back_model not in world.models
    assert np.mean([3 <= len(firm.tried_models) <= 6 for firm in world.firms]) > 0.8
    costs = world.sample_queries(0, 10).cost
    assert_allclose(costs.max(axis=1) / costs.min(axis=1), 60)


@pytest.mark.parametrize("family", FAMILIES)
def test_log_is_valid_and_starts_with_every_shorter_log(family):
    world = create_world(family, seed=1, firm_count=2, dimension=32)
    columns = read_columns(world.get_log(1, 9000))
    assert_allclose(np.linalg.norm(columns["embeddings"], axis=1), 1, atol=1e-5)
    assert 0 <= columns["quality"].min() <= columns["quality"].max() <= 1 and columns["cost"].min() > 0
    assert set(columns["model_indices"]) <= set(world.firms[1].tried_models)
    # A separately constructed world bypasses the cache in create_world.
    for name, prefix in read_columns(World(family, 1, 2, 1.0, 32).get_log(1, 8200)).items():
        assert_array_equal(prefix, columns[name][:8200])


def test_seeds_firms_and_streams_give_different_queries():
    samples = [
        create_world(seed=seed, firm_count=2).sample_queries(firm_index, 5, stream).embeddings.tobytes()
        for seed, firm_index, stream in ((0, 0, 1), (1, 0, 1), (0, 1, 1), (0, 0, 2))
    ]
    assert len(set(samples)) == 4


def test_pickled_log_gives_the_same_rows():
    log = create_world("drift", seed=2, firm_count=3, dimension=16).get_log(2, 100)
    assert_array_equal(read_columns(pickle.loads(pickle.dumps(log)))["embeddings"], read_columns(log)["embeddings"])


def test_appended_rows_are_read_only_for_models_in_the_pool():
    world = create_world(firm_count=1, dimension=16)
    batch = world.evaluate_models(0, world.sample_queries(0, 7, stream=2), 14, stream=2)
    log = world.get_log(0, 100).append_batch(batch)
    assert log.estimate_row_count() == 107
    assert len(read_columns(log, world.models)["cost"]) == 100
    columns = read_columns(log, ["other", world.held_back_model])
    assert_array_equal(columns["model_indices"], [1] * 7)
    assert_array_equal(columns["quality"], batch.quality)


@pytest.mark.parametrize("family", ["default", "discrete"])
def test_evaluations_differ_from_ground_truth_by_one_offset_per_firm(family):
    world = create_world(family, seed=4, firm_count=2, dimension=8)
    queries = world.sample_queries(1, 100_000)
    offsets = []
    for model_index in (0, 6):
        batch = world.evaluate_models(1, queries, model_index, stream=model_index)
        offsets.append((batch.quality - queries.quality[:, model_index]).mean())
        assert batch.cost.mean() == pytest.approx(queries.cost[:, model_index].mean(), rel=0.03)
    assert offsets[0] == pytest.approx(offsets[1], abs=0.01)


def test_quality_varies_within_a_topic_except_in_the_flat_family():
    spreads = {
        family: np.ptp(create_world(family, firm_count=1).sample_topic_queries(5, 100, stream=1).quality, axis=0)
        for family in ("default", "flat")
    }
    assert spreads["flat"].max() == 0 and spreads["default"].min() > 0.05


def test_anisotropic_family_has_a_shared_mean_and_exact_repeats():
    embeddings = read_columns(create_world("anisotropic", firm_count=1).get_log(0, 4000))["embeddings"]
    assert np.linalg.norm(embeddings.mean(axis=0)) > 0.8
    assert 0.08 < 1 - len(np.unique(embeddings, axis=0)) / 4000 < 0.15


def test_discrete_family_has_binary_and_five_level_scores():
    world = create_world("discrete", firm_count=2, dimension=8)
    assert set(read_columns(world.get_log(0, 2000))["quality"]) == {0, 1}
    assert set(read_columns(world.get_log(1, 2000))["quality"]) == {0, 0.25, 0.5, 0.75, 1}


def test_firms_with_expensive_models_grade_strictly():
    world = create_world("graders", firm_count=40, dimension=8)
    price_ranks, biases = [], []
    for index in range(world.firm_count):
        queries = world.sample_queries(index, 1000)
        biases.append((world.evaluate_models(index, queries, 5, stream=1).quality - queries.quality[:, 5]).mean())
        price_ranks.append(read_columns(world.get_log(index, 200))["model_indices"].mean())
    assert np.corrcoef(price_ranks, biases)[0, 1] < -0.7


def test_confounded_family_sends_hard_queries_to_expensive_models():
    world, rng = create_world("confounded", firm_count=1, dimension=8), np.random.default_rng(0)
    queries = world.firms[0].sample_queries(np.ones(5000), rng)
    models = world.firms[0].sample_logged_models(queries, world.simulated_models, rng)
    assert np.corrcoef(world.simulated_models.compute_difficulties(queries), models)[0, 1] > 0.2


def test_rare_topics_carry_a_quarter_of_the_traffic():
    world = create_world("rare-topics", firm_count=50, dimension=8)
    topics = np.concatenate([world.sample_queries(index, 200).topics for index in range(50)])
    assert np.mean(topics >= 384) == pytest.approx(0.25, abs=0.02)
    assert len(set(topics[topics >= 384])) > 300


def test_logged_costs_change_when_the_registered_price_does():
    world = create_world("drift", seed=1, firm_count=30, scale=0.02, dimension=8)
    logs = [read_columns(world.get_log(index)) for index in range(30)]
    models, costs, times = (
        np.concatenate([log[name] for log in logs]) for name in ("model_indices", "cost", "timestamps_ms")
    )
    index = max(
        (index for index, model in enumerate(world.model_specs) if model.price_changes), key=models.tolist().count
    )
    (change,) = world.model_specs[index].price_changes
    is_later = times >= change.effective_time_ms
    ratio = np.median(costs[(models == index) & is_later]) / np.median(costs[(models == index) & ~is_later])
    assert ratio == pytest.approx(change.factor, rel=0.2)


def test_only_heterogeneous_firms_differ_on_the_same_topic():
    assert not create_world(firm_count=1).firms[0].preferences.any()
    first, second = create_world("heterogeneous", firm_count=2).firms
    assert np.std(first.preferences - second.preferences) > 0.3


@pytest.mark.parametrize(
    "arguments", [{"family": "other"}, {"seed": -1}, {"firm_count": 0}, {"scale": float("nan")}, {"dimension": 1}]
)
def test_invalid_argument_is_named(arguments):
    with pytest.raises(InvalidInputError, match=f"{next(iter(arguments))}="):
        create_world(**arguments)


def test_log_refuses_another_dimension():
    world = create_world(firm_count=1, dimension=16)
    with pytest.raises(EmbeddingSpaceError, match="dimension=16"):
        next(world.get_log(0).read_batches(world.models, EmbeddingSpace(dimension=32)))


@pytest.mark.parametrize("firm_index", [-1, 3])
def test_firm_index_outside_the_world_is_refused(firm_index):
    world = create_world(firm_count=3)
    queries = world.sample_queries(0, 1)
    for call in (
        lambda: world.get_log(firm_index),
        lambda: world.sample_queries(firm_index, 1),
        lambda: world.evaluate_models(firm_index, queries, 0, stream=2),
    ):
        with pytest.raises(InvalidInputError, match=f"firm_index={firm_index}, expected 0 to 2"):
            call()
