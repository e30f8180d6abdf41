"""The content of `cluster.json`."""

from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import FedRouterError, InvalidInputError, NotFoundError
from fedrouter.formats.files import PathLike, write_file_atomically

INFO_FILE_NAME = "cluster.json"

ProcessRole = Literal["etcd", "postgres", "coordinator", "router", "gateway", "firm-etcd", "firm-postgres"]


class ClusterError(FedRouterError):
    """A process of the cluster cannot be started or stopped."""

    code = "cluster_error"


class ClusterSettings(msgspec.Struct, frozen=True, kw_only=True):
    """What a cluster was created with. `models` is the initial pool; the coordinator holds the current one."""

    models: tuple[str, ...]
    router_count: int = 1
    worker_count: int = 1
    coordinator_count: int = 1
    replicated: bool = False
    dimension: int
    embedding_space: str
    embedder: str | None = None
    router_arguments: tuple[str, ...] = ()
    gateway_count: int = 0
    gateway_config: str | None = None


class RouterInfo(msgspec.Struct, frozen=True, kw_only=True):
    """`credentials` is the path of the node's credentials file."""

    name: str
    url: str
    token: str
    credentials: str


class ProcessInfo(msgspec.Struct, kw_only=True):
    """`pid` leads a process group, and is None before the first start. The service answers on `ports[0]`."""

    name: str
    role: ProcessRole
    pid: int | None = None
    argv: list[str]
    data_directory: str
    ports: list[int]
    log_path: str


class ClusterInfo(msgspec.Struct, kw_only=True):
    """`store_url` is that of the firm store, which all routers and gateways use. Only gateways bring one."""

    format_version: Literal[1] = 1
    directory: str
    coordinator_urls: list[str]
    admin_credentials: str
    routers: list[RouterInfo]
    gateways: list[RouterInfo] = []
    store_url: str | None = None
    processes: list[ProcessInfo]
    settings: ClusterSettings

    def get_process(self, name: str) -> ProcessInfo:
        for process in self.processes:
            if process.name == name:
                return process
        raise NotFoundError(f"the cluster has no process with name={name!r}")

    def get_processes(self, *roles: ProcessRole) -> list[ProcessInfo]:
        return [process for process in self.processes if process.role in roles]

    def save(self) -> None:
        content = msgspec.json.format(msgspec.json.encode(self)) + b"\n"
        write_file_atomically(Path(self.directory, INFO_FILE_NAME), content)


def load_cluster_info(directory: PathLike) -> ClusterInfo:
    path = Path(directory, INFO_FILE_NAME)
    try:
        return msgspec.json.decode(path.read_bytes(), type=ClusterInfo)
    except FileNotFoundError as error:
        raise NotFoundError(f"directory={str(directory)!r} holds no cluster: {INFO_FILE_NAME} is missing") from error
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"cannot read {str(path)!r}: {error}") from error
