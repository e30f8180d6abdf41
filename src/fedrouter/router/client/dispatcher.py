"""Runs the calls of an `AsyncRouterClient` from event-loop callbacks.

The calls of one loop iteration go to one node in one write, and all calls share one timer. A call therefore gets
cheaper when the process falls behind, and a backlog drains.
"""

import asyncio
import math
import time
from typing import Any, TypeVar

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.router.client.async_connections import (
    LIMITS_BY_CLASS,
    Attempt,
    ConnectionPool,
    Outcome,
)
from fedrouter.router.client.call_queue import CallQueue
from fedrouter.router.client.failover import Call
from fedrouter.router.client.nodes import Node, NodePool
from fedrouter.router.client.wire import Request, RequestClass

ReplyT = TypeVar("ReplyT")

# After this many attempts of one iteration, the next node takes its turn. A batch counts once more for each
# `_RUN_UNIT_SIZE` bytes, so that large ones are spread over the nodes.
_MAX_RUN_LENGTH = 32
_RUN_UNIT_SIZE = 2048
# While many calls are in flight, new ones wait for each other until they are half as many, or for a share of the mean
# latency. That limits a client to a few writes per round trip, so a slow network or node gets fewer and larger packets.
_COALESCING_FACTOR = 2
_COALESCING_LATENCY_SHARE, _MAX_COALESCING_SECONDS = 0.5, 0.004
# The resolution of the event loops' timers.
_MIN_TIMER_SECONDS = 0.001
# Queued calls expire in groups, because the timer also visits every active call.
_MIN_EXPIRY_INTERVAL_SECONDS = 0.02


class _ActiveCall(Call[Any]):
    __slots__ = ("active_size", "attempts", "dispatcher", "future", "queue", "request_class")

    future: "asyncio.Future[Any]"
    attempts: list[Attempt]
    dispatcher: "Dispatcher"
    queue: CallQueue
    active_size: int  # That of `queue` at the start.
    request_class: RequestClass  # Selects the connections of its next attempt.

    def record_outcome(self, attempt: Attempt, outcome: Outcome) -> None:
        now = time.monotonic()
        try:
            if isinstance(outcome, OSError):
                self.record_failure(attempt.pool.node, outcome, attempt.is_reused, now)
            else:
                self.record_reply(attempt.pool.node, outcome[0], outcome[1], now, outcome[2])
        except FedRouterError as error:
            self.dispatcher.finish_call(self, error)
            return
        if self.reply is None:
            if self.request.is_batch and not isinstance(outcome, OSError):
                # A busy node refuses every batch that has a request behind it, however old its call is.
                self.request_class = "large"
            self.dispatcher.resume_call(self)
        else:
            self.queue.record_duration(self.active_size, (now - self._start_time) / self._pool.timeout_seconds)
            self.dispatcher.finish_call(self)


class Dispatcher:
    """Belongs to the event loop that is running when it is created."""

    def __init__(self, pool: NodePool) -> None:
        self.loop = asyncio.get_running_loop()
        self._pool = pool
        self._connection_pools = {
            (node, request_class): ConnectionPool(
                node, limits, pool.tls_context, pool.hedge_seconds, pool.timeout_seconds
            )
            for node in pool.nodes
            for request_class, limits in LIMITS_BY_CLASS.items()
        }
        # For queries, batches and grades. No query then waits behind batches, or behind grades that are being repeated.
        self._queues = [CallQueue(len(pool.nodes), is_size_limited) for is_size_limited in (False, True, False)]
        self._queued_count = 0
        self._active_calls: dict[_ActiveCall, None] = {}
        self._due_calls: list[_ActiveCall] = []
        self._query_call_count = 0
        self._is_dispatch_scheduled = False
        self._is_coalescing = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    def submit_request(self, request: Request[ReplyT]) -> "asyncio.Future[ReplyT]":
        future = self.loop.create_future()
        queue_index = 2 if request.request_class == "feedback" else request.is_batch
        self._queues[queue_index].calls.append((request, future, time.monotonic()))
        self._queued_count += 1
        if not self._is_dispatch_scheduled:
            self._schedule_queued_calls()
        return future

    def resume_call(self, call: _ActiveCall) -> None:
        self._due_calls.append(call)
        self._schedule_dispatch()

    def finish_call(self, call: _ActiveCall, error: FedRouterError | None = None) -> None:
        del self._active_calls[call]
        call.queue.finish_call(call.request)
        self._query_call_count -= call.request.request_class == "query"
        for attempt in call.attempts:
            if attempt.report is not None:
                attempt.pool.abandon_attempt(attempt)
        _complete_future(call.future, call.reply, error)
        if self._queued_count and not self._is_dispatch_scheduled:
            self._schedule_queued_calls()

    def close(self) -> None:
        error = RetryLaterError("the client was closed")
        for queue in self._queues:
            while queue.calls:
                _complete_future(queue.calls.popleft()[1], None, error)
        self._queued_count = 0
        for call in list(self._active_calls):
            self.finish_call(call, error)
        for connections in self._connection_pools.values():
            connections.close()
        if self._timer is not None:
            self._timer.cancel()

    def _schedule_queued_calls(self) -> None:
        if _COALESCING_FACTOR * self._queued_count >= self._query_call_count:
            self._schedule_dispatch()
        elif not self._is_coalescing:
            self._is_coalescing = True
            seconds = _COALESCING_LATENCY_SHARE * self._pool.mean_latency_ratio * self._pool.hedge_seconds
            self.loop.call_later(min(max(_MIN_TIMER_SECONDS, seconds), _MAX_COALESCING_SECONDS), self._end_coalescing)

    def _end_coalescing(self) -> None:
        self._is_coalescing = False
        if self._queued_count:
            self._schedule_dispatch()

    def _schedule_dispatch(self) -> None:
        if not self._is_dispatch_scheduled:
            self._is_dispatch_scheduled = True
            self.loop.call_soon(self._dispatch_calls)

    def _dispatch_calls(self) -> None:
        self._is_dispatch_scheduled = False
        now, active_calls, timeout_seconds = time.monotonic(), self._active_calls, self._pool.timeout_seconds
        calls, self._due_calls, wake_time = self._due_calls, [], math.inf
        for queue in self._queues:
            for request, future, queued_time in queue.start_calls(now - timeout_seconds):
                call = _ActiveCall(self._pool, request, now, queued_time)
                call.future, call.attempts, call.dispatcher = future, [], self
                call.queue, call.active_size, call.request_class = queue, queue.active_size, request.request_class
                active_calls[call] = None
                self._queued_count -= 1
                self._query_call_count += request.request_class == "query"
                calls.append(call)
            if queue.calls:
                wake_time = min(wake_time, max(queue.calls[0][2] + timeout_seconds, now + _MIN_EXPIRY_INTERVAL_SECONDS))
        used_pools: dict[ConnectionPool, None] = {}
        node, run_length = None, 0
        for call in calls:
            if call not in active_calls:
                continue
            if run_length >= _MAX_RUN_LENGTH:
                node, run_length = None, 0
            node = self._advance_call(call, now, node)
            if node is not None:
                run_length += 1 + len(call.request.body) // _RUN_UNIT_SIZE
                connections = self._connection_pools[node, call.request_class]
                attempt = Attempt(connections, node.encode_request(call.request), call.record_outcome)
                call.attempts.append(attempt)
                connections.waiting_attempts[attempt] = used_pools[connections] = None
            if call.wake_time < wake_time and call in active_calls:
                wake_time = call.wake_time
        for connections in used_pools:
            connections.send_attempts()
        if wake_time < self._timer_time:
            self._set_timer(wake_time)

    def _advance_call(self, call: _ActiveCall, now: float, preferred_node: Node | None) -> Node | None:
        try:
            node = None if call.future.cancelled() else call.advance(now, preferred_node)
        except FedRouterError as error:
            if isinstance(error, RetryLaterError):
                call.queue.note_timeout()
                if call.attempts:
                    call.queue.record_duration(call.active_size, 1)
            self.finish_call(call, error)
            return None
        if call.reply is not None or call.future.cancelled():
            self.finish_call(call)
        return node

    def _set_timer(self, wake_time: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_time = wake_time
        self._timer = self.loop.call_later(max(wake_time - time.monotonic(), _MIN_TIMER_SECONDS), self._wake_calls)

    def _wake_calls(self) -> None:
        self._timer, self._timer_time = None, math.inf
        self._due_calls = list(self._active_calls)
        self._schedule_dispatch()


def _complete_future(future: "asyncio.Future[Any]", reply: object, error: FedRouterError | None) -> None:
    if future.cancelled():
        return
    if error is None:
        future.set_result(reply)
    else:
        # The dispatcher's frames refer to the call and so to `future`. That cycle would keep the request's body.
        future.set_exception(error.with_traceback(None))
