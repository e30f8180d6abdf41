"""`fedrouter coordinator`: commands that work on a coordinator's directory."""

from pathlib import Path
from typing import Annotated

import typer

from fedrouter.cli.output import AllowlistOption, EmbedderOption, JsonOption, print_result
from fedrouter.coordinator import backup, settings
from fedrouter.coordinator.embedder_choice import resolve_embedding_space
from fedrouter.formats.federation import (
    parse_model_list,
)
from fedrouter.logging_setup import configure_logging

DEFAULT_PORT = 8600

app = typer.Typer(help="Initialize, run and back up a coordinator.", no_args_is_help=True)

DirectoryOption = Annotated[Path, typer.Option("--directory", help="Holds the settings and the signing key.")]
DatabaseUrlOption = Annotated[
    str | None,
    typer.Option(envvar="FEDROUTER_DATABASE_URL", help="URL of an empty PostgreSQL database. Default: SQLite."),
]


@app.command("init")
def initialize_coordinator(
    directory: DirectoryOption,
    models: Annotated[str, typer.Option(help="Comma-separated: NAME, or NAME=INPUT/OUTPUT in USD per million tokens.")],
    url: Annotated[
        list[str] | None, typer.Option(help="URL at which members reach a coordinator. Repeat it for several.")
    ] = None,
    database_url: DatabaseUrlOption = None,
    embedder: EmbedderOption = None,
    allowlist: AllowlistOption = None,
    dimension: Annotated[int | None, typer.Option(help="Dimension of the embeddings.", show_default="256")] = None,
    embedding_space: Annotated[
        str | None, typer.Option(help="Name of the embedder, if members bring vectors.", show_default="default")
    ] = None,
    ca_certificate: Annotated[Path | None, typer.Option(help="PEM file of a private CA for members to trust.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Create a federation: its store, signing key and admin credential."""
    space = resolve_embedding_space(embedder, embedding_space, dimension, allowlist)
    credentials = settings.initialize_coordinator(
        directory,
        parse_model_list(models),
        url or [f"http://127.0.0.1:{DEFAULT_PORT}"],
        database_url=database_url,
        embedding_space=space.embedding_space,
        embedder=space.embedder,
        ca_certificate=None if ca_certificate is None else ca_certificate.read_text("ascii", "replace"),
    )
    result = {
        "admin_credentials": directory.absolute() / settings.ADMIN_FILE_NAME,
        "coordinator_urls": credentials.coordinator_urls,
        "public_key": credentials.public_key,
    }
    print_result(result, as_json)


@app.command("serve")
def serve_coordinator(
    directory: DirectoryOption,
    host: Annotated[str, typer.Option(help="Any address but loopback needs TLS.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535)] = DEFAULT_PORT,
    workers: Annotated[int, typer.Option(min=1, max=64, help="Processes; one per 100 firms or 500 nodes.")] = 1,
    table_mbit_s: Annotated[
        float, typer.Option(min=1, help="Rate of sending a new table; just below the uplink's.")
    ] = 950,
    tls_certificate: Annotated[Path | None, typer.Option(help="PEM certificate chain.")] = None,
    tls_key: Annotated[Path | None, typer.Option(help="PEM private key.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Serve the API and the console, and run rounds. Logs are JSON lines on standard error."""
    # Importing FastAPI takes 0.3 s, which the other commands avoid.
    from fedrouter.coordinator import server

    configure_logging()
    server.serve_coordinator(
        directory,
        host,
        port,
        tls_certificate,
        tls_key,
        lambda url: print_result({"url": url}, as_json),
        workers,
        table_mbit_s,
    )


@app.command("backup")
def back_up_coordinator(
    directory: DirectoryOption,
    output: Annotated[Path, typer.Option(help="New directory for the backup, which includes the signing key.")],
    as_json: JsonOption = False,
) -> None:
    """Copy the store, settings and keys while the coordinators keep running."""
    print_result(backup.back_up_coordinator(directory, output), as_json)


@app.command("restore")
def restore_coordinator(
    backup_directory: Annotated[Path, typer.Option("--backup", help="Directory that `backup` wrote.")],
    directory: DirectoryOption,
    database_url: DatabaseUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Create a coordinator directory from a backup. Serve it, then run `fedrouter admin recover`."""
    print_result(backup.restore_coordinator(backup_directory, directory, database_url), as_json)


@app.command("rotate-admin")
def rotate_admin_token(directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """Replace the admin credential. The old token stops working."""
    settings.rotate_admin_token(directory)
    print_result({"admin_credentials": directory.absolute() / settings.ADMIN_FILE_NAME}, as_json)


@app.command("rotate-key")
def rotate_signing_key(
    directory: DirectoryOption,
    ignore_old_nodes: Annotated[
        bool,
        typer.Option("--ignore-old-nodes", help="After a leak: wait for no node that has not polled since a recovery."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Replace the signing key while the coordinators run. Then copy signing.key to those with another directory."""
    version = settings.rotate_signing_key(directory, ignore_old_nodes=ignore_old_nodes)
    print_result({"signing_key": directory.absolute() / settings.KEY_FILE_NAME, "table_version": version}, as_json)
