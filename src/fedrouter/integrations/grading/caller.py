"""Chat calls that fedrouter makes by itself."""

import asyncio
import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec

from fedrouter.formats.pricing import Prices, TokenUsage, compute_call_cost
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.requests import ModelRequest
from fedrouter.integrations.gateway.upstream import UpstreamCall, UpstreamError
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import CHAT_API
from fedrouter.integrations.rules.provider_errors import ErrorKind
from fedrouter.router.options import RouteOptions

_PROMPT_OVERHEAD_TOKENS = 256


class TextWithheldError(Exception):
    """An erasure, an exclusion or a block forbids the request."""


class ModelCaller:
    """Models differ in the name of the output limit, and not all take `response_format`. A refusal shows which."""

    def __init__(self, upstream: Upstream, max_output_tokens: int, response_format: object = None) -> None:
        # The endpoint's `parameters` replace those of a request.
        self.upstream, self.max_output_tokens = upstream, max(max_output_tokens, upstream.max_output_tokens)
        formats = [{}] if response_format is None else [{"response_format": response_format}, {}]
        # A server that does not know `max_completion_tokens` may ignore it, so it comes second.
        limits = {"max_tokens": max_output_tokens}, {"max_completion_tokens": max_output_tokens}
        self._parameter_sets = [{**limit, **entry} for entry in formats for limit in limits]

    def compute_max_cost(self, messages: Sequence[Mapping[str, Any]], prices: Prices) -> float:
        """A token has at least one byte. The provider may use the endpoint's service tier, or the standard one."""
        input_tokens = len(msgspec.json.encode(messages)) + _PROMPT_OVERHEAD_TOKENS
        return max(
            compute_call_cost(TokenUsage(input_tokens, 0, self.max_output_tokens, service_tiers=tiers), prices).amount
            for tiers in ((), self.upstream.service_tiers)
        )

    async def fetch_answer(self, messages: Sequence[Mapping[str, Any]], may_send: Callable[[], bool]) -> Answer:
        """Raise UpstreamError, or TextWithheldError unless `may_send()` holds right before each request."""
        for parameters in list(self._parameter_sets):
            if not may_send():
                raise TextWithheldError
            try:
                answer = await self._call_upstream({"messages": messages, **parameters})
            except UpstreamError as error:
                if error.kind is not ErrorKind.CAPABILITY:
                    raise
                refusal = error
            else:
                self._parameter_sets.sort(key=parameters.__ne__)
                return answer
        raise refusal

    async def _call_upstream(self, fields: dict[str, Any]) -> Answer:
        request = ModelRequest(CHAT_API, fields, fields, b"", self.upstream.model, False, RouteOptions())
        call = UpstreamCall(self.upstream, request)
        timer = asyncio.get_running_loop().call_later(self.upstream.timeout_seconds, call.enforce_deadline, math.inf)
        try:
            await call.read_start()
            return call.answer
        finally:
            timer.cancel()
            call.close()
