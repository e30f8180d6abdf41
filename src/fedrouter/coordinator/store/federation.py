"""The federation as a whole: its creation, its settings, and the snapshot that each coordinator follows."""

from dataclasses import dataclass

import msgspec
from sqlalchemy import func, insert, select

from fedrouter.coordinator.rounds.rules import RoundProgress
from fedrouter.coordinator.store import migrations
from fedrouter.coordinator.store.members import Caller, list_callers, list_used_digests, log_enrolments, set_admin_token
from fedrouter.coordinator.store.nodes import list_accepted_polls, match_polls_since, read_blocks
from fedrouter.coordinator.store.recovery import read_change_log
from fedrouter.coordinator.store.rounds import count_active_firms, find_round, get_progress, list_rounds
from fedrouter.coordinator.store.schema import admin_requests, federation
from fedrouter.coordinator.store.state import FederationState
from fedrouter.coordinator.store.tables import MISSED_PRICE_FIELD, find_table_record, republish_latest_table
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, encode_json, procedure
from fedrouter.errors import ConflictError, InvalidInputError
from fedrouter.formats.admin_messages import (
    FederationReport,
    Page,
    Request,
    ScheduleChange,
    SettingsChange,
    TableRecord,
)
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE, ModelSpec
from fedrouter.formats.messages import Blocks
from fedrouter.formats.signatures import count_rotations, derive_public_key, get_key_chain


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
        set_admin_token(transaction, admin_token_digest)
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


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def start_coordinator(transaction: Transaction, is_only_coordinator: bool) -> None:
    _check_encoding(transaction)
    open_federation(transaction)
    transaction.update_state(started_ms=transaction.now_ms)
    if not (is_only_coordinator and transaction.state.is_upgrade_pending):
        return
    if transaction.state.restore_alarm is not None:
        # Entries from a backup that the operator only tests would raise the alarm in production.
        transaction.update_state(is_upgrade_pending=False)
        return
    # The store may be on an old disk. Dated by its last admin request, its entries outrank no change that it has lost.
    request_ms = transaction.execute(select(func.max(admin_requests.c.created_ms))).scalar()
    time_ms = min(request_ms or transaction.now_ms, transaction.now_ms)
    backdated = Transaction(transaction.connection, transaction.private_key, time_ms)
    # Default values are logged too, and outrank those of an earlier upgrade. The pool returns with a node's table.
    # A floor at its minimum may never have been set, so it must not outrank a floor that was raised.
    minimum_floors = {"min_centroid_size": MIN_CENTROID_SIZE}, {"min_cell_size": MIN_CELL_SIZE}
    values = backdated.state.get_logged_values().items()
    keys = [key for key, value in values if key.startswith("setting ") and value not in minimum_floors]
    backdated.update_state({key: {} for key in keys if key != "setting embedder"}, is_upgrade_pending=False)
    log_enrolments(backdated)


def _check_encoding(transaction: Transaction) -> None:
    """Any member can send a name that another encoding cannot hold. SQL_ASCII stores the bytes unchanged."""
    if transaction.connection.dialect.name == "postgresql":
        encoding = transaction.execute(select(func.current_setting("server_encoding"))).scalar_one()
        if encoding not in ("UTF8", "SQL_ASCII"):
            raise InvalidInputError(
                f"the database has encoding={encoding}, expected UTF8; `coordinator backup` and `restore` move a "
                "federation to another database"
            )


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def finish_upgrade(transaction: Transaction, request: Request) -> FederationReport:
    """Confirm that no coordinator of release 0.2 runs any more, so that firms may upload the current summary format."""
    if transaction.state.is_upgrade_pending:
        transaction.update_state(is_upgrade_pending=False)
        _log_missed_changes(transaction)
        log_enrolments(transaction)
    return get_status(transaction, request)


def _log_missed_changes(transaction: Transaction) -> None:
    """Log what a coordinator of release 0.2 has changed: the values that differ from the log, or else the default."""
    state = transaction.state
    models = tuple(ModelSpec(model.name) for model in (*state.models, *state.retired_models))
    logged_state = FederationState(embedding_space=state.embedding_space, embedder=state.embedder, models=models)
    logged_values = {key: encode_json(value) for key, value in logged_state.get_logged_values().items()}
    logged_values |= {change.key: change.value for change in read_change_log(transaction).changes}
    transaction.log_changes(
        {
            key: (value | {MISSED_PRICE_FIELD: True}) if key.endswith(" price") else value
            for key, value in state.get_logged_values().items()
            if encode_json(value) != logged_values[key]
        }
    )


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def check_key_rotation(transaction: Transaction, ignore_old_nodes: bool) -> None:
    """Only the latest key may name a successor, because nodes follow one key chain."""
    open_federation(transaction)
    transaction.state.check_upgrade_finished()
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
    key_chain = get_key_chain(transaction.private_key)
    transaction.log_changes({"setting signing_key": {"trusted_key_chain": key_chain}})
    transaction.update_state(trusted_key_chain=key_chain)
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
    if previous is not None and previous.state.member_revision == state.member_revision:
        callers, digests = previous.callers, previous.used_digests
    else:
        callers, digests = list_callers(transaction), list_used_digests(transaction)
    is_unchanged = previous is not None and previous.state.change_revision == state.change_revision
    log = previous.change_log if previous is not None and is_unchanged else read_change_log(transaction)
    # A change of a member leaves this log equal, and must not wake the polls.
    if previous is not None and (is_unchanged or log == previous.change_log):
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
    transaction.update_state({"setting schedule": {}}, schedule=request.schedule)
    return get_status(transaction, Request())


@procedure("exclusive")
def change_settings(transaction: Transaction, request: SettingsChange) -> FederationReport:
    """Change the privacy floors, the upload retention or the grading rubric."""
    latest = find_round(transaction)
    if (request.min_centroid_size or request.min_cell_size) and latest is not None and latest.state == "open":
        raise ConflictError(f"floors cannot change while round_id={latest.round_id} is open", "round_unfinished")
    changes = {name: value for name, value in msgspec.structs.asdict(request).items() if value is not None}
    transaction.update_state({f"setting {name}": {} for name in changes}, **changes)
    return get_status(transaction, Request())
