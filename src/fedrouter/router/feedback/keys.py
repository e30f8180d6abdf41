"""The keys that encrypt the records in decision IDs."""

import contextlib
import functools
import hashlib
import secrets
from pathlib import Path

from fedrouter.formats.files import create_private_directory, write_file_atomically

_KEY_SIZE = 32


@functools.lru_cache(16)
def derive_key(secret: bytes) -> bytes:
    """Nodes with one `secret` get one key. Scrypt makes it slow to guess a weak secret from a decision ID."""
    return hashlib.scrypt(secret, salt=b"fedrouter decision ID, format 1", n=2**13, r=8, p=1, dklen=_KEY_SIZE)


def derive_stream_key(key: bytes, stream_id: str) -> bytes:
    """Each audit stream has its own key, so a sequence number is a unique nonce."""
    return hashlib.blake2b(stream_id.encode(), key=key, digest_size=_KEY_SIZE).digest()


def prepare_key(data_directory: Path, secret: bytes | None) -> bytes:
    """Store and return the key for new decision IDs. Without `secret`, only `data_directory` has that key."""
    key = derive_key(secret) if secret else min(load_keys(data_directory), default=secrets.token_bytes(_KEY_SIZE))
    _store_key(data_directory, key)
    return key


def _store_key(data_directory: Path, key: bytes) -> None:
    """Keep `key`, so that its IDs stay valid after the secret is replaced. A full disk must not stop routing."""
    path = data_directory / "decision-keys" / f"{hashlib.sha256(key).hexdigest()[:16]}.key"
    with contextlib.suppress(OSError):
        if not path.exists() or path.read_bytes() != key:
            create_private_directory(path.parent)
            write_file_atomically(path, key)


def load_keys(data_directory: Path) -> list[bytes]:
    keys = (path.read_bytes() for path in (data_directory / "decision-keys").glob("*.key"))
    return [key for key in keys if len(key) == _KEY_SIZE]
