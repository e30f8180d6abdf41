"""A decision prices a request by its length."""

import msgspec
import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedrouter import ModelSpec, RoutingTable
from fedrouter.errors import InvalidInputError, NoEligibleModelError
from fedrouter.formats.federation import PriceChange
from fedrouter.formats.migrations.table_views import convert_to_version_2
from fedrouter.formats.table import TableData
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table.pricing import complete_input_costs
from fedrouter.policy.table.reference import compute_estimates
from tests.support.routing import create_embeddings
from tests.support.samples import change_table, create_table_data

POOL = ModelSpec("small", 100_000, input_price=0.1, output_price=1), ModelSpec("large", input_price=2, output_price=10)
DATA = change_table(
    create_table_data(models=POOL, dimension=8, feature_count=0),
    quality_scores=[0, 1],
    quality_margins=0,
    costs=[0.0005, 0.005],
    input_token_costs=[1e-7, 2e-6],
    typical_input_tokens=1000,
)
TABLE, QUERY = RoutingTable(DATA), np.ones(8)


@pytest.mark.parametrize(
    ("input_tokens", "model", "cost"),
    [(None, "large", 0.007), (100, "large", 0.0052), (50_000, "small", 0.0055), (200_000, "large", 0.405)],
)
def test_length_sets_the_cost_and_the_choice(input_tokens, model, cost):
    for decision in (
        TABLE.route(QUERY, 10, input_tokens=input_tokens, max_quality_loss=1),
        TABLE.route_without_embedding(10, input_tokens=input_tokens, max_quality_loss=1),
    ):
        assert (decision.model, decision.expected_cost) == (model, pytest.approx(cost))
    assert TABLE.estimate_models(QUERY, input_tokens)[model].cost == decision.expected_cost


def test_batch_takes_one_length_per_row_and_max_cost_uses_it():
    assert TABLE.route_batch([QUERY] * 2, max_cost=0.006, input_tokens=[100, 1000]).models == ["large", "small"]
    with pytest.raises(NoEligibleModelError):
        TABLE.route(QUERY, max_cost=0.006, input_tokens=np.int32(90_000))


@pytest.mark.parametrize("input_tokens", [-1, 2**31, 2**70, 1.5, "9", True, [1, 2, 3], [[1], [1, 2]]])
def test_invalid_length_is_refused(input_tokens):
    with pytest.raises(InvalidInputError, match="input_tokens"):
        TABLE.route(QUERY, input_tokens=input_tokens)
    with pytest.raises(InvalidInputError, match="input_tokens"):
        TABLE.route_batch([QUERY] * 2, input_tokens=input_tokens)


def test_input_and_output_prices_change_separately_also_for_an_earlier_release():
    pool = POOL[0], msgspec.structs.replace(POOL[1], price_changes=(PriceChange(1, 1.3, 1.0, 20.0),))
    data = derive_table_data(DATA, pool, version=2, parent_digest="")
    assert RoutingTable(data).estimate_models(QUERY, 3000)["large"].cost == pytest.approx(0.013)
    assert RoutingTable(convert_to_version_2(data)).estimate_models(QUERY)["large"].cost == pytest.approx(0.011)


def test_added_model_costs_its_list_prices():
    pool = *POOL, ModelSpec("new", input_price=1, output_price=4)
    table = RoutingTable(derive_table_data(DATA, pool, version=2, parent_digest=""))
    assert table.estimate_models(None, 3000)["new"].cost == pytest.approx(0.005)


@pytest.mark.parametrize("input_prices", [(None, None, None), (1.0, None, 5.0), (90.0, 1.0, 0.0)])
def test_assumed_input_costs_keep_the_typical_cost_and_raise_that_of_a_long_prompt(input_prices):
    pool = [ModelSpec(name, input_price=price) for name, price in zip("abc", input_prices, strict=True)]
    source, embeddings = create_table_data(models=pool), create_embeddings(200)
    data = TableData(source.header, complete_input_costs(source.arrays, pool))
    typical_costs = compute_estimates(source, embeddings).cost
    assert_allclose(compute_estimates(data, embeddings).cost, typical_costs, rtol=1e-5)
    assert (compute_estimates(data, embeddings, 200_000).cost > 2 * typical_costs)[:, :2].all()
