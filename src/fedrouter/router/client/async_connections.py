"""The connections of an `AsyncRouterClient` to one node."""

import asyncio
import collections
import ssl
from collections.abc import Callable
from typing import Any

from fedrouter.router.client.nodes import Node
from fedrouter.router.client.wire import ReplyParser

# Without these limits, every request that waits starts a TLS handshake, which delays the next ones: a short stall
# then becomes a lasting collapse.
_MAX_CONNECTION_COUNT = 256
_MAX_CONNECTING_COUNT = 2

Outcome = tuple[int, bytes] | OSError


class Attempt:
    """One request to one node. `report` is None once the attempt has ended or was abandoned."""

    __slots__ = ("connection", "content", "is_reused", "node", "report")

    def __init__(self, node: Node, content: bytes, report: "Callable[[Attempt, Outcome], None]") -> None:
        self.node, self.content = node, content
        self.report: Callable[[Attempt, Outcome], None] | None = report
        self.connection: _Connection | None = None
        self.is_reused = False

    def finish(self, outcome: Outcome) -> None:
        report, self.report = self.report, None
        if report is not None:
            report(self, outcome)


class AsyncConnections:
    """An attempt takes the first connection that becomes free or is opened."""

    def __init__(self, node: Node, tls_context: ssl.SSLContext | None, timeout_seconds: float) -> None:
        self.loop = asyncio.get_running_loop()
        self._node, self._timeout_seconds = node, timeout_seconds
        self._tls_context = tls_context if node.is_tls else None
        self._connections: set[_Connection] = set()
        self._idle_connections: dict[_Connection, None] = {}
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._waiting_attempts: dict[Attempt, None] = collections.OrderedDict()

    def start_attempt(self, attempt: Attempt) -> None:
        if self._idle_connections:
            self._idle_connections.popitem()[0].send_request(attempt)
        else:
            self._waiting_attempts[attempt] = None
            self._open_connections()

    def abandon_attempt(self, attempt: Attempt) -> None:
        """A late reply still returns the connection to the pool, which is cheaper than connecting again."""
        attempt.report = None
        self._waiting_attempts.pop(attempt, None)
        if attempt.connection is not None:
            self.loop.call_later(self._timeout_seconds, attempt.connection.close_if_serving, attempt)

    def add_free_connection(self, connection: "_Connection") -> None:
        self._connections.add(connection)
        if self._waiting_attempts:
            attempt = next(iter(self._waiting_attempts))
            del self._waiting_attempts[attempt]
            connection.send_request(attempt)
        else:
            self._idle_connections[connection] = None

    def remove_connection(self, connection: "_Connection") -> None:
        self._connections.discard(connection)
        self._idle_connections.pop(connection, None)
        self._open_connections()

    def close(self) -> None:
        self._fail_waiting_attempts(ConnectionError("the client was closed"))
        for task in self._connect_tasks:
            task.cancel()
        for connection in list(self._connections):
            connection.close()

    def _open_connections(self) -> None:
        free_count = _MAX_CONNECTION_COUNT - len(self._connections)
        while len(self._connect_tasks) < min(len(self._waiting_attempts), _MAX_CONNECTING_COUNT, free_count):
            task = self.loop.create_task(self._connect())
            self._connect_tasks.add(task)
            task.add_done_callback(self._finish_connect_task)

    async def _connect(self) -> None:
        try:
            async with asyncio.timeout(self._timeout_seconds):
                await self.loop.create_connection(
                    lambda: _Connection(self), self._node.host, self._node.port, ssl=self._tls_context
                )
        except OSError as error:
            self._fail_waiting_attempts(error)

    def _finish_connect_task(self, task: "asyncio.Task[None]") -> None:
        self._connect_tasks.discard(task)
        if not task.cancelled():
            self._open_connections()

    def _fail_waiting_attempts(self, error: OSError) -> None:
        for attempt in self._waiting_attempts:
            attempt.finish(error)
        self._waiting_attempts.clear()


class _Connection(asyncio.Protocol):
    """Carries one request at a time."""

    _transport: asyncio.Transport

    def __init__(self, pool: AsyncConnections) -> None:
        self._pool = pool
        self._parser = ReplyParser()
        self._attempt: Attempt | None = None
        self._has_replied = False

    def send_request(self, attempt: Attempt) -> None:
        self._attempt, attempt.connection, attempt.is_reused = attempt, self, self._has_replied
        if not self._transport.is_closing():  # Otherwise `connection_lost` follows, and fails the attempt.
            self._transport.write(attempt.content)

    def close(self) -> None:
        self._pool.remove_connection(self)
        self._transport.abort()

    def close_if_serving(self, attempt: Attempt) -> None:
        if self._attempt is attempt:
            self.close()

    def connection_made(self, transport: Any) -> None:
        self._transport = transport
        self._pool.add_free_connection(self)

    def data_received(self, data: bytes) -> None:
        attempt = self._attempt
        if attempt is None:
            self.close()
            return
        try:
            reply = self._parser.feed_data(data)
        except ConnectionError as error:
            attempt.finish(error)
            self.close()
            return
        if reply is not None:
            self._attempt, self._has_replied = None, True
            attempt.finish(reply)
            if self._parser.is_keep_alive:
                self._pool.add_free_connection(self)
            else:
                self.close()

    def connection_lost(self, error: Exception | None) -> None:
        if self._attempt is not None:
            self._attempt.finish(ConnectionError(f"the node closed the connection: {error or 'end of stream'}"))
        self._pool.remove_connection(self)
