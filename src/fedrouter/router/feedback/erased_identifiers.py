"""The hashes of the identifiers erased from a node. Without them, late feedback would store an erased query again."""

from collections.abc import Collection
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import RetryLaterError
from fedrouter.formats.files import lock_directory, write_file_atomically
from fedrouter.router.state.locks import get_file_signature


class _ErasedFile(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    hashes: frozenset[int]


class ErasedIdentifiers:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "erased-identifiers.json"
        self._cache: tuple[str | None, frozenset[int]] = None, frozenset()

    def get_hashes(self) -> frozenset[int]:
        signature, (cached_signature, hashes) = get_file_signature(self._path), self._cache
        if signature not in (None, cached_signature):
            try:
                hashes = msgspec.json.decode(self._path.read_bytes(), type=_ErasedFile).hashes
            except msgspec.DecodeError as error:
                message = f"{self._path} is damaged; delete it and run `client erase` again: {error}"
                raise RetryLaterError(message, "feedback_failed") from error
            self._cache = signature, hashes
        return hashes

    def add_hashes(self, hashes: Collection[int]) -> None:
        # The node may run as another user than the erasure, so the file takes the owner of one of the node's files.
        template = self._path.with_name("state")
        with lock_directory(self._path.parent):
            content = msgspec.json.encode(_ErasedFile(1, self.get_hashes().union(hashes)), order="deterministic")
            write_file_atomically(self._path, content, template=template if template.exists() else None)
