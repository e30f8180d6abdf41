"""The options with which `client upload` and `client run` hand the blend and the erasures to a firm's nodes."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import parse_model_list

if TYPE_CHECKING:
    from fedrouter.cli.client_delivery import ErasureSender
    from fedrouter.client.upload.blend_refresh import BlendRefresher

NodeDirectoriesOption = Annotated[
    list[Path] | None,
    typer.Option(
        "--data-directory",
        exists=True,
        file_okay=False,
        help="Give blend and erasures to this node. Repeatable. By default, to those whose feedback is in the log.",
    ),
]
NodeUrlsOption = Annotated[
    list[str] | None, typer.Option("--node-url", help="Send blend and erasures to the node at this URL. Repeatable.")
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
CostWeightOption = Annotated[
    float | None, typer.Option("--cost-weight", min=0, help="That of most of the firm's requests. Default: 3 to 30.")
]


def connect_nodes(
    log: Path,
    log_config: Path | None,
    state_directory: Path,
    data_directories: Sequence[Path] | None,
    node_urls: Sequence[str] | None,
    node_token_file: Path | None,
    node_ca_certificate: Path | None,
    prices: str,
    cost_weight: float | None,
    credentials: Credentials,
    store_url: str | None,
) -> "tuple[BlendRefresher, ErasureSender]":
    from fedrouter.cli.client_delivery import ErasureSender
    from fedrouter.client.upload.blend_refresh import BlendRefresher
    from fedrouter.firm_store.core import FirmStore
    from fedrouter.policy.table.blend import Blend
    from fedrouter.router.client import RouterClient
    from fedrouter.router.shared_store.blend import publish_blend
    from fedrouter.router.state.table_wait import wait_for_table

    if bool(node_urls) != bool(node_token_file):
        raise typer.BadParameter("give --node-url and --node-token-file together")

    def open_client() -> RouterClient:
        assert node_urls and node_token_file
        return RouterClient(node_urls, node_token_file.read_text().strip(), ca_certificate_path=node_ca_certificate)

    def send_blend(content: bytes) -> None:
        if store is not None:
            publish_blend(store, Blend.from_bytes(content))
        if node_urls:
            with open_client() as client:
                client.send_blend(content)

    store = FirmStore(store_url, None, credentials) if store_url else None
    models = parse_model_list(prices) if prices else ()
    refresher = BlendRefresher(
        log,
        log_config,
        state_directory,
        data_directories or (),
        send_blend if node_urls or store else None,
        models,
        store_url,
        cost_weight,
        wait_for_table,
    )
    sender = ErasureSender(
        state_directory,
        refresher.list_node_directories,
        open_client if node_urls else None,
        credentials.public_key,
        store,
        store_url,
    )
    return refresher, sender
