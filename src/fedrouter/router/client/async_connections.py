"""The connections of an `AsyncRouterClient` to one node. journal/routing-client.md explains the limits."""

import asyncio
import itertools
import math
import ssl
import time
from collections.abc import Callable
from typing import NamedTuple, cast

from fedrouter.http.client.connection import ClientConnection, PendingReply, TransferError
from fedrouter.router.client.nodes import Node
from fedrouter.router.client.wire import Reply, RequestClass
from fedrouter.router.messages import parse_prepared_version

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
# If every connection stays this deep for this long, one more is opened. It may reach another worker of the node, and a
# proxy handles the requests of one connection one at a time.
_BUSY_DEPTH, _BUSY_SECONDS = 8, 1.0
# A connection whose oldest request has waited this many hedge intervals may be dead, and is avoided.
_STALL_HEDGE_COUNT = 10
# For this long after a connection was opened, busy and stalled connections are used as they are. A handshake takes
# milliseconds of CPU time on both sides, so more of them would prolong a backlog.
GROWTH_INTERVAL_SECONDS = 1.0


class Attempt(PendingReply):
    """One request to one node. `report` is None once the attempt has ended or was abandoned."""

    __slots__ = ("connection", "content", "is_reused", "pool", "report", "send_time")

    send_time: float

    def __init__(self, pool: "ConnectionPool", content: bytes, report: "Callable[[Attempt, Outcome], None]") -> None:
        super().__init__()
        self.pool, self.content = pool, content
        self.report: Callable[[Attempt, Outcome], None] | None = report
        self.connection: ClientConnection | None = None
        self.is_reused = False

    def finish(self, error: TransferError | None) -> None:
        assert self.connection is not None
        if self.connection.has_invalid_input:  # Then a complete reply may be that of another request.
            self.report_outcome(ConnectionError("the node sent invalid HTTP, or a reply without a request"))
        elif error is None:
            self.report_outcome((self.status, b"".join(self.parts), parse_prepared_version(self.headers)))
        else:
            self.is_reused = self.connection.is_reused
            self.report_outcome(ConnectionError(str(error)))

    def report_outcome(self, outcome: Outcome) -> None:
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
        hedge_seconds: float,
        timeout_seconds: float,
    ) -> None:
        self.node, self._limits = node, limits
        self._loop = asyncio.get_running_loop()
        self._stall_seconds, self._timeout_seconds = _STALL_HEDGE_COUNT * hedge_seconds, timeout_seconds
        self._tls_context = tls_context if node.is_tls else None
        self._connections: list[ClientConnection] = []
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._growth_time = self._busy_start_time = 0.0
        self.waiting_attempts: dict[Attempt, None] = {}

    def send_attempts(self) -> None:
        waiting_attempts, limits = self.waiting_attempts, self._limits
        while waiting_attempts:
            now = time.monotonic()
            may_grow = now >= self._growth_time and len(self._connections) < limits.max_connection_count
            connection, depth = self._select_connection(now - self._stall_seconds if may_grow else -math.inf)
            if connection is not None and depth < _BUSY_DEPTH:
                self._busy_start_time = now
            elif connection is None or (may_grow and now >= self._busy_start_time + _BUSY_SECONDS):
                self._open_connection()
            if connection is None:
                return
            attempts = list(itertools.islice(waiting_attempts, limits.max_depth - depth))
            for attempt in attempts:
                del waiting_attempts[attempt]
                attempt.connection, attempt.send_time = connection, now
            connection.send_requests([b"".join([attempt.content for attempt in attempts])], attempts)

    def abandon_attempt(self, attempt: Attempt) -> None:
        """The connection stays open for a late reply, which is cheaper than connecting again."""
        attempt.report = None
        self.waiting_attempts.pop(attempt, None)
        if attempt.connection is not None:
            self._loop.call_later(self._timeout_seconds, _close_if_serving, attempt.connection, attempt)

    def remove_connection(self, connection: ClientConnection) -> None:
        if connection in self._connections:
            self._connections.remove(connection)
            self._loop.call_soon(self.send_attempts)

    def close(self) -> None:
        self._fail_waiting_attempts(ConnectionError("the client was closed"))
        for task in self._connect_tasks:
            task.cancel()
        for connection in self._connections.copy():
            connection.close()

    def _select_connection(self, min_send_time: float) -> tuple[ClientConnection | None, int]:
        """Return the connection with the lowest depth, and that depth, or None if all are full or stalled."""
        best_connection, best_depth = None, self._limits.max_depth
        for connection in self._connections:
            attempts = connection.replies
            if not attempts:
                return connection, 0
            if len(attempts) < best_depth and cast(Attempt, attempts[0]).send_time > min_send_time:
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
        connection = ClientConnection(lambda _: self.send_attempts(), self.remove_connection)
        try:
            await connection.open_transport(self._open_transport, self._timeout_seconds)
        except OSError as error:
            self._fail_waiting_attempts(error)
            return
        connection.is_reused = not self.waiting_attempts
        self._connections.append(connection)
        self._growth_time = time.monotonic() + GROWTH_INTERVAL_SECONDS

    async def _open_transport(self, protocol: asyncio.Protocol) -> asyncio.Transport:
        host, port = self.node.host, self.node.port
        return (await self._loop.create_connection(lambda: protocol, host, port, ssl=self._tls_context))[0]

    def _finish_connect_task(self, task: "asyncio.Task[None]") -> None:
        self._connect_tasks.discard(task)
        self.send_attempts()

    def _fail_waiting_attempts(self, error: OSError) -> None:
        attempts = list(self.waiting_attempts)
        self.waiting_attempts.clear()
        for attempt in attempts:
            attempt.report_outcome(error)


def _close_if_serving(connection: ClientConnection, attempt: Attempt) -> None:
    if attempt in connection.replies:
        connection.close()
