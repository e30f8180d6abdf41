"""The gateway's Prometheus metrics: those of a routing node, and the outcomes of its own calls."""

import enum
import mmap
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric, SummaryMetricFamily
from prometheus_client.registry import Collector

from fedrouter.integrations.gateway.reloading import MAX_MODEL_NAME_COUNT
from fedrouter.integrations.text_router import TextRouter
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.serving.metrics import render_metrics
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.counters import START_COUNT, RequestCounters, check_audit_logs, create_counters
from fedrouter.router.state.shared_state import SharedState

_PREFIX = "fedrouter_gateway_"


class Outcome(enum.IntEnum):
    """How a call to an upstream ended. The value is the offset of its counter."""

    SUCCESS = 0
    FAILURE = 1  # Before the first content.
    INTERRUPTED = 2  # The stream ended with an error, or before its last event.
    CANCELLED = 3  # The caller disconnected.


class GradeOutcome(enum.IntEnum):
    """What became of an answer that was sampled for the judge. The value is the index of its counter."""

    GRADED = -4
    SKIPPED = -3
    FAILED = -2


_DURATION_OFFSET, _GRADE_COUNT_OFFSET, _QUALITY_OFFSET, _UPSTREAM_COUNTER_COUNT = range(len(Outcome), len(Outcome) + 4)
_EMBEDDER_FAILURE_INDEX = -1


class GatewayMetrics(Collector):
    """Create it before the fork. Each worker then writes its own rows of shared memory, and can sum all rows."""

    request_counters: RequestCounters

    def __init__(self, worker_count: int, is_config_current: Callable[[], bool]) -> None:
        self._node_rows, self.is_config_current = create_counters(worker_count), is_config_current
        size = 8 * worker_count * (MAX_MODEL_NAME_COUNT * _UPSTREAM_COUNTER_COUNT + len(GradeOutcome) + 1)
        self._rows = np.frombuffer(mmap.mmap(-1, size), np.int64).reshape(worker_count, -1)

    def set_models(self, model_names: Sequence[str]) -> None:
        """A name has the same index in every worker, and keeps it."""
        self._offsets = {model: index * _UPSTREAM_COUNTER_COUNT for index, model in enumerate(model_names)}

    def check_audit_logs(self) -> None:
        check_audit_logs(self._node_rows)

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

    def count_quality(self, model: str, quality: float) -> None:
        """Another gateway may have answered, with a model that this one lacks."""
        if (offset := self._offsets.get(model)) is not None:
            self._values[offset + _GRADE_COUNT_OFFSET] += 1
            self._values[offset + _QUALITY_OFFSET] += round(quality * 1e6)

    def count_embedder_failure(self) -> None:
        self._values[_EMBEDDER_FAILURE_INDEX] += 1

    def count_grade(self, outcome: GradeOutcome) -> None:
        self._values[outcome] += 1

    def render_text(self, router: TextRouter, table: RoutingTable | None) -> bytes:
        self._router = router
        return render_metrics(self._node_rows, self._state, table) + generate_latest(self)

    def collect(self) -> Iterator[Metric]:
        totals = self._rows.sum(axis=0).tolist()
        calls = CounterMetricFamily(_PREFIX + "upstream_calls", "Ended upstream calls.", labels=["model", "outcome"])
        seconds = CounterMetricFamily(_PREFIX + "upstream_seconds", "Duration of those calls.", labels=["model"])
        circuits = GaugeMetricFamily(_PREFIX + "upstream_failing", "1 while its circuit is open.", labels=["model"])
        qualities = SummaryMetricFamily(
            _PREFIX + "graded_quality", "Grades of callers and the judge.", labels=["model"]
        )
        failing_models = self._router.get_failing_models()
        for model, offset in self._offsets.items():
            seconds.add_metric([model], totals[offset + _DURATION_OFFSET] / 1e6)
            qualities.add_metric([model], totals[offset + _GRADE_COUNT_OFFSET], totals[offset + _QUALITY_OFFSET] / 1e6)
            for outcome in Outcome:
                calls.add_metric([model, outcome.name.lower()], totals[offset + outcome])
            circuits.add_metric([model], model in failing_models)
        endpoints = GaugeMetricFamily(
            _PREFIX + "endpoint_failing", "1 while its circuit is open.", labels=["endpoint", "provider"]
        )
        failing_names = self._router.get_failing_endpoints()
        for entries in self._router.endpoints_by_model.values():
            for entry in entries:
                endpoints.add_metric([entry.name, entry.provider], entry.name in failing_names)
        yield GaugeMetricFamily(_PREFIX + "config_is_current", "0 while the file is refused.", self.is_config_current())
        grades = CounterMetricFamily(_PREFIX + "judged_answers", "Answers sampled for the judge.", labels=["outcome"])
        for grade_outcome in GradeOutcome:
            grades.add_metric([grade_outcome.name.lower()], totals[grade_outcome])
        yield from (calls, seconds, circuits, endpoints, grades, qualities)
        yield GaugeMetricFamily(
            _PREFIX + "budget_cost_weight", "The lowest cost_weight that keeps the budget.",
            self._router.usage.budget_cost_weight,
        )  # fmt: skip
        yield CounterMetricFamily(
            _PREFIX + "embedder_failures", "Requests routed without an embedding.", totals[_EMBEDDER_FAILURE_INDEX]
        )
