"""Lets one worker of a coordinator wake the others, which would otherwise wait for their next read of the store."""

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress


class WorkerSignal:
    """Create it before the workers fork. A lost signal only delays a worker until that read."""

    def __init__(self, worker_count: int) -> None:
        self._pipes = [os.pipe() for _ in range(worker_count)]
        self._own_index = 0
        for pipe in self._pipes:
            for descriptor in pipe:
                os.set_blocking(descriptor, False)

    def listen(self, worker_index: int, callback: Callable[[], None]) -> None:
        """Call `callback` on the running event loop after another worker's `notify_others`."""
        self._own_index, descriptor = worker_index, self._pipes[worker_index][0]

        def handle_signal() -> None:
            with suppress(BlockingIOError):
                os.read(descriptor, 4096)
            callback()

        asyncio.get_running_loop().add_reader(descriptor, handle_signal)

    def notify_others(self) -> None:
        for index, (_, descriptor) in enumerate(self._pipes):
            if index != self._own_index:
                with suppress(BlockingIOError):  # The pipe of a paused worker can fill.
                    os.write(descriptor, b"\0")
