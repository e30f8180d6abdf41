"""Lets concurrent requests share work that has a fixed cost. See journal/gateway-profile.md."""

import asyncio
import contextvars
import time
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
Group = dict[asyncio.Future[None], ItemT]

_FULL_GROUP_SIZE, _MAX_FILL_SECONDS = 32, 0.004
# A request needs up to three iterations from its socket to a step.
_MAX_IDLE_ITERATION_COUNT = 3


class SharedStep(Generic[ItemT]):
    """`run_step` gets the items of one event loop in groups, and may set an exception on the future of any of them.

    A group fills for as long as iterations of the loop add to it, so an idle loop delays it by microseconds.
    """

    def __init__(self, run_step: Callable[[Group[ItemT]], Awaitable[object]]) -> None:
        self._run_step = run_step
        self._groups_by_loop: dict[asyncio.AbstractEventLoop, Group[ItemT]] = {}
        self._tasks: set[object] = set()

    def add_item(self, item: ItemT) -> asyncio.Future[None]:
        """The future is done once a step that starts after this call has ended."""
        loop = asyncio.get_running_loop()
        if (group := self._groups_by_loop.get(loop)) is None:
            group = self._groups_by_loop[loop] = {}
            step = self._run_group(loop, group, time.monotonic() + _MAX_FILL_SECONDS)
            self._tasks.add(loop.create_task(step, context=contextvars.Context()))
        group[future := loop.create_future()] = item
        return future

    def is_filling(self) -> bool:
        return bool(self._groups_by_loop)

    def is_active(self) -> bool:
        return bool(self._tasks)

    async def _run_group(self, loop: asyncio.AbstractEventLoop, group: Group[ItemT], deadline: float) -> None:
        idle_count = 0
        try:
            while idle_count < _MAX_IDLE_ITERATION_COUNT and (size := len(group)) < _FULL_GROUP_SIZE:
                if time.monotonic() > deadline:
                    break
                await asyncio.sleep(0)
                idle_count = idle_count + 1 if len(group) == size else 0
        finally:
            del self._groups_by_loop[loop]
        try:
            await self._run_step(group)
        except Exception as error:
            for future in group:
                if not future.done():
                    future.set_exception(error)
        finally:
            self._tasks.discard(asyncio.current_task())
        for future in group:
            if not future.done():
                future.set_result(None)
