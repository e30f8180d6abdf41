"""Firms, node credentials and the admin credential. The store holds only the SHA-256 of each token."""

import secrets
from collections import Counter
from dataclasses import dataclass
from typing import Any

from sqlalchemy import ColumnElement, delete, func, insert, select, update

from fedrouter.coordinator.rounds.rules import is_unfinished
from fedrouter.coordinator.store.rounds import find_round
from fedrouter.coordinator.store.schema import members, nodes, participants, upload_contents
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import ConflictError, InputTooLargeError, InvalidInputError, NotFoundError
from fedrouter.formats.admin_messages import (
    MAX_MEMBER_COUNT,
    Enrolment,
    Member,
    MemberName,
    NewMembers,
    Request,
    WeightChange,
)
from fedrouter.formats.credentials import Role

ADMIN_NAME = "admin"


@dataclass(frozen=True)
class Caller:
    """The holder of an active token."""

    role: Role
    name: str
    token_digest: str


def match_member(role: Role, name: str) -> ColumnElement[bool]:
    return (members.c.role == role) & (members.c.name == name)


def list_callers(transaction: Transaction) -> dict[str, Caller]:
    """Return the active members by token digest."""
    query = select(members.c.role, members.c.name, members.c.token_digest).where(members.c.state == "active")
    return {row.token_digest: Caller(*row) for row in transaction.execute(query)}


@procedure("exclusive")
def set_admin_token(transaction: Transaction, token_digest: str) -> None:
    """Replace the admin credential."""
    transaction.execute(delete(members).where(members.c.role == "admin"))
    transaction.execute(insert(members).values(_create_row("admin", ADMIN_NAME, token_digest, 0)))
    _invalidate_callers(transaction)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_members(transaction: Transaction, request: NewMembers) -> Enrolment:
    """Enrol all of the members or none. A revoked or removed name takes a new token and keeps its ledger."""
    stored = {(row.role, row.name): row for row in transaction.execute(select(members))}
    (role, name), count = Counter((entry.role, entry.name) for entry in request.members).most_common(1)[0]
    if count > 1:
        raise InvalidInputError(f"{role}={name!r} appears {count} times in the request")
    used_digests = {row.token_digest for row in stored.values()}
    new_rows, existing_count = [], 0
    for entry in request.members:
        subject, weight = f"{entry.role}={entry.name!r}", entry.sample_weight or 0
        if (entry.role == "firm") != (weight > 0):
            raise InvalidInputError(f"{subject} has sample_weight={weight}; a firm needs one and a node has none")
        row = stored.get((entry.role, entry.name))
        if row is not None and row.state == "active":
            if row.token_digest != entry.token_digest:
                raise ConflictError(f"{subject} is already enrolled; revoke it first to replace its credential")
            existing_count += 1
        elif entry.token_digest in used_digests:
            raise ConflictError(f"the token for {subject} is revoked or in use; write to a new credentials file")
        used_digests.add(entry.token_digest)
        if row is None:
            new_rows.append(_create_row(entry.role, entry.name, entry.token_digest, weight))
        elif (row.state, row.sample_weight) != ("active", weight):
            changes = {"state": "active", "token_digest": entry.token_digest, "sample_weight": weight}
            transaction.execute(update(members).where(match_member(entry.role, entry.name)).values(changes))
    if len(stored) + len(new_rows) > MAX_MEMBER_COUNT:
        raise InputTooLargeError(f"member_count={len(stored) + len(new_rows)}, expected <= {MAX_MEMBER_COUNT}")
    if new_rows:
        transaction.execute(insert(members), new_rows)
    _invalidate_callers(transaction)
    return Enrolment(len(request.members) - existing_count, existing_count)


@procedure("read")
def list_firms(transaction: Transaction, request: Request) -> list[Member]:
    """List the active and revoked firms."""
    return _select_members(transaction, (members.c.role == "firm") & (members.c.state != "removed"))


@procedure("exclusive")
def set_weight(transaction: Transaction, request: WeightChange) -> Member:
    """Set a firm's weight for the rounds that open from now on."""
    return _update_member(transaction, "firm", request.name, sample_weight=request.sample_weight)


@procedure("exclusive")
def revoke_member(transaction: Transaction, request: MemberName) -> Member:
    """Invalidate a member's token. A revoked firm's acknowledged uploads still count."""
    _invalidate_callers(transaction)
    return _update_member(transaction, request.role, request.name, state="revoked")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def remove_member(transaction: Transaction, request: MemberName) -> Member:
    """Invalidate a member's token and delete its uploads. Manifests and tables stay."""
    member = _update_member(transaction, request.role, request.name, state="removed")
    if request.role == "firm":
        latest = find_round(transaction)
        if latest is not None and is_unfinished(latest.state) and member.latest_round_id == latest.round_id:
            raise ConflictError(
                f"firm={request.name!r} has an acknowledged upload in the unfinished round_id={latest.round_id}; "
                "run `round close` to count it or `round cancel` to discard it, then remove the firm"
            )
        if latest is not None and member.latest_round_id is not None:
            transaction.update_state(removal_round_id=latest.round_id)
        transaction.execute(delete(upload_contents).where(upload_contents.c.firm_id == request.name))
    transaction.execute(delete(nodes).where(nodes.c.member_name == request.name))
    _invalidate_callers(transaction)
    return member


def _create_row(role: Role, name: str, token_digest: str, sample_weight: int) -> dict[str, Any]:
    identity = {"role": role, "name": name, "token_digest": token_digest, "sample_weight": sample_weight}
    return {**identity, "state": "active", "ledger_sequence": 0, "ledger_digest": "", "is_ledger_restored": False}


def _invalidate_callers(transaction: Transaction) -> None:
    transaction.update_state(member_revision=secrets.token_hex(8))


def _update_member(transaction: Transaction, role: Role, name: str, **changes: Any) -> Member:
    condition = match_member(role, name)
    if transaction.execute(update(members).where(condition, members.c.state != "removed").values(changes)).rowcount:
        return _select_members(transaction, condition)[0]
    raise NotFoundError(f"{role}={name!r} is not enrolled")


def _select_members(transaction: Transaction, condition: ColumnElement[bool]) -> list[Member]:
    latest_round_id = (
        select(func.max(participants.c.round_id))
        .where(participants.c.firm_id == members.c.name, participants.c.upload_digest.is_not(None))
        .scalar_subquery()
    )
    query = select(members.c.name, members.c.state, members.c.sample_weight, latest_round_id).where(condition)
    return sorted((Member(*row) for row in transaction.execute(query)), key=lambda member: member.name)
