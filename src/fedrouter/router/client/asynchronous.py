"""`AsyncRouterClient`: the client for asyncio."""

import asyncio
from collections.abc import Iterable
from typing import Self, TypeVar, Unpack

from numpy.typing import ArrayLike

from fedrouter.policy.decision import BatchDecision, Decision
from fedrouter.router.client import wire
from fedrouter.router.client.dispatcher import Dispatcher
from fedrouter.router.client.nodes import NodePool
from fedrouter.router.messages import FeedbackKeywords, FeedbackReceipt, TableInfo
from fedrouter.router.options import BatchKeywords, RouteKeywords

ReplyT = TypeVar("ReplyT")


class AsyncRouterClient(NodePool):
    """`RouterClient` with coroutines, for one event loop at a time. Calls may run concurrently."""

    _dispatcher: Dispatcher | None = None

    async def route(
        self, embedding: ArrayLike, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]
    ) -> Decision:
        return await self._send_request(
            wire.create_route_request(embedding, cost_weight, keywords, self.highest_version)
        )

    async def route_text(
        self, text: str, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]
    ) -> Decision:
        return await self._send_request(wire.create_text_request(text, cost_weight, keywords, self.highest_version))

    async def route_batch(
        self, embeddings: ArrayLike, cost_weight: float | None = None, *, input_tokens: ArrayLike | None = None,
        cached_tokens: ArrayLike | None = None, **keywords: Unpack[BatchKeywords],
    ) -> BatchDecision:  # fmt: skip
        request = wire.create_batch_request(
            embeddings, cost_weight, input_tokens, keywords, self.highest_version, cached_tokens
        )
        return await self._send_request(request)

    async def route_text_batch(
        self, texts: Iterable[str], cost_weight: float | None = None, *, input_tokens: ArrayLike | None = None,
        cached_tokens: ArrayLike | None = None, **keywords: Unpack[BatchKeywords],
    ) -> BatchDecision:  # fmt: skip
        request = wire.create_text_batch_request(
            texts, cost_weight, input_tokens, keywords, self.highest_version, cached_tokens
        )
        return await self._send_request(request)

    async def get_table_info(self) -> TableInfo:
        return await self._send_request(wire.create_table_request())

    async def send_feedback(
        self,
        decision_id: str | None,
        quality: float,
        cost: float,
        model: str | None = None,
        **keywords: Unpack[FeedbackKeywords],
    ) -> FeedbackReceipt:
        return await self._send_request(wire.create_feedback_request(decision_id, quality, cost, model, keywords))

    async def aclose(self) -> None:
        """Calls in progress raise RetryLaterError. A later call connects again."""
        dispatcher, self._dispatcher = self._dispatcher, None
        if dispatcher is not None and not dispatcher.loop.is_closed():
            dispatcher.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    def _send_request(self, request: wire.Request[ReplyT]) -> "asyncio.Future[ReplyT]":
        dispatcher = self._dispatcher
        if dispatcher is None or dispatcher.loop is not asyncio.get_running_loop():
            dispatcher = self._dispatcher = Dispatcher(self)
        return dispatcher.submit_request(request)
