"""The connections of an `AsyncRouterClient` to one node. journal/routing-client.md explains the limits."""

import asyncio
import collections
import itertools
import math
import ssl
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from fedrouter.router.client.nodes import Node
from fedrouter.router.client.wire import Reply, ReplyParser, RequestClass

Outcome = Reply | OSError


class ConnectionLimits(NamedTuple):
    """A connection's depth is the number of its unanswered requests.

    Without `max_connecting_count`, every request that waits starts a TLS handshake, which delays the next ones.
    """

    max_depth: int
    max_connection_count: int
    max_connecting_count: int


_PIPELINED_LIMITS = ConnectionLimits(max_depth=64, max_connection_count=32, max_connecting_count=1)
LIMITS_BY_CLASS: dict[RequestClass, ConnectionLimits] = {
    "query": _PIPELINED_LIMITS,
    "feedback": _PIPELINED_LIMITS,
    "large": ConnectionLimits(max_depth=1, max_connection_count=256, max_connecting_count=2),
}
# If every connection is this deep, one more is opened. It may reach another worker of the node, and a proxy handles
# the requests of one connection one at a time.
_BUSY_DEPTH = 8
# For this long after a connection was opened, busy and stalled connections are used as they are. A handshake takes
# milliseconds of CPU time on both sides, so more of them would prolong the backlog of a cold start.
GROWTH_INTERVAL_SECONDS = 1.0


class Attempt:
    """One request to one node. `report` is None once the attempt has ended or was abandoned."""

    __slots__ = ("connection", "content", "is_reused", "pool", "report", "send_time")

    send_time: float

    def __init__(self, pool: "ConnectionPool", content: bytes, report: "Callable[[Attempt, Outcome], None]") -> None:
        self.pool, self.content = pool, content
        self.report: Callable[[Attempt, Outcome], None] | None = report
        self.connection: _Connection | None = None
        self.is_reused = False

    def finish(self, outcome: Outcome) -> None:
        report, self.report = self.report, None
        if report is not None:
            report(self, outcome)


class ConnectionPool:
    """Attempts wait here until `send_attempts` finds a connection for them, and then share one write."""

    def __init__(
        self,
        node: Node,
        limits: ConnectionLimits,
        tls_context: ssl.SSLContext | None,
        stall_seconds: float,
        timeout_seconds: float,
    ) -> None:
        """A connection whose oldest request has waited for `stall_seconds` may be dead, and is avoided."""
        self.node, self._limits = node, limits
        self._loop = asyncio.get_running_loop()
        self._stall_seconds, self._timeout_seconds = stall_seconds, timeout_seconds
        self._tls_context = tls_context if node.is_tls else None
        self._connections: list[_Connection] = []
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._growth_time = 0.0
        self.waiting_attempts: dict[Attempt, None] = {}

    def send_attempts(self) -> None:
        waiting_attempts, limits = self.waiting_attempts, self._limits
        while waiting_attempts:
            now = time.monotonic()
            may_grow = now >= self._growth_time and len(self._connections) < limits.max_connection_count
            connection, depth = self._select_connection(now - self._stall_seconds if may_grow else -math.inf)
            if connection is None or (depth >= _BUSY_DEPTH and may_grow):
                self._open_connection()
            if connection is None:
                return
            attempts = list(itertools.islice(waiting_attempts, limits.max_depth - depth))
            for attempt in attempts:
                del waiting_attempts[attempt]
                attempt.connection, attempt.send_time = connection, now
            connection.send_attempts(attempts)

    def abandon_attempt(self, attempt: Attempt) -> None:
        """The connection stays open for a late reply, which is cheaper than connecting again."""
        attempt.report = None
        self.waiting_attempts.pop(attempt, None)
        if attempt.connection is not None:
            self._loop.call_later(self._timeout_seconds, attempt.connection.close_if_serving, attempt)

    def add_connection(self, connection: "_Connection") -> None:
        self._connections.append(connection)
        self._growth_time = time.monotonic() + GROWTH_INTERVAL_SECONDS
        self.send_attempts()

    def remove_connection(self, connection: "_Connection") -> None:
        if connection in self._connections:
            self._connections.remove(connection)
            self._loop.call_soon(self.send_attempts)

    def close(self) -> None:
        self._fail_waiting_attempts(ConnectionError("the client was closed"))
        for task in self._connect_tasks:
            task.cancel()
        for connection in self._connections.copy():
            connection.close()

    def _select_connection(self, min_send_time: float) -> "tuple[_Connection | None, int]":
        """Return the connection with the lowest depth, and that depth, or None if all are full or stalled."""
        best_connection, best_depth = None, self._limits.max_depth
        for connection in self._connections:
            attempts = connection.attempts
            if not attempts:
                return connection, 0
            if len(attempts) < best_depth and attempts[0].send_time > min_send_time:
                best_connection, best_depth = connection, len(attempts)
        return best_connection, best_depth

    def _open_connection(self) -> None:
        connecting_count, limits = len(self._connect_tasks), self._limits
        free_count = limits.max_connection_count - len(self._connections)
        if connecting_count < min(len(self.waiting_attempts), limits.max_connecting_count, free_count):
            task = self._loop.create_task(self._connect())
            self._connect_tasks.add(task)
            task.add_done_callback(self._finish_connect_task)

    async def _connect(self) -> None:
        try:
            async with asyncio.timeout(self._timeout_seconds):
                await self._loop.create_connection(
                    lambda: _Connection(self), self.node.host, self.node.port, ssl=self._tls_context
                )
        except OSError as error:
            self._fail_waiting_attempts(error)

    def _finish_connect_task(self, task: "asyncio.Task[None]") -> None:
        self._connect_tasks.discard(task)
        self.send_attempts()

    def _fail_waiting_attempts(self, error: OSError) -> None:
        attempts = list(self.waiting_attempts)
        self.waiting_attempts.clear()
        for attempt in attempts:
            attempt.finish(error)


class _Connection(asyncio.Protocol):
    """`attempts` holds the unanswered requests, in the order of their replies."""

    _transport: asyncio.Transport

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        self._parser = ReplyParser()
        self.attempts: collections.deque[Attempt] = collections.deque()
        # Whether the node may close the connection without having failed: it has replied, or the connection was idle.
        self._is_reused = False

    def send_attempts(self, attempts: list[Attempt]) -> None:
        self.attempts.extend(attempts)
        if not self._transport.is_closing():  # Otherwise `connection_lost` follows, and fails the attempts.
            self._transport.write(b"".join([attempt.content for attempt in attempts]))

    def close(self) -> None:
        self._pool.remove_connection(self)
        self._transport.abort()

    def close_if_serving(self, attempt: Attempt) -> None:
        if attempt in self.attempts:
            self.close()

    def connection_made(self, transport: Any) -> None:
        self._transport = transport
        self._pool.add_connection(self)
        self._is_reused = not self.attempts

    def data_received(self, data: bytes) -> None:
        attempts = self.attempts
        try:
            replies = self._parser.feed_data(data)
            if not attempts or len(replies) > len(attempts):
                raise ConnectionError("the node sent a reply without a request")
        except ConnectionError as error:
            self._is_reused = False
            self._fail_attempts(error)
            self.close()
            return
        for reply in replies:
            self._is_reused = True
            attempts.popleft().finish(reply)
        if not self._parser.is_keep_alive:
            self.close()
        elif self._pool.waiting_attempts:
            self._pool.send_attempts()

    def connection_lost(self, error: Exception | None) -> None:
        self._pool.remove_connection(self)
        self._fail_attempts(ConnectionError(f"the node closed the connection: {error or 'end of stream'}"))

    def _fail_attempts(self, error: OSError) -> None:
        while self.attempts:
            attempt = self.attempts.popleft()
            attempt.is_reused = self._is_reused
            attempt.finish(error)
