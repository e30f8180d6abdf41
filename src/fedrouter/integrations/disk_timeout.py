"""Bounds an event loop's wait for a write to the data directory. See journal/bug-stalled-disk-stalls-node.md."""

import functools
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

from fedrouter.router.storage.record_log import FLUSH_TIMEOUT_SECONDS, TIMEOUT_TICK_COUNT

_Result = TypeVar("_Result")


class _WriterThread:
    def __init__(self) -> None:
        self.executor = ThreadPoolExecutor(1, "fedrouter-write")
        self.stalled_call: Future[Any] | None = None


def write_with_timeout(write: Callable[[], _Result]) -> _Result:
    """Raise TimeoutError, an OSError, if the disk stalls. The first `write` of a stall still takes effect later."""
    thread = _get_writer_thread(os.getpid())
    if thread.stalled_call is None or thread.stalled_call.done():
        try:
            call = thread.executor.submit(write)
        except RuntimeError:  # The interpreter is exiting.
            return write()
        for _ in range(TIMEOUT_TICK_COUNT):
            try:
                return call.result(FLUSH_TIMEOUT_SECONDS / TIMEOUT_TICK_COUNT)
            except TimeoutError:
                continue
        thread.stalled_call = call
    raise TimeoutError(f"a write has not returned within {FLUSH_TIMEOUT_SECONDS:g} s")


@functools.cache
def _get_writer_thread(process_id: int) -> _WriterThread:
    """A forked child has none of its parent's threads."""
    return _WriterThread()
