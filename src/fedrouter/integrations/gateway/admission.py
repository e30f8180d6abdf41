"""Bounds the work and the memory of one worker's requests. See journal/gateway-overload.md."""

import asyncio
import math
import time
from collections import deque

import msgspec

# One iteration of the event loop starts this many requests, so that those in progress always come first.
_MAX_START_COUNT = 16
# In an overload, the starts of several iterations accumulate for up to this time, because larger groups cost less.
_MAX_BATCH_COUNT, _MAX_BATCH_DELAY_SECONDS = 64, 0.015
# Each such part of a body counts as another request.
_SIZE_PER_START = 64 << 10
# A burst may make a request wait for the first time. From a refusal on the second applies, until a second has none.
_MAX_BURST_WAIT_SECONDS, _MAX_OVERLOAD_WAIT_SECONDS, _OVERLOAD_SECONDS = 0.5, 0.05, 1.0
# An overload also ends once this many requests have started without waiting since the last refusal.
_RECOVERY_START_COUNT = 4 * _MAX_START_COUNT
# The queue's rate is known once it has existed for this long. A shorter pause of the worker refuses nothing.
_MIN_QUEUE_SECONDS = 0.25


class Ticket(msgspec.Struct, eq=False):
    """One open request. `size` is that of its body, for as long as the worker holds it."""

    size: int
    start_count: int
    arrival_time: float
    turn: "asyncio.Future[None] | None" = None


class Admission:
    """While `is_shedding`, `find_refusal` would repeat its last refusal, because the queue has not moved since."""

    def __init__(self, max_request_count: int, max_size: int) -> None:
        self.set_limits(max_request_count, max_size)
        self._request_count = self._size = self._start_count = self._queued_count = 0
        self._queue: deque[Ticket] = deque()
        # Since the queue was last empty. The count includes the starts that were under way then.
        self._queue_start_time, self._dequeued_count = 0.0, 0
        self._overload_end_time = self._batch_time = -math.inf
        self._saved_count, self._unqueued_count, self.is_shedding = 0, 0, False
        self._loop = asyncio.get_running_loop()

    def set_limits(self, max_request_count: int, max_size: int) -> None:
        self._max_request_count, self._max_size = max_request_count, max_size

    def find_refusal(self, size: int) -> str | None:
        """Return why a request with a body of `size` bytes must be refused. Raising it would double its cost."""
        if self._queued_count > _MAX_START_COUNT:
            now = time.monotonic()
            queue_seconds, max_wait_seconds = now - self._queue_start_time, _MAX_OVERLOAD_WAIT_SECONDS
            if now >= self._overload_end_time:
                max_wait_seconds = _MAX_BURST_WAIT_SECONDS if queue_seconds >= _MIN_QUEUE_SECONDS else math.inf
            if self._queued_count * queue_seconds > self._dequeued_count * max_wait_seconds:
                self._overload_end_time, self.is_shedding, self._unqueued_count = now + _OVERLOAD_SECONDS, True, 0
                return "requests arrive faster than the worker can serve them"
        if self._request_count >= self._max_request_count:
            return f"the worker has max_open_requests={self._max_request_count}"
        if self._size and self._size + size > self._max_size:
            return f"the worker holds max_request_mib={self._max_size >> 20} of bodies"
        return None

    def admit_request(self, size: int) -> Ticket:
        """Call `find_refusal` first. The ticket needs `end_request`. Await its `turn`, if it has one."""
        ticket = Ticket(size, 1 + size // _SIZE_PER_START, time.monotonic())
        self._request_count, self._size = self._request_count + 1, self._size + size
        if self._queue or self._start_count >= _MAX_START_COUNT:
            if not self._queue:
                self._queue_start_time, self._dequeued_count = ticket.arrival_time, _MAX_START_COUNT
            ticket.turn = self._loop.create_future()
            self._queue.append(ticket)
            self._queued_count += ticket.start_count
        else:
            self._count_start(ticket)
            self._unqueued_count += 1
            if self._unqueued_count == _RECOVERY_START_COUNT:
                self._overload_end_time = -math.inf
        return ticket

    def release_body(self, ticket: Ticket) -> None:
        self._size, ticket.size = self._size - ticket.size, 0

    def end_request(self, ticket: Ticket) -> None:
        self.release_body(ticket)
        self._request_count -= 1

    def _count_start(self, ticket: Ticket) -> None:
        if not self._start_count:
            self._loop.call_soon(self._start_queued_requests)
        self._start_count += ticket.start_count

    def _start_queued_requests(self) -> None:
        self._saved_count += _MAX_START_COUNT
        now, is_partial = time.monotonic(), self._saved_count < min(self._queued_count, _MAX_BATCH_COUNT)
        if is_partial and now < min(self._batch_time + _MAX_BATCH_DELAY_SECONDS, self._overload_end_time):
            self._loop.call_soon(self._start_queued_requests)
            return
        max_count, self._batch_time = self._saved_count, now
        self._start_count, self._saved_count, self.is_shedding = 0, 0, False
        while self._queue and self._start_count < max_count:
            ticket = self._queue.popleft()
            self._queued_count -= ticket.start_count
            self._dequeued_count += ticket.start_count
            if ticket.turn is not None and not ticket.turn.done():  # Otherwise its caller has left.
                ticket.turn.set_result(None)
                self._count_start(ticket)
