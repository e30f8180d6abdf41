"""The pool's price of cached tokens, from the operator's command to a gateway's prices."""

import pytest

from fedrouter.coordinator.prices import change_price
from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import NewPrice
from fedrouter.formats.federation import ModelSpec, parse_model_list
from fedrouter.integrations.rules.capabilities import ModelSettings


def test_cached_price_keeps_its_share_until_another_is_stated():
    (model,), prices = parse_model_list("a=2/8/0.5"), []
    for time_ms, fields in enumerate(
        [{"factor": 0.5}, {"cached_input_price": 0.125}, {"input_price": 4}, {"factor": 1, "cached_input_price": 1}], 1
    ):
        model = change_price(model, NewPrice("a", **fields), time_ms)
        prices.append(model.current_cached_input_price)
    assert prices == [0.25, 0.125, 0.5, 1] and len(model.price_changes) == 3


def test_cached_price_needs_an_input_price():
    with pytest.raises(InvalidInputError, match="needs an input_price"):
        change_price(ModelSpec("a"), NewPrice("a", cached_input_price=1), 1)


@pytest.mark.parametrize(
    ("fields", "expected_price"),
    [({}, 0.5), ({"input_price": 1, "output_price": 1}, 0.25), ({"cached_input_price": 0.1}, 0.1)],
)
def test_gateway_uses_the_pools_share_unless_the_firm_states_a_price(fields, expected_price):
    spec = ModelSpec("a", input_price=2, output_price=8, cached_input_price=0.5)
    assert ModelSettings(**fields).complete_from_pool(spec).cached_input_price == expected_price
