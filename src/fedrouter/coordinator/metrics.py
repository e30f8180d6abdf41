"""Prometheus metrics of one coordinator process. No label names a firm or a node."""

from collections.abc import Iterator
from contextlib import suppress
from typing import get_args

from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from fedrouter.coordinator.distribution import TableDistributor
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.store.federation import get_status
from fedrouter.coordinator.store.nodes import list_nodes
from fedrouter.coordinator.store.rounds import find_round, list_rounds
from fedrouter.coordinator.store.tables import read_table_data
from fedrouter.coordinator.store.transactions import Transaction, procedure
from fedrouter.errors import FedRouterError, InvalidTableError, SignatureError
from fedrouter.formats.admin_messages import NodeStatus, Page, Request, RoundState
from fedrouter.formats.table import TableHeader

PREFIX = "fedrouter_coordinator"
# `/metrics` needs no token, so scrapes share one store read per interval.
MIN_READ_INTERVAL_MS = 1000
_DURATION_BUCKETS = (0.005, 0.02, 0.1, 0.5, 2, 10, 60)


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"{PREFIX}_{name}", description, float(value))


def _create_state_gauge(name: str, description: str, values: dict[str, int]) -> Metric:
    family = GaugeMetricFamily(f"{PREFIX}_{name}", description, labels=["state"])
    for state, value in values.items():
        family.add_metric([state], float(value))
    return family


def _create_model_gauges(header: TableHeader) -> list[Metric]:
    provisional = GaugeMetricFamily(f"{PREFIX}_model_provisional", "1 if a model rests on few firms.", labels=["model"])
    changed = GaugeMetricFamily(
        f"{PREFIX}_model_change_version", "The table that reported a model's latest change.", labels=["model", "metric"]
    )
    for model in header.models:
        provisional.add_metric([model.name], float(model.name in header.provisional_models))
    changes = sorted(header.list_pool_changes(), key=lambda change: change.detected_version)
    for labels, version in {(change.model, change.metric): change.detected_version for change in changes}.items():
        changed.add_metric(labels, float(version))
    return [provisional, changed]


@procedure("read")
def _read_federation_metrics(transaction: Transaction) -> list[Metric]:
    status, now_ms = get_status(transaction, Request()), transaction.now_ms
    node_states = [node.state for node in list_nodes(transaction, Request())]
    node_counts = {state: node_states.count(state) for state in get_args(NodeStatus)}
    metrics = [
        _create_gauge("restore_alarm", "1 while a restored store awaits recovery.", status.restore_alarm is not None),
        _create_gauge("firms", "Active firms.", status.firm_count),
        _create_gauge("models", "Models in the pool.", len(status.models)),
        _create_state_gauge("nodes", "Routing nodes that polled in the last 7 days.", node_counts),
    ]
    if (table := status.latest_table) is not None:
        # A change of the pool publishes a table without new estimates.
        row = find_round(transaction, table.round_id)
        built_ms = (row and row.finished_ms) or table.published_ms
        metrics += [
            _create_gauge("table_version", "Version of the latest table.", table.version),
            _create_gauge("table_age_seconds", "Age of the latest table.", (now_ms - table.published_ms) / 1000),
            _create_gauge("table_round_age_seconds", "Age of its estimates.", (now_ms - built_ms) / 1000),
        ]
        with suppress(InvalidTableError, SignatureError):  # A damaged table must not silence the other alerts.
            metrics += _create_model_gauges(read_table_data(transaction, table.version).header)
    if (latest := status.latest_round) is not None:
        states = {state: int(state == latest.state) for state in get_args(RoundState)}
        finished = [entry for entry in list_rounds(transaction, Page(2)) if entry.is_finished]
        is_refused = bool(finished) and finished[0].state == "refused"
        metrics += [
            _create_state_gauge("round_state", "1 for the state of the latest round.", states),
            _create_gauge("round_coverage_ratio", "Coverage by weight of the latest round.", latest.coverage),
            _create_gauge("round_uploads", "Uploads in the latest round.", latest.upload_count),
            _create_gauge("round_deadline_timestamp_seconds", "Its deadline.", latest.deadline_ms / 1000),
            _create_gauge("last_round_refused", "1 if the latest finished round was refused.", is_refused),
        ]
    return metrics


class CoordinatorMetrics:
    def __init__(self, follower: StoreFollower, distributor: TableDistributor, worker_index: int | None) -> None:
        self._worker_labels = {} if worker_index is None else {"worker": str(worker_index)}
        self._follower = follower
        self._distributor = distributor
        self._federation_metrics: list[Metric] = []
        self._read_time_ms = 0
        self._registry = registry = CollectorRegistry()
        self._requests = Counter(f"{PREFIX}_requests", "HTTP requests.", ["route", "code"], registry=registry)
        self._durations = Histogram(
            f"{PREFIX}_request_seconds", "HTTP request time.", ["route"], registry=registry, buckets=_DURATION_BUCKETS
        )
        ProcessCollector(registry=registry)

    def record_request(self, route: str, code: str, duration_seconds: float) -> None:
        self._requests.labels(route, code).inc()
        self._durations.labels(route).observe(duration_seconds)

    def collect(self) -> Iterator[Metric]:
        for metric in self._collect_process_metrics():
            for sample in metric.samples:
                sample.labels.update(self._worker_labels)
            yield metric
        yield from self._federation_metrics

    def _collect_process_metrics(self) -> Iterator[Metric]:
        yield from self._registry.collect()
        yield _create_gauge("store_up", "1 if the store answered within the last second.", self._follower.is_current)
        yield _create_gauge("waiting_polls", "Long polls in progress.", self._distributor.waiting_poll_count)
        yield CounterMetricFamily(f"{PREFIX}_snapshot_reads", "Shared store reads.", self._follower.read_count)
        yield CounterMetricFamily(
            f"{PREFIX}_store_failures",
            "Transactions that failed while the store was readable.",
            self._follower.failed_transaction_count,
        )

    async def render_text(self) -> bytes:
        now_ms = self._follower.store.clock()
        if abs(now_ms - self._read_time_ms) >= MIN_READ_INTERVAL_MS:
            self._read_time_ms = now_ms
            try:
                self._federation_metrics = await self._follower.run_procedure(_read_federation_metrics)
            except FedRouterError:  # The alerts take the minimum or maximum over coordinators, stale values included.
                self._federation_metrics = []
        return generate_latest(self)
