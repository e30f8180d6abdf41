"""Finishing a sealed round. The lease only avoids duplicate work: publishing is a compare-and-set on the round."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

import msgspec
from sqlalchemy import bindparam, func, select, update

from fedrouter.coordinator.rounds.rules import (
    BUILD_LEASE_MS,
    MAX_BUILD_CLAIM_COUNT,
    MAX_BUILD_FAILURE_COUNT,
    find_refusal_reason,
    has_lease_expired,
)
from fedrouter.coordinator.store.retention import list_reusable_uploads
from fedrouter.coordinator.store.rounds import (
    change_state,
    get_manifest,
    list_active_participants,
    list_participants,
    require_round,
)
from fedrouter.coordinator.store.schema import participants, rounds
from fedrouter.coordinator.store.state import FederationState
from fedrouter.coordinator.store.tables import find_table_record, publish_table, read_table_data
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, encode_json, procedure
from fedrouter.coordinator.store.uploads import get_round_models
from fedrouter.errors import ConflictError, InvalidTableError, SignatureError
from fedrouter.formats.admin_messages import Manifest, ReusedUpload, RoundSelector, TableRecord
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import TableData

_SELECT_APPROVED_VERSION = select(func.max(rounds.c.table_version)).where(rounds.c.approved_by.is_not(None))


@dataclass(frozen=True)
class BuildInput:
    """`reusable_uploads` are those of absent firms. The build omits any that violates the settings in `state`.

    `uploader_ids` are the firms whose uploads to this round it uses. The table must be plausible after `reference`.
    """

    manifest: Manifest
    models: tuple[ModelSpec, ...]
    previous: TableData | None
    state: FederationState
    reusable_uploads: list[ReusedUpload]
    sample_weights: dict[str, int]
    uploader_ids: set[str]
    reference: TableData | None
    approved_version: int  # Of the latest table that an operator has approved.


class StaleBuildError(ConflictError):
    """The build has used evidence that the table may no longer hold, as after a revocation during the build."""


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
        change_state(transaction, row, "refused", refusal_reason=reason, is_discarded=True)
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
    row, record, state = require_round(transaction, round_id), find_table_record(transaction), transaction.state
    # A sequential update of the previous table would keep a removed firm's evidence.
    is_usable, data = record is not None and record.round_id > state.removal_round_id, None
    # A damaged table that the build does not need must not prevent its replacement.
    with suppress(*() if is_usable else (InvalidTableError, SignatureError)):
        data = record and read_table_data(transaction, record.version)
    data = data if data and data.header.embedding_space == state.embedding_space else None
    entries = (list_participants if row.approved_by is None else list_active_participants)(transaction, round_id)
    return BuildInput(
        manifest=get_manifest(transaction, RoundSelector(round_id)),
        models=get_round_models(state, row),
        previous=data if is_usable else None,
        state=state,
        reusable_uploads=list_reusable_uploads(transaction, round_id),
        sample_weights={entry.firm_id: entry.registered_weight for entry in entries},
        uploader_ids={entry.firm_id for entry in entries if entry.upload_digest},
        reference=data if row.approved_by is None else None,
        approved_version=transaction.execute(_SELECT_APPROVED_VERSION).scalar() or 0,
    )


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def publish_round(
    transaction: Transaction,
    round_id: int,
    data: TableData,
    flagged_firms: dict[str, str],
    removal_round_id: int | None = None,
    reused_uploads: Sequence[ReusedUpload] = (),
) -> TableRecord | None:
    """Publish the round's table, or return None if the round has ended or is refused.

    `removal_round_id` is that of the BuildInput's state, if the build has used a previous table.
    """
    row = require_round(transaction, round_id)
    if row.state != "sealed":
        return None
    if row.approved_by is not None and (reason := find_refusal_reason(list_active_participants(transaction, round_id))):
        reason = f"without the uploads of the firms that were revoked after its approval, {reason}"
        change_state(transaction, row, "refused", refusal_reason=reason, is_discarded=True)
        return None
    if removal_round_id not in (None, transaction.state.removal_round_id):
        raise StaleBuildError(f"a firm was removed during the build of round_id={round_id}")
    if reused_uploads:
        if not set(reused_uploads) <= set(list_reusable_uploads(transaction, round_id)):
            raise StaleBuildError(f"an earlier upload ceased to be reusable during the build of round_id={round_id}")
        condition = (participants.c.round_id == round_id) & (participants.c.firm_id == bindparam("firm"))
        changes = [{"firm": entry.firm_id, "reused_round_id": entry.round_id} for entry in reused_uploads]
        transaction.execute(update(participants).where(condition), changes)
    data = TableData(msgspec.structs.replace(data.header, embedder=transaction.state.embedder), data.arrays)
    record = publish_table(transaction, data, "round", round_row=row)
    change_state(transaction, row, "published", table_version=record.version, flagged_firms=encode_json(flagged_firms))
    return record


@procedure("exclusive")
def hold_round(transaction: Transaction, round_id: int, reason: str, flagged_firms: dict[str, str]) -> None:
    """Leave the round to the operator, unless it has ended or another build's hold was approved meanwhile."""
    row = require_round(transaction, round_id)
    if row.state == "sealed" and row.approved_by is None:
        change_state(transaction, row, "held", hold_reason=reason, flagged_firms=encode_json(flagged_firms))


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
        reason = f"the build failed {failure_count} times: {reason}"
        change_state(transaction, row, "refused", refusal_reason=reason, is_discarded=True)
