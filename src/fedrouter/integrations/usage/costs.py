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


def estimate_usage(tariff: Tariff | None, input_tokens: int, min_cost: float, has_web_search: bool) -> Usage:
    """Return the usage of a call of whose answer nothing is known."""
    if tariff is not None:
        tokens = TokenUsage(input_tokens, 0, 0, tool_counts=(("web_search", 1),) if has_web_search else ())
        min_cost = max(min_cost, compute_call_cost(tokens, tariff.prices).amount)
    return Usage(input_tokens, 0, 0, min_cost, True, "estimate")


def compute_usage(
    answer: Answer, tariff: Tariff | None, expected_input_tokens: int, expected_cost: float,
    tariffs_by_provider_name: Mapping[str, Tariff] = {},
) -> Usage:  # fmt: skip
    """The cost is the provider's own, or else the tokens at `tariff`, or else `expected_cost`.

    A model that the provider has used by itself is priced from `tariffs_by_provider_name`, or as the dearest of them.
    """
    reported, output_size = answer.usage, 0
    if not (reported.input_tokens and reported.output_tokens):
        reported.discard_placeholders(output_size := answer.get_output_size())
    tokens = reported.count_tokens(expected_input_tokens, output_size // BYTES_PER_TOKEN)
    input_tokens, cached_tokens, output_tokens = tokens.input_tokens, tokens.cached_tokens, tokens.output_tokens
    calls, is_substituted = [(reported, tokens)], bool(reported.model)
    for iteration in reported.iterations:
        calls.append((iteration, tokens := iteration.count_tokens(0, 0)))
        input_tokens, cached_tokens = input_tokens + tokens.input_tokens, cached_tokens + tokens.cached_tokens
        output_tokens += tokens.output_tokens
    cost, is_estimate, version, factor = 0.0, False, None, None
    source: CostSource = "firm_price"
    if reported.cost is not None and not (reported.is_proxy_cost and tariff is not None):
        cost, is_estimate, source = reported.cost, reported.is_estimate, "provider"
    elif tariff is None:
        cost, is_estimate = expected_cost, True
    else:
        for call, tokens in calls:
            if call.model is None:
                amount, is_assumed = compute_call_cost(tokens, tariff.prices)
            else:
                known_tariff, is_assumed = tariffs_by_provider_name.get(call.model), True
                candidates = [known_tariff] if known_tariff else [tariff, *tariffs_by_provider_name.values()]
                amount = max(compute_call_cost(tokens, candidate.prices).amount for candidate in candidates)
            cost, is_estimate = cost + amount, is_estimate or is_assumed or call.has_estimated_counts()
        if not is_estimate and tariff.registered_prices is not None:
            source, version = "list_price", tariff.table_version
            factor = _compute_price_factor(cost, [tokens for _, tokens in calls], tariff.registered_prices)
    source = "estimate" if is_estimate else source
    return Usage(input_tokens, cached_tokens, output_tokens, cost, is_estimate, source, version, factor, is_substituted)


def _compute_price_factor(cost: float, calls: list[TokenUsage], registered_prices: Prices) -> float | None:
    """No factor relates a price of 0 to another."""
    registered_cost = sum(compute_call_cost(tokens, registered_prices).amount for tokens in calls)
    return cost / registered_cost if cost and registered_cost else None
