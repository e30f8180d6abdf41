"""`fedrouter audit`: explain and replay the decisions in a routing node's audit log."""

import functools
from pathlib import Path
from typing import Annotated

import typer

from fedrouter.cli.output import CredentialsOption, JsonOption, print_result
from fedrouter.errors import NotFoundError
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.audit.explanation import explain_decision
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.state.table_loader import load_served_table

app = typer.Typer(no_args_is_help=True, help="Explain and replay recorded decisions.")

DataDirectoryOption = Annotated[
    Path, typer.Option(exists=True, file_okay=False, help="The routing node's data directory, or a copy of it.")
]


@app.command("explain")
def explain_record(
    decision_id: str, credentials: CredentialsOption, data_directory: DataDirectoryOption, as_json: JsonOption = False
) -> None:
    """Show a decision's table version, region, estimates, evidence and excluded models."""
    record = find_record(data_directory, decision_id)
    table = load_served_table(data_directory, load_credentials(credentials), *record.header.get_table_key())
    print_result(explain_decision(decision_id, record, table), as_json)


@app.command("replay")
def replay_records(
    credentials: CredentialsOption, data_directory: DataDirectoryOption, as_json: JsonOption = False
) -> None:
    """Recompute every recorded decision from the signed tables. Exit with 1 unless all match."""
    if not (data_directory / "tables").is_dir() and not (data_directory / "audit").is_dir():
        raise NotFoundError(f"data_directory={str(data_directory)!r} holds neither tables nor an audit log")
    load_table = functools.partial(load_served_table, data_directory, load_credentials(credentials))
    report = replay_log(data_directory, functools.lru_cache(16)(load_table))
    print_result(report, as_json)
    raise typer.Exit(0 if report.is_verified else 1)
