"""One call to an endpoint of a model."""

import contextlib
import math
import time
from collections.abc import Callable

import msgspec

from fedrouter.http.client import ConnectError, LocalResourceError, TransferError
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.errors import encode_error
from fedrouter.integrations.gateway.event_stream import EVENT_END, STREAM_TYPE, EventBuffer, get_event_data
from fedrouter.integrations.gateway.requests import ModelRequest, format_header_lines
from fedrouter.integrations.gateway.stream_writer import StreamWriter
from fedrouter.integrations.rules.answers import DONE_DATA, Answer, EventKind
from fedrouter.integrations.rules.apis import CHAT_API, MESSAGES_API, RESPONSES_API
from fedrouter.integrations.rules.capabilities import STREAM_OPTIONS_RETRY_SECONDS
from fedrouter.integrations.rules.provider_errors import (
    ErrorKind,
    classify_error,
    convert_error_event,
    find_error_status,
    find_retry_delay,
    refuses_stream_options,
)
from fedrouter.integrations.rules.request_fields import list_upstream_fallbacks

# A failed connection opens the circuit at once and for this long, so that few requests wait for its timeout.
_RECONNECT_SECONDS = 5.0
# Of the events before the first content, later ones than these are keep-alives.
_MAX_ANNOUNCEMENT_COUNT = 16
# After the last event, the connection is reused if the reply ends within this time.
_DISCARD_TIMEOUT_SECONDS = 0.25
_NO_RETRY_LINE = b"x-should-retry: false\r\n"
_JSON_TYPE = b"application/json"
_FORWARDED_HEADERS = (b"x-request-id", b"request-id", b"retry-after", b"retry-after-ms", b"x-should-retry")


class UpstreamError(Exception):
    """The upstream failed before its first content. The attributes are the reply for the caller.

    `status` is 200 if a content filter has left an empty answer. Only `cause` may be logged, because an upstream's
    error body can quote the request.
    """

    def __init__(
        self, cause: str, status: int, body: bytes, header_lines: bytes, content_type: bytes = _JSON_TYPE,
        retry_after_seconds: float = 0.0, may_be_billed: bool = False,
    ) -> None:  # fmt: skip
        super().__init__(cause)
        self.status, self.body, self.content_type, self.header_lines = status, body, content_type, header_lines
        self.retry_after_seconds, self.may_be_billed = retry_after_seconds, may_be_billed
        self.kind = ErrorKind.CONTENT_FILTER if status == 200 else classify_error(status, body)


class UpstreamCall:
    """The constructor sends the request. The owner calls `enforce_deadline` periodically, and `close` at the end.

    After `read_start`, `body` is a whole reply, or `events` holds the start of a stream. `ending` is the kind of the
    stream's last event once that has been read. `on_keep_alive` is called for data that precedes a stream's content.
    """

    __slots__ = (
        "_assumes_proxy", "_buffer", "_choice_count", "_deadline", "_get_time", "_has_content", "_has_expired",
        "_hides_usage", "_is_reading", "_may_substitute", "_on_keep_alive", "_reply", "_request", "_upstream",
        "_writer", "answer", "body", "ending", "events", "header_lines", "is_interrupted", "timeout_seconds",
    )  # fmt: skip

    def __init__(
        self, upstream: Upstream, request: ModelRequest, on_keep_alive: Callable[[], None] = lambda: None,
        get_time: Callable[[], float] = time.monotonic, may_reuse: bool = True,
    ) -> None:  # fmt: skip
        self._get_time, self.timeout_seconds = get_time, upstream.timeout_seconds
        self._upstream, self._request, self._on_keep_alive = upstream, request, on_keep_alive
        self.body = self.header_lines = b""
        self.is_interrupted = self._has_content = self._has_expired = self._is_reading = False
        self.ending: EventKind | None = None
        self._writer: StreamWriter | None = None
        # The Messages API states a substitution in its usage.
        self._may_substitute = request.api is not MESSAGES_API and bool(list_upstream_fallbacks(request.fields))
        self.answer = Answer(request.api)
        self.answer.usage.uses_stated_cost = upstream.uses_stated_cost
        self.events: list[bytes] = []
        self._hides_usage = (
            request.is_stream
            and request.api is CHAT_API
            and upstream.stream_options_time <= time.monotonic()
            and not (request.fields.get("stream_options") or {}).get("include_usage")
        )
        self._assumes_proxy = not upstream.is_identified()
        self._reply = upstream.send_request(request, self._hides_usage, may_reuse, self._assumes_proxy)
        self._deadline = get_time() + self.timeout_seconds

    async def read_start(self) -> None:
        """Wait for the first content, or raise UpstreamError."""
        try:
            await self._read_head()
            self.header_lines = format_header_lines(self._reply.headers, _FORWARDED_HEADERS)
            if self._request.is_stream:
                await self._read_first_events()
            else:
                self.body = await self._reply.read_body()
                self._check_reply(msgspec.json.decode(self.body))
        except LocalResourceError as error:
            overload = UpstreamError(
                str(error), 503, encode_error(503, "overloaded", str(error)), b"retry-after: 1\r\n"
            )
            overload.kind = ErrorKind.REQUEST
            raise overload from None
        except ConnectError as error:
            body = self._encode_error(502, "upstream_unreachable", str(error))
            raise UpstreamError(str(error), 502, body, b"", retry_after_seconds=_RECONNECT_SECONDS) from None
        except TransferError as error:
            if self._has_expired:
                raise self._create_error(504, "upstream_interrupted", "no content within timeout_seconds") from None
            cause = "the gateway is stopping, so the answer is incomplete" if self.is_interrupted else str(error)
            raise self._create_error(502, "upstream_interrupted", cause) from None
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            raise self._create_error(502, "upstream_invalid_reply", "the reply is not JSON") from None

    async def read_events(self, writer: StreamWriter | None = None) -> None:
        """Add the events that arrive next to `events`. Only content moves the deadline. Raise TransferError.

        Until then, `writer` relays each mere increment at once.
        """
        if self._deadline == math.inf:
            self._deadline = self._get_time() + self.timeout_seconds
        self._writer, self._is_reading = writer, True
        if writer is not None:
            writer.answer = self.answer
        try:
            chunk = await self._reply.read_chunk(writer if self._buffer.is_empty() else None)
        finally:
            self._is_reading = False
        events = self._buffer.take_events(chunk) if chunk else self._buffer.take_final_events()
        if not chunk and not events and len(self.answer.finished_choices) >= self._choice_count:
            events = [b"data: " + DONE_DATA]  # Some servers send none, and the clients need none.
        if not chunk and not events:
            raise TransferError(f"the stream has no {'last event' if self._has_content else 'event with content'}")
        self._add_events(events)

    async def read_input_count(self) -> None:
        """Resume a cancelled read, and discard the reply until it has stated its input tokens, or has ended."""
        self._on_keep_alive = lambda: None
        with contextlib.suppress(UpstreamError, TransferError):
            if not hasattr(self, "_buffer"):  # No stream has begun.
                await self.read_start()
            while self._request.is_stream and self.ending is None and not self.answer.usage.input_tokens:
                self.events.clear()
                await self.read_events()

    def has_connected(self) -> bool:
        return self._reply.has_connected()

    def enforce_deadline(self, now: float) -> None:
        if self._writer is not None and self._writer.has_relayed:
            self._writer.has_relayed, self._deadline = False, math.inf
        if now > self._deadline:
            self._has_expired = True
            self.close()
        elif self._deadline == math.inf and self._is_reading:
            self._deadline = now + self.timeout_seconds

    def is_stale(self) -> bool:
        """Return whether the call failed on a reused connection, which the provider may have closed as idle."""
        return self._reply.is_stale

    def interrupt_call(self) -> None:
        self.is_interrupted = True
        self.close()

    def close(self) -> None:
        """This cancels an answer that is still being generated, and makes a waiting reader fail."""
        if self.ending is EventKind.LAST:
            self._reply.discard_rest(_DISCARD_TIMEOUT_SECONDS)
        self._reply.close()

    def _add_events(self, events: list[bytes]) -> None:
        """The time that the caller takes to read the content does not count toward the deadline."""
        answer = self.answer
        for event in events:
            data = get_event_data(event)
            if answer.read_increment(data) or (kind := answer.read_other_event(data)) is EventKind.CONTENT:
                self._has_content, self._deadline = True, math.inf
            elif kind is EventKind.LAST or kind is EventKind.ERROR:
                self.events.append(event)
                self.ending = kind
                self._check_model()
                return
            elif not self._is_forwarded(kind, data):
                continue
            self.events.append(event)

    def _is_forwarded(self, kind: EventKind, data: bytes) -> bool:
        return not (kind is EventKind.USAGE and self._hides_usage) and (
            self._has_content
            or (len(self.events) < _MAX_ANNOUNCEMENT_COUNT and _is_filled_object(data))
            or (len(self.events) < 2 * _MAX_ANNOUNCEMENT_COUNT and kind is EventKind.STRUCTURE)
        )

    def _check_model(self) -> None:
        if self._may_substitute and self.answer.model != self._upstream.upstream_model:
            self.answer.usage.model = str(self.answer.model)

    async def _read_head(self) -> None:
        """Wait for status 200. Only a request that cannot have been billed is repeated."""
        is_reduced = False
        while True:
            await self._reply.read_head()
            may_lack_header = self._request.is_stream and self._assumes_proxy
            self._upstream.record_head(self._reply.status, self._reply.headers, may_lack_header)
            self.answer.usage.is_proxy_cost = self._upstream.states_proxy_cost(self._request)
            if self._reply.status == 200:
                break
            error = await self._read_error()
            # The proxy's field goes first, because its refusal can list `stream_options` among the known fields.
            if self._assumes_proxy and self._upstream.refuses_proxy_field(error.status, error.body):
                self._assumes_proxy = False
            elif self._hides_usage and refuses_stream_options(error.status, error.body):
                self._hides_usage, is_reduced = False, True
            else:
                if self._hides_usage and error.kind is ErrorKind.CAPABILITY:
                    error.args = (f'{error}; if every stream fails, set unsupported = ["stream_options"]',)
                raise error
            self._reply = self._upstream.send_request(self._request, self._hides_usage, True, self._assumes_proxy)
        if is_reduced:
            self._upstream.stream_options_time = time.monotonic() + STREAM_OPTIONS_RETRY_SECONDS

    async def _read_error(self) -> UpstreamError:
        status, headers = self._reply.status, self._reply.headers
        if not 400 <= status < 600:
            # Following a redirect would send the text to an address that the firm did not configure.
            cause = f"status={status}"
            return UpstreamError(cause, 502, self._encode_error(502, "upstream_invalid_reply", cause), b"")
        body = await self._reply.read_body()
        texts = {name.decode("latin-1"): value.decode("latin-1") for name, value in headers.items()}
        # A proxy in front of the upstream replies with HTML or plain text.
        return UpstreamError(
            f"status={status}", status, body, format_header_lines(headers, _FORWARDED_HEADERS),
            headers.get(b"content-type", _JSON_TYPE), find_retry_delay(texts, body),
        )  # fmt: skip

    async def _read_first_events(self) -> None:
        self._buffer = EventBuffer()
        self._choice_count = count if isinstance(count := self._request.fields.get("n"), int) and count > 1 else 1
        await self.read_events()
        while not self._has_content and self.ending is None:
            self._on_keep_alive()
            await self.read_events()
        if self._has_content:
            return
        if self.ending is EventKind.ERROR:
            content = get_event_data(self.events[-1])
            raise UpstreamError(
                "error event", find_error_status(content), convert_error_event(content), self.header_lines
            )
        if self.answer.is_filtered():
            raise self._create_filter_error(EVENT_END.join(self.events) + EVENT_END, STREAM_TYPE)
        # The last event of a Responses stream holds the whole answer.
        if self._request.api is not RESPONSES_API or get_event_data(self.events[-1]) == DONE_DATA:
            raise self._create_error(502, "upstream_invalid_reply", "the stream has no event with content")

    def _check_reply(self, document: object) -> None:
        if self.answer.read_reply(document):
            if self.answer.is_filtered():
                raise self._create_filter_error(self.body, _JSON_TYPE)
            self._check_model()
        elif (status := find_error_status(self.body)) != 502 or (isinstance(document, dict) and document.get("error")):
            raise UpstreamError("error object with status=200", status, self.body, self.header_lines)
        else:
            field = self._request.api.answer_field
            raise self._create_error(502, "upstream_invalid_reply", f'the reply has no "{field}"')

    def _create_filter_error(self, body: bytes, content_type: bytes) -> UpstreamError:
        return UpstreamError("content filter", 200, body, self.header_lines, content_type, may_be_billed=True)

    def _create_error(self, status: int, code: str, cause: str) -> UpstreamError:
        """The provider may have billed the call, so the caller's client must not repeat it."""
        return UpstreamError(
            cause, status, self._encode_error(status, code, cause), _NO_RETRY_LINE, may_be_billed=self.has_connected()
        )

    def _encode_error(self, status: int, code: str, cause: str) -> bytes:
        return encode_error(status, code, f"upstream of model={self._upstream.model} failed: {cause}")


def _is_filled_object(data: bytes) -> bool:
    with contextlib.suppress(ValueError, RecursionError):
        return bool(msgspec.json.decode(data, type=dict[str, msgspec.Raw]))
    return False
