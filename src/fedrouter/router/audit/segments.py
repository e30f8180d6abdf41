"""The files of the audit log.

Each process writes one *stream*, whose decisions have consecutive sequence numbers. A stream is split into
*segments*, each for one table. A segment is a header followed by fixed-size records, so a decision ID
(`<stream_id>-<sequence>`) locates its record without an index. The writer holds a lock on its open segment.
`reader.count_records` finds the end of the records.
"""

import contextlib
import enum
import fcntl
import os
import re
import struct
import time
from collections.abc import Callable, Iterable
from functools import partial
from io import FileIO
from pathlib import Path
from typing import NamedTuple

from fedrouter.errors import InvalidAuditLogError
from fedrouter.formats.federation import MAX_DIMENSION, MAX_MODEL_COUNT
from fedrouter.formats.files import sync_directory
from fedrouter.router.state.locks import open_private_file, try_lock_file
from fedrouter.router.state.retention_clock import delete_clock_offset, record_clock_offset
from fedrouter.router.storage.log_files import append_content, delete_expired_file

# Version 2 adds each request's context to its record.
# Versions 3 and 4 have the layout of version 2. Their decisions follow the rules of table format versions 4 and 5.
# Version 5 has more parameters, typed label values, and masks and rankings for any `model_count`.
# Versions 6 to 8 have the layout of version 5, and each has other rules for a blend.
AUDIT_FORMAT_VERSION = 8
_MAGIC = b"FRAUDIT\0"
_HEADER = struct.Struct("<8sHHIQQQ64sH22x")
_NAME_PATTERN = re.compile(r"([0-9a-f]{20})-([0-9]{1,20})-([0-9]{1,20})\.audit")
# A stream ID on each line. The name ends with the format version.
_ROTATED_STREAMS_FILE_NAME = "rotated-streams.1"
_MAX_ROTATED_STREAMS_SIZE = 1 << 20
# This empty file exists once a deleted stream is not in that list, and `UNLISTED_STREAMS_ID` then stands for them all.
_UNLISTED_STREAMS_FILE_NAME = "unlisted-streams.1"
UNLISTED_STREAMS_ID = "*"

HEADER_SIZE = _HEADER.size
# An open segment with this many bytes of records may end in up to as many zeros, which its writer overwrites.
PREALLOCATION_SIZE = 1 << 20

# The table's version, the blend's digest and the audit format version.
TableKey = tuple[int, str, int]


class SegmentState(enum.IntEnum):
    OPEN = 0  # Its writer is running, or crashed.
    ROTATED = 1  # A later segment may continue the stream.
    CLOSED = 2  # The stream ended in an orderly way.


class SegmentHeader(NamedTuple):
    """`end_sequence` is the next sequence number when the header was last written; dropped decisions count."""

    state: int
    dimension: int
    table_version: int
    first_sequence: int
    end_sequence: int
    blend_digest: str
    model_count: int  # 0 before format version 5.
    format_version: int = AUDIT_FORMAT_VERSION

    def get_table_key(self) -> TableKey:
        """Return the arguments of `load_served_table` that identify this segment's table."""
        return self.table_version, self.blend_digest, self.format_version

    def to_bytes(self) -> bytes:
        return _HEADER.pack(_MAGIC, self.format_version, *self[:5], self.blend_digest.encode(), self.model_count)


class Segment(NamedTuple):
    """What the name of a segment file says. Segments sort by stream, then by sequence number."""

    stream_id: str
    first_sequence: int
    table_version: int

    def get_name(self) -> str:
        return f"{self.stream_id}-{self.first_sequence}-{self.table_version}.audit"

    def get_path(self, data_directory: Path) -> Path:
        return data_directory / "audit" / self.get_name()


def has_header(file: FileIO) -> bool:
    """After a power loss, a new file can be shorter than its header or hold zeros."""
    content = os.pread(file.fileno(), HEADER_SIZE, 0)
    return len(content) == HEADER_SIZE and any(content)


def read_header(file: FileIO) -> SegmentHeader:
    return parse_header(os.pread(file.fileno(), HEADER_SIZE, 0), str(file.name))


def read_table_key(data_directory: Path, segment: Segment) -> TableKey | None:
    """Return None if the segment is gone, or its header is damaged or not yet written."""
    with contextlib.suppress(InvalidAuditLogError, FileNotFoundError), FileIO(segment.get_path(data_directory)) as file:
        return read_header(file).get_table_key()
    return None


def parse_header(content: bytes, name: str) -> SegmentHeader:
    if len(content) < HEADER_SIZE or not content.startswith(_MAGIC):
        raise InvalidAuditLogError(f"audit segment {name} has a damaged header")
    _, format_version, state, dimension, *positions, digest, model_count = _HEADER.unpack(content)
    if not 1 <= format_version <= AUDIT_FORMAT_VERSION:
        raise InvalidAuditLogError(
            f"audit segment {name} has format_version={format_version}, expected 1 to {AUDIT_FORMAT_VERSION}"
        )
    is_in_range = 2 <= dimension <= MAX_DIMENSION and model_count <= MAX_MODEL_COUNT
    if not is_in_range or not re.fullmatch(b"[0-9a-f]{64}|\0{64}", digest):
        raise InvalidAuditLogError(f"audit segment {name} has a damaged header")
    blend_digest = digest.rstrip(b"\0").decode()
    return SegmentHeader._make((state, dimension, *positions, blend_digest, model_count, format_version))


def has_writer(file: FileIO) -> bool:
    is_locked = not try_lock_file(file, fcntl.LOCK_SH)
    fcntl.flock(file, fcntl.LOCK_UN)  # A child that was forked meanwhile would keep the lock, and block the writer.
    return is_locked


def list_segments(data_directory: Path, stream_id: str = "") -> list[Segment]:
    """Return the segments of one stream, or of all, in order."""
    try:
        names = os.listdir(data_directory / "audit")
    except FileNotFoundError:
        return []
    return parse_segment_names(name for name in names if name.startswith(stream_id))


def parse_segment_names(names: Iterable[str]) -> list[Segment]:
    matches = map(_NAME_PATTERN.fullmatch, names)
    return sorted(Segment(match[1], int(match[2]), int(match[3])) for match in matches if match)


def delete_old_segments(
    data_directory: Path, max_size: int, is_expired: Callable[[Segment, float], bool] = lambda *_: False,
    may_rotate: Callable[[Segment], bool] = lambda _: True, free_size: int | None = None,
) -> list[Segment]:  # fmt: skip
    """Delete the least recently written segments until `max_size` bytes are left. Return the others in that order.

    Also delete those for which `is_expired` holds, which gets the Unix time of the last write. Any other segment
    stays unless `may_rotate` holds. With the disk's `free_size`, the log may also be as large as the space it leaves.
    """
    statuses = {}
    for segment in list_segments(data_directory):
        with contextlib.suppress(FileNotFoundError):
            statuses[segment] = os.stat(f"{data_directory}/audit/{segment.get_name()}")
    total_size = sum(status.st_size for status in statuses.values())
    max_size = max_size if free_size is None else max(max_size, (total_size + free_size) // 2)
    # Even after the clock was set back, a segment is deleted after the earlier ones of its stream.
    write_times, latest_times = {}, dict[str, int]()
    for segment, status in statuses.items():
        write_time = max(status.st_mtime_ns, latest_times.get(segment.stream_id, 0))
        write_times[segment] = latest_times[segment.stream_id] = write_time
    segments, now_ns = sorted(statuses, key=write_times.__getitem__), time.time_ns()
    # Times in the future would make the segments of a later stream the oldest, so they move to just before now.
    for time_ns, segment in enumerate(segments, now_ns - len(segments)):
        if statuses[segment].st_mtime_ns > now_ns:
            with contextlib.suppress(OSError):
                record_clock_offset(data_directory, segment.get_name())
                os.utime(segment.get_path(data_directory), ns=(time_ns, time_ns))
    last_segments = {segment.stream_id: segment for segment in statuses}
    for segment in segments:
        is_surplus = total_size > max_size and may_rotate(segment)
        if not is_surplus and not is_expired(segment, write_times[segment] / 1e9):
            continue
        is_last = last_segments[segment.stream_id] == segment
        record_deletion = partial(_record_deletion, data_directory, segment, is_last, is_surplus)
        if delete_expired_file(segment.get_path(data_directory), record_deletion):
            total_size -= statuses.pop(segment).st_size
            delete_clock_offset(data_directory, segment.get_name())
    return [segment for segment in segments if segment in statuses]


def list_rotated_streams(data_directory: Path) -> set[str]:
    """Return the IDs of the streams whose last segment at the time was deleted, or `UNLISTED_STREAMS_ID` for some."""
    stream_ids = set[str]()
    with contextlib.suppress(FileNotFoundError):
        content = (data_directory / "audit" / _ROTATED_STREAMS_FILE_NAME).read_bytes()
        stream_ids = {stream_id.decode() for stream_id in re.findall(rb"[0-9a-f]{20}", content)}
    # In this order, because the list is emptied after this file is created.
    if (data_directory / "audit" / _UNLISTED_STREAMS_FILE_NAME).exists():
        stream_ids.add(UNLISTED_STREAMS_ID)
    return stream_ids


def _record_deletion(
    data_directory: Path, segment: Segment, is_last: bool, is_surplus: bool, status: os.stat_result
) -> bool:
    """Return whether `segment` may go. A replay needs a record of each stream that is deleted whole.

    Only a stream that the size limit deletes is listed, and only until the list is full.
    """
    if not is_last:
        return True
    directory = data_directory / "audit"
    with contextlib.suppress(OSError), open_private_file(directory / _ROTATED_STREAMS_FILE_NAME) as file:
        is_full = file.seek(0, os.SEEK_END) >= _MAX_ROTATED_STREAMS_SIZE
        if is_full or not is_surplus:
            open_private_file(directory / _UNLISTED_STREAMS_FILE_NAME).close()
            sync_directory(directory)
        if is_full:
            file.truncate(0)
        if is_surplus:
            # The leading line feed ends a line that a crash has cut short.
            append_content(file, file.seek(0, os.SEEK_END), f"\n{segment.stream_id}".encode())
            sync_directory(directory)
        return True
    return False
