"""Chooses the ports, directories and command lines of a new local cluster."""

import secrets
import sys
from pathlib import Path
from urllib.parse import quote

from fedrouter.cluster.info import ClusterInfo, ClusterSettings, ProcessInfo, ProcessRole, RouterInfo
from fedrouter.cluster.ports import LOOPBACK_HOST, allocate_port
from fedrouter.cluster.store.configuration import (
    APPLICATION_NAME,
    STORE_NODE_COUNT,
    NodeAddress,
    read_database_url,
    write_store_configuration,
)
from fedrouter.formats.files import create_private_directory, write_file_atomically

# `-P` keeps the working directory off `sys.path`.
FEDROUTER_COMMAND = (sys.executable, "-P", "-m", "fedrouter")
# Starts the names of the firm store's roles, processes and directory.
FIRM_PREFIX = "firm-"
STORE_ROLES: dict[str, tuple[ProcessRole, ProcessRole]] = {
    "": ("etcd", "postgres"),
    FIRM_PREFIX: ("firm-etcd", "firm-postgres"),
}
_TOKEN_PATH = "credentials/router-token"


def get_coordinator_directory(directory: Path) -> Path:
    """All coordinators of a local cluster share this directory."""
    return directory / "coordinator"


def get_store_directory(directory: Path, prefix: str = "") -> Path:
    """Return the directory of the replicated store's configuration, which no data directory contains."""
    return directory / f"{prefix}store"


def _describe_process(
    directory: Path, name: str, role: ProcessRole, data_directory: Path, ports: list[int], arguments: list[object]
) -> ProcessInfo:
    return ProcessInfo(
        name=name,
        role=role,
        argv=[*FEDROUTER_COMMAND, *map(str, arguments)],
        data_directory=str(data_directory),
        ports=ports,
        log_path=str(directory / "logs" / f"{name}.log"),
    )


def create_store_processes(directory: Path, prefix: str = "") -> list[ProcessInfo]:
    """Write the configuration of a replicated store on loopback, and return its etcd and postgres processes."""
    addresses = [
        NodeAddress(f"store-{index}", LOOPBACK_HOST, *(allocate_port(directory) for _ in range(4)))
        for index in range(STORE_NODE_COUNT)
    ]
    write_store_configuration(get_store_directory(directory, prefix), addresses)
    processes, (etcd_role, postgres_role) = [], STORE_ROLES[prefix]
    for index, address in enumerate(addresses):
        ports_by_role: dict[ProcessRole, list[int]] = {
            etcd_role: [address.etcd_client_port, address.etcd_peer_port],
            postgres_role: [address.postgres_port, address.patroni_port],
        }
        for role, ports in ports_by_role.items():
            name = f"{role}-{index}"
            arguments: list[object] = ["cluster", "run", role.removeprefix(prefix)]
            arguments += ["--data-directory", directory / name]
            arguments += ["--node-directory", get_store_directory(directory, prefix) / address.name]
            processes.append(_describe_process(directory, name, role, directory / name, ports, arguments))
    return processes


def _get_credentials_path(directory: Path, name: str) -> Path:
    return directory / "credentials" / f"{name}.json"


def _create_firm_store(directory: Path, is_replicated: bool) -> tuple[list[ProcessInfo], str]:
    """Return its processes and its URL, which holds no password, because other users can read a command line."""
    store_directory = get_store_directory(directory, FIRM_PREFIX)
    if is_replicated:
        processes = create_store_processes(directory, FIRM_PREFIX)
        password, _, location = read_database_url(store_directory).partition(f"{APPLICATION_NAME}:")[2].partition("@")
    else:
        name, port, password = "firm-postgres-0", allocate_port(directory), secrets.token_hex(24)
        write_file_atomically(create_private_directory(store_directory) / "password", password.encode())
        arguments: list[object] = ["cluster", "run-single-postgres", "--data-directory", directory / name]
        arguments += ["--port", port, "--password-file", store_directory / "password"]
        processes = [_describe_process(directory, name, "firm-postgres", directory / name, [port], arguments)]
        location = f"{LOOPBACK_HOST}:{port}/postgres?sslmode=disable"
    write_file_atomically(store_directory / "pgpass", f"*:*:*:{APPLICATION_NAME}:{password}\n".encode())
    return processes, f"postgresql://{APPLICATION_NAME}@{location}&passfile={quote(str(store_directory / 'pgpass'))}"


def create_node_process(
    directory: Path, settings: ClusterSettings, store_url: str | None, role: ProcessRole, name: str, port: int
) -> ProcessInfo:
    """`role` is `router` or `gateway`."""
    arguments: list[object] = [role, "serve", "--credentials", _get_credentials_path(directory, name)]
    arguments += ["--data-directory", directory / name, "--host", LOOPBACK_HOST, "--port", port]
    arguments += ["--workers", settings.worker_count, "--token-file", directory / _TOKEN_PATH, "--name", name]
    arguments += ["--store-url", store_url] if store_url else []
    arguments += settings.router_arguments if role == "router" else ["--config", settings.gateway_config]
    return _describe_process(directory, name, role, directory / name, [port], arguments)


def create_layout(directory: Path, settings: ClusterSettings) -> ClusterInfo:
    """Write the files that need no running process, and return the cluster with nothing started."""
    processes = create_store_processes(directory) if settings.replicated else []
    coordinator_directory = get_coordinator_directory(directory)
    coordinator_urls = []
    arguments: list[object]
    for index in range(settings.coordinator_count):
        port = allocate_port(directory)
        arguments = ["coordinator", "serve", "--directory", coordinator_directory]
        arguments += ["--host", LOOPBACK_HOST, "--port", port]
        name = f"coordinator-{index}"
        processes.append(_describe_process(directory, name, "coordinator", coordinator_directory, [port], arguments))
        coordinator_urls.append(f"http://{LOOPBACK_HOST}:{port}")

    # One token for all routing nodes, because a client that fails over between them sends the same one.
    token = secrets.token_urlsafe(32)
    create_private_directory(directory / "credentials")
    write_file_atomically(directory / _TOKEN_PATH, token.encode())
    store_url = None
    if settings.gateway_count:
        store_processes, store_url = _create_firm_store(directory, settings.replicated)
        processes += store_processes

    def add_node(role: ProcessRole, index: int) -> RouterInfo:
        name, port = f"{role}-{index}", allocate_port(directory)
        processes.append(create_node_process(directory, settings, store_url, role, name, port))
        url, credentials_path = f"http://{LOOPBACK_HOST}:{port}", _get_credentials_path(directory, name)
        return RouterInfo(name=name, url=url, token=token, credentials=str(credentials_path))

    return ClusterInfo(
        directory=str(directory),
        coordinator_urls=coordinator_urls,
        admin_credentials=str(coordinator_directory / "admin.json"),
        routers=[add_node("router", index) for index in range(settings.router_count)],
        gateways=[add_node("gateway", index) for index in range(settings.gateway_count)],
        store_url=store_url,
        processes=processes,
        settings=settings,
    )
