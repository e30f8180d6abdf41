"""The federation as a whole: its creation, its settings, and the snapshot that each coordinator follows."""

from dataclasses import dataclass
from typing import get_args

import msgspec
from sqlalchemy import insert, select

from fedrouter.coordinator.rounds.rules import RoundProgress
from fedrouter.coordinator.store import migrations
from fedrouter.coordinator.store.change_log import IS_PUBLIC, log_baseline, log_commands, read_changes
from fedrouter.coordinator.store.members import ADMIN_NAME, Caller, list_callers, list_used_digests
from fedrouter.coordinator.store.migrations.earlier_stores import migrate_store
from fedrouter.coordinator.store.nodes import list_accepted_polls, match_polls_since, read_blocks
from fedrouter.coordinator.store.rounds import check_rounds_finished, count_active_firms, get_progress, list_rounds
from fedrouter.coordinator.store.schema import changes, federation
from fedrouter.coordinator.store.state import FederationState
from fedrouter.coordinator.store.tables import find_table_record, republish_latest_table
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, encode_json, procedure
from fedrouter.database.interface import check_encoding
from fedrouter.errors import ConflictError, InvalidInputError
from fedrouter.formats import commands
from fedrouter.formats.admin_messages import (
    FederationReport,
    Page,
    Request,
    ScheduleChange,
    SettingsChange,
    TableRecord,
    UrlChange,
)
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.messages import Blocks
from fedrouter.formats.signatures import count_rotations, derive_public_key, get_key_chain
from fedrouter.http.transport import parse_coordinator_url


@dataclass(frozen=True)
class Snapshot:
    """All that a coordinator needs to authenticate requests, answer polls and advance rounds."""

    state: FederationState
    callers: dict[str, Caller]
    progress: RoundProgress | None
    latest_table: TableRecord | None
    change_log: ChangeLog
    change_counts: dict[str, int]  # The length of each prefix of the change log, by its digest.
    blocks: dict[tuple[str, str], Blocks]
    used_digests: set[str]  # The digests of all valid and revoked tokens.


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def create_federation(transaction: Transaction, state: FederationState, admin_token_digest: str) -> None:
    """Initialize an empty database. Repeating this with the same signing key changes nothing."""
    _check_encoding(transaction)
    migrations.upgrade_schema(transaction.connection)
    if transaction.execute(select(federation.c.public_key)).first() is None:
        public_key = derive_public_key(transaction.private_key)
        state = msgspec.structs.replace(state, created_ms=transaction.now_ms)
        transaction.execute(insert(federation).values(public_key=public_key, state=encode_json(state)))
        admin = commands.MemberRecord("admin", ADMIN_NAME, "active", admin_token_digest)
        baseline = commands.SetBaseline(state.get_baseline_fields()), commands.SetMemberBaseline((admin,))
        log_baseline(transaction, baseline, transaction.now_ms)
    open_federation(transaction)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def open_federation(transaction: Transaction) -> None:
    """Apply pending migrations, and check that the database belongs to the signing key."""
    if migrations.get_revision(transaction.connection) is None:
        raise InvalidInputError("the database is empty; run `fedrouter coordinator restore` with a backup")
    migrations.upgrade_schema(transaction.connection)
    stored_key = transaction.execute(select(federation.c.public_key)).scalar()
    if stored_key != derive_public_key(transaction.private_key):
        raise InvalidInputError(f"the database belongs to another federation, with public_key={stored_key}")
    if transaction.execute(select(changes.c.key).filter_by(version=commands.BASELINE_VERSION)).first() is None:
        migrate_store(transaction)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def start_coordinator(transaction: Transaction) -> None:
    _check_encoding(transaction)
    open_federation(transaction)
    transaction.update_state(started_ms=transaction.now_ms)


def _check_encoding(transaction: Transaction) -> None:
    check_encoding(transaction.connection, "`coordinator backup` and `restore` move a federation to another database")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def check_key_rotation(transaction: Transaction, ignore_old_nodes: bool) -> None:
    """Only the latest key may name a successor, because nodes follow one key chain."""
    open_federation(transaction)
    # After the rotation, the store would ignore the lost changes and tables that the present key has signed.
    transaction.state.check_alarm()
    transaction.check_signing_key()
    if (
        (polls := list_accepted_polls(transaction, ~match_polls_since(transaction, transaction.state.recovered_ms)))
        and transaction.state.recovered_ms
        and not ignore_old_nodes
    ):
        raise ConflictError(
            f"node_count={len(polls)} nodes have not reported since the recovery, such as node={polls[-1].node_name!r} "
            f"of member={polls[-1].member_name!r}, and the store would ignore the lost changes that they may hold; "
            "wait for them, or pass --ignore-old-nodes"
        )


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def activate_signing_key(transaction: Transaction) -> int | None:
    """Supersede all keys before the transaction's. Return the version of the table that tells the nodes."""
    log_commands(transaction, [commands.RotateKey(get_key_chain(transaction.private_key))])
    return None if transaction.state.restore_alarm else republish_latest_table(transaction, "rotate-key")


@procedure("read")
def is_activated_successor(transaction: Transaction, key_chain: bytes) -> bool:
    """Return whether the latest rotation has activated the key of `key_chain`, and so superseded the transaction's."""
    return key_chain == transaction.state.get_trusted_key_chain() and transaction.is_successor(key_chain)


@procedure("read")
def read_snapshot(transaction: Transaction, previous: Snapshot | None) -> Snapshot:
    """Read the members, the change log and the blocks only if they changed since `previous`."""
    transaction.check_signing_key()
    state = transaction.state
    if previous is not None and previous.state.change_revision == state.change_revision:
        callers, digests, log = previous.callers, previous.used_digests, previous.change_log
    else:
        callers, digests = list_callers(transaction), list_used_digests(transaction)
        log = ChangeLog(read_changes(transaction, IS_PUBLIC))
    # A change of a member leaves this log equal, and must not wake the polls.
    if previous is not None and (log is previous.change_log or log == previous.change_log):
        log, change_counts = previous.change_log, previous.change_counts
    else:
        change_counts = {digest: count for count, digest in enumerate(log.compute_prefix_digests())}
    if previous is not None and previous.state.block_revision == state.block_revision:
        blocks = previous.blocks
    else:
        blocks = read_blocks(transaction)
    return Snapshot(
        state, callers, get_progress(transaction), find_table_record(transaction), log, change_counts, blocks, digests
    )


@procedure("read")
def get_status(transaction: Transaction, request: Request) -> FederationReport:
    """Report the settings, the restore alarm, the latest round and the latest table."""
    state = transaction.state
    if state.restore_alarm is not None:
        # The store may have lost a rotation.
        chains = state.key_chain, state.get_trusted_key_chain(), get_key_chain(transaction.private_key)
        state = msgspec.structs.replace(state, key_chain=max(chains, key=len))
    return FederationReport(
        **{name: getattr(state, name) for name in FederationReport.__struct_fields__ if hasattr(state, name)},
        firm_count=count_active_firms(transaction),
        latest_round=next(iter(list_rounds(transaction, Page(1))), None),
        latest_table=find_table_record(transaction),
        key_rotation_count=count_rotations(state.key_chain),
    )


@procedure("exclusive")
def set_schedule(transaction: Transaction, request: ScheduleChange) -> FederationReport:
    """Open rounds on a schedule, or stop doing so."""
    log_commands(transaction, [commands.SetSchedule(request.schedule)])
    return get_status(transaction, Request())


@procedure("exclusive")
def change_settings(transaction: Transaction, request: SettingsChange) -> FederationReport:
    """Change the privacy floors, the retention, the grading rubric or the list of task tags."""
    if request.min_centroid_size or request.min_cell_size:
        check_rounds_finished(transaction)
    fields = {name: value for name, value in msgspec.structs.asdict(request).items() if value is not None}
    floors = [
        commands.SetFloor(name, fields.pop(name), getattr(transaction.state, name))
        for name in get_args(commands.FloorName)
        if name in fields
    ]
    log_commands(transaction, [*floors, commands.SetValues(fields)] if fields else floors)
    return get_status(transaction, Request())


@procedure("exclusive")
def change_url(transaction: Transaction, request: UrlChange) -> FederationReport:
    """Add a coordinator's URL for all members, or remove one."""
    log_commands(transaction, [commands.SetUrl(parse_coordinator_url(request.url), request.is_removed)])
    return get_status(transaction, Request())
