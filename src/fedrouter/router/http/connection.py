"""One HTTP/1.1 connection: framing, limits, backpressure and the order of replies.

The application sees a request's head, and can refuse it, before any of its body is buffered. Accepted heads are
cached by their exact bytes, so the repeated head of a keep-alive client is parsed and authenticated only once.
"""

import asyncio
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from fedrouter.errors import FedRouterError, InputTooLargeError, RetryLaterError
from fedrouter.router.http.messages import HttpError, RequestHead, RequestParser, convert_exception, encode_error_reply

_MAX_CACHED_HEAD_COUNT = 2048
_MAX_CACHED_HEAD_SIZE = 2048
_LINGER_SECONDS = 2

Handler = Callable[["HttpConnection", RequestHead, bytes], None]


class Endpoint(NamedTuple):
    """`handle` calls `write` with one reply, now or by the next `flush_replies`, or raises."""

    handle: Handler
    max_body_size: int = 0


class Application(Protocol):
    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        """Authenticate and route a request, or raise FedRouterError. The result must depend on `head` alone."""

    def flush_replies(self) -> None:
        """Write every deferred reply now."""

    def shed_requests(self, request_count: int) -> bytes:
        """Under overload, return the replies that refuse a run of pipelined requests. Otherwise return nothing."""

    def count_error(self, http_status: int) -> None: ...


@dataclass(frozen=True)
class HttpLimits:
    """Limits per worker. The timeouts are totals, so a client that sends one byte at a time cannot extend them."""

    max_head_size: int = 16 << 10
    max_buffered_size: int = 512 << 20
    max_connection_count: int = 16384
    head_timeout_seconds: int = 10
    request_timeout_seconds: int = 60
    idle_timeout_seconds: int = 120


class ServerState:
    """What the connections of one worker share. `seconds` is a coarse clock that the server advances."""

    def __init__(
        self,
        application: Application,
        limits: HttpLimits,
        encode_error: Callable[[FedRouterError], bytes] = encode_error_reply,
    ) -> None:
        self.application = application
        self.limits = limits
        self.encode_error = encode_error
        self.connections: set[HttpConnection] = set()
        # Head bytes -> handler, head, body size. Only heads that need no special treatment are cached.
        self.cached_heads: dict[bytes, tuple[Handler, RequestHead, int]] = {}
        self.buffered_size = 0
        self.seconds = 0
        self.is_stopping = False


class HttpConnection(asyncio.Protocol):
    """Handlers use `write`, `send_reply`, `reply_from_thread` or `reply_from_task`."""

    __slots__ = (
        "_body_parts", "_buffer", "_chunk_parser", "_deadline", "_drain_event", "_endpoint", "_head", "_is_closing",
        "_is_idle", "_is_last_request", "_is_waiting", "_is_write_paused", "_received_size", "_state", "_task",
        "_transport", "write",
    )  # fmt: skip

    _transport: asyncio.Transport
    write: Callable[[bytes], None]

    def __init__(self, state: ServerState) -> None:
        self._state = state
        self._deadline = state.seconds + state.limits.head_timeout_seconds
        self._is_idle = True  # Between requests, with nothing buffered.
        self._is_waiting = False  # For a thread or a task to produce a reply.
        self._task: asyncio.Task[bytes] | None = None
        self._drain_event: asyncio.Event | None = None  # Set while the task waits for the client to read.
        self._is_write_paused = False
        self._is_last_request = False
        self._is_closing = False
        self._buffer = b""  # Input that is not part of a body.
        self._head: RequestHead | None = None  # Set while a body is incomplete.
        self._endpoint: Endpoint | None = None
        self._body_parts: list[bytes] = []
        self._chunk_parser: RequestParser | None = None
        self._received_size = 0

    def connection_made(self, transport: Any) -> None:
        self._transport, self.write = transport, transport.write
        self._state.connections.add(self)
        if len(self._state.connections) > self._state.limits.max_connection_count:
            self._refuse_request(RetryLaterError("the server has too many connections", "overloaded"))

    def data_received(self, data: bytes) -> None:
        state = self._state
        if self._is_idle:
            # The common case: exactly one whole request, with a known head.
            head_size = data.find(b"\r\n\r\n") + 4
            cached = state.cached_heads.get(data[:head_size])
            if cached is not None and cached[2] == len(data) - head_size:
                self._deadline = state.seconds + state.limits.idle_timeout_seconds
                try:
                    cached[0](self, cached[1], data[head_size:])
                except Exception as error:
                    self._report_failure(error)
                return
        if not self._is_closing:
            self._consume_input(data)

    def eof_received(self) -> None:
        self._state.application.flush_replies()

    def connection_lost(self, error: Exception | None) -> None:
        self._state.connections.discard(self)
        self._stop_input()
        self.write = _discard_output
        if self._task is not None:
            self._task.cancel()

    def pause_writing(self) -> None:
        self._is_write_paused = True
        self._update_reading()

    def resume_writing(self) -> None:
        self._is_write_paused = False
        self._update_reading()
        if self._drain_event is not None:
            self._drain_event.set()

    def send_reply(self, reply: bytes) -> None:
        """Write a whole reply now, after the deferred replies to earlier requests."""
        self._state.application.flush_replies()
        self.write(reply)

    def reply_from_thread(self, create_reply: Callable[[], bytes]) -> None:
        """Run blocking work outside the event loop. Later requests of this connection wait for its reply."""
        self._state.application.flush_replies()
        self._is_waiting, self._is_idle = True, False
        self._update_reading()
        asyncio.get_running_loop().run_in_executor(None, create_reply).add_done_callback(self._finish_reply)

    def reply_from_task(self, coroutine: Coroutine[Any, Any, bytes]) -> None:
        """`coroutine` may `write` the start of its reply, and returns the rest. A disconnect cancels it.

        After its first `write` it must call `abort` instead of raising. Later requests wait for its reply.
        """
        self._state.application.flush_replies()
        self._is_waiting, self._is_idle = True, False
        self._task = asyncio.get_running_loop().create_task(coroutine)
        self._task.add_done_callback(self._finish_reply)

    async def drain(self) -> None:
        """Wait while the write buffer is full. A client that reads nothing for the idle timeout is disconnected."""
        if self._is_write_paused:
            self._deadline = self._state.seconds + self._state.limits.idle_timeout_seconds
            self._drain_event = asyncio.Event()
            await self._drain_event.wait()
            self._drain_event = None

    def check_deadline(self) -> None:
        if self._state.seconds <= self._deadline or (self._is_waiting and self._drain_event is None):
            return
        if self._is_closing or self._transport.get_write_buffer_size():
            self._transport.abort()
        elif self._is_idle:
            self._close()
        else:
            self._refuse_request(HttpError(408, "request_timeout", "the request was not complete within the timeout"))

    def close_if_idle(self) -> None:
        if self._is_idle:
            self._close()

    def abort(self) -> None:
        self._transport.abort()

    def _consume_input(self, data: bytes) -> None:
        state = self._state
        data, offset = self._buffer + data, 0
        try:
            while offset < len(data) and not self._is_closing and not self._is_waiting:
                new_offset = self._read_head(data, offset) if self._head is None else self._read_body(data, offset)
                if new_offset == offset:
                    break
                offset = new_offset
        except FedRouterError as error:
            self._refuse_request(error)
        if self._is_closing:
            return
        self._buffer = data[offset:]
        self._is_idle = not self._buffer and self._head is None and not self._is_waiting
        if self._buffer:
            self._deadline = min(self._deadline, state.seconds + state.limits.head_timeout_seconds)
            if self._task is not None:
                self._update_reading()

    def _read_known_requests(self, data: bytes, offset: int) -> int:
        """Handle the run of whole requests with cached heads that starts at `offset`, and return its end."""
        state, requests = self._state, []
        while cached := state.cached_heads.get(data[offset : (body_start := data.find(b"\r\n\r\n", offset) + 4)]):
            if body_start + cached[2] > len(data):
                break
            offset = body_start + cached[2]
            requests.append((cached, body_start))
        if not requests:
            return offset
        self._deadline = state.seconds + state.limits.idle_timeout_seconds
        if refusals := state.application.shed_requests(len(requests)):
            self.send_reply(refusals)
            return offset
        for (handle, head, body_size), body_start in requests:
            self._call_handler(handle, head, data[body_start : body_start + body_size])
            if self._is_waiting:
                return body_start + body_size
        return offset

    def _read_head(self, data: bytes, offset: int) -> int:
        """Return the offset of the first byte that was not consumed."""
        state = self._state
        if (end := self._read_known_requests(data, offset)) > offset:
            return end
        body_start = data.find(b"\r\n\r\n", offset, offset + state.limits.max_head_size) + 4
        if data.startswith(b"\r\n", offset):
            return offset + 2
        if body_start < 4:
            if len(data) - offset >= state.limits.max_head_size:
                raise HttpError(431, "too_large", f"the request head exceeds {state.limits.max_head_size} bytes")
            RequestParser().feed_data(data[offset:])  # Refuses other protocols and bare line feeds at once.
            return offset
        head_bytes, parser = data[offset:body_start], RequestParser()
        cached = state.cached_heads.get(head_bytes)
        head = cached[1] if cached else parser.parse_head(head_bytes)
        self._endpoint = endpoint = state.application.resolve_endpoint(head)
        self._check_body_size(head.content_length)
        is_plain = head.is_keep_alive and head.content_length >= 0 and not head.expects_continue
        if is_plain and len(head_bytes) <= _MAX_CACHED_HEAD_SIZE and not state.is_stopping:
            if len(state.cached_heads) >= _MAX_CACHED_HEAD_COUNT:
                state.cached_heads.clear()
            state.cached_heads[head_bytes] = endpoint.handle, head, head.content_length
        self._head, self._chunk_parser = head, parser if head.content_length < 0 else None
        self._deadline = state.seconds + state.limits.request_timeout_seconds
        if head.content_length == 0:
            self._finish_request(b"")
        elif head.expects_continue:
            self.send_reply(b"HTTP/1.1 100 Continue\r\n\r\n")
        return body_start

    def _read_body(self, data: bytes, offset: int) -> int:
        assert self._head is not None
        state, parser = self._state, self._chunk_parser
        if parser is None:
            end = min(len(data), offset + self._head.content_length - self._received_size)
        else:
            # A chunked body can end only after an empty line, and llhttp must not see the next request. The
            # first bytes go one at a time, because that line may have begun in the previous read.
            end = data.find(b"\r\n\r\n", offset) + 4
            end = offset + 1 if data[offset] in b"\r\n" else end if end >= 4 else len(data)
        self._received_size += end - offset
        state.buffered_size += end - offset
        self._check_body_size(self._received_size)
        if state.buffered_size > state.limits.max_buffered_size:
            raise RetryLaterError("the server holds too many incomplete request bodies", "overloaded")
        if parser is None:
            self._body_parts.append(data[offset:end])
            if self._received_size == self._head.content_length:
                self._finish_request(b"".join(self._body_parts))
        else:
            parser.feed_data(data[offset:end])
            if parser.is_complete:
                self._finish_request(bytes(parser.body))
        return end

    def _check_body_size(self, body_size: int) -> None:
        assert self._endpoint is not None
        if body_size > self._endpoint.max_body_size:
            raise InputTooLargeError(f"the request body exceeds max_body_size={self._endpoint.max_body_size} bytes")

    def _finish_request(self, body: bytes) -> None:
        assert self._head is not None and self._endpoint is not None
        head, state = self._head, self._state
        self._release_body()
        self._deadline = state.seconds + state.limits.idle_timeout_seconds
        self._is_last_request = state.is_stopping or not head.is_keep_alive
        if self._is_last_request:
            state.application.flush_replies()
            self.write = self._write_final_reply
        self._call_handler(self._endpoint.handle, head, body)
        if self._is_last_request and not self._is_waiting:
            self._close()

    def _write_final_reply(self, content: bytes) -> None:
        self.write = self._transport.write
        self.write(content.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))

    def _call_handler(self, handle: Handler, head: RequestHead, body: bytes) -> None:
        try:
            handle(self, head, body)
        except Exception as error:
            self._report_failure(error)

    def _report_failure(self, cause: BaseException) -> None:
        error = convert_exception(cause)
        self._state.application.count_error(error.http_status)
        self.send_reply(self._state.encode_error(error))

    def _finish_reply(self, future: "asyncio.Future[bytes]") -> None:
        self._is_waiting, self._task = False, None
        if future.cancelled():
            self.abort()
            return
        if (error := future.exception()) is not None:
            self._report_failure(error)
        else:
            self.write(future.result())
        if self._is_closing:
            return
        if self._is_last_request:
            self._close()
            return
        self._deadline = self._state.seconds + self._state.limits.idle_timeout_seconds
        self._consume_input(b"")
        self._update_reading()

    def _update_reading(self) -> None:
        # During a task, reading continues until the next request arrives, so that a disconnect is noticed.
        if (self._is_waiting and (self._task is None or self._buffer)) or self._is_write_paused:
            self._transport.pause_reading()
        else:
            self._transport.resume_reading()

    def _refuse_request(self, error: FedRouterError) -> None:
        """Reply and stop reading requests. Closing with unread input would reset the connection and could destroy
        the reply, so input is discarded until the client closes or the deadline passes."""
        self._state.application.flush_replies()
        self._state.application.count_error(error.http_status)
        self._write_final_reply(self._state.encode_error(error))
        self._stop_input()
        if self._transport.can_write_eof():
            self._transport.write_eof()

    def _close(self) -> None:
        self._state.application.flush_replies()
        self._stop_input()
        self._deadline = self._state.seconds + self._state.limits.request_timeout_seconds
        self._transport.close()

    def _stop_input(self) -> None:
        self._is_closing, self._is_idle, self._buffer = True, False, b""
        self._deadline = self._state.seconds + _LINGER_SECONDS
        self._release_body()

    def _release_body(self) -> None:
        self._state.buffered_size -= self._received_size
        self._head, self._chunk_parser, self._body_parts, self._received_size = None, None, [], 0


def _discard_output(content: bytes) -> None:
    """Stands in for `transport.write` after the client has left."""
