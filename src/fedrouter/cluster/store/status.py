"""The health of a replicated store, as seen from one of its machines."""

from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from typing import Literal

import msgspec

from fedrouter.cluster.store.configuration import NodeConfiguration
from fedrouter.cluster.store.election import ServerState
from fedrouter.cluster.store.etcd_client import EtcdClient, create_http_client
from fedrouter.cluster.store.server_monitor import ServerPoller


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    """`has_vote`: the server has caught up since it started, so it may take part in a failover.

    `is_connected`: the node reaches both other servers and, as a standby, receives WAL.
    """

    name: str
    host: str
    etcd_has_quorum: bool
    role: Literal["primary", "standby", "down"]
    has_vote: bool
    is_disk_full: bool = False
    is_connected: bool
    timeline: int | None
    lsn: int | None


class StoreStatus(msgspec.Struct, frozen=True, kw_only=True):
    """`is_healthy`: one primary accepts commits, and losing any one node needs no operator."""

    is_healthy: bool
    nodes: list[NodeStatus]

    @property
    def primary_indexes(self) -> list[int]:
        return [index for index, node in enumerate(self.nodes) if node.role == "primary"]

    def list_failing_services(self) -> list[tuple[str, int]]:
        """Return the role and the node index of each service that fails the most basic of the failed checks."""
        if services := [("etcd", index) for index, node in enumerate(self.nodes) if not node.etcd_has_quorum]:
            return services
        checks = [(node.role != "down", not node.is_disk_full, node.has_vote, node.is_connected) for node in self.nodes]
        return [("postgres", index) for index, results in enumerate(checks) if results == min(checks)]


def fetch_store_status(configuration: NodeConfiguration) -> StoreStatus:
    with open_status_reader(configuration) as fetch_status:
        return fetch_status()


@contextmanager
def open_status_reader(configuration: NodeConfiguration) -> Iterator[Callable[[], StoreStatus]]:
    """Yield a function for polling the status. It keeps its connections, whose handshakes are most of the cost.

    A server that was down is reported as down for up to two more calls.
    """
    with (
        closing(ServerPoller(configuration, configuration.nodes)) as poller,
        create_http_client(configuration) as http_client,
        ThreadPoolExecutor(len(configuration.nodes)) as executor,
    ):
        etcd_clients = [EtcdClient(http_client, [address]) for address in configuration.nodes]

        def fetch_status() -> StoreStatus:
            quorums = executor.map(EtcdClient.has_quorum, etcd_clients)
            return _create_status(configuration, poller.fetch_states(), list(quorums))

        yield fetch_status


def _create_status(
    configuration: NodeConfiguration, servers: Mapping[str, ServerState], quorums: list[bool]
) -> StoreStatus:
    nodes = []
    for address, has_quorum in zip(configuration.nodes, quorums, strict=True):
        server = servers.get(address.name)
        nodes.append(
            NodeStatus(
                name=address.name,
                host=address.host,
                etcd_has_quorum=has_quorum,
                role="down" if server is None else "primary" if server.is_primary else "standby",
                has_vote=server is not None and server.has_vote,
                is_disk_full=server is not None and server.is_disk_full,
                is_connected=server is not None
                and not server.has_unreachable_peer
                and (server.is_primary or server.is_streaming),
                timeline=server.position.timeline if server else None,
                lsn=server.position.lsn if server else None,
            )
        )
    is_healthy = (
        all(node.etcd_has_quorum and node.has_vote and node.is_connected and not node.is_disk_full for node in nodes)
        and [node.role for node in nodes].count("primary") == 1
        and len({node.timeline for node in nodes}) == 1
    )
    return StoreStatus(is_healthy=is_healthy, nodes=nodes)
