"""Directories of symmetric keys. Each file holds one key, and is named after that key's ID."""

import hashlib
from contextlib import suppress
from pathlib import Path

from fedrouter.formats.files import create_private_directory, write_file_atomically

KEY_SIZE, KEY_ID_SIZE = 32, 8


def compute_key_id(key: bytes) -> bytes:
    return hashlib.sha256(key).digest()[:KEY_ID_SIZE]


def save_key(directory: Path, key: bytes) -> None:
    """Make `key` durable, unless `directory` already holds it."""
    path = directory / f"{compute_key_id(key).hex()}.key"
    if not path.exists() or path.read_bytes() != key:
        create_private_directory(directory)
        write_file_atomically(path, key)


def load_keys(directory: Path) -> list[bytes]:
    """Return the whole keys that this user may read."""
    keys = []
    with suppress(PermissionError):
        for path in directory.glob("*.key"):
            keys.append(path.read_bytes())
    return [key for key in keys if len(key) == KEY_SIZE]
