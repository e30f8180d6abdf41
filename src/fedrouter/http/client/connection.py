"""One client connection and the reply that it is reading. llhttp does the parsing."""

import asyncio
import math
from collections.abc import Awaitable, Callable

import httptools

Connect = Callable[[asyncio.Protocol], Awaitable[asyncio.Transport]]

CONNECT_TIMEOUT_SECONDS = 5.0
# Below the 5 s after which uvicorn, and so vLLM, closes an idle connection.
KEEPALIVE_SECONDS = 4.0
MAX_BODY_SIZE = 256 << 20
# Reading from the socket pauses while this many bytes wait for the reader.
_MAX_BUFFERED_SIZE = 1 << 20


class TransferError(Exception):
    """The reply did not arrive whole. The message quotes neither the request nor the reply."""

    def __init__(self, message: str, is_timeout: bool = False) -> None:
        super().__init__(message)
        self.is_timeout = is_timeout


class ConnectError(TransferError):
    """No connection could be opened, so the server has received nothing."""


class HttpReply:
    """A reply in progress. Its methods raise TransferError. Header names are in lower case."""

    __slots__ = ("_connection", "_error", "_parts", "_size", "_timeout_seconds", "_waiter", "headers", "status")

    def __init__(self, connection: "ClientConnection", timeout_seconds: float) -> None:
        self.status = 0
        self.headers: dict[bytes, bytes] = {}
        self._connection: ClientConnection | None = connection  # None once the reply has ended.
        self._timeout_seconds = timeout_seconds
        self._parts: list[bytes] = []
        self._size = 0
        self._error: TransferError | None = None
        self._waiter: asyncio.Future[None] | None = None

    async def read_head(self) -> None:
        while not self.status:
            await self._wait_for_data()

    async def read_chunk(self) -> bytes:
        """Return the part of the body that has arrived since the last call, or b"" at its end."""
        while not self._parts and (self._connection is not None or self._error is not None):
            await self._wait_for_data()
        chunk, self._size = b"".join(self._parts), 0
        self._parts.clear()
        return chunk

    async def read_body(self) -> bytes:
        while self._connection is not None or self._error is not None:
            if self._size > MAX_BODY_SIZE:
                raise TransferError(f"the reply exceeds {MAX_BODY_SIZE} bytes")
            await self._wait_for_data()
        return b"".join(self._parts)

    def discard_rest(self, timeout_seconds: float) -> None:
        """Stop reading, but let the connection be reused if the body ends within `timeout_seconds`."""
        if self._connection is not None:
            self._connection.set_timeout(timeout_seconds)
            self._connection = None

    def close(self) -> None:
        """Close the connection unless the whole body has arrived."""
        if self._connection is not None:
            self._connection.close()

    def _wait_for_data(self) -> "asyncio.Future[None]":
        if self._connection is None:
            raise self._error or TransferError("the reply has ended")
        self._connection.resume_reading()
        self._connection.set_timeout(self._timeout_seconds)
        self._waiter = self._connection.loop.create_future()
        return self._waiter

    def _is_reader_busy(self) -> bool:
        """The time that a reader spends on earlier data does not count toward the timeout."""
        return self._connection is not None and self._waiter is not None and self._waiter.done()

    def _wake_reader(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _finish(self, error: TransferError | None) -> None:
        self._connection, self._error = None, error
        self._wake_reader()


class ClientConnection(asyncio.Protocol):
    """Carries one request at a time. Between requests it keeps itself in `idle_connections`."""

    def __init__(self, idle_connections: dict["ClientConnection", None]) -> None:
        self.loop = asyncio.get_running_loop()
        self._idle_connections = idle_connections
        self._transport: asyncio.Transport | None = None
        self._connect_task: asyncio.Task[None] | None = None
        self._parser = httptools.HttpResponseParser(self)
        self._reply: HttpReply | None = None
        self._is_paused = False
        self._deadline = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    def send_request(self, head: bytes, body: bytes, timeout_seconds: float, connect: Connect) -> HttpReply:
        """A new connection calls `connect` first. `timeout_seconds` limits each wait for data."""
        self._reply = reply = HttpReply(self, timeout_seconds)
        if self._transport is None:
            self._connect_task = self.loop.create_task(self._connect_and_send(head, body, connect))
        else:
            self._transport.writelines((head, body))
        self.set_timeout(timeout_seconds)
        return reply

    def is_closing(self) -> bool:
        return self._transport is not None and self._transport.is_closing()

    def set_timeout(self, timeout_seconds: float) -> None:
        """Close the connection after this time. Most calls only move the deadline, and create no timer."""
        now = self.loop.time()
        self._deadline = now + timeout_seconds
        if self._deadline < self._timer_time:
            self._start_timer(min(self._deadline, now + KEEPALIVE_SECONDS))

    def resume_reading(self) -> None:
        if self._is_paused and self._transport is not None:
            self._is_paused = False
            self._transport.resume_reading()

    def close(self, error: TransferError | None = None) -> None:
        self._idle_connections.pop(self, None)
        if self._timer is not None:
            self._timer.cancel()
        if self._transport is not None:
            self._transport.abort()
        elif self._connect_task is not None:
            self._connect_task.cancel()
            error = ConnectError(f"cannot connect: {error or 'the connection closed'}")
        reply, self._reply = self._reply, None
        if reply is not None:
            reply._finish(error or TransferError("the connection closed before the end of the reply"))

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.close(TransferError("the reply is not valid HTTP"))
        if (reply := self._reply) is not None:
            if reply._size > _MAX_BUFFERED_SIZE and not self._is_paused and self._transport is not None:
                self._is_paused = True
                self._transport.pause_reading()
            reply._wake_reader()

    def connection_lost(self, error: Exception | None) -> None:
        reply = self._reply
        if reply is not None and reply.status and error is None and not _has_framing(reply.headers):
            self._reply = None
            reply._finish(None)
        if self._transport is not None:  # Otherwise `_connect_and_send` reports the cause.
            self.close()

    # The parser's callbacks. Input that no request asked for fails their assertion, which closes the connection.

    def on_message_begin(self) -> None:
        assert self._reply is not None

    def on_header(self, name: bytes, value: bytes) -> None:
        assert self._reply is not None
        self._reply.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        assert self._reply is not None
        if (status := self._parser.get_status_code()) >= 200:
            self._reply.status = status
        else:
            self._reply.headers.clear()

    def on_body(self, content: bytes) -> None:
        assert self._reply is not None
        self._reply._parts.append(content)
        self._reply._size += len(content)

    def on_message_complete(self) -> None:
        assert self._reply is not None
        if not self._reply.status:  # An interim reply, such as 103.
            return
        reply, self._reply = self._reply, None
        reply._finish(None)
        # A server may reply before it has read the whole request.
        if self._parser.should_keep_alive() and self._transport and not self._transport.get_write_buffer_size():
            self.set_timeout(KEEPALIVE_SECONDS)
            self._idle_connections[self] = None
        else:
            self.close()

    async def _connect_and_send(self, head: bytes, body: bytes, connect: Connect) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                self._transport = await connect(self)
        except (OSError, ValueError) as error:
            self.close(TransferError(str(error) or type(error).__name__))
        else:
            if self._reply is None or self._transport.is_closing():
                self.close()
            else:
                self._transport.writelines((head, body))

    def _start_timer(self, time: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_time = self.loop.call_at(time, self._check_deadline), time

    def _check_deadline(self) -> None:
        if self._reply is not None and self._reply._is_reader_busy():
            self._deadline = self.loop.time() + self._reply._timeout_seconds
        if self._deadline <= self._timer_time:
            self.close(TransferError("no data within the timeout", is_timeout=True))
        else:
            self._start_timer(min(self._deadline, self.loop.time() + KEEPALIVE_SECONDS))


def _has_framing(headers: dict[bytes, bytes]) -> bool:
    """A body without framing ends when the server closes the connection."""
    return b"content-length" in headers or b"transfer-encoding" in headers
