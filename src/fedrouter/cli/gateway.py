"""`fedrouter gateway`: run the gateway, report its spend, or run simulated models to try it with."""

import codecs
import contextlib
import os
import signal
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict, replace

from fedrouter.cli import gateway_keys
from fedrouter.cli.output import (
    CredentialsOption,
    JsonOption,
    StoreUrlOption,
    format_value,
    print_paged_json,
    print_result,
    print_start,
)
from fedrouter.cli.router import HostOption, PortOption, TlsCertificateOption, TlsKeyOption, TokenFileOption
from fedrouter.errors import ConflictError
from fedrouter.formats.files import write_file_atomically
from fedrouter.logging_setup import configure_logging

app = typer.Typer(help="Run the gateway for OpenAI and Anthropic clients, and report its spend.", no_args_is_help=True)
app.add_typer(gateway_keys.app, name="key")


@app.command("serve")
def serve_gateway(
    config: Annotated[Path, typer.Option(help="TOML file with one [upstreams.NAME] per model.")],
    credentials: CredentialsOption,
    data_directory: Annotated[Path, typer.Option(help="Holds tables, the audit log and feedback.")],
    store_url: StoreUrlOption = None,
    name: Annotated[str | None, typer.Option(help="Overrides name of [node].")] = None,
    floor_directory: Annotated[Path | None, typer.Option(help="Overrides floor_directory of [node].")] = None,
    host: HostOption = "127.0.0.1",
    port: PortOption = 8800,
    workers: Annotated[int, typer.Option(min=1, max=256, help="Processes; at most one per core.")] = 1,
    token_file: TokenFileOption = None,
    tls_certificate: TlsCertificateOption = None,
    tls_key: TlsKeyOption = None,
    as_json: JsonOption = False,
) -> None:
    """Answer each request with the model that the table chooses, until SIGTERM. A changed config is reloaded."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from fedrouter.http.server.listeners import create_tls_context
    from fedrouter.integrations.gateway.server import GatewayServer
    from fedrouter.integrations.gateway.settings import load_gateway_config

    configure_logging(has_write_timeout=True)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until the server handles it, it would end the process.
    tls_context = create_tls_context(host, tls_certificate, tls_key)
    settings = load_gateway_config(config)
    if store_url:
        settings = replace(settings, store_url=store_url)
    if name:
        settings = replace(settings, node=replace(settings.node, name=name))
    if floor_directory is not None:
        settings = replace(settings, node=replace(settings.node, floor_directory=floor_directory))
    server = GatewayServer(
        settings, config, credentials, data_directory,
        host=host, port=port, worker_count=workers, token_path=token_file, tls_context=tls_context,
    )  # fmt: skip
    space = {} if server.embedder is None else {"embedding_space": server.embedder.embedding_space.name}
    print_start({"url": server.url, "token_file": server.token_path, **space}, as_json)
    server.run()


@app.command("report")
def report_spend(
    data_directory: Annotated[
        Path | None, typer.Option(help="That of the gateway or the plug-in's Router. --store-url needs none.")
    ] = None,
    store_url: StoreUrlOption = None,
    month: Annotated[str | None, typer.Option(help="YYYY-MM, in UTC. The default is the current month.")] = None,
    baseline_model: Annotated[str | None, typer.Option(help="Estimate the saving against this model.")] = None,
    csv_path: Annotated[Path | None, typer.Option("--csv", help="Write one row per model, labels and user.")] = None,
    html_path: Annotated[Path | None, typer.Option("--html", help="Write the page that /report shows.")] = None,
    client: Annotated[str | None, typer.Option(help="Also list the providers that got this client's text.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Print a month's spend by model, client, matter, team and user, and the results of shadow mode or a holdout."""
    from fedrouter.firm_store.core import FirmStore
    from fedrouter.formats.usage import get_month
    from fedrouter.integrations.report.overview import UsageReader
    from fedrouter.integrations.report.page import format_recipients, render_page
    from fedrouter.integrations.usage.reading import list_gaps
    from fedrouter.integrations.usage.report import create_report

    report = create_report(data_directory, month or get_month(time.time()), baseline_model, store_url)
    if csv_path is not None:
        # Excel needs the byte order mark.
        write_file_atomically(csv_path, codecs.iterencode(report.iterate_csv(), "utf-8-sig"))
    with FirmStore(store_url, data_directory) as store:
        reader = UsageReader(store, data_directory, report.month)
        findings, recipients = reader.read_findings(), reader.read_recipients(client) if client else None
        search = reader.search_client(client) if client else None
        if client:  # The recipients cover all months.
            report = replace(report, gaps=list_gaps(store, data_directory, report.month, is_unbounded=True))
        if html_path is not None:
            write_file_atomically(html_path, render_page(reader.read_overview(baseline_model, client)).encode())
    sections = ["\n".join([*report.describe_total(), *findings.describe_results()])]
    sections += map(format_value, report.format_tables().values())
    if recipients is not None:
        sections.append(format_value(format_recipients(recipients) or "No call is recorded under that client."))
    sections += search.describe_results() if search else []
    if as_json:
        fields = asdict(report) | asdict(findings) | {"recipients": recipients, "client_search": search}
        print_paged_json(fields | {"rows": report.rows.iterate_pages()})
    else:
        print_result(None, False, "\n\n".join(sections))


@app.command("end-gap")
def end_gap(
    writer_id: Annotated[str, typer.Argument(help="The worker's ID in the report's gap.")],
    data_directory: Annotated[Path | None, typer.Option(help="That of the gateway. --store-url needs none.")] = None,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """State that a worker whose disk is lost no longer runs. Its lease returns, and later months list no gap for it."""
    from fedrouter.firm_store import usage
    from fedrouter.router.state.named_store import open_named_store

    with open_named_store(store_url, data_directory) as store:
        store.run(usage.end_gap, writer_id)
    print_result({"ended_writer_id": writer_id}, as_json)


@app.command("simulate-models")
def serve_simulated_models(
    config_output: Annotated[Path | None, typer.Option(help="Write a gateway config for these models.")] = None,
    port: PortOption = 8900,
    firm_count: Annotated[int, typer.Option("--firms", help="As in `fedrouter simulate`.")] = 10,
    family: Annotated[str, typer.Option(help="As in `fedrouter simulate`.")] = "default",
    seed: int = 0,
    as_json: JsonOption = False,
) -> None:
    """Serve the simulated models and their embedder on loopback, until SIGTERM."""
    import uvloop

    from fedrouter.embedders import create_embedder
    from fedrouter.http.server.listeners import bind_listeners
    from fedrouter.simulation.model_server import create_embedder_settings, format_gateway_config, serve_models
    from fedrouter.simulation.world import create_world

    world = create_world(family, seed, firm_count)
    (listener,) = bind_listeners("127.0.0.1", port, 1)
    base_url = f"http://127.0.0.1:{listener.getsockname()[1]}/v1"
    if config_output is not None:
        content = format_gateway_config(world, base_url)
        if config_output.exists() and config_output.read_bytes() != content.encode():
            raise ConflictError(f"{config_output} exists with other content; delete it or choose another path")
        config_output.write_text(content)
    embedding_space = create_embedder(create_embedder_settings(world, base_url)).embedding_space.name
    print_result({"base_url": base_url, "embedding_space": embedding_space, "models": world.all_models}, as_json)
    with contextlib.suppress(KeyboardInterrupt):
        uvloop.run(serve_models(world, listener))
