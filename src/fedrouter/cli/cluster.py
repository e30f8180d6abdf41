"""`fedrouter cluster`: a cluster of local processes, and the nodes of a replicated store.

Each command imports its own modules, so that a local cluster with SQLite never loads psycopg.
"""

import enum
from pathlib import Path
from typing import Annotated

import typer

from fedrouter.cli.output import EmbedderOption, JsonOption, format_value, print_result
from fedrouter.formats.federation import parse_model_list

app = typer.Typer(help="Start and stop local processes, or one node of a replicated store.", no_args_is_help=True)

DirectoryOption = Annotated[Path, typer.Option(help="Holds cluster.json, the data directories and the logs.")]
NodeDirectoryOption = Annotated[Path, typer.Option(help="This machine's directory from `cluster configure`.")]


class StoreRole(enum.StrEnum):
    ETCD = "etcd"
    POSTGRES = "postgres"


@app.command("up")
def start_local_cluster(
    directory: DirectoryOption,
    models: Annotated[
        str | None,
        typer.Option(help="Comma-separated: NAME, or NAME=INPUT/OUTPUT in USD per million tokens. Required at first."),
    ] = None,
    routers: Annotated[int | None, typer.Option(min=0, help="Routing nodes.", show_default="1")] = None,
    workers: Annotated[int | None, typer.Option(min=1, help="Workers per routing node.", show_default="1")] = None,
    coordinators: Annotated[
        int | None, typer.Option(min=1, help="Coordinators.", show_default="1, or 3 with --replicated")
    ] = None,
    replicated: Annotated[
        bool, typer.Option("--replicated", help="Run each store as 3 PostgreSQL servers under Patroni.")
    ] = False,
    embedder: EmbedderOption = None,
    dimension: Annotated[int | None, typer.Option(help="Embedding dimension.", show_default="256")] = None,
    embedding_space: Annotated[str | None, typer.Option(help="The embedder's name.", show_default="default")] = None,
    router_argument: Annotated[
        list[str] | None, typer.Option(help="Passed to `router serve`: --router-argument=--exploration-rate=0.02.")
    ] = None,
    gateways: Annotated[
        int | None, typer.Option(min=0, help="Gateways. They and the routing nodes share a firm store in PostgreSQL.")
    ] = None,
    gateway_config: Annotated[Path | None, typer.Option(help="The TOML file of all gateways.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Start a cluster on free loopback ports, or restart those of its processes that are down."""
    from fedrouter.cluster.launcher import start_cluster

    cluster = start_cluster(
        directory,
        None if models is None else parse_model_list(models),
        router_count=routers,
        worker_count=workers,
        coordinator_count=coordinators,
        replicated=replicated or None,
        embedder=embedder,
        dimension=dimension,
        embedding_space=embedding_space,
        router_arguments=router_argument or None,
        gateway_count=gateways,
        gateway_config=gateway_config,
    )
    overview = {
        "processes": [
            {"name": process.name, "pid": process.pid, "port": process.ports[0], "log": process.log_path}
            for process in cluster.processes
        ],
        "admin_credentials": cluster.admin_credentials,
        "urls_and_tokens": f"{cluster.directory}/cluster.json",
        **({"store_url": cluster.store_url} if cluster.store_url else {}),
    }
    print_result(cluster, as_json, format_value(overview))


@app.command("down")
def stop_local_cluster(directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """Stop all processes of a cluster. Its data stays, and `cluster up` resumes from it."""
    from fedrouter.cluster.launcher import stop_cluster

    print_result({"stopped": stop_cluster(directory)}, as_json)


@app.command("configure")
def configure_store(
    node: Annotated[list[str], typer.Option(help="HOST or HOST:PORT of a store machine; give three.")],
    output_directory: Annotated[Path, typer.Option(help="Receives one directory for each machine.")],
    coordinator: Annotated[
        list[str] | None, typer.Option(help="A coordinator's host, to issue an HTTPS certificate for; repeatable.")
    ] = None,
    ca_path: Annotated[Path | None, typer.Option(help="Path of ca.crt on the coordinators' machines.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Generate the passwords, certificates and addresses of a replicated store with one node per machine."""
    from fedrouter.cluster.store.configuration import parse_node_addresses, write_store_configuration

    directories = write_store_configuration(output_directory, parse_node_addresses(node), coordinator or (), ca_path)
    print_result({"node_directories": directories[:-1], "coordinator_directory": directories[-1]}, as_json)


@app.command("run")
def run_store_process(
    role: StoreRole,
    node_directory: NodeDirectoryOption,
    data_directory: Annotated[Path, typer.Option(help="This role's data. It may be missing, empty or outdated.")],
    listen_host: Annotated[str | None, typer.Option(help="IP address to bind.", show_default="the node's")] = None,
    allow_missing_node: Annotated[
        bool,
        typer.Option(
            "--allow-missing-node",
            help="Recover from two nodes because the third is lost. Commits that only it still held are lost.",
        ),
    ] = False,
    metrics_port: Annotated[
        int | None, typer.Option(min=1, max=65535, help="Serve the store's health for Prometheus on this port.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run this machine's etcd member or PostgreSQL server in the foreground, until SIGTERM."""
    from fedrouter.cluster.store.service import run_service

    run_service(role.value, node_directory, data_directory, listen_host, allow_missing_node, metrics_port)
    print_result({"stopped": role.value}, as_json)


@app.command("run-single-postgres", hidden=True)
def run_single_postgres(
    data_directory: Annotated[Path, typer.Option()],
    port: Annotated[int, typer.Option()],
    password_file: Annotated[Path, typer.Option()],
    as_json: JsonOption = False,
) -> None:
    """Run the firm store of a local cluster in the foreground, until SIGTERM."""
    from fedrouter.cluster.store.single_server import run_single_server

    run_single_server(data_directory, port, password_file)
    print_result({"stopped": "postgres"}, as_json)


@app.command("status")
def show_store_status(node_directory: NodeDirectoryOption, as_json: JsonOption = False) -> None:
    """Show each node of a replicated store. Exits with 1 unless the store tolerates the loss of a node."""
    from fedrouter.cluster.store.configuration import load_node_configuration
    from fedrouter.cluster.store.status import fetch_store_status

    status = fetch_store_status(load_node_configuration(node_directory))
    print_result(status, as_json)
    raise typer.Exit(0 if status.is_healthy else 1)
