"""Runs tasks on several threads, with sections that they pass one at a time and in their original order."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class Ticket:
    """A task's position in the order. A task enters each section once. Waiting raises an earlier task's exception."""

    def __init__(self, section_count: int, previous: "Ticket | None") -> None:
        self._exits: list[Future[None]] = [Future() for _ in range(section_count)]
        self._previous_exits: list[Future[None]] = previous._exits if previous else []
        self.is_first = previous is None

    def wait_for_earlier_tasks(self, section: int) -> None:
        """Return once every earlier task has left `section`."""
        if self._previous_exits:
            self._previous_exits[section].result()

    @contextmanager
    def enter_section(self, section: int) -> Iterator[None]:
        self.wait_for_earlier_tasks(section)
        yield
        self._exits[section].set_result(None)

    def fail_later_tasks(self, error: BaseException) -> None:
        for section_exit in self._exits:
            if not section_exit.done():
                section_exit.set_exception(error)


def map_row_ranges(
    function: Callable[[slice], ResultT], row_count: int, step: int, executor: Executor | None
) -> list[ResultT]:
    """Return `function` of each consecutive slice of `step` rows, computed on `executor` if there are several."""
    ranges = [slice(start, min(start + step, row_count)) for start in range(0, row_count, step)]
    return list((executor.map if executor and len(ranges) > 1 else map)(function, ranges))


def map_ordered_tasks(
    function: Callable[[ItemT, Ticket], ResultT], items: Iterable[ItemT], section_count: int, thread_count: int
) -> Generator[ResultT, None, None]:
    """Yield `function(item, ticket)` in order. The calling thread takes `items`, one more than there are threads."""

    def run_task(item: ItemT, ticket: Ticket) -> ResultT:
        try:
            return function(item, ticket)
        except BaseException as error:
            ticket.fail_later_tasks(error)
            raise

    if thread_count == 1:
        yield from (function(item, Ticket(section_count, None)) for item in items)
        return
    pending: deque[Future[ResultT]] = deque()
    ticket = None
    with ThreadPoolExecutor(thread_count, "client-window") as executor:
        for item in items:
            ticket = Ticket(section_count, ticket)
            pending.append(executor.submit(run_task, item, ticket))
            if len(pending) > thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
