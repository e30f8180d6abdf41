"""`fedrouter gateway key`: the keys with which users and teams call the firm's gateways."""

import enum
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from fedrouter.cli.output import JsonOption, StoreUrlOption, format_value, print_result
from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.formats.identifiers import canonicalize_label

if TYPE_CHECKING:
    from fedrouter.firm_store.core import FirmStore
    from fedrouter.firm_store.keys import GatewayKey

app = typer.Typer(help="Manage the keys of users and teams. A change needs no restart.", no_args_is_help=True)


class _Role(enum.StrEnum):
    CALLER = "caller"
    REPORTER = "reporter"


class _Setting(enum.StrEnum):
    TEAM = "team"
    MONTHLY_BUDGET = "monthly-budget"
    REQUESTS_PER_MINUTE = "requests-per-minute"
    TOKENS_PER_MINUTE = "tokens-per-minute"
    ALLOWED_MODELS = "allowed-models"
    CLIENT = "client"
    MATTER = "matter"


_DirectoryOption = Annotated[Path | None, typer.Option(help="The gateway's. It is not needed with --store-url.")]
_TeamOption = Annotated[str | None, typer.Option(help="The key counts toward this team's limits and spend.")]
_BudgetOption = Annotated[float | None, typer.Option(help="In USD per calendar month (UTC).")]
_RequestsOption = Annotated[int | None, typer.Option(help="A rate limit over all gateways.")]
_TokensOption = Annotated[int | None, typer.Option(help="A rate limit on input and output tokens together.")]
_ModelsOption = Annotated[list[str] | None, typer.Option(help="Comma-separated names of upstreams.")]
_ClientOption = Annotated[str | None, typer.Option(help="The client of a request that names none.")]
_MatterOption = Annotated[str | None, typer.Option(help="The matter of a request that names none.")]
_KeyIdsArgument = Annotated[
    list[str] | None, typer.Argument(help="IDs, as `key list` shows them.", metavar="KEY_ID...")
]
_UsersOption = Annotated[list[str] | None, typer.Option("--user", help="Select all keys of this user. Repeatable.")]


@app.command("add")
def add_keys(
    users: Annotated[list[str] | None, typer.Option("--user", help="Repeatable, for one key each.")] = None,
    users_file: Annotated[Path | None, typer.Option(help="A UTF-8 file with one user on each line.")] = None,
    team: _TeamOption = None,
    role: Annotated[_Role, typer.Option(help="A reporter opens /report, and calls no model.")] = _Role.CALLER,
    monthly_budget: _BudgetOption = None,
    requests_per_minute: _RequestsOption = None,
    tokens_per_minute: _TokensOption = None,
    allowed_models: _ModelsOption = None,
    client: _ClientOption = None,
    matter: _MatterOption = None,
    data_directory: _DirectoryOption = None,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Create a key for each user, or one for a team. Its secret is printed only now."""
    from fedrouter.firm_store.keys import generate_key, save_keys

    names: list[str | None] = [*map(str.strip, users or ()), *(() if users_file is None else _read_users(users_file))]
    fields = _collect_fields(
        team, monthly_budget, requests_per_minute, tokens_per_minute, allowed_models, client, matter
    )
    entries = [generate_key(fields | {"user": name, "role": role.value}) for name in dict.fromkeys(names or [None])]
    with _open_store(store_url, data_directory, may_create=True) as store:
        store.run(save_keys, [key for key, _ in entries])
    rows = [{"key_id": key.key_id, "user": key.user, "team": key.team, "key": secret} for key, secret in entries]
    print_result(rows if users_file or len(rows) > 1 else rows[0], as_json)


@app.command("list")
def list_keys(
    users: _UsersOption = None,
    team: Annotated[str | None, typer.Option(help="Select the keys of this team.")] = None,
    with_revoked: Annotated[bool, typer.Option("--all", help="Include revoked keys.")] = False,
    data_directory: _DirectoryOption = None,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the keys, with their limits and this month's spend."""
    from fedrouter.firm_store.keys import load_keys
    from fedrouter.firm_store.usage import get_spend
    from fedrouter.formats.usage import get_month

    with _open_store(store_url, data_directory) as store:
        keys = [
            key
            for key in store.run(load_keys)[1]
            if (with_revoked or not key.is_revoked)
            and (team is None or canonicalize_label(team) == canonicalize_label(key.team or ""))
            and (not users or key.has_user(users))
        ]
        _print_keys(keys, as_json, store.run(get_spend, get_month(time.time())))


@app.command("set")
def change_key_settings(
    key_ids: _KeyIdsArgument = None,
    users: _UsersOption = None,
    team: _TeamOption = None,
    monthly_budget: _BudgetOption = None,
    requests_per_minute: _RequestsOption = None,
    tokens_per_minute: _TokensOption = None,
    allowed_models: _ModelsOption = None,
    client: _ClientOption = None,
    matter: _MatterOption = None,
    unset: Annotated[list[_Setting] | None, typer.Option(help="Remove this setting. Repeatable.")] = None,
    data_directory: _DirectoryOption = None,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Change the settings of keys. Their secrets and spend stay. Exit with 75 if a node cannot reach the store."""
    changes = _collect_fields(
        team, monthly_budget, requests_per_minute, tokens_per_minute, allowed_models, client, matter
    )
    changes = {setting.name.lower(): None for setting in unset or ()} | changes
    if not changes:
        raise InvalidInputError("no setting is given, expected one such as --monthly-budget")
    _change_keys(store_url, data_directory, key_ids, users, changes, as_json)


@app.command("revoke")
def revoke_keys(
    key_ids: _KeyIdsArgument = None,
    users: _UsersOption = None,
    data_directory: _DirectoryOption = None,
    store_url: StoreUrlOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke keys for good. Their calls in progress finish. Exit with 75 if a node cannot reach the firm store."""
    _change_keys(store_url, data_directory, key_ids, users, {"is_revoked": True}, as_json)


def _open_store(store_url: str | None, data_directory: Path | None, may_create: bool = False) -> "FirmStore":
    """A key in a store that no gateway reads would never work, and a revocation there would have no effect."""
    from fedrouter.router.state.named_store import open_named_store

    if not store_url and data_directory is not None and not data_directory.is_dir():
        raise InvalidInputError(f"data_directory={str(data_directory)!r} does not exist; start the gateway first")
    return open_named_store(store_url, data_directory, is_reader=not may_create)


def _change_keys(
    store_url: str | None, data_directory: Path | None, key_ids: list[str] | None, users: list[str] | None,
    changes: dict[str, Any], as_json: bool,
) -> None:  # fmt: skip
    from fedrouter.cli.firm_blocks import list_silent_nodes
    from fedrouter.firm_store.keys import change_keys
    from fedrouter.router.state.identity import find_floor_path
    from fedrouter.router.state.key_copies import COPY_SUFFIX, save_key_copy

    if not key_ids and not users:
        raise InvalidInputError("no key is selected, expected a key ID or --user")
    with _open_store(store_url, data_directory) as store:
        keys = store.run(change_keys, set(key_ids or ()), set(users or ()), changes)
        if data_directory is not None and (floor_path := find_floor_path(data_directory)):
            save_key_copy(floor_path.with_suffix(COPY_SUFFIX), keys)  # A stopped gateway may return on an old disk.
        _print_keys(keys, as_json)
        if store.is_shared and list_silent_nodes(store):  # They may still apply the earlier settings.
            raise typer.Exit(RetryLaterError.exit_status)


def _collect_fields(*values: Any) -> dict[str, Any]:
    """`values` are in the order of _Setting."""
    fields: dict[str, Any] = {
        setting.name.lower(): value.strip() if isinstance(value, str) else value
        for setting, value in zip(_Setting, values, strict=True)
        if value is not None
    }
    if "allowed_models" in fields:
        fields["allowed_models"] = [name.strip() for names in fields["allowed_models"] for name in names.split(",")]
    return fields


def _read_users(path: Path) -> list[str]:
    try:
        users = [line.strip() for line in path.read_text(encoding="utf-8-sig").splitlines() if line.strip()]
    except UnicodeError:
        raise InvalidInputError(f"{path} is not UTF-8 text") from None
    if not users:
        raise InvalidInputError(f"{path} names no user, expected one on each line")
    return users


def _print_keys(keys: list["GatewayKey"], as_json: bool, spend_by_scope: dict[str, float] | None = None) -> None:
    names = ("key_id", "user", "role", *(setting.name.lower() for setting in _Setting), "is_revoked")
    rows = [
        {name: getattr(key, name) for name in names}
        | {"created": str(datetime.fromtimestamp(key.creation_time, UTC).date())}
        | ({} if spend_by_scope is None else {"spend": spend_by_scope.get(f"key:{key.key_id}", 0.0)})
        for key in sorted(keys, key=lambda key: (key.team or "", key.user or "", key.creation_time))
    ]
    used_names = {name for row in rows for name, value in row.items() if value not in (None, False)}
    cells = [{name: value for name, value in row.items() if name in used_names} for row in rows]
    print_result(rows, as_json, format_value(cells) if rows else "no keys")
