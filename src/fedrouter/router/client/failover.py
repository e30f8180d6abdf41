"""The failover rules of one call, free of I/O. The clients perform the attempts that a `Call` asks for."""

from typing import Generic, TypeVar

import msgspec

from fedrouter.errors import AuthenticationError, FedRouterError, RetryLaterError
from fedrouter.http.transport import decode_error_reply, is_proxy_outage
from fedrouter.router.client.nodes import Node, NodePool
from fedrouter.router.client.wire import Request

ReplyT = TypeVar("ReplyT")

# While no node answers, rounds of attempts repeat until the timeout. The interval is a fraction of the call's age,
# within these limits, so that retries add little to a lasting overload.
_RETRY_AGE_FRACTION, _MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.25, 0.05, 0.5
# After this many hedge intervals of silence, a suspended node is asked too. If most calls take longer, so does that:
# otherwise a backlog would double the load, and never drain.
_LATE_HEDGE_COUNT = 12
_HEDGE_BACKOFF_FACTOR = 4
_FEEDBACK_HEDGE_FACTOR = 25
# A call waits this many mean latencies before its first hedge, but at least one and at most 8 hedge intervals.
# Otherwise most calls are sent twice as soon as the nodes or the network are slower than `hedge_seconds`.
_HEDGE_LATENCY_FACTOR = 2.5
_MAX_HEDGE_FACTOR = 8
# A large batch takes longer, and is hedged later.
_HEDGE_BODY_SIZE = 256 << 10
# A node with another table or other blocks may answer a request that gets one of these errors.
_NODE_SPECIFIC_CODES = ("no_allowed_model", "embedding_space_mismatch", "no_embedder", "invalid_embedding")


class Call(Generic[ReplyT]):
    """Usage: until `reply` is set, start an attempt if `advance` returns a node, then wait until `wake_time` for
    an outcome and record it. Attempts that are still running at the end are abandoned."""

    __slots__ = (
        "_deadline", "_error", "_first_node", "_hedge_seconds", "_is_postponed", "_pool", "_refusal",
        "_retriable_nodes", "_running_nodes", "_slow_nodes", "_start_time", "_untried_nodes", "reply", "request",
        "wake_time",
    )  # fmt: skip

    def __init__(self, pool: NodePool, request: Request[ReplyT], now: float, queued_time: float | None = None) -> None:
        self._pool, self.request = pool, request
        self.wake_time = self._start_time = now
        self._deadline = (now if queued_time is None else queued_time) + pool.timeout_seconds
        self._hedge_seconds = pool.hedge_seconds * (1 + len(request.body) // _HEDGE_BODY_SIZE)
        if request.node_hash is not None:
            # A hedge would store the feedback on a second node, so it waits until the first has probably failed.
            self._untried_nodes = pool.order_nodes(request.node_hash, now)
            self._hedge_seconds *= _FEEDBACK_HEDGE_FACTOR
        else:
            self._untried_nodes = pool.nodes.copy() if request.node_index is None else [pool.nodes[request.node_index]]
        self._running_nodes: list[Node] = []
        self._retriable_nodes: tuple[Node, ...] = ()
        self._slow_nodes: tuple[Node, ...] = ()
        self._first_node: Node | None = None
        self._is_postponed = False
        self._error: FedRouterError | None = None
        self._refusal: FedRouterError | None = None  # The call's error, unless another node answers soon.
        self.reply: ReplyT | None = None

    def advance(self, now: float, preferred_node: Node | None = None) -> Node | None:
        """Return the node to send the request to now, if any. Raises the call's error when no hope is left.

        `preferred_node` is chosen if it is healthy and untried.
        """
        if now < self.wake_time:
            return None
        if self._first_node is None and now < self._deadline:
            self._first_node = self._start_attempt(now, self._deadline, preferred_node)
            return self._first_node
        deadline = self._deadline
        is_late = now - self.wake_time > self._hedge_seconds / 4
        self._is_postponed = is_late and bool(self._running_nodes) and not self._is_postponed
        if self._is_postponed:
            # This process was stalled, so a reply may be waiting unread. Never postpone twice in a row: the timers
            # of a process that is short of CPU time are always late.
            self.wake_time = now + self._hedge_seconds / 4
            return None
        for node in self._running_nodes:
            if node not in self._slow_nodes:
                node.suspend(now)
                self._slow_nodes += (node,)
        if self._refusal is not None and (now >= deadline or not (self._untried_nodes or self._running_nodes)):
            raise self._refusal
        if now >= deadline:
            causes = [node.url for node in self._running_nodes] + ([str(self._error)] if self._error else [])
            cause = ", ".join(causes) or "too many calls"
            raise RetryLaterError(
                f"no reply within timeout_seconds={self._pool.timeout_seconds}: {cause}",
                self._error.code if isinstance(self._error, RetryLaterError) else None,
            )
        late_hedge_count = max(_LATE_HEDGE_COUNT, _HEDGE_LATENCY_FACTOR * self._pool.mean_duration_ratio)
        late_hedge_time = self._start_time + late_hedge_count * self._hedge_seconds
        if self._running_nodes and now < late_hedge_time and self._is_every_node_slow(now):
            # If every node is slow, the cause is overload, and a second attempt would add to it.
            self.wake_time = min(now + self._hedge_seconds, late_hedge_time, deadline)
            return None
        if self._untried_nodes:
            return self._start_attempt(now, deadline, preferred_node)
        if self._retriable_nodes and self._refusal is None:
            self._untried_nodes, self._retriable_nodes = list(self._retriable_nodes), ()
            interval_seconds = max(_RETRY_AGE_FRACTION * (now - self._start_time), _MIN_RETRY_SECONDS)
            self.wake_time = min(now + min(interval_seconds, _MAX_RETRY_SECONDS), deadline)
        elif self._running_nodes:
            self.wake_time = deadline
        else:
            assert self._error is not None
            raise self._error
        return None

    def record_reply(self, node: Node, http_status: int, body: bytes, now: float, prepared_version: int = 0) -> None:
        """Raises the error of a request that no node would accept."""
        if http_status != 200:
            refusal = decode_error_reply(http_status, body)
            if is_proxy_outage(http_status, refusal) and not isinstance(refusal, RetryLaterError | AuthenticationError):
                refusal = RetryLaterError(f"{node.url}: {refusal}")
            self._record_error(node, refusal, now)
            return
        try:
            reply = self.request.decoder.decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self._record_error(node, RetryLaterError(f"{node.url} sent an unexpected reply: {error}"), now)
            return
        pool = self._pool
        version = getattr(reply, "table_version", None)
        if version is not None:
            node.prepared_version = max(version, prepared_version)
            if node.prepared_version > pool.prepared_version:
                pool.update_prepared_version(now)
        # No function call separates the comparison from the assignment, so no other thread runs between them.
        if version is not None and version < pool.highest_version:
            message = f"{node.url} has table_version={version}, and this client has returned {pool.highest_version}"
            self._record_error(node, RetryLaterError(message, "table_too_old"), now)
            return
        pool.highest_version = version or pool.highest_version
        self.reply, node.reply_time = reply, now
        pool.record_duration((now - self._start_time) / self._hedge_seconds)
        if node is self._first_node and self.request.node_hash is None and node.sampled_start_time != self._start_time:
            node.sampled_start_time = self._start_time
            ratio = min((now - self._start_time) / self._hedge_seconds, _MAX_HEDGE_FACTOR / _HEDGE_LATENCY_FACTOR)
            pool.record_latency(node, ratio)
        if node not in self._slow_nodes:
            node.probe_time = 0.0

    def record_failure(self, node: Node, error: OSError, is_reused: bool, now: float) -> None:
        """`is_reused` says that the connection came from the pool, where the node may have closed it long ago."""
        if is_reused:
            self._running_nodes.remove(node)
            self._untried_nodes.insert(0, node)
            self.wake_time = now
        else:
            self._record_error(node, RetryLaterError(f"{node.url}: {type(error).__name__}: {error}"), now)

    def _start_attempt(self, now: float, deadline: float, preferred_node: Node | None) -> Node:
        is_ordered = self.request.node_hash is not None
        node = (
            self._untried_nodes[0] if is_ordered else self._pool.select_node(self._untried_nodes, now, preferred_node)
        )
        # Each further hedge waits longer, so a call never loads all nodes at once.
        backoff_factor = _HEDGE_BACKOFF_FACTOR ** len(self._running_nodes)
        latency_factor = _HEDGE_LATENCY_FACTOR * self._pool.mean_latency_ratio
        self.wake_time = min(now + self._hedge_seconds * max(latency_factor, backoff_factor), deadline)
        self._untried_nodes.remove(node)
        self._running_nodes.append(node)
        return node

    def _is_every_node_slow(self, now: float) -> bool:
        """Return False if an untried node is healthy, or if only untried nodes have replied since the call began."""
        if any(node.probe_time <= now for node in self._untried_nodes):
            return False
        return any(node.reply_time > self._start_time for node in self._running_nodes) or not any(
            node.reply_time > self._start_time for node in self._untried_nodes
        )

    def _record_error(self, node: Node, error: FedRouterError, now: float) -> None:
        # Only the deciding node knows a short decision ID, and only a node with the decision's table its fallbacks.
        if self.request.node_hash is not None and error.code in ("not_found", "invalid_input"):
            self._running_nodes.remove(node)
            self.wake_time, self._error = now, self._error or error
            return
        if error.code in _NODE_SPECIFIC_CODES:
            self._running_nodes.remove(node)
            self._deadline = min(self._deadline, now + _LATE_HEDGE_COUNT * self._hedge_seconds)
            self.wake_time, self._refusal = now, error
            return
        if not isinstance(error, RetryLaterError | AuthenticationError):
            raise error
        self._running_nodes.remove(node)
        # A node that has prepared the table activates it within milliseconds.
        if error.code != "table_too_old" or node.prepared_version < self._pool.highest_version:
            node.suspend(now)
        if isinstance(error, RetryLaterError):
            self._retriable_nodes += (node,)
        self.wake_time, self._error = now, error
