"""Finds a log's files and reads them in batches, whatever their format."""

import itertools
import os
import re
import threading
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np
import xxhash

from fedrouter.client.logs.columns import FieldRequest, FileSegment, RawBatch
from fedrouter.client.logs.csv_reader import read_csv
from fedrouter.client.logs.file_errors import get_format_suffix, is_parquet_file, translate_errors
from fedrouter.client.logs.json_reader import read_json
from fedrouter.client.logs.parquet_reader import describe_row_group, list_row_groups, read_parquet
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.cores import count_usable_cores

ResultT = TypeVar("ResultT")

MAX_THREAD_COUNT = 8
# Hashing is spread over threads in pieces, each read through a buffer that stays in the cache. Each read
# releases the GIL twice, which costs more than cache misses below 4 MiB.
_PIECE_SIZE, _READ_SIZE = 16 << 20, 4 << 20
_READERS = {
    ".parquet": read_parquet,
    ".pq": read_parquet,
    ".csv": read_csv,
    ".tsv": read_csv,
    ".jsonl": read_json,
    ".ndjson": read_json,
    ".json": read_json,
}


def list_directory(path: Path) -> tuple[list[Path], list[Path]]:
    """Return the log files below `path` in natural order, and the other files that are neither hidden nor markers."""
    log_files, other_files = [], []
    # Unlike `Path.rglob`, this follows links to directories and reports one that it cannot read.
    for directory, subdirectories, names in os.walk(path, onerror=_raise_listing_error, followlinks=True):
        subdirectories[:] = [name for name in subdirectories if not name.startswith((".", "_"))]
        for file in (Path(directory, name) for name in names if not name.startswith((".", "~$"))):
            has_known_format, is_marker = get_format_suffix(file) in _READERS, file.name.startswith("_")
            if has_known_format and not is_marker and file.is_file():
                log_files.append(file)
            elif has_known_format or not (is_marker or file.suffix in (".toml", ".md")):
                other_files.append(file)
    log_files.sort(key=lambda file: re.sub(r"\d+", lambda match: match[0].zfill(20), str(file)))
    return log_files, sorted(other_files)


def _raise_listing_error(error: OSError) -> None:
    raise InvalidLogError(f"cannot list {error.filename}: {error.strerror}")


def find_files(path: Path) -> list[Path]:
    """Return `path`, or the log files below it."""
    if path.is_dir():
        return list_directory(path)[0]
    if not path.is_file():
        raise InvalidLogError(f"{path} is not a file or a directory")
    if get_format_suffix(path) not in _READERS:
        raise InvalidLogError(f"{path} has an unknown extension, expected one of {', '.join(_READERS)} (or with .gz)")
    return [path]


def list_segments(files: Iterable[Path], get_max_size: Callable[[Path], int] | None = None) -> list[FileSegment]:
    """`get_max_size` limits the sum of the sizes of a file's segments."""
    segments = []
    for path in files:
        with translate_errors(path):
            is_parquet = is_parquet_file(path)
            segments += list_row_groups(path) if is_parquet else [FileSegment(path, size=path.stat().st_size)]
    if get_max_size is None:
        return segments
    sizes = (min(segment.size, get_max_size(segment.path) - segment.first_row) for segment in segments)
    return [segment._replace(size=size) for segment, size in zip(segments, sizes, strict=True) if size > 0]


def compute_fingerprints(segments: Sequence[FileSegment], *, in_background: bool = False) -> Iterator[bytes]:
    """Yield a hash of each segment's content. File names, sizes and times are not trusted to show a change."""
    digests, pieces = [], []
    for index, segment in enumerate(segments):
        with translate_errors(segment.path):
            schema, byte_ranges = describe_row_group(segment) if segment.metadata else (b"", [range(segment.size)])
        digests.append(xxhash.xxh3_128(schema))
        for byte_range in byte_ranges:
            pieces += [
                (index, byte_range[start : start + _PIECE_SIZE]) for start in range(0, len(byte_range), _PIECE_SIZE)
            ]

    thread_state = threading.local()

    def hash_piece(piece: tuple[int, range]) -> bytes:
        path, digest = segments[piece[0]].path, xxhash.xxh3_128()
        if not hasattr(thread_state, "buffer"):
            thread_state.buffer = np.empty(_READ_SIZE, np.uint8).data
        with translate_errors(path), path.open("rb", buffering=0) as file:
            file.seek(piece[1].start)
            for remaining_size in range(len(piece[1]), 0, -_READ_SIZE):
                digest.update(thread_state.buffer[: file.readinto(thread_state.buffer[:remaining_size])])
        return digest.digest()

    piece_counts = Counter(index for index, _ in pieces)
    with _open_executor(max(_get_thread_count() // (4 if in_background else 1), 1), "log-hasher") as executor:
        piece_digests = executor.map(hash_piece, pieces)
        for index, digest in enumerate(digests):
            digest.update(b"".join(itertools.islice(piece_digests, piece_counts[index])))
            yield digest.digest()


@contextmanager
def _open_executor(thread_count: int, name: str) -> Iterator[ThreadPoolExecutor]:
    """Yield an executor for use in a generator. Its threads are not joined at the end.

    The garbage collector can close an abandoned generator in a thread that is starting, where a join deadlocks.
    """
    executor = ThreadPoolExecutor(thread_count, name)
    try:
        yield executor
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


def _get_thread_count() -> int:
    return min(count_usable_cores(), MAX_THREAD_COUNT)


def map_batches(
    segments: Sequence[FileSegment],
    request: FieldRequest,
    encoding: str,
    convert: Callable[[RawBatch], ResultT],
    is_selected: Callable[[FileSegment], bool] | None = None,
) -> Iterator[ResultT]:
    """Yield `convert(batch)` in log order. Batches are decoded and converted on threads, a few ahead."""

    def run_task(path: Path, read_batch: Callable[[], RawBatch]) -> ResultT:
        with translate_errors(path):
            return convert(read_batch())

    def create_tasks() -> Iterator[Callable[[], ResultT]]:
        for segment in filter(is_selected, segments):
            with translate_errors(path := segment.path):
                for read_batch in _READERS[get_format_suffix(path)](segment, request, encoding):
                    yield partial(run_task, path, read_batch)

    thread_count, tasks = _get_thread_count(), create_tasks()
    with _open_executor(thread_count, "log-reader") as executor:
        pending: deque[Future[ResultT]] = deque(map(executor.submit, itertools.islice(tasks, thread_count)))
        while pending:
            pending.extend(map(executor.submit, itertools.islice(tasks, 1)))
            yield pending.popleft().result()
