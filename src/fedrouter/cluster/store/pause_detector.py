"""Detects that this machine has not run for a while. No I/O.

A machine that resumes from a memory snapshot has forgotten the commits that it acknowledged since, and cannot tell
that from a pause. Either its own clock jumps when it resumes, or it now lags the clocks of its peers.
"""

from collections.abc import Mapping

# Longer than a poll in which every request times out.
MAX_PAUSE_SECONDS = 20.0


class PauseDetector:
    def __init__(self, initial_offset_seconds: float) -> None:
        """An offset is a wall clock minus the local monotonic clock. The initial one is assumed for a new peer."""
        self._initial_offset = initial_offset_seconds
        self._offsets: dict[str, float] = {}
        self._last_time: float | None = None

    def record_poll(self, monotonic_time: float, peer_times: Mapping[str, float]) -> bool:
        """Return whether the machine was paused since the last poll. `peer_times` are the answering peers' clocks."""
        offsets = {name: peer_time - monotonic_time for name, peer_time in peer_times.items()}
        # A pause moves the offsets of all peers. A step of one peer's clock moves only its own.
        lag = min((offsets[name] - self._offsets.get(name, self._initial_offset) for name in offsets), default=0.0)
        if lag > MAX_PAUSE_SECONDS:
            # Otherwise a peer that answers later would report the same pause again.
            self._offsets = {name: offset + lag for name, offset in self._offsets.items()}
            self._initial_offset += lag
        self._offsets |= offsets
        gap = 0.0 if self._last_time is None else monotonic_time - self._last_time
        self._last_time = monotonic_time
        return max(lag, gap) > MAX_PAUSE_SECONDS
