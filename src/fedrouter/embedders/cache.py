"""Embeddings of query texts on disk, so that each text is embedded once and keeps the same vector in every round."""

import itertools
import os
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from hashlib import blake2b
from pathlib import Path
from types import TracebackType
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.base import Embedder, EmbedderError
from fedrouter.embedders.word_filter import split_words
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.files import create_private_directory, inherit_owner
from fedrouter.numerics.hashing import HASH_FACTOR

FILE_NAME = "embeddings.sqlite3"
FORMAT_VERSION = 3
# An interrupted run loses at most this many embeddings.
_COMMIT_TEXT_COUNT = 2048
_LOOKUP_KEY_COUNT = 500
# A query ID is recorded as its digest xor this, so that it differs from an untyped digest of a label.
QUERY_ID_MASK = HASH_FACTOR
# `secure_delete` overwrites deleted content, which SQLite would otherwise leave in free pages.
# `kept_words` has a bit for each distinct word of the text, which is set if the vector holds that word.
_SETUP_SCRIPT = """
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS embeddings (key BLOB PRIMARY KEY, vector BLOB NOT NULL, space TEXT, kept_words BLOB);
    CREATE TABLE IF NOT EXISTS identifiers (hash BLOB, key BLOB, PRIMARY KEY (hash, key)) WITHOUT ROWID;
"""
_UPGRADE_SCRIPTS = {
    1: """
        CREATE TABLE IF NOT EXISTS embeddings (key BLOB PRIMARY KEY, vector BLOB NOT NULL);
        ALTER TABLE embeddings ADD COLUMN space TEXT;
        ALTER TABLE embeddings ADD COLUMN kept_words BLOB;
    """,
    2: """
        CREATE TABLE IF NOT EXISTS embeddings (key BLOB PRIMARY KEY, vector BLOB NOT NULL, space TEXT, parties BLOB);
        PRAGMA secure_delete = ON;
        UPDATE embeddings SET parties = NULL WHERE parties IS NOT NULL;
        ALTER TABLE embeddings RENAME COLUMN parties TO kept_words;
    """,
}


def get_default_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fedrouter"


def list_cache_identifiers(erased_set: ErasedSet) -> Iterator[int]:
    """Yield each value under which the cache can have recorded an erased identifier."""
    yield from erased_set.all_digests
    yield from (digest ^ QUERY_ID_MASK for digest in erased_set.query_id_digests)


def read_cached_embeddings(
    directory: Path, hashes: Iterable[int], dimension: int
) -> Iterator[tuple[int, NDArray[np.float32]]]:
    """Yield each identifier in `hashes` with the vectors [n, dimension] that the cache has recorded for it."""
    if (directory / FILE_NAME).exists():
        with _open_database(directory / FILE_NAME) as connection:
            query = "SELECT vector FROM identifiers JOIN embeddings USING (key) WHERE hash = ? AND length(vector) = ?"
            for value in hashes:
                cursor = connection.execute(query, (value.to_bytes(8), 4 * dimension))
                while rows := cursor.fetchmany(_COMMIT_TEXT_COUNT):
                    yield value, np.frombuffer(b"".join(vector for (vector,) in rows), "<f4").reshape(-1, dimension)


def read_cached_texts(directory: Path, space: EmbeddingSpace, texts: Sequence[str]) -> NDArray[np.float32]:
    """Return [len(texts), dimension] without an embedder. The row of a text that is not in the cache is zero."""
    vectors = np.zeros((len(texts), space.dimension), np.float32)
    if (directory / FILE_NAME).exists():
        with _open_database(directory / FILE_NAME) as connection:
            for row, text in enumerate(texts):
                for (vector,) in connection.execute(
                    "SELECT vector FROM embeddings WHERE key = ?", (_compute_key(space, text),)
                ):
                    vectors[row] = np.frombuffer(vector, "<f4")
    return vectors


def _compute_key(space: EmbeddingSpace, text: str) -> bytes:
    return blake2b(f"{space.name}\n{text}".encode(errors="replace"), digest_size=16).digest()


def hash_cached_text(space: EmbeddingSpace, text: str) -> int:
    """Return the value that `list_cached_text_hashes` gives for `text`."""
    return _shorten_key(_compute_key(space, text))


def list_cached_text_hashes(directory: Path, hashes: Iterable[int]) -> set[int]:
    """Return a 64-bit hash of each text that the cache has recorded with an identifier in `hashes`."""
    if not (directory / FILE_NAME).exists():
        return set()
    with _open_database(directory / FILE_NAME) as connection:
        return set(map(_shorten_key, _find_keys(connection, hashes)))


def _shorten_key(key: bytes) -> int:
    return int.from_bytes(key[:8])


def _find_keys(connection: sqlite3.Connection, hashes: Iterable[int]) -> set[bytes]:
    query = "SELECT key FROM identifiers WHERE hash = ?"
    return {key for value in hashes for (key,) in connection.execute(query, (value.to_bytes(8),))}


def erase_cached_embeddings(directory: Path, hashes: Iterable[int]) -> None:
    """Delete from the cache in `directory`, if there is one, the vectors recorded with an identifier in `hashes`."""
    if (directory / FILE_NAME).exists():
        with _open_database(directory / FILE_NAME) as connection:
            _delete_keys(connection, _find_keys(connection, hashes))


def delete_cached_space(directory: Path, space: EmbeddingSpace) -> None:
    """Delete the vectors of `space`, and those that format version 1 stored without their space."""
    if (directory / FILE_NAME).exists():
        with _open_database(directory / FILE_NAME) as connection, connection:
            connection.execute("DELETE FROM embeddings WHERE space = ? OR space IS NULL", (space.name,))


def _delete_keys(connection: sqlite3.Connection, keys: set[bytes]) -> None:
    with connection:
        connection.executemany("DELETE FROM embeddings WHERE key = ?", ((key,) for key in keys))
        # A key is a hash of the text, so a remaining one would confirm a guess of the erased text.
        connection.create_function("is_erased", 1, keys.__contains__)
        connection.execute("DELETE FROM identifiers WHERE is_erased(key)")


@contextmanager
def _open_database(path: Path) -> Iterator[sqlite3.Connection]:
    """Yield a connection, and raise any SQLite error during its use as EmbedderError."""
    try:
        with closing(sqlite3.connect(path, timeout=60)) as connection:
            (format_version,) = connection.execute("PRAGMA user_version").fetchone()
            if script := _UPGRADE_SCRIPTS.get(format_version):
                connection.executescript(f"BEGIN; {script} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;")
            elif format_version == 0:
                connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            elif format_version != FORMAT_VERSION:
                raise EmbedderError(f"{path} has format_version={format_version}; this release reads {FORMAT_VERSION}")
            connection.executescript(_SETUP_SCRIPT)
            yield connection
    except sqlite3.Error as error:
        raise EmbedderError(f"cannot use the embedding cache {path}: {error}") from error


class EmbeddingCache:
    """A context manager that maps a hash of (embedding space, text) to a vector. It stores no text."""

    def __init__(self, embedder: Embedder, directory: Path | None = None) -> None:
        self._embedder = embedder
        path = create_private_directory(directory or get_default_cache_directory()) / FILE_NAME
        path.touch(0o600)
        inherit_owner(path)
        self._stack = ExitStack()
        self._connection = self._stack.enter_context(_open_database(path))

    def embed_texts(self, texts: Sequence[str], inputs: Sequence[str] = ()) -> NDArray[np.float32]:
        """Return [len(texts), dimension]. A text that is not stored yet is embedded, or else its entry of `inputs`."""
        keys = list(map(self._compute_key, texts))
        vectors = self._read_vectors(list(set(keys)))
        entries = zip(keys, texts, inputs or texts, strict=True)
        missing_entries = list({entry[0]: entry for entry in entries if entry[0] not in vectors}.values())
        for start in range(0, len(missing_entries), _COMMIT_TEXT_COUNT):
            new_keys, new_texts, new_inputs = zip(*missing_entries[start : start + _COMMIT_TEXT_COUNT], strict=True)
            new_vectors = map(bytes, self._embedder.embed_texts(new_inputs).astype("<f4"))
            names = itertools.repeat(self._embedder.embedding_space.name)
            rows = zip(new_keys, new_vectors, names, map(self._pack_kept_words, new_texts, new_inputs), strict=False)
            with self._connection:
                self._connection.executemany("INSERT OR IGNORE INTO embeddings VALUES (?, ?, ?, ?)", rows)
            # A concurrent process may have stored a slightly different vector first.
            vectors |= self._read_vectors(new_keys)
        content = b"".join(map(vectors.__getitem__, keys))
        return np.frombuffer(content, "<f4").reshape(len(keys), self._embedder.embedding_space.dimension)

    def delete_outdated_vectors(self, entries: Iterable[tuple[str, str]]) -> None:
        """For each (text, input), delete a vector that holds a word which today's input lacks.

        A word that the input has gained costs no new call.
        """
        keys = []
        for text, text_input in set(entries) if self._embedder.word_filter else ():
            query, key = "SELECT kept_words FROM embeddings WHERE key = ?", self._compute_key(text)
            for (kept_words,) in self._connection.execute(query, (key,)).fetchall():
                if kept_words is None:  # Format version 2 recorded no list, and filtered capitals as lower case.
                    kept_words = self._pack_kept_words(text, text if text.isupper() else self._filter_text(text))
                if int.from_bytes(kept_words) & ~int.from_bytes(self._pack_kept_words(text, text_input)):
                    keys.append((key,))
        with self._connection:
            self._connection.executemany("DELETE FROM embeddings WHERE key = ?", keys)

    def has_text(self, text: str) -> bool:
        return bool(self._read_vectors([self._compute_key(text)]))

    def delete_texts(self, texts: Iterable[str], spaces: Sequence[EmbeddingSpace]) -> None:
        _delete_keys(self._connection, {_compute_key(space, text) for text in texts for space in spaces})

    def record_identifiers(self, entries: Iterable[tuple[int, str]]) -> None:
        """Record (identifier hash, text) pairs, by which `erase_cached_embeddings` finds vectors."""
        rows = sorted((value.to_bytes(8), self._compute_key(text)) for value, text in entries)
        with self._connection:
            self._connection.executemany("INSERT OR IGNORE INTO identifiers VALUES (?, ?)", rows)

    def record_earlier_identifiers(self, entries: Sequence[tuple[int, str]], spaces: Sequence[EmbeddingSpace]) -> None:
        """Do what `record_identifiers` does for the vectors that are stored in the other `spaces`."""
        spaces = [space for space in spaces if space.name != self._embedder.embedding_space.name]
        rows = sorted((value.to_bytes(8), _compute_key(space, text)) for space in spaces for value, text in entries)
        with self._connection:
            statement = "INSERT OR IGNORE INTO identifiers SELECT ?, key FROM embeddings WHERE key = ?"
            self._connection.executemany(statement, rows)

    def _pack_kept_words(self, text: str, text_input: str) -> bytes:
        """Return the value of the column `kept_words` for the vector of `text_input`."""
        if (word_filter := self._embedder.word_filter) is None:
            return b""
        words = dict.fromkeys(split_words(word_filter.prepare_text(self._embedder.sample_texts([text])[0])))
        kept_words = set(split_words(text_input))
        return np.packbits([word in kept_words for word in words]).tobytes() if words else b""

    def _filter_text(self, text: str) -> str:
        assert self._embedder.word_filter is not None
        return self._embedder.word_filter.filter_text(self._embedder.sample_texts([text])[0])

    def _compute_key(self, text: str) -> bytes:
        return _compute_key(self._embedder.embedding_space, text)

    def _read_vectors(self, keys: Sequence[bytes]) -> dict[bytes, bytes]:
        vectors: dict[bytes, bytes] = {}
        for start in range(0, len(keys), _LOOKUP_KEY_COUNT):
            chunk = keys[start : start + _LOOKUP_KEY_COUNT]
            query = f"SELECT key, vector FROM embeddings WHERE key IN ({','.join('?' * len(chunk))})"
            vectors.update(self._connection.execute(query, chunk))
        return vectors

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        self._stack.__exit__(error_type, error, traceback)
