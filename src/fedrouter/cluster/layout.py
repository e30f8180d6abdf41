"""Chooses the ports, directories and command lines of a new local cluster."""

import secrets
import sys
from pathlib import Path

from fedrouter.cluster.info import ClusterInfo, ClusterSettings, ProcessInfo, ProcessRole, RouterInfo
from fedrouter.cluster.ports import LOOPBACK_HOST, allocate_port
from fedrouter.cluster.store.configuration import STORE_NODE_COUNT, NodeAddress, write_store_configuration
from fedrouter.formats.files import create_private_directory, write_file_atomically

# `-P` keeps the working directory off `sys.path`.
FEDROUTER_COMMAND = (sys.executable, "-P", "-m", "fedrouter")
_TOKEN_PATH = "credentials/router-token"


def get_coordinator_directory(directory: Path) -> Path:
    """All coordinators of a local cluster share this directory."""
    return directory / "coordinator"


def get_store_directory(directory: Path) -> Path:
    """Return the directory of the replicated store's configuration, which no data directory contains."""
    return directory / "store"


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


def create_store_processes(directory: Path) -> list[ProcessInfo]:
    """Write the configuration of a replicated store on loopback, and return its etcd and postgres processes."""
    addresses = [
        NodeAddress(f"store-{index}", LOOPBACK_HOST, *(allocate_port(directory) for _ in range(4)))
        for index in range(STORE_NODE_COUNT)
    ]
    write_store_configuration(get_store_directory(directory), addresses)
    processes = []
    for index, address in enumerate(addresses):
        ports_by_role: dict[ProcessRole, list[int]] = {
            "etcd": [address.etcd_client_port, address.etcd_peer_port],
            "postgres": [address.postgres_port, address.patroni_port],
        }
        for role, ports in ports_by_role.items():
            name = f"{role}-{index}"
            arguments: list[object] = ["cluster", "run", role, "--data-directory", directory / name]
            arguments += ["--node-directory", get_store_directory(directory) / address.name]
            processes.append(_describe_process(directory, name, role, directory / name, ports, arguments))
    return processes


def _get_credentials_path(directory: Path, name: str) -> Path:
    return directory / "credentials" / f"{name}.json"


def create_router_process(directory: Path, settings: ClusterSettings, name: str, port: int) -> ProcessInfo:
    arguments: list[object] = ["router", "serve", "--credentials", _get_credentials_path(directory, name)]
    arguments += ["--data-directory", directory / name, "--host", LOOPBACK_HOST, "--port", port]
    arguments += ["--workers", settings.worker_count, "--token-file", directory / _TOKEN_PATH]
    arguments += ["--name", name, *settings.router_arguments]
    return _describe_process(directory, name, "router", directory / name, [port], arguments)


def create_layout(directory: Path, settings: ClusterSettings) -> ClusterInfo:
    """Write the files that need no running process, and return the cluster with nothing started."""
    processes = create_store_processes(directory) if settings.replicated else []
    coordinator_directory = get_coordinator_directory(directory)
    coordinator_urls, routers = [], []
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
    for index in range(settings.router_count):
        name, port = f"router-{index}", allocate_port(directory)
        processes.append(create_router_process(directory, settings, name, port))
        url, credentials_path = f"http://{LOOPBACK_HOST}:{port}", _get_credentials_path(directory, name)
        routers.append(RouterInfo(name=name, url=url, token=token, credentials=str(credentials_path)))
    return ClusterInfo(
        directory=str(directory),
        coordinator_urls=coordinator_urls,
        admin_credentials=str(coordinator_directory / "admin.json"),
        routers=routers,
        processes=processes,
        settings=settings,
    )
