"""Serves `cluster status` as Prometheus metrics."""

import shutil
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from prometheus_client import CollectorRegistry, start_http_server
from prometheus_client.core import GaugeMetricFamily, Metric

from fedrouter.cluster.info import ClusterError
from fedrouter.cluster.store.configuration import NodeConfiguration
from fedrouter.cluster.store.status import NodeStatus, StoreStatus, fetch_store_status

PREFIX = "fedrouter_store"
# `/metrics` needs no token, so scrapes share one status per interval.
_MAX_STATUS_AGE_SECONDS = 1.0
_NODE_GAUGES: dict[str, tuple[str, Callable[[NodeStatus], bool]]] = {
    "node_up": ("1 if the node's PostgreSQL server answers.", lambda node: node.role != "down"),
    "node_primary": ("1 if it is a primary.", lambda node: node.role == "primary"),
    "node_has_vote": ("1 if it has caught up since it started.", lambda node: node.has_vote),
    "node_etcd_quorum": ("1 if the node's etcd member is in a quorum.", lambda node: node.etcd_has_quorum),
}


class StoreCollector:
    def __init__(self, configuration: NodeConfiguration, data_directory: Path) -> None:
        self._configuration = configuration
        self._data_directory = data_directory
        self._lock = threading.Lock()
        self._status: StoreStatus | None = None
        self._status_time = 0.0

    def collect(self) -> Iterator[Metric]:
        with self._lock:
            if self._status is None or time.monotonic() - self._status_time > _MAX_STATUS_AGE_SECONDS:
                self._status = fetch_store_status(self._configuration)
                self._status_time = time.monotonic()
            status = self._status
        yield GaugeMetricFamily(f"{PREFIX}_healthy", "1 if the store tolerates the loss of a node.", status.is_healthy)
        free_byte_count = shutil.disk_usage(self._data_directory).free
        yield GaugeMetricFamily(f"{PREFIX}_disk_free_bytes", "Free space of this node's disk.", free_byte_count)
        for name, (description, get_value) in _NODE_GAUGES.items():
            family = GaugeMetricFamily(f"{PREFIX}_{name}", description, labels=["node"])
            for node in status.nodes:
                family.add_metric([node.name], get_value(node))
            yield family


def start_metrics_server(configuration: NodeConfiguration, data_directory: Path, host: str, port: int) -> None:
    """Serve from a daemon thread."""
    registry = CollectorRegistry()
    registry.register(StoreCollector(configuration, data_directory))
    try:
        start_http_server(port, host, registry)
    except OSError as error:
        raise ClusterError(f"cannot listen on metrics_port={port}: {error}") from error
