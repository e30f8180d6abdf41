"""A federation of raw uploaders on a local cluster, for scenario tests."""

import contextlib
import socket
from urllib.parse import urlsplit

import msgspec
import numpy as np

from fedrouter import RouterClient
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.messages import PROTOCOL_HEADER_NAME, PROTOCOL_VERSION
from fedrouter.formats.proofs import Receipt
from fedrouter.http.transport import CoordinatorConnection
from tests.faults.node_requests import get_served_version
from tests.faults.processes import ProcessControl
from tests.support.cluster import wait_until
from tests.support.samples import create_summary

DIMENSION = 16
# What the default summary summarizes, so that a firm of this weight or less gets its full credit.
FULL_WEIGHT = 800


def connect_to(url):
    return socket.create_connection((urlsplit(url).hostname, urlsplit(url).port), timeout=60)


def encode_request_head(method, path, token, body_size):
    authorization = f"Authorization: Bearer {token}\r\n" if token else ""
    headers = f"Host: test\r\n{PROTOCOL_HEADER_NAME}: {PROTOCOL_VERSION}\r\n{authorization}Content-Length: {body_size}"
    return f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode()


def read_until_closed(connection):
    chunks = []
    with contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(1 << 16):
            chunks.append(chunk)
    return b"".join(chunks)


class Federation:
    def __init__(self, cluster, sample_weights=(FULL_WEIGHT,) * 3):
        self.cluster, self.control = cluster, ProcessControl(cluster.directory)
        self.admin = AdminClient(load_credentials(cluster.admin_credentials))
        self.routers = msgspec.to_builtins(cluster.routers)
        weights = {f"firm-{index}": weight for index, weight in enumerate(sample_weights)}
        self.firms = list(self.admin.add_firms(weights).values())

    def encode_summary(self, firm, report, seed=0, **options):
        options |= {"dimension": self.cluster.settings.dimension, "seed": [seed, self.firms.index(firm)]}
        summary = create_summary(firm.name, report.models, round_id=report.round_id, **options)
        # The last model is the best and the most expensive, so the choice depends on `cost_weight`.
        summary.quality_sums[:, -1] = 0.95 * summary.counts[:, -1]
        return summary.to_bytes()

    def send_upload(self, firm, report, content=None, retry_seconds=60):
        path, content = f"/v1/rounds/{report.round_id}/upload", content or self.encode_summary(firm, report)
        with CoordinatorConnection(firm, retry_seconds) as connection:
            return connection.fetch_json("PUT", path, Receipt, content)

    def stall_upload(self, firm, report):
        """Send half of an upload. Return the open connection and the other half."""
        content, connection = self.encode_summary(firm, report), connect_to(self.cluster.coordinator_urls[0])
        head = encode_request_head("PUT", f"/v1/rounds/{report.round_id}/upload", firm.token, len(content))
        connection.sendall(head + content[: len(content) // 2])
        return connection, content[len(content) // 2 :]

    def publish_round(self, seed=0):
        """Return the version of a new table, once every routing node serves it."""
        report = self.admin.open_round()
        for firm in self.firms:
            self.send_upload(firm, report, self.encode_summary(firm, report, seed))
        return self.wait_until_served(self.admin.close_round(report.round_id).table_version)

    def get_served_version(self, router_index=0):
        return get_served_version(self.routers[router_index], np.ones((1, self.cluster.settings.dimension)))

    def wait_until_served(self, version):
        wait_until(lambda: all(self.get_served_version(index) == version for index in range(len(self.routers))))
        return version

    def route_query(self):
        """Return the first node's decision for the best model, once the node answers."""
        wait_until(self.get_served_version, interval_seconds=0.005)
        with RouterClient([self.routers[0]["url"]], token=self.routers[0]["token"]) as client:
            return client.route(np.ones(self.cluster.settings.dimension), cost_weight=0)
