"""Renders the node's counters in the Prometheus text format."""

from collections.abc import Iterator
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.state import counters
from fedrouter.router.state.shared_state import (
    AUDIT_START_MS,
    LAST_CONTACT_MS,
    STORE_UPLOAD_MS,
    SYNC_FAILURE_COUNT,
    SharedState,
)
from fedrouter.router.state.sync_state import SyncState, get_sync_state

CONTENT_TYPE = b"text/plain; version=0.0.4; charset=utf-8"
_PREFIX = "fedrouter_router_"
_COUNTERS = {
    counters.DECISION_COUNT: ("decisions", "Decisions served, each row of a batch included."),
    counters.UNFAMILIAR_COUNT: ("unfamiliar_decisions", "Decisions for queries far from every region."),
    counters.EXPLORATION_COUNT: ("exploration_decisions", "Decisions that explored another model than the best."),
    counters.AUDIT_FAILURE_COUNT: ("audit_failures", "Decisions that could not be recorded: dropped or refused."),
    counters.FEEDBACK_COUNT: ("feedback", "Feedback requests acknowledged, repeats included."),
    counters.SHED_COUNT: ("shed_requests", "Requests refused because of overload."),
    counters.START_COUNT: ("worker_starts", "Worker processes started, replacements included."),
}


class _NodeCollector(Collector):
    def __init__(self, rows: Array, state: SharedState, table: RoutingTable | None) -> None:
        self._rows, self._get_word, self._table = rows, state.get_word, table
        self._sync_state = get_sync_state(state)

    def collect(self) -> Iterator[Metric]:
        totals, table = self._rows.sum(axis=0), self._table
        is_ready = table is not None and not counters.is_refusing_decisions(self._rows)
        for index, (name, description) in _COUNTERS.items():
            yield CounterMetricFamily(_PREFIX + name, description, int(totals[index]))
        yield CounterMetricFamily(
            _PREFIX + "sync_failures",
            "Polls that failed, and tables refused.",
            self._get_word(SYNC_FAILURE_COUNT),
        )
        for name, description, value in (
            ("ready", "1 if the node has a table that it may serve, and can record decisions.", is_ready),
            ("table_version", "The version served: its publication time in Unix ms.", table.version if table else 0),
            (
                "last_sync_timestamp_seconds",
                "Latest answer of a coordinator.",
                self._get_word(LAST_CONTACT_MS) / 1000,
            ),
            ("audit_start_timestamp_seconds", "The oldest audit record.", self._get_word(AUDIT_START_MS) / 1000),
            (
                "store_sync_timestamp_seconds",
                "Latest upload to a shared store.",
                self._get_word(STORE_UPLOAD_MS) / 1000,
            ),
            ("blended", "1 if the firm's blend corrects the table.", bool(table and table.blend_digest)),
            ("workers", "Configured worker processes.", len(self._rows)),
        ):
            yield GaugeMetricFamily(_PREFIX + name, description, float(value))
        states = GaugeMetricFamily(
            _PREFIX + "sync_state", "1 for how the node follows the coordinator.", labels=["state"]
        )
        for state in get_args(SyncState):
            states.add_metric([state], state == self._sync_state)
        yield states
        errors = CounterMetricFamily(_PREFIX + "errors", "Error replies by HTTP status.", labels=["status"])
        for index, status in enumerate(counters.ERROR_STATUSES):
            errors.add_metric([str(status)], int(totals[counters.FIRST_ERROR_COUNT + index]))
        yield errors
        models = CounterMetricFamily(_PREFIX + "model_decisions", "Decisions by chosen model.", labels=["model"])
        for model in table.models if table else ():
            models.add_metric([model], counters.get_model_count(self._rows, model))
        yield models
        counts = totals[counters.FIRST_DURATION_BUCKET :][: counters.DURATION_BUCKET_COUNT].cumsum().tolist()
        bounds = [str(2 ** (index + 4) / 1e6) for index in range(len(counts) - 1)]
        yield HistogramMetricFamily(
            _PREFIX + "request_duration_seconds",
            "Time from reading a routing request to writing its reply.",
            buckets=list(zip([*bounds, "+Inf"], counts, strict=True)),
            sum_value=totals[counters.DURATION_SUM_US] / 1e6,
        )


def render_metrics(rows: Array, state: SharedState, table: RoutingTable | None) -> bytes:
    return generate_latest(_NodeCollector(rows, state, table))
