"""Decides when the calls of an `AsyncRouterClient` start. See journal/bug-overload-starves-queued-calls.md."""

import asyncio
import collections
import math
from collections.abc import Iterator
from typing import Any

from fedrouter.router.client.wire import Request
from fedrouter.router.messages import MAX_WAITING_BATCH_SIZE

# The request, its future, and the monotonic time of the call.
QueuedCall = tuple[Request[Any], "asyncio.Future[Any]", float]

# Further calls wait without hedges, which bounds the backlog that one client can build on the nodes.
_MAX_ACTIVE_CALL_COUNT = 512
# A node shares its time among batches. If it holds more than it can answer within the timeout, it answers none in time.
# So the active ones are limited to the bytes that the nodes answer in this share of the timeout, and to
# what one worker accepts, because the others may be down.
_TIMEOUT_SHARE = 1 / 3
_INITIAL_SIZE_PER_NODE = 2 << 20
_MIN_ACTIVE_CALLS_PER_NODE = 2


class CallQueue:
    """`active_size` is the size of the active calls' bodies. It is limited only if `is_size_limited`."""

    def __init__(self, node_count: int, is_size_limited: bool) -> None:
        self.calls: collections.deque[QueuedCall] = collections.deque()
        self.active_size = self._active_count = 0
        self._min_active_count, self._is_size_limited = _MIN_ACTIVE_CALLS_PER_NODE * node_count, is_size_limited
        self._initial_size = _INITIAL_SIZE_PER_NODE * node_count
        self._max_active_size = self._initial_size if is_size_limited else math.inf
        # After a timeout the newest call starts first, because the oldest has too little time left. That ends once as
        # many calls have started without a further timeout as are waiting.
        self._is_overloaded, self._started_count = False, 0

    def start_calls(self, expiry_time: float) -> Iterator[QueuedCall]:
        """Yield those that may start, and those from up to `expiry_time`, which fail without an attempt."""
        calls = self.calls
        while calls and ((is_expired := calls[0][2] <= expiry_time) or self._has_capacity()):
            call = calls.pop() if self._is_overloaded and not is_expired else calls.popleft()
            self._active_count += 1
            self._started_count += not is_expired
            self.active_size += len(call[0].body)
            yield call
        self._is_overloaded &= self._started_count < len(calls)

    def finish_call(self, request: Request[Any]) -> None:
        self._active_count -= 1
        self.active_size -= len(request.body)

    def note_timeout(self) -> None:
        self._is_overloaded, self._started_count = bool(self.calls), 0

    def record_duration(self, active_size: int, timeout_share: float) -> None:
        """A call has taken `timeout_share` of the timeout. `active_size` is from its start, and includes it."""
        if self._is_size_limited:
            # The first calls of a backlog are the fastest, so one call can at most double the limit.
            size = active_size * _TIMEOUT_SHARE / timeout_share if timeout_share else math.inf
            self._max_active_size = min(size, max(2 * active_size, self._initial_size), MAX_WAITING_BATCH_SIZE)

    def _has_capacity(self) -> bool:
        return self._active_count < _MAX_ACTIVE_CALL_COUNT and (
            self.active_size < self._max_active_size or self._active_count < self._min_active_count
        )
