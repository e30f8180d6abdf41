"""Records beside the log where each of its files ended at an upload. See journal/ledger-replay.md.

A backup of the ledger can only catch up if the log has survived, and then this record has too.
"""

import logging
import os
from collections.abc import Callable
from pathlib import Path

import msgspec

from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.signatures import compute_digest

DIRECTORY_NAME = ".fedrouter-uploads"
# The coordinator lists no more receipts.
_MAX_RECORD_COUNT = 100

logger = logging.getLogger(__name__)


def save_file_sizes(log: Path, upload_digest: str, sizes: dict[Path, int]) -> None:
    """The upload does not depend on this, so a read-only log is no error."""
    content = msgspec.json.encode({_compute_key(log, path): size for path, size in sizes.items()})
    try:
        directory = create_private_directory(_get_directory(log))
        write_file_atomically(directory / f"{upload_digest}.v1.json", content)
        for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-_MAX_RECORD_COUNT]:
            path.unlink()
    except OSError as error:
        logger.info("file_sizes_not_recorded", extra={"reason": str(error)})


def load_file_sizes(log: Path, upload_digest: str) -> Callable[[Path], int] | None:
    """Return a function that gives each file's size at that upload, or 0 for a later file."""
    try:
        content = (_get_directory(log) / f"{upload_digest}.v1.json").read_bytes()
        sizes = msgspec.json.decode(content, type=dict[str, int])
    except (OSError, msgspec.DecodeError):
        return None
    return lambda path: sizes.get(_compute_key(log, path), 0)


def _get_directory(log: Path) -> Path:
    return (log if log.is_dir() else log.parent) / DIRECTORY_NAME


def _compute_key(log: Path, path: Path) -> str:
    """A file's name can be a client's, which would outlast its erasure."""
    return compute_digest(os.fsencode(os.path.relpath(path, log)))[:16]
