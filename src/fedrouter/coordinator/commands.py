"""What each command of the change log does, free of I/O. Live changes, adoption and recovery all use `apply_command`.

The federation is the result of the log's commands in the order of their versions, so it does not depend on the order in
which a restored store receives them. No command fails: one that no longer applies changes nothing.
"""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from fedrouter.coordinator.prices import change_price
from fedrouter.coordinator.store.state import FederationState
from fedrouter.errors import InvalidInputError
from fedrouter.formats import commands
from fedrouter.formats.admin_messages import MemberRole
from fedrouter.formats.changes import COMMAND_KEY_PREFIXES, Change
from fedrouter.formats.commands import Command, Entry, FormerToken, MemberRecord
from fedrouter.formats.federation import MAX_MODEL_COUNT, ModelSpec, parse_model_pool
from fedrouter.formats.migrations.change_entries import decode_earlier_entry, restore_lost_prices

MemberKey = tuple[MemberRole, str]


class LoggedCommand(NamedTuple):
    change: Change
    entry: Entry

    def get_rank(self) -> tuple[int, int, int, str]:
        return self.change.version, self.entry.time_ms, self.entry.index, self.change.key


class Federation:
    """The part of the store that commands change. A token is in `former_tokens` for good once it is revoked."""

    def __init__(
        self, state: FederationState, members: Iterable[MemberRecord] = (), former_tokens: Iterable[FormerToken] = ()
    ) -> None:
        self.state = state
        self.members = {(member.role, member.name): member for member in members}
        self.former_tokens = {token.token_digest: token for token in former_tokens}
        self.holders = {
            token.token_digest: (token.role, token.name)
            for token in self.former_tokens.values()
            if token.role and token.name
        }
        self.holders |= {member.token_digest: key for key, member in self.members.items()}
        self.digests: defaultdict[MemberKey, set[str]] = defaultdict(set)
        for digest, key in self.holders.items():
            self.digests[key].add(digest)


def decode_commands(changes: Iterable[Change]) -> list[LoggedCommand]:
    """Return the commands in the order of their application."""
    log = []
    for change in changes:
        decode = commands.decode_entry if change.key.startswith(COMMAND_KEY_PREFIXES) else decode_earlier_entry
        if (entry := decode(change)) is not None:
            log.append(LoggedCommand(change, entry))
    return sorted(log, key=LoggedCommand.get_rank)


def list_effective_commands(changes: Iterable[Change]) -> list[LoggedCommand]:
    """Return the result of `decode_commands` without the entries that the latest baselines include."""
    log = decode_commands(changes)
    baselines = {
        type(entry.command): entry.command.included_versions
        for _, entry in log
        if isinstance(entry.command, commands.SetBaseline | commands.SetMemberBaseline)
    }
    included_versions = {key: version for versions in baselines.values() for key, version in versions.items()}
    for index, (change, entry) in enumerate(log):
        if isinstance(entry.command, commands.SetBaseline):
            baseline = restore_lost_prices(entry.command, (item.change for item in log))
            log[index] = LoggedCommand(change, replace(entry, command=baseline))
    return [item for item in log if item.change.version > included_versions.get(item.change.key, -1)]


def replay_commands(state: FederationState, log: Iterable[LoggedCommand]) -> Federation:
    """Return the result of the sorted `log`. `state` gives the fields that no command sets."""
    federation = Federation(state)
    for _, entry in log:
        apply_command(federation, entry.command)
    return federation


def apply_command(federation: Federation, command: Command) -> None:
    state = federation.state
    match command:
        case commands.SetBaseline(fields) | commands.SetValues(fields):
            federation.state = _replace_fields(state, fields)
        case commands.SetFloor(name, value, replaced_value):
            floor = getattr(state, name)
            federation.state = replace(state, **{name: value if floor <= replaced_value else max(floor, value)})
        case commands.SetSchedule(schedule):
            federation.state = replace(state, schedule=schedule)
        case commands.SetEmbedder(space):
            federation.state = replace(state, embedding_space=space.embedding_space, embedder=space.embedder)
        case commands.RotateKey(key_chain):
            federation.state = replace(state, trusted_key_chain=key_chain)
        case commands.RefitTable(round_id):
            federation.state = replace(state, removal_round_id=max(state.removal_round_id, round_id))
        case commands.AddModel() | commands.RetireModel() | commands.SetPrice() | commands.SetModelFields():
            with suppress(InvalidInputError):
                federation.state = _change_model(state, command)
        case commands.RevokeToken(digest, expires_ms, removal_version):
            _revoke_token(federation, digest, expires_ms, is_removed=removal_version is not None)
        case commands.SetMemberBaseline(members, former_tokens):
            for token in former_tokens:
                if token.role and token.name:
                    _set_holder(federation, token.token_digest, (token.role, token.name))
                _revoke_token(federation, token.token_digest, token.expires_ms, is_removed=False)
            for member in members:
                _set_member(federation, member)
        case commands.EnrolMember() | commands.SetWeight() | commands.ReplaceToken() | commands.RevokeMember():
            _change_member(federation, command)


def _replace_fields(value: Any, fields: dict[str, Any]) -> Any:
    return msgspec.convert(msgspec.to_builtins(value) | msgspec.to_builtins(fields), type(value))


def _change_model(state: FederationState, command: commands.ModelCommand) -> FederationState:
    pool, retired = ({model.name: model for model in models} for models in (state.models, state.retired_models))
    name = command.name
    models = pool if name in pool else retired
    model = models.setdefault(name, ModelSpec(name))
    match command:
        case commands.AddModel() if name in retired and len(pool) < MAX_MODEL_COUNT:
            pool[name] = retired.pop(name)
        case commands.RetireModel() if name in pool and len(pool) > 1:
            retired[name] = pool.pop(name)
        case commands.SetPrice(_, price):
            (models[name],) = parse_model_pool([change_price(model, price, price.effective_time_ms or 0)])
        case commands.SetModelFields(_, fields):
            models[name] = _replace_fields(model, fields)
    return replace(state, models=tuple(pool.values()), retired_models=tuple(retired.values()))


def _change_member(
    federation: Federation,
    command: commands.EnrolMember | commands.SetWeight | commands.ReplaceToken | commands.RevokeMember,
) -> None:
    key = command.role, command.name
    member = federation.members.get(key)
    if isinstance(command, commands.EnrolMember):
        if member is not None and command.token_digest in federation.former_tokens:
            # The operator has repeated an enrolment on a store that did not know of a later token.
            federation.members[key] = replace(member, sample_weight=command.sample_weight, firm=command.firm)
        else:
            _set_member(
                federation, MemberRecord(*key, "active", command.token_digest, command.sample_weight, command.firm)
            )
            if (firm := federation.members.get(("firm", command.firm or ""))) and firm.state == "removed":
                _change_member(federation, commands.RevokeMember(*key, is_removed=True))
    elif member is None:
        return
    elif isinstance(command, commands.RevokeMember):
        for digest in federation.digests[key]:
            _revoke_token(federation, digest, 0, is_removed=command.is_removed)
        if command.is_removed and command.role == "firm":
            for node in [node for node in federation.members.values() if node.firm == command.name]:
                _change_member(federation, commands.RevokeMember(node.role, node.name, is_removed=True))
    elif isinstance(command, commands.SetWeight):
        federation.members[key] = replace(member, sample_weight=command.sample_weight)
    elif member.state != "removed":
        for digest in federation.digests[key] - {command.token_digest}:
            _revoke_token(federation, digest, command.expires_ms, is_removed=False)
        _set_member(federation, replace(member, state="active", token_digest=command.token_digest))


def _set_member(federation: Federation, member: MemberRecord) -> None:
    """Store `member`, unless its token is another's. Its previous token ends, and a revoked one stays revoked."""
    key, digest = (member.role, member.name), member.token_digest
    if federation.holders.get(digest, key) != key:
        # A member's row is never lost. This value is unique, and the digest of no token.
        if key not in federation.members:
            _set_member(federation, replace(member, state="revoked", token_digest=" ".join(key)))
        return
    previous = federation.members.get(key)
    if (
        previous is not None
        and previous.token_digest != digest
        and previous.token_digest not in federation.former_tokens
    ):
        _revoke_token(federation, previous.token_digest, 0, is_removed=False)
    _set_holder(federation, digest, key)
    is_revoked = member.state == "active" and digest in federation.former_tokens
    federation.members[key] = replace(member, state="revoked") if is_revoked else member


def _set_holder(federation: Federation, digest: str, key: MemberKey) -> None:
    federation.holders[digest] = key
    federation.digests[key].add(digest)
    if token := federation.former_tokens.get(digest):
        federation.former_tokens[digest] = FormerToken(digest, *key, token.expires_ms)


def _revoke_token(federation: Federation, digest: str, expires_ms: int, *, is_removed: bool) -> None:
    """A token keeps its earliest expiry. A member that has another token by now is unaffected."""
    key, token = federation.holders.get(digest), federation.former_tokens.get(digest)
    role, name = key or (None, None)
    federation.former_tokens[digest] = FormerToken(
        digest, role, name, min(expires_ms, token.expires_ms if token else expires_ms)
    )
    if key and (member := federation.members.get(key)) and member.token_digest == digest and member.state != "removed":
        federation.members[key] = replace(member, state="removed" if is_removed else "revoked")
