"""Circuit breakers: a model that keeps failing loses its traffic, and regains it through probes.

One scope holds the failures of providers. Each kind of request has another, for the models that refuse that kind.
journal/failing-providers.md has the measurements behind the constants.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from fedrouter.integrations.rules.shared_map import SharedMap, compute_key

# This many consecutive failures open a circuit.
FAILURE_THRESHOLD = 3
_COUNT_BITS = 8
_MAX_FAILURE_COUNT = 2**_COUNT_BITS - 1
_MAX_SNAPSHOT_COUNT = 256
# Of one scope: the bucket of its marker, the probe times of its open circuits, and its failure counts.
_Snapshot = tuple[bytes | bytearray, Mapping[str, float], Mapping[str, int]]


class Scope(NamedTuple):
    """The interval between probes doubles from `min_interval_seconds` to `max_interval_seconds`."""

    key: int
    min_interval_seconds: float
    max_interval_seconds: float

    def compute_interval(self, failure_count: int) -> float:
        return min(self.min_interval_seconds * 2.0 ** (failure_count - FAILURE_THRESHOLD), self.max_interval_seconds)


# For each scope with an open circuit, the time from which each such name may be probed.
ProbeTimes = Mapping[Scope, Mapping[str, float]]
PROVIDER_SCOPE = Scope(compute_key("providers"), 1.0, 8.0)
EMBEDDER_SCOPE = PROVIDER_SCOPE._replace(key=compute_key("embedder"))


class Circuits:
    """Beside its circuits, a scope has one marker entry, which changes whenever one of them does."""

    def __init__(self, entries: SharedMap, names: Iterable[str]) -> None:
        self._entries, self._names = entries, tuple(names)
        self._snapshots: dict[int, _Snapshot] = {}

    def get_open_circuits(self, scope: Scope) -> Mapping[str, float]:
        """Return, for each name whose circuit is open, the time from which it may be probed."""
        return self._get_snapshot(scope)[1]

    def get_probe_times(self, *scopes: Scope) -> ProbeTimes:
        return {scope: probe_times for scope in scopes if (probe_times := self._get_snapshot(scope)[1])}

    def start_probe(self, scope: Scope, model: str, now: float) -> None:
        """Count a call through an open circuit as failed in advance, so that one request per interval is a probe."""
        count, probe_time = self._get_state(scope, model)
        if now >= probe_time:
            self._set_state(scope, model, count + 1, now + scope.compute_interval(count + 1), now)

    def record_failure(self, scope: Scope, model: str, now: float, retry_after_seconds: float = 0.0) -> None:
        """A positive `retry_after_seconds` opens the circuit at once, for at most the longest interval of `scope`."""
        count, probe_time = self._get_state(scope, model)
        if count < FAILURE_THRESHOLD:
            count = FAILURE_THRESHOLD if retry_after_seconds > 0 else count + 1
            probe_time = now + scope.min_interval_seconds
        probe_time = max(probe_time, now + min(retry_after_seconds, scope.max_interval_seconds))
        self._set_state(scope, model, count, probe_time, now)

    def record_success(self, scope: Scope, model: str, now: float, is_probe: bool) -> None:
        """Only a probe closes an open circuit, because any other call began before the failures."""
        if (count := self._get_snapshot(scope)[2].get(model)) and (is_probe or count < FAILURE_THRESHOLD):
            self._set_state(scope, model, 0, 0.0, now)

    def _get_snapshot(self, scope: Scope) -> _Snapshot:
        bucket, snapshot = self._entries.read_bucket(scope.key), self._snapshots.get(scope.key)
        if snapshot is None or snapshot[0] != bucket:
            names = () if self._entries.get_entry(scope.key) is None else self._names
            states = {name: self._get_state(scope, name) for name in names}
            probe_times = {name: time for name, (count, time) in states.items() if count >= FAILURE_THRESHOLD}
            if len(self._snapshots) >= _MAX_SNAPSHOT_COUNT:
                self._snapshots.clear()
            counts = {name: count for name, (count, _) in states.items()}
            snapshot = self._snapshots[scope.key] = bucket, probe_times, counts
        return snapshot

    def _get_state(self, scope: Scope, model: str) -> tuple[int, float]:
        entry = self._entries.get_entry(compute_key(model, scope.key))
        return (0, 0.0) if entry is None else (entry[0] & _MAX_FAILURE_COUNT, (entry[0] >> _COUNT_BITS) / 1000)

    def _set_state(self, scope: Scope, model: str, count: int, probe_time: float, now: float) -> None:
        value = int(probe_time * 1000) << _COUNT_BITS | min(count, _MAX_FAILURE_COUNT)
        self._entries.set_value(compute_key(model, scope.key), value, now)
        self._entries.set_value(scope.key, compute_key(model, value), now)
