"""What a firm does: read the federation's status, advance its ledger and upload."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypeVar

import msgspec
from sqlalchemy import Row, bindparam, insert, select, update
from sqlalchemy.exc import IntegrityError

from fedrouter.coordinator.rounds.rules import compute_credit
from fedrouter.coordinator.store.members import Caller
from fedrouter.coordinator.store.recovery import LostProofError, check_stored_digest, raise_alarm
from fedrouter.coordinator.store.rounds import RoundRow, find_round, get_model_names
from fedrouter.coordinator.store.schema import members, participants, routing_tables, upload_contents
from fedrouter.coordinator.store.state import FederationState
from fedrouter.coordinator.store.tables import find_table_at, find_table_record
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Store, Transaction, procedure
from fedrouter.errors import AuthenticationError, AuthorizationError, ConflictError, FedRouterError, InvalidSummaryError
from fedrouter.formats.admin_messages import Participant
from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE, ModelSpec
from fedrouter.formats.messages import AcknowledgedUpload, FederationStatus, LedgerAdvance, OpenRound, RepeatedUpload
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary, replace_header_fields

MemberT = TypeVar("MemberT")

_MAX_LISTED_RECEIPT_COUNT = 100
_BYTES_PER_TIMEOUT = 2 << 20

# The statements of the upload path are built once.
_SELECT_MEMBER = select(members).where(members.c.token_digest == bindparam("digest"), members.c.state == "active")
_IS_CALLER = members.c.token_digest.in_(bindparam("digests")) & (members.c.state == "active")
# The row locks serialize the concurrent ledger advances of one firm, and their order prevents deadlocks.
_LOCK_MEMBERS = select(members).where(_IS_CALLER).order_by(members.c.name).with_for_update()
_UPDATE_MEMBER = update(members).where(members.c.role == "firm", members.c.name == bindparam("member"))
_SELECT_DIGESTS = select(participants.c.round_id, participants.c.firm_id, participants.c.upload_digest).where(
    participants.c.round_id.in_(bindparam("rounds")), participants.c.firm_id.in_(bindparam("firms"))
)
_UPDATE_PARTICIPANT = update(participants).where(
    participants.c.round_id == bindparam("round"), participants.c.firm_id == bindparam("firm")
)
_SELECT_UPLOADERS = (
    select(members.c.token_digest, members.c.ledger_sequence, participants)
    .outerjoin(
        participants, (participants.c.firm_id == members.c.name) & participants.c.round_id.in_(bindparam("rounds"))
    )
    .where(_IS_CALLER)
)
_SELECT_LATEST_UPLOADS = (
    select(participants)
    .where(participants.c.firm_id == bindparam("firm"), participants.c.upload_digest.is_not(None))
    .order_by(participants.c.round_id.desc())
    .limit(_MAX_LISTED_RECEIPT_COUNT)
)
_uploads = participants.alias().c
_LATEST_ROUND_ID = (
    select(_uploads.round_id)
    .where(_uploads.firm_id == members.c.name, _uploads.upload_digest.is_not(None))
    .order_by(_uploads.round_id.desc())
    .limit(1)
    .correlate(members)
    .scalar_subquery()
)
_SELECT_FIRMS = (
    select(members, *participants.c["round_id", "firm_id", "upload_digest", "credited_weight"])
    .select_from(members)
    .outerjoin(participants, (participants.c.firm_id == members.c.name) & (participants.c.round_id == _LATEST_ROUND_ID))
    .where(_IS_CALLER)
)
_SELECT_CONTENTS = select(upload_contents.c.firm_id, upload_contents.c.content).where(
    upload_contents.c.round_id == bindparam("round"), upload_contents.c.firm_id.in_(bindparam("firms"))
)


@dataclass(frozen=True)
class Upload:
    """A summary that passed every check that needs no store access."""

    caller: Caller
    summary: Summary
    digest: str
    content: bytes = field(repr=False)
    sent_ms: int | None


class Repetition(NamedTuple):
    firm_id: str
    round_id: int
    request: RepeatedUpload


class _LedgerRecord(NamedTuple):
    ledger_sequence: int
    ledger_digest: str
    is_ledger_restored: bool


def verify_receipt(caller: Caller, receipt: Receipt | None, public_key: str) -> None:
    if receipt is not None:
        if receipt.firm_id != caller.name:
            raise AuthorizationError(f"latest_receipt has firm_id={receipt.firm_id!r}, expected {caller.name!r}")
        receipt.verify(public_key)


def parse_upload(caller: Caller, round_id: int, content: bytes, public_key: str, sent_ms: int | None = None) -> Upload:
    summary = Summary.from_bytes(content)
    if summary.firm_id != caller.name:
        raise AuthorizationError(f"summary has firm_id={summary.firm_id!r}, but the token is for {caller.name!r}")
    if summary.round_id != round_id:
        raise InvalidSummaryError(f"summary has round_id={summary.round_id}, but the URL has round_id={round_id}")
    verify_receipt(caller, summary.latest_receipt, public_key)
    return Upload(caller, summary, compute_digest(content), content, sent_ms)


def repeat_uploads(store: Store, repetitions: Sequence[Repetition]) -> list[bytes | FedRouterError]:
    """Return the bytes that each request stands for. They are committed as a copy, which no deletion affects."""
    contents: dict[Repetition, bytes] = {}
    # After a lost reply, the upload may be stored only in its own round.
    for round_ids in zip(
        *((entry.request.latest_receipt.round_id, entry.round_id) for entry in repetitions), strict=True
    ):
        for round_id in set(round_ids):
            pairs = zip(repetitions, round_ids, strict=True)
            if entries := [entry for entry, source_id in pairs if source_id == round_id and entry not in contents]:
                stored = store.run(read_upload_contents, round_id, [entry.firm_id for entry in entries])
                contents |= {entry: value for entry in entries if (value := _rebuild_upload(entry, stored))}
    return [
        contents.get(entry)
        or ConflictError(
            f"no stored upload of firm={entry.firm_id!r} gives upload_digest={entry.request.upload_digest}; "
            "send the bytes",
            "upload_missing",
        )
        for entry in repetitions
    ]


def _rebuild_upload(repetition: Repetition, stored_contents: Mapping[str, bytes]) -> bytes | None:
    firm_id, round_id, request = repetition
    with suppress(KeyError, InvalidSummaryError):
        content = replace_header_fields(
            stored_contents[firm_id],
            round_id=round_id,
            ledger_sequence=request.ledger_sequence,
            latest_receipt=request.latest_receipt,
        )
        if compute_digest(content) == request.upload_digest:
            return content
    return None


def get_round_models(state: FederationState, row: RoundRow) -> tuple[ModelSpec, ...]:
    """Return the round's frozen pool with current price histories, which clients need to normalize new costs."""
    specs = state.get_known_models()
    return tuple(specs[name] for name in get_model_names(row))


def read_statuses(store: Store, callers: Sequence[Caller]) -> list[FederationStatus | FedRouterError]:
    return store.run(_read_statuses, callers)


@procedure("read")
def _read_statuses(transaction: Transaction, callers: Sequence[Caller]) -> list[FederationStatus | FedRouterError]:
    latest_round, table, state = find_round(transaction), find_table_record(transaction), transaction.state
    open_round = None
    if latest_round is not None and latest_round.state == "open":
        open_round = OpenRound(latest_round.round_id, latest_round.deadline_ms, get_round_models(state, latest_round))
    status = FederationStatus(
        embedding_space=state.embedding_space,
        models=state.models,
        min_centroid_size=state.min_centroid_size,
        min_cell_size=state.min_cell_size,
        open_round=open_round,
        table_version=None if table is None else table.version,
        table_digest=None if table is None else table.digest,
        embedder=state.embedder,
        rubric=state.rubric,
        tasks=state.tasks,
        discarded_periods=state.discarded_periods,
    )
    digests = [caller.token_digest for caller in callers if caller.role == "firm"]
    firms = {row.token_digest: row for row in transaction.execute(_SELECT_FIRMS, {"digests": digests})}
    outcomes: list[FederationStatus | FedRouterError] = []
    for caller in callers:
        try:
            is_firm = caller.role == "firm"
            outcomes.append(_add_firm(transaction, status, firms.get(caller.token_digest)) if is_firm else status)
        except FedRouterError as error:
            outcomes.append(error)
    return outcomes


def _add_firm(
    transaction: Transaction, status: FederationStatus, row: Row[*tuple[Any, ...]] | None
) -> FederationStatus:
    """`row` has the member and its latest upload."""
    member, state = _require_member(row), transaction.state
    # A restored store would report an old ledger sequence number, which an old ledger could match.
    state.check_alarm()
    return msgspec.structs.replace(
        status,
        ledger_sequence=member.ledger_sequence,
        ledger_digest=member.ledger_digest,
        # Earlier releases also set the column at enrolment.
        is_ledger_restored=member.is_ledger_restored and state.recovered_identifier > 0,
        recovery_identifier=state.recovered_identifier,
        latest_receipt=None if member.round_id is None else _create_receipt(member).sign(transaction.private_key),
    )


@procedure("read")
def list_receipts(transaction: Transaction, caller: Caller) -> list[AcknowledgedUpload]:
    """Return the calling firm's latest acknowledged uploads, oldest first."""
    _require_member(transaction.execute(_SELECT_MEMBER, {"digest": caller.token_digest}).first())
    entries = []
    for upload in reversed(transaction.execute(_SELECT_LATEST_UPLOADS, {"firm": caller.name}).all()):
        if (row := find_round(transaction, upload.round_id)) is None:
            continue
        receipt, table = (
            _create_receipt(upload).sign(transaction.private_key),
            find_table_at(transaction, row.opened_ms),
        )
        models, end_ms = get_round_models(transaction.state, row), row.sealed_ms or row.finished_ms or row.deadline_ms
        is_later = routing_tables.c.published_ms.between(row.opened_ms + 1, end_ms)
        later_versions = tuple(transaction.execute(select(routing_tables.c.version).where(is_later)).scalars())
        entries.append(AcknowledgedUpload(receipt, models, table.version if table else None, end_ms, later_versions))
    return entries


def advance_ledgers(store: Store, advances: Sequence[tuple[Caller, LedgerAdvance]]) -> list[FedRouterError | None]:
    """Compare and set in one transaction. Return why each advance was rejected, or None. Receipts must be verified."""
    _raise_alarms(store, outcomes := store.run(_advance_ledgers, advances))
    return outcomes


@procedure("shared")
def _advance_ledgers(
    transaction: Transaction, advances: Sequence[tuple[Caller, LedgerAdvance]]
) -> list[FedRouterError | None]:
    receipts = [request.latest_receipt for _, request in advances if request.latest_receipt is not None]
    keys = {"rounds": list({entry.round_id for entry in receipts}), "firms": [entry.firm_id for entry in receipts]}
    digests = {(row.round_id, row.firm_id): row.upload_digest for row in transaction.execute(_SELECT_DIGESTS, keys)}
    state = transaction.state  # Read before any row is locked.
    rows = transaction.execute(_LOCK_MEMBERS, {"digests": [caller.token_digest for caller, _ in advances]})
    records = {
        row.token_digest: _LedgerRecord(row.ledger_sequence, row.ledger_digest, row.is_ledger_restored) for row in rows
    }
    outcomes: list[FedRouterError | None] = []
    changes = {}
    for caller, request in advances:
        try:
            if (receipt := request.latest_receipt) is not None:
                check_stored_digest(transaction, receipt, digests.get((receipt.round_id, receipt.firm_id)))
            record = _require_member(records.get(caller.token_digest))
            state.check_alarm()
            if (record.ledger_sequence, record.ledger_digest) != (request.new_sequence, request.ledger_digest):
                _check_advance(caller, record, request)
                record = records[caller.token_digest] = _LedgerRecord(
                    request.new_sequence, request.ledger_digest, False
                )
                changes[caller.name] = {"member": caller.name, **record._asdict()}
            outcomes.append(None)
        except FedRouterError as error:
            outcomes.append(error)
    if changes:
        transaction.execute(_UPDATE_MEMBER, list(changes.values()))
    return outcomes


def _check_advance(caller: Caller, member: _LedgerRecord, request: LedgerAdvance) -> None:
    stored, expected, new = member.ledger_sequence, request.expected_sequence, request.new_sequence
    # A firm that is enrolled again after a restore may already have a ledger, so its first advance may skip ahead.
    may_skip = member.is_ledger_restored or stored == 0
    if expected < stored or new <= expected or (expected > stored and not may_skip):
        advice = "; if the coordinator was restored, the operator must run `fedrouter admin recover`"
        raise ConflictError(
            f"firm={caller.name!r} has ledger_sequence={stored} at the coordinator, but the request has "
            f"expected_sequence={expected} and new_sequence={new}{advice if expected > stored else ''}",
            "ledger_conflict",
        )


def commit_uploads(store: Store, uploads: Sequence[Upload]) -> list[Receipt | FedRouterError]:
    """Store each upload once, in one transaction. Return each one's signed receipt, or why it was rejected."""
    # A smaller batch is no help for one large upload over a slow link.
    scale = max(1, max(len(upload.content) for upload in uploads) / _BYTES_PER_TIMEOUT)
    target = replace(_accept_uploads, timeout_seconds=scale * _accept_uploads.timeout_seconds)
    # A key conflict means that another coordinator stored one of these uploads meanwhile. The next attempt sees it.
    for _ in range(len(uploads) + 1):
        with suppress(IntegrityError):
            _raise_alarms(store, outcomes := store.run(target, uploads))
            return [entry.sign(store.private_key) if isinstance(entry, Receipt) else entry for entry in outcomes]
    raise FedRouterError("the store holds an upload that its round's manifest lacks", "store_damaged")


@procedure("shared")
def _accept_uploads(transaction: Transaction, uploads: Sequence[Upload]) -> list[Receipt | FedRouterError]:
    """Sealing takes the exclusive lock, so an upload is either in the manifest or rejected."""
    receipts = [upload.summary.latest_receipt for upload in uploads if upload.summary.latest_receipt is not None]
    round_ids = {upload.summary.round_id for upload in uploads} | {receipt.round_id for receipt in receipts}
    parameters = {"digests": [upload.caller.token_digest for upload in uploads], "rounds": list(round_ids)}
    rows = transaction.execute(_SELECT_UPLOADERS, parameters).all()
    ledger_sequences = {row.token_digest: row.ledger_sequence for row in rows}
    known = {
        (row.round_id, row.firm_id): Participant(
            row.firm_id, row.registered_weight, row.credited_weight, row.upload_digest
        )
        for row in rows
    }
    latest = find_round(transaction)
    outcomes: list[Receipt | FedRouterError] = []
    accepted: dict[tuple[int, str], Upload] = {}
    for upload in uploads:
        key = upload.summary.round_id, upload.summary.firm_id
        try:
            ledger_sequence = _require_member(ledger_sequences.get(upload.caller.token_digest))
            if (receipt := upload.summary.latest_receipt) is not None:
                stored = known.get((receipt.round_id, receipt.firm_id))
                check_stored_digest(transaction, receipt, None if stored is None else stored.upload_digest)
            participant = known.get(key)
            if participant is None or participant.upload_digest != upload.digest:
                participant = _credit_upload(upload, transaction.state, latest, participant, ledger_sequence)
                known[key], accepted[key] = participant, upload
            outcomes.append(Receipt(*key, upload.digest, participant.credited_weight))
        except FedRouterError as error:
            outcomes.append(error)
    if keys := sorted(accepted):
        # One statement, before any row lock: a coordinator that pauses while it sends these bytes blocks no upload.
        # The primary key arbitrates between coordinators, and the sorted order prevents deadlocks.
        transaction.execute(insert(upload_contents).values([(*key, accepted[key].content) for key in keys]))
        changes = [
            {
                "round": key[0],
                "firm": key[1],
                "upload_digest": accepted[key].digest,
                "token_digest": accepted[key].caller.token_digest,
                "credited_weight": known[key].credited_weight,
                "sent_ms": accepted[key].sent_ms,
                "received_ms": transaction.now_ms,
            }
            for key in keys
        ]
        transaction.execute(_UPDATE_PARTICIPANT, changes)
    return outcomes


def _credit_upload(
    upload: Upload,
    state: FederationState,
    latest: RoundRow | None,
    participant: Participant | None,
    ledger_sequence: int,
) -> Participant:
    """Return the participant with a new upload counted, or raise why it cannot be."""
    summary = upload.summary
    subject = f"firm={summary.firm_id!r} in round_id={summary.round_id}"
    if participant is not None and participant.upload_digest is not None:
        raise ConflictError(f"{subject} already has upload_digest={participant.upload_digest}", "upload_conflict")
    state.check_alarm()
    if latest is None or (latest.round_id, latest.state) != (summary.round_id, "open"):
        raise ConflictError(f"round_id={summary.round_id} is not open, so the upload is not counted", "round_closed")
    if participant is None:
        raise ConflictError(f"{subject} was enrolled after the opening; it joins the next round", "not_in_round")
    _validate_summary(summary, state, latest)
    if summary.ledger_sequence != ledger_sequence:
        raise ConflictError(
            f"summary has ledger_sequence={summary.ledger_sequence}, expected {ledger_sequence} for {subject}",
            "ledger_conflict",
        )
    credit = compute_credit(participant.registered_weight, summary.summarized_weight)
    return Participant(summary.firm_id, participant.registered_weight, credit, upload.digest)


@procedure("read", LONG_TIMEOUT_SECONDS)
def read_upload_contents(transaction: Transaction, round_id: int, firm_ids: list[str]) -> dict[str, bytes]:
    rows = transaction.execute(_SELECT_CONTENTS, {"round": round_id, "firms": firm_ids})
    return {row.firm_id: row.content for row in rows}


def check_privacy_settings(summary: Summary, state: FederationState) -> None:
    """Require the federation's embedding space and floors."""
    state.embedding_space.check_match(summary.embedding_space, "summary")
    # Decoding has checked the default floors.
    if (state.min_centroid_size, state.min_cell_size) != (MIN_CENTROID_SIZE, MIN_CELL_SIZE):
        summary.validate(state.min_centroid_size, state.min_cell_size)


def _validate_summary(summary: Summary, state: FederationState, row: RoundRow) -> None:
    check_privacy_settings(summary, state)
    pool = get_model_names(row)
    unknown_models = [name for name in summary.models if name not in pool]
    if unknown_models:
        raise InvalidSummaryError(f"summary has models={unknown_models} outside the round's pool {list(pool)}")


def _raise_alarms(store: Store, outcomes: Sequence[object]) -> None:
    for outcome in outcomes:
        if isinstance(outcome, LostProofError):
            raise_alarm(store, outcome.proof)


def _require_member(member: MemberT | None) -> MemberT:
    if member is None:
        raise AuthenticationError("the token is revoked")
    return member


def _create_receipt(participant: Row[*tuple[Any, ...]]) -> Receipt:
    return Receipt(participant.round_id, participant.firm_id, participant.upload_digest, participant.credited_weight)
