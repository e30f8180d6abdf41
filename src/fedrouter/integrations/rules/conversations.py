"""Keeps a conversation on its model. journal/conversations.md compares the rules that were tried."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from fedrouter.formats.pricing import DEFAULT_CACHED_PRICE_SHARE
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.rules.shared_map import SharedMap, compute_key
from fedrouter.policy.decision import ModelEstimate

_HALF_WORD_MASK = 2**32 - 1
# For a model without prices: a typical answer costs as much as this many input tokens.
_TYPICAL_ANSWER_INPUT_TOKENS = 2000


class PreviousTurn(NamedTuple):
    """`token_count` is the size of that turn's prompt: what the provider has cached, or under an ID has stored."""

    model: str
    token_count: int
    age_seconds: float


class Conversations:
    """Remembers which of `models` answered a request, under keys that the conversation's next request repeats."""

    def __init__(self, entries: SharedMap, models: Iterable[str]) -> None:
        self._entries = entries
        self._tags_by_model: dict[str, int] = {}
        self.add_models(models)

    def add_models(self, models: Iterable[str]) -> None:
        self._tags_by_model |= {model: compute_key(model) & _HALF_WORD_MASK for model in models}
        self._models_by_tag = {tag: model for model, tag in self._tags_by_model.items()}

    def record_turn(self, keys: Iterable[int], model: str, token_count: int, now: float) -> None:
        for key in keys:
            self._entries.set_value(key, self._tags_by_model[model] << 32 | min(token_count, _HALF_WORD_MASK), now)

    def find_turn(self, key: int, now: float) -> PreviousTurn | None:
        if (entry := self._entries.get_entry(key)) and (model := self._models_by_tag.get(entry[0] >> 32)):
            return PreviousTurn(model, entry[0] & _HALF_WORD_MASK, now - entry[1])
        return None


def compute_cache_saving(turn: PreviousTurn, settings: ModelSettings, expected_cost: float, input_tokens: int) -> float:
    """Return the USD that the prompt cache saves if the model of `turn` answers again."""
    if turn.age_seconds > settings.cache_seconds:
        return 0.0
    cached_tokens = min(turn.token_count, input_tokens)
    if settings.input_price is None or settings.cached_input_price is None:
        cached_share = cached_tokens / (input_tokens + _TYPICAL_ANSWER_INPUT_TOKENS)
        return (1 - DEFAULT_CACHED_PRICE_SHARE) * cached_share * expected_cost
    return cached_tokens * (settings.input_price - settings.cached_input_price) / 1e6


def should_hold_model(
    model: str, estimates: Mapping[str, ModelEstimate], cache_saving: float, cost_weight: float
) -> bool:
    """A switch pays only if it raises the utility less margin by more than the cache is worth."""
    bounds = {name: entry.quality - entry.margin - cost_weight * entry.cost for name, entry in estimates.items()}
    return bounds[model] + cost_weight * cache_saving >= max(bounds.values())
