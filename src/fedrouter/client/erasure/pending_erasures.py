"""Keeps the decision IDs of an erasure from a node, until the erasure is repeated with a ledger.

The erasure removes the labels from the node's records, which may be all that links the firm's rows to them.
"""

from collections.abc import Set
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import lock_directory, sync_directory, write_file_atomically

_FILE_NAME = "pending-erasures.json"


class _Erasure(msgspec.Struct, frozen=True):
    identifier_hashes: frozenset[int]
    decision_hashes: frozenset[int]


class _PendingErasures(msgspec.Struct):
    erasures: set[_Erasure]
    format_version: Literal[1] = 1


def add_pending_decisions(data_directory: Path, identifier_hashes: Set[int], decision_hashes: Set[int]) -> None:
    if decision_hashes:
        with lock_directory(data_directory):
            erasure = _Erasure(frozenset(identifier_hashes), frozenset(decision_hashes))
            _write_erasures(data_directory, _read_erasures(data_directory) | {erasure})


def find_pending_decisions(data_directory: Path, identifier_hashes: Set[int]) -> set[int]:
    """Return the decision ID hashes of the erasures that had one of `identifier_hashes`."""
    return {value for erasure in _find_erasures(data_directory, identifier_hashes) for value in erasure.decision_hashes}


def delete_pending_decisions(data_directory: Path, identifier_hashes: Set[int]) -> None:
    """Call once a ledger has saved the result of `find_pending_decisions`."""
    with lock_directory(data_directory):
        if erasures := _find_erasures(data_directory, identifier_hashes):
            _write_erasures(data_directory, _read_erasures(data_directory) - erasures)


def _find_erasures(data_directory: Path, identifier_hashes: Set[int]) -> set[_Erasure]:
    return {erasure for erasure in _read_erasures(data_directory) if erasure.identifier_hashes & identifier_hashes}


def _read_erasures(data_directory: Path) -> set[_Erasure]:
    path = data_directory / _FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=_PendingErasures).erasures if path.exists() else set()
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"cannot read {path}: {error}; delete it, and erase its rows by --query-id") from error


def _write_erasures(data_directory: Path, erasures: set[_Erasure]) -> None:
    path, template = data_directory / _FILE_NAME, data_directory / "state"
    if erasures:
        content = msgspec.json.encode(_PendingErasures(erasures))
        write_file_atomically(path, content, template=template if template.exists() else None)
    else:
        path.unlink()
        sync_directory(data_directory)
