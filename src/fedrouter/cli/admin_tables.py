"""`fedrouter admin table`. NumPy is imported only by the commands that decode a table."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedrouter.cli.admin_context import create_admin_client, create_publishing_client, print_reply
from fedrouter.cli.output import JsonOption
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import InvalidTableError, NotFoundError
from fedrouter.formats.admin_messages import REFIT_TABLE, Request
from fedrouter.formats.files import write_file_atomically

if TYPE_CHECKING:
    from fedrouter.formats.table import TableData

app = typer.Typer(help="Inspect, download, republish and roll back tables.", no_args_is_help=True)

VersionArgument = Annotated[int, typer.Argument(min=0)]
LatestArgument = Annotated[int | None, typer.Argument(min=0, help="Default: the latest table.")]
CostWeightOption = Annotated[
    float | None, typer.Option("--cost-weight", min=0, help="Quality points per USD. Default: a routing node's.")
]


def _download_table(client: AdminClient, version: int) -> tuple[bytes, "TableData"]:
    from fedrouter.formats.table import decode_table

    content = client.download_table(version)
    data, proof = decode_table(content, client.credentials.public_key)
    if proof.version != version:
        raise InvalidTableError(f"the coordinator sent version={proof.version}, expected {version}")
    return content, data


def _get_recent_version(client: AdminClient, index: int) -> int:
    """Return the latest version for index 0, the one before it for 1."""
    tables = client.list_tables(index + 1)
    if len(tables) <= index:
        raise NotFoundError(f"table_count={len(tables)}, but this command needs {index + 1}")
    return tables[index].version


@app.command("list")
def list_tables(context: typer.Context, limit: int = 20, as_json: JsonOption = False) -> None:
    """List published tables, latest first."""
    print_reply(create_admin_client(context).list_tables(limit), as_json)


@app.command("download")
def download_table(
    context: typer.Context,
    version: VersionArgument,
    output: Annotated[Path, typer.Option(dir_okay=False, help="File to write.")],
    as_json: JsonOption = False,
) -> None:
    """Download a table and verify its signature."""
    content, _ = _download_table(create_admin_client(context), version)
    output.parent.mkdir(parents=True, exist_ok=True)
    write_file_atomically(output, content, mode=0o644)
    print_reply({"version": version, "output": output, "size_bytes": len(content)}, as_json)


@app.command("show")
def show_table(
    context: typer.Context,
    version: LatestArgument = None,
    cost_weight: CostWeightOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show a table's model mix, quality-cost frontier, thin regions, and changed and provisional models."""
    from fedrouter.coordinator.model_report import list_changed_models
    from fedrouter.policy.comparison import describe_table

    client = create_admin_client(context)
    _, data = _download_table(client, _get_recent_version(client, 0) if version is None else version)
    description = describe_table(data) if cost_weight is None else describe_table(data, cost_weight)
    print_reply({**msgspec.structs.asdict(description), "changed_models": list_changed_models(data.header)}, as_json)


@app.command("diff")
def compare_versions(
    context: typer.Context,
    old_version: Annotated[int | None, typer.Argument(min=0, help="Default: the table before the latest.")] = None,
    new_version: LatestArgument = None,
    cost_weight: CostWeightOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the expected shift in traffic and spend from one version to another."""
    from fedrouter.policy.comparison import compare_tables

    client = create_admin_client(context)
    _, old = _download_table(client, _get_recent_version(client, 1) if old_version is None else old_version)
    _, new = _download_table(client, _get_recent_version(client, 0) if new_version is None else new_version)
    print_reply(compare_tables(old, new) if cost_weight is None else compare_tables(old, new, cost_weight), as_json)


@app.command("rollback")
def roll_back_table(
    context: typer.Context,
    version: VersionArgument,
    discard_periods: Annotated[
        bool, typer.Option("--discard-periods", help="Later rounds omit the rows from that table's build until now.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Restore an old table's estimates and prices under a new version, and refuse any unfinished round."""
    record = create_publishing_client(context).roll_back_table(version, discard_periods=discard_periods)
    print_reply({"table_version": record.version, "source_version": version, "digest": record.digest}, as_json)


@app.command("refit")
def request_refit(context: typer.Context, as_json: JsonOption = False) -> None:
    """Build the next table from its uploads alone. A sequential table loses all evidence that has left them."""
    record = create_admin_client(context).call(REFIT_TABLE, Request())
    print_reply({"last_unused_version": record.version}, as_json)


@app.command("republish")
def republish_table(context: typer.Context, version: VersionArgument, as_json: JsonOption = False) -> None:
    """Publish an old table's content under a new version and the current pool, and refuse any unfinished round."""
    record = create_publishing_client(context).republish_table(version)
    print_reply({"table_version": record.version, "source_version": version, "digest": record.digest}, as_json)
