"""The gateway's Prometheus metrics: those of a routing node, and the outcomes of its own calls."""

import enum
import mmap
from collections.abc import Iterator, Sequence

import numpy as np
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.serving.metrics import render_metrics
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.counters import START_COUNT, RequestCounters, create_counters
from fedrouter.router.state.shared_state import SharedState

_PREFIX = "fedrouter_gateway_"


class Outcome(enum.IntEnum):
    """How a call to an upstream ended. The value is the offset of its counter."""

    SUCCESS = 0
    FAILURE = 1  # Before the first byte.
    INTERRUPTED = 2  # The stream ended without [DONE].
    CANCELLED = 3  # The caller disconnected.


_DURATION_OFFSET = len(Outcome)
_UPSTREAM_COUNTER_COUNT = _DURATION_OFFSET + 1
_EMBEDDER_FAILURE_INDEX = -1


class GatewayMetrics(Collector):
    """Create it before the fork. Each worker then writes its own rows of shared memory, and can sum all rows."""

    request_counters: RequestCounters

    def __init__(self, worker_count: int, models: Sequence[str]) -> None:
        self._offsets = {model: index * _UPSTREAM_COUNTER_COUNT for index, model in enumerate(models)}
        self._node_rows = create_counters(worker_count)
        size = 8 * worker_count * (len(models) * _UPSTREAM_COUNTER_COUNT + 1)
        self._rows = np.frombuffer(mmap.mmap(-1, size), np.int64).reshape(worker_count, -1)

    def start_worker(self, index: int, settings: NodeSettings) -> Array:
        """Return the row that this worker's `Router` counts in."""
        node_row: Array = self._node_rows[index]
        node_row[START_COUNT] += 1
        self.request_counters, self._values = RequestCounters(node_row), self._rows[index].data
        self._state = SharedState(settings)
        return node_row

    def count_upstream_call(self, model: str, outcome: Outcome, duration_seconds: float) -> None:
        offset = self._offsets[model]
        self._values[offset + outcome] += 1
        self._values[offset + _DURATION_OFFSET] += int(duration_seconds * 1e6)

    def count_embedder_failure(self) -> None:
        self._values[_EMBEDDER_FAILURE_INDEX] += 1

    def render_text(self, table: RoutingTable | None) -> bytes:
        return render_metrics(self._node_rows, self._state, table) + generate_latest(self)

    def collect(self) -> Iterator[Metric]:
        totals = self._rows.sum(axis=0).tolist()
        calls = CounterMetricFamily(_PREFIX + "upstream_calls", "Ended upstream calls.", labels=["model", "outcome"])
        seconds = CounterMetricFamily(_PREFIX + "upstream_seconds", "Duration of those calls.", labels=["model"])
        for model, offset in self._offsets.items():
            seconds.add_metric([model], totals[offset + _DURATION_OFFSET] / 1e6)
            for outcome in Outcome:
                calls.add_metric([model, outcome.name.lower()], totals[offset + outcome])
        yield from (calls, seconds)
        yield CounterMetricFamily(
            _PREFIX + "embedder_failures", "Requests that failed at the embedder.", totals[_EMBEDDER_FAILURE_INDEX]
        )
