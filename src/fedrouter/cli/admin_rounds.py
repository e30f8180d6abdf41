"""`fedrouter admin round`."""

from typing import Annotated

import msgspec
import typer

from fedrouter.cli.admin_context import create_admin_client, create_publishing_client, format_reply, print_reply
from fedrouter.cli.output import JsonOption, print_result
from fedrouter.coordinator.rounds.advice import describe_next_step
from fedrouter.errors import RetryLaterError
from fedrouter.formats.admin_messages import (
    DEFAULT_DEADLINE_SECONDS,
    DELETE_UPLOADS,
    RoundReport,
    RoundSelector,
    Schedule,
)

PRINTED_FIRM_COUNT = 20
_LIST_COLUMNS = ("round_id", "state", "coverage", "upload_count", "firm_count", "table_version", "opened_ms")

app = typer.Typer(help="Open, close, review and inspect rounds.", no_args_is_help=True)

RoundArgument = Annotated[int | None, typer.Argument(min=0, help="Default: the latest round.")]
DeadlineOption = Annotated[float, typer.Option("--deadline-seconds", help="Time from the opening to the seal.")]


def _print_report(report: RoundReport, as_json: bool) -> None:
    fields, notes = msgspec.structs.asdict(report), []
    for key in ("partly_credited_firms", "missing_firms"):
        if len(fields[key]) > PRINTED_FIRM_COUNT:
            notes.append(f"The largest {PRINTED_FIRM_COUNT} of {len(fields[key])} {key} are shown; --json has all.")
            fields[key] = fields[key][:PRINTED_FIRM_COUNT]
    if next_step := describe_next_step(report):
        notes.append(next_step)
    print_result(report, as_json, "\n".join([format_reply(fields), *notes]))


def _print_outcome(report: RoundReport, as_json: bool) -> None:
    _print_report(report, as_json)
    if report.state != "published":
        raise typer.Exit(RetryLaterError.exit_status if report.state == "held" else 1)


@app.command("open")
def open_round(
    context: typer.Context, deadline_seconds: DeadlineOption = DEFAULT_DEADLINE_SECONDS, as_json: JsonOption = False
) -> None:
    """Open a round, which freezes the firms' weights and the model pool."""
    report = create_publishing_client(context).open_round(deadline_seconds)
    names = ("round_id", "state", "firm_count", "deadline_ms")
    print_result(report, as_json, format_reply({name: getattr(report, name) for name in names}))


@app.command("close")
def close_round(context: typer.Context, round_id: RoundArgument = None, as_json: JsonOption = False) -> None:
    """Seal the round and wait for its outcome. Exits with status 1 if it is refused, and 75 if it is held."""
    _print_outcome(create_publishing_client(context).close_round(round_id), as_json)


@app.command("approve")
def approve_round(context: typer.Context, round_id: RoundArgument = None, as_json: JsonOption = False) -> None:
    """Publish a held round's table, with the present pool and prices and without revoked firms."""
    _print_outcome(create_publishing_client(context).approve_round(round_id), as_json)


@app.command("reject")
def reject_round(
    context: typer.Context,
    round_id: RoundArgument = None,
    discard_periods: Annotated[
        bool, typer.Option("--discard-periods", help="Later rounds omit the rows since the table in force was built.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Refuse a held round. The previous table stays in force."""
    _print_report(create_publishing_client(context).reject_round(round_id, discard_periods=discard_periods), as_json)


@app.command("restore-periods")
def restore_periods(context: typer.Context, as_json: JsonOption = False) -> None:
    """Let the next uploads hold the rows of all discarded periods again."""
    print_reply({"restored_range_count": create_admin_client(context).restore_periods()}, as_json)


@app.command("cancel")
def cancel_round(context: typer.Context, round_id: RoundArgument = None, as_json: JsonOption = False) -> None:
    """Refuse the unfinished round whatever its coverage."""
    _print_report(create_admin_client(context).cancel_round(round_id), as_json)


@app.command("delete-uploads")
def delete_uploads(context: typer.Context, round_id: RoundArgument = None, as_json: JsonOption = False) -> None:
    """Delete the stored uploads of every finished round up to this one. Backups keep their copies."""
    print_reply(create_admin_client(context).call(DELETE_UPLOADS, RoundSelector(round_id)), as_json)


@app.command("show")
def show_round(context: typer.Context, round_id: RoundArgument = None, as_json: JsonOption = False) -> None:
    """Show a round's coverage, its missing and flagged firms, and why it was held or refused."""
    _print_report(create_admin_client(context).get_round(round_id), as_json)


@app.command("manifest")
def show_manifest(context: typer.Context, round_id: RoundArgument = None, as_json: JsonOption = False) -> None:
    """List the acknowledged uploads of a round, with their digests."""
    print_reply(create_admin_client(context).get_manifest(round_id), as_json)


@app.command("list")
def list_rounds(context: typer.Context, limit: int = 20, as_json: JsonOption = False) -> None:
    """List rounds, latest first."""
    rounds = create_admin_client(context).list_rounds(limit)
    rows = [{name: getattr(entry, name) for name in _LIST_COLUMNS} for entry in rounds]
    print_result(rounds, as_json, format_reply(rows))


@app.command("schedule")
def schedule_rounds(
    context: typer.Context,
    interval_seconds: Annotated[float | None, typer.Option(help="Time between the openings of two rounds.")] = None,
    deadline_seconds: Annotated[
        float | None, typer.Option(help="Time from the opening to the seal. Default: the interval, at most an hour.")
    ] = None,
    is_off: Annotated[bool, typer.Option("--off", help="Stop opening rounds.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Open rounds automatically. The first opens one interval after the latest round, or now if there is none."""
    if is_off == (interval_seconds is not None):
        raise typer.BadParameter("give either --interval-seconds or --off")
    schedule = None
    if interval_seconds is not None:
        default_seconds = min(interval_seconds, DEFAULT_DEADLINE_SECONDS)
        schedule = Schedule(interval_seconds, default_seconds if deadline_seconds is None else deadline_seconds)
    print_reply({"schedule": create_admin_client(context).set_schedule(schedule).schedule}, as_json)
