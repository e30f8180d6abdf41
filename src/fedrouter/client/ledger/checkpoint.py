"""This machine's copy of the coordinator's record of a ledger.

The coordinator's record exposes an old ledger, unless both were restored. The copy is in memory-backed storage, so
no restore of a disk can bring back an earlier one. See journal/privacy-defaults.md.
"""

from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.client.ledger.state import LedgerHeader
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.files import create_volatile_directory, write_file_atomically
from fedrouter.formats.signatures import compute_digest

# A copy in the state directory of a shared store. It only chooses between two ledgers, and never proves one current.
CHECKPOINT_FILE_NAME = "checkpoint.json"


class Checkpoint(msgspec.Struct, frozen=True):
    """The last release that a coordinator is known to have recorded. `sequence` is 0 before the first."""

    sequence: int
    ledger_digest: str
    format_version: Literal[1] = 1

    def is_in_ledger(self, header: LedgerHeader) -> bool:
        """A ledger may be ahead: a run was killed before it set the number, or the coordinator was restored.

        A ledger that has dropped the release was itself compared with the coordinator at many later uploads.
        """
        return (
            self.sequence == 0
            or header.is_dropped(self.sequence)
            or any(
                (release.sequence, release.ledger_digest) == (self.sequence, self.ledger_digest)
                or (release.kind == "reset" and release.sequence > self.sequence)
                for release in header.releases
            )
        )

    def save(self, path: Path) -> None:
        write_file_atomically(path, msgspec.json.encode(self))


def get_checkpoint_path(credentials: Credentials) -> Path:
    firm_key = compute_digest(f"{credentials.public_key}{credentials.name}".encode())[:32]
    return create_volatile_directory() / f"ledger-{firm_key}.json"


def load_checkpoint(path: Path) -> Checkpoint | None:
    """Return None if the file is missing, as after a reboot, or damaged."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=Checkpoint)
    except (FileNotFoundError, msgspec.DecodeError):
        return None
