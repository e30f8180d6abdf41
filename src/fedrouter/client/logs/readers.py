"""Finds a log's files and reads them in batches, whatever their format."""

import itertools
import os
import re
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TypeVar

from fedrouter.client.logs.columns import MAX_TEXT_BATCH_ROW_COUNT, FieldRequest, FileSegment, FileVersion, RawBatch
from fedrouter.client.logs.csv_reader import read_csv
from fedrouter.client.logs.file_errors import get_format_suffix, is_parquet_file, translate_errors
from fedrouter.client.logs.json_reader import read_json
from fedrouter.client.logs.parquet_reader import list_row_groups, read_parquet
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.cores import count_usable_cores

ResultT = TypeVar("ResultT")

MAX_THREAD_COUNT = 8
# Each Arrow call releases the GIL, so threads take twice as long on small batches. A Parquet row counts as _ROW_SIZE.
_MIN_THREADED_SIZE, _ROW_SIZE = 1 << 20, 1024
# The batches of all threads share this many rows, so that more cores take no more memory for their larger batches.
_SHARED_ROW_COUNT = 24576
_READERS = {
    ".parquet": read_parquet,
    ".pq": read_parquet,
    ".csv": read_csv,
    ".tsv": read_csv,
    ".jsonl": read_json,
    ".ndjson": read_json,
    ".json": read_json,
}


def list_files(path: Path) -> tuple[list[Path], list[Path]]:
    """Return the log files at or below `path` in natural order, and the others that are neither hidden nor markers."""
    if not path.is_dir():
        if not path.is_file():
            raise InvalidLogError(f"{path} is not a file or a directory")
        if get_format_suffix(path) not in _READERS:
            suffixes = ", ".join(_READERS)
            raise InvalidLogError(f"{path} has an unknown extension, expected one of {suffixes} (or with .gz)")
        return [path], []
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
    return list_files(path)[0]


def list_segments(
    files: Iterable[Path], get_max_size: Callable[[Path], int] | None = None, verified: Container[FileVersion] = ()
) -> list[FileSegment]:
    """`get_max_size` limits the sum of the sizes of a file's segments. An earlier call has accepted `verified`."""
    segments = []
    for path in files:
        with translate_errors(path):
            status = path.stat()
            version = FileVersion(status.st_ino, status.st_size, status.st_ctime_ns)
            if is_parquet_file(path):
                segments += list_row_groups(path, version, version in verified)
            else:
                segments.append(FileSegment(path, size=version.size, version=version))
    if get_max_size is None:
        return segments
    sizes = (min(segment.size, get_max_size(segment.path) - segment.first_row) for segment in segments)
    return [segment._replace(size=size) for segment, size in zip(segments, sizes, strict=True) if size > 0]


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


def get_thread_count() -> int:
    return min(count_usable_cores(), MAX_THREAD_COUNT)


def map_batches(
    segments: Sequence[FileSegment],
    request: FieldRequest,
    encoding: str,
    convert: Callable[[RawBatch], ResultT],
) -> Iterator[ResultT]:
    """Yield `convert(batch)` in log order. Batches are decoded and converted on threads, a few ahead."""

    def run_task(path: Path, read_batch: Callable[[], RawBatch]) -> ResultT:
        with translate_errors(path):
            return convert(read_batch())

    def create_tasks() -> Iterator[Callable[[], ResultT]]:
        for segment in segments:
            with translate_errors(path := segment.path):
                for read_batch in _READERS[get_format_suffix(path)](segment, request, encoding):
                    yield partial(run_task, path, read_batch)

    thread_count, tasks = get_thread_count(), create_tasks()
    max_row_count = min(request.max_row_count, max(_SHARED_ROW_COUNT // thread_count, MAX_TEXT_BATCH_ROW_COUNT))
    request = replace(request, max_row_count=max_row_count)
    size = sum(segment.size * _ROW_SIZE if segment.metadata else segment.size - segment.start for segment in segments)
    if thread_count == 1 or size < _MIN_THREADED_SIZE:
        yield from (task() for task in tasks)
        return
    with _open_executor(thread_count, "log-reader") as executor:
        pending: deque[Future[ResultT]] = deque(map(executor.submit, itertools.islice(tasks, thread_count)))
        while pending:
            pending.extend(map(executor.submit, itertools.islice(tasks, 1)))
            yield pending.popleft().result()
