"""A thread pool whose tasks may wait for other tasks. See journal/build-speed.md."""

import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


class _Task(Future[ResultT]):
    """Runs once: in a worker thread, or in the first thread that asks for its result."""

    def __init__(self, function: Callable[[], ResultT]) -> None:
        super().__init__()
        self._functions, self._claim = [function], threading.Lock()

    def run_if_unclaimed(self) -> None:
        if self._claim.acquire(blocking=False) and self.set_running_or_notify_cancel():
            try:
                self.set_result(self._functions.pop()())
            except BaseException as error:
                self.set_exception(error)
                if not isinstance(error, Exception):
                    raise

    def result(self, timeout: float | None = None) -> ResultT:
        self.run_if_unclaimed()
        return super().result(timeout)


class TaskPool(Executor):
    """A thread runs a task that has not started instead of waiting for it, so nested tasks cannot deadlock.

    `thread_count` includes the calling thread. If it is 1, a task runs only when its result is requested.
    """

    def __init__(self, thread_count: int) -> None:
        self._workers = ThreadPoolExecutor(thread_count - 1) if thread_count > 1 else None

    def submit(self, fn: Callable[..., ResultT], /, *args: Any, **kwargs: Any) -> _Task[ResultT]:
        task = _Task(partial(fn, *args, **kwargs))
        if self._workers:
            self._workers.submit(task.run_if_unclaimed)
        return task

    def map(self, fn: Callable[..., ResultT], *iterables: Iterable[Any], **_: Any) -> Iterator[ResultT]:
        """Unlike `Executor.map`, return after all calls have finished."""
        argument_lists = list(zip(*iterables, strict=False))
        if not self._workers or len(argument_lists) < 2:
            return iter([fn(*arguments) for arguments in argument_lists])
        tasks = [self.submit(fn, *arguments) for arguments in argument_lists]
        for task in tasks:
            task.run_if_unclaimed()
        return iter([task.result() for task in tasks])

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        if self._workers:
            self._workers.shutdown(wait, cancel_futures=cancel_futures)
