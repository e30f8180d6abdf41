"""Collects an event loop's feedback into groups, each of which costs one flush of the disk."""

import asyncio
import collections
import concurrent.futures
from collections.abc import Callable

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.http.server.messages import convert_exception
from fedrouter.router.feedback.recorder import FeedbackLog, FeedbackOutcome
from fedrouter.router.messages import Feedback

# A group has a fixed cost of about 0.3 ms of CPU time. So when senders overlap, the next group waits to fill: until an
# interval passes without new feedback, or for this many intervals.
_FILL_INTERVAL_SECONDS, _MAX_FILL_INTERVAL_COUNT = 0.002, 12
_FULL_GROUP_SIZE = 64
# Bounds how long a writer thread holds the interpreter lock, and how long the replies of one group take.
_MAX_GROUP_SIZE = 128
# One group is prepared while another waits for the disk.
_MAX_RUNNING_GROUP_COUNT = 2
_MAX_WAITING_COUNT = 65536
_OVERLOAD_ERROR = RetryLaterError("too much feedback is waiting for the disk", "overloaded")

Report = Callable[[FeedbackOutcome], None]
_Entries = list[tuple[Feedback | FedRouterError, Report]]


class FeedbackQueue:
    """Belongs to the event loop that is running when it is created. Outcomes are reported in order."""

    def __init__(self, log: FeedbackLog) -> None:
        self.loop, self._log = asyncio.get_running_loop(), log
        self._executor = concurrent.futures.ThreadPoolExecutor(_MAX_RUNNING_GROUP_COUNT, "fedrouter-feedback")
        self._entries: _Entries = []
        self._running_groups: collections.deque[tuple[_Entries, asyncio.Future[list[FeedbackOutcome]]]]
        self._running_groups = collections.deque()
        self._timer: asyncio.Handle | None = None

    def add_feedback(self, feedback: Feedback | FedRouterError, report: Report) -> None:
        """Call `report` later. An error in place of the feedback is reported in its turn."""
        entries = self._entries
        entries.append((feedback if len(entries) < _MAX_WAITING_COUNT else _OVERLOAD_ERROR, report))
        if len(entries) >= _MAX_GROUP_SIZE:
            self._start_group()
        elif self._timer is None and not self._running_groups:
            self._timer = self.loop.call_soon(self._start_group)

    def _start_group(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._entries and len(self._running_groups) < _MAX_RUNNING_GROUP_COUNT:
            entries = self._entries[:_MAX_GROUP_SIZE]
            del self._entries[:_MAX_GROUP_SIZE]
            group = [feedback for feedback, _ in entries if isinstance(feedback, Feedback)]
            future = self.loop.run_in_executor(self._executor, self._log.record_group, group)
            future.add_done_callback(self._finish_groups)
            self._running_groups.append((entries, future))

    def _finish_groups(self, _: object) -> None:
        sender_count = len(self._entries)
        while self._running_groups and self._running_groups[0][1].done():
            entries, future = self._running_groups[0]
            error, sender_count = future.exception(), sender_count + len(entries)
            outcomes = iter(future.result() if error is None else [convert_exception(error)] * len(entries))
            for feedback, report in entries:
                report(next(outcomes) if isinstance(feedback, Feedback) else feedback)
            self._running_groups.popleft()
        if len(self._entries) >= _FULL_GROUP_SIZE or (sender_count <= 1 and not self._running_groups):
            self._start_group()
        elif self._timer is None:
            self._timer = self.loop.call_later(_FILL_INTERVAL_SECONDS, self._fill_group, 0, 1)

    def _fill_group(self, previous_size: int, interval_count: int) -> None:
        if (size := len(self._entries)) > previous_size and interval_count < _MAX_FILL_INTERVAL_COUNT:
            self._timer = self.loop.call_later(_FILL_INTERVAL_SECONDS, self._fill_group, size, interval_count + 1)
        else:
            self._start_group()
