"""Detects a provider that accepts calls but answers none, long before their timeout."""

import math
from collections.abc import Container

import msgspec

# A call has stalled when its endpoint has answered no call for this multiple of its slowest recent latency.
_LATENCY_FACTOR = 2.0
MIN_STALL_SECONDS = 2.0
# With this many calls since the last answer, a shorter silence is proof enough, and waiting would build a backlog.
_BUSY_CALL_COUNT = 200
_MIN_BUSY_STALL_SECONDS = 0.25
# This applies until a model has answered.
INITIAL_STALL_SECONDS = 30.0
# A call is hedged without an open circuit only after this time. Sooner, long answers would be billed twice.
_MIN_LONE_HEDGE_SECONDS = 300.0
# A slower answer raises the latency at once, and a faster one lowers it by this share of the difference.
_LATENCY_DECAY = 0.05


class _Latency(msgspec.Struct):
    peak_seconds: float | None = None
    last_answer_time: float = 0.0
    unanswered_count: int = 0
    pending_calls: "set[PendingCall]" = msgspec.field(default_factory=set)


class PendingCall(msgspec.Struct, eq=False):
    endpoint_name: str
    start_time: float
    latency: _Latency
    # The limit at the start. A later increase does not apply, or each stalled call would prolong the others.
    max_silence_seconds: float
    has_stalled: bool = False
    is_held: bool = False  # It continues a tool exchange, which only a failure may move to another model.

    def needs_hedge(self, failing_names: Container[str], timeout_seconds: float, now: float) -> bool:
        """One call cannot open a circuit, so it is also hedged once half of `timeout_seconds` has passed.

        Slow answers open a circuit too, so a held call needs both.
        """
        hedge_time = self.start_time + max(timeout_seconds / 2, _MIN_LONE_HEDGE_SECONDS)
        conditions = now >= hedge_time, self.endpoint_name in failing_names
        return self.has_stalled and (all(conditions) if self.is_held else any(conditions))

    def is_counted(self) -> bool:
        """Return whether its stall counts as a failure. An answer can take far longer than its tool calls."""
        return self.has_stalled and not self.is_held

    def is_overdue(self, now: float) -> bool:
        return _get_silence(self, now) > min(self.max_silence_seconds, _get_limit(self.latency))


class StallDetector:
    """One slow answer among prompt ones is no stall. Streams and whole replies have separate latencies."""

    def __init__(self) -> None:
        self._latencies: dict[tuple[str, bool], _Latency] = {}

    def start_call(self, endpoint_name: str, is_stream: bool, now: float) -> PendingCall:
        if (latency := self._latencies.get((endpoint_name, is_stream))) is None:
            latency = self._latencies[endpoint_name, is_stream] = _Latency()
        latency.unanswered_count += 1
        latency.pending_calls.add(call := PendingCall(endpoint_name, now, latency, _get_limit(latency)))
        return call

    def exempt_call(self, call: PendingCall) -> None:
        """The call may wait long by design, so it never stalls, and its latency says nothing about other calls."""
        self.discard_call(call)
        call.latency.unanswered_count -= 1
        call.latency = _Latency()
        call.max_silence_seconds = call.latency.peak_seconds = math.inf

    def record_answer(self, call: PendingCall, now: float) -> None:
        """Call this at the first content of the answer."""
        self.discard_call(call)
        latency, seconds = call.latency, now - call.start_time
        peak_seconds = latency.peak_seconds or seconds
        latency.peak_seconds = max(seconds, peak_seconds + _LATENCY_DECAY * (seconds - peak_seconds))
        latency.last_answer_time, latency.unanswered_count = now, 0

    def discard_call(self, call: PendingCall) -> None:
        call.latency.pending_calls.discard(call)

    def take_stalled_calls(self, now: float) -> list[PendingCall]:
        """Return each call once."""
        calls = [
            call
            for latency in list(self._latencies.values())
            if now - latency.last_answer_time > _MIN_BUSY_STALL_SECONDS
            for call in list(latency.pending_calls)
            if call.is_overdue(now)
        ]
        for call in calls:
            self.discard_call(call)
            call.has_stalled = True
            # Without this, a model that has become slower would never be given the time to answer a probe.
            call.latency.peak_seconds = max(call.latency.peak_seconds or 0, _get_silence(call, now))
        return calls


def _get_silence(call: PendingCall, now: float) -> float:
    return now - max(call.start_time, call.latency.last_answer_time)


def _get_limit(latency: _Latency) -> float:
    if latency.peak_seconds is None:
        return INITIAL_STALL_SECONDS
    min_seconds = _MIN_BUSY_STALL_SECONDS if latency.unanswered_count >= _BUSY_CALL_COUNT else MIN_STALL_SECONDS
    return max(min_seconds, _LATENCY_FACTOR * latency.peak_seconds)
