"""`fedrouter router`: run a routing node, and block models on it."""

import gc
import os
from pathlib import Path
from typing import Annotated

import typer

from fedrouter.cli.output import CredentialsOption, JsonOption, StoreUrlOption, print_result, print_start
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.logging_setup import configure_logging
from fedrouter.router.serving.optional_imports import skip_import
from fedrouter.router.settings import (
    DEFAULT_AUDIT_RETENTION_DAYS,
    DEFAULT_EXPLORATION_RATE,
    DEFAULT_MAX_EXPLORATION_RATE,
    AuditFailurePolicy,
    NodeSettings,
    get_default_name,
)

app = typer.Typer(no_args_is_help=True)

HostOption = Annotated[str, typer.Option(help="Any address but loopback needs TLS.")]
PortOption = Annotated[int, typer.Option(min=0, max=65535, help="0 picks a free port.")]
TokenFileOption = Annotated[
    Path | None, typer.Option(help="The callers' bearer token. By default DATA_DIRECTORY/token is generated.")
]
TlsCertificateOption = Annotated[Path | None, typer.Option(help="PEM certificate chain.")]
ModelsArgument = Annotated[list[str], typer.Argument(metavar="MODEL...")]
DataDirectoryOption = Annotated[
    Path | None, typer.Option(exists=True, file_okay=False, help="The node's data directory. Optional with a store.")
]
TlsKeyOption = Annotated[Path | None, typer.Option(help="PEM private key.")]


@app.callback()
def describe_group() -> None:
    """Run a routing node, and block models on it."""


@app.command("serve")
def serve_router(
    credentials: CredentialsOption,
    data_directory: Annotated[Path, typer.Option(help="Holds tables, the version floor and the audit log.")],
    store_url: StoreUrlOption = None,
    host: HostOption = "127.0.0.1",
    port: PortOption = 8700,
    workers: Annotated[int, typer.Option(min=1, max=256, help="HTTP processes; at most one per core.")] = 1,
    token_file: TokenFileOption = None,
    name: Annotated[str | None, typer.Option(help="Shown to the operator. By default the host name.")] = None,
    floor_directory: Annotated[
        Path | None, typer.Option(help="Holds the second version floor; never restore it. By default in memory.")
    ] = None,
    allowed_models: Annotated[str | None, typer.Option(help="Comma-separated; no other model is chosen.")] = None,
    exploration_rate: Annotated[
        float | None,
        typer.Option(
            help="Largest share of queries that try another model. "
            f"By default {DEFAULT_EXPLORATION_RATE} while the node receives feedback."
        ),
    ] = None,
    max_exploration_rate: Annotated[
        float, typer.Option(help="Refuse a larger --exploration-rate.")
    ] = DEFAULT_MAX_EXPLORATION_RATE,
    blend: Annotated[Path | None, typer.Option(help="The firm's blend. By default DATA_DIRECTORY/firm.blend.")] = None,
    audit_size_mib: Annotated[
        int | None,
        typer.Option(
            help="Older audit records are deleted. Default: half of the available space, or 1024 with a firm store."
        ),
    ] = None,
    audit_retention_days: Annotated[
        int, typer.Option(help="The node and a shared store delete older audit records.")
    ] = DEFAULT_AUDIT_RETENTION_DAYS,
    on_audit_failure: Annotated[
        AuditFailurePolicy, typer.Option(help="On a full disk, serve unrecorded (drop) or reply 503 (block).")
    ] = "drop",
    feedback_retention_days: Annotated[int | None, typer.Option(help="Older feedback files are deleted.")] = None,
    tls_certificate: TlsCertificateOption = None,
    tls_key: TlsKeyOption = None,
    as_json: JsonOption = False,
) -> None:
    """Follow the coordinator and serve decisions until SIGTERM."""
    # Collections would take a third of the time of these imports, and a node has no use for BLAS threads.
    gc.disable()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    with skip_import("httpx._main"):  # Its optional command line imports Rich, Click and Pygments, for 50 ms.
        from fedrouter.http.server.listeners import create_tls_context
        from fedrouter.router.serving.server import RouterServer

    configure_logging(has_write_timeout=True)
    settings = NodeSettings(
        credentials=load_credentials(credentials),
        credentials_path=credentials.absolute(),
        data_directory=data_directory.absolute(),
        store_url=store_url,
        name=name or get_default_name(),
        floor_directory=floor_directory,
        allowed_models=None if allowed_models is None else allowed_models.replace(",", " ").split(),
        exploration_rate=DEFAULT_EXPLORATION_RATE if exploration_rate is None else exploration_rate,
        max_exploration_rate=max_exploration_rate,
        blend_path=blend,
        audit_size_mib=audit_size_mib,
        audit_retention_days=audit_retention_days,
        feedback_retention_days=feedback_retention_days,
        on_audit_failure=on_audit_failure,
    )
    server = RouterServer(settings, host, port, workers, token_file, create_tls_context(host, tls_certificate, tls_key))
    print_start({"url": server.url, "token_file": server.token_path}, as_json)
    gc.enable()
    server.run()


@app.command("block")
def block_models(
    models: ModelsArgument, data_directory: DataDirectoryOption = None, store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:  # fmt: skip
    """Stop a node, or with a store all of the firm's, from choosing these models until they are unblocked."""
    from fedrouter.cli.firm_blocks import add_blocks

    check_location(data_directory, store_url)
    print_result(result := add_blocks(models, data_directory, store_url), as_json)
    if result.get("silent_nodes"):  # They may still choose these models.
        raise typer.Exit(RetryLaterError.exit_status)


@app.command("unblock")
def unblock_models(
    models: ModelsArgument, data_directory: DataDirectoryOption = None, store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:  # fmt: skip
    """Let a node, or with a store all of the firm's, choose these models again."""
    from fedrouter.cli.firm_blocks import remove_blocks

    check_location(data_directory, store_url)
    print_result(remove_blocks(models, data_directory, store_url), as_json)


@app.command("retire")
def retire_stopped_nodes(
    names: Annotated[list[str], typer.Argument(help="Names from `silent_nodes`.")],
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Record in the firm store that these nodes are gone for good, so that no command waits for them."""
    from fedrouter.cli.firm_blocks import retire_nodes

    if not store_url:
        raise typer.BadParameter("give --store-url")
    print_result(retire_nodes(names, store_url), as_json)


def check_location(data_directory: Path | None, store_url: str | None) -> None:
    if data_directory is None and not store_url:
        raise typer.BadParameter("give --data-directory or --store-url")
