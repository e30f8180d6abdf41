"""How a new price enters a model's price history, free of I/O."""

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import NewPrice
from fedrouter.formats.federation import INPUT_TOKEN_SHARE, ModelSpec, PriceChange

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
    # Tables scale their costs from the registered prices, so a new price takes the place of a missing one or of 0.
    registered_prices = model.get_list_prices()
    input_price, output_price = (
        registered_price or (price and price / model.price_factor)
        for price, registered_price in zip(prices, registered_prices, strict=True)
    )
    model = msgspec.structs.replace(model, input_price=input_price, output_price=output_price)
    if any(old == 0 and new for old, new in zip(registered_prices, prices, strict=True)):
        # The history keeps the 0, which tells tables that the logged costs are too low.
        if time_ms > 0 and not (history and history[0].effective_time_ms == 0):
            history = (PriceChange(0, 1.0, *registered_prices), *history)
    elif not any(registered_prices):
        # A first list price describes the costs that firms already log, so it rescales none of them.
        return model
    factor = _compute_typical_price(*prices) / _compute_typical_price(input_price, output_price)
    change = PriceChange(time_ms, min(max(factor, _MIN_FACTOR), _MAX_FACTOR), *prices)
    return msgspec.structs.replace(model, price_changes=(*history, change))


def list_price_corrections(old: ModelSpec, new: ModelSpec, end_time_ms: int) -> dict[int, float]:
    """Return the ratio of the factors of `new` and `old` at each time before `end_time_ms` at which they differ."""
    times = sorted({change.effective_time_ms for change in (*old.price_changes, *new.price_changes)})
    ratios = {time_ms: _get_factor(new, time_ms) / _get_factor(old, time_ms) for time_ms in times}
    return {time_ms: ratio for time_ms, ratio in ratios.items() if ratio != 1 and time_ms < end_time_ms}


def _get_factor(model: ModelSpec, time_ms: int) -> float:
    return next((change.factor for change in reversed(model.price_changes) if change.effective_time_ms <= time_ms), 1.0)


def _compute_typical_price(input_price: float | None, output_price: float | None) -> float:
    return INPUT_TOKEN_SHARE * (input_price or 0) + (1 - INPUT_TOKEN_SHARE) * (output_price or 0)
