"""`fedrouter client calibrate`. Libraries are imported inside the command, so that the others start quickly."""

import asyncio
import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedrouter.cli.client_logs import LogArgument, check_state_directory, open_firm_log, split_names
from fedrouter.cli.output import CredentialsOption, JsonOption, print_result
from fedrouter.errors import ConflictError, RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.files import create_private_directory
from fedrouter.http.transport import CoordinatorConnection

if TYPE_CHECKING:
    from fedrouter.integrations.grading.calibration import CalibrationReport


def calibrate_models(
    log: LogArgument,
    config: Annotated[Path, typer.Option(help="The gateway config, with [upstreams.NAME] and [judge].")],
    credentials: CredentialsOption,
    state_directory: Annotated[
        Path, typer.Option(envvar="FEDROUTER_STATE_DIRECTORY", help="Queries that were erased here are not sent.")
    ],
    data_directory: Annotated[Path, typer.Option(help="The grades go to its feedback/, as a gateway's do.")],
    max_spend: Annotated[float, typer.Option(min=0, help="USD for all runs on this data directory, with the judge.")],
    models: Annotated[str | None, typer.Option(help="Comma-separated. Default: those that the log lacks.")] = None,
    query_count: Annotated[int, typer.Option("--queries", min=1, max=100_000, help="Queries per model.")] = 200,
    max_output_tokens: Annotated[int, typer.Option(min=1, help="A longer answer gets no grade.")] = 4096,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Show what would run, and call no model.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Send a sample of the log's queries to models that the firm has not tried, and have a judge model grade them."""
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress

    from fedrouter.client.upload.session import fetch_status
    from fedrouter.integrations.gateway.settings import load_gateway_config
    from fedrouter.integrations.grading.calibration import Calibration
    from fedrouter.router.settings import NodeSettings
    from fedrouter.router.state.locks import open_private_file, try_lock_file

    if not math.isfinite(max_spend):
        raise typer.BadParameter("--max-spend must be a finite number")
    settings, member = load_gateway_config(config), load_credentials(credentials)
    source = open_firm_log(log, settings.judge.log_config if settings.judge else None, state_directory)
    node = NodeSettings(
        credentials=member, data_directory=create_private_directory(data_directory),
        **msgspec.structs.asdict(settings.node),
    )  # fmt: skip
    with open_private_file(data_directory / "calibration.lock") as lock, CoordinatorConnection(member) as connection:
        if not try_lock_file(lock):
            raise ConflictError(f"another calibration is running on data_directory={str(data_directory)!r}")
        status = fetch_status(connection)
        check_state_directory(connection, state_directory)
        source.set_default_embedder(status.embedder, connection.fetch_file)
        calibration = Calibration(
            source, settings, node, status, state_directory=state_directory, max_spend=max_spend,
            query_count=query_count, max_output_tokens=max_output_tokens, models=split_names(models),
            is_dry_run=is_dry_run,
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
        f"All runs together have spent ${report.spend:.4f}.",
        *(f"{count} failed at {cause}." for cause, count in report.failures.items()),
    ]
    if report.has_reached_limit:
        lines.append("The next call could exceed the limit. To continue, run this again with a higher --max-spend.")
    if report.is_outdated:
        lines.append("The erasures, exclusions or blocked models changed during the run. To continue, run this again.")
    return "\n".join(lines)
