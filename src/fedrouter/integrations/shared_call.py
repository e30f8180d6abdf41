"""Lets concurrent requests share one call of a blocking function."""

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Generic, TypeVar

_Result = TypeVar("_Result")


class SharedCall(Generic[_Result]):
    """It serves any number of event loops, and survives a fork."""

    _queued_call: Future[_Result] | None

    def __init__(self, function: Callable[[], _Result]) -> None:
        self._function = function
        self._reset_process_state()

    async def get_result(self) -> _Result:
        """Return the result of a call that starts after this one."""
        if self._process_id != os.getpid():
            self._reset_process_state()
        with self._mutex:
            future = self._queued_call = self._queued_call or self._executor.submit(self._call_function)
        return await asyncio.shield(asyncio.wrap_future(future))

    def _reset_process_state(self) -> None:
        self._process_id, self._mutex, self._executor = os.getpid(), threading.Lock(), ThreadPoolExecutor(1)
        self._queued_call = None

    def _call_function(self) -> _Result:
        with self._mutex:
            self._queued_call = None
        return self._function()
