"""Keeps a conversation on its model. journal/conversations.md compares the rules that were tried."""

from collections.abc import Mapping
from typing import NamedTuple

from fedrouter.formats.pricing import DEFAULT_CACHED_PRICE_SHARE
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.policy.decision import ModelEstimate

# For a model without prices: a typical answer costs as much as this many input tokens.
TYPICAL_ANSWER_INPUT_TOKENS = 2000


class PreviousTurn(NamedTuple):
    """`token_count` is the size of that turn's prompt: what the provider has cached, or under an ID has stored."""

    model: str
    token_count: int
    age_seconds: float
    tag: int = 0


def compute_cache_saving(turn: PreviousTurn, settings: ModelSettings, expected_cost: float, input_tokens: int) -> float:
    """Return the USD that the prompt cache saves if the model of `turn` answers again."""
    if turn.age_seconds > settings.cache_seconds:
        return 0.0
    cached_tokens = min(turn.token_count, input_tokens)
    if settings.input_price is None or settings.cached_input_price is None:
        cached_share = cached_tokens / (input_tokens + TYPICAL_ANSWER_INPUT_TOKENS)
        return (1 - DEFAULT_CACHED_PRICE_SHARE) * cached_share * expected_cost
    return cached_tokens * (settings.input_price - settings.cached_input_price) / 1e6


def should_hold_model(
    model: str, estimates: Mapping[str, ModelEstimate], cache_saving: float, cost_weight: float
) -> bool:
    """A switch pays only if it raises the utility less margin by more than the cache is worth."""
    bounds = {name: entry.quality - entry.margin - cost_weight * entry.cost for name, entry in estimates.items()}
    return bounds[model] + cost_weight * cache_saving >= max(bounds.values())
