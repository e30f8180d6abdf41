"""Reads the `usage` objects of one answer. journal/provider-formats.md lists each provider's fields."""

import re
from collections.abc import Iterable
from typing import Any

import msgspec

from fedrouter.formats.pricing import TokenUsage, Tool

TIER_FIELDS = "service_tier", "speed"
_MAX_TOKEN_COUNT = 2**31 - 1
_NUMBER_TYPES = int, float
_MAX_COST = 1e6
_TICKS_PER_USD = 1e10
_STANDARD_TIERS = (None, "", "auto", "default", "standard", "scale", "on_demand")
_match_lifetime = re.compile(r"(?:ephemeral|ttl)_(\w+?)(?:_input)?_tokens").fullmatch
_TOOLS_BY_ITEM_TYPE: dict[str, Tool] = {
    "web_search_call": "web_search",
    "file_search_call": "file_search",
    "image_generation_call": "image_generation",
}
# The Messages API reports the tokens of these only in `usage.iterations`.
_OMITTED_ITERATIONS = ("compaction", "advisor_message")
# Most replies have none of these, and skip the code that reads them.
_CACHE_FIELDS = frozenset(
    ("cache_creation", "cache_creation_input_tokens", "prompt_cache_hit_tokens", "cache_read_input_tokens")
)
_CACHE_WRITE_DETAILS = frozenset(("cache_write_tokens_details", "cache_creation_token_details", "cache_write_tokens"))
_BILLING_FIELDS = frozenset(
    ("server_tool_use", "cost", "is_byok", "cost_in_usd_ticks", "iterations", "inference_geo", *TIER_FIELDS)
)
_NO_DETAILS: dict[str, Any] = {}


class ReportedUsage(msgspec.Struct, eq=False, gc=False):
    """A count or `cost` is None until the provider reports it. The counts are as in TokenUsage.

    `iterations` holds the server-side calls that the counts omit. `model` is the provider's name of another model
    than the requested one. `is_estimate` means that the counts are not the provider's, or contradict each other.
    """

    input_tokens: int | None = None
    output_tokens: int | None = None
    cost: float | None = None
    model: str | None = None
    cached_tokens: int = 0
    audio_input_tokens: int = 0
    audio_output_tokens: int = 0
    image_output_tokens: int = 0
    is_estimate: bool = False
    uses_stated_cost: bool = True
    is_proxy_cost: bool = False  # `cost` is a proxy's list price, not the provider's bill.
    iterations: "tuple[ReportedUsage, ...]" = ()
    cache_writes: tuple[tuple[str, int], ...] = ()
    _is_inconsistent: bool = False
    _has_uncounted_search: bool = False
    _tiers: dict[str, str] = {}
    _tool_counts: dict[Tool, int] = {}
    _fields: dict[str, Any] | None = None

    def read_usage(self, usage: object) -> None:
        """The counts of a stream are cumulative, but a later event may omit some of them, or repeat them as 0."""
        if not isinstance(usage, dict):
            return
        self._fields = fields = usage if self._fields is None else _merge_fields(self._fields, usage, depth=2)
        if (input_tokens := fields.get("prompt_tokens")) is not None:
            self._read_input(fields, input_tokens, fields.get("prompt_tokens_details"), True)
            self._read_output(fields, fields.get("completion_tokens"), fields.get("completion_tokens_details"))
        else:
            self._read_input(fields, fields.get("input_tokens"), fields.get("input_tokens_details"), False)
            self._read_output(fields, fields.get("output_tokens"), fields.get("output_tokens_details"))
        if not _BILLING_FIELDS.isdisjoint(fields):
            if search_count := _get_count(fields.get("server_tool_use"), "web_search_requests"):
                self._tool_counts["web_search"] = search_count
            self.cost = _read_cost(fields) if self.uses_stated_cost else None
            self.read_service_tier(fields)
            self._read_iterations(get_objects(fields.get("iterations")))

    def read_service_tier(self, document: dict[str, Any]) -> None:
        """The reply names the tier that served it, which can differ from the requested one."""
        for name in TIER_FIELDS:
            if name in document and isinstance(document[name], str):
                self._tiers[name] = document[name]
        if document.get("inference_geo") == "us":
            self._tiers["inference_geo"] = "inference_geo_us"

    def read_tool_use(self, items: list[dict[str, Any]]) -> None:
        """The Responses API shows its own tools only as output items."""
        item_types = [item.get("type") for item in items]
        for item_type, tool in _TOOLS_BY_ITEM_TYPE.items():
            if count := item_types.count(item_type):
                self._tool_counts[tool] = max(count, self._tool_counts.get(tool, 0))
        if "code_interpreter_call" in item_types:
            self.count_code_execution()

    def count_code_execution(self) -> None:
        """A provider bills the container, however often an answer runs code in it."""
        self._tool_counts["code_execution"] = 1

    def expect_web_search(self) -> None:
        """A chat reply has no count of the searches that its request enabled, so one is assumed."""
        if "web_search" not in self._tool_counts:
            self._tool_counts["web_search"], self._has_uncounted_search = 1, True

    def discard_placeholders(self, output_size: int) -> None:
        """Some servers write 0 for a count that they lack. An answer with `output_size` characters has neither 0."""
        if output_size:
            self.input_tokens, self.output_tokens = self.input_tokens or None, self.output_tokens or None

    def has_estimated_counts(self) -> bool:
        has_counts = self.input_tokens is not None and self.output_tokens is not None
        return self.is_estimate or self._is_inconsistent or self._has_uncounted_search or not has_counts

    def count_tokens(self, default_input_tokens: int, default_output_tokens: int) -> TokenUsage:
        return TokenUsage(
            default_input_tokens if self.input_tokens is None else self.input_tokens, self.cached_tokens,
            default_output_tokens if self.output_tokens is None else self.output_tokens,
            self.cache_writes, self.audio_input_tokens, self.audio_output_tokens, self.image_output_tokens,
            tuple(self._tool_counts.items()) if self._tool_counts else (),
            select_special_tiers(self._tiers.values()) if self._tiers else (),
        )  # fmt: skip

    def _read_input(self, fields: dict[str, Any], count: object, details: Any, is_chat: bool) -> None:
        cached_tokens = self.audio_input_tokens = 0
        if details and isinstance(details, dict):
            cached_tokens = _parse_count(details.get("cached_tokens")) or 0
            self.audio_input_tokens = _parse_count(details.get("audio_tokens")) or 0
            if search_count := _parse_count(details.get("web_search_requests")):  # LiteLLM's field for Gemini.
                self._tool_counts["web_search"] = search_count
        else:
            details = _NO_DETAILS
        if not (_CACHE_FIELDS.isdisjoint(fields) and _CACHE_WRITE_DETAILS.isdisjoint(details)):
            self.cache_writes = _read_cache_writes(fields, details)
            cached_tokens = (
                cached_tokens
                or _parse_count(fields.get("prompt_cache_hit_tokens"))
                or _parse_count(fields.get("cache_read_input_tokens"))
                or 0
            )
        self._is_inconsistent = False
        if (input_tokens := _parse_count(count)) is None:
            return
        if not (is_chat or details):  # Only in the Messages API does `input_tokens` exclude the cache.
            input_tokens += cached_tokens + sum(count for _, count in self.cache_writes)
        elif cached_tokens > input_tokens:
            input_tokens, self._is_inconsistent = input_tokens + cached_tokens, True
        self.input_tokens, self.cached_tokens = input_tokens, cached_tokens

    def _read_output(self, fields: dict[str, Any], count: object, details: object) -> None:
        """xAI and Gemini omit reasoning from the output's count, and include it in `total_tokens`."""
        output_tokens, reasoning_tokens = _parse_count(count), 0
        if isinstance(details, dict):
            self.audio_output_tokens = _parse_count(details.get("audio_tokens")) or 0
            self.image_output_tokens = _parse_count(details.get("image_tokens")) or 0
            reasoning_tokens = _parse_count(details.get("reasoning_tokens")) or 0
        total_tokens = _parse_count(fields.get("total_tokens")) or 0
        excess = 0 if self.input_tokens is None else total_tokens - self.input_tokens - (output_tokens or 0)
        if output_tokens is None and excess <= 0:
            return
        output_tokens = output_tokens or 0
        if excess > 0:
            output_tokens += excess  # Output has the highest price.
            self._is_inconsistent |= excess != reasoning_tokens
        if reasoning_tokens > output_tokens:
            output_tokens, self._is_inconsistent = output_tokens + reasoning_tokens, True
        self.output_tokens = output_tokens

    def _read_iterations(self, entries: list[dict[str, Any]]) -> None:
        fallback = next((entry for entry in entries if entry.get("type") == "fallback_message"), None)
        if fallback is not None:
            self.model = str(fallback.get("model"))
        self.iterations = ()
        for entry in entries:
            # An attempt that another model took over may be billed too.
            is_declined = fallback is not None and entry.get("model") != fallback.get("model")
            if is_declined or entry.get("type") in _OMITTED_ITERATIONS:
                self.iterations += (iteration := ReportedUsage(),)
                iteration.read_usage(entry | {"iterations": None})
                iteration.model, iteration._tiers = str(entry["model"]) if entry.get("model") else None, self._tiers


def select_special_tiers(tiers: Iterable[object]) -> tuple[str, ...]:
    return tuple({tier for tier in tiers if isinstance(tier, str) and tier not in _STANDARD_TIERS})


def get_objects(value: object) -> list[dict[str, Any]]:
    return [entry for entry in value if isinstance(entry, dict)] if isinstance(value, list) else []


def _merge_fields(old_fields: dict[str, Any], new_fields: dict[str, Any], depth: int) -> dict[str, Any]:
    fields = old_fields.copy()
    for name, value in new_fields.items():
        if depth and isinstance(value, dict) and isinstance(old_value := fields.get(name), dict):
            fields[name] = _merge_fields(old_value, value, depth - 1)
        elif value or (value is not None and fields.get(name) is None):
            fields[name] = value
    return fields


def _read_cache_writes(fields: dict[str, Any], details: dict[str, Any]) -> tuple[tuple[str, int], ...]:
    """LiteLLM moves Anthropic's `cache_creation` into the details."""
    lifetimes = (
        fields.get("cache_creation")
        or details.get("cache_write_tokens_details")
        or details.get("cache_creation_token_details")
    )
    counts = {
        match[1]: count
        for name in (lifetimes if isinstance(lifetimes, dict) else ())
        if (match := _match_lifetime(name)) and (count := _get_count(lifetimes, name))
    }
    write_count = _get_count(fields, "cache_creation_input_tokens") or _get_count(details, "cache_write_tokens")
    if (unstated_count := (write_count or 0) - sum(counts.values())) > 0:
        counts[""] = unstated_count
    return tuple(counts.items())


def _read_cost(fields: dict[str, Any]) -> float | None:
    """With the customer's own key, OpenRouter's `cost` is only its fee."""
    cost = _get_amount(fields, "cost", _MAX_COST)
    if fields.get("is_byok"):
        upstream_cost = _get_amount(fields.get("cost_details"), "upstream_inference_cost", _MAX_COST)
        return upstream_cost + cost if upstream_cost else None
    return cost or _get_amount(fields, "cost_in_usd_ticks", _MAX_COST * _TICKS_PER_USD) / _TICKS_PER_USD or None


def _get_amount(fields: object, name: str, max_amount: float) -> float:
    amount = fields.get(name) if isinstance(fields, dict) else None
    return float(amount) if isinstance(amount, _NUMBER_TYPES) and 0 < amount <= max_amount else 0.0


def _get_count(fields: object, name: str) -> int | None:
    return _parse_count(fields.get(name)) if isinstance(fields, dict) else None


def _parse_count(count: object) -> int | None:
    if count is None:
        return None
    return int(count) if isinstance(count, _NUMBER_TYPES) and 0 <= count <= _MAX_TOKEN_COUNT else None
