"""`max_quality_loss` and its default."""

import numpy as np
import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.policy.decision import apply_defaults, find_models_beyond_limit
from fedrouter.policy.table import kernels
from fedrouter.policy.table.reference_decisions import decide_rows
from fedrouter.policy.table.routing_table import RoutingTable, create_parameters
from tests.support.routing import create_embeddings
from tests.support.samples import add_input_costs
from tests.unit.router.test_kernels import create_difficult_table

EMBEDDINGS = create_embeddings(60, 64)


@pytest.fixture(scope="module")
def table():
    return RoutingTable(add_input_costs(create_difficult_table(17, 64, 5)))


def compute_losses(table, embedding, models=None):
    """Return each model's quality less margin, below that of the best of `models`."""
    estimates = table.estimate_models(embedding)
    qualities = {name: estimates[name].quality - estimates[name].margin for name in models or table.models}
    return {name: max(qualities.values()) - quality for name, quality in qualities.items()}


def compute_length_losses(table, **options):
    """Return the quality that each query loses behind a document."""
    bare, long = (table.route_batch(EMBEDDINGS, input_tokens=count, **options).models for count in (1, 100_000))
    losses = [compute_losses(table, embedding) for embedding in EMBEDDINGS]
    return [
        loss[long_model] - loss[bare_model] for loss, bare_model, long_model in zip(losses, bare, long, strict=True)
    ]


@pytest.mark.parametrize("limit", [None, 0.1])
def test_python_definition_of_the_limit_predicts_the_choice(table, limit):
    for embedding in EMBEDDINGS:
        estimates = table.estimate_models(embedding, 30_000)
        names = estimates.keys() - find_models_beyond_limit(estimates, *apply_defaults(None, limit))
        expected = table.route(embedding, allowed_models=names, input_tokens=30_000, max_quality_loss=1).model
        assert table.route(embedding, input_tokens=30_000, max_quality_loss=limit).model == expected


@pytest.mark.parametrize(("cost_weight", "max_loss"), [(None, 0.05), (5, 0.05), (10, 0.05), (11, 0.055), (20, 0.1)])
def test_length_costs_a_limited_quality_at_each_moderate_weight(table, cost_weight, max_loss):
    unlimited_losses = compute_length_losses(table, cost_weight=cost_weight, max_quality_loss=1)
    assert 0 < max(compute_length_losses(table, cost_weight=cost_weight)) <= max_loss < np.mean(unlimited_losses)


@pytest.mark.parametrize("input_tokens", [None, 100_000])
def test_stating_the_default_weight_changes_no_choice(table, input_tokens):
    default, stated = (table.route_batch(EMBEDDINGS, weight, input_tokens=input_tokens) for weight in (None, 10.0))
    assert list(default.models) == list(stated.models)


@pytest.mark.parametrize(("cost_weight", "input_tokens"), [(None, None), (200, 100_000), (1e12, 100_000)])
def test_no_limit_applies_without_a_length_or_at_a_high_weight(table, cost_weight, input_tokens):
    default, unlimited = (
        table.route_batch(EMBEDDINGS, cost_weight, input_tokens=input_tokens, max_quality_loss=limit)
        for limit in (None, 1)
    )
    assert list(default.models) == list(unlimited.models)


def test_limit_of_0_gives_the_best_eligible_model_at_any_weight(table):
    allowed_models = table.models[::3]
    batch = table.route_batch(EMBEDDINGS, 1e12, allowed_models=allowed_models, max_quality_loss=0)
    assert list(batch.models) == list(table.route_batch(EMBEDDINGS, 0, allowed_models=allowed_models).models)


def test_limit_refuses_no_model_that_is_the_only_one_allowed(table):
    for model in table.models:
        assert set(table.route_batch(EMBEDDINGS, allowed_models=[model], max_quality_loss=0).models) == {model}


def test_fallbacks_beyond_the_limit_follow_by_quality(table):
    for embedding in EMBEDDINGS:
        decision, losses = table.route(embedding, 1e6, max_quality_loss=0), compute_losses(table, embedding)
        assert [decision.model, *decision.fallback_models] == sorted(losses, key=losses.get)[:4]


def test_model_without_evidence_is_still_explored(table):
    for embedding in EMBEDDINGS:
        estimates = table.estimate_models(embedding)
        if any(entry.margin >= NO_EVIDENCE_MARGIN for entry in estimates.values()):
            assert estimates[table.route(embedding, explore=True).model].margin >= NO_EVIDENCE_MARGIN


def test_kernel_equals_the_reference(table):
    rng, embeddings = np.random.default_rng(0), create_embeddings(3000, 64)
    parameters = create_parameters(10, 0, np.inf, 1, 1, 0, False).repeat(3000)
    parameters["max_quality_loss"], parameters["explore"] = rng.choice([0, 0.05, 0.3, 1], 3000), rng.random(3000) < 0.5
    parameters["allowed_mask"][:, 0] = rng.integers(2**17, size=3000) & rng.integers(2**17, size=3000)
    parameters["max_length_loss"] = rng.choice([0.05, 1], 3000)
    parameters["input_tokens"] = rng.choice([0, 100_000], 3000)
    decisions = table.decide(embeddings, parameters)[1]
    assert (decisions["flags"] & kernels.FLAG_EXPLORED).any()
    assert decisions.tobytes() == decide_rows(table.data, embeddings, parameters)[1].tobytes()


@pytest.mark.parametrize("limit", [-0.1, 1.5, np.nan])
def test_limit_out_of_range_is_refused(table, limit):
    with pytest.raises(InvalidInputError, match=f"max_quality_loss={limit}, expected 0 to 1"):
        table.route(EMBEDDINGS[0], max_quality_loss=limit)
