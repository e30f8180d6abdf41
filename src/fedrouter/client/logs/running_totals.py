"""Keeps a result that depends on all rows of a log, so that a later round adds only the new ones."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from importlib import metadata
from pathlib import Path
from typing import Protocol

import msgspec
import xxhash

from fedrouter.client.segments import SegmentListing, SegmentRecord, SegmentSelection
from fedrouter.errors import InvalidInputError
from fedrouter.formats.container import ContainerFormat
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.numerics.arrays import Array


class Totals(Protocol):
    def export_arrays(self) -> dict[str, Array]: ...

    def import_arrays(self, arrays: Mapping[str, Array]) -> None: ...


class _Header(msgspec.Struct):
    context_digest: int
    segments: list[SegmentRecord]


# Another release may count differently.
_RELEASE = metadata.version("fedrouter")
_FORMAT = ContainerFormat("cache", b"FRTOTALS", 1, _Header, InvalidInputError)


def update_totals(
    totals: Totals,
    add_segments: Callable[[SegmentSelection], None],
    listing: SegmentListing,
    path: Path,
    context: object,
) -> None:
    """Fill the empty `totals` from `path` and with `add_segments`. `context` is what they depend on beside the log.

    Totals cannot subtract a segment. A second file has them without the segments that were new when one last left
    the log, because a writer that replaces its newest file does so in every round.
    """
    context_digest = xxhash.xxh3_64_intdigest(msgspec.json.encode((_RELEASE, context), order="deterministic"))
    stable_path, earlier_segments = path.with_name(f"{path.name}.stable"), set[int]()

    def add_and_save(selection: SegmentSelection, target: Path) -> None:
        add_segments(selection)
        records.extend(listing.complete_records(selection))
        content = _FORMAT.encode(_Header(context_digest, records), totals.export_arrays())
        create_private_directory(path.parent)
        write_file_atomically(target, content + xxhash.xxh3_64_digest(content))

    records, arrays = _load_totals(path, context_digest)
    changes = listing.find_changes(records)
    if has_departed := bool(changes.departed_ids):
        new_indices = {index for index, record in changes.unread.items() if not record.size}
        records, arrays = _load_totals(stable_path, context_digest)
        if (changes := listing.find_changes(records)).departed_ids:
            changes, arrays = listing.find_changes([]), {}
        earlier_segments = {
            index for index, record in changes.unread.items() if record.size or index not in new_indices
        }
    if arrays:
        totals.import_arrays(arrays)
    else:
        stable_path.unlink(missing_ok=True)
    records = changes.unchanged
    del arrays
    if earlier_segments:
        add_and_save({index: changes.unread.pop(index) for index in sorted(earlier_segments)}, stable_path)
    if changes.unread or has_departed:
        add_and_save(changes.unread, path)


def _load_totals(path: Path, context_digest: int) -> tuple[list[SegmentRecord], dict[str, Array]]:
    """Return nothing for a missing, damaged or outdated file, because the log can be read again."""
    with suppress(FileNotFoundError, InvalidInputError):
        content = path.read_bytes()
        if content[-8:] == xxhash.xxh3_64_digest(content := content[:-8]):
            header, arrays = _FORMAT.decode(content)
            if header.context_digest == context_digest:
                return header.segments, arrays
    return [], {}
