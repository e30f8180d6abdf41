"""Lets concurrent requests share work that has a fixed cost. See journal/gateway-profile.md."""

import asyncio
import contextvars
import time
from collections.abc import Awaitable, Callable
from typing import Any, Generic, TypeVar

ItemT = TypeVar("ItemT")
Group = dict[asyncio.Future[None], ItemT]

_FULL_GROUP_SIZE, _MAX_FILL_SECONDS = 32, 0.004
# A request needs up to three iterations from its socket to a step.
_MAX_IDLE_ITERATION_COUNT = 3

_groups_by_loop: "dict[asyncio.AbstractEventLoop, dict[SharedStep[Any], Group[Any]]]" = {}
_tasks: set[object] = set()


class SharedStep(Generic[ItemT]):
    """`run_step` gets the items of one event loop in groups, and may set an exception on the future of any of them.

    The groups of all steps fill for as long as iterations of the loop add to any, so an idle loop delays them by
    microseconds. They then start in the order of `rank`, so that one flush of a log can cover them all.
    """

    def __init__(self, run_step: Callable[[Group[ItemT]], Awaitable[object]], rank: int = 0) -> None:
        self._run_step, self.rank = run_step, rank

    def add_item(self, item: ItemT) -> asyncio.Future[None]:
        """The future is done once a step that starts after this call has ended."""
        loop = asyncio.get_running_loop()
        if (groups := _groups_by_loop.get(loop)) is None:
            groups = _groups_by_loop[loop] = {}
            _start_task(loop, _fill_groups(loop, time.monotonic() + _MAX_FILL_SECONDS))
        if (group := groups.get(self)) is None:
            group = groups[self] = {}
        group[future := loop.create_future()] = item
        return future

    async def run_group(self, group: Group[ItemT]) -> None:
        try:
            await self._run_step(group)
        except Exception as error:
            for future in group:
                if not future.done():
                    future.set_exception(error)
        finally:
            _tasks.discard(asyncio.current_task())
        for future in group:
            if not future.done():
                future.set_result(None)


def has_filling_group() -> bool:
    return asyncio.get_running_loop() in _groups_by_loop


def _start_task(loop: asyncio.AbstractEventLoop, coroutine: Any) -> None:
    _tasks.add(loop.create_task(coroutine, context=contextvars.Context()))


async def _fill_groups(loop: asyncio.AbstractEventLoop, deadline: float) -> None:
    groups, idle_count, previous_size = _groups_by_loop[loop], 0, 0
    try:
        while (size := sum(map(len, groups.values()))) < _FULL_GROUP_SIZE * len(groups) and time.monotonic() < deadline:
            idle_count, previous_size = idle_count + 1 if size == previous_size else 0, size
            if idle_count == _MAX_IDLE_ITERATION_COUNT:
                break
            await asyncio.sleep(0)
    except BaseException:
        _tasks.discard(asyncio.current_task())
        raise
    finally:
        del _groups_by_loop[loop]
    first_step, *other_steps = sorted(groups, key=lambda step: step.rank)
    for step in other_steps:
        _start_task(loop, step.run_group(groups[step]))
    await first_step.run_group(groups[first_step])
