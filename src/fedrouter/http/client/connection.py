"""The connection class of both asynchronous clients, `HttpClient` and `AsyncRouterClient`. llhttp does the parsing."""

import asyncio
import collections
import errno
import functools
import math
from collections.abc import Awaitable, Callable, Iterable
from typing import Protocol

import httptools

from fedrouter.http.client.poller import SocketPoller

Connect = Callable[["ClientConnection"], Awaitable[asyncio.Transport]]

CONNECT_TIMEOUT_SECONDS = 5.0
# A timeout that is counted in ticks does not expire because this process is paused or busy.
_CONNECT_TICK_COUNT = 20
_MAX_TIMER_LAG_SECONDS = 0.1
_LOCAL_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)
# Below the 5 s after which uvicorn, and so vLLM, closes an idle connection.
KEEPALIVE_SECONDS = 4.0


class TransferError(Exception):
    """The reply did not arrive whole. The message quotes neither the request nor the reply."""

    def __init__(self, message: str, is_timeout: bool = False) -> None:
        super().__init__(message)
        self.is_timeout = is_timeout


class ConnectError(TransferError):
    """No connection could be opened, so the server has received nothing."""


class LocalResourceError(ConnectError):
    """This process has no descriptor or memory for a connection."""


class BodyRelay(Protocol):
    """Consumes the body of a reply in the socket's callback, which spares a task switch. No method may raise."""

    @property
    def poller(self) -> SocketPoller:
        """It reads the socket for the rest of the reply."""

    def relay_part(self, part: bytes) -> bytes:
        """Return the end of `part` that is left to the reply's reader."""

    def relay_chunks(self, data: bytes) -> bytes:
        """`data` starts at a chunk's size line. Consume any whole chunks but the last one, and return the rest."""


class PendingReply:
    """What a connection has received of one reply. Header names are in lower case."""

    __slots__ = ("buffered_size", "headers", "parts", "status")

    def __init__(self) -> None:
        self.status = self.buffered_size = 0
        self.headers: dict[bytes, bytes] = {}
        self.parts: list[bytes] = []

    def note_progress(self) -> None:
        """Called when more of the reply, but not its end, has arrived."""

    def extend_timeout(self, is_late: bool) -> None:
        """Called before the connection's timeout is checked, which this may set again. `is_late` concerns the check."""

    def finish(self, error: TransferError | None) -> None:
        """Called once, when the reply is complete or has failed."""
        raise NotImplementedError


class ClientConnection(asyncio.Protocol):
    """`replies` holds the unanswered requests, in order.

    `on_reply` is called after replies have ended and the connection remains open, and `on_close` when it closes.
    """

    __slots__ = (
        "__weakref__", "_chunk_relay", "_chunk_state", "_complete_replies", "_connect_task", "_deadline",
        "_is_keep_alive", "_is_paused", "_new_parts", "_on_close", "_on_reply", "_parser", "_stop_polling", "_timer",
        "_timer_time", "_transport", "has_invalid_input", "is_reused", "loop", "on_body", "on_chunk_complete",
        "on_chunk_header", "relay", "replies", "socket_transport",
    )  # fmt: skip

    socket_transport: asyncio.Transport  # The one below any TLS. Only `set_poller` needs it.

    def __init__(
        self, on_reply: Callable[["ClientConnection"], None], on_close: Callable[["ClientConnection"], object]
    ) -> None:
        self.loop = asyncio.get_running_loop()
        self.replies: collections.deque[PendingReply] = collections.deque()
        # Whether the server may close the connection without having failed: it has replied, or the connection was idle.
        self.is_reused = False
        self.has_invalid_input = False
        # The second is the same as the first while the parser is between two chunks, and else None.
        self.relay: BodyRelay | None = None
        self._chunk_relay: BodyRelay | None = None
        self._on_reply, self._on_close = on_reply, on_close
        self._transport: asyncio.Transport | None = None
        self._connect_task: asyncio.Task[None] | None = None
        self._stop_polling: Callable[[], None] | None = None
        # The parser calls `on_body` for each chunk. A built-in method spares a Python call per event of a stream.
        self._new_parts: list[bytes] = []
        self.on_body = self._new_parts.append
        # It has an element from the end of a chunk until the next size line or reply.
        self._chunk_state: list[None] = []
        self.on_chunk_header = self._chunk_state.clear
        self.on_chunk_complete = functools.partial(self._chunk_state.append, None)
        self._parser = httptools.HttpResponseParser(self)
        self._complete_replies: list[PendingReply] = []
        self._is_keep_alive, self._is_paused = True, False
        self._deadline = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    async def open_transport(self, connect: Connect, timeout_seconds: float | None) -> None:
        async with asyncio.timeout(timeout_seconds):
            self._transport = await connect(self)
        if self._transport.is_closing() or not self._is_keep_alive:
            self._transport.abort()
            raise ConnectionError("the connection closed before the first request")

    def connect_and_send(self, connect: Connect, parts: Iterable[bytes], reply: PendingReply) -> None:
        """Open the transport in the background, and then send one request."""
        self.replies.append(reply)
        self._connect_task = self.loop.create_task(self._connect_and_send(connect, parts))

    def send_requests(self, parts: Iterable[bytes], replies: Iterable[PendingReply]) -> None:
        """Write `parts`, which hold one request for each of `replies`, to the open transport."""
        assert self._transport is not None
        self.replies.extend(replies)
        if not self._transport.is_closing():  # Otherwise `connection_lost` follows, and fails the replies.
            self._transport.writelines(parts)

    def has_connected(self) -> bool:
        return self._transport is not None

    def has_unsent_data(self) -> bool:
        return self._transport is not None and self._transport.get_write_buffer_size() > 0

    def is_closing(self) -> bool:
        return self._transport is not None and self._transport.is_closing()

    def set_timeout(self, timeout_seconds: float) -> None:
        """Close the connection after this time. Most calls only move the deadline, and create no timer."""
        now = self.loop.time()
        self._deadline = now + timeout_seconds
        if self._deadline < self._timer_time:
            self._start_timer(min(self._deadline, now + KEEPALIVE_SECONDS))

    def set_reading(self, is_paused: bool) -> None:
        if is_paused != self._is_paused and self._transport is not None:
            self._is_paused = is_paused
            self.set_poller(None)
            (self._transport.pause_reading if is_paused else self._transport.resume_reading)()

    def set_relay(self, relay: BodyRelay | None) -> None:
        """`relay` gets new input of the first reply's body before that does."""
        self.relay, self._chunk_relay = relay, relay if self._chunk_state else None

    def set_poller(self, poller: SocketPoller | None) -> None:
        """`poller` reads the socket in place of the event loop, until the reply ends or the reading pauses."""
        if poller is None:
            if (stop_polling := self._stop_polling) is not None:
                self._stop_polling = None
                stop_polling()
        elif self._stop_polling is None and not self.socket_transport.is_closing():
            self._stop_polling = poller.add_transport(self.socket_transport, self.close)

    def close(self, error: TransferError | None = None) -> None:
        self._is_keep_alive = False
        self.set_poller(None)
        self._on_close(self)
        if self._timer is not None:
            self._timer.cancel()
        if self._transport is not None:
            self._transport.abort()
        elif self._connect_task is not None:
            self._connect_task.cancel()
            error_type = type(error) if isinstance(error, ConnectError) else ConnectError
            error = error_type(f"cannot connect: {error or 'the connection closed'}")
        while self.replies:
            self.replies.popleft().finish(error or TransferError("the connection closed before the end of the reply"))

    def data_received(self, data: bytes) -> None:
        if self._chunk_relay is not None and not (data := self._chunk_relay.relay_chunks(data)):
            return
        error = None
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            error, self.has_invalid_input = TransferError("the reply is not valid HTTP"), True
        if data[-1:] != b"\n":  # The parser may have a part of a size line.
            self._chunk_state.clear()
        if parts := self._new_parts:
            if self.relay is not None and error is None:
                part = b"".join(parts)
                parts.clear()
                if not (part := self.relay.relay_part(part)):
                    return self.set_relay(self.relay)
                parts.append(part)
            self._move_new_parts()
        if complete_replies := self._complete_replies:
            self._complete_replies = []
            self.set_poller(None)
            for reply in complete_replies:
                reply.finish(None)
        if error is not None or not self._is_keep_alive:
            self.close(error)
        elif complete_replies:
            self._on_reply(self)
        if self.replies:
            self.replies[0].note_progress()

    def connection_lost(self, error: Exception | None) -> None:
        if self.replies and self.replies[0].status and error is None and not _has_framing(self.replies[0].headers):
            self.replies.popleft().finish(None)
        if self._transport is not None:  # Otherwise `open_transport` reports the cause.
            self.close()
        # The old one refers to this connection, which only a full garbage collection would then free.
        self._parser = httptools.HttpResponseParser(None)

    # The parser's callbacks. Input that no request asked for raises IndexError, which closes the connection.

    def on_message_begin(self) -> None:
        self._chunk_state.clear()
        self.replies[0].headers.clear()  # Those of an interim reply, such as 103.

    def on_header(self, name: bytes, value: bytes) -> None:
        self.replies[0].headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        if (status := self._parser.get_status_code()) >= 200:
            self.replies[0].status = status

    def on_message_complete(self) -> None:
        self._move_new_parts()
        if self.replies[0].status:
            self._complete_replies.append(self.replies.popleft())
            self._is_keep_alive, self.is_reused = self._parser.should_keep_alive(), True

    def _move_new_parts(self) -> None:
        if self._new_parts and self.replies:
            reply = self.replies[0]
            reply.parts.append(content := b"".join(self._new_parts))
            reply.buffered_size += len(content)
        self._new_parts.clear()

    async def _connect_and_send(self, connect: Connect, parts: Iterable[bytes]) -> None:
        timer: asyncio.Handle

        def count_tick(remaining_count: int) -> None:
            nonlocal timer
            if remaining_count:
                interval_seconds = CONNECT_TIMEOUT_SECONDS / _CONNECT_TICK_COUNT
                timer = self.loop.call_later(interval_seconds, count_tick, remaining_count - 1)
            else:
                self.close(TransferError("TimeoutError"))

        timer = self.loop.call_soon(count_tick, _CONNECT_TICK_COUNT)
        try:
            await self.open_transport(connect, None)
        except (OSError, ValueError) as error:
            error_type = LocalResourceError if getattr(error, "errno", 0) in _LOCAL_ERROR_NUMBERS else ConnectError
            self.close(error_type(str(error) or type(error).__name__))
        else:
            self.send_requests(parts, ())
        finally:
            timer.cancel()

    def _start_timer(self, time: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_time = self.loop.call_at(time, self._check_deadline), time

    def _check_deadline(self) -> None:
        if self.replies:
            self.replies[0].extend_timeout(self.loop.time() > self._timer_time + _MAX_TIMER_LAG_SECONDS)
        if self._deadline <= self._timer_time:
            self.close(TransferError("no data within the timeout", is_timeout=True))
        else:
            self._start_timer(min(self._deadline, self.loop.time() + KEEPALIVE_SECONDS))


def _has_framing(headers: dict[bytes, bytes]) -> bool:
    """A body without framing ends when the server closes the connection."""
    return b"content-length" in headers or b"transfer-encoding" in headers
