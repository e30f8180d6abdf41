"""`POST /v1/chat/completions`: route, call an upstream, fall back, and forward the reply."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Mapping

import aiohttp
import msgspec
from aiohttp import web

from fedrouter.errors import NoEligibleModelError, NotFoundError
from fedrouter.integrations.gateway.chat_request import ChatRequest, decode_chat_request
from fedrouter.integrations.gateway.event_stream import encode_event, has_done_event
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.gateway.upstream import TRANSPORT_ERRORS, Upstream, UpstreamError, encode_error
from fedrouter.integrations.text_router import FIELD_NAME, DecisionReport, PreparedQuery, TextRouter

# `x-accel-buffering` keeps nginx in front of the gateway from holding events back.
_STREAM_HEADERS = {"content-type": "text/event-stream", "cache-control": "no-cache", "x-accel-buffering": "no"}
_DRAIN_TIMEOUT_SECONDS = 0.25

_logger = logging.getLogger(__name__)


def create_json_response(body: bytes, status: int = 200, headers: Mapping[str, str] | None = None) -> web.Response:
    return web.Response(body=body, status=status, headers=headers, content_type="application/json")


class CompletionService:
    def __init__(
        self, router: TextRouter, upstreams: Mapping[str, Upstream], session: aiohttp.ClientSession, max_attempts: int
    ) -> None:
        self._router, self._upstreams, self._session, self._max_attempts = router, upstreams, session, max_attempts
        self._context_tokens_by_model = {name: upstream.settings.context_tokens for name, upstream in upstreams.items()}

    async def complete_chat(self, request: web.BaseRequest, body: bytes) -> web.StreamResponse:
        chat = decode_chat_request(body)
        query = await self._router.prepare_query(
            chat.messages, self._get_candidates(chat.model), chat.options, chat.extra_token_count
        )
        failed_models: list[str] = []
        decision = self._route_query(query, failed_models)
        while True:
            try:
                return await self._forward_request(request, chat, decision)
            except UpstreamError as error:
                _log_failure("upstream failed", decision, str(error))
                failed_models.append(decision.model)
                if error.allows_fallback and len(failed_models) < self._max_attempts:
                    with contextlib.suppress(NoEligibleModelError):
                        decision = self._route_query(query, failed_models)
                        continue
                return create_json_response(error.body, error.status, {**error.headers, **decision.create_headers()})

    def _get_candidates(self, model: str) -> Mapping[str, int | None]:
        if model == AUTO_MODEL:
            return self._context_tokens_by_model
        if model not in self._upstreams:
            raise NotFoundError(
                f"model is unknown, expected one of {[AUTO_MODEL, *self._upstreams]}", "model_not_found"
            )
        return {model: self._context_tokens_by_model[model]}

    def _route_query(self, query: PreparedQuery, failed_models: list[str]) -> DecisionReport:
        now = time.monotonic()
        unreachable_models = [name for name in query.models if self._upstreams[name].cooldown_end_time > now]
        return self._router.route_query(query, failed_models, unreachable_models)

    async def _forward_request(
        self, request: web.BaseRequest, chat: ChatRequest, decision: DecisionReport
    ) -> web.StreamResponse:
        """Raise UpstreamError only before the first byte is sent to the caller."""
        async with self._upstreams[decision.model].send_request(self._session, chat.document, chat.is_stream) as reply:
            headers = reply.headers | decision.create_headers()
            content = msgspec.json.encode({**reply.document, FIELD_NAME: decision})
            if reply.remaining_events is None:
                return create_json_response(content, headers=headers)
            response = web.StreamResponse(headers=headers | _STREAM_HEADERS)
            with contextlib.suppress(ConnectionError):  # The caller has disconnected.
                await response.prepare(request)
                await _forward_events(response, encode_event(content), reply.remaining_events, decision)
            return response


async def _forward_events(
    response: web.StreamResponse, first_event: bytes, event_blocks: AsyncIterator[bytes], decision: DecisionReport
) -> None:
    # The first block holds the events that arrived together with `first_event`, so it needs no wait.
    events = first_event + await anext(event_blocks)
    while not has_done_event(events):
        await response.write(events)
        try:
            events = await anext(event_blocks)
        except (StopAsyncIteration, *TRANSPORT_ERRORS) as error:
            # The `openai` client takes a stream that merely ends for a complete answer.
            _log_failure("upstream stream ended early", decision, type(error).__name__)
            message = f"the stream of model={decision.model} ended without [DONE], so the answer is incomplete"
            await response.write_eof(encode_event(encode_error(502, "upstream_interrupted", message)))
            return
    await response.write_eof(events)
    # The upstream connection is reused only if its reply has been read to the end.
    with contextlib.suppress(*TRANSPORT_ERRORS):
        async with asyncio.timeout(_DRAIN_TIMEOUT_SECONDS):
            async for _ in event_blocks:
                pass


def _log_failure(event: str, decision: DecisionReport, cause: str) -> None:
    _logger.warning(event, extra={"model": decision.model, "decision_id": decision.decision_id, "cause": cause})
