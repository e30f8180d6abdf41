"""Encrypted records of a ledger's releases, kept beside the log. See journal/ledger-replay.md.

Each names the release before it, so the coordinator's latest `ledger_digest` leads to all that a backup lacks. They
hold erasures, which confirm a guess of a name, so their key is derived from secrets that only a copy of the ledger has.
"""

import hashlib
import logging
import os
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedrouter.client.erasure.log_location import load_log_locations
from fedrouter.client.ledger.state import HoldResolution, LedgerHeader, Release
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.upload.pass_inputs import get_record_directory
from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.formats.files import sync_directory, write_file_atomically
from fedrouter.formats.signatures import compute_digest

_NONCE_SIZE = 12

logger = logging.getLogger(__name__)


class ReleaseInputs(msgspec.Struct, frozen=True):
    """`erasures` has the applied entry first, and then those derived from it. `resolutions` is by `hold_id`."""

    release: Release
    previous_digest: str
    erasures: list[ErasureEntry]
    resolutions: dict[int, HoldResolution]
    format_version: Literal[1] = 1


def find_record_directory(store: LedgerStore, *, is_pass: bool = False) -> Path | None:
    """Return None if the ledger has no known log, or a shared store, which needs no backup.

    The log is that of the latest committed pass. With `is_pass`, or if that log is gone, it is that of the latest run.
    """
    with suppress(OSError, msgspec.DecodeError):
        if not store.is_shared and (locations := load_log_locations(store)):
            is_pending = is_pass or not all(map(os.path.exists, locations[0].paths))
            if len(paths := locations[-1 if is_pending else 0].paths) == 1:
                return get_record_directory(Path(paths[0]))
    return None


def is_log_read_only(store: LedgerStore) -> bool:
    """Return whether a backup needs records that cannot be written."""
    directory = find_record_directory(store, is_pass=True)
    return directory is not None and not os.access(directory if directory.exists() else directory.parent, os.W_OK)


def save_release_inputs(store: LedgerStore, header: LedgerHeader, *erasures: ErasureEntry) -> None:
    """Record the latest release of the committed `header`. Only a backup depends on this, so a failure is no error."""
    has_coordinator = any(release.kind in ("upload", "reset") for release in header.releases[:-1])
    if not (has_coordinator and (directory := find_record_directory(store))):
        return
    (previous, release), ledger_path = header.releases[-2:], store.ledger_path
    holds = header.holds if release.kind == "resolution" else []
    resolutions = {hold.hold_id: hold.resolution for hold in holds if hold.resolution}
    content = msgspec.json.encode(ReleaseInputs(release, previous.ledger_digest, list(erasures), resolutions))
    try:
        if not directory.is_dir():
            # After an erasure by root, the service must still be able to write there.
            directory.mkdir(0o700)
            os.chown(directory, ledger_path.stat().st_uid, -1)
            sync_directory(directory.parent)
        content = (nonce := os.urandom(_NONCE_SIZE)) + _create_cipher(header).encrypt(nonce, content, None)
        write_file_atomically(_get_path(directory, release.ledger_digest), content, template=ledger_path)
    except OSError as error:
        logger.info("release_not_recorded", extra={"reason": str(error)})


def load_later_releases(directory: Path, header: LedgerHeader, ledger_digest: str) -> list[ReleaseInputs]:
    """Return, in order, the releases after those of `header` up to `ledger_digest`, or none if a record is missing."""
    records, cipher = list[ReleaseInputs](), _create_cipher(header)
    while ledger_digest != header.releases[-1].ledger_digest:
        record = _load_record(_get_path(directory, ledger_digest), cipher)
        if record is None or record.release.ledger_digest != ledger_digest:
            return []
        records.append(record)
        ledger_digest = record.previous_digest
    return records[::-1]


def _load_missing_releases(directory: Path, header: LedgerHeader) -> list[ReleaseInputs]:
    """Return the records whose release `header` lacks, by sequence number. The coordinator may know none of them."""
    paths, cipher = set[Path](), _create_cipher(header)
    with suppress(OSError):
        paths.update(directory.glob("*.release"))
    paths.difference_update(_get_path(directory, release.ledger_digest) for release in header.releases)
    records = filter(None, (_load_record(path, cipher) for path in sorted(paths)))
    return sorted(records, key=lambda record: record.release.sequence)


def find_next_change(header: LedgerHeader, records: list[ReleaseInputs]) -> ReleaseInputs | None:
    """Return the erasure or answer that follows the latest release of `header`, if no other record does."""
    successors = [record for record in records if record.previous_digest == header.releases[-1].ledger_digest]
    return successors[0] if len(successors) == 1 and successors[0].release.kind != "upload" else None


def restore_recorded_erasures(store: LedgerStore, header: LedgerHeader, directory: Path | None) -> list[ReleaseInputs]:
    """Append the erasures in `directory` that `header` lacks to the erasure log. Return all records that it lacks."""
    records = _load_missing_releases(directory, header) if directory and header.releases else []
    if entries := [entry for record in records for entry in record.erasures if entry != ErasureEntry()]:
        store.erasure_log.append_entries(entries)
    return records


def _load_record(path: Path, cipher: AESGCM) -> ReleaseInputs | None:
    """Return None if the file is missing, damaged or another ledger's."""
    try:
        content = path.read_bytes()
        content = cipher.decrypt(content[:_NONCE_SIZE], content[_NONCE_SIZE:], None)
        return msgspec.json.decode(content, type=ReleaseInputs)
    except (OSError, InvalidTag, ValueError):
        return None


def _create_cipher(header: LedgerHeader) -> AESGCM:
    """The first release is never dropped, and `text_key` never leaves the firm."""
    secret = msgspec.json.encode(["release inputs", header.text_key, header.releases[0].ledger_digest])
    return AESGCM(hashlib.sha256(secret).digest())


def _get_path(directory: Path, ledger_digest: str) -> Path:
    return directory / f"{compute_digest(ledger_digest.encode())}.release"
