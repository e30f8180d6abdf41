"""How a new price enters a model's price history, free of I/O."""

import math

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import NewPrice
from fedrouter.formats.federation import INPUT_TOKEN_SHARE, ModelSpec, PriceChange
from fedrouter.policy.derivation import has_replaced_free_price

_MIN_FACTOR, _MAX_FACTOR = 1e-6, 1e6


def change_price(model: ModelSpec, request: NewPrice, now_ms: int) -> ModelSpec:
    """Return `model` with the new price. Changes recorded for the same or a later time are replaced."""
    if request.cached_input_price is None:
        return _change_token_prices(model, request, now_ms)
    if (request.factor, request.input_price, request.output_price) != (None, None, None):
        model = _change_token_prices(model, request, now_ms)
    if model.current_input_price is None:
        raise InvalidInputError(f"cached_input_price needs an input_price, which model={model.name!r} lacks")
    # No stored cost is restated by this price, so it needs no entry of its own in the history.
    if not model.price_changes:
        return msgspec.structs.replace(model, cached_input_price=request.cached_input_price)
    change = msgspec.structs.replace(model.price_changes[-1], cached_input_price=request.cached_input_price)
    return msgspec.structs.replace(model, price_changes=(*model.price_changes[:-1], change))


def _change_token_prices(model: ModelSpec, request: NewPrice, now_ms: int) -> ModelSpec:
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
    new_model = msgspec.structs.replace(model, input_price=input_price, output_price=output_price)
    if has_replaced_free_price(model, new_model):
        # The history keeps the 0, and its factors are relative to the new registered prices.
        times = sorted({0, *(change.effective_time_ms for change in history)} - {time_ms})
        history = tuple(
            _create_change(new_model, start_ms, *model.get_list_prices(_find_change(model, start_ms)))
            if any(registered_prices)
            # A model without any price has no ratio to its new one.
            else PriceChange(start_ms, 1.0, *registered_prices)
            for start_ms in times
        )
    elif not any(registered_prices):
        # A first list price describes the costs that firms already log, so it rescales none of them.
        return new_model
    return msgspec.structs.replace(new_model, price_changes=(*history, _create_change(new_model, time_ms, *prices)))


def _create_change(
    model: ModelSpec, time_ms: int, input_price: float | None, output_price: float | None
) -> PriceChange:
    factor = _compute_typical_price(input_price, output_price) / _compute_typical_price(*model.get_list_prices())
    return PriceChange(time_ms, min(max(factor, _MIN_FACTOR), _MAX_FACTOR), input_price, output_price)


def list_price_corrections(old: ModelSpec, new: ModelSpec, end_time_ms: int) -> list[tuple[int, float]]:
    """Return each time before `end_time_ms` at which a price of `new` and `old` differs, with the ratio.

    No ratio relates a registered price of 0 to its replacement; see `raise_free_costs`.
    """
    if has_replaced_free_price(old, new):
        return []
    times = sorted({change.effective_time_ms for change in (*old.price_changes, *new.price_changes)})
    return [
        (time_ms, new_price / old_price)
        for time_ms in times
        for old_price, new_price in zip(_get_prices(old, time_ms), _get_prices(new, time_ms), strict=True)
        if time_ms < end_time_ms and old_price and new_price and not math.isclose(old_price, new_price)
    ]


def compute_ratio_range(old: ModelSpec, new: ModelSpec, end_time_ms: int) -> tuple[float, float]:
    """Return the least and the greatest ratio of what a row before `end_time_ms` has paid to its price under `old`."""
    ratios = [1.0, *(ratio for _, ratio in list_price_corrections(old, new, end_time_ms))]
    return min(ratios), max(ratios)


def _find_change(model: ModelSpec, time_ms: int) -> PriceChange | None:
    return next((change for change in reversed(model.price_changes) if change.effective_time_ms <= time_ms), None)


def _get_prices(model: ModelSpec, time_ms: int) -> tuple[float | None, ...]:
    """Return the factor for a typical request, which clients divide by, and the list prices."""
    change = _find_change(model, time_ms)
    return 1.0 if change is None else change.factor, *model.get_list_prices(change)


def _compute_typical_price(input_price: float | None, output_price: float | None) -> float:
    return INPUT_TOKEN_SHARE * (input_price or 0) + (1 - INPUT_TOKEN_SHARE) * (output_price or 0)
