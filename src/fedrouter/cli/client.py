"""`fedrouter client`: the commands that a firm runs on its own log. Heavy modules are imported per command."""

import dataclasses
import signal
import sys
import threading
import time
from collections.abc import Set
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
import typer

from fedrouter.cli import client_blend, client_holds
from fedrouter.cli.client_calibration import calibrate_models
from fedrouter.cli.client_holds import StateOption
from fedrouter.cli.client_logs import LogConfigOption, OptionalCredentials, register_commands
from fedrouter.cli.output import CredentialsOption, JsonOption, format_value, print_progress, print_result
from fedrouter.client.settings import ReleaseSettings
from fedrouter.errors import InvalidInputError, NotFoundError
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE
from fedrouter.logging_setup import configure_logging

if TYPE_CHECKING:
    from fedrouter.client.erasure.erase import ReleaseRecord
    from fedrouter.client.upload.preview import Preview

app = typer.Typer(help="Check, preview, upload and evaluate a firm's log.", no_args_is_help=True)

LogArgument = Annotated[Path, typer.Argument(metavar="LOG", help="Evaluation log: a file or a directory of files.")]
MaxAgeOption = Annotated[float | None, typer.Option("--max-age-days", help="Retire evidence older than this.")]
CentroidFloorOption = Annotated[
    int, typer.Option("--min-centroid-size", min=MIN_CENTROID_SIZE, help="Distinct queries per embedding sum.")
]
CellFloorOption = Annotated[
    int, typer.Option("--min-cell-size", min=MIN_CELL_SIZE, help="Distinct queries per quality or cost sum.")
]
ExpiredRoundsOption = Annotated[
    int | None, typer.Option("--expired-rounds", min=0, help="Limit the uploads that repeat a sum of rotated rows.")
]
RetryOption = Annotated[float, typer.Option("--retry-seconds", min=0, help="How long to retry one request.")]


class _ProgressPrinter:
    """Silent on short logs. Prints every second on a terminal and every ten seconds otherwise."""

    def __init__(self) -> None:
        self._interval_seconds = 1.0 if sys.stderr.isatty() else 10.0
        self._next_time: float | None = None

    def __call__(self, row_count: int, total_row_count: int | None) -> None:
        now = time.monotonic()
        self._next_time = self._next_time or now + 1
        if now >= self._next_time:
            self._next_time = now + self._interval_seconds
            share = f" ({min(row_count / total_row_count, 1):.0%})" if total_row_count else ""
            print_progress(f"summarized {row_count:,} rows{share}")


def _create_settings(
    min_centroid_size: int, min_cell_size: int, max_age_days: float | None, expired_round_count: int | None
) -> ReleaseSettings:
    return ReleaseSettings(
        min_centroid_size=min_centroid_size,
        min_cell_size=min_cell_size,
        max_age_days=max_age_days,
        expired_round_count=expired_round_count,
        report_progress=_ProgressPrinter(),
    )


@app.command("upload")
def upload_summary(
    log: LogArgument,
    credentials: CredentialsOption,
    state_directory: StateOption,
    log_config: LogConfigOption = None,
    approved_digest: Annotated[
        str | None, typer.Option(help="Send only content with this content_digest from `client preview`.")
    ] = None,
    accept_embedding_space: Annotated[
        str | None, typer.Option(help="Consent to the federation's new embedder, by the name of its space.")
    ] = None,
    max_age_days: MaxAgeOption = None,
    expired_rounds: ExpiredRoundsOption = None,
    min_centroid_size: CentroidFloorOption = MIN_CENTROID_SIZE,
    min_cell_size: CellFloorOption = MIN_CELL_SIZE,
    retry_seconds: RetryOption = 60,
    data_directories: client_blend.NodeDirectoriesOption = None,
    node_urls: client_blend.NodeUrlsOption = None,
    node_token_file: client_blend.NodeTokenOption = None,
    node_ca_certificate: client_blend.NodeCertificateOption = None,
    prices: client_blend.PricesOption = "",
    as_json: JsonOption = False,
) -> None:
    """Summarize the log and upload it to the open round. Running it again is safe."""
    from fedrouter.client.uploader import upload_log
    from fedrouter.http.transport import CoordinatorConnection

    member = load_credentials(credentials)
    refresher = client_blend.create_blend_refresher(
        log, log_config, state_directory, data_directories, node_urls, node_token_file, node_ca_certificate, prices
    )
    settings = _create_settings(min_centroid_size, min_cell_size, max_age_days, expired_rounds)
    result = upload_log(
        log,
        member,
        state_directory,
        log_config=log_config,
        settings=replace(settings, accepted_embedding_space=accept_embedding_space),
        approved_digest=approved_digest,
        retry_seconds=retry_seconds,
    )
    if refresher.list_node_directories() or refresher.send_blend or refresher.prices:
        with CoordinatorConnection(member, retry_seconds) as connection:
            refresher.refresh_blend(connection)
    receipt = result.receipt
    outcome = "acknowledged the upload" if result.was_sent else "had already acknowledged this firm's upload"
    fields = {"credited_weight": receipt.credited_weight, "upload_digest": receipt.upload_digest}
    statistics = msgspec.structs.asdict(result.statistics) if result.statistics else {}
    details = format_value({name: value for name, value in {**fields, **statistics}.items() if value != ""})
    print_result(result, as_json, f"Round {result.round_id} {outcome}.\n{details}")


@app.command("preview")
def preview_summary(
    log: LogArgument,
    state_directory: StateOption,
    credentials: OptionalCredentials = None,
    models: Annotated[str | None, typer.Option(help="Comma-separated pool, to preview without a coordinator.")] = None,
    log_config: LogConfigOption = None,
    max_age_days: MaxAgeOption = None,
    expired_rounds: ExpiredRoundsOption = None,
    min_centroid_size: CentroidFloorOption = MIN_CENTROID_SIZE,
    min_cell_size: CellFloorOption = MIN_CELL_SIZE,
    as_json: JsonOption = False,
) -> None:
    """Show exactly what an upload would send. Nothing is sent or recorded."""
    from fedrouter.client.upload.preview import preview_offline, preview_upload

    settings = _create_settings(min_centroid_size, min_cell_size, max_age_days, expired_rounds)
    if models is not None:
        names = [name.strip() for name in models.split(",")]
        preview = preview_offline(log, names, state_directory, log_config=log_config, settings=settings)
    elif credentials is not None:
        member = load_credentials(credentials)
        preview = preview_upload(log, member, state_directory, log_config=log_config, settings=settings)
    else:
        raise typer.BadParameter("give --credentials or --models")
    print_result(preview, as_json, _format_preview(preview))


def _format_preview(preview: "Preview") -> str:
    fields = msgspec.to_builtins(preview)
    centroids, statistics = fields.pop("centroids"), fields.pop("statistics")
    local_fields = {name: fields.pop(name) for name in ("byte_count", "upload_digest", "content_digest")}
    rows, period_sums = [], fields.pop("period_sums")
    period_text = f"And these sums by period:\n{format_value(period_sums)}\n\n" if period_sums else ""
    for index, entry in enumerate(centroids):
        start = " ".join(f"{value:+.3f}" for value in entry["centroid"][:3])
        leading = {"centroid": index, "queries": entry["size"], "mean_embedding": f"{start} ..."}
        for sums in entry["sums"] or [dict.fromkeys(("model", "count", "quality_sum", "cost_sum"))]:
            rows.append({**leading, **sums})
            leading = dict.fromkeys(leading, "")
    return (
        f"These {len(centroids)} centroids would leave the firm (--json prints every coordinate):\n"
        f"{format_value(rows)}\n\n{period_text}With these identifiers, and nothing else:\n{format_value(fields)}\n\n"
        f"Not transmitted:\n{format_value({**local_fields, **(statistics or {})})}"
    )


@app.command("run")
def run_client(
    log: LogArgument,
    credentials: CredentialsOption,
    state_directory: StateOption,
    log_config: LogConfigOption = None,
    poll_seconds: Annotated[float, typer.Option(min=0.05, help="Longest interval between checks for a round.")] = 10,
    max_rounds: Annotated[int | None, typer.Option(min=1, help="Exit after joining this many rounds.")] = None,
    max_age_days: MaxAgeOption = None,
    expired_rounds: ExpiredRoundsOption = None,
    min_centroid_size: CentroidFloorOption = MIN_CENTROID_SIZE,
    min_cell_size: CellFloorOption = MIN_CELL_SIZE,
    data_directories: client_blend.NodeDirectoriesOption = None,
    node_urls: client_blend.NodeUrlsOption = None,
    node_token_file: client_blend.NodeTokenOption = None,
    node_ca_certificate: client_blend.NodeCertificateOption = None,
    prices: client_blend.PricesOption = "",
    as_json: JsonOption = False,
) -> None:
    """Upload the log in every round and refresh the blend for every table, until stopped.

    HTTPS_PROXY, NO_PROXY and SSL_CERT_FILE are honored.
    """
    from fedrouter.client.upload.participant import join_rounds
    from fedrouter.client.uploader import UploadResult, upload_log

    configure_logging()
    stop_event = threading.Event()
    settings = _create_settings(min_centroid_size, min_cell_size, max_age_days, expired_rounds)
    # Standard error holds only JSON log lines.
    settings = dataclasses.replace(settings, report_progress=None)
    for path in filter(None, (log, log_config)):
        if not path.exists():
            raise InvalidInputError(f"path={str(path)!r} does not exist")
    refresher = client_blend.create_blend_refresher(
        log, log_config, state_directory, data_directories, node_urls, node_token_file, node_ca_certificate, prices
    )

    def request_stop(signal_number: int, frame: object) -> None:
        # An upload in progress finishes first. A second signal ends the process at once, which is also safe.
        signal.signal(signal_number, signal.SIG_DFL)
        stop_event.set()

    def upload(member: Credentials) -> UploadResult:
        return upload_log(log, member, state_directory, log_config=log_config, settings=settings, retry_seconds=10)

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, request_stop)
    round_ids = join_rounds(credentials, upload, stop_event, poll_seconds, max_rounds, refresher.refresh_blend)
    print_result({"round_ids": round_ids}, as_json)


@app.command("erase")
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
    from fedrouter.cli.client_erasure import (
        CopyReport,
        check_data_directories,
        erase_copies,
        find_erased_decisions,
        list_blend_paths,
        list_other_attempts,
    )
    from fedrouter.client.erasure.erase import ErasureReport, Identifiers, erase_rows, hash_identifiers
    from fedrouter.client.erasure.pending_erasures import add_pending_decisions, delete_pending_decisions
    from fedrouter.formats.files import BLEND_FILE_NAME
    from fedrouter.router.erasure import delete_partial_files

    try:
        lines = query_id_file.read_text(encoding="utf-8-sig").splitlines() if query_id_file else []
    except UnicodeError as error:
        raise InvalidInputError(f"query_id_file={str(query_id_file)!r} is not UTF-8 text") from error
    query_ids = [*(query_id or ()), *filter(str.strip, lines)]
    query_ids += [value for directory in data_directory or () for value in list_other_attempts(directory, query_ids)]
    identifiers: Identifiers = {"query_id": query_ids, "client": client or (), "matter": matter or ()}
    if not any(identifiers.values()):
        raise typer.BadParameter("give --query-id, --query-id-file, --client or --matter")
    if client and matter:
        raise InvalidInputError(
            "--client does not narrow --matter: this would erase all of the client's rows, and that matter of every "
            "client. Run one command for each if you mean both, or erase one client's matter with --query-id-file",
            "ambiguous_erasure",
        )
    member = load_credentials(credentials) if credentials else None
    check_data_directories(data_directory or ())
    if not (state_directory or data_directory or blend):
        raise typer.BadParameter("give --state-directory, --data-directory or --blend")
    report, copies = ErasureReport(), None
    hashes_by_directory = find_erased_decisions(identifiers, data_directory or ())
    decision_hashes = set().union(*hashes_by_directory.values())

    def erase_decisions(unattributed_hashes: Set[int]) -> None:
        nonlocal report
        decision_hashes.update(unattributed_hashes)
        if state_directory:
            report = erase_rows(
                state_directory,
                identifiers,
                member,
                dry_run=dry_run,
                cache_directory=cache_directory,
                decision_hashes=decision_hashes,
            )
        for directory, hashes in () if dry_run else hashes_by_directory.items():
            if state_directory:
                delete_pending_decisions(directory, hash_identifiers(identifiers))
            else:
                add_pending_decisions(directory, hash_identifiers(identifiers), hashes | unattributed_hashes)

    erase_decisions(set())
    blend = list_blend_paths(state_directory, blend or ())
    if data_directory or blend:
        copies, unmatched_count = erase_copies(
            state_directory,
            identifiers,
            data_directory or (),
            blend,
            unattributed,
            dry_run,
            decision_hashes,
            erase_decisions,
        )
        report = msgspec.structs.replace(report, unmatched_identifier_count=unmatched_count)
    if state_directory and not dry_run:
        delete_partial_files(state_directory, BLEND_FILE_NAME)
    if report.query_count == 0 and not (state_directory and decision_hashes) and copies in (None, CopyReport()):
        raise NotFoundError(
            "no row of the ledger or record of a node has one of these identifiers; check their spelling and "
            "the log's query_id, client and matter columns"
            + (". Later rows with them are withheld" if state_directory and not dry_run else "")
        )
    fields = msgspec.structs.asdict(report) | (msgspec.structs.asdict(copies) if copies else {})
    text = format_value({**fields, "uploads": [_format_release(record) for record in report.uploads]})
    if not data_directory:
        text += "\nRouting nodes and blends may hold these queries too: repeat this with --data-directory and --blend."
    elif not state_directory:
        text += "\nUploads may hold these queries too: repeat this command, and add --state-directory."
    print_result(fields, as_json, text)


@app.command("history")
def list_releases(state_directory: StateOption, as_json: JsonOption = False) -> None:
    """List every upload, erasure, resolved hold and reset in the ledger."""
    from fedrouter.client.erasure.erase import describe_release

    store = client_holds.open_ledger_store(state_directory)
    records = [describe_release(store, release) for release in store.load_header().releases]
    print_result(records, as_json, format_value([_format_release(record) for record in records]))


def _format_release(record: "ReleaseRecord") -> dict[str, Any]:
    fields = msgspec.structs.asdict(record)
    return {"time": datetime.fromtimestamp(fields.pop("time_ms") // 1000, UTC).isoformat(), **fields}


@app.command("confirm-ledger")
def confirm_release_ledger(
    credentials: CredentialsOption, state_directory: StateOption, as_json: JsonOption = False
) -> None:
    """After a restore of the coordinator, state that the state directory was neither restored nor lost."""
    from fedrouter.client.upload.session import open_session
    from fedrouter.http.transport import CoordinatorConnection

    with (
        CoordinatorConnection(load_credentials(credentials)) as connection,
        open_session(connection, state_directory) as session,
    ):
        header = session.store.load_header()
        session.confirm_ledger(header)
    print_result({"ledger_sequence": header.sequence}, as_json)


@app.command("reset-ledger")
def reset_release_ledger(
    log: LogArgument,
    credentials: CredentialsOption,
    state_directory: StateOption,
    log_config: LogConfigOption = None,
    force: Annotated[bool, typer.Option("--force", help="Reset a ledger that is still usable.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Start again after losing the ledger. No query that is now in LOG will ever be released again."""
    from fedrouter.client.erasure.erase import reset_ledger

    settings = ReleaseSettings(report_progress=_ProgressPrinter())
    member = load_credentials(credentials)
    report = reset_ledger(log, member, state_directory, log_config=log_config, settings=settings, force=force)
    print_result(report, as_json)


register_commands(app)
app.add_typer(client_holds.app, name="holds")
app.command("calibrate")(calibrate_models)
