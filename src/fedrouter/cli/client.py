"""`fedrouter client`: the commands that a firm runs on its own log. Heavy modules are imported per command."""

import contextlib
import dataclasses
import signal
import sys
import threading
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedrouter.cli import client_blend, client_holds
from fedrouter.cli.client_calibration import calibrate_models
from fedrouter.cli.client_erasure import erase_queries, format_release
from fedrouter.cli.client_holds import StateOption
from fedrouter.cli.client_logs import LogConfigOption, OptionalCredentials, register_commands
from fedrouter.cli.client_preview import format_preview
from fedrouter.cli.output import (
    CredentialsOption,
    JsonOption,
    StoreUrlOption,
    format_value,
    print_progress,
    print_result,
)
from fedrouter.client.settings import ReleaseSettings
from fedrouter.errors import FedRouterError, InvalidInputError, convert_os_errors
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE
from fedrouter.http.transport import load_change_file
from fedrouter.logging_setup import configure_logging

if TYPE_CHECKING:
    from fedrouter.client.uploader import UploadResult
    from fedrouter.http.transport import CoordinatorConnection

# The status 1 of `upload` means that nothing was sent.
_NODE_FAILURE_STATUS = 3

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
    int | None, typer.Option("--expired-rounds", min=0, help="Number of uploads that repeat a sum of rotated rows.")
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
    store_url: StoreUrlOption = None,
    node_urls: client_blend.NodeUrlsOption = None,
    node_token_file: client_blend.NodeTokenOption = None,
    node_ca_certificate: client_blend.NodeCertificateOption = None,
    prices: client_blend.PricesOption = "",
    cost_weight: client_blend.CostWeightOption = None,
    as_json: JsonOption = False,
) -> None:
    """Summarize the log and upload it to the open round. Running it again is safe."""
    from fedrouter.client.uploader import upload_log
    from fedrouter.http.transport import MIN_CONTACT_TIMEOUT_SECONDS, CoordinatorConnection

    member = load_credentials(credentials)
    refresher, erasure_sender = client_blend.connect_nodes(
        log, log_config, state_directory, data_directories, node_urls, node_token_file, node_ca_certificate, prices,
        cost_weight, member, store_url,
    )  # fmt: skip
    settings = _create_settings(min_centroid_size, min_cell_size, max_age_days, expired_rounds)
    # For the feedback keys, and for a judge that waits. The second call reports an error.
    if node_urls or not store_url:
        with contextlib.suppress(FedRouterError, OSError):
            erasure_sender.send_erasures()
    erasure_sender.send_missing_rows()
    has_blend = bool(refresher.list_node_directories() or refresher.send_blend or prices or cost_weight is not None)
    contact_timeout_seconds = max(retry_seconds, MIN_CONTACT_TIMEOUT_SECONDS)
    with CoordinatorConnection(member, retry_seconds, contact_timeout_seconds=contact_timeout_seconds) as connection:
        result = upload_log(
            log,
            connection,
            state_directory,
            log_config=log_config,
            settings=replace(settings, accepted_embedding_space=accept_embedding_space),
            approved_digest=approved_digest,
            retry_seconds=retry_seconds,
            store_url=store_url,
            prepare_blend=has_blend,
        )
        failure = None
        try:
            with convert_os_errors():
                if has_blend:
                    try:
                        erasure_sender.send_erasures()
                    finally:
                        refresher.refresh_blend(connection)
        except FedRouterError as error:
            failure = error
    receipt = result.receipt
    outcome = "acknowledged the upload" if result.was_sent else "had already acknowledged this firm's upload"
    fields = {"credited_weight": receipt.credited_weight, "upload_digest": receipt.upload_digest}
    statistics = msgspec.structs.asdict(result.statistics) if result.statistics else {}
    details = format_value({name: value for name, value in {**fields, **statistics}.items() if value != ""})
    error_fields = {"error": {"code": failure.code, "message": str(failure)}} if failure else {}
    print_result(
        msgspec.structs.asdict(result) | error_fields, as_json, f"Round {result.round_id} {outcome}.\n{details}"
    )
    if failure:
        print_progress(f"error: the upload is in the round, but the nodes were not updated: {failure}")
        raise typer.Exit(_NODE_FAILURE_STATUS if failure.exit_status == 1 else failure.exit_status)


@app.command("preview")
def preview_summary(
    log: LogArgument,
    state_directory: StateOption,
    credentials: OptionalCredentials = None,
    models: Annotated[str | None, typer.Option(help="Comma-separated pool, to preview without a coordinator.")] = None,
    embedder: Annotated[str | None, typer.Option(help="With --models: the federation's, such as `default`.")] = None,
    log_config: LogConfigOption = None,
    max_age_days: MaxAgeOption = None,
    expired_rounds: ExpiredRoundsOption = None,
    min_centroid_size: CentroidFloorOption = MIN_CENTROID_SIZE,
    min_cell_size: CellFloorOption = MIN_CELL_SIZE,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the words that an upload would disclose, and then all of it. Only a hosted embedder is sent anything."""
    from fedrouter.client.upload.preview import preview_offline, preview_upload

    settings = _create_settings(min_centroid_size, min_cell_size, max_age_days, expired_rounds)
    if store_url:
        client_holds.open_ledger_store(state_directory, store_url).fetch_ledger()
    if models is not None:
        names = [name.strip() for name in models.split(",")]
        preview = preview_offline(
            log, names, state_directory, log_config=log_config, embedder=embedder, settings=settings
        )
    elif embedder is not None:
        raise typer.BadParameter("--embedder needs --models; with --credentials, the federation's embedder applies")
    elif credentials is not None:
        member = load_credentials(credentials)
        preview = preview_upload(
            log, member, state_directory, log_config=log_config, settings=settings, store_url=store_url
        )
    else:
        raise typer.BadParameter("give --credentials or --models")
    print_result(preview, as_json, format_preview(preview))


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
    store_url: StoreUrlOption = None,
    node_urls: client_blend.NodeUrlsOption = None,
    node_token_file: client_blend.NodeTokenOption = None,
    node_ca_certificate: client_blend.NodeCertificateOption = None,
    prices: client_blend.PricesOption = "",
    cost_weight: client_blend.CostWeightOption = None,
    as_json: JsonOption = False,
) -> None:
    """Upload the log in every round and refresh the blend for every table, until stopped.

    HTTPS_PROXY, NO_PROXY and SSL_CERT_FILE are honored.
    """
    from fedrouter.client.upload.participant import join_rounds
    from fedrouter.client.upload.warm_up import warm_up_client
    from fedrouter.client.uploader import catch_up_ledger, upload_log

    configure_logging()
    stop_event = threading.Event()
    settings = _create_settings(min_centroid_size, min_cell_size, max_age_days, expired_rounds)
    # Standard error holds only JSON log lines.
    settings = dataclasses.replace(settings, report_progress=None)
    for path in filter(None, (log, log_config)):
        if not path.exists():
            raise InvalidInputError(f"path={str(path)!r} does not exist")
    refresher, erasure_sender = client_blend.connect_nodes(
        log, log_config, state_directory, data_directories, node_urls, node_token_file, node_ca_certificate, prices,
        cost_weight, load_credentials(credentials), store_url,
    )  # fmt: skip
    refresher.catch_up_ledger = partial(catch_up_ledger, log=log, log_config=log_config, settings=settings)

    def request_stop(signal_number: int, frame: object) -> None:
        # An upload in progress finishes first, if the coordinator answers. A second signal ends the process, safely.
        signal.signal(signal_number, signal.SIG_DFL)
        stop_event.set()

    def upload(connection: "CoordinatorConnection") -> "UploadResult":
        erasure_sender.send_missing_rows()
        return upload_log(
            log, connection, state_directory, log_config=log_config, settings=settings, retry_seconds=10,
            store_url=store_url, prepare_blend=True,
        )  # fmt: skip

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, request_stop)
    load_change_file(state_directory / "changes.json", load_credentials(credentials).public_key)
    with erasure_sender.send_periodically(poll_seconds):
        round_ids = join_rounds(
            credentials, upload, stop_event, poll_seconds, max_rounds, refresher.refresh_blend, refresher.prepare_blend,
            partial(warm_up_client, log_config),
        )  # fmt: skip
    print_result({"round_ids": round_ids}, as_json)


app.command("erase")(erase_queries)


@app.command("history")
def list_releases(state_directory: StateOption, store_url: StoreUrlOption = None, as_json: JsonOption = False) -> None:
    """List every upload, erasure, resolved hold and reset in the ledger."""
    from fedrouter.client.erasure.erase import describe_release

    store = client_holds.open_ledger_store(state_directory, store_url)
    store.fetch_ledger()
    records = [describe_release(store, release) for release in store.load_header().releases]
    print_result(records, as_json, format_value([format_release(record) for record in records]))


@app.command("confirm-ledger")
def confirm_release_ledger(
    credentials: CredentialsOption,
    state_directory: StateOption,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """After a restore of the coordinator, state that the ledger has the firm's last upload."""
    from fedrouter.client.upload.session import open_session
    from fedrouter.http.transport import CoordinatorConnection

    with (
        CoordinatorConnection(load_credentials(credentials)) as connection,
        open_session(connection, state_directory, store_url) as session,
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
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Start again after losing the ledger. No query that is now in LOG will ever be released again."""
    from fedrouter.client.erasure.reset import reset_ledger

    settings = ReleaseSettings(report_progress=_ProgressPrinter())
    member = load_credentials(credentials)
    report = reset_ledger(
        log, member, state_directory, log_config=log_config, settings=settings, force=force, store_url=store_url
    )
    print_result(report, as_json)


register_commands(app)
app.add_typer(client_holds.app, name="holds")
app.command("calibrate")(calibrate_models)
