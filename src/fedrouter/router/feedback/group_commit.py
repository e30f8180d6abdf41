"""Collects the feedback of a process's threads and event loops into groups, each of which costs one flush."""

from collections.abc import Callable

import msgspec

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.router.feedback.recorder import FeedbackLog, FeedbackOutcome
from fedrouter.router.messages import Feedback
from fedrouter.router.storage.record_log import RecordLog

# A group has a fixed cost of about 0.3 ms of CPU time, so it waits to fill when senders overlap.
_FULL_GROUP_SIZE = 64
_MAX_WAITING_COUNT = 65536
_OVERLOAD_ERROR = RetryLaterError("too much feedback is waiting for the disk", "overloaded")
_WRITE_ERROR = RetryLaterError("feedback cannot be written; see the node's log", "feedback_failed")


class _Entry(msgspec.Struct, gc=False):
    feedback: Feedback | FedRouterError
    outcome: FeedbackOutcome = _WRITE_ERROR
    position: int = -1  # Stays so unless the feedback is queued.


class FeedbackQueue:
    """It is thread-safe. A forked child needs a new one."""

    def __init__(self, log: FeedbackLog) -> None:
        self._feedback_log = log
        self._log = RecordLog("feedback", self._write_group, full_group_size=_FULL_GROUP_SIZE)
        self.close = self._log.close

    def record_feedback(self, feedback: Feedback) -> FeedbackOutcome:
        return self._wait_for_outcome(self._append_feedback(feedback))

    async def record_feedback_async(self, feedback: Feedback) -> FeedbackOutcome:
        entry = self._append_feedback(feedback)
        await self._log.wait_until_finished(entry.position)
        return self._wait_for_outcome(entry)

    def add_feedback(self, feedback: Feedback | FedRouterError, report: Callable[[FeedbackOutcome], None]) -> None:
        """Call `report` later in the running event loop, in order. An error is reported in its turn."""
        entry = self._append_feedback(feedback)
        self._log.add_callback(entry.position, lambda: report(self._wait_for_outcome(entry)))

    def _append_feedback(self, feedback: Feedback | FedRouterError) -> _Entry:
        entry = _Entry(feedback)
        if isinstance(feedback, FedRouterError):
            entry.outcome = feedback
        elif self._log.get_pending_count() >= _MAX_WAITING_COUNT:
            entry.outcome = _OVERLOAD_ERROR
        else:
            try:
                entry.position = self._log.append_record(entry)
            except RetryLaterError as error:
                entry.outcome = error.with_traceback(None)
        return entry

    def _wait_for_outcome(self, entry: _Entry) -> FeedbackOutcome:
        try:
            if entry.position >= 0:
                self._log.flush_records(entry.position)
        except RetryLaterError as error:
            return error
        return entry.outcome

    def _write_group(self, entries: list[_Entry]) -> None:
        group = [entry.feedback for entry in entries if isinstance(entry.feedback, Feedback)]
        for entry, outcome in zip(entries, self._feedback_log.record_group(group), strict=True):
            entry.outcome = outcome
