"""The options with which `client upload` and `client run` hand the firm's blend to its routing nodes."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedrouter.formats.federation import parse_model_list

if TYPE_CHECKING:
    from fedrouter.client.upload.blend_refresh import BlendRefresher

NodeDirectoriesOption = Annotated[
    list[Path] | None,
    typer.Option(
        "--data-directory",
        exists=True,
        file_okay=False,
        help="Give the blend to this routing node. Repeatable. By default, to the nodes whose feedback is in the log.",
    ),
]
NodeUrlsOption = Annotated[
    list[str] | None, typer.Option("--node-url", help="Send the blend to the routing node at this URL. Repeatable.")
]
NodeTokenOption = Annotated[
    Path | None, typer.Option("--node-token-file", exists=True, dir_okay=False, help="The bearer token of those nodes.")
]
NodeCertificateOption = Annotated[
    Path | None,
    typer.Option("--node-ca-certificate", exists=True, dir_okay=False, help="PEM file of those nodes' private CA."),
]
PricesOption = Annotated[
    str, typer.Option("--prices", help="The firm's own prices, as NAME=INPUT_PRICE/OUTPUT_PRICE,... for its blend.")
]


def create_blend_refresher(
    log: Path,
    log_config: Path | None,
    state_directory: Path,
    data_directories: Sequence[Path] | None,
    node_urls: Sequence[str] | None,
    node_token_file: Path | None,
    node_ca_certificate: Path | None,
    prices: str,
) -> "BlendRefresher":
    from fedrouter.client.upload.blend_refresh import BlendRefresher

    if bool(node_urls) != bool(node_token_file):
        raise typer.BadParameter("give --node-url and --node-token-file together")
    return BlendRefresher(
        log,
        log_config,
        state_directory,
        data_directories or (),
        partial(_send_blend, node_urls, node_token_file, node_ca_certificate)
        if node_urls and node_token_file
        else None,
        parse_model_list(prices) if prices else (),
    )


def _send_blend(urls: Sequence[str], token_file: Path, ca_certificate: Path | None, content: bytes) -> None:
    from fedrouter.router.client import RouterClient

    with RouterClient(urls, token=token_file.read_text().strip(), ca_certificate_path=ca_certificate) as client:
        client.send_blend(content)
