"""Embeddings of query texts on disk, so that each text is embedded once and keeps the same vector in every round."""

import os
import sqlite3
from collections.abc import Sequence
from hashlib import blake2b
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.base import Embedder, EmbedderError
from fedrouter.formats.files import create_private_directory

FILE_NAME = "embeddings.sqlite3"
FORMAT_VERSION = 1
# An interrupted run loses at most this many embeddings.
_COMMIT_TEXT_COUNT = 2048
_LOOKUP_KEY_COUNT = 500


def get_default_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fedrouter"


class EmbeddingCache:
    """Maps a hash of (embedding space, text) to a vector. It stores no text."""

    def __init__(self, embedder: Embedder, directory: Path | None = None) -> None:
        self._embedder = embedder
        self._path = create_private_directory(directory or get_default_cache_directory()) / FILE_NAME
        self._path.touch(0o600)
        self._connection = sqlite3.connect(self._path, timeout=60)

    def embed_texts(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return [len(texts), dimension], embedding only the texts that are not stored yet."""
        keys = list(map(self._compute_key, texts))
        try:
            vectors = self._read_vectors(list(set(keys)))
            missing_entries = list(
                {key: text for key, text in zip(keys, texts, strict=True) if key not in vectors}.items()
            )
            for start in range(0, len(missing_entries), _COMMIT_TEXT_COUNT):
                new_keys, new_texts = zip(*missing_entries[start : start + _COMMIT_TEXT_COUNT], strict=True)
                rows = zip(new_keys, map(bytes, self._embedder.embed_texts(new_texts).astype("<f4")), strict=True)
                with self._connection:
                    self._connection.executemany("INSERT OR IGNORE INTO embeddings VALUES (?, ?)", rows)
                # A concurrent process may have stored a slightly different vector first.
                vectors |= self._read_vectors(new_keys)
        except sqlite3.Error as error:
            raise EmbedderError(f"cannot use the embedding cache {self._path}: {error}") from error
        content = b"".join(map(vectors.__getitem__, keys))
        return np.frombuffer(content, "<f4").reshape(len(keys), self._embedder.embedding_space.dimension)

    def _compute_key(self, text: str) -> bytes:
        return blake2b(
            f"{self._embedder.embedding_space.name}\n{text}".encode(errors="replace"), digest_size=16
        ).digest()

    def _read_vectors(self, keys: Sequence[bytes]) -> dict[bytes, bytes]:
        (format_version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if format_version == 0:
            self._connection.executescript(
                "CREATE TABLE IF NOT EXISTS embeddings (key BLOB PRIMARY KEY, vector BLOB NOT NULL);"
                f"PRAGMA user_version = {FORMAT_VERSION};"
            )
        elif format_version != FORMAT_VERSION:
            raise EmbedderError(
                f"{self._path} has format_version={format_version}; this release reads {FORMAT_VERSION}"
            )
        vectors: dict[bytes, bytes] = {}
        for start in range(0, len(keys), _LOOKUP_KEY_COUNT):
            chunk = keys[start : start + _LOOKUP_KEY_COUNT]
            query = f"SELECT key, vector FROM embeddings WHERE key IN ({','.join('?' * len(chunk))})"
            vectors.update(self._connection.execute(query, chunk))
        return vectors

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()
