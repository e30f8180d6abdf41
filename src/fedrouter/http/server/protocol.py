"""One HTTP/1.1 connection: framing, limits, backpressure and the order of replies.

The application sees a request's head, and can refuse it, before any of its body is buffered. Accepted heads are
cached by their exact bytes, so the repeated head of a keep-alive client is parsed and authenticated only once.
"""

import asyncio
import fcntl
import re
import socket
import struct
import termios
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from fedrouter.errors import FedRouterError, InputTooLargeError, RetryLaterError
from fedrouter.http.server import bodies
from fedrouter.http.server.application import Endpoint, ServerState
from fedrouter.http.server.messages import HttpError, RequestHead, RequestParser, convert_exception

_LINGER_SECONDS = 2
# After this many pipelined requests, the other connections take their turn.
_MAX_RUN_LENGTH = 128
_match_empty_lines = re.compile(rb"(?:\r\n)+").match


class HttpProtocol(asyncio.Protocol):
    """Implements `HttpConnection` and `ManagedConnection`, which describe the methods."""

    __slots__ = (
        "_body_reader", "_buffer", "_deadline", "_deferred_count", "_drain_event", "_endpoint", "_head", "_head_size",
        "_held_output", "_is_closing", "_is_head_method", "_is_idle", "_is_last_request",
        "_received_size", "_run_length", "_state", "_task", "_transport", "is_write_paused", "write",
    )  # fmt: skip

    _transport: asyncio.Transport
    _head: RequestHead  # Of the request whose body is being read.
    _endpoint: Endpoint  # Of the latest request.
    write: Callable[[bytes], None]

    def __init__(self, state: ServerState) -> None:
        self._state = state
        self._deadline = state.seconds + state.limits.head_timeout_seconds
        self._is_idle = True  # Between requests, with nothing buffered.
        self._deferred_count = 0
        # Empty, or starts with a reserved reply. Each of those is whether it ends the connection.
        self._held_output: deque[bytes | bool] = deque()
        self._run_length = 0  # Requests handled from the current input.
        self._task: asyncio.Task[bytes] | None = None
        self._drain_event: asyncio.Event | None = None  # Set while the task waits for the client to read.
        self.is_write_paused = False
        self._is_last_request = False
        self._head_size = 0  # Of the latest known head. Trying it first saves the search for the head's end.
        self._is_head_method = False
        self._is_closing = False
        self._buffer = b""  # Input that is not part of a body.
        self._body_reader: bodies.BodyReader | None = None  # Set while a body is incomplete.
        self._received_size = 0

    def connection_made(self, transport: Any) -> None:
        self._transport, self.write = transport, transport.write
        (state := self._state).connections.add(self)
        if len(state.connections) - len(state.refused_connections) > state.max_served_count:
            state.refused_connections.add(self)
            self._refuse_request(RetryLaterError("the server has too many connections", "overloaded"))

    def data_received(self, data: bytes) -> None:
        state = self._state
        if self._is_idle:
            # The common case: exactly one whole request, with a known head.
            cached = state.cached_heads.get(data[: (head_size := self._head_size)])
            if cached is None:
                self._head_size = head_size = data.find(b"\r\n\r\n") + 4
                if (cached := state.cached_heads.get(data[:head_size])) is None:
                    similar = state.find_similar_head(data, head_size)
                    cached = similar if similar and similar[2] <= similar[3].max_body_size else None
            if cached is not None and cached[2] == len(data) - head_size:
                self._endpoint = cached[3]
                self._deadline = state.seconds + state.limits.idle_timeout_seconds
                try:
                    cached[0](self, cached[1], data[head_size:])
                except Exception as error:
                    self._report_failure(error)
                return
        if not self._is_closing:
            self._consume_input(data)

    def eof_received(self) -> bool:
        """A client that has only shut down its output still gets its deferred replies."""
        self._state.application.flush_replies()
        self._is_last_request = True
        return (
            bool(self._deferred_count or self._held_output) and self._task is None and self._transport.can_write_eof()
        )

    def connection_lost(self, error: Exception | None) -> None:
        self._state.connections.discard(self)
        self._state.refused_connections.discard(self)
        self._is_closing, self._is_idle, self._buffer, self.write = True, False, b"", _discard_output
        self._release_body()
        if self._task is not None:
            self._task.cancel()

    def pause_writing(self) -> None:
        self.is_write_paused = True
        self._update_reading()

    def resume_writing(self) -> None:
        self.is_write_paused = False
        if self._drain_event is not None:
            self._drain_event.set()
        if self._buffer:
            # This may be called from within a `write`, whose caller has more replies to earlier requests.
            asyncio.get_running_loop().call_soon(self._resume_input)
        else:
            self._update_reading()

    def send_reply(self, reply: bytes) -> None:
        self._state.application.flush_replies()
        self.write(reply)

    def reserve_reply(self) -> None:
        self._held_output.append(self._is_last_request and self.write == self._write_final_reply)
        self.write = self._held_output.append

    def write_reserved_reply(self, reply: bytes) -> None:
        held_output = self._held_output
        if held_output.popleft():
            reply = _add_close_header(reply)
        while held_output and isinstance(content := held_output[0], bytes):
            reply += content
            held_output.popleft()
        is_lost = self._transport.is_closing()
        if not held_output and self.write == held_output.append:
            self.write = _discard_output if is_lost else self._transport.write
        if not is_lost:
            self._transport.write(reply)
            if not held_output and (self._is_closing or (self._is_last_request and not self._deferred_count)):
                self._close_output()

    def defer_reply(self) -> None:
        self._deferred_count += 1
        self._is_idle = False

    def finish_reply(self, reply: bytes, reply_count: int = 1) -> None:
        if self._transport.is_closing():  # A write could raise until `connection_lost` is called.
            return
        self.send_reply(reply)
        self._deferred_count -= reply_count
        if self._deferred_count or self._is_closing or self._transport.is_closing():
            return
        if self._is_last_request:
            self._close_output()
        else:
            self._resume_input()

    def has_pipelined_input(self) -> bool:
        return bool(self._buffer.lstrip(b"\r\n"))

    def is_lost(self) -> bool:
        return self._transport.is_closing()

    def reply_from_future(self, future: "asyncio.Future[bytes]") -> None:
        self.defer_reply()
        future.add_done_callback(self._finish_future)

    def reply_from_thread(self, create_reply: Callable[[], bytes]) -> None:
        self.reply_from_future(asyncio.get_running_loop().run_in_executor(None, create_reply))

    def reply_from_task(self, coroutine: Coroutine[Any, Any, bytes]) -> "asyncio.Task[bytes]":
        self._state.application.flush_replies()
        self._task = task = asyncio.get_running_loop().create_task(coroutine)
        self.reply_from_future(task)
        return task

    async def drain(self) -> None:
        if self.is_write_paused:
            self._deadline = self._state.seconds + self._state.limits.idle_timeout_seconds
            self._drain_event = asyncio.Event()
            await self._drain_event.wait()
            self._drain_event = None

    def check_deadline(self) -> None:
        is_waiting = self._held_output or (self._deferred_count and self._drain_event is None)
        if self._state.seconds <= self._deadline or is_waiting:
            return
        if self._is_closing or self._transport.get_write_buffer_size():
            self._transport.abort()
        elif self._is_idle:
            self.close_if_idle()
        else:
            self._refuse_request(HttpError(408, "request_timeout", "the request was not complete within the timeout"))

    def close_if_idle(self) -> None:
        self._state.application.flush_replies()
        if self._is_idle and not self._held_output and not self._has_unread_input():
            self._stop_input()
            self._transport.close()

    def set_reset_on_close(self, is_enabled: bool) -> None:
        if not self._transport.is_closing():
            linger = struct.pack("ii", is_enabled, 0)
            self._transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)

    def abort(self) -> None:
        self._is_closing, self.write = True, _discard_output
        self._transport.abort()

    def _has_unread_input(self) -> bool:
        """A busy loop runs its timers before it reads a request that has arrived during the iteration."""
        if self._transport.is_closing():
            return False
        return any(fcntl.ioctl(self._transport.get_extra_info("socket").fileno(), termios.FIONREAD, bytes(4)))

    def _consume_input(self, data: bytes) -> None:
        state = self._state
        data, offset, self._run_length = self._buffer + data, 0, 0
        try:
            while offset < len(data) and not self._is_closing and self._run_length < _MAX_RUN_LENGTH:
                if self._body_reader is not None:
                    start, offset = offset, self._body_reader.read_input(data, offset)
                    self._count_body_size(offset - start)
                elif self.is_write_paused or (end := self._read_head(data, offset)) == offset:
                    break
                else:
                    offset = end
        except FedRouterError as error:
            self._refuse_request(error)
        if self._is_closing:
            return
        self._buffer = data[offset:]
        self._is_idle = not self._buffer and self._body_reader is None and not self._deferred_count
        if not self._buffer:
            return
        if self._deferred_count or self.is_write_paused:
            self._update_reading()
        elif self._run_length >= _MAX_RUN_LENGTH:
            self._update_reading()
            asyncio.get_running_loop().call_soon(self._resume_input)
        else:
            self._deadline = min(self._deadline, state.seconds + state.limits.head_timeout_seconds)

    def _read_known_requests(self, data: bytes, offset: int) -> int:
        """Handle the run of whole requests with cached heads and one endpoint at `offset`, and return its end."""
        state, size, head_size = self._state, len(data), self._head_size
        requests: list[tuple[RequestHead, int, int]] = []
        get_cached_head, endpoint = state.cached_heads.get, self._endpoint if self._deferred_count else None
        for _ in range(_MAX_RUN_LENGTH - self._deferred_count):
            if (cached := get_cached_head(data[offset : offset + head_size])) is None:
                head_size = data.find(b"\r\n\r\n", offset) + 4 - offset
                if head_size < 4 or (cached := get_cached_head(data[offset : offset + head_size])) is None:
                    break
                self._head_size = head_size
            endpoint = endpoint or cached[3]
            if (end := offset + head_size + cached[2]) > size or cached[3] != endpoint:
                break
            requests.append((cached[1], offset + head_size, end))
            offset = end
        if not requests or endpoint is None:
            return offset
        self._endpoint, self._deadline = endpoint, state.seconds + state.limits.idle_timeout_seconds
        self._run_length += len(requests)
        handle, is_ordered = endpoint.handle, endpoint.is_ordered
        if len(requests) > 1 and not is_ordered and (refusals := state.application.shed_requests(len(requests))):
            self.send_reply(refusals)
            return offset
        for head, body_start, body_end in requests:
            try:
                handle(self, head, data[body_start:body_end])
            except Exception as error:
                self._report_failure(error)
            if (self._deferred_count and not is_ordered) or self.is_write_paused:
                return body_end
        return offset

    def _read_head(self, data: bytes, offset: int) -> int:
        """Return the offset of the first byte that was not consumed."""
        state = self._state
        if self._deferred_count and (self._is_last_request or not self._endpoint.is_ordered):
            return offset
        if (end := self._read_known_requests(data, offset)) > offset or self._deferred_count:
            return end
        if empty_lines := _match_empty_lines(data, offset):
            return empty_lines.end()
        self._is_head_method = data.startswith(b"HEAD ", offset)
        body_start = data.find(b"\r\n\r\n", offset, offset + state.limits.max_head_size) + 4
        if body_start < 4:
            if len(data) - offset >= state.limits.max_head_size:
                raise HttpError(431, "too_large", f"the request head exceeds {state.limits.max_head_size} bytes")
            RequestParser().feed_data(data[offset:])  # Refuses other protocols and bare line feeds at once.
            return offset
        head_bytes = data[offset:body_start]
        if cached := state.cached_heads.get(head_bytes):
            _, self._head, _, self._endpoint = cached
        elif similar := state.find_similar_head(head_bytes, len(head_bytes)):
            _, self._head, _, self._endpoint = similar
            self._check_body_size(self._head.content_length)
            state.cache_head(head_bytes, self._head, self._endpoint)
        else:
            self._head = RequestParser().parse_head(head_bytes)
            self._endpoint = state.application.resolve_endpoint(self._head)
            self._check_body_size(self._head.content_length)
            state.cache_head(head_bytes, self._head, self._endpoint)
        self._deadline = state.seconds + state.limits.request_timeout_seconds
        if self._head.content_length == 0:
            self._finish_request(self._endpoint.handle, b"")
        else:
            self._start_body()
        return body_start

    def _start_body(self) -> None:
        if (size := self._head.content_length) < 0:
            self._body_reader = bodies.ChunkedBodyReader()
        elif size < bodies.MIN_BUFFER_BODY_SIZE or self._endpoint.handle_buffer is None:
            self._body_reader = bodies.FixedBodyReader(size)
        else:
            self._body_reader = bodies.BufferBodyReader(size)
            if self._transport.get_protocol() is self:
                receiver = bodies.BufferReceiver(
                    self, self._transport, lambda: self._body_reader, self._count_body_size
                )
                self._transport.set_protocol(receiver)
        if self._head.expects_continue:
            self.send_reply(b"HTTP/1.1 100 Continue\r\n\r\n")

    def _count_body_size(self, size: int) -> None:
        """Account for `size` more bytes of the body, and handle the request if they complete it."""
        state, reader, endpoint = self._state, self._body_reader, self._endpoint
        assert reader is not None
        self._received_size += size
        state.buffered_size += size
        try:
            self._check_body_size(self._received_size)
            if state.buffered_size > state.limits.max_buffered_size:
                raise RetryLaterError("the server holds too many incomplete request bodies", "overloaded")
        except FedRouterError as error:
            self._refuse_request(error)
            return
        if reader.is_complete:
            is_buffer = isinstance(reader, bodies.BufferBodyReader)
            self._finish_request((is_buffer and endpoint.handle_buffer) or endpoint.handle, reader.get_body())

    def _check_body_size(self, body_size: int) -> None:
        if body_size > self._endpoint.max_body_size:
            raise InputTooLargeError(f"the request body exceeds max_body_size={self._endpoint.max_body_size} bytes")

    def _finish_request(self, handle: Callable[["HttpProtocol", RequestHead, Any], None], body: Any) -> None:
        state = self._state
        self._release_body()
        self._run_length += 1
        self._is_idle = True  # `_consume_input` corrects this if more input follows.
        self._deadline = state.seconds + state.limits.idle_timeout_seconds
        self._is_last_request = state.is_stopping or not self._head.is_keep_alive
        if self._is_last_request:
            state.application.flush_replies()
            self.write = self._write_final_reply
        try:
            handle(self, self._head, body)
        except Exception as error:
            self._report_failure(error)
        if self._is_last_request and not self._deferred_count:
            self._close_output()

    def _write_final_reply(self, content: bytes) -> None:
        self.write = self._held_output.append if self._held_output else self._transport.write
        if self._is_head_method:
            content = content[: content.index(b"\r\n\r\n") + 4]
        self.write(_add_close_header(content))

    def _report_failure(self, cause: BaseException) -> None:
        self.send_reply(self._encode_failure(cause))

    def _encode_failure(self, cause: BaseException) -> bytes:
        error = convert_exception(cause)
        self._state.application.count_error(error.http_status)
        return self._state.encode_error(error)

    def _finish_future(self, future: "asyncio.Future[bytes]") -> None:
        self._task = None
        if future.cancelled():
            self.abort()
        else:
            error = future.exception()
            self.finish_reply(future.result() if error is None else self._encode_failure(error))

    def _resume_input(self) -> None:
        if not self._is_closing:
            if self._body_reader is None:
                self._deadline = self._state.seconds + self._state.limits.idle_timeout_seconds
            if self._buffer:
                self._consume_input(b"")
            else:
                self._is_idle = self._body_reader is None and not self._deferred_count
        self._update_reading()

    def _update_reading(self) -> None:
        # During a deferred reply, reading continues until the next request arrives, so that a disconnect is noticed.
        if self.is_write_paused or (self._buffer and (self._deferred_count or self._run_length >= _MAX_RUN_LENGTH)):
            self._transport.pause_reading()
        else:
            self._transport.resume_reading()

    def _refuse_request(self, error: FedRouterError) -> None:
        self._state.application.flush_replies()
        self._state.application.count_error(error.http_status)
        self._write_final_reply(self._state.encode_error(error))
        self._close_output()

    def _close_output(self) -> None:
        """Stop reading requests. Closing with unread input would reset the connection and could destroy the last
        replies (RFC 9112, section 9.6), so input is discarded until the client closes or the deadline passes."""
        self._stop_input()
        self._update_reading()
        if self._held_output or self._transport.is_closing():
            return
        if self._transport.can_write_eof():
            self._transport.write_eof()
        elif self._is_last_request:
            self._transport.close()  # TLS waits for the client's close_notify.

    def _stop_input(self) -> None:
        state = self._state
        state.application.flush_replies()
        self._is_closing, self._is_idle, self._buffer = True, False, b""
        has_output = self._transport.get_write_buffer_size() > 0
        self._deadline = state.seconds + (state.limits.request_timeout_seconds if has_output else _LINGER_SECONDS)
        self._release_body()

    def _release_body(self) -> None:
        self._state.buffered_size -= self._received_size
        self._body_reader, self._received_size = None, 0


def _add_close_header(reply: bytes) -> bytes:
    return reply.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)


def _discard_output(content: bytes) -> None:
    """Stands in for `transport.write` after the client has left."""
