"""Removes erased queries from a node's data directory and from blend files, also while the node runs.

Logs are overwritten in place, so a running writer keeps its offsets. Unchanged files are synced too, because a
killed run may have changed them. See journal/erasure-reach.md.
"""

import contextlib
import fcntl
import os
from collections.abc import Callable, Iterator
from io import FileIO
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.files import sync_directory, write_file_atomically
from fedrouter.numerics.arrays import QUERY_ZERO_POINT
from fedrouter.policy.table.blend import Blend, load_blend
from fedrouter.router.audit.reader import get_queries, read_records
from fedrouter.router.audit.records import load_checksum_update
from fedrouter.router.audit.segments import HEADER_SIZE, has_header, list_segments, read_header

# Embeddings [n, dimension] -> whether each is an erased query.
QueryFilter = Callable[[NDArray[np.float32]], NDArray[np.bool_]]

_CHUNK_ROW_COUNT = 4096


class FeedbackRow(msgspec.Struct, frozen=True):
    query_id: str
    embedding: bytes
    client: str | None = None
    matter: str | None = None


def _list_feedback_files(data_directory: Path) -> list[Path]:
    return sorted((data_directory / "feedback").glob("*.jsonl"))


def read_feedback_rows(data_directory: Path) -> Iterator[tuple[Path, int, int, FeedbackRow]]:
    """Yield each complete row with its file, offset and size."""
    for path in _list_feedback_files(data_directory):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            offset = 0
            for line in file:
                with contextlib.suppress(msgspec.DecodeError):
                    if line.endswith(b"\n"):
                        yield path, offset, len(line), msgspec.json.decode(line, type=FeedbackRow)
                offset += len(line)


def erase_feedback_rows(data_directory: Path, is_erased: Callable[[FeedbackRow], bool], dry_run: bool) -> int:
    """Turn the matching rows into blank lines, and return their count."""
    spans: dict[Path, list[tuple[int, int]]] = {path: [] for path in _list_feedback_files(data_directory)}
    for path, offset, size, row in read_feedback_rows(data_directory):
        if is_erased(row):
            spans.setdefault(path, []).append((offset, size))
    for path in () if dry_run else spans:
        with contextlib.suppress(FileNotFoundError), FileIO(path, "r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            for offset, size in spans[path]:
                os.pwrite(file.fileno(), b" " * (size - 1), offset)
            os.fsync(file.fileno())
    return sum(map(len, spans.values()))


def erase_audit_queries(data_directory: Path, is_erased: QueryFilter, dry_run: bool) -> int:
    """Replace the matching queries by the zero vector, and return their count. Times and decisions stay."""
    erased_count = 0
    for segment in list_segments(data_directory):
        with contextlib.suppress(FileNotFoundError), FileIO(segment.get_path(data_directory), "r+") as file:
            if has_header(file):
                erased_count += _erase_segment_queries(file, is_erased, dry_run)
    return erased_count


def _erase_segment_queries(file: FileIO, is_erased: QueryFilter, dry_run: bool) -> int:
    header, status = read_header(file), os.fstat(file.fileno())
    record_count = erased_count = 0
    while len((chunk := read_records(file, header, record_count, _CHUNK_ROW_COUNT))[0]):
        records, is_intact = chunk
        indices = np.flatnonzero(is_erased(get_queries(records, header.dimension)))
        erased_records = records[indices]
        erased_records["query"][:, : header.dimension] = QUERY_ZERO_POINT
        load_checksum_update()(erased_records.view(np.uint32).reshape(len(indices), records.itemsize // 4))
        # A damaged record must not become valid.
        erased_records["checksum"] += ~is_intact[indices]
        for index, record in zip([] if dry_run else indices.tolist(), erased_records, strict=False):
            os.pwrite(file.fileno(), record.tobytes(), HEADER_SIZE + (record_count + index) * records.itemsize)
        record_count, erased_count = record_count + len(records), erased_count + len(indices)
    if erased_count and not dry_run:
        # The log deletes segments in the order of their modification times.
        os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))
    if not dry_run:
        os.fsync(file.fileno())
    return erased_count


def erase_blend_rows(path: Path, is_erased: QueryFilter, dry_run: bool) -> int:
    """Write the blend again without the matching rows, or delete it if none remains. Return their count."""
    # Replacing a symbolic link would leave the rows in its target.
    path, blend = path.resolve(), load_blend(path)
    is_kept = ~is_erased(blend.queries.astype(np.float32))
    if not dry_run and not is_kept.any():
        path.unlink()
    elif not dry_run and not is_kept.all():
        columns = blend.queries[is_kept], blend.model_indices[is_kept], blend.quality[is_kept], blend.costs[is_kept]
        write_file_atomically(path, Blend(blend.header, *columns).to_bytes(), template=path)
    if not dry_run:
        sync_directory(path.parent)
    return int(np.count_nonzero(~is_kept))


def erase_served_blends(data_directory: Path, is_erased: QueryFilter, dry_run: bool) -> int:
    """Empty each stored blend that holds a matching row, and return their count. A replay then reports a gap."""
    paths = [path for path in (data_directory / "blends").glob("*.blend") if path.stat().st_size]
    paths = [path for path in paths if erase_blend_rows(path, is_erased, dry_run=True)]
    for path in () if dry_run else paths:
        write_file_atomically(path, b"", template=path)
    if not dry_run and (data_directory / "blends").is_dir():
        sync_directory(data_directory / "blends")
    return len(paths)
