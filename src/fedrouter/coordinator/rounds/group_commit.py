"""Serves the requests that arrive during one transaction together in the next. See journal/upload-commit.md."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Generic, TypeVar

from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.store.transactions import Store
from fedrouter.errors import FedRouterError

RequestT = TypeVar("RequestT")
ResultT = TypeVar("ResultT")

# Keeps a transaction far below its timeout. Over a slow link it does not, so each failure lowers the limit.
MAX_BATCH_BYTES = 6 << 20
MAX_BATCH_SIZE = 64


class RequestBatcher(Generic[RequestT, ResultT]):
    """Calls `run_batch`, which returns one outcome for each request, after all of those requests have arrived.

    `get_size` returns the number of bytes that a request reads or writes.
    """

    def __init__(
        self,
        follower: StoreFollower,
        run_batch: Callable[[Store, Sequence[RequestT]], Sequence[ResultT | FedRouterError]],
        get_size: Callable[[RequestT], int] = lambda request: 0,
    ) -> None:
        self._follower, self._run_batch, self._get_size = follower, run_batch, get_size
        self._queue: deque[tuple[RequestT, asyncio.Future[ResultT | Exception]]] = deque()
        self._task: asyncio.Task[None] | None = None
        self._max_byte_count = MAX_BATCH_BYTES

    async def run_request(self, request: RequestT) -> ResultT:
        future: asyncio.Future[ResultT | Exception] = asyncio.get_running_loop().create_future()
        self._queue.append((request, future))
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._drain_queue())
        outcome = await asyncio.shield(future)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def _drain_queue(self) -> None:
        while self._queue:
            requests, futures, byte_count = list[RequestT](), [], 0
            while self._queue and len(requests) < MAX_BATCH_SIZE:
                size = self._get_size(self._queue[0][0])
                if requests and byte_count + size > self._max_byte_count:
                    break
                request, future = self._queue.popleft()
                requests.append(request)
                futures.append(future)
                byte_count += size
            outcomes: Sequence[ResultT | Exception]
            try:
                outcomes = await self._follower.call(partial(self._run_batch, self._follower.store, requests))
                self._max_byte_count = min(max(self._max_byte_count, byte_count) * 5 // 4, MAX_BATCH_BYTES)
            except Exception as error:
                outcomes, self._max_byte_count = [error] * len(requests), byte_count // 4
            for future, outcome in zip(futures, outcomes, strict=True):
                future.set_result(outcome)
