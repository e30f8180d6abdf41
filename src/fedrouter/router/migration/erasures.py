"""The erased hashes and label lists of releases up to 0.3.4. They hold untyped digests."""

import re
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.erasure_log import ErasureEntry, ErasureLog
from fedrouter.formats.files import sync_directory
from fedrouter.formats.identifiers import Identifier

_FileT = TypeVar("_FileT")


class _ErasedIdentifiers(msgspec.Struct):
    format_version: Literal[1]
    hashes: frozenset[int]


class _PendingErasure(msgspec.Struct):
    identifier_hashes: frozenset[int]
    decision_hashes: frozenset[int]


class _PendingErasures(msgspec.Struct):
    format_version: Literal[1]
    erasures: list[_PendingErasure]


def read_earlier_erasures(data_directory: Path) -> list[ErasureEntry]:
    """Return the entries of the files that `move_earlier_erasures` has yet to delete."""
    erased_path, pending_path = _list_paths(data_directory)
    erased, pending = _read_file(erased_path, _ErasedIdentifiers), _read_file(pending_path, _PendingErasures)
    erasures = [
        *([_PendingErasure(erased.hashes, frozenset())] if erased else ()),
        *(pending.erasures if pending else ()),
    ]
    return [
        ErasureEntry(
            identifiers=frozenset(Identifier("untyped", digest) for digest in erasure.identifier_hashes),
            decision_digests=erasure.decision_hashes - {0},
        )
        for erasure in erasures
    ]


def move_earlier_erasures(log: ErasureLog) -> None:
    if entries := read_earlier_erasures(directory := log.path.parent):
        log.append_entries(entries)
        for path in _list_paths(directory):
            path.unlink(missing_ok=True)
        sync_directory(directory)


def read_label_lists(data_directory: Path) -> dict[int, list[int]]:
    """Each line has the hash of a label such as `Acme; Beta` in audit formats 2 to 4, and then those of its entries."""
    paths = (data_directory / "audit").glob("label-lists.1")
    lines = {line for path in paths for line in path.read_bytes().splitlines()}
    lists = ([int(digits, 16) for digits in re.findall(rb"[0-9a-f]{16}", line)] for line in lines)
    # A line that a full disk has cut short can be repeated whole.
    return {hashes[0]: hashes for hashes in sorted(lists, key=len) if hashes}


def _list_paths(data_directory: Path) -> tuple[Path, Path]:
    return data_directory / "erased-identifiers.json", data_directory / "pending-erasures.json"


def _read_file(path: Path, file_type: type[_FileT]) -> _FileT | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=file_type)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        message = f"{path} is damaged: {error}; delete it, and repeat each `client erase`"
        raise InvalidInputError(message, "erasure_log_damaged") from error
