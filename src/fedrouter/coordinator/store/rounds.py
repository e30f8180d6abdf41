"""Opening, sealing and reporting on rounds. At most one round is unfinished, and it is the latest."""

from typing import Any

import msgspec
from sqlalchemy import BigInteger, Row, bindparam, case, exists, func, insert, literal, select, update

from fedrouter.coordinator.model_report import list_changed_models
from fedrouter.coordinator.rounds import rules as round_logic
from fedrouter.coordinator.rounds.rules import RoundAction, RoundAge, RoundProgress
from fedrouter.coordinator.store.node_clocks import find_latest_time_ms
from fedrouter.coordinator.store.round_actions import record_action
from fedrouter.coordinator.store.schema import former_tokens, members, participants, rounds, routing_tables
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, encode_json, procedure
from fedrouter.errors import ConflictError, NotFoundError
from fedrouter.formats.admin_messages import (
    FirmWeight,
    FlaggedFirm,
    Manifest,
    NewRound,
    Page,
    Participant,
    ReusedUpload,
    RoundOverview,
    RoundReport,
    RoundSelector,
    RoundState,
)
from fedrouter.formats.table import decode_table

RoundRow = Row[*tuple[Any, ...]]

_IS_ACTIVE_FIRM = (members.c.role == "firm") & (members.c.state == "active")
# A condition on `participants`: the upload's token was revoked, or replaced without a grace period.
HAS_REVOKED_TOKEN = exists().where(
    former_tokens.c.expires_ms == 0,
    former_tokens.c.role == "firm",
    former_tokens.c.name == participants.c.firm_id,
    participants.c.token_digest.is_(None) | (participants.c.token_digest == former_tokens.c.token_digest),
)
_SELECT_LATEST = select(rounds).order_by(rounds.c.round_id.desc()).limit(1)
_SELECT_PENDING_FIRM = (
    select(participants.c.firm_id)
    .join(members, _IS_ACTIVE_FIRM & (members.c.name == participants.c.firm_id))
    .where(participants.c.round_id == bindparam("round"), participants.c.upload_digest.is_(None))
    .limit(1)
)


def find_round(transaction: Transaction, round_id: int | None = None) -> RoundRow | None:
    """Return the round `round_id`, or else the latest."""
    query = _SELECT_LATEST if round_id is None else select(rounds).where(rounds.c.round_id == round_id)
    return transaction.execute(query).first()


def find_unfinished_round(transaction: Transaction) -> RoundRow | None:
    row = find_round(transaction)
    return row if row is not None and round_logic.is_unfinished(row.state) else None


def check_rounds_finished(transaction: Transaction) -> None:
    if row := find_unfinished_round(transaction):
        verb = "approve or reject" if row.state == "held" else "close"
        raise ConflictError(f"round_id={row.round_id} is still {row.state}; {verb} it first", "round_unfinished")


def require_round(transaction: Transaction, round_id: int | None) -> RoundRow:
    row = find_round(transaction, round_id)
    if row is None:
        raise NotFoundError("no round has been opened" if round_id is None else f"round_id={round_id} does not exist")
    return row


def get_model_names(row: RoundRow) -> tuple[str, ...]:
    return msgspec.json.decode(row.model_names, type=tuple[str, ...])


@procedure("read")
def get_round_times(transaction: Transaction) -> dict[int, int]:
    """Return the time at which each round opened, by round ID."""
    return {row.round_id: row.opened_ms for row in transaction.execute(select(rounds.c.round_id, rounds.c.opened_ms))}


def count_active_firms(transaction: Transaction) -> int:
    return transaction.execute(select(func.count()).where(_IS_ACTIVE_FIRM)).scalar_one()


def get_progress(transaction: Transaction) -> RoundProgress | None:
    row = find_round(transaction)
    if row is None:
        return None
    parameters = {"round": row.round_id}
    has_pending_firm = row.state == "open" and transaction.execute(_SELECT_PENDING_FIRM, parameters).first() is not None
    return RoundProgress(row.round_id, row.state, row.opened_ms, row.remaining_ms, row.build_lease_ms, has_pending_firm)


def change_state(transaction: Transaction, row: RoundRow, new_state: RoundState, **changes: Any) -> None:
    round_logic.check_transition(row.round_id, row.state, new_state)
    if not round_logic.is_unfinished(new_state):
        changes |= {"finished_ms": transaction.now_ms, "finished_uptime_ms": transaction.state.uptime_ms}
        # However a held round ends, no operator has approved its uploads.
        if row.state == "held":
            changes["is_discarded"] = True
    elif row.state == "open":
        # A seal that is dated too early would hide that a price was entered after it.
        changes["sealed_ms"] = find_latest_time_ms(transaction, row.round_id)
    transaction.execute(update(rounds).where(rounds.c.round_id == row.round_id).values(state=new_state, **changes))


def refuse_unfinished_round(transaction: Transaction, reason: str) -> int | None:
    """Return the ID of the round that was refused, if there was one."""
    if (row := find_unfinished_round(transaction)) is None:
        return None
    change_state(transaction, row, "refused", refusal_reason=reason)
    return int(row.round_id)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def open_round(transaction: Transaction, request: NewRound) -> RoundReport:
    """Open a round, which freezes the active firms' weights and the model pool."""
    transaction.state.check_alarm()
    check_rounds_finished(transaction)
    latest = find_round(transaction)
    if count_active_firms(transaction) == 0:
        raise ConflictError("no firm is enrolled, and a round freezes the firms at its opening; add firms first")
    round_id = transaction.allocate_identifier(0 if latest is None else latest.round_id)
    duration_ms = round(1000 * request.deadline_seconds)
    transaction.execute(
        insert(rounds).values(
            round_id=round_id,
            state="open",
            model_names=encode_json([model.name for model in transaction.state.models]),
            opened_ms=transaction.now_ms,
            deadline_ms=transaction.now_ms + duration_ms,
            remaining_ms=duration_ms,
            flagged_firms="{}",
            build_lease_ms=0,
            build_claim_count=0,
            build_failure_count=0,
        )
    )
    firms = select(literal(round_id), members.c.name, members.c.sample_weight, literal(0)).where(_IS_ACTIVE_FIRM)
    columns = ["round_id", "firm_id", "registered_weight", "credited_weight"]
    transaction.execute(insert(participants).from_select(columns, firms))
    record_action(transaction, f"open-round round_id={round_id}")
    return get_round(transaction, RoundSelector(round_id))


@procedure("shared")
def record_remaining_time(transaction: Transaction, progress: RoundProgress, remaining_ms: int) -> None:
    """Replace `progress.remaining_ms`, unless another coordinator has. `deadline_ms` moves by the time of an outage."""
    deadline_ms = transaction.now_ms + remaining_ms
    is_postponed = rounds.c.deadline_ms < deadline_ms - round_logic.MAX_TICK_MS
    query = update(rounds).filter_by(round_id=progress.round_id, state="open", remaining_ms=progress.remaining_ms)
    deadline = case((is_postponed, literal(deadline_ms, BigInteger)), else_=rounds.c.deadline_ms)
    transaction.execute(query.values(remaining_ms=remaining_ms, deadline_ms=deadline))


@procedure("exclusive")
def seal_round(transaction: Transaction, request: RoundSelector) -> RoundReport:
    """Stop accepting uploads, and refuse the round if its coverage is too low. A round that is not open stays as is."""
    row = require_round(transaction, request.round_id)
    if round_logic.is_unfinished(row.state):
        transaction.state.check_alarm()
    if row.state == "open":
        change_state(transaction, row, "sealed")
        record_action(transaction, f"close-round round_id={row.round_id}")
        reason = round_logic.find_refusal_reason(list_participants(transaction, row.round_id))
        if reason is not None:
            refuse_unfinished_round(transaction, reason)
    return get_round(transaction, RoundSelector(row.round_id))


@procedure("exclusive")
def cancel_round(transaction: Transaction, request: RoundSelector) -> RoundReport:
    """Refuse an unfinished round whatever its coverage. No later round reuses its uploads."""
    row = require_round(transaction, request.round_id)
    change_state(transaction, row, "refused", refusal_reason="cancelled by the operator", is_discarded=True)
    record_action(transaction, f"cancel-round round_id={row.round_id}")
    return get_round(transaction, RoundSelector(row.round_id))


@procedure("exclusive")
def advance_round(transaction: Transaction, age: RoundAge | None = None) -> RoundReport | None:
    """Open or seal a round if that is due. Deciding under the lock lets every coordinator call this."""
    schedule = transaction.state.schedule
    action = round_logic.decide_round_action(get_progress(transaction), schedule, transaction.now_ms, age)
    if action is RoundAction.OPEN and schedule is not None and count_active_firms(transaction) > 0:
        return open_round(transaction, NewRound(schedule.deadline_seconds))
    return seal_round(transaction, RoundSelector()) if action is RoundAction.SEAL else None


def list_participants(transaction: Transaction, round_id: int) -> list[Participant]:
    """Return the participants in Python's string order, which unlike SQL's is the same in every dialect."""
    columns = [participants.c[name] for name in Participant.__struct_fields__]
    rows = transaction.execute(select(*columns).where(participants.c.round_id == round_id))
    return sorted((Participant(*row) for row in rows), key=lambda entry: entry.firm_id)


def list_active_participants(transaction: Transaction, round_id: int) -> list[Participant]:
    """Return the participants without the uploads of inactive firms and of revoked tokens."""
    query = select(participants.c.firm_id).join(members, _IS_ACTIVE_FIRM & (members.c.name == participants.c.firm_id))
    query = query.where(participants.c.round_id == round_id, ~HAS_REVOKED_TOKEN)
    active_ids = set(transaction.execute(query).scalars())
    return [
        entry if entry.firm_id in active_ids else Participant(entry.firm_id, entry.registered_weight, 0, None)
        for entry in list_participants(transaction, round_id)
    ]


def _list_reused_uploads(transaction: Transaction, round_id: int) -> tuple[ReusedUpload, ...]:
    absent, earlier = participants.alias(), participants.c
    query = (
        select(earlier.firm_id, earlier.round_id, earlier.upload_digest)
        .join(absent, (absent.c.firm_id == earlier.firm_id) & (absent.c.reused_round_id == earlier.round_id))
        .where(absent.c.round_id == round_id)
    )
    return tuple(ReusedUpload(*row) for row in sorted(transaction.execute(query)))


@procedure("read")
def get_manifest(transaction: Transaction, request: RoundSelector) -> Manifest:
    """List the acknowledged uploads of a round, and the earlier ones that its table reuses."""
    round_id = require_round(transaction, request.round_id).round_id
    uploads = tuple(entry for entry in list_participants(transaction, round_id) if entry.upload_digest is not None)
    reused = _list_reused_uploads(transaction, round_id)
    return Manifest(round_id, round_logic.compute_manifest_digest(round_id, uploads, reused), uploads, reused)


@procedure("read")
def get_round(transaction: Transaction, request: RoundSelector) -> RoundReport:
    """Report a round's state, coverage, missing and flagged firms, and changed and provisional models."""
    row = require_round(transaction, request.round_id)
    entries = list_participants(transaction, row.round_id)
    credited_weight = sum(entry.credited_weight for entry in entries)
    registered_weight = sum(entry.registered_weight for entry in entries)
    upload_count = sum(entry.upload_digest is not None for entry in entries)
    overview = _create_overview(row, len(entries), upload_count, credited_weight, registered_weight)
    states = {
        firm.name: firm.state
        for firm in transaction.execute(select(members.c.name, members.c.state).filter_by(role="firm"))
    }
    reused_ids = {entry.firm_id: entry.round_id for entry in _list_reused_uploads(transaction, row.round_id)}
    uncredited_firms = [
        FirmWeight(
            entry.firm_id,
            entry.registered_weight,
            entry.credited_weight,
            states[entry.firm_id],
            reused_ids.get(entry.firm_id),
        )
        for entry in sorted(entries, key=lambda entry: entry.credited_weight - entry.registered_weight)
        if entry.credited_weight < entry.registered_weight
    ]
    return RoundReport(
        **msgspec.structs.asdict(overview),
        firm_coverage=upload_count / len(entries),
        weight_deficit=round_logic.compute_weight_deficit(credited_weight, registered_weight),
        models=get_model_names(row),
        approved_by=row.approved_by,
        coverage_by_size=round_logic.compute_size_coverage(entries),
        flagged_firms=tuple(FlaggedFirm(*entry) for entry in msgspec.json.decode(row.flagged_firms).items()),
        partly_credited_firms=tuple(firm for firm in uncredited_firms if firm.credited_weight > 0),
        missing_firms=tuple(firm for firm in uncredited_firms if firm.credited_weight == 0),
        **({} if row.table_version is None else _report_models(transaction, row.table_version)),
    )


def _report_models(transaction: Transaction, version: int) -> dict[str, Any]:
    content = transaction.execute(select(routing_tables.c.content).filter_by(version=version)).scalar_one()
    header = decode_table(bytes(content))[0].header
    return {"changed_models": list_changed_models(header), "provisional_models": header.provisional_models}


@procedure("read", LONG_TIMEOUT_SECONDS)
def list_rounds(transaction: Transaction, request: Page) -> list[RoundOverview]:
    """List rounds, latest first."""
    rows = transaction.execute(_SELECT_LATEST.limit(request.limit)).all()
    if not rows:
        return []
    columns = participants.c
    sums = func.sum(columns.credited_weight), func.sum(columns.registered_weight)
    query = select(columns.round_id, func.count(), func.count(columns.upload_digest), *sums)
    result = transaction.execute(query.where(columns.round_id >= rows[-1].round_id).group_by(columns.round_id))
    totals = {round_id: map(int, values) for round_id, *values in result}
    return [_create_overview(row, *totals[row.round_id]) for row in rows]


def _create_overview(
    row: RoundRow, firm_count: int, upload_count: int, credited_weight: int, registered_weight: int
) -> RoundOverview:
    return RoundOverview(
        **{name: getattr(row, name) for name in RoundOverview.__struct_fields__ if name in rounds.c},
        coverage=credited_weight / registered_weight,
        upload_count=upload_count,
        firm_count=firm_count,
        credited_weight=credited_weight,
        registered_weight=registered_weight,
    )
