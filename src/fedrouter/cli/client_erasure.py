"""`fedrouter client erase`. Heavy modules are imported when it runs."""

import sys
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
import typer

from fedrouter.cli.client_logs import OptionalCredentials
from fedrouter.cli.output import JsonOption, StoreUrlOption, format_value, print_result
from fedrouter.errors import ConflictError, InvalidInputError, RetryLaterError
from fedrouter.formats.credentials import load_credentials

if TYPE_CHECKING:
    from fedrouter.client.erasure.erase import ReleaseRecord
    from fedrouter.router.erasure.unattributed import UnattributedRecords


def erase_queries(
    state_directory: Annotated[
        Path | None,
        typer.Option(envvar="FEDROUTER_STATE_DIRECTORY", help="Directory of the release ledger, if the firm has one."),
    ] = None,
    query_id: Annotated[list[str] | None, typer.Option(help="Query ID to erase. Repeatable.")] = None,
    client: Annotated[list[str] | None, typer.Option(help="Client whose rows to erase. Repeatable.")] = None,
    matter: Annotated[list[str] | None, typer.Option(help="Matter whose rows to erase. Repeatable.")] = None,
    query_id_file: Annotated[Path | None, typer.Option(help="File with one query ID per line.")] = None,
    credentials: OptionalCredentials = None,
    cache_directory: Annotated[Path | None, typer.Option(help="The log config's cache_directory, if set.")] = None,
    data_directory: Annotated[
        list[Path] | None,
        typer.Option(exists=True, file_okay=False, help="Also erase from this routing node's files. Repeatable."),
    ] = None,
    store_url: StoreUrlOption = None,
    blend: Annotated[
        list[Path] | None, typer.Option(exists=True, dir_okay=False, help="Also erase from this blend. Repeatable.")
    ] = None,
    unattributed: Annotated[
        Literal["erase", "keep"] | None,
        typer.Option(help="What to do with a node's unlabeled records of the same queries. Default: ask."),
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only report what holds the rows.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Keep rows out of all later uploads, and list the uploads that held them. This cannot be undone."""
    from fedrouter.cli.firm_erasure import FirmErasure
    from fedrouter.client.erasure.log_location import record_log_location
    from fedrouter.client.ledger.store import LedgerStore
    from fedrouter.router.state.named_store import open_named_store

    try:
        lines = query_id_file.read_text(encoding="utf-8-sig").splitlines() if query_id_file else []
    except UnicodeError as error:
        raise InvalidInputError(f"query_id_file={str(query_id_file)!r} is not UTF-8 text") from error
    query_ids = [*(query_id or ()), *filter(str.strip, lines)]
    if not any(map(str.strip, (*query_ids, *(client or ()), *(matter or ())))):
        raise typer.BadParameter("give --query-id, --query-id-file, --client or --matter")
    if client and matter:
        raise InvalidInputError(
            "--client does not narrow --matter: this would erase all of the client's rows, and that matter of every "
            "client. Run one command for each if you mean both, or erase one client's matter with --query-id-file",
            "ambiguous_erasure",
        )
    if not (state_directory or data_directory or store_url or blend):
        raise typer.BadParameter("give --state-directory, --data-directory, --store-url or --blend")

    def confirm_unattributed(records: "UnattributedRecords") -> bool:
        if unattributed is None and records.decision_ids and not dry_run:
            return _ask_user(records)
        return unattributed == "erase"

    member = load_credentials(credentials) if credentials else None
    directories = list({path.resolve(): path for path in data_directory or ()}.values())
    for directory in directories:
        open_named_store(store_url, directory).close()
    with ExitStack() as stack:
        if store_url and not state_directory:
            # The store's copy of the ledger is erased through a directory of its own.
            store = LedgerStore(stack.enter_context(TemporaryDirectory(prefix="fedrouter-ledger-")), store_url, member)
            store.fetch_ledger()
            record_log_location(store, [], None)
            state_directory = store.directory if store.ledger_path.exists() else None
        erasure = FirmErasure(
            state_directory, directories, confirm_unattributed, blend or (), member, cache_directory, dry_run, store_url
        )
        report, copies = erasure.erase_identifiers(
            {"query_id": query_ids, "client": client or (), "matter": matter or ()}
        )
    fields = msgspec.structs.asdict(report) | (msgspec.structs.asdict(copies) if copies else {})
    text = format_value({**fields, "uploads": [format_release(record) for record in report.uploads]})
    if not (data_directory or store_url):
        text += "\nRouting nodes and blends may hold these queries too: repeat this with --data-directory and --blend."
    elif not state_directory:
        text += "\nUploads may hold these queries too: repeat this command, and add --state-directory."
    print_result(fields, as_json, text)
    if copies and copies.silent_nodes:  # They still hold the rows.
        raise typer.Exit(RetryLaterError.exit_status)


def format_release(record: "ReleaseRecord") -> dict[str, Any]:
    fields = msgspec.structs.asdict(record)
    return {"time": datetime.fromtimestamp(fields.pop("time_ms") // 1000, UTC).isoformat(), **fields}


def _ask_user(records: "UnattributedRecords") -> bool:
    """Return whether to erase the unattributed records. Without a terminal, raise ConflictError."""
    description = (
        f"{records.feedback_row_count} feedback rows and {records.audit_record_count} audit records hold the same "
        f"query as an erased row, but no label says whose they are; the first decision_id is {records.decision_ids[0]}"
    )
    if not sys.stdin.isatty():
        raise ConflictError(
            f"{description}. No node or blend was changed. Repeat the command with --unattributed erase or "
            "--unattributed keep; --dry-run lists more of the decisions",
            "unattributed_records",
        )
    return typer.confirm(f"{description}. Erase them too?", default=None, err=True)
