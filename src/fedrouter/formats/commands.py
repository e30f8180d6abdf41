"""The commands that the change log holds, and their encoding as signed changes. See journal/change-log-commands.md."""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any, Literal

import msgspec

from fedrouter.errors import SignatureError
from fedrouter.formats.admin_messages import MemberRole, MemberState, NewEmbeddingSpace, NewPrice, Schedule
from fedrouter.formats.changes import COMMAND_KEY_PREFIXES, MEMBER_KEY_PREFIX, Change
from fedrouter.formats.signatures import compute_digest

# A baseline ranks below every other entry, and proves no restore.
BASELINE_VERSION = 0
# In one request without a valid token.
MAX_RETURNED_REVOCATION_COUNT = 2000

FloorName = Literal["min_centroid_size", "min_cell_size"]


class _Command(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    """Every member may read it."""


class MemberCommand(_Command, frozen=True):
    """It names a member or makes a token valid, so only operators may read or return it."""


class SetBaseline(_Command, frozen=True):
    """The pool and the settings when the store was created or migrated.

    `included_versions` has, by key, the latest entry from before the migration whose effect `fields` includes.
    """

    fields: dict[str, Any]
    included_versions: dict[str, int] = {}


class SetValues(_Command, frozen=True):
    """Sets fields of the federation's state that need no rule of their own."""

    fields: dict[str, Any]


class SetFloor(_Command, frozen=True):
    """Lowers the floor only if that is at most `replaced_value`, which the operator saw."""

    name: FloorName
    value: int
    replaced_value: int


class SetSchedule(_Command, frozen=True):
    schedule: Schedule | None


class SetEmbedder(_Command, frozen=True):
    space: NewEmbeddingSpace


class RotateKey(_Command, frozen=True):
    key_chain: bytes


class SetUrl(_Command, frozen=True):
    """Adds a coordinator's URL to those in each member's credential, or removes one."""

    url: str
    is_removed: bool = False


class RestoreTable(_Command, frozen=True):
    """A rollback or a republish has put the estimates of table `version` in force."""

    version: int


class RefitTable(_Command, frozen=True):
    """No build may start from the table of a round up to `round_id`."""

    round_id: int


class _RoundDecision(_Command, frozen=True):
    """Only a record: a recovery refuses any unfinished round, whatever the operator had decided."""

    round_id: int


class ApproveRound(_RoundDecision, frozen=True):
    pass


class RejectRound(_RoundDecision, frozen=True):
    pass


class ModelCommand(_Command, frozen=True):
    name: str


class AddModel(ModelCommand, frozen=True):
    pass


class RetireModel(ModelCommand, frozen=True):
    pass


class SetPrice(ModelCommand, frozen=True):
    """`price.effective_time_ms` is set."""

    price: NewPrice


class SetModelFields(ModelCommand, frozen=True):
    """Sets fields of the ModelSpec, such as `context_tokens` or the whole price history."""

    fields: dict[str, Any]


class RevokeToken(_Command, frozen=True):
    """The token can read tables until `expires_ms`. With `removal_version`, its holder was removed at that version."""

    token_digest: str
    expires_ms: int = 0
    removal_version: int | None = None


class MemberRecord(msgspec.Struct, frozen=True):
    role: MemberRole
    name: str
    state: MemberState
    token_digest: str
    sample_weight: int = 0
    firm: str | None = None


class FormerToken(msgspec.Struct, frozen=True):
    """A revoked or replaced token. Its holder is unknown while a restore has lost the enrolment."""

    token_digest: str
    role: MemberRole | None
    name: str | None
    expires_ms: int


class SetMemberBaseline(MemberCommand, frozen=True):
    """The members when the store was created or migrated. `included_versions` is as in SetBaseline."""

    members: tuple[MemberRecord, ...]
    former_tokens: tuple[FormerToken, ...] = ()
    included_versions: dict[str, int] = {}


class _NamedMemberCommand(MemberCommand, frozen=True):
    role: MemberRole
    name: str


class EnrolMember(_NamedMemberCommand, frozen=True):
    token_digest: str
    sample_weight: int = 0
    firm: str | None = None


class SetWeight(_NamedMemberCommand, frozen=True):
    sample_weight: int


class ReplaceToken(_NamedMemberCommand, frozen=True):
    """Each earlier token of the member can read tables until `expires_ms` at the latest."""

    token_digest: str
    expires_ms: int = 0


class RevokeMember(_NamedMemberCommand, frozen=True):
    is_removed: bool = False


Command = (
    SetBaseline | SetValues | SetFloor | SetSchedule | SetEmbedder | RotateKey | SetUrl
    | RestoreTable | RefitTable | ApproveRound | RejectRound
    | AddModel | RetireModel | SetPrice | SetModelFields | RevokeToken
    | SetMemberBaseline | EnrolMember | SetWeight | ReplaceToken | RevokeMember
)  # fmt: skip


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    """The value of a change. `index` orders the commands of one version. `request_digest` names their request."""

    command: Command
    operator: str = ""
    time_ms: int = 0
    index: int = 0
    request_digest: str = ""


_DECODER = msgspec.json.Decoder(Entry)


def sign_commands(
    commands: Iterable[Command], version: int, operator: str, time_ms: int, key: str, request_digest: str = ""
) -> list[Change]:
    """Return one change per command. Its key has a digest, so that two stores' entries of one version both count."""
    changes = []
    for index, command in enumerate(commands):
        value = msgspec.json.encode(Entry(command, operator, time_ms, index, request_digest))
        prefix = MEMBER_KEY_PREFIX if isinstance(command, MemberCommand) else ""
        changes.append(Change(version, f"{prefix}command {compute_digest(value)[:16]}", value.decode()).sign(key))
    return changes


def decode_entry(change: Change) -> Entry:
    return _DECODER.decode(change.value)


def is_revocation(change: Change) -> bool:
    return change.key.startswith("token ") or change.value.startswith(f'{{"command":{{"type":"{RevokeToken.__name__}"')


def read_url_commands(changes: Iterable[Change], public_key: str) -> dict[Change, SetUrl]:
    """Return the SetUrl commands among `changes` that the federation of `public_key` has signed."""
    url_commands = {}
    for change in changes:
        if change.key.startswith(COMMAND_KEY_PREFIXES) and SetUrl.__name__ in change.value:
            with suppress(SignatureError, msgspec.DecodeError):
                change.verify(public_key)
                if isinstance(command := decode_entry(change).command, SetUrl):
                    url_commands[change] = command
    return url_commands


def apply_url_commands(urls: list[str], url_commands: Mapping[Change, SetUrl]) -> list[str]:
    """Return `urls` after the commands, in the order of their versions. One URL always remains."""
    for change in sorted(url_commands):
        command = url_commands[change]
        others = [url for url in urls if url != command.url]
        urls = (others or urls) if command.is_removed else [*others, command.url]
    return urls


def describe_command(command: Command, holders: Mapping[str, tuple[str, str]]) -> str:
    """Return one line for an operator. `holders` has the role and the name of each token digest's member."""
    fields = msgspec.to_builtins(command)
    name = re.sub(r"(?<=[a-z])(?=[A-Z])", "-", fields.pop("type")).lower()
    if isinstance(command, SetBaseline | SetMemberBaseline | RotateKey):
        return name
    fields |= fields.pop("fields", {}) | fields.pop("price", {})
    fields.pop("confirm", None)
    if (holder := holders.get(fields.pop("token_digest", ""))) and isinstance(command, RevokeToken):
        fields = {"role": holder[0], "name": holder[1], **fields}
    return " ".join([name, *(f"{key}={msgspec.json.encode(value).decode()[:200]}" for key, value in fields.items())])
