"""`fedrouter admin`: the operator's commands."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedrouter.cli import admin_members, admin_models, admin_rounds, admin_tables
from fedrouter.cli.admin_context import create_admin_client, format_reply, print_reply
from fedrouter.cli.output import AllowlistOption, JsonOption, print_result
from fedrouter.coordinator.embedder_choice import resolve_embedding_space
from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import CHANGE_SETTINGS, FederationReport, SettingsChange
from fedrouter.formats.tasks import parse_tasks
from fedrouter.http.transport import DEFAULT_RETRY_SECONDS

app = typer.Typer(no_args_is_help=True)
app.add_typer(admin_members.firm_app, name="firm")
app.add_typer(admin_models.app, name="model")
app.add_typer(admin_rounds.app, name="round")
app.add_typer(admin_tables.app, name="table")
app.add_typer(admin_members.node_app, name="node")
app.add_typer(admin_members.operator_app, name="operator")
url_app = typer.Typer(help="Tell all members where the coordinators are.", no_args_is_help=True)
app.add_typer(url_app, name="url")


@app.callback()
def declare_options(
    credentials: Annotated[Path | None, typer.Option(envvar="FEDROUTER_CREDENTIALS", help="Admin credentials.")] = None,
    retry_seconds: Annotated[
        float, typer.Option(min=0, help="How long to retry unreachable coordinators before exiting with status 75.")
    ] = DEFAULT_RETRY_SECONDS,
) -> None:
    """Operate a federation: firms, models, rounds, tables and nodes."""


def _print_status(report: FederationReport, as_json: bool) -> None:
    short_fields = {
        "models": admin_models.describe_models(report.models),
        "embedder": report.embedder and report.embedder.model,
    }
    fields = msgspec.structs.asdict(report) | short_fields
    del fields["key_chain"]
    print_result(report, as_json, format_reply(fields))


@app.command("status")
def show_status(context: typer.Context, as_json: JsonOption = False) -> None:
    """Show the settings, the restore alarm, the latest round and the latest table."""
    _print_status(create_admin_client(context).get_status(), as_json)


@app.command("configure")
def change_settings(
    context: typer.Context,
    min_centroid_size: Annotated[int | None, typer.Option(help="Distinct queries per centroid, 20 or more.")] = None,
    min_cell_size: Annotated[int | None, typer.Option(help="Distinct queries per model sum, 5 or more.")] = None,
    retained_rounds: Annotated[int | None, typer.Option(help="Finished rounds whose uploads are kept.")] = None,
    history_days: Annotated[int | None, typer.Option(help="Days for which rounds and tables are kept.")] = None,
    rubric_file: Annotated[Path | None, typer.Option(help="UTF-8 text that tells graders how to score.")] = None,
    tasks: Annotated[str | None, typer.Option(help="All task tags, comma-separated; empty for none.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Change the privacy floors, the retention, the grading rubric or the list of task tags."""
    try:
        rubric = None if rubric_file is None else rubric_file.read_text("utf-8-sig").strip()
    except UnicodeError as error:
        raise InvalidInputError(f"rubric_file={str(rubric_file)!r} is not UTF-8 text: {error}") from error
    task_list = None if tasks is None else parse_tasks(filter(str.strip, tasks.split(",")))
    change = SettingsChange(min_centroid_size, min_cell_size, retained_rounds, rubric, task_list, history_days)
    _print_status(create_admin_client(context).call(CHANGE_SETTINGS, change), as_json)


@app.command("recover")
def recover_store(context: typer.Context, as_json: JsonOption = False) -> None:
    """Resume after a restore, and list what members gave back and what could not be verified."""
    recovery = create_admin_client(context).recover()
    lines = [
        format_reply({name: getattr(recovery, name) for name in ("cleared_alarm", "refused_round_id", "table_version")})
    ]
    lines += [f"adopted: {entry}" for entry in recovery.adopted] + [
        f"unverified: {entry}" for entry in recovery.unverified
    ]
    print_result(recovery, as_json, "\n".join(lines))


@app.command("set-embedder")
def change_embedder(
    context: typer.Context,
    name: Annotated[
        str | None, typer.Argument(help="`default`, a model on the Hugging Face hub, or a directory.")
    ] = None,
    embedding_space: Annotated[str | None, typer.Option(help="In place of NAME, if members bring vectors.")] = None,
    dimension: Annotated[int | None, typer.Option(help="Dimension of the embeddings.", show_default="256")] = None,
    allowlist: AllowlistOption = None,
    as_json: JsonOption = False,
) -> None:
    """Collect the next rounds with another embedder. Nodes switch when the first of them publishes."""
    if name is None and embedding_space is None:
        raise typer.BadParameter("give either NAME or --embedding-space")
    client = create_admin_client(context)
    _print_status(client.change_embedder(resolve_embedding_space(name, embedding_space, dimension, allowlist)), as_json)


@app.command("history")
def list_history(context: typer.Context, limit: int = 50, as_json: JsonOption = False) -> None:
    """List who changed the pool, the settings and the members, latest first."""
    print_reply(create_admin_client(context).list_history(limit), as_json)


@url_app.command("list")
def list_urls(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the coordinators' URLs."""
    print_reply({"coordinator_urls": create_admin_client(context).list_urls()}, as_json)


@url_app.command("add")
def add_url(context: typer.Context, url: str, as_json: JsonOption = False) -> None:
    """Make all members also use a running coordinator at URL."""
    print_reply({"coordinator_urls": create_admin_client(context).change_url(url)}, as_json)


@url_app.command("remove")
def remove_url(context: typer.Context, url: str, as_json: JsonOption = False) -> None:
    """Make all members stop using URL."""
    print_reply({"coordinator_urls": create_admin_client(context).change_url(url, is_removed=True)}, as_json)
