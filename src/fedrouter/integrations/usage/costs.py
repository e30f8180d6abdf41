"""What one answer cost, and who stated that."""

from collections.abc import Mapping
from typing import NamedTuple

from fedrouter.embedders.base import BYTES_PER_TOKEN
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.pricing import DEFAULT_CACHED_PRICE_SHARE, CostSource, Prices, TokenUsage, compute_call_cost
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.capabilities import ModelSettings


class Tariff(NamedTuple):
    """The prices of one model. The last two fields are set only if they are the pool's list prices."""

    prices: Prices
    table_version: int | None = None
    registered_prices: Prices | None = None


class Usage(NamedTuple):
    """The last fields of a UsageRecord."""

    input_tokens: int
    cached_tokens: int
    output_tokens: int
    cost: float
    is_estimate: bool
    cost_source: CostSource
    price_version: int | None = None
    price_factor: float | None = None
    is_substituted: bool = False


def create_tariff(settings: ModelSettings, spec: ModelSpec, table_version: int | None) -> Tariff | None:
    """Use the firm's own prices, or else the list prices of `spec`."""

    def create_prices(input_price: float, cached_price: float | None, output_price: float) -> Prices:
        cached_price = DEFAULT_CACHED_PRICE_SHARE * input_price if cached_price is None else cached_price
        return Prices(input_price, cached_price, output_price, settings.surcharges)

    completed = settings.complete_from_pool(spec)
    if completed.input_price is None or completed.output_price is None:
        return None
    prices = create_prices(completed.input_price, completed.cached_input_price, completed.output_price)
    if settings.input_price is not None:
        return Tariff(prices)
    # The cache keeps its share of the input price, so that the factor of a row does not depend on its cache hits.
    input_price, output_price = spec.input_price or 0.0, spec.output_price or 0.0
    cached_price = prices.cached_input_price * input_price / prices.input_price if prices.input_price else None
    return Tariff(prices, table_version, create_prices(input_price, cached_price, output_price))


def compute_usage(
    answer: Answer, tariff: Tariff | None, expected_input_tokens: int, expected_cost: float,
    tariffs_by_provider_name: Mapping[str, Tariff] = {},
) -> Usage:  # fmt: skip
    """The cost is the provider's own, or else the tokens at `tariff`, or else `expected_cost`.

    A model that the provider has used by itself is priced from `tariffs_by_provider_name`, or as the dearest of them.
    """
    reported = answer.usage
    reported.discard_placeholders(output_size := answer.get_output_size())
    calls = [(reported, reported.count_tokens(expected_input_tokens, output_size // BYTES_PER_TOKEN))]
    calls += [(iteration, iteration.count_tokens(0, 0)) for iteration in reported.iterations]
    counts = [sum(getattr(tokens, name) for _, tokens in calls) for name in Usage._fields[:3]]
    usage = Usage(counts[0], counts[1], counts[2], expected_cost, True, "estimate", is_substituted=bool(reported.model))
    if reported.cost is not None and not reported.is_estimate:
        return usage._replace(cost=reported.cost, is_estimate=False, cost_source="provider")
    if reported.cost is not None or tariff is None:
        return usage._replace(cost=expected_cost if reported.cost is None else reported.cost)
    cost, is_estimate = 0.0, False
    for call, tokens in calls:
        candidates = [tariff]
        if call.model is not None:
            known_tariff = tariffs_by_provider_name.get(call.model)
            candidates = [known_tariff] if known_tariff else [tariff, *tariffs_by_provider_name.values()]
        call_cost = max(compute_call_cost(tokens, candidate.prices) for candidate in candidates)
        cost += call_cost.amount
        is_estimate |= call_cost.is_assumed or call.has_estimated_counts() or call.model is not None
    if is_estimate:
        return usage._replace(cost=cost)
    usage = usage._replace(cost=cost, is_estimate=False)
    if tariff.registered_prices is None:
        return usage._replace(cost_source="firm_price")
    factor = _compute_price_factor(cost, [tokens for _, tokens in calls], tariff.registered_prices)
    return usage._replace(cost_source="list_price", price_version=tariff.table_version, price_factor=factor)


def _compute_price_factor(cost: float, calls: list[TokenUsage], registered_prices: Prices) -> float | None:
    """No factor relates a price of 0 to another."""
    registered_cost = sum(compute_call_cost(tokens, registered_prices).amount for tokens in calls)
    return cost / registered_cost if cost and registered_cost else None
