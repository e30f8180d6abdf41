"""Firms, node credentials and the admin credential. The store holds only the SHA-256 of each token."""

from collections import Counter
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
from sqlalchemy import ColumnElement, Row, and_, delete, func, insert, select, update

from fedrouter.coordinator.rounds.rules import is_unfinished
from fedrouter.coordinator.store.rounds import find_round, refuse_unfinished_round
from fedrouter.coordinator.store.schema import changes as change_rows
from fedrouter.coordinator.store.schema import former_tokens, members, nodes, participants, rounds, upload_contents
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, generate_revision, procedure
from fedrouter.errors import ConflictError, InputTooLargeError, InvalidInputError, NotFoundError
from fedrouter.formats.admin_messages import (
    MAX_MEMBER_COUNT,
    Enrolment,
    Member,
    MemberName,
    NewMember,
    NewMembers,
    NewToken,
    Request,
    WeightChange,
)
from fedrouter.formats.changes import Change
from fedrouter.formats.credentials import Role
from fedrouter.formats.messages import PROTOCOL_VERSION

ADMIN_NAME = "admin"
TOKEN_KEY_PREFIX = "token "
# These changes name firms and make tokens valid, so only the admin may read or return them.
MEMBER_KEY_PREFIX = "member "


@dataclass(frozen=True)
class Caller:
    """The holder of a valid token. A replaced one has the role `node`, and is valid until `expires_ms`."""

    role: Role
    name: str
    token_digest: str
    expires_ms: int | None = None

    def has_expired(self, now_ms: int) -> bool:
        return self.expires_ms is not None and self.expires_ms <= now_ms


class _Revocation(msgspec.Struct, frozen=True):
    """A token's value in the change log."""

    expires_ms: int = 0
    is_removed: bool = False


def match_member(role: Role, name: str) -> ColumnElement[bool]:
    return (members.c.role == role) & (members.c.name == name)


def list_callers(transaction: Transaction) -> dict[str, Caller]:
    """Return the holders of the valid tokens by token digest."""
    replaced = transaction.execute(select(former_tokens).where(former_tokens.c.expires_ms > transaction.now_ms))
    callers = {row.token_digest: Caller("node", row.name, row.token_digest, row.expires_ms) for row in replaced}
    query = select(members.c.role, members.c.name, members.c.token_digest).where(members.c.state == "active")
    return callers | {row.token_digest: Caller(*row) for row in transaction.execute(query)}


@procedure("exclusive")
def set_admin_token(transaction: Transaction, token_digest: str) -> None:
    """Replace the admin credential."""
    _revoke_tokens(transaction, "admin", ADMIN_NAME, _Revocation())
    transaction.execute(delete(members).where(members.c.role == "admin"))
    transaction.execute(insert(members).values(_create_row("admin", ADMIN_NAME, token_digest, 0)))
    invalidate_callers(transaction)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_members(transaction: Transaction, request: NewMembers) -> Enrolment:
    """Enrol all of the members or none. A revoked or removed name takes a new token and keeps its ledger."""
    stored = {(row.role, row.name): row for row in transaction.execute(select(members))}
    (role, name), count = Counter((entry.role, entry.name) for entry in request.members).most_common(1)[0]
    if count > 1:
        raise InvalidInputError(f"{role}={name!r} appears {count} times in the request")
    used_digests = list_used_digests(transaction)
    new_rows, changed_entries, existing_count = [], [], 0
    for entry in request.members:
        subject, weight = f"{entry.role}={entry.name!r}", entry.sample_weight or 0
        if (entry.role == "firm") != (weight > 0):
            raise InvalidInputError(f"{subject} has sample_weight={weight}; a firm needs one and a node has none")
        owner = stored.get(("firm", entry.firm))
        if entry.firm is not None and (entry.role == "firm" or owner is None or owner.state == "removed"):
            raise InvalidInputError(f"{subject} has firm={entry.firm!r}; only a node has one, and it must be enrolled")
        if entry.firm is not None:
            # A coordinator of release 0.2 would leave the node's token valid when it removes the firm.
            transaction.state.check_upgrade_finished()
        row = stored.get((entry.role, entry.name))
        if row is not None and row.state == "active":
            if row.token_digest != entry.token_digest:
                raise ConflictError(f"{subject} is already enrolled; use `replace-token` for a new credential")
            existing_count += 1
        elif entry.token_digest in used_digests:
            raise ConflictError(f"the token for {subject} is revoked or in use; write to a new credentials file")
        used_digests.add(entry.token_digest)
        if row is None:
            new_rows.append(_create_row(entry.role, entry.name, entry.token_digest, weight) | {"firm": entry.firm})
            changed_entries.append(entry)
            continue
        # A name that is used again does not inherit the firm of its earlier holder.
        firm = entry.firm or (row.firm if row.state != "removed" else None)
        if (row.state, row.sample_weight, row.firm) != ("active", weight, firm):
            changes = {"state": "active", "token_digest": entry.token_digest, "sample_weight": weight, "firm": firm}
            transaction.execute(update(members).where(match_member(entry.role, entry.name)).values(changes))
            changed_entries.append(msgspec.structs.replace(entry, firm=firm))
    if len(stored) + len(new_rows) > MAX_MEMBER_COUNT:
        raise InputTooLargeError(f"member_count={len(stored) + len(new_rows)}, expected <= {MAX_MEMBER_COUNT}")
    if new_rows:
        transaction.execute(insert(members), new_rows)
    _log_members(transaction, changed_entries, is_active=True)
    invalidate_callers(transaction)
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
def replace_token(transaction: Transaction, request: NewToken) -> Member:
    """Give a member a new token. Its earlier tokens can read tables for at most the grace period."""
    if request.grace_seconds:
        # A coordinator of release 0.2 would refuse the old token, and leave it valid when it revokes the member.
        transaction.state.check_upgrade_finished()
    digest = transaction.execute(
        select(members.c.token_digest).where(match_member(request.role, request.name), members.c.state == "active")
    ).scalar()
    if digest != request.token_digest and request.token_digest in list_used_digests(transaction):
        raise ConflictError("the new token is revoked or in use; write to a new credentials file")
    expires_ms = transaction.now_ms + round(1000 * request.grace_seconds) if request.grace_seconds else 0
    former = select(former_tokens.c.token_digest).filter_by(role=request.role, name=request.name)
    digests = {*transaction.execute(former.where(former_tokens.c.expires_ms > expires_ms)).scalars(), digest}
    old_digests = [entry for entry in digests if entry not in (None, request.token_digest)]
    _revoke_digests(transaction, old_digests, request.role, request.name, _Revocation(expires_ms))
    return _update_member(transaction, request.role, request.name, state="active", token_digest=request.token_digest)


@procedure("exclusive")
def revoke_member(transaction: Transaction, request: MemberName) -> Member:
    """Invalidate all tokens of a member. A revoked firm's acknowledged uploads still count."""
    member = _update_member(transaction, request.role, request.name, state="revoked")
    _revoke_tokens(transaction, request.role, request.name, _Revocation())
    return member


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def remove_member(transaction: Transaction, request: MemberName) -> Member:
    """Invalidate a member's tokens and those of its nodes, and delete its uploads. Manifests and tables stay."""
    member = _update_member(transaction, request.role, request.name, state="removed")
    if request.role == "firm":
        if _has_unfinished_upload(transaction, request.name):
            raise ConflictError(
                f"firm={request.name!r} has an acknowledged upload in the unfinished "
                f"round_id={member.latest_round_id}; "
                "run `round close` to count it or `round cancel` to discard it, then remove the firm"
            )
        # A restore may have lost the firm's uploads, and not the table that holds them.
        if (
            member.latest_round_id is not None
            or transaction.state.restore_alarm
            or transaction.state.recovered_identifier
        ):
            _record_removal(transaction)
        transaction.execute(delete(upload_contents).where(upload_contents.c.firm_id == request.name))
        _remove_nodes(transaction, request.name)
    transaction.execute(delete(nodes).where(nodes.c.member_name == request.name))
    _revoke_tokens(transaction, request.role, request.name, _Revocation(is_removed=True))
    return member


def _record_removal(transaction: Transaction) -> None:
    """Mark the tables that exist now, or that a restore may have lost, as holding a removed firm's evidence."""
    if (latest := find_round(transaction)) is not None:
        has_no_table = is_unfinished(latest.state) and transaction.state.restore_alarm is None
        transaction.update_state(removal_round_id=latest.round_id - has_no_table)


def list_removed_firms(transaction: Transaction, start_version: int, end_version: int) -> set[str]:
    """Return the firms that were removed between two versions, including those that have been enrolled again."""
    query = (
        select(former_tokens.c.name, change_rows.c.value)
        .join(change_rows, change_rows.c.key == TOKEN_KEY_PREFIX + former_tokens.c.token_digest)
        .where(former_tokens.c.role == "firm", change_rows.c.version.between(start_version, end_version))
    )
    rows = transaction.execute(query)
    return {row.name for row in rows if msgspec.json.decode(row.value, type=_Revocation).is_removed}


def _remove_nodes(transaction: Transaction, firm: str, *conditions: ColumnElement[bool]) -> None:
    for node in _select_members(transaction, and_(members.c.firm == firm, members.c.state != "removed", *conditions)):
        remove_member(transaction, MemberName("node", node.name))


def log_enrolments(transaction: Transaction) -> None:
    """Log the members' present state, of which the change log has no record while an upgrade is pending."""
    rows = transaction.execute(select(members).where(members.c.role != "admin")).all()
    _log_members(transaction, [_describe_member(row) for row in rows if row.state == "active"], is_active=True)
    revocations = {row.token_digest: _Revocation(0, row.state == "removed") for row in rows if row.state != "active"}
    former_digests = set(transaction.execute(select(former_tokens.c.token_digest)).scalars())
    for row in rows:
        if row.token_digest in revocations and row.token_digest not in former_digests:
            _revoke_digests(transaction, [row.token_digest], row.role, row.name, revocations[row.token_digest])


def get_enrolled_digest(change: Change) -> str | None:
    """Return the token digest in a member's change, or None if the change revokes the member."""
    entry = msgspec.json.decode(change.value, type=NewMember | None)
    return None if entry is None else entry.token_digest


def adopt_enrolment(transaction: Transaction, history: Sequence[Change], lost_changes: Container[Change]) -> None:
    """Repeat a lost enrolment, new token or weight. `history` has all changes of one member, in ascending order.

    The member gets the latest of its tokens that is not revoked, because a change that was made on the restored store
    may name a token that a lost change had replaced. Without one, it is revoked or removed. A node of a removed firm
    stays out.
    """
    entries: dict[int, NewMember] = {}
    digests: list[str] = []
    for change in history:
        if (entry := msgspec.json.decode(change.value, type=NewMember | None)) is not None:
            entries[change.version] = entry
        digests = [] if entry is None else [*digests, entry.token_digest]
    if not entries:
        return
    all_digests = {entry.token_digest for entry in entries.values()}
    former = select(former_tokens).where(former_tokens.c.token_digest.in_(all_digests))
    holders = {row.token_digest: row.name for row in transaction.execute(former)}
    entry = entries[max(entries)]
    if transaction.execute(select(members).filter_by(role="firm", name=entry.firm, state="removed")).first():
        return
    is_member, weight = match_member(entry.role, entry.name), entry.sample_weight or 0
    stored = transaction.execute(select(members).where(is_member)).first()
    if digests := [digest for digest in digests if digest not in holders]:
        state, digest = "active", digests[-1]
    elif stored is not None and stored.state == "active":
        return
    else:
        # A removal on the restored store names only the tokens that it knew.
        is_removed = _has_removal(transaction, entry.token_digest, 0) or (
            stored is not None and _has_removal(transaction, stored.token_digest, max(entries))
        )
        state, digest = "removed" if is_removed else "revoked", entry.token_digest
    values = {"state": state, "token_digest": digest, "sample_weight": weight, "firm": entry.firm}
    if stored is None:
        row = _create_row(entry.role, entry.name, digest, weight)
        transaction.execute(insert(members), row | values | {"is_ledger_restored": True})
    elif (stored.state, state) != ("removed", "removed"):
        transaction.execute(update(members).where(is_member).values(values))
    # A later change on this store may have been meant to end the grace period of a token that it did not know.
    if history[-1] in lost_changes:
        for digest in (digest for digest, name in holders.items() if name is None):
            _store_revocation(transaction, digest, entry.role, entry.name, _read_expiry(transaction, digest))


def _has_removal(transaction: Transaction, digest: str, min_version: int) -> bool:
    query = (
        select(change_rows.c.value).filter_by(key=TOKEN_KEY_PREFIX + digest).where(change_rows.c.version >= min_version)
    )
    return any(
        msgspec.json.decode(value, type=_Revocation).is_removed for value in transaction.execute(query).scalars()
    )


def adopt_revocation(transaction: Transaction, change: Change) -> None:
    """Repeat a lost revocation, replacement or removal. A token keeps the earliest expiry that any change gives it.

    This logs nothing about the member: the entry would outrank the lost changes that have not returned yet.
    """
    digest, revocation = change.key.removeprefix(TOKEN_KEY_PREFIX), msgspec.json.decode(change.value, type=_Revocation)
    role, name = list_token_holders(transaction, digest).get(digest, (None, None))
    _store_revocation(transaction, digest, role, name, _read_expiry(transaction, digest))
    # A member with another token has been enrolled again since.
    holder = update(members).where(members.c.token_digest == digest, members.c.state != "removed")
    is_current = transaction.execute(holder.values(state="removed" if revocation.is_removed else "revoked")).rowcount
    if not revocation.is_removed:
        return
    if is_current:
        transaction.execute(delete(nodes).where(nodes.c.member_name == name))
    if role == "firm" and name is not None:
        is_deleted = upload_contents.c.firm_id == name
        if is_current:
            if _has_unfinished_upload(transaction, name):
                refuse_unfinished_round(transaction, "it holds an upload of a firm that was removed before a restore")
            # The nodes that the firm had at its removal have their own changes. These were added on the restored store.
            is_later = (change_rows.c.version > change.version) & change_rows.c.adopted_ms.is_(None)
            node_key = f"{MEMBER_KEY_PREFIX}node " + members.c.name
            _remove_nodes(transaction, name, node_key.in_(select(change_rows.c.key).where(is_later)))
        else:
            is_finished = upload_contents.c.round_id.in_(select(rounds.c.round_id).where(rounds.c.finished_ms > 0))
            is_deleted &= is_finished & (upload_contents.c.round_id < change.version)
        transaction.execute(delete(upload_contents).where(is_deleted))
    # An unknown holder may be a firm that contributed to a lost table.
    if role != "node":
        _record_removal(transaction)


def _read_expiry(transaction: Transaction, digest: str) -> _Revocation:
    values = transaction.execute(select(change_rows.c.value).filter_by(key=TOKEN_KEY_PREFIX + digest)).scalars()
    return _Revocation(min(msgspec.json.decode(value, type=_Revocation).expires_ms for value in values))


def list_token_holders(transaction: Transaction, token_digest: str | None = None) -> dict[str, tuple[Any, str]]:
    """Return, by digest, the role and the name of the member that has or had each token, or only `token_digest`."""
    holders, filters = {}, {} if token_digest is None else {"token_digest": token_digest}
    for table in (former_tokens, members):
        query = select(table).filter_by(**filters).where(table.c.name.is_not(None))
        holders.update({row.token_digest: (row.role, row.name) for row in transaction.execute(query)})
    return holders


def _has_unfinished_upload(transaction: Transaction, name: str) -> bool:
    latest, (firm,) = find_round(transaction), _select_members(transaction, match_member("firm", name))
    return latest is not None and is_unfinished(latest.state) and firm.latest_round_id == latest.round_id


def list_used_digests(transaction: Transaction) -> set[str]:
    return set(
        transaction.execute(select(members.c.token_digest).union(select(former_tokens.c.token_digest))).scalars()
    )


def _revoke_tokens(transaction: Transaction, role: Role, name: str, revocation: _Revocation) -> None:
    """Revoke the member's former tokens too, because a restored store may know it by any of them."""
    former = select(former_tokens.c.token_digest).filter_by(role=role, name=name)
    digests = (
        transaction.execute(select(members.c.token_digest).where(match_member(role, name)).union(former))
        .scalars()
        .all()
    )
    _revoke_digests(transaction, digests, role, name, revocation)


def _revoke_digests(
    transaction: Transaction, digests: Sequence[str], role: Role, name: str, revocation: _Revocation
) -> None:
    for digest in digests:
        _store_revocation(transaction, digest, role, name, revocation)
    transaction.log_changes({TOKEN_KEY_PREFIX + digest: revocation for digest in digests})
    invalidate_callers(transaction)


def _store_revocation(
    transaction: Transaction, digest: str, role: Role | None, name: str | None, revocation: _Revocation
) -> None:
    transaction.execute(delete(former_tokens).where(former_tokens.c.token_digest == digest))
    expires_ms = 0 if name is None else revocation.expires_ms
    transaction.execute(insert(former_tokens).values(token_digest=digest, role=role, name=name, expires_ms=expires_ms))


def _create_row(role: Role, name: str, token_digest: str, sample_weight: int) -> dict[str, Any]:
    identity = {"role": role, "name": name, "token_digest": token_digest, "sample_weight": sample_weight}
    return {
        **identity,
        "state": "active",
        "ledger_sequence": 0,
        "ledger_digest": "",
        "is_ledger_restored": False,
        "protocol_version": PROTOCOL_VERSION,
    }


def _describe_member(row: Row[*tuple[Any, ...]]) -> NewMember:
    return NewMember(row.role, row.name, row.token_digest, row.sample_weight or None, row.firm)


def _log_members(transaction: Transaction, entries: Iterable[NewMember], *, is_active: bool) -> None:
    # A coordinator of release 0.2 would not log a later revocation, so a restore could make that token valid again.
    if not transaction.state.is_upgrade_pending:
        transaction.log_changes(
            {f"{MEMBER_KEY_PREFIX}{entry.role} {entry.name}": entry if is_active else None for entry in entries}
        )


def invalidate_callers(transaction: Transaction) -> None:
    transaction.update_state(member_revision=generate_revision())


def _update_member(transaction: Transaction, role: Role, name: str, **changes: Any) -> Member:
    condition = match_member(role, name)
    if transaction.execute(update(members).where(condition, members.c.state != "removed").values(changes)).rowcount:
        row = transaction.execute(select(members).where(condition)).one()
        # A new weight logs no revocation: after a restore, the member's new token may not have returned yet.
        _log_members(transaction, [_describe_member(row)], is_active=changes.get("state", "active") == "active")
        return _select_members(transaction, condition)[0]
    raise NotFoundError(f"{role}={name!r} is not enrolled")


def _select_members(transaction: Transaction, condition: ColumnElement[bool]) -> list[Member]:
    latest_round_id = (
        select(func.max(participants.c.round_id))
        .where(participants.c.firm_id == members.c.name, participants.c.upload_digest.is_not(None))
        .scalar_subquery()
    )
    is_outdated = members.c.protocol_version != PROTOCOL_VERSION
    query = select(members.c.name, members.c.state, members.c.sample_weight, latest_round_id, is_outdated).where(
        condition
    )
    return sorted((Member(*row) for row in transaction.execute(query)), key=lambda member: member.name)
