"""Which models can serve a request: by declaration, and by the status with which a provider turns it down."""

import functools
import re
from collections.abc import Collection
from typing import Annotated

import msgspec

from fedrouter.errors import InvalidInputError, NoEligibleModelError
from fedrouter.formats.federation import ModelSpec, TokenPrice
from fedrouter.integrations.rules.circuits import Scope
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.rules.shared_map import compute_key

# Chinese has about 3 bytes per token where the estimate assumes 4, so this errs toward the larger model.
_CONTEXT_SAFETY_FACTOR = 4 / 3
_MAX_OVERESTIMATE_FACTOR = 2
# What the large providers charge for a cached token, as a share of the input price.
DEFAULT_CACHED_PRICE_SHARE = 0.1
# These concern the key, the account or the provider's load, whatever the request holds. Groq uses 498 and 499.
_PROVIDER_FAULT_STATUSES = frozenset((401, 402, 408, 409, 429, 498, 499))

# These say that an upstream lacks the API or the model, and nothing about the request.
MISSING_ENDPOINT_STATUSES = frozenset((404, 405, 501))
# A model that has refused `stream_options` gets it again after this time.
STREAM_OPTIONS_RETRY_SECONDS = 600.0
_CONTENT_FILTER_PATTERN = re.compile(rb"content[ _]?(filter|policy|management|moderation)", re.IGNORECASE)
_CONTEXT_LENGTH_PATTERN = re.compile(rb"context[ _]?(length|window)", re.IGNORECASE)


class ModelSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """What a firm declares about one model. docs/gateway.md describes each setting."""

    context_tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None
    unsupported: frozenset[str] = frozenset()
    input_price: TokenPrice | None = None
    cached_input_price: TokenPrice | None = None
    output_price: TokenPrice | None = None
    cache_seconds: Annotated[float, msgspec.Meta(ge=0)] = 600.0

    def __post_init__(self) -> None:
        if (self.input_price is None) != (self.output_price is None):
            raise ValueError("input_price and output_price must be given together")

    def complete_from_pool(self, spec: ModelSpec) -> "ModelSettings":
        """Return a copy with the pool's values where none is declared. It has all three prices, or no `input_price`."""
        input_price, output_price, cached_price = self.input_price, self.output_price, self.cached_input_price
        if input_price is None and None not in (spec.current_input_price, spec.current_output_price):
            input_price, output_price = spec.current_input_price, spec.current_output_price
        if cached_price is None and input_price is not None:
            cached_price = DEFAULT_CACHED_PRICE_SHARE * input_price
        return msgspec.structs.replace(
            self, context_tokens=min(filter(None, (self.context_tokens, spec.context_tokens)), default=None),
            input_price=input_price, cached_input_price=cached_price, output_price=output_price,
        )  # fmt: skip


def select_capable_models(
    models: Collection[tuple[str, ModelSettings]], allowed_models: Collection[str] | None, profile: RequestProfile
) -> list[str]:
    """Return the allowed models that support the request's features and whose context holds it."""
    allowed = models if allowed_models is None else [entry for entry in models if entry[0] in allowed_models]
    if not allowed:
        raise NoEligibleModelError("no configured model is both in the table's pool and in allowed_models")
    features = profile.features
    capable = [entry for entry in allowed if features.isdisjoint(entry[1].unsupported)]
    if not capable:
        causes = {name: sorted(features & settings.unsupported) for name, settings in allowed}
        raise NoEligibleModelError(f"every allowed model declares a feature of the request as unsupported: {causes}")
    token_count = int(_CONTEXT_SAFETY_FACTOR * profile.input_tokens) + profile.max_output_tokens
    if fitting := [name for name, settings in capable if token_count <= (settings.context_tokens or token_count)]:
        return fitting
    max_limit = max(settings.context_tokens or 0 for _, settings in capable)
    if token_count > _MAX_OVERESTIMATE_FACTOR * max_limit:
        raise InvalidInputError(
            f"the request needs about token_count={token_count}, "
            f"and the largest allowed model has context_tokens={max_limit}",
            "context_length_exceeded",
        )
    return [name for name, settings in capable if settings.context_tokens == max_limit]


def limit_input_tokens(input_tokens: int, profile: RequestProfile, settings: ModelSettings | None) -> int:
    """Return what remains of `input_tokens` once the provider has truncated the request's stored turns to fit."""
    if settings is None or settings.context_tokens is None:
        return input_tokens
    max_tokens = int((settings.context_tokens - profile.max_output_tokens) / _CONTEXT_SAFETY_FACTOR)
    return max(profile.input_tokens, min(input_tokens, max_tokens))


def is_refusal(status: int) -> bool:
    """Return whether an error status says that a working provider does not take this request."""
    return status == 501 or (400 <= status < 500 and status not in _PROVIDER_FAULT_STATUSES)


def is_content_filter_error(body: bytes) -> bool:
    return _CONTENT_FILTER_PATTERN.search(body) is not None


def mentions_stream_options(body: bytes) -> bool:
    return b"stream_options" in body or b"include_usage" in body


def may_refuse_stream_options(status: int, body: bytes) -> bool:
    """A provider need not name the parameter, so only a refusal that states another cause rules it out."""
    has_other_cause = status in (*MISSING_ENDPOINT_STATUSES, 413) or is_content_filter_error(body)
    has_other_cause |= _CONTEXT_LENGTH_PATTERN.search(body) is not None
    return is_refusal(status) and (mentions_stream_options(body) or not has_other_cause)


def get_refusal_scope(profile: RequestProfile) -> Scope:
    """Requests are of one kind if they have the same features, and sizes within a factor of 2 or below 2,048 tokens."""
    sizes = (profile.input_tokens >> 11).bit_length(), (profile.max_output_tokens >> 11).bit_length()
    return _create_scope(profile.features, sizes)


@functools.lru_cache(64)
def _create_scope(features: frozenset[str], sizes: tuple[int, int]) -> Scope:
    return Scope(compute_key(repr((sorted(features), sizes))), 10.0, 600.0)
