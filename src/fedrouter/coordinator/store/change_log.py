"""The change log: writing commands to it, and keeping the state and the members equal to its replay."""

from collections.abc import Collection, Sequence
from operator import itemgetter
from typing import Any

import msgspec
from sqlalchemy import ColumnElement, Table, bindparam, delete, exists, func, insert, select, update

from fedrouter.coordinator.commands import (
    Federation,
    LoggedCommand,
    apply_command,
    decode_commands,
    list_effective_commands,
    replay_commands,
)
from fedrouter.coordinator.prices import list_price_corrections
from fedrouter.coordinator.store.round_actions import list_actions
from fedrouter.coordinator.store.rounds import find_unfinished_round, refuse_unfinished_round
from fedrouter.coordinator.store.schema import (
    changes,
    former_tokens,
    members,
    node_blocks,
    nodes,
    participants,
    rounds,
    upload_contents,
)
from fedrouter.coordinator.store.state import FederationState
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, generate_revision, procedure
from fedrouter.formats import commands
from fedrouter.formats.admin_messages import HistoryEntry, Page
from fedrouter.formats.changes import MEMBER_KEY_PREFIX, Change, ChangeLog
from fedrouter.formats.commands import BASELINE_VERSION, Command, FormerToken, MemberRecord
from fedrouter.formats.messages import PROTOCOL_VERSION

IS_PUBLIC = ~changes.c.key.startswith(MEMBER_KEY_PREFIX)


def read_changes(transaction: Transaction, *conditions: ColumnElement[bool]) -> tuple[Change, ...]:
    return tuple(sorted(_read_records(transaction, changes, Change, *conditions)))


def read_federation(transaction: Transaction) -> Federation:
    tokens = _read_records(transaction, former_tokens, FormerToken)
    return Federation(transaction.state, _read_records(transaction, members, MemberRecord), tokens)


@procedure("read", LONG_TIMEOUT_SECONDS)
def read_admin_change_log(transaction: Transaction) -> ChangeLog:
    """Return the changes that are in effect, but only each firm's latest weight, so that imports do not add up."""
    log = {
        entry.command.name if isinstance(entry.command, commands.SetWeight) else change: change
        for change, entry in list_effective_commands(read_changes(transaction))
    }
    return ChangeLog(tuple(sorted({*log.values(), *read_changes(transaction, IS_PUBLIC)})))


def log_commands(transaction: Transaction, new_commands: Sequence[Command]) -> None:
    """Log and apply commands of the transaction's operator. Requires the exclusive lock."""
    if new_commands:
        insert_commands(transaction, new_commands, transaction.allocate_identifier(), transaction.now_ms)
        has_members = any(isinstance(entry, commands.MemberCommand | commands.RevokeToken) for entry in new_commands)
        old = read_federation(transaction) if has_members else Federation(transaction.state)
        new = Federation(old.state, old.members.values(), old.former_tokens.values())
        for command in new_commands:
            apply_command(new, command)
        _write_federation(transaction, old, new, new_commands, is_restored=False)


def log_baseline(transaction: Transaction, baseline: Sequence[Command], time_ms: int) -> None:
    """Log the state that precedes all commands. Of two stores' baselines, that with the later `time_ms` counts."""
    insert_commands(transaction, baseline, BASELINE_VERSION, time_ms)
    replay_change_log(transaction, (), is_restored=False)


def insert_commands(transaction: Transaction, new_commands: Sequence[Command], version: int, time_ms: int) -> None:
    signed = commands.sign_commands(
        new_commands, version, transaction.operator, time_ms, transaction.private_key, transaction.request_digest
    )
    insert_changes(transaction, signed, None)


def insert_changes(transaction: Transaction, new_changes: Collection[Change], adopted_ms: int | None) -> None:
    rows = [{**msgspec.structs.asdict(change), "adopted_ms": adopted_ms} for change in new_changes]
    transaction.execute(insert(changes), rows)
    transaction.update_state(change_revision=generate_revision())


def replay_change_log(transaction: Transaction, new_changes: Collection[Change], *, is_restored: bool = True) -> None:
    """Compute the state and the members from the whole log, to which `new_changes` were added out of order."""
    log = list_effective_commands(read_changes(transaction))
    new_commands = [entry.command for change, entry in log if change in new_changes]
    new = replay_commands(transaction.state, log)
    _write_federation(transaction, read_federation(transaction), new, new_commands, is_restored=is_restored)


def _write_federation(
    transaction: Transaction, old: Federation, new: Federation, new_commands: Sequence[Command], *, is_restored: bool
) -> None:
    _discard_mispriced_uploads(transaction, old.state, new.state)
    transaction.write_state(new.state)
    if (old.members, old.former_tokens) != (new.members, new.former_tokens):
        defaults = {"ledger_sequence": 0, "ledger_digest": "", "protocol_version": PROTOCOL_VERSION}
        _write_records(transaction, members, old.members, new.members, defaults | {"is_ledger_restored": is_restored})
        _write_records(transaction, former_tokens, old.former_tokens, new.former_tokens, {})
        _delete_inherited_blocks(transaction, old, new)
    removed = [
        key for key, member in new.members.items() if member.state == "removed" and member != old.members.get(key)
    ]
    if removed:
        transaction.execute(delete(nodes).where(nodes.c.member_name.in_([name for _, name in removed])))
    # A firm that has been enrolled again keeps its later uploads. An unknown one may have contributed to a lost table.
    end_versions: dict[str, int | None] = {
        holder[1]: command.removal_version
        for command in new_commands
        if isinstance(command, commands.RevokeToken)
        and command.removal_version is not None
        and (holder := new.holders.get(command.token_digest, ("firm", "")))[0] == "firm"
    }
    if end_versions := end_versions | {name: None for role, name in removed if role == "firm"}:
        _delete_uploads(transaction, end_versions)


def _delete_inherited_blocks(transaction: Transaction, old: Federation, new: Federation) -> None:
    """A name that was removed, or has moved to another firm, keeps no blocks. A running node sends its own again."""
    owners = [
        owner
        for key, member in new.members.items()
        if (previous := old.members.get(key, member)) != member and member.role != "admin"
        if "removed" in (previous.state, member.state) or previous.firm not in (None, member.firm)
        for owner in (member.name, *new.digests[key])
    ]
    if owners:
        transaction.execute(delete(node_blocks).where(node_blocks.c.member_name.in_(owners)))
        transaction.update_state(block_revision=generate_revision())


def _discard_mispriced_uploads(transaction: Transaction, old: FederationState, new: FederationState) -> None:
    """Clients divide costs by the price history of the upload's round, so no later round may reuse a corrected one."""
    old_by_name = old.get_known_models()
    times = [
        time_ms
        for model in new.get_known_models().values()
        for time_ms, _ in list_price_corrections(old_by_name.get(model.name, model), model, transaction.now_ms)
    ]
    if times:
        is_affected = func.coalesce(rounds.c.sealed_ms, transaction.now_ms) >= min(times)
        transaction.execute(update(rounds).where(is_affected).values(is_discarded=True))


def _delete_uploads(transaction: Transaction, end_versions: dict[str, int | None]) -> None:
    """Delete each removed firm's uploads to the rounds that had finished by its end version, or else to all.

    Also mark the tables that exist now, or that a restore may have lost, as holding such a firm's evidence.
    """
    state, latest = transaction.state, find_unfinished_round(transaction)
    unfinished_id = latest.round_id if latest else None
    uploads = transaction.execute(
        select(*upload_contents.primary_key).where(upload_contents.c.firm_id.in_(end_versions))
    ).all()
    if deleted := [
        {"round": row.round_id, "firm": row.firm_id}
        for row in uploads
        if (end := end_versions[row.firm_id]) is None or unfinished_id != row.round_id < end
    ]:
        transaction.execute(
            delete(upload_contents).filter_by(round_id=bindparam("round"), firm_id=bindparam("firm")), deleted
        )
    if any(key["round"] == unfinished_id for key in deleted):
        refuse_unfinished_round(transaction, "it holds an upload of a firm that was removed before a restore")
    has_uploaded = participants.c.firm_id.in_(end_versions) & participants.c.upload_digest.is_not(None)
    if (
        state.restore_alarm
        or state.recovered_identifier
        or transaction.execute(select(exists().where(has_uploaded))).scalar()
    ):
        has_no_table = unfinished_id is not None and state.restore_alarm is None
        transaction.update_state(removal_round_id=(unfinished_id or 0) - 1 if has_no_table else state.identifier_floor)


def _read_records(
    transaction: Transaction, table: Table, record_type: Any, *conditions: ColumnElement[bool]
) -> list[Any]:
    query = select(*(table.c[name] for name in record_type.__struct_fields__)).where(*conditions)
    return [record_type(*row) for row in transaction.execute(query)]


def _write_records(
    transaction: Transaction, table: Table, old: dict[Any, Any], new: dict[Any, Any], defaults: dict[str, Any]
) -> None:
    """Replace the rows that differ, and keep their other columns. A token may move between rows, so none is updated."""
    get_key = itemgetter(*(column.name for column in table.primary_key))
    stored = {}
    if stale_rows := [msgspec.structs.asdict(record) for key, record in old.items() if record != new.get(key)]:
        stored = {get_key(row): dict(row) for row in transaction.execute(select(table)).mappings()}
        conditions = (column == bindparam(column.name) for column in table.primary_key)
        transaction.execute(delete(table).where(*conditions), stale_rows)
    if rows := [msgspec.structs.asdict(record) for key, record in new.items() if record != old.get(key)]:
        transaction.execute(insert(table), [stored.get(get_key(row), defaults) | row for row in rows])


@procedure("read", LONG_TIMEOUT_SECONDS)
def list_history(transaction: Transaction, request: Page) -> list[HistoryEntry]:
    """List the commands of the change log and the actions on rounds, with their operators, latest first."""
    entries = describe_commands(transaction, decode_commands(read_changes(transaction))[::-1][: request.limit])
    # The sort is stable, and an action follows the commands of its version.
    entries = sorted([*list_actions(transaction, request.limit), *entries], key=lambda entry: -entry.version)
    return entries[: request.limit]


def describe_commands(transaction: Transaction, log: Sequence[LoggedCommand]) -> list[HistoryEntry]:
    holders = read_federation(transaction).holders
    return [
        HistoryEntry(
            change.version,
            entry.time_ms or change.version,
            entry.operator,
            commands.describe_command(entry.command, holders),
        )
        for change, entry in log
    ]
