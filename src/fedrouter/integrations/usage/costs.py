"""What one answer cost."""

from typing import NamedTuple

from fedrouter.embedders.base import BYTES_PER_TOKEN
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.usage.store import Prices

# A token that is written to the prompt cache costs this share of the input price on top, and more if it stays an hour.
_CACHE_WRITE_SURCHARGE = 0.25
_LONG_CACHE_WRITE_SURCHARGE = 1.0 - _CACHE_WRITE_SURCHARGE


class Usage(NamedTuple):
    """The last fields of a UsageRecord."""

    input_tokens: int
    cached_tokens: int
    output_tokens: int
    cost: float
    is_estimate: bool


def get_prices(settings: ModelSettings) -> Prices | None:
    if settings.input_price is None or settings.cached_input_price is None or settings.output_price is None:
        return None
    return Prices(settings.input_price, settings.cached_input_price, settings.output_price)


def compute_usage(answer: Answer, prices: Prices | None, expected_input_tokens: int, expected_cost: float) -> Usage:
    """The cost is the provider's own, or else the tokens at `prices`, or else `expected_cost`."""
    input_tokens, output_tokens = answer.input_tokens, answer.output_tokens
    is_estimate = answer.cost is None and (prices is None or input_tokens is None or output_tokens is None)
    is_estimate |= answer.is_estimate
    if input_tokens is None:
        input_tokens = expected_input_tokens
    if output_tokens is None:
        output_tokens = (sum(map(len, answer.text_parts)) + answer.other_output_size) // BYTES_PER_TOKEN
    if answer.cost is not None:
        cost = answer.cost
    elif prices is None:
        cost = expected_cost
    else:
        cost = prices.compute_cost(input_tokens, answer.cached_tokens, output_tokens)
        surcharge = _CACHE_WRITE_SURCHARGE * answer.cache_write_tokens
        cost += (surcharge + _LONG_CACHE_WRITE_SURCHARGE * answer.long_cache_write_tokens) * prices.input_price / 1e6
    cached_tokens = answer.cached_tokens
    for iteration in answer.iterations:
        usage = compute_usage(iteration, prices, 0, 0.0)
        input_tokens, cached_tokens = input_tokens + usage.input_tokens, cached_tokens + usage.cached_tokens
        output_tokens += usage.output_tokens
        if answer.cost is None:
            cost, is_estimate = cost + usage.cost, is_estimate or usage.is_estimate
    return Usage(input_tokens, cached_tokens, output_tokens, cost, is_estimate)
