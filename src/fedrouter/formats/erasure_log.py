"""The erasure log of a state directory or data directory, and the interface of the stores that apply it.

An erasure has four steps: each store resolves its links read-only, the entry is appended, each store redacts its
records, and the log marks that store complete. Invariants:
- Nothing is destroyed before the entry is durable.
- An entry is never changed or removed. Its ID depends only on its content, so two logs merge by appending.
- A process that starts finishes the entries that are incomplete for its stores.
"""

import functools
import itertools
import os
import secrets
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple, Protocol, TypeVar, get_args

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.caching import cached_property
from fedrouter.formats.files import lock_directory, write_file_atomically
from fedrouter.formats.identifiers import (
    DECISION_ID_PATTERN,
    Identifier,
    IdentifierKind,
    LabelSet,
    get_short_decision_id,
    hash_identifier,
    hash_short_decision_ids,
    parse_identifier,
)
from fedrouter.formats.packed_sets import (
    DecisionSet,
    DigestSet,
    decode_decisions,
    decode_digests,
    hash_decisions,
    merge_decisions,
    merge_digests,
)
from fedrouter.formats.signatures import compute_digest

ERASURE_LOG_FILE_NAME = "erasures.json"
_MAX_SELECTED_DECISION_COUNT = 20_000
_LABEL_KINDS = "client", "matter"

_ValueT = TypeVar("_ValueT")


class ErasureEntry(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """`identifiers` are those that the user named.

    `decisions` are those that some store links to them, and `text_digests` their cached texts. They are recorded
    because redaction destroys those links. `unlabeled_decisions` are those of `decisions` for which no audit record
    showed an erased label in the request. `digests_without_ids` are further decisions, which only a full search finds.

    `texts` has `compute_text_digest` of each erased text, plain from a node, or from a ledger under one of
    `text_keys`. By them, uploads, the judge and calibration recognize a text that lacks its identifier.

    Up to format version 2, an entry listed its decisions in `decision_digests` and `decision_ids`, and its texts in
    `text_fingerprints`. Its ID depends on those fields, so they stay, and the properties include them.

    A `command_id` makes a repeated erasure a new entry, which the nodes that have completed the first one apply too.

    An entry that `is_link` adds decisions to an earlier one. Its identifiers only say whose they are, and no record is
    searched for them. Otherwise, nodes with new records of a client would extend each other's entries without end.
    """

    identifiers: frozenset[Identifier] = frozenset()
    decision_digests: frozenset[int] = frozenset()
    text_digests: frozenset[int] = frozenset()
    is_link: bool = False
    decision_ids: frozenset[str] = frozenset()
    text_fingerprints: frozenset[int] = frozenset()
    text_keys: frozenset[int] = frozenset()
    command_id: str = ""
    packed_decisions: bytes = b""
    packed_unlabeled_decisions: bytes = b""
    packed_texts: bytes = b""

    @cached_property
    def erasure_id(self) -> str:
        """An entry of an earlier format version, which lacks the later fields, keeps its ID."""
        content = [sorted(self.identifiers), sorted(self.decision_digests), sorted(self.text_digests)]
        additions = [sorted(self.text_fingerprints), sorted(self.text_keys), self.command_id]
        fields = [*content, self.is_link, sorted(self.decision_ids), *additions * any(additions)]
        packed_sets = self.packed_decisions, self.packed_unlabeled_decisions, self.packed_texts
        return compute_digest(msgspec.json.encode([*fields, *map(compute_digest, packed_sets * any(packed_sets))]))[:32]

    @cached_property
    def decisions(self) -> DecisionSet:
        return merge_decisions(self._linked_decisions, self.decision_ids)

    @cached_property
    def _linked_decisions(self) -> DecisionSet:
        """These lack a decision that the user has named, but no store had."""
        decision_ids = list(self.decision_ids if self.decision_digests else ())
        is_linked = map(self.decision_digests.__contains__, hash_short_decision_ids(decision_ids))
        return merge_decisions(decode_decisions(self.packed_decisions), itertools.compress(decision_ids, is_linked))

    @cached_property
    def unlabeled_decisions(self) -> DecisionSet:
        return merge_decisions(decode_decisions(self.packed_unlabeled_decisions), self.decision_ids)

    @cached_property
    def digests_without_ids(self) -> frozenset[int]:
        decision_ids = filter(DECISION_ID_PATTERN.fullmatch, self.decision_ids if self.decision_digests else ())
        return self.decision_digests.difference(hash_short_decision_ids(decision_ids))

    @cached_property
    def texts(self) -> DigestSet:
        return merge_digests(decode_digests(self.packed_texts), self.text_fingerprints)

    def add_texts(self, fingerprints: Iterable[int], keys: Iterable[int] = ()) -> "ErasureEntry":
        """Return this entry with further texts."""
        if not (new_texts := merge_digests(fingerprints)):
            return self
        has_all = self.texts.find_members(new_texts.values).all()
        content = self.packed_texts if has_all else merge_digests(self.texts, new_texts).to_bytes()
        return msgspec.structs.replace(self, packed_texts=content, text_keys=self.text_keys.union(keys))

    def create_repeat(self) -> "ErasureEntry":
        """Return a new entry for the records that have been written with these identifiers since this one."""
        return ErasureEntry(identifiers=self.identifiers, command_id=secrets.token_hex(16))

    def add_decisions(
        self, digests: Iterable[int], decision_ids: Iterable[str], labeled_decisions: DecisionSet | None = None
    ) -> "ErasureEntry":
        """Return this entry with further decisions. `labeled_decisions` had an erased label in their request.

        `digests` may repeat those of `decision_ids`.
        """
        decisions = merge_decisions(decision_ids)
        if digests := frozenset(digests):
            digests = digests.difference(hash_decisions(decisions.to_bytes()))
        entry = msgspec.structs.replace(self, decision_digests=self.decision_digests | digests) if digests else self
        if not (decisions := decisions.subtract(self._linked_decisions)):
            return entry
        unlabeled_decisions = decisions.subtract(labeled_decisions or DecisionSet())
        return msgspec.structs.replace(
            entry,
            packed_decisions=merge_decisions(self._linked_decisions, decisions).to_bytes(),
            packed_unlabeled_decisions=merge_decisions(self.unlabeled_decisions, unlabeled_decisions).to_bytes(),
        )

    def add_links(self, other: "ErasureEntry") -> "ErasureEntry":
        """Return this entry with the decisions and texts of `other`."""
        labeled_decisions = other._linked_decisions.subtract(other.unlabeled_decisions)
        entry = self.add_decisions(other.digests_without_ids, other._linked_decisions, labeled_decisions)
        return entry.add_texts(other.texts, other.text_keys)

    def has_links(self) -> bool:
        """Return whether some store had a decision of this entry."""
        return bool(self.packed_decisions or self.decision_digests)

    def has_records(self) -> bool:
        """Return False for an entry that has only texts, for which no store needs to be read."""
        return bool(self.identifiers or self.decision_ids) or self.has_links()

    def get_digests(self, *kinds: str) -> frozenset[int]:
        return frozenset(digest for kind, digest in self.identifiers if kind in kinds)


class RecordSelection(NamedTuple):
    """What a store must read, by its indexes. It may read more, and None in place of this stands for every record.

    `digests` are those of labels and query IDs. `label_patterns` selects records by (has a client, has a matter).
    """

    digests: frozenset[int] = frozenset()
    decision_ids: DecisionSet = DecisionSet()
    label_patterns: frozenset[tuple[bool, bool]] = frozenset()

    def split_decisions(self) -> Iterator["RecordSelection"]:
        """Yield parts whose union is this selection, each small enough for one transaction."""
        parts = self.decision_ids.split(_MAX_SELECTED_DECISION_COUNT)
        yield self._replace(decision_ids=next(parts, DecisionSet()))
        yield from (RecordSelection(decision_ids=part) for part in parts)


def select_erased_records(entry: ErasureEntry) -> RecordSelection | None:
    """Return None for an entry of release 0.3, which has only the digests of its decisions."""
    if entry.get_digests("untyped") or entry.digests_without_ids:
        return None
    return RecordSelection(entry.get_digests(*get_args(IdentifierKind)), entry.decisions)


def create_erasure_entry(values: Mapping[IdentifierKind, Iterable[str]]) -> ErasureEntry:
    """Return the entry of the query IDs, clients and matters that a user names, without links."""
    pairs = [(kind, value) for kind in values for value in values[kind] if value.strip()]
    query_ids = (value.strip() for kind, value in pairs if kind == "query_id")
    return ErasureEntry(
        identifiers=frozenset[Identifier]().union(*itertools.starmap(parse_identifier, pairs)),
        decision_ids=frozenset(map(get_short_decision_id, filter(DECISION_ID_PATTERN.fullmatch, query_ids))),
    )


def merge_entries(entries: Sequence[ErasureEntry]) -> ErasureEntry:
    """Return one entry that erases what any of `entries` does."""

    def merge_packed_decisions(*contents: bytes) -> bytes:
        if len(distinct_contents := set(contents) - {b""}) <= 1:
            return b"".join(distinct_contents)
        return merge_decisions(*map(decode_decisions, distinct_contents)).to_bytes()

    texts = {entry.packed_texts for entry in entries} - {b""}
    return ErasureEntry(
        identifiers=frozenset[Identifier]().union(*(entry.identifiers for entry in entries if not entry.is_link)),
        decision_digests=frozenset[int]().union(*(entry.decision_digests for entry in entries)),
        text_digests=frozenset[int]().union(*(entry.text_digests for entry in entries)),
        decision_ids=frozenset[str]().union(*(entry.decision_ids for entry in entries)),
        text_fingerprints=frozenset[int]().union(*(entry.text_fingerprints for entry in entries)),
        text_keys=frozenset[int]().union(*(entry.text_keys for entry in entries)),
        packed_decisions=merge_packed_decisions(*(entry.packed_decisions for entry in entries)),
        packed_unlabeled_decisions=merge_packed_decisions(*(entry.packed_unlabeled_decisions for entry in entries)),
        packed_texts=merge_digests(*map(decode_digests, texts)).to_bytes() if len(texts) > 1 else b"".join(texts),
    )


class ErasedSet:
    """The union of some entries, in the form in which records are tested. Each large set is built at its first use."""

    def __init__(self, entries: Iterable[ErasureEntry] = ()) -> None:
        self._entries = entries = list(entries)
        identifiers = frozenset[Identifier]().union(*(entry.identifiers for entry in entries))
        self.untyped_digests = frozenset(digest for kind, digest in identifiers if kind == "untyped")
        self.text_digests = frozenset[int]().union(*(entry.text_digests for entry in entries))
        self.text_keys = frozenset[int]().union(*(entry.text_keys for entry in entries))
        self._digests: dict[IdentifierKind, frozenset[int]] = {
            kind: self.untyped_digests.union(digest for other_kind, digest in identifiers if other_kind == kind)
            for kind in get_args(IdentifierKind)
        }
        self._digests["query_id"] = self._digests["query_id"].union(*(entry.digests_without_ids for entry in entries))
        self.label_digests = self._digests["client"] | self._digests["matter"]
        self.has_records = any(entry.has_records() for entry in entries)

    def __bool__(self) -> bool:
        return bool(self.text_digests) or self.has_records

    def __eq__(self, other: object) -> bool:
        return other is self or (isinstance(other, ErasedSet) and self._get_content() == other._get_content())

    def __hash__(self) -> int:
        return hash(self.label_digests)

    def _get_content(self) -> tuple[object, ...]:
        packed_sets = self.decisions.to_bytes(), self.text_fingerprints.to_bytes()
        return self._digests, self.untyped_digests, self.text_digests, self.text_keys, packed_sets

    @cached_property
    def decisions(self) -> DecisionSet:
        return merge_decisions(*(entry.decisions for entry in self._entries))

    @cached_property
    def text_fingerprints(self) -> DigestSet:
        return merge_digests(*(entry.texts for entry in self._entries))

    @cached_property
    def query_id_digests(self) -> DigestSet:
        """For stores that have only digests. This hashes every erased decision, which `has_query_id` avoids."""
        return merge_digests(self._digests["query_id"], hash_decisions(self.decisions.to_bytes()))

    @cached_property
    def all_digests(self) -> DigestSet:
        return merge_digests(self.query_id_digests, self.label_digests)

    def get_digests(self, kind: IdentifierKind) -> Set[int]:
        """Return the erased values of a stored column of `kind`. Those of "query_id" include the decisions."""
        return self.query_id_digests if kind == "query_id" else self._digests[kind]

    def has_query_id(self, query_id: str) -> bool:
        """`query_id` may be a decision ID."""
        if (digests := self._digests["query_id"]) and hash_identifier("query_id", query_id) in digests:
            return True
        return query_id in self.decisions

    def has_identifier(self, identifier: Identifier) -> bool:
        kinds = self._digests if identifier.kind == "untyped" else (identifier.kind,)
        return any(identifier.digest in self.get_digests(kind) for kind in kinds)

    def has_labels(self, labels: LabelSet) -> bool:
        """Return whether `labels` names an erased client or matter."""
        is_untyped_match = not self.untyped_digests.isdisjoint(labels.untyped_digests)
        return is_untyped_match or any(map(self.has_identifier, labels.identifiers + labels.legacy_identifiers))


@dataclass(frozen=True)
class StoreMatches:
    """What a store holds of an erasure. `identifiers` are those of the entry that some record has.

    `decision_digests` are those of the IDs that have no place in `decision_ids`, because of their form.
    `labeled_decisions` are those whose audit record shows an erased label.
    """

    record_count: int = 0
    identifiers: frozenset[Identifier] = field(default_factory=frozenset)
    decision_digests: frozenset[int] = field(default_factory=frozenset)
    text_digests: frozenset[int] = field(default_factory=frozenset)
    decision_ids: DecisionSet = field(default_factory=DecisionSet)
    text_fingerprints: DigestSet = field(default_factory=DigestSet)
    labeled_decisions: DecisionSet = field(default_factory=DecisionSet)


def merge_matches(matches: Iterable[StoreMatches]) -> StoreMatches:
    matches = list(matches)
    return StoreMatches(
        sum(match.record_count for match in matches),
        frozenset[Identifier]().union(*(match.identifiers for match in matches)),
        frozenset[int]().union(*(match.decision_digests for match in matches)),
        frozenset[int]().union(*(match.text_digests for match in matches)),
        merge_decisions(*(match.decision_ids for match in matches)),
        merge_digests(*(match.text_fingerprints for match in matches)),
        merge_decisions(*(match.labeled_decisions for match in matches)),
    )


class ErasableStore(Protocol):
    """Records that can hold a query or a label. Each implementation joins tests/unit/erasure/test_store_contract.py."""

    @property
    def name(self) -> str:
        """The constant under which the log marks this store complete, such as "audit"."""
        ...

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        """Return the records of `entry` that are not yet redacted, and their links. Change nothing."""
        ...

    def redact_records(self, entry: ErasureEntry) -> int:
        """Durably remove those records' queries and labels, and return their count. A repeated call is harmless."""
        ...


class _StoredEntry(msgspec.Struct):
    """An entry can have millions of decisions, so only a caller that needs it decodes it."""

    entry: msgspec.Raw
    completed_stores: set[str] = set()


class _LogFile(msgspec.Struct):
    format_version: Literal[1, 2, 3]
    erasures: dict[str, _StoredEntry]


class _EntryIdentifiers(msgspec.Struct):
    identifiers: list[Identifier] = []


class ErasureLog:
    """Several processes may share the log. Erasures are rare, so each change replaces the file atomically."""

    def __init__(self, directory: Path, template: Path | None = None) -> None:
        """The file gets the owner and mode of `template`, if that exists, so that the directory's user can read it."""
        self.path, self._template = directory / ERASURE_LOG_FILE_NAME, template
        self._cache: tuple[tuple[int, ...], ErasedSet] = (), ErasedSet()
        self._cached_ids: set[str] = set()

    def read_entries(self, known_ids: Container[str] = ()) -> list[ErasureEntry]:
        """Leave out the entries of `known_ids`."""
        erasures = self._read_erasures()
        return [self._decode_json(erasures[key].entry, ErasureEntry) for key in erasures if key not in known_ids]

    def list_erasure_ids(self) -> set[str]:
        return set(self._read_erasures())

    def read_label_digests(self) -> set[int]:
        """Return the digests of the erased clients and matters."""
        entries = (self._decode_json(stored.entry, _EntryIdentifiers) for stored in self._read_erasures().values())
        return {digest for entry in entries for kind, digest in entry.identifiers if kind in _LABEL_KINDS}

    def get_erased_set(self) -> ErasedSet:
        """Return the union of all entries. This costs one `stat` while the file is unchanged."""
        try:
            status = os.stat(self.path)
        except FileNotFoundError:
            return self._cache[1]
        if (version := (status.st_ino, status.st_mtime_ns, status.st_size)) != self._cache[0]:
            # Most changes only mark a store complete, and the set of a large erasure takes long to build.
            if (erasure_ids := self.list_erasure_ids()) == self._cached_ids:
                self._cache = version, self._cache[1]
            else:
                self._cache, self._cached_ids = (version, ErasedSet(self.read_entries())), erasure_ids
        return self._cache[1]

    def append_entries(self, entries: Iterable[ErasureEntry]) -> list[ErasureEntry]:
        """Durably append those of `entries` that the log lacks, and return them."""
        entries_by_id = {entry.erasure_id: entry for entry in entries}
        with lock_directory(self.path.parent):
            erasures = self._read_erasures()
            new_entries = {key: entry for key, entry in entries_by_id.items() if key not in erasures}
            if new_entries:
                self._write_erasures(erasures | {key: _encode_entry(entry) for key, entry in new_entries.items()})
        return list(new_entries.values())

    def has_incomplete_entries(self, store_names: Set[str]) -> bool:
        return not all(store_names <= stored.completed_stores for stored in self._read_erasures().values())

    def list_incomplete_entries(self, store_name: str) -> list[ErasureEntry]:
        return list(self._read_incomplete_entries(store_name).values())

    def apply_entry(self, entry: ErasureEntry, stores: Sequence[ErasableStore]) -> dict[str, int]:
        """Append `entry`, then redact `stores` in order, also those marked complete. Return each one's record count."""
        self.append_entries([entry])
        return {store.name: self._redact_store(store, {entry.erasure_id: entry}) for store in stores}

    def finish_entries(self, stores: Sequence[ErasableStore]) -> None:
        """Redact what a killed erasure has left in `stores`, and apply the entries that came from another log."""
        for store in stores:
            if entries_by_id := self._read_incomplete_entries(store.name):
                self._redact_store(store, entries_by_id)

    def _read_incomplete_entries(self, store_name: str) -> dict[str, ErasureEntry]:
        return {
            key: self._decode_json(stored.entry, ErasureEntry)
            for key, stored in self._read_erasures().items()
            if store_name not in stored.completed_stores
        }

    def _redact_store(self, store: ErasableStore, entries_by_id: Mapping[str, ErasureEntry]) -> int:
        merged_entry = merge_entries(list(entries_by_id.values()))
        record_count = store.redact_records(merged_entry) if merged_entry.has_records() else 0
        with lock_directory(self.path.parent):
            erasures = self._read_erasures()
            for key, entry in entries_by_id.items():
                erasures[key] = erasures.get(key) or _encode_entry(entry)
                erasures[key].completed_stores.add(store.name)
            self._write_erasures(erasures)
        return record_count

    def _read_erasures(self) -> dict[str, _StoredEntry]:
        try:
            return self._decode_json(self.path.read_bytes(), _LogFile).erasures
        except FileNotFoundError:
            return {}

    def _decode_json(self, content: bytes | msgspec.Raw, value_type: type[_ValueT]) -> _ValueT:
        try:
            return msgspec.json.decode(content, type=value_type)
        except msgspec.DecodeError as error:
            message = f"{self.path} is damaged: {error}; restore it, or delete it and repeat each `client erase`"
            raise InvalidInputError(message, "erasure_log_damaged") from error

    def _write_erasures(self, erasures: dict[str, _StoredEntry]) -> None:
        template = next((path for path in (self.path, self._template) if path and path.exists()), None)
        write_file_atomically(self.path, msgspec.json.encode(_LogFile(3, erasures)), template=template)


def _encode_entry(entry: ErasureEntry) -> _StoredEntry:
    return _StoredEntry(msgspec.Raw(msgspec.json.encode(entry)))


def list_link_entries(entries: Sequence[ErasureEntry], stores: Sequence[ErasableStore]) -> list[ErasureEntry]:
    """Return entries for the decisions that `stores` link to `entries`, and that none of those has."""
    merged_entry, link_entries = merge_entries(entries), []
    if not merged_entry.identifiers:
        return []
    # One search is enough unless it finds something, and the entries name different identifiers.
    matches = _find_matches(merged_entry, stores)
    new_decisions = matches.decision_ids.subtract(merged_entry.decisions)
    if not (new_decisions or matches.decision_digests - merged_entry.decision_digests):
        return []
    new_texts = functools.reduce(DigestSet.subtract, (entry.texts for entry in entries), matches.text_fingerprints)
    identifier_sets = {entry.identifiers for entry in entries if entry.identifiers and not entry.is_link}
    for identifiers in identifier_sets:
        if len(identifier_sets) > 1:
            matches = _find_matches(ErasureEntry(identifiers=identifiers), stores)
        link_entry = ErasureEntry(identifiers=identifiers, is_link=True).add_decisions(
            matches.decision_digests - merged_entry.decision_digests,
            matches.decision_ids.subtract(merged_entry.decisions),
            matches.labeled_decisions,
        )
        if link_entry.has_links():
            link_entries.append(link_entry.add_texts(new_texts))
    return link_entries


def resolve_links(entry: ErasureEntry, stores: Iterable[ErasableStore]) -> ErasureEntry:
    """Return `entry` with the decisions and texts that `stores` link to it. Pass the stores of all directories."""
    matches = _find_matches(entry, stores)
    entry = entry.add_decisions(matches.decision_digests, matches.decision_ids, matches.labeled_decisions)
    entry = entry.add_texts(matches.text_fingerprints)
    return msgspec.structs.replace(entry, text_digests=entry.text_digests | matches.text_digests)


def _find_matches(entry: ErasureEntry, stores: Iterable[ErasableStore]) -> StoreMatches:
    return merge_matches(store.find_records(entry) for store in stores)
