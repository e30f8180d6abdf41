"""Uvicorn's HTTP/1.1 protocol, with the limits that it lacks on what a peer does outside a request handler."""

import asyncio
from collections import deque
from typing import Any

import msgspec
from uvicorn.protocols.http.httptools_impl import STATUS_LINE, HttpToolsProtocol, RequestResponseCycle

from fedrouter.formats.messages import ErrorDetail, ErrorReply
from fedrouter.formats.summary import MAX_SUMMARY_SIZE

MAX_HEADER_SIZE = 16 << 10
# A refused request's body is discarded, because closing on unread data would reset the connection and could
# destroy the error reply before the peer reads it.
MAX_DISCARDED_SIZE = 2 * MAX_SUMMARY_SIZE
# The time that a peer has to read the rest of a reply, such as a table on a slow link.
FLUSH_TIMEOUT_SECONDS = 300.0


class LimitedHttpProtocol(HttpToolsProtocol):
    """Closes a connection that has not delivered complete headers `header_timeout_seconds` after it became idle."""

    header_timeout_seconds = 10.0

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._timer: asyncio.TimerHandle | None = None
        self._cycles: deque[RequestResponseCycle] = deque()  # The unanswered requests. The first one is running.
        self._is_input_ignored = False
        self._is_reading_headers = False
        self._header_size = 0
        self._idle_size = 0
        self._accept_time = self.loop.time()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        # The TLS handshake counts toward the first request's headers.
        self._timer = self.loop.call_at(self._accept_time + self.header_timeout_seconds, self._close_connection)

    def connection_lost(self, exc: Exception | None) -> None:
        self._cancel_timer()
        self._abandon_request()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        if self._is_input_ignored:
            return
        was_reading_headers = self._is_reading_headers
        super().data_received(data)
        if self._timer is not None:
            self._idle_size += len(data)
        # The parser buffers an unfinished header without limit.
        self._header_size = self._header_size + len(data) if was_reading_headers and self._is_reading_headers else 0
        if self._header_size > MAX_HEADER_SIZE:
            self._refuse_headers()
        elif self._idle_size > MAX_DISCARDED_SIZE:
            self._close_connection()

    def on_message_begin(self) -> None:
        self._is_reading_headers = True
        super().on_message_begin()

    def on_headers_complete(self) -> None:
        self._is_reading_headers = False
        if len(self.url) + sum(len(name) + len(value) for name, value in self.headers) > MAX_HEADER_SIZE:
            self._refuse_headers()
            raise ValueError("stops the parser")
        self._cancel_timer()
        super().on_headers_complete()
        self._cycles.append(self.cycle)

    def on_response_complete(self) -> None:
        self._cycles.popleft()
        super().on_response_complete()
        if self.transport.is_closing():
            self._close_connection()
        elif self.cycle.response_complete:
            self._start_idle_timer()

    def send_400_response(self, msg: str) -> None:
        self._send_error(400, "invalid_request", "the request is not valid HTTP/1.1")

    def _abandon_request(self) -> None:
        """Uvicorn notifies only the last pipelined request, so the running one would write to a closed transport."""
        if self._cycles and not (cycle := self._cycles[0]).response_complete:
            cycle.disconnected = True
            cycle.message_event.set()

    def _refuse_headers(self) -> None:
        self._send_error(431, "too_large", f"the request's headers exceed {MAX_HEADER_SIZE} bytes")

    def _send_error(self, http_status: int, code: str, message: str) -> None:
        cycle = self._cycles[0] if self._cycles else None
        if cycle is not None and not cycle.more_body and not cycle.response_complete:
            # The bad bytes follow a complete request, which takes effect. It gets its reply, and then the close.
            cycle.keep_alive = False
            self._is_input_ignored = True
        elif not self.transport.is_closing():
            body = msgspec.json.encode(ErrorReply(ErrorDetail(code, message)))
            headers = b"content-type: application/json\r\nconnection: close\r\ncontent-length: %d\r\n\r\n" % len(body)
            self.transport.write(STATUS_LINE[http_status] + headers + body)
            self._close_connection()

    def _start_idle_timer(self) -> None:
        self._cancel_timer()
        self._timer = self.loop.call_later(self.header_timeout_seconds, self._close_connection)

    def _close_connection(self) -> None:
        self._cancel_timer()
        self._abandon_request()
        self.transport.close()
        self._timer = self.loop.call_later(FLUSH_TIMEOUT_SECONDS, self.transport.abort)

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._idle_size = None, 0
