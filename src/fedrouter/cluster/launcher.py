"""Starts and stops a cluster of local processes."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import psutil

from fedrouter.cluster.info import (
    INFO_FILE_NAME,
    ClusterError,
    ClusterInfo,
    ClusterSettings,
    ProcessInfo,
    ProcessRole,
    load_cluster_info,
)
from fedrouter.cluster.layout import (
    FEDROUTER_COMMAND,
    FIRM_PREFIX,
    STORE_ROLES,
    create_layout,
    create_node_process,
    get_coordinator_directory,
    get_store_directory,
)
from fedrouter.cluster.ports import release_ports, reserve_port
from fedrouter.cluster.processes import (
    create_start_error,
    find_group_leader,
    find_group_members,
    is_alive,
    is_paused,
    poll_until,
    spawn_process,
    stop_groups,
    wait_until_listening,
)
from fedrouter.cluster.store.configuration import STORE_NODE_COUNT, load_node_configuration, read_database_url
from fedrouter.cluster.store.programs import check_program
from fedrouter.cluster.store.service import check_installation
from fedrouter.coordinator.embedder_choice import resolve_embedding_space
from fedrouter.errors import ConflictError, InvalidInputError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.federation import (
    EmbeddingSpace,
    ModelSpec,
    parse_model_pool,
)
from fedrouter.formats.files import PathLike, create_private_directory, lock_directory

START_TIMEOUT_SECONDS = 120.0
MAX_PROCESS_COUNT = 1024
# Patroni needs etcd to stop cleanly, and the others need the database.
_STOP_ORDER: tuple[tuple[ProcessRole, ...], ...] = (
    ("router", "gateway", "coordinator"),
    ("postgres", "firm-postgres"),
    ("etcd", "firm-etcd"),
)


def start_cluster(
    directory: PathLike,
    models: Sequence[str | ModelSpec] | None = None,
    *,
    router_count: int | None = None,
    worker_count: int | None = None,
    coordinator_count: int | None = None,
    replicated: bool | None = None,
    embedder: str | None = None,
    dimension: int | None = None,
    embedding_space: str | None = None,
    router_arguments: Sequence[str] | None = None,
    gateway_count: int | None = None,
    gateway_config: PathLike | None = None,
) -> ClusterInfo:
    """Create the cluster in `directory`, or restart those of its processes that are down. Return when they listen.

    A new cluster defaults to one routing node with one worker, and to one coordinator, or three if `replicated`.
    Gateways need `gateway_config`, and bring a firm store that they share with the routing nodes.
    For an existing cluster, each argument is None or the value that the cluster was created with, except that
    `worker_count` and `router_arguments` may change while no routing node runs.
    """
    arguments = {
        "models": None if models is None else tuple(map(_format_model, parse_model_pool(models))),
        "router_count": router_count,
        "worker_count": worker_count,
        "coordinator_count": coordinator_count,
        "replicated": replicated,
        "embedder": embedder,
        "dimension": dimension,
        "embedding_space": embedding_space,
        "router_arguments": None if router_arguments is None else tuple(map(str, router_arguments)),
        "gateway_count": gateway_count,
        "gateway_config": None if gateway_config is None else str(Path(gateway_config).resolve()),
    }
    given_settings = {name: value for name, value in arguments.items() if value is not None}
    path = Path(directory).resolve()
    settings = None if (path / INFO_FILE_NAME).exists() else _create_settings(path, given_settings)
    # Concurrent launchers would otherwise start a process twice.
    with lock_directory(create_private_directory(path)):
        if settings is not None and not (path / INFO_FILE_NAME).exists():
            create_layout(path, settings).save()
        cluster = load_cluster_info(path)
        _apply_settings(cluster, path, given_settings)
        is_new = all(process.pid is None for process in cluster.processes)
        try:
            _start_missing_processes(cluster)
        except BaseException:
            if is_new:
                _stop_processes(cluster)
            raise
        return cluster


def start_process(directory: PathLike, name: str) -> ClusterInfo:
    """Start the process `name` if it is down, and return without waiting for it to listen."""
    with lock_directory(Path(directory)):
        cluster = load_cluster_info(directory)
        _spawn_missing_processes(cluster, [cluster.get_process(name)])
        return cluster


def stop_cluster(directory: PathLike) -> list[str]:
    """Stop all processes and keep their data. Return the names of those that were running."""
    load_cluster_info(directory)
    with lock_directory(Path(directory)):
        return _stop_processes(load_cluster_info(directory))


def _format_model(model: ModelSpec) -> str:
    """Return the model's entry in `coordinator init --models`."""
    attributes = "".join(f" {key}={value}" for key in ("family", "effort") if (value := getattr(model, key)))
    if model.input_price is None and model.output_price is None:
        return model.name + attributes
    cached_part = "" if model.cached_input_price is None else f"/{model.cached_input_price}"
    return f"{model.name}={model.input_price}/{model.output_price}{cached_part}{attributes}"


def _create_settings(directory: Path, given_settings: dict[str, Any]) -> ClusterSettings:
    if "models" not in given_settings:
        raise InvalidInputError(f"directory={str(directory)!r} holds no cluster, so models (--models) is required")
    space = resolve_embedding_space(
        *map(given_settings.get, ("embedder", "embedding_space", "dimension"))
    ).embedding_space
    defaults: dict[str, Any] = {
        "coordinator_count": STORE_NODE_COUNT if given_settings.get("replicated") else 1,
        "dimension": space.dimension,
        "embedding_space": space.name,
    }
    settings = ClusterSettings(**(defaults | given_settings))
    if settings.replicated:
        check_installation()
    if bool(settings.gateway_count) != bool(settings.gateway_config):
        raise InvalidInputError("give gateway_count (--gateways) and gateway_config (--gateway-config) together")
    if settings.gateway_config:
        if not Path(settings.gateway_config).is_file():
            raise InvalidInputError(f"gateway_config={settings.gateway_config!r} is not a file")
        check_program("postgres")
    for name, minimum in (("router_count", 0), ("gateway_count", 0), ("worker_count", 1), ("coordinator_count", 1)):
        if not minimum <= getattr(settings, name) <= MAX_PROCESS_COUNT:
            raise InvalidInputError(f"{name}={getattr(settings, name)}, expected {minimum} to {MAX_PROCESS_COUNT}")
    try:
        msgspec.convert({"name": settings.embedding_space, "dimension": settings.dimension}, EmbeddingSpace)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid embedding space: {error}") from error
    return settings


def _apply_settings(cluster: ClusterInfo, directory: Path, given_settings: dict[str, Any]) -> None:
    if cluster.directory != str(directory):
        raise ConflictError(f"the cluster was created in directory={cluster.directory!r} and cannot run elsewhere")
    changes = {name: value for name, value in given_settings.items() if value != getattr(cluster.settings, name)}
    for name, value in changes.items():
        difference = f"the cluster in {directory} has {name}={getattr(cluster.settings, name)!r}, not {value!r}"
        if name not in ("worker_count", "router_arguments"):
            raise ConflictError(f"{difference}; omit the option to restart it, or choose another directory")
        if any(map(find_group_leader, cluster.get_processes("router", "gateway"))):
            raise ConflictError(f"{difference}; stop the cluster to change that")
    if changes:
        cluster.settings = msgspec.structs.replace(cluster.settings, **changes)
        for process in cluster.get_processes("router", "gateway"):
            process.argv = create_node_process(
                directory, cluster.settings, cluster.store_url, process.role, process.name, process.ports[0]
            ).argv


def _spawn_missing_processes(cluster: ClusterInfo, infos: Sequence[ProcessInfo]) -> dict[str, psutil.Process]:
    """Return the leaders of the process groups by name, except paused ones, which waiting would not start."""
    leaders = {}
    for info in infos:
        if leader := find_group_leader(info):
            info.pid = leader.pid
            # An interrupted launcher may have left it starting.
            if not is_paused(leader):
                leaders[info.name] = leader
        else:
            for port in info.ports:
                reserve_port(port, Path(cluster.directory))
            # The recorded interpreter may belong to the environment of an earlier release.
            info.argv[0] = FEDROUTER_COMMAND[0]
            leaders[info.name] = spawn_process(info)
        cluster.save()
    return leaders


def _wait_for_processes(cluster: ClusterInfo, leaders: dict[str, psutil.Process]) -> None:
    for name, leader in leaders.items():
        wait_until_listening(cluster.get_process(name), leader, START_TIMEOUT_SECONDS)


def _start_missing_processes(cluster: ClusterInfo) -> None:
    # `coordinator init` writes the settings last, and can be repeated after an interruption.
    paths = Path(cluster.admin_credentials), Path(cluster.admin_credentials).with_name("settings.json")
    is_store_running = all(map(find_group_leader, cluster.get_processes("etcd", "postgres")))
    # A running store that is degraded must not keep the other processes from restarting, so it is awaited last.
    is_store_awaited_last = is_store_running and all(path.exists() for path in paths)
    firm_leaders = _spawn_missing_processes(cluster, cluster.get_processes(*STORE_ROLES[FIRM_PREFIX]))
    if cluster.settings.replicated and not is_store_awaited_last:
        start_store(cluster)
    for path in paths:
        if not path.exists():
            _initialize_coordinator(cluster, path)
    leaders = _spawn_missing_processes(cluster, cluster.get_processes("coordinator"))
    _enroll_routers(cluster, leaders)
    leaders |= _spawn_missing_processes(cluster, cluster.get_processes("router", "gateway"))
    _wait_for_processes(cluster, leaders)
    if cluster.store_url and cluster.settings.replicated:
        start_store(cluster, FIRM_PREFIX)
    else:
        _wait_for_processes(cluster, firm_leaders)
    if cluster.settings.replicated and is_store_awaited_last:
        start_store(cluster)


def start_store(cluster: ClusterInfo, prefix: str = "") -> None:
    """Start the etcd and postgres processes that are down. Return when the store tolerates the loss of a node."""
    # Imported here, because psycopg would slow down the start of every cluster.
    from fedrouter.cluster.store.status import open_status_reader

    leaders = _spawn_missing_processes(cluster, cluster.get_processes(*STORE_ROLES[prefix]))
    configuration = load_node_configuration(get_store_directory(Path(cluster.directory), prefix) / "store-0")
    with open_status_reader(configuration) as fetch_status:

        def check_health() -> bool:
            for name, leader in leaders.items():
                if not is_alive(leader):
                    raise create_start_error(cluster.get_process(name), "exited during start-up")
            return fetch_status().is_healthy

        if poll_until(check_health, START_TIMEOUT_SECONDS, interval_seconds=0.3):
            return
        infos = [
            cluster.get_process(f"{prefix}{role}-{index}") for role, index in fetch_status().list_failing_services()
        ]
    reason = f"is not part of a fully replicated store after {START_TIMEOUT_SECONDS:g} s"
    for info in cluster.get_processes(*STORE_ROLES[prefix]):
        if any(map(is_paused, find_group_members(info))):
            raise create_start_error(info, f"is paused, and {reason}")
    # The processes that only wait for the failing one write nothing.
    raise create_start_error(max(infos, key=lambda info: os.path.getmtime(info.log_path)), reason)


def _initialize_coordinator(cluster: ClusterInfo, missing_path: Path) -> None:
    directory, settings = Path(cluster.directory), cluster.settings
    if any(process.pid for process in cluster.get_processes("router", "gateway")):
        raise ClusterError(
            f"{missing_path} is missing although the cluster has run; restore "
            f"{get_coordinator_directory(directory)} from a backup, because a new signing key would be refused"
        )
    arguments = ["coordinator", "init", "--directory", str(get_coordinator_directory(directory))]
    arguments += [f"--models={','.join(settings.models)}", f"--dimension={settings.dimension}"]
    arguments += [
        f"--embedder={settings.embedder}" if settings.embedder else f"--embedding-space={settings.embedding_space}"
    ]
    arguments += [f"--url={url}" for url in cluster.coordinator_urls]
    environment = dict(os.environ)
    # The URL holds a password, and other users can read a command line.
    environment.pop("FEDROUTER_DATABASE_URL", None)
    if settings.replicated:
        environment["FEDROUTER_DATABASE_URL"] = read_database_url(get_store_directory(directory))
    result = subprocess.run([*FEDROUTER_COMMAND, *arguments], env=environment, capture_output=True, text=True)
    if result.returncode != 0:
        raise ClusterError(f"`coordinator init` failed with exit_status={result.returncode}:\n{result.stderr.strip()}")


def _enroll_routers(cluster: ClusterInfo, coordinator_leaders: dict[str, psutil.Process]) -> None:
    routers = [router for router in (*cluster.routers, *cluster.gateways) if not Path(router.credentials).exists()]
    if not routers:
        return
    # Imported here, so that a restart does not load the HTTP client.
    from fedrouter.coordinator.admin_client import AdminClient

    _wait_for_processes(cluster, coordinator_leaders)
    with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
        # Saved before the call, so that an interrupted launcher repeats it with the same tokens.
        pending_paths = [Path(f"{router.credentials}.pending") for router in routers]
        for router, path in zip(routers, pending_paths, strict=True):
            if not path.exists():
                admin.create_credentials("node", router.name).save(path)
        admin.enrol_members(dict.fromkeys(map(load_credentials, pending_paths)))
    for path in pending_paths:
        path.rename(path.with_suffix(""))


def _stop_processes(cluster: ClusterInfo) -> list[str]:
    names = [name for roles in _STOP_ORDER for name in stop_groups(cluster.get_processes(*roles))]
    release_ports((port for process in cluster.processes for port in process.ports), Path(cluster.directory))
    return names
