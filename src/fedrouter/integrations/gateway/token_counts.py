"""`POST /v1/messages/count_tokens`, which Anthropic's clients call to keep a prompt within the context."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import cast

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.http.client import TransferError
from fedrouter.http.server.messages import encode_json_reply
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.requests import ModelRequest
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.routed_request import RoutedRequest
from fedrouter.integrations.rules.capabilities import estimate_context_tokens
from fedrouter.integrations.rules.request_profile import create_profile

_TIMEOUT_SECONDS = 10.0


class TokenCount(msgspec.Struct):
    input_tokens: int
    is_estimate: bool = False


async def count_tokens(request: ModelRequest, start_routing: Callable[[], RoutedRequest]) -> bytes:
    """Ask the provider of a named model. Any model may answer for `auto`, so that gets a local estimate."""
    if request.model != AUTO_MODEL:
        with contextlib.suppress(FedRouterError, TransferError, TimeoutError, msgspec.DecodeError, UnicodeError):
            return encode_json_reply(await _fetch_count(request, start_routing()))
    return encode_json_reply(TokenCount(estimate_context_tokens(create_profile(request.api, request.fields)), True))


async def _fetch_count(request: ModelRequest, routing: RoutedRequest) -> TokenCount:
    """The text leaves the firm, so the call has a decision, under all restrictions."""
    attempt, reply = await routing.start_attempt(request.messages), None
    try:
        reply = cast(Upstream, attempt.endpoint).send_token_count(request)
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            await reply.read_head()
            if reply.status != 200:
                raise TransferError(f"status={reply.status}")
            return msgspec.json.decode(await reply.read_body(), type=TokenCount)
    finally:
        routing.end_token_count(attempt, is_sent=reply is not None and reply.has_connected())
        if reply is not None:
            reply.close()
