"""`fedrouter client check|evaluate|blend`: commands that read a log and send nothing from it.

Libraries are imported inside each command, so that the other client commands start quickly.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedrouter.cli.client_blend import CostWeightOption, PricesOption
from fedrouter.cli.output import JsonOption, StoreUrlOption, format_value, print_result
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.upload.session import download_table
from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.federation import ModelSpec, parse_model_list
from fedrouter.formats.files import create_private_directory
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.table import TableData, decode_table
from fedrouter.http.transport import CoordinatorConnection

if TYPE_CHECKING:
    from fedrouter.client.evaluation.comparison import EvaluationReport
    from fedrouter.client.logs.check import CheckResult
    from fedrouter.client.logs.source import FileLog
    from fedrouter.policy.table.blend import Blend

LogArgument = Annotated[list[Path], typer.Argument(metavar="LOG...", help="Log files or directories.")]
LogConfigOption = Annotated[Path | None, typer.Option("--log-config", help="TOML file of import settings.")]
OptionalCredentials = Annotated[
    Path | None, typer.Option("--credentials", envvar="FEDROUTER_CREDENTIALS", help="Credentials file.")
]
TableOption = Annotated[Path | None, typer.Option("--table", help="Table file. Default: the latest published table.")]
CacheOption = Annotated[
    Path | None,
    typer.Option(
        "--state-directory",
        envvar="FEDROUTER_STATE_DIRECTORY",
        help="Leave out the rows erased here, and reuse the text embeddings cached here.",
    ),
]

_RETRY_SECONDS = 5.0


def register_commands(app: typer.Typer) -> None:
    app.command("check")(run_check)
    app.command("evaluate")(run_evaluation)
    app.command("blend")(write_blend)


def run_check(
    log: LogArgument,
    log_config: LogConfigOption = None,
    credentials: OptionalCredentials = None,
    models: Annotated[str | None, typer.Option(help="Comma-separated pool. Default: the federation's.")] = None,
    embedder: Annotated[
        str | None, typer.Option(help="Embedder for text, as in `coordinator init`. Default: the federation's.")
    ] = None,
    state_directory: Annotated[
        Path | None, typer.Option(envvar="FEDROUTER_STATE_DIRECTORY", help="Also check the release ledger here.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Try a summary of the log and report what it would use, skip and merge. Nothing is uploaded or stored."""
    from fedrouter.client.ledger.store import LedgerStore
    from fedrouter.client.logs.check import check_log
    from fedrouter.client.summarize.summarizer import DEFAULT_SETTINGS
    from fedrouter.client.upload.session import LedgerSession, fetch_status
    from fedrouter.embedders import resolve_embedder

    source, settings, space, ledger = open_firm_log(log, log_config, state_directory), DEFAULT_SETTINGS, None, None
    pool: Sequence[str | ModelSpec] | None = split_names(models)
    store = LedgerStore(state_directory) if state_directory else None
    with ExitStack() as stack:
        if store:
            with store.hold_lock():
                ledger = store.load_ledger()
        if credentials:
            connection = stack.enter_context(CoordinatorConnection(load_credentials(credentials), _RETRY_SECONDS))
            status = fetch_status(connection)
            pool, space = pool or (status.open_round or status).models, status.embedding_space
            settings = ReleaseSettings(min_centroid_size=status.min_centroid_size, min_cell_size=status.min_cell_size)
            source.set_default_embedder(status.embedder, connection.fetch_file)
            if store and ledger:
                LedgerSession(connection, store).check_ledger(ledger.header)
        if embedder:
            source.set_default_embedder(resolve_embedder(embedder))
        result = check_log(source, pool, space, settings, ledger)
    print_result(result, as_json, _format_check(result))
    raise typer.Exit(0 if result.is_ready else 1)


def _format_check(result: "CheckResult") -> str:
    fields = msgspec.to_builtins(result)
    suggestion = fields.pop("suggested_row_identity")
    lines = [format_value({key: value for key, value in fields.items() if not isinstance(value, list) and value != {}})]
    for problem in result.problems:
        lines.append(f"{'invalid' if problem.is_invalid else 'skipped'}: {problem.code}, row_count={problem.row_count}")
        lines += [f"  {problem.description}", f"  first at {', '.join(problem.first_rows)}"]
    lines += [f"warning: {warning}" for warning in result.warnings]
    if suggestion:
        lines.append(
            f"suggestion: each query has its own {suggestion}. If it is never reused or rewritten, add "
            f'row_identity = "{suggestion}" to the log config, so that no new row is held as a possible copy'
        )
    return "\n".join(lines + [f"not ready: {error}" for error in result.errors])


def run_evaluation(
    log: LogArgument,
    log_config: LogConfigOption = None,
    credentials: OptionalCredentials = None,
    table_path: TableOption = None,
    state_directory: CacheOption = None,
    cost_weight: Annotated[float | None, typer.Option(min=0, help="Quality points per USD. Default: 10.")] = None,
    budget: Annotated[float | None, typer.Option(min=0, help="Find the cost_weight for this USD per query.")] = None,
    min_quality: Annotated[float | None, typer.Option(min=0, max=1, help="Find it for this mean quality.")] = None,
    allowed_models: Annotated[str | None, typer.Option(help="Comma-separated models that may be chosen.")] = None,
    prices: PricesOption = "",
    plot: Annotated[Path | None, typer.Option(help="Write the frontier as a PNG, SVG or PDF file.")] = None,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Compare the shared table with the firm's own router and its best single model on held-out rows."""
    from fedrouter.client.evaluation.comparison import compare_routers, hold_out_rows
    from fedrouter.client.evaluation.cost_weight import recommend_cost_weight
    from fedrouter.policy.table.blend import apply_blend
    from fedrouter.policy.table.routing_table import DEFAULT_COST_WEIGHT

    has_target, names, recommendation = (
        budget is not None or min_quality is not None,
        split_names(allowed_models),
        None,
    )
    if has_target and cost_weight is not None:
        raise typer.BadParameter("--cost-weight excludes --budget and --min-quality")
    if plot and plot.suffix.lower() not in (".png", ".svg", ".pdf"):
        raise typer.BadParameter("--plot must end in .png, .svg or .pdf")
    table = _load_table(table_path, credentials, state_directory, store_url)
    if unknown_names := set(names or ()) - {model.name for model in table.header.models}:
        raise typer.BadParameter(f"--allowed-models has {sorted(unknown_names)}, which are not in the pool")
    with _lock_firm_log(log, log_config, state_directory, store_url, table, stores_rows=False) as source:
        data = hold_out_rows(source, table)
        blend = _create_blend(source, table, prices) if has_target else None
    if blend:
        blended_table, own_prices = apply_blend(table, blend), blend.header.prices
        recommendation = recommend_cost_weight(blended_table, data.rows, budget, min_quality, names, own_prices)
        cost_weight = recommendation.cost_weight
    report = compare_routers(data, DEFAULT_COST_WEIGHT if cost_weight is None else cost_weight, names)
    if plot:
        from fedrouter.client.evaluation.plot import save_frontier_plot

        save_frontier_plot(report, plot)
    text = _format_report(report)
    if recommendation:
        text += (
            f"\nUse cost_weight={recommendation.cost_weight:g}. With all allowed models, the table then predicts "
            f"quality {recommendation.expected_quality:.3f} at {recommendation.expected_cost:.3g} USD per query."
        )
    print_result(msgspec.to_builtins(report) | {"recommendation": recommendation}, as_json, text)


def write_blend(
    log: LogArgument,
    output: Annotated[Path, typer.Option(help="Blend file to write. It holds embeddings: keep it inside the firm.")],
    log_config: LogConfigOption = None,
    credentials: OptionalCredentials = None,
    table_path: TableOption = None,
    state_directory: CacheOption = None,
    prices: PricesOption = "",
    cost_weight: CostWeightOption = None,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a sample of the log that `router serve --blend` combines with this and every later table."""
    table = _load_table(table_path, credentials, state_directory, store_url)
    with _lock_firm_log(log, log_config, state_directory, store_url, table, stores_rows=True) as source:
        blend = _create_blend(source, table, prices, cost_weight)
        blend.save(output)
    print_result({"output": output, "blend_digest": blend.digest, "row_count": len(blend.quality)}, as_json)


def _create_blend(source: "FileLog", table: TableData, prices: str, cost_weight: float | None = None) -> "Blend":
    from fedrouter.client.evaluation.blend_sample import create_blend
    from fedrouter.policy.table.routing_table import RoutingTable

    models = parse_model_list(prices) if prices else ()
    return create_blend(source, RoutingTable(table), prices=models, cost_weight=cost_weight)


@contextmanager
def _lock_firm_log(
    paths: list[Path], log_config: Path | None, state_directory: Path | None, store_url: str | None, table: TableData,
    *, stores_rows: bool,
) -> Iterator["FileLog"]:  # fmt: skip
    """Yield the log. If the block `stores_rows`, or reading fills the embedding cache, no erasure can run meanwhile."""
    from fedrouter.client.erasure.firm_erasures import load_firm_erasures
    from fedrouter.client.ledger.store import LedgerStore
    from fedrouter.firm_store.core import FirmStore

    source = open_firm_log(paths, log_config, state_directory)
    source.set_default_embedder(table.header.embedder)
    if not state_directory and source.config.embedder and source.config.embedder.base_url:
        raise InvalidInputError(
            "the log config names a hosted embedder, which must get no erased text; pass the firm's --state-directory, "
            "or a new directory if the firm has none",
            "missing_state_directory",
        )
    uses_cache = source.embedder and not source.embedder.is_inline
    store = LedgerStore(state_directory) if state_directory else None
    with store.hold_lock() if store and (stores_rows or uses_cache) else nullcontext():
        source.erased_set = load_firm_erasures(store, FirmStore(store_url, None) if store_url else None)
        yield source


def open_firm_log(paths: list[Path], log_config: Path | None, state_directory: Path | None) -> "FileLog":
    from fedrouter.client.ledger.store import LedgerStore
    from fedrouter.client.logs import open_log
    from fedrouter.client.logs.firm_log import open_filtered_log

    if state_directory is None:
        return open_log(paths, log_config)
    store = LedgerStore(state_directory)
    return open_filtered_log(paths, log_config, store, store.load_header())


def update_state_directory(state_directory: Path, store_url: str | None, credentials: Credentials | None) -> None:
    """Fetch the ledger and the grades of a shared store. Refuse a directory that has one if `store_url` is missing.

    Without a store, get the erasures that a restored backup lacks.
    """
    from fedrouter.client.grade_copy import get_copy_directory, update_grade_copy
    from fedrouter.client.ledger.store import LedgerStore
    from fedrouter.client.upload.release_records import find_record_directory, restore_recorded_erasures
    from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
    from fedrouter.integrations.client_sent_logs import ClientSentLogs

    if store_url:
        try:
            LedgerStore(state_directory, store_url, credentials).fetch_ledger()
        except RetryLaterError as error:
            if error.code != "ledger_locked":  # The holder of the lock has fetched the ledger.
                raise
        with FirmStore(store_url, None, credentials) as store:
            with suppress(StoreUnavailableError):  # `update_grade_copy` reports it.
                ClientSentLogs(store, state_directory).send_missing_rows()
            update_grade_copy(store, state_directory)
    elif (path := get_copy_directory(state_directory)).exists():
        raise InvalidInputError(
            f"state_directory={str(state_directory)!r} belongs to a shared firm store, which may have later erasures; "
            f"give --store-url, or delete {path} if the firm no longer uses that store",
            "store_url_missing",
        )
    else:
        ledger_store = LedgerStore(state_directory)
        restore_recorded_erasures(ledger_store, ledger_store.recover_header(), find_record_directory(ledger_store))


def check_state_directory(connection: CoordinatorConnection, state_directory: Path) -> None:
    """Refuse a missing or old ledger, which lacks the later erasures. This takes no lock, so an upload may run."""
    from fedrouter.client.ledger.store import LedgerStore
    from fedrouter.client.upload.session import LedgerSession

    session = LedgerSession(connection, LedgerStore(create_private_directory(state_directory)))
    session.check_ledger(session.store.load_header())


def split_names(names: str | None) -> list[str] | None:
    return None if names is None else [name.strip() for name in names.split(",") if name.strip()]


def _load_table(
    table_path: Path | None, credentials_path: Path | None, state_directory: Path | None, store_url: str | None
) -> TableData:
    """Read or download a table. With credentials, its signature is verified."""
    credentials = load_credentials(credentials_path) if credentials_path else None
    if state_directory:
        update_state_directory(state_directory, store_url, credentials)
    if state_directory and credentials and credentials.role == "firm":
        # A table file also works without a coordinator.
        with (
            suppress(RetryLaterError) if table_path else nullcontext(),
            CoordinatorConnection(credentials, _RETRY_SECONDS) as connection,
        ):
            check_state_directory(connection, state_directory)
    if table_path:
        return decode_table(table_path.read_bytes(), credentials.public_key if credentials else None)[0]
    if credentials is None:
        raise typer.BadParameter("give --credentials or --table")
    with CoordinatorConnection(credentials, _RETRY_SECONDS) as connection:
        version = connection.fetch_json("GET", "/v1/federation", FederationStatus).table_version
        if version is None:
            raise RetryLaterError("the federation has not published a table yet", "no_table")
        table = download_table(connection, version, state_directory)
        if table.header.embedder:
            from fedrouter.embedders import fetch_embedder_files

            fetch_embedder_files(table.header.embedder, fetch_file=connection.fetch_file)
    return table


def _format_report(report: "EvaluationReport") -> str:
    rows = [
        {
            "router": result.router,
            "quality": str(result.quality),
            "USD per query": str(result.cost),
            "utility": str(result.utility),
            "shared table's gain": str(result.shared_table_gain) if index else None,
            "unmeasurable": f"{result.unmeasurable_share:.1%}",
        }
        for index, result in enumerate(report.results)
    ]
    origin = {
        "later_than_table": "all later than the table",
        "random": "drawn at random; if they were uploaded, the table has seen them, which favors it slightly",
    }
    return (
        f"Table {report.table_version} at cost_weight={report.results[0].cost_weight:g}, with 95% intervals.\n"
        f"Held out: {report.held_out_row_count} of {report.row_count} rows, {origin[report.held_out_rows]}.\n"
        f"Models: {', '.join(report.measured_models)}. Best single model: {report.best_single_model}.\n\n"
        f"{format_value(rows)}\n\n"
        f"Unrestricted, the table sends {report.untried_share:.1%} of queries to models that this log lacks. "
        f"It predicts {report.predicted_gain_from_untried_models:+.4f} more utility from them, which is not measurable."
    )
