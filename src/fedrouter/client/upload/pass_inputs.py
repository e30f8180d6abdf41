"""Records beside the log what else an upload depended on. See journal/ledger-replay.md.

A backup of the ledger can only catch up if the log has survived, and then this record has too.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from fedrouter.client.ledger.state import Release
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.signatures import compute_digest

DIRECTORY_NAME = ".fedrouter-uploads"
# The coordinator lists no more receipts.
_MAX_RECORD_COUNT = 100

logger = logging.getLogger(__name__)


class PassInputs(msgspec.Struct, frozen=True):
    """The times at which the pass started and ended, the status that it used, and where each of the log's files ended.

    A record of version 1 has only `sizes`.
    """

    sizes: dict[str, int]
    start_ms: int | None = None
    end_ms: int | None = None
    table_version: int | None = None
    discarded_periods: tuple[tuple[int, int], ...] = ()
    key_ids: list[bytes] | None = None  # Of the feedback keys.

    def get_file_size(self, log: Path, path: Path) -> int:
        """Return 0 for a later file."""
        return self.sizes.get(_compute_key(log, path), 0)


def save_pass_inputs(
    log: Path, release: Release, start_ms: int, status: FederationStatus, sizes: dict[Path, int], key_ids: list[bytes]
) -> None:
    """The upload does not depend on this, so a read-only log is no error."""
    keyed_sizes = {_compute_key(log, path): size for path, size in sizes.items()}
    inputs = PassInputs(keyed_sizes, start_ms, release.time_ms, status.table_version, status.discarded_periods, key_ids)
    try:
        directory = create_private_directory(_get_directory(log))
        write_file_atomically(directory / f"{release.upload_digest}.v2.json", msgspec.json.encode(inputs))
        for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-_MAX_RECORD_COUNT]:
            path.unlink()
    except OSError as error:
        logger.info("file_sizes_not_recorded", extra={"reason": str(error)})


def load_pass_inputs(log: Path, upload_digest: str) -> PassInputs | None:
    directory = _get_directory(log)
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode((directory / f"{upload_digest}.v2.json").read_bytes(), type=PassInputs)
    with suppress(OSError, msgspec.DecodeError):
        content = (directory / f"{upload_digest}.v1.json").read_bytes()
        return PassInputs(msgspec.json.decode(content, type=dict[str, int]))
    return None


def _get_directory(log: Path) -> Path:
    return (log if log.is_dir() else log.parent) / DIRECTORY_NAME


def _compute_key(log: Path, path: Path) -> str:
    """A file's name can be a client's, which would outlast its erasure."""
    return compute_digest(os.fsencode(os.path.relpath(path, log)))[:16]
