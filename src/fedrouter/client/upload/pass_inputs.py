"""Records beside the log what else an upload depended on. See journal/ledger-replay.md.

A backup of the ledger can only catch up if the log has survived, and then this record has too.
"""

import logging
import os
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.client.ledger.state import Ledger, LedgerHeader
from fedrouter.client.log_source import LogSource, is_append_only
from fedrouter.client.settings import ReleaseSettings
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest

DIRECTORY_NAME = ".fedrouter-uploads"
# The coordinator lists 100 receipts. Each upload has two records, and an erasure or an answered hold has one.
_MAX_RECORD_COUNT = 300

logger = logging.getLogger(__name__)


class Limits(msgspec.Struct, frozen=True):
    """The fields of ReleaseSettings that the command line or the federation can change between uploads."""

    min_centroid_size: int
    min_cell_size: int
    max_age_days: float | None
    expired_round_count: int | None
    append_only: bool = True  # Earlier releases held no row for lack of a declaration.


class PassInputs(msgspec.Struct, frozen=True):
    """The times at which the pass started and ended, its status and settings, and where each of the log's files ended.

    A record of version 1 has only `sizes`, and one of version 2 lacks `table_digest` and `latest_receipt`. After a
    rotation of its key, the coordinator signs a receipt anew, and an earlier table's signature is no longer trusted.
    """

    sizes: dict[str, int]
    start_ms: int | None = None
    end_ms: int | None = None
    table_version: int | None = None
    discarded_periods: tuple[tuple[int, int], ...] = ()
    key_ids: list[bytes] | None = None  # Of the feedback keys.
    models: tuple[ModelSpec, ...] = ()
    tasks: tuple[str, ...] = ()
    limits: Limits | None = None
    table_digest: str | None = None
    latest_receipt: Receipt | None = None

    def get_file_size(self, log: Path, path: Path) -> int:
        """Return 0 for a later file."""
        return self.sizes.get(_compute_key(log, path), 0)


class HeldPass(msgspec.Struct, frozen=True):
    """A pass that was committed for its holds and had nothing to release. It has no sequence number and no receipt."""

    inputs: PassInputs
    held_digest: str
    format_version: Literal[1] = 1


def create_pass_inputs(
    log: Path, source: LogSource, start_ms: int, end_ms: int, status: FederationStatus, settings: ReleaseSettings
) -> PassInputs:
    assert hasattr(source, "list_file_sizes") and hasattr(source, "list_key_ids")
    settings = replace(settings, append_only=is_append_only(source, settings))
    return PassInputs(
        sizes={_compute_key(log, path): size for path, size in source.list_file_sizes().items()},
        start_ms=start_ms,
        end_ms=end_ms,
        table_version=status.table_version,
        discarded_periods=status.discarded_periods,
        key_ids=source.list_key_ids(),
        models=(status.open_round or status).models,
        tasks=status.tasks,
        table_digest=status.table_digest,
        limits=Limits(*(getattr(settings, name) for name in Limits.__struct_fields__)),
    )


def save_pass_inputs(log: Path, upload_digest: str, inputs: PassInputs) -> None:
    _save_record(log, f"{upload_digest}.v3.json", inputs)


def save_held_pass(log: Path, header: LedgerHeader, held_pass: HeldPass) -> None:
    """`header` is the ledger's before the pass."""
    _save_record(log, _get_held_pass_name(header), held_pass)


def load_held_pass(directory: Path, header: LedgerHeader) -> HeldPass | None:
    """Return the pass that followed the latest release and the holds of `header`."""
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode((directory / _get_held_pass_name(header)).read_bytes(), type=HeldPass)
    return None


def compute_held_digest(ledger: Ledger, hold_count: int) -> str:
    """Return a keyed digest of the queries of the holds after the first `hold_count`, in any order."""
    evaluations = ledger.evaluations.values
    signature_sums = ledger.signatures.values[evaluations["query"][evaluations["hold_id"] > hold_count]].sum(axis=0)
    holds = [(hold.cause, hold.evaluation_count) for hold in ledger.header.holds[hold_count:]]
    return compute_digest(msgspec.json.encode([ledger.header.text_key, holds, signature_sums.tolist()]))


def _get_held_pass_name(header: LedgerHeader) -> str:
    key = header.text_key, [release.ledger_digest for release in header.releases[-1:]], len(header.holds)
    return f"{compute_digest(msgspec.json.encode(key))}.held"


def _save_record(log: Path, name: str, record: PassInputs | HeldPass) -> None:
    """The upload does not depend on this, so a read-only log is no error."""
    try:
        directory = create_private_directory(get_record_directory(log))
        write_file_atomically(directory / name, msgspec.json.encode(record))
        for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-_MAX_RECORD_COUNT]:
            path.unlink()
    except OSError as error:
        logger.info("file_sizes_not_recorded", extra={"reason": str(error)})


def load_pass_inputs(log: Path, upload_digest: str) -> PassInputs | None:
    directory = get_record_directory(log)
    for version in (3, 2):
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode((directory / f"{upload_digest}.v{version}.json").read_bytes(), type=PassInputs)
    with suppress(OSError, msgspec.DecodeError):
        content = (directory / f"{upload_digest}.v1.json").read_bytes()
        return PassInputs(msgspec.json.decode(content, type=dict[str, int]))
    return None


def get_record_directory(log: Path) -> Path:
    return (log if log.is_dir() else log.parent) / DIRECTORY_NAME


def _compute_key(log: Path, path: Path) -> str:
    """A file's name can be a client's, which would outlast its erasure."""
    return compute_digest(os.fsencode(os.path.relpath(path, log)))[:16]
