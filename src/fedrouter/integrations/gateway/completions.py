"""`POST /v1/chat/completions`: route, call an upstream, fall back, and forward the reply."""

import contextlib
import logging
import time
from collections.abc import Mapping

import msgspec

from fedrouter.embedders.base import PendingVectors
from fedrouter.errors import FedRouterError, NoEligibleModelError, NotFoundError
from fedrouter.http.client import TransferError, encode_headers
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, convert_exception, encode_head, encode_reply
from fedrouter.integrations.gateway.chat_request import ChatRequest, decode_chat_request, decode_messages
from fedrouter.integrations.gateway.errors import encode_error
from fedrouter.integrations.gateway.event_stream import EventReader, encode_event, has_done_event
from fedrouter.integrations.gateway.metrics import GatewayMetrics, Outcome
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.gateway.upstream import Upstream, UpstreamError
from fedrouter.integrations.text_router import FIELD_NAME, DecisionReport, PreparedQuery, TextRouter

# `x-accel-buffering` keeps nginx in front of the gateway from holding events back.
_STREAM_HEADER_LINES = b"cache-control: no-cache\r\nx-accel-buffering: no\r\n"
# After [DONE], the upstream connection is reused if its reply ends within this time.
_DISCARD_TIMEOUT_SECONDS = 0.25

_logger = logging.getLogger(__name__)


class CompletionService:
    def __init__(
        self, router: TextRouter, upstreams: Mapping[str, Upstream], metrics: GatewayMetrics, max_attempts: int
    ) -> None:
        self._router, self._upstreams, self._metrics, self._max_attempts = router, upstreams, metrics, max_attempts
        self._context_tokens_by_model = {name: upstream.settings.context_tokens for name, upstream in upstreams.items()}

    def start_completion(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        """Call the embedder first, so that the rest of the request is decoded and checked while it runs."""
        start_time, messages = time.monotonic(), decode_messages(body)
        pending = self._router.start_embedding(messages)
        connection.reply_from_task(self._complete_chat(connection, head, body, messages, pending, start_time))

    async def _complete_chat(
        self, connection: HttpConnection, head: RequestHead, body: bytes, messages: object, pending: PendingVectors,
        start_time: float,
    ) -> bytes:  # fmt: skip
        """Write the reply, or return it."""
        chat, failed_models = decode_chat_request(body), list[str]()
        try:
            query = await self._router.prepare_query(
                pending, messages, self._get_candidates(chat.model), chat.options, chat.extra_token_count
            )
            decision = self._route_query(query, failed_models)
        except FedRouterError as error:
            if error.code.startswith("embedder_"):
                self._metrics.count_embedder_failure()
                _logger.warning("embedder failed", extra={"cause": str(error)})
            raise
        self._metrics.request_counters.count_duration(time.monotonic() - start_time, 1)
        while True:
            try:
                await self._forward_request(connection, head, chat, decision)
                return b""
            except UpstreamError as error:
                _log_failure("upstream failed", decision, str(error))
                failed_models.append(decision.model)
                if error.allows_fallback and len(failed_models) < self._max_attempts:
                    with contextlib.suppress(NoEligibleModelError):
                        decision = self._route_query(query, failed_models)
                        continue
                header_lines = error.header_lines + encode_headers(decision.create_headers())
                return encode_reply(error.status, error.body, error.content_type, header_lines)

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
        unreachable_models = [name for name, upstream in self._upstreams.items() if upstream.cooldown_end_time > now]
        return self._router.route_query(query, failed_models, unreachable_models)

    async def _forward_request(
        self, connection: HttpConnection, head: RequestHead, chat: ChatRequest, decision: DecisionReport
    ) -> None:
        """Raise UpstreamError only before the first byte is sent to the caller."""
        start_time, outcome = time.monotonic(), Outcome.CANCELLED
        upstream = self._upstreams[decision.model]
        http_reply = upstream.send_request(chat.document)
        try:
            decision_lines = encode_headers(decision.create_headers())
            encoded_decision = msgspec.Raw(msgspec.json.encode(decision))
            reply = await upstream.read_reply(http_reply, chat.is_stream)
            reply.document[FIELD_NAME] = encoded_decision
            content, header_lines = msgspec.json.encode(reply.document), reply.header_lines + decision_lines
            if reply.event_reader is None:
                connection.write(encode_reply(200, content, headers=header_lines))
                outcome = Outcome.SUCCESS
            else:
                stream = _StreamWriter(connection, header_lines, head.is_keep_alive)
                outcome = await _forward_events(stream, encode_event(content), reply.event_reader, decision)
        except UpstreamError:
            outcome = Outcome.FAILURE
            raise
        finally:
            http_reply.close()  # This cancels an answer that is still being generated.
            self._metrics.count_upstream_call(decision.model, outcome, time.monotonic() - start_time)


class _StreamWriter:
    """Writes the body of a reply as it arrives. The head goes out with the first part."""

    def __init__(self, connection: HttpConnection, header_lines: bytes, is_keep_alive: bool) -> None:
        self.connection = connection
        # HTTP/1.0, which nginx speaks by default, has no chunks. Its body ends when the connection closes.
        self._is_chunked = is_keep_alive
        header_lines += _STREAM_HEADER_LINES + b"transfer-encoding: chunked\r\n" * is_keep_alive
        self._head = encode_head(200, b"text/event-stream", int(time.time())) + header_lines + b"\r\n"

    def write(self, content: bytes, is_last: bool = False) -> None:
        """`content` must not be empty."""
        if self._is_chunked:
            content = b"%x\r\n%b\r\n%b" % (len(content), content, b"0\r\n\r\n" if is_last else b"")
        self.connection.write(self._head + content)
        self._head = b""


async def _forward_events(
    stream: _StreamWriter, first_event: bytes, reader: EventReader, decision: DecisionReport
) -> Outcome:
    events, cause = first_event + reader.unread_events, "the reply ended"
    try:
        while events:
            if has_done_event(events):
                stream.write(events, is_last=True)
                reader.reply.discard_rest(_DISCARD_TIMEOUT_SECONDS)
                return Outcome.SUCCESS
            stream.write(events)
            await stream.connection.drain()
            events = await reader.read_events()
    except Exception as error:  # The reply has begun, so every error must become an event.
        cause = str(error if isinstance(error, TransferError) else convert_exception(error))
    # The `openai` client takes a stream that merely ends for a complete answer.
    _log_failure("upstream stream ended early", decision, cause)
    message = f"the stream of model={decision.model} ended without [DONE], so the answer is incomplete"
    stream.write(encode_event(encode_error(502, "upstream_interrupted", message)), is_last=True)
    return Outcome.INTERRUPTED


def _log_failure(event: str, decision: DecisionReport, cause: str) -> None:
    _logger.warning(event, extra={"model": decision.model, "decision_id": decision.decision_id, "cause": cause})
