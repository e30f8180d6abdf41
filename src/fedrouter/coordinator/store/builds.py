"""Finishing a sealed round. The lease only avoids duplicate work: publishing is a compare-and-set on the round."""

from dataclasses import dataclass

import msgspec
from sqlalchemy import func, select, update

from fedrouter.coordinator.rounds.rules import (
    BUILD_LEASE_MS,
    MAX_BUILD_CLAIM_COUNT,
    MAX_BUILD_FAILURE_COUNT,
    has_lease_expired,
)
from fedrouter.coordinator.store.rounds import change_state, get_manifest, list_participants, require_round
from fedrouter.coordinator.store.schema import participants, rounds
from fedrouter.coordinator.store.tables import find_table_record, publish_table, read_table_data
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, encode_json, procedure
from fedrouter.coordinator.store.uploads import get_round_models
from fedrouter.errors import ConflictError
from fedrouter.formats.admin_messages import Manifest, RoundSelector, TableRecord
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import TableData


@dataclass(frozen=True)
class BuildInput:
    manifest: Manifest
    models: tuple[ModelSpec, ...]
    previous: TableData | None
    removal_round_id: int
    has_absent_firms: bool
    # Round ID -> the firms whose latest upload behind `previous` is from that round.
    earlier_uploads: dict[int, list[str]]
    # Firm ID -> its uploads between that one and this round, such as those to refused rounds.
    intermediate_upload_counts: dict[str, int]
    # They uploaded to the round of `previous`, and are no participants of this one.
    revoked_firm_ids: set[str]


class FirmRemovedError(ConflictError):
    """A firm was removed during the build, which may have carried its evidence over from the previous table."""


@procedure("exclusive")
def claim_build(transaction: Transaction, round_id: int, owner: str) -> bool:
    """Take the lease on a sealed round if it is free."""
    row = require_round(transaction, round_id)
    if row.state != "sealed" or (
        row.build_owner != owner and not has_lease_expired(row.build_lease_ms, transaction.now_ms)
    ):
        return False
    if row.build_claim_count >= MAX_BUILD_CLAIM_COUNT:
        reason = f"the build was interrupted {row.build_claim_count} times; check the coordinators' memory"
        change_state(transaction, row, "refused", refusal_reason=reason)
        return False
    changes = {"build_owner": owner, "build_claim_count": row.build_claim_count + 1}
    transaction.execute(update(rounds).where(rounds.c.round_id == round_id).values(changes))
    return renew_build_lease(transaction, round_id, owner)


@procedure("shared")
def renew_build_lease(transaction: Transaction, round_id: int, owner: str) -> bool:
    """Return whether the round is still sealed. An owner that lost its lease builds on, and may finish first."""
    condition = (rounds.c.round_id == round_id) & (rounds.c.build_owner == owner)
    transaction.execute(update(rounds).where(condition).values(build_lease_ms=transaction.now_ms + BUILD_LEASE_MS))
    return bool(require_round(transaction, round_id).state == "sealed")


@procedure("read", LONG_TIMEOUT_SECONDS)
def read_build_input(transaction: Transaction, round_id: int) -> BuildInput:
    previous = find_table_record(transaction)
    # A build carries regions over from the previous table, which would keep a removed firm's evidence.
    if previous is not None and previous.round_id <= transaction.state.removal_round_id:
        previous = None
    data = None if previous is None else read_table_data(transaction, previous.version)
    entries = list_participants(transaction, round_id)
    earlier_uploads = {} if previous is None else _list_published_uploads(transaction, previous.round_id)
    uploader_ids = earlier_uploads.get(previous.round_id, []) if previous else []
    return BuildInput(
        manifest=get_manifest(transaction, RoundSelector(round_id)),
        models=get_round_models(transaction.state, require_round(transaction, round_id)),
        previous=data if data and data.header.embedding_space == transaction.state.embedding_space else None,
        removal_round_id=transaction.state.removal_round_id,
        has_absent_firms=any(entry.upload_digest is None for entry in entries),
        earlier_uploads=earlier_uploads,
        intermediate_upload_counts=_count_uploads_between(transaction, earlier_uploads, round_id),
        revoked_firm_ids=set(uploader_ids) - {entry.firm_id for entry in entries},
    )


def _list_published_uploads(transaction: Transaction, max_round_id: int) -> dict[int, list[str]]:
    query = (
        select(participants.c.firm_id, func.max(participants.c.round_id))
        .join(rounds, rounds.c.round_id == participants.c.round_id)
        .where(rounds.c.round_id <= max_round_id, rounds.c.state == "published")
        .where(participants.c.upload_digest.is_not(None))
        .group_by(participants.c.firm_id)
    )
    firm_ids: dict[int, list[str]] = {}
    for firm_id, round_id in transaction.execute(query):
        firm_ids.setdefault(round_id, []).append(firm_id)
    return firm_ids


def _count_uploads_between(
    transaction: Transaction, earlier_uploads: dict[int, list[str]], round_id: int
) -> dict[str, int]:
    upload_counts: dict[str, int] = {}
    for earlier_round_id, firm_ids in earlier_uploads.items():
        query = (
            select(participants.c.firm_id, func.count(participants.c.upload_digest))
            .where(participants.c.round_id > earlier_round_id, participants.c.round_id < round_id)
            .where(participants.c.firm_id.in_(firm_ids))
            .group_by(participants.c.firm_id)
        )
        upload_counts |= {firm_id: int(upload_count) for firm_id, upload_count in transaction.execute(query)}
    return upload_counts


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def publish_round(
    transaction: Transaction,
    round_id: int,
    data: TableData,
    flagged_firms: dict[str, str],
    removal_round_id: int | None = None,
) -> TableRecord | None:
    """Publish the round's table, or return None if the round has already ended.

    `removal_round_id` is that of the BuildInput, if the build has used a previous table.
    """
    row = require_round(transaction, round_id)
    if row.state != "sealed":
        return None
    if removal_round_id not in (None, transaction.state.removal_round_id):
        raise FirmRemovedError(f"a firm was removed during the build of round_id={round_id}")
    data = TableData(msgspec.structs.replace(data.header, embedder=transaction.state.embedder), data.arrays)
    record = publish_table(transaction, data, round_id, "round")
    change_state(transaction, row, "published", table_version=record.version, flagged_firms=encode_json(flagged_firms))
    return record


@procedure("exclusive")
def record_build_failure(transaction: Transaction, round_id: int, reason: str) -> None:
    """Free the lease for another attempt, or refuse the round after MAX_BUILD_FAILURE_COUNT failures."""
    row = require_round(transaction, round_id)
    if row.state != "sealed":
        return
    failure_count = row.build_failure_count + 1
    changes = {"build_failure_count": failure_count, "build_lease_ms": 0}
    transaction.execute(update(rounds).where(rounds.c.round_id == round_id).values(changes))
    if failure_count >= MAX_BUILD_FAILURE_COUNT:
        change_state(transaction, row, "refused", refusal_reason=f"the build failed {failure_count} times: {reason}")
