"""Which models can serve a request: by declaration, and by the refusals of similar requests."""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec

from fedrouter.errors import InvalidInputError, NoEligibleModelError
from fedrouter.formats.federation import ModelSpec, TokenPrice
from fedrouter.formats.pricing import DEFAULT_CACHED_PRICE_SHARE, Surcharges
from fedrouter.integrations.rules.circuits import Scope
from fedrouter.integrations.rules.request_fields import UPSTREAM_FALLBACK_FIELDS
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.rules.shared_map import compute_key

# Chinese has about 3 bytes per token where the estimate assumes 4, so this errs toward the larger model.
_CONTEXT_SAFETY_FACTOR = 4 / 3
_MAX_OVERESTIMATE_FACTOR = 2
# A model that has refused `stream_options` gets it again after this time.
STREAM_OPTIONS_RETRY_SECONDS = 600.0


class ModelSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """What a firm declares about one model. docs/gateway.md describes each setting."""

    context_tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None
    unsupported: frozenset[str] = frozenset()
    extra_fields: frozenset[str] = frozenset()
    input_price: TokenPrice | None = None
    cached_input_price: TokenPrice | None = None
    output_price: TokenPrice | None = None
    surcharges: Surcharges = Surcharges()
    cache_seconds: Annotated[float, msgspec.Meta(ge=0)] = 600.0

    def __post_init__(self) -> None:
        if names := sorted(self.extra_fields.intersection((*UPSTREAM_FALLBACK_FIELDS, "extra_body.model"))):
            raise ValueError(f"extra_fields has {names}, with which the upstream would choose the model")
        if (self.input_price is None) != (self.output_price is None):
            raise ValueError("input_price and output_price must be given together")

    def complete_from_pool(self, spec: ModelSpec) -> "ModelSettings":
        """Return a copy with the pool's values where none is declared. It has all three prices, or no `input_price`."""
        input_price, output_price, cached_price = self.input_price, self.output_price, self.cached_input_price
        if input_price is None and None not in (spec.current_input_price, spec.current_output_price):
            input_price, output_price = spec.current_input_price, spec.current_output_price
        if cached_price is None and input_price is not None:
            cached_price = DEFAULT_CACHED_PRICE_SHARE * input_price
            if (list_price := spec.current_cached_input_price) is not None and spec.current_input_price:
                cached_price = list_price * (input_price / spec.current_input_price)
        return msgspec.structs.replace(
            self, context_tokens=min(filter(None, (self.context_tokens, spec.context_tokens)), default=None),
            input_price=input_price, cached_input_price=cached_price, output_price=output_price,
        )  # fmt: skip


def list_stated_prices(models: Mapping[str, ModelSettings]) -> list[ModelSpec]:
    return [
        ModelSpec(name, None, (), entry.input_price, entry.output_price, entry.cached_input_price)
        for name, entry in models.items()
        if entry.input_price is not None
    ]


def estimate_context_tokens(profile: RequestProfile) -> int:
    return int(_CONTEXT_SAFETY_FACTOR * profile.get_required_tokens())


def select_supporting_models(
    models: Mapping[str, ModelSettings], features: frozenset[str]
) -> tuple[tuple[str, ...], tuple[float, ...]]:
    """Return the names and the context sizes of those allowed `models` that support `features`."""
    if not models:
        raise NoEligibleModelError("no configured model is both in the table's pool and in allowed_models")
    if not (names := tuple(name for name, settings in models.items() if features.isdisjoint(settings.unsupported))):
        causes = {name: sorted(features & settings.unsupported) for name, settings in models.items()}
        raise NoEligibleModelError(f"every allowed model declares a feature of the request as unsupported: {causes}")
    return names, tuple(models[name].context_tokens or math.inf for name in names)


def select_fitting_models(names: tuple[str, ...], limits: Sequence[float], profile: RequestProfile) -> tuple[str, ...]:
    """If no context holds the request, the largest is tried, because the request's size is an estimate."""
    token_count = estimate_context_tokens(profile) + profile.max_output_tokens
    if token_count <= min(limits):
        return names
    if token_count > _MAX_OVERESTIMATE_FACTOR * (max_limit := max(limits)):
        raise InvalidInputError(
            f"the request needs about token_count={token_count}, "
            f"and the largest allowed model has context_tokens={max_limit}",
            "context_length_exceeded",
        )
    return tuple(name for name, limit in zip(names, limits, strict=True) if limit >= min(token_count, max_limit))


def get_refusal_scope(profile: RequestProfile, header_lines: bytes) -> Scope:
    """Requests are of one kind with equal features and headers, and sizes within a factor of 2 or below 2,048."""
    sizes = (profile.input_tokens >> 11).bit_length(), (profile.max_output_tokens >> 11).bit_length()
    return _create_scope(profile.features, sizes, header_lines)


@functools.lru_cache(64)
def _create_scope(features: frozenset[str], sizes: tuple[int, int], header_lines: bytes) -> Scope:
    return Scope(compute_key(repr((sorted(features), sizes, header_lines))), 10.0, 600.0)
