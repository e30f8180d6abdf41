"""Detecting a restored store from what members hold, adopting that, and recovering."""

import logging
from collections.abc import Collection, Sequence
from functools import partial

import msgspec
from sqlalchemy import func, select, update

from fedrouter.coordinator.commands import decode_commands, list_effective_commands, replay_commands
from fedrouter.coordinator.store.change_log import (
    IS_PUBLIC,
    describe_commands,
    insert_changes,
    insert_commands,
    read_changes,
    replay_change_log,
)
from fedrouter.coordinator.store.migrations.earlier_stores import estimate_origin
from fedrouter.coordinator.store.nodes import list_accepted_polls, list_nodes, match_polls_since
from fedrouter.coordinator.store.origins import find_latest_estimates, read_origin
from fedrouter.coordinator.store.round_actions import record_action
from fedrouter.coordinator.store.rounds import find_round, refuse_unfinished_round
from fedrouter.coordinator.store.schema import changes, embedder_files, members, participants, routing_tables
from fedrouter.coordinator.store.state import ROUND_FIELDS, RestoreDetectedError
from fedrouter.coordinator.store.tables import (
    find_table_record,
    insert_table,
    publish_table,
    read_table_data,
    republish_latest_table,
)
from fedrouter.coordinator.store.transactions import (
    LONG_TIMEOUT_SECONDS,
    MAX_CLOCK_SKEW_MS,
    Store,
    Transaction,
    procedure,
)
from fedrouter.errors import ConflictError
from fedrouter.formats import commands
from fedrouter.formats.admin_messages import Recovery, Request
from fedrouter.formats.changes import Change
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.proofs import Receipt, TableProof
from fedrouter.formats.signatures import get_key_chain, get_signer_chain
from fedrouter.formats.table import TableData

Proof = Receipt | TableProof
UNKNOWN_TOKEN_EVIDENCE = "it knows neither a node's token nor that node's latest change or table"
_MAX_LISTED_NODE_COUNT = 20
_LOST_ROTATION_MESSAGE = "the signing key was rotated after the restored copy; put the later signing.key in place"

logger = logging.getLogger(__name__)


class LostProofError(RestoreDetectedError):
    """The store does not know `proof`, which the federation's key has signed."""

    def __init__(self, proof: Proof) -> None:
        subject = f"a receipt of firm={proof.firm_id!r} for round_id" if isinstance(proof, Receipt) else "table version"
        self.proof, self.evidence = proof, f"it does not know {subject}={_get_identifier(proof)}"
        super().__init__(self.evidence)


def check_proof(store: Store, proof: Proof) -> None:
    """Raise the alarm, and LostProofError, if the store has lost `proof`. The caller has verified its signature."""
    try:
        store.run(_look_up_proof, proof)
    except LostProofError:
        raise_alarm(store, proof)
        raise


@procedure("read")
def find_lost_receipts(transaction: Transaction, receipts: Collection[Receipt]) -> list[Receipt]:
    columns = participants.c.round_id, participants.c.firm_id, participants.c.upload_digest
    query = select(*columns).where(participants.c.round_id.in_({receipt.round_id for receipt in receipts}))
    stored = set(map(tuple, transaction.execute(query)))
    return [receipt for receipt in receipts if (receipt.round_id, receipt.firm_id, receipt.upload_digest) not in stored]


def check_stored_digest(transaction: Transaction, proof: Proof, stored_digest: str | None) -> None:
    """Raise LostProofError unless the store has `proof`, or it predates the history, a recovery or the key."""
    digest = proof.upload_digest if isinstance(proof, Receipt) else proof.digest
    is_new = _get_identifier(proof) > max(transaction.state.recovered_identifier, transaction.state.history_start - 1)
    if digest != stored_digest and is_new and _has_trusted_signer(transaction, proof):
        raise LostProofError(proof)


def raise_alarm(store: Store, proof: Proof) -> None:
    if (evidence := store.run(_set_alarm, proof)) is not None:
        logger.error("restore_detected", extra={"evidence": evidence})


@procedure("read")
def _look_up_proof(transaction: Transaction, proof: Proof) -> None:
    if isinstance(proof, Receipt):
        query = select(participants.c.upload_digest).filter_by(round_id=proof.round_id, firm_id=proof.firm_id)
    else:
        query = select(routing_tables.c.digest).filter_by(version=proof.version)
    check_stored_digest(transaction, proof, transaction.execute(query).scalar())


@procedure("exclusive")
def _set_alarm(transaction: Transaction, proof: Proof) -> str | None:
    """Return the evidence if the alarm is new. The proof is checked again: a recovery may have committed since."""
    try:
        _look_up_proof(transaction, proof)
    except LostProofError as error:
        is_new = transaction.state.restore_alarm is None
        _record_loss(transaction, _get_identifier(proof), error.evidence)
        return error.evidence if is_new else None
    return None


def check_unauthenticated_statement(store: Store, statement: TableProof | Change) -> None:
    """Raise the alarm, and RestoreDetectedError, if the store has lost `statement`, whose signature is verified.

    Its sender has no valid token, so the store adopts nothing from it, not even the version.
    """
    if store.run(_is_statement_lost, statement) and (evidence := store.run(_set_alarm_for_statement, statement)):
        logger.error("restore_detected", extra={"evidence": evidence})
        raise RestoreDetectedError(evidence)


@procedure("read")
def _is_statement_lost(transaction: Transaction, statement: TableProof | Change) -> bool:
    column = (changes if isinstance(statement, Change) else routing_tables).c.version
    return (
        statement.version > transaction.state.recovered_identifier
        and (isinstance(statement, Change) or statement.version >= transaction.state.history_start)
        and _has_trusted_signer(transaction, statement)
        and transaction.execute(select(column).where(column == statement.version).limit(1)).first() is None
    )


@procedure("exclusive")
def _set_alarm_for_statement(transaction: Transaction, statement: TableProof | Change) -> str | None:
    if transaction.state.restore_alarm is None and _is_statement_lost(transaction, statement):
        transaction.update_state(restore_alarm=UNKNOWN_TOKEN_EVIDENCE)
    return transaction.state.restore_alarm


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def adopt_changes(transaction: Transaction, offered_changes: Sequence[Change], is_admin: bool = False) -> int:
    """Repeat those of the verified `offered_changes` that the store has lost. Return their number.

    The admin may make any change, so its copy counts whichever key has signed it.
    """
    lost = _find_lost_changes(transaction, offered_changes, is_admin)
    if not lost:
        return 0
    version, old_state, old_estimates = max(lost).version, transaction.state, find_latest_estimates(transaction)
    _record_loss(transaction, version, f"it does not know change version={version}")
    insert_changes(transaction, lost, transaction.now_ms)
    replay_change_log(transaction, lost)
    _check_lost_rotation(transaction, transaction.state.get_trusted_key_chain())
    state = transaction.state
    if state.restore_alarm is None:
        for name in ROUND_FIELDS:
            if getattr(state, name) != getattr(old_state, name):
                refuse_unfinished_round(transaction, f"a member proved a change of the setting {name} after it opened")
        if find_latest_estimates(transaction) != old_estimates:
            refuse_unfinished_round(transaction, "a member proved a rollback after it opened")
            _republish_latest_estimates(transaction)
        elif state.models != old_state.models:
            republish_latest_table(transaction, "recover")
    if old_state.get_known_models().keys() - state.get_known_models().keys():
        refuse_unfinished_round(transaction, "a member proved another model pool after it opened")
    return len(lost)


def _find_lost_changes(transaction: Transaction, offered_changes: Sequence[Change], is_admin: bool) -> set[Change]:
    """Only an operator returns a URL, because a leaked signing key could otherwise redirect every member's token."""
    stored_keys = set(map(tuple, transaction.execute(select(changes.c.version, changes.c.key))))
    unknown = {key: change for change in offered_changes if (key := (change.version, change.key)) not in stored_keys}
    lost = {change for change in unknown.values() if is_admin or _has_trusted_signer(transaction, change)}
    # An entry that is no command would fail every later replay, so decoding it here refuses the whole request.
    urls = {change for change, entry in decode_commands(lost) if isinstance(entry.command, commands.SetUrl)}
    return lost if is_admin else lost - urls


@procedure("read")
def can_adopt_table(transaction: Transaction, proof: TableProof) -> bool:
    is_unknown = proof.version >= transaction.state.history_start and not find_table_record(transaction, proof.version)
    return is_unknown and _has_trusted_signer(transaction, proof)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def adopt_table(transaction: Transaction, data: TableData, proof: TableProof, content: bytes) -> None:
    """Store a verified table that the store has lost."""
    if can_adopt_table(transaction, proof):
        _record_loss(transaction, proof.version, LostProofError(proof).evidence)
        origin = data.header.origin or estimate_origin(
            transaction, proof.version, data.header, partial(read_origin, transaction)
        )
        insert_table(transaction, data, content, origin, "adopted")
        _check_lost_rotation(transaction, data.header.key_chain)
        if find_latest_estimates(transaction) == proof.version:
            _adopt_pool(transaction, data)
            if transaction.state.restore_alarm is None:
                _republish_latest_estimates(transaction)


def _adopt_pool(transaction: Transaction, data: TableData) -> None:
    """Log the changes of the pool that only the table proves, because its holder has lost its change log too.

    A model is left alone if a returned command explains the difference.
    """
    version = data.header.version
    own_tables = select(func.max(routing_tables.c.version)).where(routing_tables.c.cause != "adopted")
    start_version = transaction.execute(own_tables.where(routing_tables.c.version < version)).scalar() or 0
    log = list_effective_commands(read_changes(transaction, IS_PUBLIC, changes.c.version <= version))
    if any(isinstance(entry.command, commands.SetBaseline) and entry.time_ms > version for _, entry in log):
        return
    pool = {model.name: model for model in replay_commands(transaction.state, log).state.models}
    proven: list[commands.Command] = []
    for model in data.header.models:
        if model != pool.pop(model.name, None):
            proven += [
                commands.SetModelFields(model.name, msgspec.structs.asdict(model)),
                commands.AddModel(model.name),
            ]
    explained_names = {
        entry.command.name
        for change, entry in log
        if isinstance(entry.command, commands.ModelCommand) and change.version > start_version
    }
    proven += map(commands.RetireModel, pool)
    if proven := [command for command in proven if getattr(command, "name", None) not in explained_names]:
        insert_commands(transaction, proven, version, transaction.now_ms)
        replay_change_log(transaction, ())


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def renew_table(transaction: Transaction, version: int) -> None:
    """If `version` is still the latest table, republish it above every version that a restore may have lost."""
    latest = find_table_record(transaction)
    if latest is not None and latest.version == version:
        republish_latest_table(transaction, "start")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def recover_store(transaction: Transaction, request: Request) -> Recovery:
    """Resume after a restore: refuse any unfinished round, and republish above every version that may be lost."""
    alarm, adopted, unverified = (
        transaction.state.restore_alarm,
        _list_adopted(transaction),
        _list_unverified(transaction),
    )
    latest_round, latest_table = find_round(transaction), find_table_record(transaction)
    chains = [transaction.state.get_trusted_key_chain()]
    if latest_table is not None:
        chains.append(read_table_data(transaction, latest_table.version).header.key_chain)
    if any(transaction.is_successor(chain) for chain in chains):
        raise ConflictError(_LOST_ROTATION_MESSAGE)
    identifier = transaction.allocate_identifier(
        max(0 if latest_round is None else latest_round.round_id, 0 if latest_table is None else latest_table.version)
    )
    # The lost identifiers may come from a coordinator whose clock was ahead of this one's.
    identifier = transaction.allocate_identifier(identifier + MAX_CLOCK_SKEW_MS)
    transaction.update_state(restore_alarm=None, recovered_identifier=identifier, recovered_ms=transaction.now_ms)
    # Each firm may once advance from a ledger that is ahead of the restored sequence number.
    transaction.execute(update(members).values(is_ledger_restored=True))
    round_id = refuse_unfinished_round(transaction, "the store was restored, so acknowledged uploads may be missing")
    version = _republish_latest_estimates(transaction)
    record_action(transaction, f"recover refused_round_id={round_id or 'null'}")
    return Recovery(alarm, round_id, version, adopted, unverified, _list_incomplete_embedders(transaction, version))


def _list_incomplete_embedders(transaction: Transaction, version: int | None) -> tuple[EmbedderSpec, ...]:
    table_embedder = None if version is None else read_table_data(transaction, version).header.embedder
    digests = set(transaction.execute(select(embedder_files.c.digest)).scalars())
    specs = dict.fromkeys((transaction.state.embedder, table_embedder))
    return tuple(spec for spec in specs if spec and any(file.digest not in digests for file in spec.files))


def _record_loss(transaction: Transaction, identifier: int, evidence: str) -> None:
    state = transaction.state
    if identifier > state.recovered_identifier:
        transaction.update_state(restore_alarm=state.restore_alarm or evidence)
    if identifier > state.identifier_floor:
        transaction.update_state(identifier_floor=identifier, identifier_floor_ms=transaction.now_ms)


def _check_lost_rotation(transaction: Transaction, key_chain: bytes) -> None:
    """Raise the alarm, even after a recovery, if members follow a later key and so refuse this coordinator's tables."""
    if transaction.is_successor(key_chain):
        transaction.update_state(restore_alarm=transaction.state.restore_alarm or _LOST_ROTATION_MESSAGE)


def _has_trusted_signer(transaction: Transaction, statement: Proof | Change) -> bool:
    """A superseded key may have leaked, so what it signed proves no loss."""
    return get_signer_chain(statement.signature).startswith(transaction.state.get_trusted_key_chain())


def _republish_latest_estimates(transaction: Transaction) -> int | None:
    version = find_latest_estimates(transaction)
    return version and publish_table(transaction, read_table_data(transaction, version), "recover").version


def _list_adopted(transaction: Transaction) -> tuple[str, ...]:
    recovered_ms = transaction.state.recovered_ms
    log = decode_commands(read_changes(transaction, changes.c.adopted_ms > recovered_ms))
    lines = [entry.command for entry in describe_commands(transaction, log)]
    is_adopted = (routing_tables.c.cause == "adopted") & (routing_tables.c.published_ms > recovered_ms)
    versions = transaction.execute(select(routing_tables.c.version).where(is_adopted)).scalars()
    return (*lines, *(f"table {version}" for version in sorted(versions)))


def _list_unverified(transaction: Transaction) -> tuple[str, ...]:
    records = list_nodes(transaction, Request())
    polls = list_accepted_polls(transaction, match_polls_since(transaction, transaction.state.started_ms))
    reported_nodes = {poll[:3] for poll in polls}
    names = [
        f"{node.member_name}/{node.node_name}"
        for node in records
        if (node.member_name, node.node_name, node.node_id) not in reported_nodes
    ]
    lines = [
        "Enrolments, new tokens and weights return only from the admin command's copy of the change log. If another "
        "user account made the latest of them, run `recover` there too, or repeat them with the same credential files."
    ]
    if transaction.state.get_trusted_key_chain() != get_key_chain(transaction.private_key):
        lines.append(
            "No copy of the change log has returned the rotation of the signing key, so members may still return "
            "changes that the earlier key has signed. If that key has leaked, run `coordinator rotate-key` once the "
            "nodes have reported."
        )
    if len(names) == len(records):
        lines.append(
            "No routing node has confirmed the latest table and the change log. A later table may be lost, and so may "
            "retirements, prices, settings and revocations that were not made from this user account."
        )
    if names:
        lines.append(
            f"{len(names)} of {len(records)} nodes have not reported since the start, or are outdated: "
            f"{', '.join(names[:_MAX_LISTED_NODE_COUNT])}. `node list` shows all."
        )
    return tuple(lines)


def _get_identifier(proof: Proof) -> int:
    return proof.round_id if isinstance(proof, Receipt) else proof.version
