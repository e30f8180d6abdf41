import pytest

from fedrouter.coordinator.prices import change_price
from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import NewPrice
from fedrouter.formats.federation import ModelSpec, PriceChange, parse_model_list


def get_prices(model):
    return model.price_factor, model.current_input_price, model.current_output_price


def test_new_list_prices_also_give_a_factor():
    model = change_price(ModelSpec("a", input_price=1, output_price=5), NewPrice("a", output_price=1), 1000)
    assert get_prices(model) == (0.5, 1, 1)  # (3 * 1 + 1) / (3 * 1 + 5)
    assert get_prices(change_price(model, NewPrice("a", 2), 2000)) == (2, 2, 10)


def test_first_list_prices_rescale_no_cost():
    model = ModelSpec("a", price_changes=(PriceChange(10, 0.5),))
    assert get_prices(change_price(model, NewPrice("a", input_price=1, output_price=4), 1000)) == (0.5, 1, 4)
    model = change_price(model, NewPrice("a", input_price=1), 1000)
    assert get_prices(model) == (0.5, 1, None)
    assert get_prices(change_price(model, NewPrice("a", output_price=4), 2000)) == (0.5, 1, 4)


def test_model_list_takes_optional_prices():
    assert parse_model_list(" x/a=0.15/0.6, b,") == (ModelSpec("x/a", None, (), 0.15, 0.6), ModelSpec("b"))
    for text in ("a=1", "a=1/x", "a=-1/1", "a=nan/1"):
        with pytest.raises(InvalidInputError):
            parse_model_list(text)
