"""Whether an operator's new price is more likely a typing error than a provider's. See journal/price-preview.md."""

from collections.abc import Iterator, Sequence

from fedrouter.formats.federation import ModelSpec

# Below the factor of 10 of a misplaced decimal point, and above a price cut of 80%.
MAX_PLAUSIBLE_RATIO = 6.0


def list_price_warnings(old_pool: Sequence[ModelSpec], model: ModelSpec) -> Iterator[str]:
    """Yield why the prices of `model` are implausible. `old_pool` has the earlier prices, also of retired models."""
    old = next((entry for entry in old_pool if entry.name == model.name), ModelSpec(model.name))
    old_prices, prices = _get_prices(old), _get_prices(model)
    has_list_prices = any(price is not None for price in old_prices.values())
    if not has_list_prices:
        yield from _check_ratio("price_factor", old.price_factor, model.price_factor)
    for name, price in prices.items():
        if (old_price := old_prices[name]) and price is not None:
            yield from _check_ratio(name, old_price, price)
        elif price and price != old_price:
            # A model may be cheaper or dearer than all others, but not by the factor of a wrong unit.
            others = [value for entry in old_pool if (value := _get_prices(entry)[name])]
            if others and not min(others) / MAX_PLAUSIBLE_RATIO**2 <= price <= max(others) * MAX_PLAUSIBLE_RATIO**2:
                yield f"{name}={price:g} is far outside the other models' {min(others):g} to {max(others):g}"
    for lower, higher in (("input_price", "output_price"), ("cached_input_price", "input_price")):
        if _exceeds(prices[lower], prices[higher]) and not _exceeds(old_prices[lower], old_prices[higher]):
            yield f"{lower}={prices[lower]:g} exceeds {higher}={prices[higher]:g}"


def _get_prices(model: ModelSpec) -> dict[str, float | None]:
    return {
        "input_price": model.current_input_price,
        "output_price": model.current_output_price,
        "cached_input_price": model.current_cached_input_price,
    }


def _check_ratio(name: str, old_value: float, value: float) -> Iterator[str]:
    if not 1 / MAX_PLAUSIBLE_RATIO <= value / old_value <= MAX_PLAUSIBLE_RATIO:
        yield f"{name}={value:g} is {value / old_value:.3g} times the current {old_value:g}"


def _exceeds(price: float | None, limit: float | None) -> bool:
    return price is not None and limit is not None and price > limit
