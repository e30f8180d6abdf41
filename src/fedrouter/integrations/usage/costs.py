"""What one answer cost."""

from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.rules.request_profile import BYTES_PER_TOKEN
from fedrouter.integrations.usage.store import Prices, UsageRecord
from fedrouter.router.options import RouteOptions

# The Messages API charges this share of the input price on top, for each token that it writes to its cache.
_CACHE_WRITE_SURCHARGE = 0.25


def get_prices(settings: ModelSettings) -> Prices | None:
    if settings.input_price is None or settings.cached_input_price is None or settings.output_price is None:
        return None
    return Prices(settings.input_price, settings.cached_input_price, settings.output_price)


def create_usage_record(
    decision: DecisionReport, options: RouteOptions, answer: Answer, prices: Prices | None, now: float
) -> UsageRecord:
    """The cost is the provider's own, or else the tokens at `prices`, or else the decision's `expected_cost`."""
    input_tokens, output_tokens = answer.input_tokens, answer.output_tokens
    is_estimate = answer.cost is None and (prices is None or input_tokens is None or output_tokens is None)
    if input_tokens is None:
        input_tokens = decision.input_tokens
    if output_tokens is None:
        output_tokens = sum(map(len, answer.text_parts)) // BYTES_PER_TOKEN
    if answer.cost is not None:
        cost = answer.cost
    elif prices is None:
        cost = decision.expected_cost
    else:
        cost = prices.compute_cost(input_tokens, answer.cached_tokens, output_tokens)
        cost += _CACHE_WRITE_SURCHARGE * answer.cache_write_tokens * prices.input_price / 1e6
    return UsageRecord(
        get_short_decision_id(decision.decision_id), int(now), decision.model, options.client or "",
        options.matter or "", input_tokens, answer.cached_tokens, output_tokens, cost, is_estimate,
    )  # fmt: skip
