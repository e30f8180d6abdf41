"""What the `fedrouter admin` commands share."""

from datetime import UTC, datetime
from typing import Any

import msgspec
import typer

from fedrouter.cli.output import format_value, print_result
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.coordinator.rounds.rules import format_coverage
from fedrouter.formats.credentials import load_credentials


def create_admin_client(context: typer.Context) -> AdminClient:
    """Connect with the options of `fedrouter admin`. They are checked here so that `--help` works without them."""
    options = context.find_root().params
    if options["credentials"] is None:
        raise typer.BadParameter("give it before the command, or set FEDROUTER_CREDENTIALS", param_hint="--credentials")
    client = AdminClient(load_credentials(options["credentials"]), options["retry_seconds"])
    return context.with_resource(client)


def create_publishing_client(context: typer.Context) -> AdminClient:
    """Connect for a command that leads to a table, and first return the changes that the store has lost."""
    client = create_admin_client(context)
    client.return_changes()
    return client


def print_reply(reply: object, as_json: bool) -> None:
    """Print like `print_result`, with times as dates and coverages as percentages in the text form."""
    print_result(reply, as_json, None if as_json else format_reply(reply))


def format_reply(reply: object) -> str:
    return format_value(_format_fields(msgspec.to_builtins(reply, enc_hook=str)))


def _format_fields(value: Any, key: str = "") -> Any:
    if isinstance(value, list | tuple):
        return [_format_fields(entry) for entry in value]
    if isinstance(value, dict):
        return {name.removesuffix("_ms"): _format_fields(entry, name) for name, entry in value.items()}
    if key.endswith("_ms") and value is not None:
        return f"{datetime.fromtimestamp(value / 1000, UTC):%Y-%m-%dT%H:%M:%SZ}"
    return format_coverage(value) if key.endswith("coverage") else value
