"""Reports why a log file cannot be read, without any of its content."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa

from fedrouter.errors import InvalidLogError


def get_format_suffix(path: Path) -> str:
    return os.path.splitext(re.sub(r"\.(gz|zst|bz2)$", "", path.name.lower()))[1]


def is_parquet_file(path: Path) -> bool:
    return get_format_suffix(path) in (".parquet", ".pq")


@contextmanager
def translate_errors(path: Path) -> Iterator[None]:
    """Replace a library's exception, whose message and attributes may hold a cell, with one that holds none."""
    try:
        yield
    except (pa.ArrowException, OSError, ValueError, LookupError, EOFError, OverflowError) as error:
        cause = f"it is truncated, damaged or not a {get_format_suffix(path)} file ({type(error).__name__})"
        if isinstance(error, OSError) and error.errno:
            cause = os.strerror(error.errno)
        elif "invalid UTF8" in str(error) or (isinstance(error, UnicodeError) and not is_parquet_file(path)):
            cause = "it is not UTF-8 text; save it as UTF-8, or set encoding in the log config"
        elif "Invalid UTF8 payload" in str(error):
            cause = "a column that is read as text has bytes that are not UTF-8; store it as a string or a UUID"
        elif isinstance(error, OverflowError):
            cause = "a nested column has a date outside the years 1 to 9999, such as 'infinity'; store it as null"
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
