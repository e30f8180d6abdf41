"""Hashes the content of a log's segments, and finds the files that have only grown. See journal/round-cost.md."""

import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import xxhash

from fedrouter.client.logs.columns import FileSegment, FileVersion, read_file_version
from fedrouter.client.logs.file_errors import get_format_suffix, translate_errors
from fedrouter.client.logs.parquet_reader import describe_row_group
from fedrouter.client.logs.readers import get_thread_count
from fedrouter.client.segments import SegmentListing, SegmentRecord
from fedrouter.formats.files import create_private_directory, write_file_atomically

# Hashing is spread over threads in pieces. Each read releases the GIL twice, and a larger one leaves the cache.
_PIECE_SIZE, _READ_SIZE = 16 << 20, 1 << 20
_HEAD_SIZE, _MAX_CUT_LINE_SIZE = 1024, 1 << 20
# Two writes can get one change time if they are this close, on the file systems with the coarsest times.
MIN_FILE_AGE_NS = 2 * 10**9

_SegmentKey = tuple[FileVersion, int, int]


class ContentDigests:
    """Digests by a file's inode, size and change time, which no program can set. `path` keeps them between runs."""

    def __init__(self, path: Path | None) -> None:
        self._path, self._stored = path, dict[_SegmentKey, bytes]()
        with suppress(OSError, msgspec.DecodeError):
            if path:
                self._stored = msgspec.msgpack.decode(path.read_bytes(), type=dict[_SegmentKey, bytes])
        self.start_listing()

    def start_listing(self) -> set[FileVersion]:
        """Forget the digests that a recent write may have outdated. Return the versions of the other files."""
        self._max_time_ns, self._digests = time.time_ns() - MIN_FILE_AGE_NS, dict(self._stored)
        self._piece_digests: dict[tuple[FileVersion, range], bytes] = {}
        return {key[0] for key in self._stored}

    def compute_digests(self, segments: Sequence[FileSegment]) -> list[bytes]:
        layouts: dict[_SegmentKey, tuple[bytes, list[tuple[FileVersion, range]]]] = {}
        for segment in (segment for segment in segments if _get_key(segment) not in self._digests):
            with translate_errors(segment.path):
                schema, ranges = describe_row_group(segment) if segment.metadata else (b"", [range(segment.size)])
            pieces = [part[start:][:_PIECE_SIZE] for part in ranges for start in range(0, len(part), _PIECE_SIZE)]
            layouts[_get_key(segment)] = schema, [(segment.version, piece) for piece in pieces]
        paths = {segment.version: segment.path for segment in segments}
        new_keys = [key for _, keys in layouts.values() for key in keys if key not in self._piece_digests]
        with ThreadPoolExecutor(get_thread_count(), "log-hasher") as executor:
            digests = executor.map(lambda key: _hash_piece(paths[key[0]], key[1]), new_keys)
            self._piece_digests.update(zip(new_keys, digests, strict=True))
        for key, (schema, keys) in layouts.items():
            self._digests[key] = xxhash.xxh3_128_digest(b"".join([schema, *map(self._piece_digests.__getitem__, keys)]))
        return [self._digests[_get_key(segment)] for segment in segments]

    def save_digests(self, segments: Iterable[FileSegment]) -> None:
        keys = (_get_key(segment) for segment in segments if segment.version.change_time_ns < self._max_time_ns)
        if (digests := {key: self._digests[key] for key in keys}) != self._stored and self._path:
            create_private_directory(self._path.parent)
            write_file_atomically(self._path, msgspec.msgpack.encode(digests))
        self._stored = digests


class FileListing(SegmentListing):
    """`contexts` has, for each segment, a digest of all else that its rows depend on, such as `joined_segments`."""

    def __init__(
        self,
        segments: Sequence[FileSegment],
        joined_segments: Sequence[FileSegment],
        contexts: Sequence[bytes],
        digests: ContentDigests,
        hash_model_names: Callable[[frozenset[str] | None], int],
    ) -> None:
        self._segments, self._joined_segments, self._contexts = segments, joined_segments, contexts
        self._digests, self._hash_names = digests, hash_model_names
        contents = digests.compute_digests(segments)
        super().__init__([xxhash.xxh3_128_digest(b"".join(pair)) for pair in zip(contexts, contents, strict=True)], ())

    def has_replaced_file(self) -> bool:
        """Return whether a file was renamed, deleted or truncated. An append does not count."""
        versions = {segment.path: segment.version for segment in (*self._segments, *self._joined_segments)}
        pairs = ((version, read_file_version(path)) for path, version in versions.items())
        return any(new.inode != old.inode or new.size < old.size for old, new in pairs)

    def _hash_model_names(self, names: frozenset[str] | None) -> int:
        return self._hash_names(names)

    def _find_prefix(self, index: int, records: Iterable[SegmentRecord]) -> SegmentRecord | None:
        segment = self._segments[index]
        records = [record for record in records if record.last_row and record.size < segment.size]
        head = _read_bytes(segment.path, range(_HEAD_SIZE)) if records and not segment.metadata else b""
        for record in records:
            is_candidate = record.head_digest == xxhash.xxh3_64_intdigest(head[: record.size])
            if is_candidate and record.fingerprint == self._hash_prefix(index, record.size, segment.version):
                return record
        return None

    def _describe_content(self, index: int, record: SegmentRecord) -> None:
        segment, last_row = self._segments[index], record.last_row
        record.fingerprint, record.size, record.last_row = self.fingerprints[index], 0, 0
        is_plain = last_row and segment.path.suffix.lower() == get_format_suffix(segment.path)
        if is_plain and read_file_version(segment.path).size >= segment.size:
            # A line that its writer has not finished is read again.
            head = _read_bytes(segment.path, range(segment.size)[:_HEAD_SIZE])
            lines, _, rest = _read_bytes(segment.path, range(segment.size)[-_MAX_CUT_LINE_SIZE:]).rpartition(b"\n")
            if lines and b"\r" not in rest:
                record.size, record.last_row = segment.size - len(rest), last_row
                record.head_digest = xxhash.xxh3_64_intdigest(head[: record.size])
                record.fingerprint = self._hash_prefix(index, record.size, segment.version)
        if not self._has_listed_content(index):
            record.fingerprint, record.last_row = b"", 0

    def _has_listed_content(self, index: int) -> bool:
        """A file can change between the computation of its fingerprint and the end of its reading."""
        segment, version = self._segments[index], read_file_version(self._segments[index].path)
        if any(read_file_version(joined.path) != joined.version for joined in self._joined_segments):
            return False
        has_grown = not segment.metadata and version.inode == segment.version.inode and version.size > segment.size
        return version == segment.version or (
            has_grown and self._hash_prefix(index, segment.size, version) == self.fingerprints[index]
        )

    def _hash_prefix(self, index: int, size: int, version: FileVersion) -> bytes:
        (digest,) = self._digests.compute_digests([self._segments[index]._replace(size=size, version=version)])
        return xxhash.xxh3_128_digest(self._contexts[index] + digest)


def _get_key(segment: FileSegment) -> _SegmentKey:
    return segment.version, segment.row_group_index, segment.size


def _read_bytes(path: Path, byte_range: range) -> bytes:
    with translate_errors(path), path.open("rb") as file:
        file.seek(byte_range.start)
        return file.read(len(byte_range))


def _hash_piece(path: Path, byte_range: range) -> bytes:
    digest, buffer = xxhash.xxh3_128(), memoryview(bytearray(min(_READ_SIZE, len(byte_range))))
    with translate_errors(path), path.open("rb", buffering=0) as file:
        file.seek(byte_range.start)
        for remaining_size in range(len(byte_range), 0, -_READ_SIZE):
            digest.update(buffer[: file.readinto(buffer[:remaining_size])])
    return digest.digest()
