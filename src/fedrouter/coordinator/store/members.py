"""Firms, node credentials and operators. The store holds only the SHA-256 of each token."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from sqlalchemy import ColumnElement, func, select

from fedrouter.coordinator.commands import Federation, decode_commands
from fedrouter.coordinator.store.change_log import IS_PUBLIC, log_commands, read_changes, read_federation
from fedrouter.coordinator.store.rounds import find_unfinished_round
from fedrouter.coordinator.store.schema import former_tokens, members, participants
from fedrouter.coordinator.store.transactions import LOCAL_OPERATOR, LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import ConflictError, InputTooLargeError, InvalidInputError, NotFoundError
from fedrouter.formats import commands
from fedrouter.formats.admin_messages import (
    MAX_MEMBER_COUNT,
    Enrolment,
    Member,
    MemberName,
    NewMembers,
    NewToken,
    NodeFirm,
    Request,
    WeightChange,
)
from fedrouter.formats.commands import Command, MemberRecord
from fedrouter.formats.credentials import Role
from fedrouter.formats.messages import PROTOCOL_VERSION

ADMIN_NAME = "admin"


@dataclass(frozen=True)
class Caller:
    """The holder of a valid token. A replaced one has the role `node`, and is valid until `expires_ms`."""

    role: Role
    name: str
    token_digest: str
    expires_ms: int | None = None

    def has_expired(self, now_ms: int) -> bool:
        return self.expires_ms is not None and self.expires_ms <= now_ms


def match_member(role: Role, name: str) -> ColumnElement[bool]:
    return (members.c.role == role) & (members.c.name == name)


def list_callers(transaction: Transaction) -> dict[str, Caller]:
    """Return the holders of the valid tokens by token digest."""
    is_valid = (former_tokens.c.expires_ms > transaction.now_ms) & former_tokens.c.name.is_not(None)
    replaced = transaction.execute(select(former_tokens).where(is_valid))
    callers = {row.token_digest: Caller("node", row.name, row.token_digest, row.expires_ms) for row in replaced}
    query = select(members.c.role, members.c.name, members.c.token_digest).where(members.c.state == "active")
    return callers | {row.token_digest: Caller(*row) for row in transaction.execute(query)}


def list_used_digests(transaction: Transaction) -> set[str]:
    query = select(members.c.token_digest).union(select(former_tokens.c.token_digest))
    return set(transaction.execute(query).scalars())


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_admin_token(transaction: Transaction, token_digest: str) -> None:
    """Replace the credential of the operator ADMIN_NAME."""
    revocations = map(commands.RevokeToken, sorted(read_federation(transaction).digests["admin", ADMIN_NAME]))
    log_commands(transaction, [*revocations, commands.EnrolMember("admin", ADMIN_NAME, token_digest)])


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_members(transaction: Transaction, request: NewMembers) -> Enrolment:
    """Enrol all of the members or none. A revoked or removed name takes a new token and keeps its ledger."""
    stored = read_federation(transaction).members
    (role, name), count = Counter((entry.role, entry.name) for entry in request.members).most_common(1)[0]
    if count > 1:
        raise InvalidInputError(f"{role}={name!r} appears {count} times in the request")
    used_digests, new_commands, existing_count = list_used_digests(transaction), list[Command](), 0
    for entry in request.members:
        subject, weight, key = f"{entry.role}={entry.name!r}", entry.sample_weight or 0, (entry.role, entry.name)
        if (entry.role == "firm") != (weight > 0):
            raise InvalidInputError(f"{subject} has sample_weight={weight}; a firm needs one and a node has none")
        if key == ("admin", LOCAL_OPERATOR):
            raise InvalidInputError(f"{subject} is the name of the coordinator's own commands in the history")
        owner, row = stored.get(("firm", entry.firm or "")), stored.get(key)
        if entry.firm is not None and (entry.role != "node" or owner is None or owner.state == "removed"):
            raise InvalidInputError(f"{subject} has firm={entry.firm!r}; only a node has one, and it must be enrolled")
        if row is not None and row.state == "active":
            if row.token_digest != entry.token_digest:
                raise ConflictError(f"{subject} is already enrolled; use `replace-token` for a new credential")
            existing_count += 1
        elif entry.token_digest in used_digests:
            raise ConflictError(f"the token for {subject} is revoked or in use; write to a new credentials file")
        used_digests.add(entry.token_digest)
        # A name that is used again does not inherit the firm of its earlier holder.
        firm = entry.firm or (row.firm if row and row.state != "removed" else None)
        if row is None or (row.state, row.firm) != ("active", firm):
            new_commands.append(commands.EnrolMember(*key, entry.token_digest, weight, firm))
        elif row.sample_weight != weight:
            new_commands.append(commands.SetWeight(*key, weight))
    if (
        member_count := len(stored.keys() | {(entry.role, entry.name) for entry in request.members})
    ) > MAX_MEMBER_COUNT:
        raise InputTooLargeError(f"member_count={member_count}, expected <= {MAX_MEMBER_COUNT}")
    log_commands(transaction, new_commands)
    return Enrolment(len(request.members) - existing_count, existing_count)


@procedure("read")
def list_firms(transaction: Transaction, request: Request) -> list[Member]:
    """List the active and revoked firms."""
    return _select_members(transaction, (members.c.role == "firm") & (members.c.state != "removed"))


@procedure("read")
def list_operators(transaction: Transaction, request: Request) -> list[Member]:
    """List the active and revoked operators."""
    return _select_members(transaction, (members.c.role == "admin") & (members.c.state != "removed"))


@procedure("read")
def get_node_firm(transaction: Transaction, request: MemberName) -> NodeFirm:
    """Get the firm that a node credential belongs to."""
    query = select(members.c.firm).where(match_member(request.role, request.name), members.c.state != "removed")
    return NodeFirm(transaction.execute(query).scalar())


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_weight(transaction: Transaction, request: WeightChange) -> Member:
    """Set a firm's weight for the rounds that open from now on."""
    _, member = _read_member(transaction, MemberName("firm", request.name))
    return _change_member(transaction, member, [commands.SetWeight("firm", request.name, request.sample_weight)])


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def replace_token(transaction: Transaction, request: NewToken) -> Member:
    """Give a member a new token. Its earlier tokens can read tables for at most the grace period."""
    federation, member = _read_member(transaction, request)
    digest, key = request.token_digest, (member.role, member.name)
    if (member.state, member.token_digest) != ("active", digest) and digest in list_used_digests(transaction):
        raise ConflictError("the new token is revoked or in use; write to a new credentials file")
    expires_ms = transaction.now_ms + round(1000 * request.grace_seconds) if request.grace_seconds else 0
    revocations = [
        commands.RevokeToken(old_digest, expires_ms)
        for old_digest in sorted(federation.digests[key] - {digest})
        if old_digest not in federation.former_tokens or federation.former_tokens[old_digest].expires_ms > expires_ms
    ]
    return _change_member(transaction, member, [*revocations, commands.ReplaceToken(*key, digest, expires_ms)])


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def revoke_member(transaction: Transaction, request: MemberName) -> Member:
    """Invalidate all tokens of a member. A revoked firm's acknowledged uploads still count."""
    return _end_membership(transaction, request, None)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def remove_member(transaction: Transaction, request: MemberName) -> Member:
    """Invalidate a member's tokens and those of its nodes, and delete its uploads. Manifests and tables stay."""
    latest, firms = find_unfinished_round(transaction), _select_members(transaction, match_member("firm", request.name))
    if request.role == "firm" and latest and any(firm.latest_round_id == latest.round_id for firm in firms):
        raise ConflictError(
            f"firm={request.name!r} has an acknowledged upload in the unfinished round_id={latest.round_id}; "
            "end the round with `round close`, `cancel`, `approve` or `reject`, then remove the firm"
        )
    return _end_membership(transaction, request, transaction.allocate_identifier())


def _end_membership(transaction: Transaction, request: MemberName, removal_version: int | None) -> Member:
    """Revoke the former tokens too, because a restored store may know the member by any of them."""
    federation, member = _read_member(transaction, request)
    if (member.role, member.name) == ("admin", transaction.operator):
        raise ConflictError(f"operator={member.name!r} cannot revoke itself; use another operator's credential")
    has_nodes = member.role == "firm" and removal_version is not None
    nodes = [node for node in federation.members.values() if node.firm == member.name and node.state != "removed"]
    holders = [member, *nodes] if has_nodes else [member]
    digests = sorted(digest for holder in holders for digest in federation.digests[holder.role, holder.name])
    revocations = [commands.RevokeToken(digest, 0, removal_version) for digest in digests]
    command = commands.RevokeMember(member.role, member.name, removal_version is not None)
    return _change_member(transaction, member, [*revocations, command])


def list_removed_firms(transaction: Transaction, start_version: int, end_version: int) -> set[str]:
    """Return the firms that were removed between two versions, including those that have been enrolled again."""
    holders = read_federation(transaction).holders
    removed = [
        holders.get(entry.command.token_digest)
        for _, entry in decode_commands(read_changes(transaction, IS_PUBLIC))
        if isinstance(entry.command, commands.RevokeToken)
        and start_version < (entry.command.removal_version or 0) <= end_version
    ]
    return {name for role, name in filter(None, removed) if role == "firm"}


def _read_member(transaction: Transaction, request: MemberName) -> tuple[Federation, MemberRecord]:
    federation = read_federation(transaction)
    member = federation.members.get((request.role, request.name))
    if member is None or member.state == "removed":
        raise NotFoundError(f"{request.role}={request.name!r} is not enrolled")
    return federation, member


def _change_member(transaction: Transaction, member: MemberRecord, new_commands: Sequence[Command]) -> Member:
    log_commands(transaction, new_commands)
    return _select_members(transaction, match_member(member.role, member.name))[0]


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
