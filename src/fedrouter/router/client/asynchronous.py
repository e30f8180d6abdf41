"""`AsyncRouterClient`: the client for asyncio."""

import asyncio
import collections
import ssl
import time
from typing import Any, Self, TypeVar, Unpack

from numpy.typing import ArrayLike

from fedrouter.policy.decision import DEFAULT_COST_WEIGHT, BatchDecision, Decision
from fedrouter.router.client import wire
from fedrouter.router.client.failover import Call
from fedrouter.router.client.nodes import Node, NodePool
from fedrouter.router.messages import FeedbackReceipt, TableInfo
from fedrouter.router.options import RouteKeywords

ReplyT = TypeVar("ReplyT")


class _Inbox:
    """The outcomes of one call's attempts."""

    def __init__(self) -> None:
        self.outcomes: collections.deque[tuple[_Connection, tuple[int, bytes] | OSError]] = collections.deque()
        self.future: asyncio.Future[None] | None = None

    def wake(self) -> None:
        if self.future is not None and not self.future.done():
            self.future.set_result(None)


class _Connection(asyncio.Protocol):
    """Carries one request at a time, and returns to its node's pool after the reply."""

    def __init__(self, node: "Node[_Connection]", loop: asyncio.AbstractEventLoop) -> None:
        self.node, self.loop = node, loop
        self.inbox: _Inbox | None = None
        self.is_reused = False
        self.transport: asyncio.Transport | None = None
        self._parser = wire.ReplyParser()
        self._connect_task: asyncio.Task[None] | None = None

    def send_request(self, content: bytes, inbox: _Inbox, tls_context: ssl.SSLContext | None) -> None:
        self.inbox = inbox
        if self.transport is None:
            self._connect_task = self.loop.create_task(self._connect(content, tls_context))
        else:
            self.is_reused = True
            self.transport.write(content)

    def abandon(self, timeout_seconds: float) -> None:
        """Let a late reply return this connection to the pool. Under load, reconnecting would make matters worse."""
        self.inbox = inbox = _Inbox()
        self.loop.call_later(timeout_seconds, self._close_if_waiting, inbox)

    def close(self) -> None:
        self.inbox = None
        if self.transport is not None and not self.loop.is_closed():
            self.transport.abort()
        elif self._connect_task is not None:
            self._connect_task.cancel()

    def connection_made(self, transport: Any) -> None:
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        try:
            if self.inbox is None:
                raise ConnectionError("the node sent a reply without a request")
            reply = self._parser.feed_data(data)
        except ConnectionError as error:
            self._report_outcome(error)
            self.close()
            return
        if reply is not None:
            self._report_outcome(reply)
            if self._parser.is_keep_alive:
                self.node.idle_connections.append(self)
            else:
                self.close()

    def connection_lost(self, error: Exception | None) -> None:
        self._report_outcome(ConnectionError(f"the node closed the connection: {error or 'end of stream'}"))

    def _close_if_waiting(self, inbox: _Inbox) -> None:
        if self.inbox is inbox:
            self.close()

    async def _connect(self, content: bytes, tls_context: ssl.SSLContext | None) -> None:
        node = self.node
        try:
            transport, _ = await self.loop.create_connection(
                lambda: self, node.host, node.port, ssl=tls_context if node.is_tls else None
            )
        except OSError as error:
            self._report_outcome(error)
        else:
            if not transport.is_closing():
                transport.write(content)

    def _report_outcome(self, outcome: tuple[int, bytes] | OSError) -> None:
        inbox, self.inbox = self.inbox, None
        if inbox is not None:
            inbox.outcomes.append((self, outcome))
            inbox.wake()


class AsyncRouterClient(NodePool[_Connection]):
    """`RouterClient` with coroutines, for one event loop at a time. Calls may run concurrently."""

    async def route(
        self, embedding: ArrayLike, cost_weight: float = DEFAULT_COST_WEIGHT, **keywords: Unpack[RouteKeywords]
    ) -> Decision:
        return await self._send_request(wire.create_route_request(embedding, cost_weight, keywords))

    async def route_batch(
        self, embeddings: ArrayLike, cost_weight: float = DEFAULT_COST_WEIGHT, **keywords: Unpack[RouteKeywords]
    ) -> BatchDecision:
        return await self._send_request(wire.create_batch_request(embeddings, cost_weight, keywords))

    async def get_table_info(self) -> TableInfo:
        return await self._send_request(wire.create_table_request())

    async def send_feedback(
        self, decision_id: str | None, quality: float, cost: float, model: str | None = None
    ) -> FeedbackReceipt:
        return await self._send_request(wire.create_feedback_request(decision_id, quality, cost, model))

    async def aclose(self) -> None:
        for node in self.nodes:
            while node.idle_connections:
                node.idle_connections.pop().close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    async def _send_request(self, request: wire.Request[ReplyT]) -> ReplyT:
        loop, inbox = asyncio.get_running_loop(), _Inbox()
        call = Call(self, request, time.monotonic())
        connections = []
        try:
            while call.reply is None:
                if inbox.outcomes:
                    connection, outcome = inbox.outcomes.popleft()
                    if isinstance(outcome, OSError):
                        call.record_failure(connection.node, outcome, connection.is_reused, time.monotonic())
                    else:
                        call.record_reply(connection.node, *outcome, time.monotonic())
                    continue
                now = time.monotonic()
                if (node := call.advance(now)) is not None:
                    connections.append(_take_connection(node, loop))
                    connections[-1].send_request(node.encode_request(request), inbox, self._tls_context)
                elif call.reply is not None:
                    break
                inbox.future = loop.create_future()
                timer = loop.call_later(call.wake_time - now, inbox.wake)
                try:
                    await inbox.future
                finally:
                    timer.cancel()
            return call.reply
        finally:
            for connection in connections:
                if connection.inbox is inbox:
                    connection.abandon(self.timeout_seconds)


def _take_connection(node: Node[_Connection], loop: asyncio.AbstractEventLoop) -> _Connection:
    while node.idle_connections:
        connection = node.idle_connections.pop()
        if connection.loop is loop and connection.transport is not None and not connection.transport.is_closing():
            return connection
    return _Connection(node, loop)
