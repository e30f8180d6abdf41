"""Which uploads, rounds and tables are kept, and which uploads represent absent firms. See journal/latest-uploads.md.

All uploads of the last `retained_round_count` finished rounds are kept. Unless that is 0, each firm's latest upload is
also kept for LATEST_UPLOAD_RETENTION_MS, so that an absence over a long weekend is covered at any cadence.
Rounds and tables are kept for `history_days`, and the last MIN_HISTORY_ROUND_COUNT rounds for longer.
These times count the coordinators' uptime, so that no step of a wall clock deletes anything.
"""

from sqlalchemy import ColumnElement, delete, exists, func, select, tuple_

from fedrouter.coordinator.store.round_actions import record_action
from fedrouter.coordinator.store.rounds import HAS_REVOKED_TOKEN, find_round, require_round
from fedrouter.coordinator.store.schema import (
    members,
    participants,
    round_actions,
    rounds,
    routing_tables,
    table_origins,
    upload_contents,
)
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import ConflictError
from fedrouter.formats.admin_messages import DeletedUploads, ReusedUpload, RoundSelector

LATEST_UPLOAD_RETENTION_MS = 4 * 86_400_000
DELETION_BATCH_SIZE, _ROUND_BATCH_SIZE = 32, 4
MIN_HISTORY_ROUND_COUNT = 1000

_KEY = upload_contents.c.round_id, upload_contents.c.firm_id
_UPLOADS_WITH_ROUNDS = upload_contents.join(rounds, rounds.c.round_id == upload_contents.c.round_id)
_later = participants.alias()
_IS_LATEST = ~exists().where(
    _later.c.firm_id == upload_contents.c.firm_id,
    _later.c.round_id > upload_contents.c.round_id,
    _later.c.upload_digest.is_not(None),
)


def _match_retained_uploads(transaction: Transaction) -> ColumnElement[bool]:
    """Return the condition on `_UPLOADS_WITH_ROUNDS`."""
    finished, round_count = rounds.alias().c, transaction.state.retained_round_count
    expired_ids = select(finished.round_id).where(finished.finished_ms.is_not(None)).order_by(finished.round_id.desc())
    is_recent = rounds.c.round_id > func.coalesce(expired_ids.offset(round_count).limit(1).scalar_subquery(), 0)
    is_young = rounds.c.finished_uptime_ms > transaction.state.uptime_ms - LATEST_UPLOAD_RETENTION_MS
    return is_recent | (is_young & _IS_LATEST) if round_count else is_recent


def list_reusable_uploads(transaction: Transaction, round_id: int) -> list[ReusedUpload]:
    """Return the latest upload of each active firm that is absent from the latest round, `round_id`, in round order.

    No earlier upload replaces one that is not reusable, because it may hold rows that the firm has erased since. For
    the same reason, none from before a restore is reused: the restore may have lost a later one.
    """
    firm_id, uploader = upload_contents.c.firm_id, participants.c
    query = (
        select(firm_id, rounds.c.round_id, uploader.upload_digest)
        .select_from(_UPLOADS_WITH_ROUNDS)
        .join(participants, (uploader.round_id == rounds.c.round_id) & (uploader.firm_id == firm_id))
        .where(
            rounds.c.round_id.between(transaction.state.recovered_identifier + 1, round_id - 1),
            ~rounds.c.is_discarded,
            ~HAS_REVOKED_TOKEN,
            _IS_LATEST,
            _match_retained_uploads(transaction),
            firm_id.in_(select(members.c.name).filter_by(role="firm", state="active")),
            firm_id.in_(select(uploader.firm_id).filter_by(round_id=round_id).correlate(None)),
        )
    )
    return [ReusedUpload(*row) for row in transaction.execute(query.order_by(*_KEY))]


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def delete_uploads(transaction: Transaction, request: RoundSelector) -> DeletedUploads:
    """Delete the stored uploads of the finished rounds up to `round_id`. Tables, manifests and receipts stay."""
    latest = require_round(transaction, request.round_id)
    if (unfinished := find_round(transaction)) and unfinished.state in ("sealed", "held"):
        raise ConflictError(
            f"round_id={unfinished.round_id} is {unfinished.state}, and its table may reuse those uploads",
            "round_unfinished",
        )
    finished_ids = select(rounds.c.round_id).where(rounds.c.finished_ms > 0, rounds.c.round_id <= latest.round_id)
    result = transaction.execute(delete(upload_contents).where(upload_contents.c.round_id.in_(finished_ids)))
    record_action(transaction, f"delete-uploads round_id={latest.round_id} deleted_upload_count={result.rowcount}")
    return DeletedUploads(result.rowcount)


@procedure("exclusive")
def record_uptime(transaction: Transaction, previous_ms: int, uptime_ms: int) -> None:
    """Replace `previous_ms`, unless another coordinator has."""
    if transaction.state.uptime_ms == previous_ms:
        transaction.update_state(uptime_ms=uptime_ms)


@procedure("shared")
def delete_expired_uploads(transaction: Transaction) -> int:
    """Delete one batch of the uploads that are no longer retained. Return the batch's size."""
    batch = select(*_KEY).select_from(_UPLOADS_WITH_ROUNDS).where(~_match_retained_uploads(transaction))
    batch = batch.limit(DELETION_BATCH_SIZE).correlate(None)
    return transaction.execute(delete(upload_contents).where(tuple_(*_KEY).in_(batch))).rowcount


@procedure("read")
def find_history_start(transaction: Transaction) -> int | None:
    """Return the ID of the first round that must stay, if the store has an earlier one."""
    round_id, cutoff_ms = rounds.c.round_id, transaction.state.uptime_ms - transaction.state.history_days * 86_400_000
    queries = (
        select(round_id).order_by(round_id.desc()).offset(MIN_HISTORY_ROUND_COUNT - 1),
        # The table of the last round before the cutoff was still in force then.
        select(round_id)
        .where(rounds.c.finished_uptime_ms < cutoff_ms, rounds.c.state == "published")
        .order_by(round_id.desc()),
    )
    start = min(transaction.execute(query.limit(1)).scalar() or 0 for query in queries)
    start = min(start, transaction.execute(select(func.min(upload_contents.c.round_id))).scalar() or start)
    # A table that has republished an old build needs that build's round.
    built_rounds, previous_start = select(func.min(table_origins.c.round_id)), None
    while start and start != previous_start:
        earliest_id = transaction.execute(built_rounds.where(table_origins.c.version >= start)).scalar()
        previous_start, start = start, min(start, earliest_id or 0)
    return start if transaction.execute(select(round_id).where(round_id < start).limit(1)).first() else None


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def delete_old_rounds(transaction: Transaction) -> None:
    """Delete one batch of the rounds before `find_history_start`, with their tables and manifests.

    Each firm's latest entry stays, because a later manifest may name it as a reused upload.
    """
    if (start := find_history_start(transaction)) is None:
        return
    batch_end = select(rounds.c.round_id).order_by(rounds.c.round_id).offset(_ROUND_BATCH_SIZE).limit(1)
    end, earlier = min(start, transaction.execute(batch_end).scalar() or start), participants.c
    transaction.update_state(history_start=max(end, transaction.state.history_start))
    has_later_upload = exists().where(
        _later.c.firm_id == earlier.firm_id,
        _later.c.round_id.between(earlier.round_id + 1, end - 1),
        _later.c.upload_digest.is_not(None),
    )
    transaction.execute(
        delete(participants).where(earlier.round_id < end, earlier.upload_digest.is_(None) | has_later_upload)
    )
    for column in (rounds.c.round_id, routing_tables.c.version, table_origins.c.version, round_actions.c.version):
        transaction.execute(delete(column.table).where(column < end))
