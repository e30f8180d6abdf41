"""Answers a request in any of the three APIs: route, call an upstream, fall back, and forward the reply."""

import asyncio
import functools
import logging
import time
from collections.abc import Callable
from typing import Protocol, cast

import msgspec

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.usage import UsageRecord
from fedrouter.http.client import TransferError, encode_headers
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, convert_exception, encode_reply
from fedrouter.integrations.gateway.access import AccessControl, Grant
from fedrouter.integrations.gateway.admission import Admission, Ticket
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.errors import encode_error, encode_error_event, encode_overload_reply
from fedrouter.integrations.gateway.event_stream import EVENT_END, get_event_data
from fedrouter.integrations.gateway.metrics import GatewayMetrics, Outcome
from fedrouter.integrations.gateway.permissions import restrict_request
from fedrouter.integrations.gateway.reloading import ActiveConfig
from fedrouter.integrations.gateway.requests import HeadFields, ModelRequest, decode_request
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.gateway.stream_writer import StreamOutput, StreamWriter
from fedrouter.integrations.gateway.token_counts import count_tokens
from fedrouter.integrations.gateway.upstream import UpstreamCall, UpstreamError
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.routed_request import Attempt, RoutedRequest
from fedrouter.integrations.rules.answers import Answer, EventKind
from fedrouter.integrations.rules.apis import RESPONSES_API, TOKEN_COUNT_PATH, Api
from fedrouter.integrations.rules.call_tags import add_tags
from fedrouter.integrations.rules.provider_errors import (
    MISSING_ENDPOINT_STATUSES,
    ErrorKind,
    classify_error,
    find_error_status,
)
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.rules.restrictions import FIELD_NAME, narrow_models
from fedrouter.integrations.text_router import TextRouter
from fedrouter.integrations.trials import HoldoutRequest, ShadowRequest

_WATCH_INTERVAL_SECONDS = 0.1
# The deadlines of 1,000 calls are checked once a second.
_DEADLINE_CHECK_SECONDS_PER_CALL = 0.001
# Per interval, so that a backlog leaves time for new requests.
_MAX_NEW_HEDGE_COUNT = 100
_HEDGE_RETRY_SECONDS = 1.0
_TOKEN_COUNT_SUFFIX = TOKEN_COUNT_PATH.encode()
_DECISION_PREFIX = f',"{FIELD_NAME}":'.encode()

_logger = logging.getLogger(__name__)


class FinishedExchange(msgspec.Struct, frozen=True):
    """A request and its complete answer."""

    request: ModelRequest
    profile: RequestProfile
    answer: Answer
    usage: UsageRecord
    decision: DecisionReport
    get_granted_models: Callable[[], tuple[str, ...] | None]


class Grader(Protocol):
    def is_sampled(self, decision: DecisionReport) -> bool:
        """Called at an answer's first content. Only then does the exchange keep its prompt."""

    def start_grading(self, exchange: FinishedExchange) -> None: ...


class _Exchange(msgspec.Struct, frozen=True):
    """A request in progress, and the failures of its calls."""

    request: ModelRequest
    grant: Grant
    routing: RoutedRequest
    stream: StreamWriter
    failures: list[tuple[UpstreamError, DecisionReport]]
    stale_attempts: list[Attempt] = []  # After one of these, each call opens a new connection.


class _Call(msgspec.Struct, eq=False):
    """`hedge` tries other models while this call has stalled. Whichever has content first is forwarded."""

    exchange: _Exchange
    attempt: Attempt
    upstream: UpstreamCall
    is_waiting: bool = True
    is_sampled: bool = False
    hedge: "asyncio.Task[_Call | None] | None" = None


class CompletionService:
    """No reply waits for `grader`."""

    grader: Grader | None = None

    def __init__(
        self, router: TextRouter, config: ActiveConfig, metrics: GatewayMetrics, access: AccessControl
    ) -> None:
        self._router, self._metrics, self._rate_limiter = router, metrics, access.rate_limiter
        self._get_grant, self._count_error, self._refusal = access.get_grant, metrics.request_counters.count_error, b""
        self._get_allowed_models, self._admission = access.get_allowed_models, Admission(0, 0)
        self.apply_config(config)
        # Those that have yet to produce content, and those whose stream is being forwarded.
        self._calls: dict[_Call, None] = {}
        self._streams: dict[_Call, None] = {}
        self._deadline_check_time, self._output = 0.0, StreamOutput()
        self._wait_for_batch = self._output.pacer.wait_for_batch
        self._loop = asyncio.get_running_loop()
        self._is_interrupting = self._was_late = False
        self._watch_calls()

    def apply_config(self, config: ActiveConfig) -> None:
        """A request in progress keeps its calls, and makes any further attempt under `config`."""
        self.config, self._router.client_rules = config, config.client_rules
        self._admission.set_limits(config.settings.max_open_requests, config.settings.max_request_mib << 20)

    def start_completion(
        self, api: Api, fields: HeadFields, digest: str, connection: HttpConnection, head: RequestHead, body: bytes
    ) -> None:
        """`digest` is that of the caller's credential."""
        if self._admission.is_shedding:
            self._count_error(503)
            return connection.write(self._refusal)
        self._get_grant(digest, "caller")
        if (cause := self._admission.find_refusal(len(body))) is not None:
            self._count_error(503)
            self._refusal = encode_overload_reply(cause, int(time.time()))
            return connection.write(self._refusal)
        ticket = self._admission.admit_request(len(body))
        task = connection.reply_from_task(self._serve_request(api, fields, digest, connection, head, body, ticket))
        # A task that is cancelled before its first step runs no `finally`.
        task.add_done_callback(functools.partial(self._end_request, ticket))

    def interrupt_streams(self) -> None:
        """End each call with an error, also one that begins later."""
        self._is_interrupting = True
        for call in (*self._calls, *self._streams):
            call.upstream.interrupt_call()

    def _end_request(self, ticket: Ticket, task: "asyncio.Task[bytes]") -> None:
        """The connection has already replied with the task's result."""
        self._admission.end_request(ticket)
        if not task.cancelled() and (error := task.exception()) is not None:
            _clear_frames(error)

    async def _serve_request(
        self, api: Api, fields: HeadFields, digest: str, connection: HttpConnection, head: RequestHead, body: bytes,
        ticket: Ticket,
    ) -> bytes:  # fmt: skip
        if ticket.turn is not None:
            await ticket.turn
        else:
            await self._wait_for_batch()
        grant = self._get_grant(digest, "caller")  # It may have changed during the wait.
        request, body = decode_request(api, fields.header_lines, body), b""
        request = restrict_request(request, fields, grant, self.config)
        if head.path.endswith(_TOKEN_COUNT_SUFFIX):
            self._rate_limiter.admit_request(grant.rate_limits)
            return await count_tokens(request, functools.partial(self._start_routing, request, grant, digest, False))
        routing = self._start_routing(request, grant, digest)
        routing.is_retry = fields.is_retry
        stream = StreamWriter(connection, self._output, head.accepts_chunks, ticket.arrival_time)
        exchange = _Exchange(request, grant, routing, stream, [])
        if not grant.rate_limits:
            return await self._answer_request(exchange, ticket)
        amounts = await self._rate_limiter.reserve_tokens(grant.rate_limits, routing.profile)
        try:
            return await self._answer_request(exchange, ticket)
        finally:
            self._rate_limiter.settle_request(grant.rate_limits, amounts, routing.profile, routing.records)

    def _start_routing(
        self, request: ModelRequest, grant: Grant, digest: str, is_completion: bool = True
    ) -> RoutedRequest:
        settings, options, is_named = self.config.settings, request.options, request.model != AUTO_MODEL
        create_routing: Callable[..., RoutedRequest] = RoutedRequest
        if settings.shadow and is_completion:
            create_routing = functools.partial(
                ShadowRequest, request.model if is_named else str(settings.baseline_model)
            )
        elif is_named:
            options = narrow_models(options, (request.model,))
        elif settings.holdout_share:
            create_routing = functools.partial(HoldoutRequest, str(settings.baseline_model), settings.holdout_share)
        routing = create_routing(self._router, request.api, request.fields, options, request.header_lines, grant.caller)
        routing.restrictions = request.options
        routing.get_granted_models = functools.partial(self._get_allowed_models, digest)
        return routing

    async def _answer_request(self, exchange: _Exchange, ticket: Ticket) -> bytes:
        """Write the reply, or return it."""
        request, routing, start_time = exchange.request, exchange.routing, ticket.arrival_time
        attempt = await routing.start_attempt(request.messages)
        request.release_decoded_prompt()
        self._metrics.request_counters.count_duration(time.monotonic() - start_time, 1)
        if not attempt.decision.is_embedded and routing.may_embed():
            self._metrics.count_embedder_failure()
        try:
            call = await self._find_answer(exchange, attempt)
        except Exception:
            if exchange.stream.has_started:
                exchange.stream.connection.abort()
            raise
        if call is None:
            return _send_failure(exchange)
        call.is_sampled = self.grader is not None and self.grader.is_sampled(call.attempt.decision)
        if not call.is_sampled:
            request.release_body()
            call.upstream.answer.needs_text = request.api is RESPONSES_API
            self._admission.release_body(ticket)
        header_lines = call.upstream.header_lines + encode_headers(call.attempt.decision.create_headers())
        if request.is_stream:
            exchange.stream.header_lines = header_lines
            await self._forward_stream(call, exchange.stream)
            return b""
        try:
            await self._wait_for_batch()
        finally:
            self._finish_answer(call, Outcome.SUCCESS)
        await self._router.flush_records()
        body, decision = call.upstream.body, call.attempt.decision
        if call_ids := call.upstream.answer.call_ids:
            body = add_tags(request.api, body, call_ids, decision.model)
        return encode_reply(200, _insert_decision(body, decision), headers=header_lines)

    async def _find_answer(self, exchange: _Exchange, attempt: Attempt | None) -> _Call | None:
        """Return the first call that has content, starting with `attempt`."""
        while attempt is not None:
            try:
                upstream = cast(Upstream, attempt.endpoint)
                keep_alive, get_time = exchange.stream.keep_alive, self._router.clock.get_time
                may_reuse = not exchange.stale_attempts
                call = _Call(
                    exchange, attempt, UpstreamCall(upstream, exchange.request, keep_alive, get_time, may_reuse)
                )
            except BaseException:
                exchange.routing.end_attempt(attempt, may_be_billed=False, is_sent=False)
                raise
            self._calls[call] = None
            if self._is_interrupting:
                call.upstream.interrupt_call()
            try:
                await call.upstream.read_start()
            except UpstreamError as error:
                # A call that its hedge has closed fails as interrupted.
                self._end_call(call, Outcome.FAILURE, error.may_be_billed)
                _log_failure("upstream failed", attempt.decision, str(error))
                if call.upstream.is_stale():
                    exchange.stale_attempts.append(attempt)
                    exchange.routing.allow_repeat(attempt)
                # Otherwise its stall has already counted, or the shutdown has ended it.
                elif _get_hedge_answer(call) is None and not call.upstream.is_interrupted:
                    exchange.routing.record_failure(attempt, error.kind, error.retry_after_seconds)
                _clear_frames(error)
                exchange.failures.append((error, attempt.decision))
            except BaseException as error:
                self._cancel_hedge(call)
                try:
                    if isinstance(error, asyncio.CancelledError):
                        await self._read_missing_count(call)
                finally:
                    self._end_call(call, Outcome.CANCELLED)
                raise
            else:
                self._router.stalls.record_answer(attempt.call, self._router.clock.get_time())
                if _get_hedge_answer(call) is None:
                    self._cancel_hedge(call)
                    return call
                self._end_call(call, Outcome.CANCELLED)  # The hedge has already closed it.
            if call.hedge is not None:
                try:
                    if (other_call := await call.hedge) is not None:
                        return other_call
                except asyncio.CancelledError:
                    self._cancel_hedge(call)
                    raise
            attempt = await self._start_fallback(exchange)
        return None

    async def _start_fallback(self, exchange: _Exchange, stalled_call: _Call | None = None) -> Attempt | None:
        """After a temporary refusal, as by a budget's reservations, this tries again while `stalled_call` is open."""
        routing = exchange.routing
        while True:
            remaining_count = self.config.settings.max_attempts - routing.count_attempts()
            may_add_model, routing.is_last_model = remaining_count > 0, remaining_count == 1
            if self._is_interrupting or not (may_add_model or routing.has_spare_endpoint()):
                return None
            try:
                return await routing.start_attempt(exchange.request.messages, may_add_model)
            except FedRouterError as error:
                _clear_frames(error)
                if stalled_call not in self._calls or not isinstance(error, RetryLaterError):
                    return None
            await asyncio.sleep(_HEDGE_RETRY_SECONDS)

    def _watch_calls(self) -> None:
        """Enforce the deadlines, and hedge stalled calls, oldest first."""
        self._loop.call_later(_WATCH_INTERVAL_SECONDS, self._watch_calls)
        is_late = self._router.clock.record_tick(_WATCH_INTERVAL_SECONDS) > _WATCH_INTERVAL_SECONDS
        # After a pause, the answers in the sockets are read first.
        self._was_late = is_late and not self._was_late
        if self._was_late:
            return
        now = self._router.clock.get_time()
        self._router.record_stalls()
        if now >= self._deadline_check_time:
            self._deadline_check_time = now + _DEADLINE_CHECK_SECONDS_PER_CALL * (len(self._calls) + len(self._streams))
            for call in (*self._calls, *self._streams):
                call.upstream.enforce_deadline(now)
        if stalled_calls := [call for call in self._calls if call.attempt.call.has_stalled and call.is_waiting]:
            names = self._router.get_failing_endpoints()
            stalled_calls = [
                call
                for call in stalled_calls
                if call.attempt.call.needs_hedge(names, call.upstream.timeout_seconds, now)
            ]
        for call in stalled_calls[:_MAX_NEW_HEDGE_COUNT]:
            call.is_waiting, call.hedge = False, self._loop.create_task(self._hedge_call(call))

    async def _hedge_call(self, stalled_call: _Call) -> _Call | None:
        exchange = stalled_call.exchange
        call = await self._find_answer(exchange, await self._start_fallback(exchange, stalled_call))
        if call is not None:
            stalled_call.upstream.close()
        return call

    def _cancel_hedge(self, call: _Call) -> None:
        call.is_waiting = False
        if call.hedge is not None and not call.hedge.cancel() and (other_call := _get_hedge_answer(call)):
            self._end_call(other_call, Outcome.CANCELLED)

    async def _forward_stream(self, call: _Call, stream: StreamWriter) -> None:
        upstream, decision, cause = call.upstream, call.attempt.decision, "error event"
        events, identifiers = upstream.events, upstream.answer.identifiers
        recorded_count, error_kind, call_ids = None, ErrorKind.PROVIDER, upstream.answer.call_ids
        self._streams[call] = self._calls.pop(call, None)
        try:
            await self._wait_for_batch()
            self._router.usage.start_answer(call.attempt.estimate)
            events[0] = _insert_decision(events[0], decision)
            while True:
                if recorded_count != len(identifiers):
                    call.exchange.routing.record_turn(call.attempt, identifiers[recorded_count:])
                    recorded_count = len(identifiers)
                if call_ids:
                    events[:] = [add_tags(upstream.answer.api, event, call_ids, decision.model) for event in events]
                if upstream.ending is not None:
                    await self._wait_for_batch()
                    break
                if events:
                    stream.write(EVENT_END.join(events) + EVENT_END)
                    events.clear()
                await stream.connection.drain()
                await upstream.read_events(stream)
            content = EVENT_END.join(events) + EVENT_END
            if upstream.ending is EventKind.ERROR:
                error_kind = classify_error(find_error_status(data := get_event_data(events[-1])), data)
        except asyncio.CancelledError:
            try:
                await self._read_missing_count(call)
            finally:
                self._finish_answer(call, Outcome.CANCELLED)
            raise
        except Exception as error:  # The reply has begun, so every error must become an event.
            cause = str(error if isinstance(error, TransferError) else convert_exception(error))
            # The clients take a stream that merely ends for a complete answer.
            message = f"the stream of model={decision.model} ended before its last event, so the answer is incomplete"
            body = encode_error(502, "upstream_interrupted", message)
            content = encode_error_event(upstream.answer.api, body, upstream.answer.sequence_number + 1)
        if upstream.ending is EventKind.LAST:
            self._finish_answer(call, Outcome.SUCCESS)
        elif upstream.is_interrupted:  # By the shutdown, so the provider has not failed.
            self._finish_answer(call, Outcome.CANCELLED)
        else:
            _log_failure("upstream stream ended early", decision, cause)
            call.exchange.routing.record_failure(call.attempt, error_kind)
            self._finish_answer(call, Outcome.INTERRUPTED)
        await self._router.flush_records()
        stream.write(content, is_last=True)

    async def _read_missing_count(self, call: _Call) -> None:
        """After a cancellation, only the reply's end shows what an input of unknown size takes from the limits."""
        exchange, upstream = call.exchange, call.upstream
        is_limited = any(limit.unit == "tokens" for limit in exchange.grant.rate_limits)
        is_limited = is_limited or self._router.usage.has_budget_for(exchange.routing.caller)
        if is_limited and exchange.routing.profile.has_unknown_size() and upstream.has_connected():
            await upstream.read_input_count()

    def _finish_answer(self, call: _Call, outcome: Outcome) -> None:
        """Call this before the reply ends, so that feedback finds the usage."""
        routing, answer = call.exchange.routing, call.upstream.answer
        routing.record_turn(call.attempt, answer.identifiers, answer)
        usage = routing.record_usage(call.attempt, answer)
        self._close_call(call, outcome)
        if outcome is Outcome.SUCCESS:
            routing.record_success(call.attempt)
            if call.is_sampled and self.grader is not None:
                request, decision = call.exchange.request, call.attempt.decision
                exchange = FinishedExchange(
                    request, routing.profile, answer, usage, decision, routing.get_granted_models
                )
                self.grader.start_grading(exchange)

    def _end_call(self, call: _Call, outcome: Outcome, may_be_billed: bool = True) -> None:
        is_sent = call.upstream.has_connected()
        call.exchange.routing.end_attempt(call.attempt, may_be_billed and is_sent, call.upstream.answer, is_sent)
        self._close_call(call, outcome)

    def _close_call(self, call: _Call, outcome: Outcome) -> None:
        self._calls.pop(call, None)
        self._streams.pop(call, None)
        call.upstream.close()
        duration_seconds = self._router.clock.get_time() - call.attempt.call.start_time
        self._metrics.count_upstream_call(call.attempt.decision.model, outcome, duration_seconds)


def _clear_frames(error: BaseException) -> None:
    """Frames that refer to their exception form a cycle, which holds the request's body until a full collection."""
    error.__traceback__ = error.__context__ = error.__cause__ = None


def _get_hedge_answer(call: _Call) -> _Call | None:
    hedge = call.hedge
    return hedge.result() if hedge is not None and hedge.done() and not hedge.cancelled() else None


def _insert_decision(content: bytes, decision: DecisionReport) -> bytes:
    """`content` is a JSON object that has at least one field, or an event with one as its data."""
    index = content.rindex(b"}")
    while content.startswith((b":", b"id:", b"event:"), line_start := content.rfind(b"\n", 0, index) + 1):
        index = content.rindex(b"}", 0, line_start)  # Another line of the event follows its data.
    return b"%b%b%b%b" % (content[:index], _DECISION_PREFIX, msgspec.json.encode(decision), content[index:])


def _send_failure(exchange: _Exchange) -> bytes:
    """Reply with the last provider's fault, which a client may retry, unless most models refused the request."""
    faults = [failure for failure in exchange.failures if failure[0].kind is ErrorKind.PROVIDER]
    refusals = [failure for failure in exchange.failures if failure[0].kind is not ErrorKind.PROVIDER]
    error, decision = (
        min(refusals, key=lambda failure: failure[0].status in MISSING_ENDPOINT_STATUSES)
        if len(refusals) > len(faults)
        else faults[-1]
    )
    body = error.body
    if error.status == 200:  # A filter's empty answer.
        start, separator, rest = body.partition(EVENT_END) if exchange.request.is_stream else (body, b"", b"")
        body = _insert_decision(start, decision) + separator + rest
    if not exchange.stream.has_started:
        header_lines = error.header_lines + encode_headers(decision.create_headers())
        return encode_reply(error.status, body, error.content_type, header_lines)
    exchange.stream.write(body if error.status == 200 else encode_error_event(exchange.request.api, body, 0), True)
    return b""


def _log_failure(event: str, decision: DecisionReport, cause: str) -> None:
    decision_id = get_short_decision_id(decision.decision_id)
    _logger.warning(
        event,
        extra={"model": decision.model, "provider": decision.provider, "decision_id": decision_id, "cause": cause},
    )
