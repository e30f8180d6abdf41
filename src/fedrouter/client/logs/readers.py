"""Finds a log's files and reads them in batches, whatever their format."""

import itertools
import os
import re
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar

import pyarrow as pa
import pyarrow.parquet as pq

from fedrouter.client.logs.columns import FieldRequest, RawBatch
from fedrouter.client.logs.csv_reader import read_csv
from fedrouter.client.logs.json_reader import read_json
from fedrouter.client.logs.parquet_reader import read_parquet
from fedrouter.errors import InvalidLogError

ResultT = TypeVar("ResultT")

MAX_THREAD_COUNT = 8
_READERS = {
    ".parquet": read_parquet,
    ".pq": read_parquet,
    ".csv": read_csv,
    ".tsv": read_csv,
    ".jsonl": read_json,
    ".ndjson": read_json,
    ".json": read_json,
}


def _get_format_suffix(path: Path) -> str:
    return Path(re.sub(r"\.(gz|zst|bz2)$", "", path.name.lower())).suffix


def find_files(path: Path) -> list[Path]:
    """Return `path`, or the log files below it in natural order, without hidden files and `_` marker files."""
    if path.is_dir():
        files = [
            file
            for file in path.rglob("*")
            if _get_format_suffix(file) in _READERS
            and file.is_file()
            and not any(part.startswith((".", "_", "~$")) for part in file.relative_to(path).parts)
        ]
        return sorted(files, key=lambda file: re.sub(r"\d+", lambda match: match[0].zfill(20), str(file)))
    if not path.is_file():
        raise InvalidLogError(f"{path} is not a file or a directory")
    if _get_format_suffix(path) not in _READERS:
        raise InvalidLogError(f"{path} has an unknown extension, expected one of {', '.join(_READERS)} (or with .gz)")
    return [path]


def count_parquet_rows(files: Iterable[Path]) -> int | None:
    """Return the row count, or None if a file is not Parquet."""
    row_count = 0
    for path in files:
        if _READERS[_get_format_suffix(path)] is not read_parquet:
            return None
        with _translate_errors(path):
            row_count += pq.read_metadata(path).num_rows
    return row_count


def map_batches(
    files: Iterable[Path], request: FieldRequest, encoding: str, convert: Callable[[RawBatch], ResultT]
) -> Iterator[ResultT]:
    """Yield `convert(batch)` in log order. Batches are decoded and converted on threads, a few ahead."""

    def run_task(path: Path, read_batch: Callable[[], RawBatch]) -> ResultT:
        with _translate_errors(path):
            return convert(read_batch())

    def create_tasks() -> Iterator[Callable[[], ResultT]]:
        for path in files:
            with _translate_errors(path):
                for read_batch in _READERS[_get_format_suffix(path)](path, request, encoding):
                    yield partial(run_task, path, read_batch)

    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    thread_count, tasks = min(core_count, MAX_THREAD_COUNT), create_tasks()
    executor = ThreadPoolExecutor(thread_count, "log-reader")
    try:
        pending: deque[Future[ResultT]] = deque(map(executor.submit, itertools.islice(tasks, thread_count + 1)))
        while pending:
            pending.extend(map(executor.submit, itertools.islice(tasks, 1)))
            yield pending.popleft().result()
    finally:
        executor.shutdown(cancel_futures=True)


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    """Replace a library's exception, whose message and attributes may hold a cell, with one that holds none."""
    try:
        yield
    except UnicodeError:
        cause = "it is not UTF-8 text; save it as UTF-8, or set encoding in the log config"
    except (pa.ArrowException, OSError, ValueError, LookupError, EOFError) as error:
        cause = f"it is truncated, damaged or not a {_get_format_suffix(path)} file ({type(error).__name__})"
        if isinstance(error, OSError) and error.errno:
            cause = os.strerror(error.errno)
        elif "invalid UTF8" in str(error):
            cause = "it is not UTF-8 text; save it as UTF-8, or set encoding in the log config"
        elif "straddl" in str(error):
            cause = "a row is longer than 4 MiB, or a quote is not closed"
    else:
        return
    failure = InvalidLogError(f"cannot read {path}: {cause}")
    try:
        raise failure from None
    finally:
        # `from None` only hides the context from tracebacks; error reporters still read it.
        failure.__context__ = None
