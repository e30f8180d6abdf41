"""`AsyncRouterClient`: the client for asyncio."""

import asyncio
import time
from typing import Self, TypeVar, Unpack

from numpy.typing import ArrayLike

from fedrouter.policy.decision import DEFAULT_COST_WEIGHT, BatchDecision, Decision
from fedrouter.router.client import wire
from fedrouter.router.client.async_connections import AsyncConnections, Attempt, Outcome
from fedrouter.router.client.failover import Call
from fedrouter.router.client.nodes import Node, NodePool
from fedrouter.router.messages import FeedbackKeywords, FeedbackReceipt, TableInfo
from fedrouter.router.options import RouteKeywords

ReplyT = TypeVar("ReplyT")

# Further calls wait without timers or hedges. Otherwise a backlog makes each call dearer, and never drains.
_MAX_ACTIVE_CALL_COUNT = 256


class _Inbox:
    """The outcomes of one call's attempts."""

    __slots__ = ("future", "outcomes")

    def __init__(self) -> None:
        self.outcomes: list[tuple[Attempt, Outcome]] = []
        self.future: asyncio.Future[None] | None = None

    def add_outcome(self, attempt: Attempt, outcome: Outcome) -> None:
        self.outcomes.append((attempt, outcome))
        self.wake()

    def wake(self) -> None:
        if self.future is not None and not self.future.done():
            self.future.set_result(None)


class AsyncRouterClient(NodePool[AsyncConnections]):
    """`RouterClient` with coroutines, for one event loop at a time. Calls may run concurrently."""

    _loop: asyncio.AbstractEventLoop | None = None
    _semaphore: asyncio.Semaphore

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
        self,
        decision_id: str | None,
        quality: float,
        cost: float,
        model: str | None = None,
        **labels: Unpack[FeedbackKeywords],
    ) -> FeedbackReceipt:
        return await self._send_request(wire.create_feedback_request(decision_id, quality, cost, model, labels))

    async def aclose(self) -> None:
        while self._connections_by_node:
            connections = self._connections_by_node.popitem()[1]
            if not connections.loop.is_closed():
                connections.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    async def _send_request(self, request: wire.Request[ReplyT]) -> ReplyT:
        loop, start_time = asyncio.get_running_loop(), time.monotonic()
        if loop is not self._loop:
            self._loop, self._semaphore = loop, asyncio.Semaphore(_MAX_ACTIVE_CALL_COUNT)
        async with self._semaphore:
            return await self._run_call(Call(self, request, time.monotonic(), start_time), request, loop)

    async def _run_call(
        self, call: Call[ReplyT], request: wire.Request[ReplyT], loop: asyncio.AbstractEventLoop
    ) -> ReplyT:
        inbox = _Inbox()
        attempts = []
        try:
            while call.reply is None:
                now = time.monotonic()
                if inbox.outcomes:
                    attempt, outcome = inbox.outcomes.pop(0)
                    if isinstance(outcome, OSError):
                        call.record_failure(attempt.node, outcome, attempt.is_reused, now)
                    else:
                        call.record_reply(attempt.node, *outcome, now)
                    continue
                if (node := call.advance(now)) is not None:
                    attempts.append(Attempt(node, node.encode_request(request), inbox.add_outcome))
                    self._get_connections(node, loop).start_attempt(attempts[-1])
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
            for attempt in attempts:
                if attempt.report is not None:
                    self._get_connections(attempt.node, loop).abandon_attempt(attempt)

    def _get_connections(self, node: Node, loop: asyncio.AbstractEventLoop) -> AsyncConnections:
        connections = self._connections_by_node.get(node)
        if connections is None or connections.loop is not loop:
            connections = AsyncConnections(node, self._tls_context, self.timeout_seconds)
            self._connections_by_node[node] = connections
        return connections
