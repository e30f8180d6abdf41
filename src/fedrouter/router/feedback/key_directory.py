"""The keys of decision IDs in a data directory: a `.tree` file for each erasable key, and a `.key` file for another."""

import contextlib
from collections.abc import Collection
from pathlib import Path

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats import key_files
from fedrouter.formats.erasure_log import ErasureEntry, ErasureLog, StoreMatches
from fedrouter.formats.files import (
    create_private_directory,
    lock_directory,
    sync_directory,
    write_file_atomically,
)
from fedrouter.formats.key_tree import KeyTree, decode_key_tree, derive_key_tree, encode_key_tree


class KeyDirectory:
    """Implements ErasableStore. The records are the IDs that applications hold, so it finds and counts none."""

    name = "decision_keys"

    def __init__(self, data_directory: Path) -> None:
        self._directory, self._erasure_log = data_directory / "decision-keys", ErasureLog(data_directory)

    def list_key_ids(self) -> set[str]:
        return {path.stem for path in self._directory.glob("*") if path.suffix in (".tree", ".key")}

    def load_keys(self, known_ids: Collection[str] = ()) -> list[KeyTree]:
        paths = (path for path in sorted(self._directory.glob("*.tree")) if path.stem not in known_ids)
        keys = [*filter(None, map(_read_tree, paths)), *map(derive_key_tree, key_files.load_keys(self._directory))]
        return [key for key in keys if key.key_id not in known_ids]

    def find_erasable_key(self) -> KeyTree | None:
        return next(filter(None, map(_read_tree, sorted(self._directory.glob("*.tree")))), None)

    def save_key(self, key: KeyTree) -> None:
        """Keep `key`, so that its IDs stay valid after a restart or a new secret. No erased secret returns."""
        if not key.is_erasable:
            return key_files.save_key(self._directory, key.cipher_key)
        if (path := self._directory / f"{key.key_id}.tree").exists() and _read_tree(path):
            return None
        # An erasure takes this lock after it has appended its entry.
        with lock_directory(create_private_directory(self._directory)):
            with contextlib.suppress(InvalidInputError):  # The erasures of a damaged log are repeated.
                key = key.apply_erasures(self._erasure_log.read_entries())
            return write_file_atomically(path, encode_key_tree(key))

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        return StoreMatches()

    def redact_records(self, entry: ErasureEntry) -> int:
        if self._directory.is_dir():
            with lock_directory(self._directory):
                for path in self._directory.glob("*.tree"):
                    if (key := _read_tree(path)) is None:
                        path.unlink()  # It decrypts no ID, but may hold any secret.
                    elif (new_key := key.apply_erasures([entry])) != key:
                        write_file_atomically(path, encode_key_tree(new_key), template=path)
                for path in self._directory.glob(".*.tree.*.tmp"):
                    path.unlink()
                sync_directory(self._directory)
        return 0


def _read_tree(path: Path) -> KeyTree | None:
    try:
        return decode_key_tree(path.read_bytes())
    except (FileNotFoundError, msgspec.DecodeError):
        return None
