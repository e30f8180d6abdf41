"""Finishing a sealed round. The lease only avoids duplicate work: publishing is a compare-and-set on the round."""

from contextlib import suppress
from dataclasses import dataclass

import msgspec
from sqlalchemy import func, select, update

from fedrouter.coordinator.rounds.rules import (
    BUILD_LEASE_MS,
    MAX_BUILD_CLAIM_COUNT,
    MAX_BUILD_FAILURE_COUNT,
    has_lease_expired,
)
from fedrouter.coordinator.store.rounds import (
    RoundRow,
    change_state,
    get_manifest,
    list_carried_rounds,
    list_participants,
    require_round,
)
from fedrouter.coordinator.store.schema import members, participants, rounds, routing_tables
from fedrouter.coordinator.store.tables import find_lost_round_table, find_table_record, publish_table, read_table_data
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, encode_json, procedure
from fedrouter.coordinator.store.uploads import get_round_models
from fedrouter.errors import ConflictError, InvalidTableError, SignatureError
from fedrouter.formats.admin_messages import Manifest, RoundSelector, TableRecord
from fedrouter.formats.federation import MAX_REGION_AGE, ModelSpec
from fedrouter.formats.table import TableData


@dataclass(frozen=True)
class EarlierRound:
    round_id: int
    table_version: int
    # ID of each firm that uploaded -> its uploads between that round and the one that is built.
    intermediate_upload_counts: dict[str, int]


@dataclass(frozen=True)
class LostRounds:
    """A restore has lost rounds among `round_ids`, and their table was adopted `age` published rounds ago."""

    round_ids: range
    age: int
    # They had left before those rounds.
    former_firm_ids: set[str]


@dataclass(frozen=True)
class BuildInput:
    manifest: Manifest
    models: tuple[ModelSpec, ...]
    previous: TableData | None
    removal_round_id: int
    has_absent_firms: bool
    # The rounds whose uploads the build can carry over from `previous`, latest first.
    earlier_rounds: list[EarlierRound]
    # Round ID -> the absent firms that uploaded to it after the round of `previous`, as to a refused round.
    unused_uploads: dict[int, list[str]]
    lost_rounds: list[LostRounds]
    # They are no longer active, and have no upload in this round.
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
    rows = list_carried_rounds(transaction, previous.round_id) if previous else []
    inactive_firms = select(members.c.name).where(members.c.role == "firm", members.c.state != "active")
    uploader_ids = {entry.firm_id for entry in entries if entry.upload_digest}
    return BuildInput(
        manifest=get_manifest(transaction, RoundSelector(round_id)),
        models=get_round_models(transaction.state, require_round(transaction, round_id)),
        previous=data if data and data.header.embedding_space == transaction.state.embedding_space else None,
        removal_round_id=transaction.state.removal_round_id,
        has_absent_firms=any(entry.upload_digest is None for entry in entries),
        earlier_rounds=[_describe_earlier_round(transaction, row, round_id) for row in rows],
        unused_uploads=_list_later_uploads(transaction, previous.round_id, uploader_ids) if previous else {},
        lost_rounds=_list_lost_rounds(transaction, rows, previous.version) if previous else [],
        revoked_firm_ids=set(transaction.execute(inactive_firms).scalars()) - uploader_ids,
    )


def _list_lost_rounds(transaction: Transaction, carried_rounds: list[RoundRow], max_version: int) -> list[LostRounds]:
    round_ids, entries = [row.round_id for row in carried_rounds] + [0], []
    query = select(routing_tables.c.version, routing_tables.c.round_id).filter_by(cause="adopted")
    for version, round_id in transaction.execute(query.where(routing_tables.c.version <= max_version)).all():
        age = sum(entry > version for entry in round_ids)
        with suppress(InvalidTableError, SignatureError):  # A damaged table must not prevent a build.
            if age < MAX_REGION_AGE and find_lost_round_table(
                transaction, read_table_data(transaction, version), round_id
            ):
                firms = select(participants.c.firm_id).group_by(participants.c.firm_id)
                former_ids = transaction.execute(firms.having(func.max(participants.c.round_id) < round_id)).scalars()
                entries.append(LostRounds(range(round_ids[age] + 1, version), age, set(former_ids)))
    return entries


def _list_later_uploads(transaction: Transaction, round_id: int, omitted_ids: set[str]) -> dict[int, list[str]]:
    """Return the firms outside `omitted_ids` whose latest upload is after `round_id`, by that upload's round."""
    columns, firm_ids = participants.c, dict[int, list[str]]()
    query = select(columns.firm_id, func.max(columns.round_id)).group_by(columns.firm_id)
    query = query.where(columns.round_id > round_id, columns.upload_digest.is_not(None))
    for firm_id, later_round_id in transaction.execute(query):
        if firm_id not in omitted_ids:
            firm_ids.setdefault(later_round_id, []).append(firm_id)
    return firm_ids


def _describe_earlier_round(transaction: Transaction, row: RoundRow, round_id: int) -> EarlierRound:
    columns = participants.c
    query = (
        select(columns.firm_id, func.count())
        .where(columns.round_id >= row.round_id, columns.round_id < round_id, columns.upload_digest.is_not(None))
        .group_by(columns.firm_id)
        .having(func.min(columns.round_id) == row.round_id)
    )
    upload_counts = {firm_id: upload_count - 1 for firm_id, upload_count in transaction.execute(query)}
    return EarlierRound(row.round_id, row.table_version, upload_counts)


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
