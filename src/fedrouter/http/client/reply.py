"""A reply that a coroutine reads while it arrives."""

import asyncio
import copy
import math
import time

from fedrouter.http.client.connection import BodyRelay, ClientConnection, PendingReply, TransferError

MAX_BODY_SIZE = 256 << 20
# Reading from the socket pauses while this many bytes wait for the reader.
_MAX_BUFFERED_SIZE = 1 << 20
# This covers a round trip. A server that closes the connection later may have worked on the request.
_MAX_STALE_SECONDS = 2.0


class HttpReply(PendingReply):
    """Its coroutines raise TransferError. `timeout_seconds` limits each wait for data.

    `is_stale` means that the server may have closed an idle connection just as the request was sent on it.
    """

    __slots__ = ("_connection", "_error", "_reuse_time", "_timeout_seconds", "_waiter", "has_connected", "is_stale")

    def __init__(self, connection: ClientConnection, timeout_seconds: float) -> None:
        super().__init__()
        self._connection: ClientConnection | None = connection  # None once the reply has ended.
        self._timeout_seconds, self.has_connected = timeout_seconds, connection.has_connected
        self._reuse_time, self.is_stale = time.monotonic() if connection.is_reused else -math.inf, False
        self._error: TransferError | None = None
        self._waiter: asyncio.Future[None] | None = None

    async def read_head(self) -> None:
        while not self.status:
            await self._wait_for_data()

    async def read_chunk(self, relay: BodyRelay | None = None) -> bytes:
        """Return the part of the body that has arrived since the last call, or b"" at its end.

        While this waits, the input goes to `relay` first. What that consumes does not extend the timeout.
        """
        while not self.parts and (self._connection is not None or self._error is not None):
            waiter, connection = self._wait_for_data(), self._connection
            assert connection is not None
            connection.set_relay(relay)
            if relay is not None:
                connection.set_poller(relay.poller)
            try:
                await waiter
            finally:
                if self._connection is not None:
                    connection.set_relay(None)
        chunk, self.buffered_size = b"".join(self.parts), 0
        self.parts.clear()
        return chunk

    async def read_body(self) -> bytes:
        while self._connection is not None or self._error is not None:
            if self.buffered_size > MAX_BODY_SIZE:
                raise TransferError(f"the reply exceeds {MAX_BODY_SIZE} bytes")
            await self._wait_for_data()
        return b"".join(self.parts)

    def discard_rest(self, timeout_seconds: float) -> None:
        """Stop reading, but let the connection be reused if the body ends within `timeout_seconds`."""
        if self._connection is not None:
            self._connection.set_timeout(timeout_seconds)
            self._connection.set_poller(None)
            self._connection = None

    def close(self) -> None:
        """Close the connection unless the whole body has arrived."""
        if self._connection is not None:
            self._reuse_time = -math.inf
            self._connection.close()

    def note_progress(self) -> None:
        self._reuse_time = -math.inf
        if self._connection is None:
            self.parts.clear()
        elif self.buffered_size > _MAX_BUFFERED_SIZE:
            self._connection.set_reading(is_paused=True)
        self._wake_reader()

    def extend_timeout(self, is_late: bool) -> None:
        """Neither the time that a reader spends on earlier data nor this process's lag counts toward the timeout."""
        if self._connection and self._waiter and (is_late or self._waiter.done()):
            self._connection.set_timeout(self._timeout_seconds)

    def finish(self, error: TransferError | None) -> None:
        if error is not None and self._connection is not None and not (self.status or error.is_timeout):
            is_prompt = time.monotonic() < self._reuse_time + _MAX_STALE_SECONDS
            self.is_stale = is_prompt and not self._connection.has_invalid_input
        self._wake_reader()
        self._connection, self._error = None, error

    def _wait_for_data(self) -> "asyncio.Future[None]":
        if self._connection is None:
            # The stored error must get no traceback, whose frames refer to this reply.
            raise copy.copy(self._error) or TransferError("the reply has ended")
        self._connection.set_reading(is_paused=False)
        self._connection.set_timeout(self._timeout_seconds)
        self._waiter = self._connection.loop.create_future()
        return self._waiter

    def _wake_reader(self) -> None:
        if self._connection is not None and self._connection.relay is not None:
            self._connection.set_relay(None)  # No later part may overtake the reader.
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)
