"""What the `fedrouter admin` commands share."""

from datetime import UTC, datetime
from typing import Any

import msgspec
import typer

from fedrouter.cli.output import format_value, print_result
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials


def create_admin_client(context: typer.Context) -> AdminClient:
    """Connect with the options of `fedrouter admin`. They are checked here so that `--help` works without them."""
    options = context.find_root().params
    if options["credentials"] is None:
        raise typer.BadParameter("give it before the command, or set FEDROUTER_CREDENTIALS", param_hint="--credentials")
    client = AdminClient(load_credentials(options["credentials"]), options["retry_seconds"])
    return context.with_resource(client)


def print_reply(reply: object, as_json: bool) -> None:
    """Print like `print_result`, with times as dates in the text form."""
    print_result(reply, as_json, None if as_json else format_reply(reply))


def format_reply(reply: object) -> str:
    return format_value(_replace_times(msgspec.to_builtins(reply, enc_hook=str)))


def _replace_times(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_replace_times(entry) for entry in value]
    if not isinstance(value, dict):
        return value
    return {
        key.removesuffix("_ms"): _format_time(entry) if key.endswith("_ms") else _replace_times(entry)
        for key, entry in value.items()
    }


def _format_time(time_ms: int | None) -> str | None:
    return None if time_ms is None else f"{datetime.fromtimestamp(time_ms / 1000, UTC):%Y-%m-%dT%H:%M:%SZ}"
