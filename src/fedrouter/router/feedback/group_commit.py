"""Collects an event loop's feedback into groups, each of which costs one flush of the disk."""

import asyncio
import concurrent.futures
from collections.abc import Callable

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.http.server.messages import convert_exception
from fedrouter.router.feedback.recorder import FeedbackLog, FeedbackOutcome
from fedrouter.router.messages import Feedback

# A group has a fixed cost of about 0.3 ms of CPU time. So when senders overlap, the next group waits to fill.
_FILL_SECONDS = 0.004
_FULL_GROUP_SIZE = 64
# Bounds how long the writer thread holds the interpreter lock, and how long the replies of one group take.
_MAX_GROUP_SIZE = 256
_MAX_WAITING_COUNT = 65536
_OVERLOAD_ERROR = RetryLaterError("too much feedback is waiting for the disk", "overloaded")

Report = Callable[[FeedbackOutcome], None]


class FeedbackQueue:
    """Belongs to the event loop that is running when it is created. Outcomes are reported in order."""

    def __init__(self, log: FeedbackLog) -> None:
        self.loop, self._log = asyncio.get_running_loop(), log
        self._executor = concurrent.futures.ThreadPoolExecutor(1, "fedrouter-feedback")
        self._entries: list[tuple[Feedback | FedRouterError, Report]] = []
        self._task: asyncio.Task[None] | None = None
        self._full_event = asyncio.Event()

    def add_feedback(self, feedback: Feedback | FedRouterError, report: Report) -> None:
        """Call `report` later. An error in place of the feedback is reported in its turn."""
        entries = self._entries
        entries.append((feedback if len(entries) < _MAX_WAITING_COUNT else _OVERLOAD_ERROR, report))
        if self._task is None:
            self._task = self.loop.create_task(self._commit_groups())
        elif len(entries) == _FULL_GROUP_SIZE:
            self._full_event.set()

    async def _commit_groups(self) -> None:
        while entries := self._entries[:_MAX_GROUP_SIZE]:
            del self._entries[:_MAX_GROUP_SIZE]
            group = [feedback for feedback, _ in entries if isinstance(feedback, Feedback)]
            try:
                outcomes = iter(await self.loop.run_in_executor(self._executor, self._log.record_group, group))
            except Exception as error:
                outcomes = iter([convert_exception(error)] * len(group))
            has_other_senders = len(entries) + len(self._entries) > 1
            for feedback, report in entries:
                report(next(outcomes) if isinstance(feedback, Feedback) else feedback)
            if has_other_senders and len(self._entries) < _FULL_GROUP_SIZE:
                self._full_event.clear()
                timer = self.loop.call_later(_FILL_SECONDS, self._full_event.set)
                await self._full_event.wait()
                timer.cancel()
        self._task = None
