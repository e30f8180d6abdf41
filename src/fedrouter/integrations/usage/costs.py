"""What one answer cost."""

from typing import NamedTuple

from fedrouter.embedders.base import BYTES_PER_TOKEN
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.usage.store import Prices

# The Messages API charges this share of the input price on top, for each token that it writes to its cache.
_CACHE_WRITE_SURCHARGE = 0.25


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
    if input_tokens is None:
        input_tokens = expected_input_tokens
    if output_tokens is None:
        output_tokens = sum(map(len, answer.text_parts)) // BYTES_PER_TOKEN
    if answer.cost is not None:
        cost = answer.cost
    elif prices is None:
        cost = expected_cost
    else:
        cost = prices.compute_cost(input_tokens, answer.cached_tokens, output_tokens)
        cost += _CACHE_WRITE_SURCHARGE * answer.cache_write_tokens * prices.input_price / 1e6
    return Usage(input_tokens, answer.cached_tokens, output_tokens, cost, is_estimate)
