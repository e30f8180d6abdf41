"""`fedrouter gateway`: run the OpenAI-compatible gateway, or simulated models to try it with."""

import contextlib
import os
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from fedrouter.cli.output import CredentialsOption, JsonOption, print_result
from fedrouter.cli.router import HostOption, PortOption, TlsCertificateOption, TlsKeyOption, TokenFileOption
from fedrouter.errors import ConflictError
from fedrouter.formats.credentials import load_credentials
from fedrouter.logging_setup import configure_logging

app = typer.Typer(help="Run the OpenAI-compatible gateway.", no_args_is_help=True)


@app.command("serve")
def serve_gateway(
    config: Annotated[Path, typer.Option(help="TOML file with [embedder] and one [upstreams.NAME] per model.")],
    credentials: CredentialsOption,
    data_directory: Annotated[Path, typer.Option(help="Holds tables, the audit log and feedback.")],
    floor_directory: Annotated[Path | None, typer.Option(help="Overrides floor_directory of [node].")] = None,
    host: HostOption = "127.0.0.1",
    port: PortOption = 8800,
    workers: Annotated[int, typer.Option(min=1, max=256, help="Processes; at most one per core.")] = 1,
    token_file: TokenFileOption = None,
    tls_certificate: TlsCertificateOption = None,
    tls_key: TlsKeyOption = None,
    as_json: JsonOption = False,
) -> None:
    """Answer chat completions with the model that the table chooses, until SIGTERM."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from fedrouter.http.server.listeners import create_tls_context
    from fedrouter.integrations.gateway.server import GatewayServer
    from fedrouter.integrations.gateway.settings import load_gateway_config

    configure_logging()
    tls_context = create_tls_context(host, tls_certificate, tls_key)
    settings = load_gateway_config(config)
    if floor_directory is not None:
        settings = replace(settings, node=replace(settings.node, floor_directory=floor_directory))
    server = GatewayServer(
        settings, load_credentials(credentials), data_directory,
        host=host, port=port, worker_count=workers, token_path=token_file, tls_context=tls_context,
    )  # fmt: skip
    embedding_space = server.embedder.embedding_space.name
    print_result({"url": server.url, "token_file": server.token_path, "embedding_space": embedding_space}, as_json)
    server.run()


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
