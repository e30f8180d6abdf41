"""`fedrouter client holds`: the rows that wait until the firm says whether they are new."""

from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from fedrouter.cli.output import JsonOption, StoreUrlOption, format_value, print_result
from fedrouter.errors import NotFoundError

if TYPE_CHECKING:
    from fedrouter.client.ledger.state import Hold
    from fedrouter.client.ledger.store import LedgerStore

app = typer.Typer(help="List and resolve rows that may be rewritten copies of uploaded ones.", no_args_is_help=True)

StateOption = Annotated[
    Path, typer.Option("--state-directory", envvar="FEDROUTER_STATE_DIRECTORY", help="Directory of the release ledger.")
]


@app.command("list")
def list_holds(
    state_directory: StateOption,
    include_resolved: Annotated[bool, typer.Option("--all", help="Also list the resolved holds.")] = False,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the holds that wait for an answer."""
    store = open_ledger_store(state_directory, store_url)
    with store.hold_lock():
        holds = [hold for hold in store.load_header().holds if include_resolved or hold.resolution is None]
    print_result(holds, as_json, format_value(list(map(_format_hold, holds))) if holds else "No rows are held.")


@app.command("resolve")
def resolve_held_rows(
    hold_id: Annotated[int, typer.Argument(metavar="ID", help="A hold_id from `holds list`.")],
    state_directory: StateOption,
    is_new: Annotated[bool, typer.Option("--new", help="None of the rows was in the log before. Upload them.")] = False,
    is_rewritten: Annotated[
        bool, typer.Option("--rewritten", help="Some or all are edited copies of earlier rows. Withhold them.")
    ] = False,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Record whether the rows of a hold are new. The next upload applies the answer."""
    from fedrouter.client.ledger.holds import resolve_hold
    from fedrouter.client.upload.release_records import save_release_inputs

    if is_new == is_rewritten:
        raise typer.BadParameter("give either --new or --rewritten")
    store = open_ledger_store(state_directory, store_url)
    with store.hold_lock():
        with store.update_ledger() as ledger:
            sequence, hold = ledger.header.sequence, resolve_hold(ledger, hold_id, "new" if is_new else "rewritten")
        if ledger.header.sequence > sequence:
            save_release_inputs(store, ledger.header)
    print_result(hold, as_json, format_value(_format_hold(hold)))


def open_ledger_store(state_directory: Path, store_url: str | None = None) -> "LedgerStore":
    from fedrouter.client.ledger.store import LedgerStore

    if not (store_url or state_directory.is_dir()):
        raise NotFoundError(f"state_directory={str(state_directory)!r} does not exist")
    return LedgerStore(state_directory, store_url)


def _format_hold(hold: "Hold") -> dict[str, Any]:
    return {
        name.removesuffix("_ms"): _format_time(value) if name.endswith("_ms") and value is not None else value
        for name, value in msgspec.structs.asdict(hold).items()
    }


def _format_time(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms // 1000, UTC).isoformat()
