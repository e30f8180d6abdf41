"""The signed tables in a node's data directory."""

import glob
from collections.abc import Container
from pathlib import Path
from typing import NamedTuple

from fedrouter.errors import InvalidInputError, InvalidTableError
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.table import decode_table
from fedrouter.policy.table.routing_table import RoutingTable, load_table
from fedrouter.router.state.identity import find_floor_path
from fedrouter.router.state.shared_state import UNSAVED_FLOOR, read_stored_word

RETAINED_TABLE_COUNT = 8


class SignedTable(NamedTuple):
    table: RoutingTable
    proof: TableProof


def get_table_path(data_directory: Path, version: int) -> Path:
    return data_directory / "tables" / f"{version}.table"


def save_changed_file(path: Path, content: bytes) -> None:
    """Make `content` durable, unless the file already holds it."""
    if not path.exists() or path.read_bytes() != content:
        create_private_directory(path.parent)
        write_file_atomically(path, content)


class TableStore:
    """One file per version. Every read verifies the signature, because a disk can damage a file at any time."""

    def __init__(self, data_directory: Path, public_key: str, copy_path: Path | None = None) -> None:
        """`copy_path` holds the table in force, which a full data disk may lack."""
        self._copy_path = copy_path
        self._directory = data_directory / "tables"
        self._public_key = public_key

    def get_path(self, version: int) -> Path:
        return get_table_path(self._directory.parent, version)

    def list_versions(self) -> list[int]:
        """Return the stored versions, the highest first."""
        stems = (name.removesuffix(".table") for name in glob.glob("*.table", root_dir=self._directory))
        return sorted(map(int, filter(str.isdecimal, stems)), reverse=True)

    def load_table(self, version: int) -> SignedTable:
        """Return the verified table, or raise InvalidInputError."""
        try:
            path = self.get_path(version)
            content = (self._copy_path if self._copy_path and not path.exists() else path).read_bytes()
        except OSError as error:
            raise InvalidTableError(f"cannot read table version={version}: {error}") from error
        signed_table = self.verify_table(content)
        if signed_table.proof.version != version:
            raise InvalidTableError(f"the file of table version={version} holds version={signed_table.proof.version}")
        return signed_table

    def verify_table(self, content: bytes) -> SignedTable:
        data, proof = decode_table(content, self._public_key)
        return SignedTable(RoutingTable(data, content), proof)

    def save_table(self, version: int, content: bytes) -> None:
        save_changed_file(self.get_path(version), content)

    def delete_old_tables(self, audited_versions: Container[int]) -> None:
        """Keep the newest tables and those that a replay of the audit log needs."""
        for version in self.list_versions()[RETAINED_TABLE_COUNT:]:
            if version not in audited_versions:
                self.get_path(version).unlink(missing_ok=True)
        for path in self._directory.glob(".*.tmp"):  # Left by a crash during `save_table`.
            path.unlink(missing_ok=True)


def read_model_pool(data_directory: Path) -> list[str]:
    """Return the models of the newest stored table, without verifying it."""
    store = TableStore(data_directory, public_key="")
    if not (versions := store.list_versions()):
        raise InvalidInputError(f"data_directory={str(data_directory)!r} holds no table, expected a routing node's")
    path, floor_path = store.get_path(versions[0]), find_floor_path(data_directory)
    if floor_path and (read_stored_word(data_directory, UNSAVED_FLOOR) or 0) > versions[0]:
        path = floor_path.with_suffix(".table")
    return list(load_table(path).models)
