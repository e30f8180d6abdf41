"""The keys with which users and teams call the firm's gateways. Only a digest of each secret is stored."""

import hashlib
import secrets
import time
from collections.abc import Collection, Mapping
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
from msgspec.structs import asdict, replace
from sqlalchemy import Column, Connection, Table, Text, delete, func, insert, literal_column, select

from fedrouter.errors import InvalidInputError, NotFoundError
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS, Topic, create_insert
from fedrouter.formats.federation import ModelName, Name, get_time_ms

Role = Literal["caller", "reporter"]
_Rate = Annotated[int, msgspec.Meta(ge=1, le=10**12)]

TOPIC = Topic("keys")
_keys = Table(
    "gateway_keys", TOPIC.metadata, Column("key_id", Text, primary_key=True), Column("content", Text, nullable=False)
)
# Its one row is random and changes with any key, so it also differs after a restore.
_state = Table("gateway_key_state", TOPIC.metadata, Column("state_id", Text, primary_key=True))

# About 100 KB.
_PAGE_KEY_COUNT = 200
# "fr-" and two hexadecimal digits give 256 groups. Only PostgreSQL runs these statements.
_PREFIX = literal_column("substr(key_id, 1, 5)", Text)
_GROUP_CONTENT = literal_column("string_agg(content, chr(10) ORDER BY key_id)", Text)
_GROUP_DIGEST = func.left(func.encode(func.sha256(func.convert_to(_GROUP_CONTENT, "UTF8")), "base64"), 16, type_=Text)
_GROUPS = select(_PREFIX, _GROUP_DIGEST).select_from(_keys).group_by(_PREFIX)


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """What a key, or all keys of a team together, may use. `monthly_budget` is in USD."""

    monthly_budget: Annotated[float, msgspec.Meta(gt=0, le=1e12)] | None = None
    requests_per_minute: _Rate | None = None
    tokens_per_minute: _Rate | None = None
    allowed_models: Annotated[tuple[ModelName, ...], msgspec.Meta(min_length=1)] | None = None


class KeySettings(Limits, frozen=True, kw_only=True):
    """`client` and `matter` are the default labels. A `reporter` key opens the report, and calls no model."""

    user: Name | None = None
    team: Name | None = None
    role: Role = "caller"
    client: Name | None = None
    matter: Name | None = None

    def __post_init__(self) -> None:
        if self.user is None and self.team is None:
            raise ValueError("a key needs a user, a team or both")


class GatewayKey(KeySettings, frozen=True, kw_only=True):
    """A revoked key is kept, so that no old copy brings it back.

    A setting's revision grows with each change. It is in `revisions`, or else `revision`, which release 0.4 raised.
    `user_revocation_time` is when all keys of `user` were revoked.
    """

    key_id: str
    digest: str
    creation_time: int
    revision: int = 0
    is_revoked: bool = False
    revisions: dict[str, int] = {}
    user_revocation_time: int = 0

    def has_user(self, users: Collection[str]) -> bool:
        """Letter case is ignored, so that a revocation misses none of a user's keys."""
        return self.user is not None and self.user.casefold() in map(str.casefold, users)

    def get_revision(self, name: str) -> int:
        return self.revisions.get(name, self.revision)

    def merge_copy(self, other: "GatewayKey | None") -> "GatewayKey":
        """Return this key with each setting that `other` has changed later. A revoked copy prevails."""
        if other is None or other == self:
            return self
        if self.is_revoked or other.is_revoked:
            return max(self, other, key=lambda key: (key.is_revoked, key.user_revocation_time))
        names = [name for name in KeySettings.__struct_fields__ if other.get_revision(name) > self.get_revision(name)]
        revisions = self.revisions | {name: other.get_revision(name) for name in names}
        return replace(self, **{name: getattr(other, name) for name in names}, revisions=revisions)


class StoredKeys(NamedTuple):
    """What a reader has of the store's keys: the digest and the keys of each group, by the prefix of their IDs.

    `state_id` is None until it has all groups.
    """

    state_id: str | None = None
    groups: Mapping[str, tuple[str, list[GatewayKey]]] = {}

    def list_keys(self) -> list[GatewayKey]:
        return [key for _, keys in self.groups.values() for key in keys]


_decode_key = msgspec.json.Decoder(GatewayKey).decode


def compute_key_digest(secret: bytes) -> str:
    """A secret has 256 random bits, so a fast hash cannot be searched."""
    return hashlib.sha256(secret).hexdigest()


def generate_key(fields: Mapping[str, Any]) -> tuple[GatewayKey, str]:
    """Return a key with the KeySettings `fields`, and its secret, which starts with its ID."""
    key_id = f"fr-{secrets.token_hex(6)}"
    secret = f"{key_id}-{secrets.token_urlsafe(32)}"
    identity = {"key_id": key_id, "digest": compute_key_digest(secret.encode()), "creation_time": int(time.time())}
    return _convert_key({**fields, **identity}), secret


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def load_keys(connection: Connection) -> tuple[str, list[GatewayKey]]:
    """Return the ID of the keys' state, and all keys."""
    return _get_state_id(connection), _select_keys(connection)


@TOPIC.procedure("read")
def read_changed_keys(connection: Connection, known: StoredKeys) -> StoredKeys:
    """Return `known` with one page of the groups that have changed, so that a slow link carries it in time."""
    if (state_id := _get_state_id(connection)) == known.state_id:
        return known
    if connection.dialect.name == "sqlite":
        return StoredKeys(state_id, {"": ("", _select_keys(connection))})
    groups, page_prefixes, key_count, is_complete = {}, [], 0, True
    for prefix, digest, count in connection.execute(_GROUPS.add_columns(func.count())):
        if prefix in known.groups and known.groups[prefix][0] == digest:
            groups[prefix] = known.groups[prefix]
        elif key_count < _PAGE_KEY_COUNT:
            page_prefixes.append(prefix)
            key_count += count
        else:
            is_complete = False
    statement = _GROUPS.add_columns(_GROUP_CONTENT).where(_PREFIX.in_(page_prefixes))
    for prefix, digest, content in connection.execute(statement):
        groups[prefix] = digest, list(map(_decode_key, content.split("\n")))
    return StoredKeys(state_id if is_complete else None, groups)


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def save_keys(connection: Connection, keys: Collection[GatewayKey]) -> None:
    """Store those of `keys` that are new, and the later changes of the others."""
    stored_keys = {key.key_id: key for key in _select_keys(connection)}
    merged_keys = (stored_keys.get(key.key_id, key).merge_copy(key) for key in keys)
    _write_keys(connection, [key for key in merged_keys if key != stored_keys.get(key.key_id)])


@TOPIC.procedure("exclusive", LONG_TIMEOUT_SECONDS)
def change_keys(
    connection: Connection, key_ids: Collection[str], users: Collection[str], changes: Mapping[str, Any]
) -> list[GatewayKey]:
    """Apply `changes` to the keys with `key_ids` and to those of `users`, and return them."""
    stored_keys = _select_keys(connection)
    # An ID can be a mistyped secret, so it is not quoted.
    if not {key.key_id for key in stored_keys}.issuperset(key_ids):
        raise NotFoundError("a key ID is unknown; `fedrouter gateway key list` shows the IDs")
    if unknown_users := sorted(user for user in users if not any(key.has_user([user]) for key in stored_keys)):
        raise NotFoundError(f"users={unknown_users} have no key")
    keys = []
    for key in stored_keys:
        if key.key_id in key_ids or key.has_user(users):
            # The time keeps a change on a restored store above the lost ones.
            revisions = key.revisions | {name: max(key.get_revision(name) + 1, get_time_ms()) for name in changes}
            fields = {**asdict(key), **changes, "revisions": revisions}
            if changes.get("is_revoked") and key.has_user(users):
                fields["user_revocation_time"] = max(key.user_revocation_time, int(time.time()))
            keys.append(_convert_key(fields))
    _write_keys(connection, keys)
    return keys


def revoke_lost_keys(keys: Collection[GatewayKey], stored_ids: Collection[str]) -> list[GatewayKey]:
    """Return, as revoked, the keys that a revocation of their user has missed because the store had lost them."""
    times_by_user: dict[str, int] = {}
    for key in keys:
        if key.user is not None and key.user_revocation_time > times_by_user.get(key.user.casefold(), 0):
            times_by_user[key.user.casefold()] = key.user_revocation_time
    return [
        replace(key, is_revoked=True)
        for key in keys
        if key.key_id not in stored_ids and key.creation_time < times_by_user.get((key.user or "").casefold(), 0)
    ]


def _convert_key(fields: Mapping[str, Any]) -> GatewayKey:
    try:
        return msgspec.convert(fields, GatewayKey, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid key setting: {error}") from error


def _get_state_id(connection: Connection) -> str:
    return connection.scalar(select(_state.c.state_id)) or ""


def _select_keys(connection: Connection) -> list[GatewayKey]:
    return list(map(_decode_key, connection.scalars(select(_keys.c.content))))


def _write_keys(connection: Connection, keys: Collection[GatewayKey]) -> None:
    if keys:
        statement = create_insert(connection, _keys)
        statement = statement.on_conflict_do_update(
            index_elements=["key_id"], set_={"content": statement.excluded.content}
        )
        statement = statement.execution_options(is_erasure=True)  # The old content may hold an erased label.
        connection.execute(
            statement, [{"key_id": key.key_id, "content": msgspec.json.encode(key).decode()} for key in keys]
        )
        connection.execute(delete(_state))
        connection.execute(insert(_state).values(state_id=secrets.token_hex(16)))
