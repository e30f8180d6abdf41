"""`fedrouter audit`: explain and replay the decisions in the audit log of a node, or of the whole firm."""

import functools
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedrouter.cli.firm_blocks import open_used_store, report_silent_nodes
from fedrouter.cli.output import CredentialsOption, JsonOption, StoreUrlOption, print_result
from fedrouter.cli.router import check_location
from fedrouter.errors import NotFoundError
from fedrouter.firm_store.controls import wait_for_nodes
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.router.audit.explanation import explain_decision
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.replay import Gap, TableSource, replay_log
from fedrouter.router.audit.source import SegmentSource
from fedrouter.router.shared_store.audit import StoredSegments
from fedrouter.router.shared_store.tables import load_stored_table
from fedrouter.router.state.table_loader import load_served_table

app = typer.Typer(no_args_is_help=True, help="Explain and replay recorded decisions.")

DataDirectoryOption = Annotated[
    Path | None,
    typer.Option(exists=True, file_okay=False, help="Read this node's data directory, or a copy, and not the store."),
]
_UPLOAD_TIMEOUT_SECONDS = 60.0


@app.command("explain")
def explain_record(
    decision_id: str, credentials: CredentialsOption, data_directory: DataDirectoryOption = None,
    store_url: StoreUrlOption = None, as_json: JsonOption = False,
) -> None:  # fmt: skip
    """Show a decision's table version, region, estimates, evidence and excluded models."""
    check_location(data_directory, store_url)
    location, load_table, _ = _open_log(load_credentials(credentials), data_directory, store_url)
    record = find_record(location, decision_id)
    print_result(explain_decision(decision_id, record, load_table(*record.header.get_table_key())), as_json)


@app.command("replay")
def replay_records(
    credentials: CredentialsOption, data_directory: DataDirectoryOption = None, store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:  # fmt: skip
    """Recompute every recorded decision from the signed tables. Exit with 1 unless all match."""
    check_location(data_directory, store_url)
    if data_directory and not (data_directory / "tables").is_dir() and not (data_directory / "audit").is_dir():
        raise NotFoundError(f"data_directory={str(data_directory)!r} holds neither tables nor an audit log")
    location, load_table, fields = _open_log(load_credentials(credentials), data_directory, store_url)
    report = replay_log(location, functools.lru_cache(16)(load_table))
    if isinstance(location, StoredSegments):
        report.gaps += [Gap(f"node:{name}", 0, None, "crash") for name in location.list_lost_disks()]
    print_result(msgspec.structs.asdict(report) | fields, as_json)
    raise typer.Exit(0 if report.is_verified else 1)


def _open_log(
    credentials: Credentials, data_directory: Path | None, store_url: str | None
) -> tuple[Path | SegmentSource, TableSource, dict[str, object]]:
    """Return where the segments and their tables are, and further fields of a report."""
    if data_directory is not None:
        return data_directory, functools.partial(load_served_table, data_directory, credentials), {}
    store = open_used_store(store_url, credentials)
    confirmation = wait_for_nodes(store, "audit_revision", _UPLOAD_TIMEOUT_SECONDS)
    load_table = functools.partial(load_stored_table, store, credentials)
    return StoredSegments(store, confirmation.follower_ids), load_table, report_silent_nodes(confirmation)
