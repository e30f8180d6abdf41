"""Keeps a result that depends on all rows of a log, so that a later round adds only the new ones."""

import math
import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from importlib import metadata
from pathlib import Path
from typing import Protocol

import msgspec
import numpy as np
import xxhash

from fedrouter.client.segments import SegmentListing, SegmentRecord, SegmentSelection
from fedrouter.formats.files import create_private_directory, inherit_owner
from fedrouter.numerics.arrays import Array


class Totals(Protocol):
    def is_worth_saving(self) -> bool:
        """Return whether adding the rows since `import_arrays` again would cost more than a write."""
        ...

    def export_arrays(self) -> dict[str, Array]: ...

    def import_arrays(self, arrays: Mapping[str, Array]) -> None: ...


class _Header(msgspec.Struct):
    context_digest: int
    segments: list[SegmentRecord]
    layouts: dict[str, tuple[str, tuple[int, ...]]]  # The dtype and the shape of each array.


# Another release may count differently. Increment the number when the arrays of any totals change.
_RELEASE = metadata.version("fedrouter"), 4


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
    stable_path, earlier_segments = path.with_name(f"{path.name}.stable"), set[int]()

    def add_and_save(selection: SegmentSelection, target: Path) -> None:
        add_segments(selection)
        if not (has_departed or totals.is_worth_saving()):
            return
        records.extend(listing.complete_records(selection))
        save_totals(target, context, records, totals.export_arrays())

    records, arrays = _load_totals(path, context)
    changes = listing.find_changes(records)
    if has_departed := bool(changes.departed_ids):
        new_indices = {index for index, record in changes.unread.items() if not record.size}
        records, arrays = _load_totals(stable_path, context)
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
    if changes.unread or has_departed or (not earlier_segments and totals.is_worth_saving()):
        add_and_save(changes.unread, path)


def _hash_context(context: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.json.encode((_RELEASE, context), order="deterministic"))


def save_totals(path: Path, context: object, segments: list[SegmentRecord], arrays: dict[str, Array]) -> None:
    """The checksum at the end exposes an interrupted write, so this neither syncs nor copies the arrays."""
    layouts = {name: (array.dtype.str, array.shape) for name, array in arrays.items()}
    checksum, header = xxhash.xxh3_64(), msgspec.json.encode(_Header(_hash_context(context), segments, layouts)) + b"\n"
    create_private_directory(path.parent)
    with open(path, "wb", opener=partial(os.open, mode=0o600)) as file:
        inherit_owner(path)
        for content in (memoryview(header), *(np.ravel(array).view(np.uint8).data for array in arrays.values())):
            checksum.update(content)
            file.write(content)
        file.write(checksum.digest())


def _load_totals(path: Path, context: object) -> tuple[list[SegmentRecord], dict[str, Array]]:
    """Return nothing for a missing, damaged or outdated file, because the log can be read again."""
    with suppress(FileNotFoundError, msgspec.DecodeError, TypeError, ValueError, MemoryError), path.open("rb") as file:
        header = msgspec.json.decode(line := file.readline(), type=_Header)
        checksum, arrays = xxhash.xxh3_64(line), {}
        for name, (dtype, shape) in header.layouts.items():
            arrays[name] = np.fromfile(file, dtype, math.prod(shape)).reshape(shape)
            checksum.update(np.ravel(arrays[name]).view(np.uint8).data)
        if (header.context_digest, file.read()) == (_hash_context(context), checksum.digest()):
            return header.segments, arrays
    return [], {}
