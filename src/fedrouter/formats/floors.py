"""Version floors: files that hold the signed proof of the highest table that a node or a store may have served."""

import logging
import os
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import SignatureError
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import compute_digest

_logger = logging.getLogger(__name__)


class _FloorFile(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    table: TableProof


class VersionFloor:
    def __init__(self, path: Path, public_key: str) -> None:
        self.path = path
        self._public_key = public_key

    def read_proof(self) -> TableProof | None:
        """Return None if the floor is missing or damaged. Neither says that nothing was served."""
        try:
            proof = msgspec.json.decode(self.path.read_bytes(), type=_FloorFile).table
            proof.verify(self._public_key)
        except FileNotFoundError:
            return None
        except (OSError, ValueError, SignatureError) as error:
            _logger.error("version floor is damaged", extra={"path": self.path, "error": str(error)})
            return None
        return proof

    def raise_to(self, proof: TableProof) -> None:
        """Make the floor durable at `proof.version` or above. If it is there already, no disk space is needed."""
        stored_proof = self.read_proof()
        if stored_proof is None or stored_proof.version < proof.version:
            self.save_proof(proof)

    def save_proof(self, proof: TableProof) -> None:
        create_private_directory(self.path.parent)
        write_file_atomically(self.path, msgspec.json.encode(_FloorFile(1, proof)))


def open_second_floor(floor_directory: Path, data_directory: Path, public_key: str) -> VersionFloor:
    """Return the floor of `data_directory` that a restore of that directory spares."""
    key = compute_digest(public_key.encode() + os.fsencode(data_directory.resolve()))[:32]
    return VersionFloor(floor_directory / f"floor-{key}.json", public_key)
