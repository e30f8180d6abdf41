"""Compares the segments of a log, such as files or row groups, with those that a reader has already read."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import xxhash


class SegmentRecord(msgspec.Struct, array_like=True):
    """A segment as far as it has been read. No content has the empty `fingerprint`.

    A text file that has grown can be read on from the byte offset `size`, after row number `last_row`, unless that is
    0. `head_digest` covers its first bytes. The rows stay valid while `model_names`, the names in the model column or
    None if they are unknown, have the meaning that gave `model_digest`.
    """

    fingerprint: bytes = b""
    segment_id: int = 0
    size: int = 0
    last_row: int = 0
    head_digest: int = 0
    model_names: frozenset[str] | None = frozenset()
    model_digest: int = 0


# Segment index -> the part that has been read. A reader updates `last_row` and `model_names`.
SegmentSelection = dict[int, SegmentRecord]


class SegmentChanges(NamedTuple):
    """The rows of `departed_ids` have left the log. A grown file is in `unread`, under its earlier ID."""

    unchanged: list[SegmentRecord]
    unread: SegmentSelection
    departed_ids: list[int]


class SegmentListing:
    """One fingerprint for each segment, in log order. With equal `models`, equal fingerprints imply equal rows."""

    def __init__(self, fingerprints: Sequence[bytes], models: Sequence[str]) -> None:
        self.fingerprints, self._models = fingerprints, models

    def find_changes(self, records: Sequence[SegmentRecord], next_id: int = 0) -> SegmentChanges:
        """A new segment gets an ID from `next_id` on. A second copy of a segment adds no information."""
        digests = {names: self._hash_model_names(names) for names in {record.model_names for record in records}}
        valid = {record.fingerprint: record for record in records if record.model_digest == digests[record.model_names]}
        seen, unread = set(valid), SegmentSelection()
        unchanged = [valid.pop(value) for value in dict.fromkeys(self.fingerprints) if value in valid]
        next_id = max([next_id, *(record.segment_id + 1 for record in records)])
        for index, fingerprint in enumerate(self.fingerprints):
            if fingerprint not in seen:
                seen.add(fingerprint)
                prefix = self._find_prefix(index, valid.values())
                unread[index] = msgspec.structs.replace(
                    valid.pop(prefix.fingerprint) if prefix else SegmentRecord(segment_id=next_id + len(unread))
                )
        kept_ids = {record.segment_id for record in (*unchanged, *unread.values())}
        return SegmentChanges(unchanged, unread, [r.segment_id for r in records if r.segment_id not in kept_ids])

    def complete_records(self, selection: SegmentSelection) -> list[SegmentRecord]:
        """Call this once `selection` has been read."""
        for index, record in selection.items():
            record.model_digest = self._hash_model_names(record.model_names)
            self._describe_content(index, record)
        return list(selection.values())

    def has_replaced_file(self) -> bool:
        """Return whether rows may have moved to a segment that this listing lacks."""
        return False

    def _hash_model_names(self, names: frozenset[str] | None) -> int:
        return xxhash.xxh3_64_intdigest(msgspec.json.encode(self._models))

    def _find_prefix(self, index: int, records: Iterable[SegmentRecord]) -> SegmentRecord | None:
        return None

    def _describe_content(self, index: int, record: SegmentRecord) -> None:
        record.fingerprint = self.fingerprints[index]
