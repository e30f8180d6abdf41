"""`fedrouter client calibrate`. Libraries are imported inside the command, so that the others start quickly."""

import asyncio
import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedrouter.cli.client_blend import CostWeightOption
from fedrouter.cli.client_logs import (
    LogArgument,
    check_state_directory,
    open_firm_log,
    split_names,
    update_state_directory,
)
from fedrouter.cli.output import CredentialsOption, JsonOption, StoreUrlOption, print_result
from fedrouter.errors import ConflictError, RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.files import create_private_directory
from fedrouter.http.transport import CoordinatorConnection

if TYPE_CHECKING:
    from fedrouter.integrations.grading.calibration import CalibrationReport

_DEFAULT_COUNT = 200


def calibrate_models(
    log: LogArgument,
    config: Annotated[Path, typer.Option(help="The gateway config, with [upstreams.NAME] and [judge].")],
    credentials: CredentialsOption,
    state_directory: Annotated[
        Path, typer.Option(envvar="FEDROUTER_STATE_DIRECTORY", help="Queries that were erased here are not sent.")
    ],
    data_directory: Annotated[Path, typer.Option(help="The grades go to its feedback/, as a gateway's do.")],
    max_spend: Annotated[float, typer.Option(min=0, help="USD for all runs on this data directory, with the judge.")],
    grade_count: Annotated[
        int | None,
        typer.Option("--grades", min=1, help="Grades of all runs, on the models where they help most. Default: 200."),
    ] = None,
    models: Annotated[
        str | None, typer.Option(help="Comma-separated. Without --grades, each of them gets every query.")
    ] = None,
    query_count: Annotated[
        int | None,
        typer.Option(
            "--queries",
            min=1,
            max=100_000,
            help="The size of the sample, by default 200. Without --grades, each untried model gets all of it.",
        ),
    ] = None,
    max_output_tokens: Annotated[int, typer.Option(min=1, help="A longer answer gets no grade.")] = 4096,
    cost_weight: CostWeightOption = None,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Show what would run, and call no model.")] = False,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Send logged queries to the models that the firm most needs to know about, and have a judge grade the answers."""
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress

    from fedrouter.client.upload.session import fetch_status, fetch_table
    from fedrouter.integrations.gateway.settings import load_gateway_config
    from fedrouter.integrations.grading.calibration import Calibration
    from fedrouter.policy.table.routing_table import RoutingTable
    from fedrouter.router.settings import NodeSettings
    from fedrouter.router.state.locks import open_private_file, try_lock_file
    from fedrouter.router.state.named_store import join_without_node

    if not math.isfinite(max_spend):
        raise typer.BadParameter("--max-spend must be a finite number")
    settings, member = load_gateway_config(config), load_credentials(credentials)
    store_url = store_url or settings.store_url
    update_state_directory(state_directory, store_url, member)
    source = open_firm_log(log, settings.judge.log_config if settings.judge else None, state_directory)
    node = NodeSettings(
        credentials=member, data_directory=create_private_directory(data_directory), store_url=store_url,
        **msgspec.structs.asdict(settings.node),
    )  # fmt: skip
    join_without_node(node.store, data_directory)
    with open_private_file(data_directory / "calibration.lock") as lock, CoordinatorConnection(member) as connection:
        if not try_lock_file(lock):
            raise ConflictError(f"another calibration is running on data_directory={str(data_directory)!r}")
        status = fetch_status(connection)
        check_state_directory(connection, state_directory)
        source.set_default_embedder(status.embedder, connection.fetch_file)
        is_adaptive = bool(grade_count) or (models is None and query_count is None)
        table = fetch_table(connection, status, state_directory) if is_adaptive else None
        calibration = Calibration(
            source, settings, node, status, state_directory=state_directory, max_spend=max_spend,
            query_count=query_count or _DEFAULT_COUNT, max_output_tokens=max_output_tokens, models=split_names(models),
            table=RoutingTable(table) if table else None, grade_count=grade_count or _DEFAULT_COUNT,
            cost_weight=cost_weight, is_dry_run=is_dry_run,
        )  # fmt: skip
        if calibration.job_count and not is_dry_run:
            with Progress(*Progress.get_default_columns(), MofNCompleteColumn(), console=Console(stderr=True)) as bar:
                task = bar.add_task("Calibrating", total=calibration.job_count)
                asyncio.run(
                    calibration.run_jobs(
                        lambda spend: bar.update(task, advance=1, description=f"${spend:.2f} of ${max_spend:.2f}")
                    )
                )
    report = calibration.create_report()
    print_result(report, as_json, _format_report(report))
    if report.is_outdated:
        raise typer.Exit(RetryLaterError.exit_status)
    raise typer.Exit(1 if report.failures and not report.graded_count else 0)


def _format_report(report: "CalibrationReport") -> str:
    if not report.models:
        return "The log has grades for every model in the gateway config. To run some anyway, give --models."
    lines = [
        f"Models: {', '.join(report.models)}. Queries: {report.query_count}.",
        f"{report.graded_count} answers got a model-labelled score, and {report.remaining_count} remain.",
        *(f"  {model}: {count}" for model, count in report.graded_counts.items()),
        f"All runs together have spent ${report.spend:.4f}.",
        *(f"{count} failed at {cause}." for cause, count in report.failures.items()),
    ]
    if report.has_reached_limit:
        lines.append("The next call could exceed the limit. To continue, run this again with a higher --max-spend.")
    if not (report.graded_count or report.remaining_count):
        lines.append("Earlier runs have made all grades. For more, raise --grades or --queries.")
    if report.is_outdated:
        lines.append("The erasures, exclusions or blocked models changed during the run. To continue, run this again.")
    return "\n".join(lines)
