"""How a new price enters a model's price history, free of I/O."""

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import NewPrice
from fedrouter.formats.federation import ModelSpec, PriceChange

# The share of input tokens in a typical request. It turns two list prices into one factor.
_INPUT_SHARE = 0.75
_MIN_FACTOR, _MAX_FACTOR = 1e-6, 1e6


def change_price(model: ModelSpec, request: NewPrice, now_ms: int) -> ModelSpec:
    """Return `model` with the new price. Changes recorded for the same or a later time are replaced."""
    time_ms = now_ms if request.effective_time_ms is None else request.effective_time_ms
    if time_ms > now_ms:
        raise InvalidInputError(f"effective_time_ms={time_ms} is in the future, but a price applies at once")
    if (request.factor is None) == (request.input_price is None and request.output_price is None):
        raise InvalidInputError("give either factor, or input_price and output_price")
    history = tuple(change for change in model.price_changes if change.effective_time_ms < time_ms)
    if request.factor is not None:
        return msgspec.structs.replace(model, price_changes=(*history, PriceChange(time_ms, request.factor)))
    prices = (
        model.current_input_price if request.input_price is None else request.input_price,
        model.current_output_price if request.output_price is None else request.output_price,
    )
    # A first list price describes the costs that firms already log, so it rescales none of them.
    is_free = not (model.input_price or model.output_price)
    input_price, output_price = (
        price and price / model.price_factor if is_free or registered_price is None else registered_price
        for price, registered_price in zip(prices, model.get_list_prices(), strict=True)
    )
    model = msgspec.structs.replace(model, input_price=input_price, output_price=output_price)
    if is_free:
        return model
    factor = _compute_typical_price(*prices) / _compute_typical_price(input_price, output_price)
    change = PriceChange(time_ms, min(max(factor, _MIN_FACTOR), _MAX_FACTOR), *prices)
    return msgspec.structs.replace(model, price_changes=(*history, change))


def _compute_typical_price(input_price: float | None, output_price: float | None) -> float:
    return _INPUT_SHARE * (input_price or 0) + (1 - _INPUT_SHARE) * (output_price or 0)
