"""The price of one call to a model, from its token counts. See journal/call-pricing.md."""

from collections.abc import Mapping
from typing import Annotated, Any, Literal, NamedTuple, TypeVar

import msgspec
from msgspec.structs import astuple
from numpy.typing import NDArray

from fedrouter.formats.federation import ModelSpec, PriceChange, TokenPrice

# Who stated a cost: the provider, the pool's list prices, the firm's own prices, or nobody.
CostSource = Literal["provider", "list_price", "firm_price", "estimate"]
Tool = Literal["web_search", "file_search", "code_execution", "image_generation"]
PriceFactor = Annotated[float, msgspec.Meta(ge=0, le=1000)]
CountT = TypeVar("CountT", float, NDArray[Any])

TOKENS_PER_PRICE_UNIT = 1e6
# What most providers charge for a cached token, as a share of the input price.
DEFAULT_CACHED_PRICE_SHARE = 0.1
# Multiples of the input price by the cache entry's lifetime. "" is an unstated lifetime, which is the shortest.
_CACHE_WRITE_FACTORS = {"": 1.25, "5m": 1.25, "30m": 1.25, "1h": 2.0, "12h": 2.5}

# The values below apply where a model's own are undeclared. A cost that depends on one is an estimate.
_ASSUMED_TIER_FACTORS = {"flex": 0.5, "batch": 0.5, "priority": 2.0, "fast": 2.0, "inference_geo_us": 1.1}
_UNKNOWN_TIER_FACTOR = 6.0
_ASSUMED_AUDIO_INPUT_FACTOR, _ASSUMED_AUDIO_OUTPUT_FACTOR = 17.0, 8.5
_ASSUMED_IMAGE_OUTPUT_FACTOR = 12.0
_ASSUMED_TOOL_PRICES = {"web_search": 0.014, "file_search": 0.0025, "code_execution": 0.03, "image_generation": 0.25}


class LongContextPrices(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """With more input tokens than `above_tokens`, every token of a call costs these multiples of its price."""

    above_tokens: Annotated[int, msgspec.Meta(ge=0)] = 0
    input_factor: PriceFactor = 1.0
    output_factor: PriceFactor = 1.0


_ASSUMED_LONG_CONTEXT = LongContextPrices(200_000, 2.0, 1.5)


class Surcharges(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """What a model charges beyond its three token prices. The last four prices are in USD per use of a tool."""

    long_context: LongContextPrices | None = None
    service_tiers: Mapping[str, PriceFactor] = {}
    cache_writes: Mapping[str, PriceFactor] = {}
    audio_input_price: TokenPrice | None = None
    audio_output_price: TokenPrice | None = None
    image_output_price: TokenPrice | None = None
    web_search_price: TokenPrice | None = None
    file_search_price: TokenPrice | None = None
    code_execution_price: TokenPrice | None = None
    image_generation_price: TokenPrice | None = None


class Prices(msgspec.Struct, frozen=True, omit_defaults=True):
    """In USD per million tokens."""

    input_price: float
    cached_input_price: float
    output_price: float
    surcharges: Surcharges = Surcharges()

    def compute_base_cost(
        self, input_tokens: CountT, cached_tokens: CountT | int, output_tokens: CountT | int
    ) -> CountT:
        """Return the USD without any surcharge. It is linear, so the counts may be sums over calls, or arrays."""
        input_cost = (input_tokens - cached_tokens) * self.input_price + cached_tokens * self.cached_input_price
        cost: CountT = (input_cost + output_tokens * self.output_price) / TOKENS_PER_PRICE_UNIT
        return cost


def get_cached_price_share(model: ModelSpec) -> float:
    """Return the current price of a cached token as a share of the input price."""
    cached_price, input_price = model.current_cached_input_price, model.current_input_price
    return (
        min(cached_price / input_price, 1) if cached_price is not None and input_price else DEFAULT_CACHED_PRICE_SHARE
    )


def get_list_prices(model: ModelSpec, change: PriceChange | None = None) -> Prices | None:
    """Return the prices under `change`, or else at registration, if the model has both list prices."""
    input_price, output_price = model.get_list_prices(change)
    if input_price is None or output_price is None:
        return None
    return Prices(input_price, input_price * get_cached_price_share(model), output_price)


class TokenUsage(msgspec.Struct, frozen=True, gc=False):
    """What one call used.

    `input_tokens` includes `cached_tokens`, `audio_input_tokens` and `cache_writes`, which has pairs of a lifetime
    and a token count. `output_tokens` includes reasoning, `audio_output_tokens` and `image_output_tokens`.
    `service_tiers` omits the standard tier. Each field after `output_tokens` can cause a surcharge.
    """

    input_tokens: int
    cached_tokens: int
    output_tokens: int
    cache_writes: tuple[tuple[str, int], ...] = ()
    audio_input_tokens: int = 0
    audio_output_tokens: int = 0
    image_output_tokens: int = 0
    tool_counts: tuple[tuple[Tool, int], ...] = ()
    service_tiers: tuple[str, ...] = ()


class CallCost(NamedTuple):
    """`amount` is in USD. `is_assumed` means that it depends on a surcharge that nobody has declared."""

    amount: float
    is_assumed: bool


def compute_call_cost(usage: TokenUsage, prices: Prices) -> CallCost:
    long_context = prices.surcharges.long_context or _ASSUMED_LONG_CONTEXT
    if usage.input_tokens > long_context.above_tokens or any(astuple(usage)[3:]):
        return _compute_cost_with_surcharges(usage, prices, long_context)
    return CallCost(
        max(prices.compute_base_cost(usage.input_tokens, usage.cached_tokens, usage.output_tokens), 0.0), False
    )


def _compute_cost_with_surcharges(usage: TokenUsage, prices: Prices, long_context: LongContextPrices) -> CallCost:
    surcharges, assumed_values = prices.surcharges, list[object]()

    def choose_value(declared_value: float | None, assumed_value: float) -> float:
        if declared_value is None:
            assumed_values.append(assumed_value)
        return assumed_value if declared_value is None else declared_value

    input_cost = prices.compute_base_cost(usage.input_tokens, usage.cached_tokens, 0)
    output_cost = prices.compute_base_cost(0, 0, usage.output_tokens)
    for lifetime, token_count in usage.cache_writes:
        factor = surcharges.cache_writes.get(lifetime or "default", _CACHE_WRITE_FACTORS.get(lifetime))
        factor = choose_value(factor, max(_CACHE_WRITE_FACTORS.values()))
        input_cost += (factor - 1) * prices.compute_base_cost(token_count, 0, 0)
    if usage.audio_input_tokens:
        price = choose_value(surcharges.audio_input_price, _ASSUMED_AUDIO_INPUT_FACTOR * prices.input_price)
        input_cost += (price - prices.input_price) * usage.audio_input_tokens / TOKENS_PER_PRICE_UNIT
    if usage.audio_output_tokens:
        price = choose_value(surcharges.audio_output_price, _ASSUMED_AUDIO_OUTPUT_FACTOR * prices.output_price)
        output_cost += (price - prices.output_price) * usage.audio_output_tokens / TOKENS_PER_PRICE_UNIT
    if usage.image_output_tokens:
        price = choose_value(surcharges.image_output_price, _ASSUMED_IMAGE_OUTPUT_FACTOR * prices.output_price)
        output_cost += (price - prices.output_price) * usage.image_output_tokens / TOKENS_PER_PRICE_UNIT
    if usage.input_tokens > long_context.above_tokens:
        input_cost, output_cost = input_cost * long_context.input_factor, output_cost * long_context.output_factor
        assumed_values += [long_context] * (surcharges.long_context is None)
    amount = max(input_cost + output_cost, 0.0)
    for tier in usage.service_tiers:
        amount *= choose_value(
            surcharges.service_tiers.get(tier), _ASSUMED_TIER_FACTORS.get(tier, _UNKNOWN_TIER_FACTOR)
        )
    for tool, count in usage.tool_counts:
        amount += count * choose_value(getattr(surcharges, f"{tool}_price"), _ASSUMED_TOOL_PRICES[tool])
    return CallCost(amount, bool(assumed_values))
