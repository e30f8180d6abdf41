"""Encrypts what would confirm a guess of the names in a feedback row's text: its digest and its name hashes.

The row's `encrypted_digests` is base64 of the key's ID, a random nonce, and AES-GCM of both. The key is never in the
directory or the table that holds the rows. See journal/feedback-keys.md.
"""

import os
from collections.abc import Iterable
from pathlib import Path

import pybase64
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedrouter.embedders.excerpts import NAMES_SIZE, split_name_hashes
from fedrouter.formats.key_files import KEY_ID_SIZE, compute_key_id

_NONCE_SIZE, _DIGEST_SIZE = 12, 8
_CIPHERTEXT_OFFSET = KEY_ID_SIZE + _NONCE_SIZE


def get_key_directory(directory: Path) -> Path:
    """`directory` is a data directory or a state directory."""
    return directory / "feedback-keys"


class DigestEncryptor:
    def __init__(self, key: bytes) -> None:
        self._key_id, self._cipher = compute_key_id(key), AESGCM(key)

    def encrypt_digests(self, text_digest: int, excerpt: str) -> tuple[str, str]:
        """Return `encrypted_digests`, whose length is constant, and `excerpt` without its name hashes."""
        (words, name_hashes), nonce = split_name_hashes(excerpt), os.urandom(_NONCE_SIZE)
        content = text_digest.to_bytes(_DIGEST_SIZE) + name_hashes.encode().ljust(NAMES_SIZE, b"\0")
        return pybase64.b64encode_as_string(self._key_id + nonce + self._cipher.encrypt(nonce, content, None)), words


class DigestDecryptor:
    def __init__(self, keys: Iterable[bytes]) -> None:
        self._ciphers = {compute_key_id(key): AESGCM(key) for key in keys}

    def decrypt_digests(self, encrypted_digests: str) -> tuple[int, str]:
        """Return the text's digest and the end of its excerpt. The digest is 0 for a damaged value or a missing key."""
        try:
            value = pybase64.b64decode(encrypted_digests)
            cipher, nonce = self._ciphers[value[:KEY_ID_SIZE]], value[KEY_ID_SIZE:_CIPHERTEXT_OFFSET]
            content = cipher.decrypt(nonce, value[_CIPHERTEXT_OFFSET:], None)
        except (InvalidTag, KeyError, ValueError):
            return 0, ""
        return int.from_bytes(content[:_DIGEST_SIZE]), content[_DIGEST_SIZE:].rstrip(b"\0").decode()
