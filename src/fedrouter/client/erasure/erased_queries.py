"""Recognizes erased queries in files that hold embeddings but no identifiers, such as an audit log."""

import tempfile
from collections.abc import Callable, Iterable, Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.row_identifier import key_text_digests
from fedrouter.client.identity.signature_search import compute_distance
from fedrouter.client.ledger.retirement import find_erased_queries
from fedrouter.client.ledger.state import SIGNATURE_WORD_COUNT, Ledger
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.formats.caching import cached_property
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import njit

# The query index allows 6 bits. Quantizing an embedding to int8 changes up to about 2 on average.
_MAX_DISTANCE = 8
# Two signatures within that distance are equal in one of this many parts of 3 bytes.
_PART_COUNT = _MAX_DISTANCE + 1
# With its index, a page takes 104 MiB.
_PAGE_ROW_COUNT = 1 << 20


def list_signatures(ledger: Ledger, queries: NDArray[np.intp]) -> list[tuple[Array, Array]]:
    """Return, for each earlier space and the present one, its origin and the signatures that it has of `queries`."""
    spaces, signatures = [], ledger.earlier_signatures.values
    for space in ledger.header.earlier_spaces:
        spaces.append((np.array(space.origin, np.int16), signatures[queries[queries < space.query_count]]))
        signatures = signatures[space.query_count :]
    return [*spaces, (ledger.origin.values, ledger.signatures.values[queries])]


def add_ledger_texts(entry: ErasureEntry, ledger: Ledger) -> ErasureEntry:
    """Return `entry` with the fingerprints of the texts that `ledger` knows under its identifiers."""
    digests = _list_keyed_digests(ledger, find_erased_queries(ledger, ErasedSet([entry])))
    return entry.add_texts(digests, [ledger.header.text_key])


def _list_keyed_digests(ledger: Ledger, queries: Array) -> Array:
    texts = ledger.text_digests.values
    return np.asarray(texts["hash"][np.isin(texts["query"], queries)])


class RecordSignatures:
    """The signatures of the erased queries that nodes hold. Each full page of them is in a temporary file."""

    def __init__(self, ledger: Ledger) -> None:
        origins = [origin for origin, _ in list_signatures(ledger, np.empty(0, np.intp))]
        self._origins = {len(origin): origin.copy() for origin in origins}
        self._contents: dict[int, bytearray] = {}
        self._full_pages: list[tuple[Array, Array]] = []

    def add_embeddings(self, embeddings: NDArray[np.float32]) -> None:
        origin = self._origins.setdefault(dimension := embeddings.shape[1], np.zeros(dimension, np.int16))
        content = self._contents.setdefault(dimension, bytearray())
        content.extend(compute_signatures(embeddings, origin).tobytes())
        if len(content) >= _PAGE_ROW_COUNT * 8 * SIGNATURE_WORD_COUNT:
            self._full_pages.append((origin, _map_copy(_decode_signatures(self._contents.pop(dimension)))))

    def list_spaces(self) -> list[tuple[Array, Array]]:
        """Return the same form as `list_signatures`, with an entry for each page."""
        items = self._contents.items()
        return [*self._full_pages, *((self._origins[key], _decode_signatures(content)) for key, content in items)]


def _decode_signatures(content: bytearray) -> Array:
    return np.frombuffer(content, np.uint64).reshape(-1, SIGNATURE_WORD_COUNT)


def _map_copy(values: Array) -> Array:
    """Return `values` in a private file without a name, which the kernel can drop from memory."""
    with tempfile.TemporaryFile() as file:
        file.write(values.data)
        file.flush()
        return np.asarray(np.memmap(file, values.dtype, "c", shape=values.shape))


class ErasedQueries:
    """The queries that `ledger` knows under an identifier of `erased_set`.

    `embed_texts` yields their vectors without the firm's word list. It is called only for a record without a digest.
    """

    def __init__(
        self, ledger: Ledger, erased_set: ErasedSet, embed_texts: Callable[[], Iterable[Array]] = tuple
    ) -> None:
        self._embed_texts = embed_texts
        # A node's files outlive a change of the embedder.
        queries = find_erased_queries(ledger, erased_set)
        self._ledger, self._spaces = ledger, list_signatures(ledger, queries)
        self._text_keys = frozenset(_list_keyed_digests(ledger, queries).tolist())
        self._indexes: dict[int, tuple[Array, Array]] = {}
        pairs = zip(ledger.header.list_embedders(), self._spaces, strict=True)
        self.embedder_specs = [spec for spec, (_, signatures) in pairs if spec and len(signatures)]

    def add_signatures(self, signatures: RecordSignatures) -> None:
        """Add queries that the ledger may not have read."""
        self._spaces += signatures.list_spaces()

    def select_texts(self, texts: Sequence[str]) -> set[str]:
        """Return the erased ones of `texts`, by their digests. A text's vector changes with the firm's word list."""
        digests = np.fromiter(map(compute_text_digest, texts), np.uint64, len(texts))
        return set(compress(texts, self._match_digests(digests)))

    def match_records(self, embeddings: NDArray[np.float32], text_digests: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return whether each record of a node is an erased query. A node's vector lacks the firm's word list."""
        is_match = self._match_digests(text_digests) | self.match_embeddings(embeddings)
        if len(rows := np.flatnonzero(~is_match & (text_digests == 0) & embeddings.any(axis=1))):
            is_match[rows] = self._unfiltered_queries.match_embeddings(embeddings[rows])
        return is_match

    @cached_property
    def _unfiltered_queries(self) -> "ErasedQueries":
        queries, signatures = ErasedQueries(Ledger(), ErasedSet()), RecordSignatures(self._ledger)
        for embeddings in self._embed_texts():
            signatures.add_embeddings(embeddings)
        queries.add_signatures(signatures)
        return queries

    def _match_digests(self, digests: NDArray[np.uint64]) -> NDArray[np.bool_]:
        return np.fromiter(
            map(self._text_keys.__contains__, key_text_digests(self._ledger, digests).tolist()), np.bool_
        )

    def match_embeddings(self, embeddings: NDArray[np.float32], max_distance: int = _MAX_DISTANCE) -> NDArray[np.bool_]:
        """Return whether each row is an erased query. A zero vector is none. `max_distance` is at most its default."""
        is_match, rows = np.zeros(len(embeddings), np.bool_), np.flatnonzero(embeddings.any(axis=1))
        for space, (origin, known) in enumerate(self._spaces):
            if len(rows) and len(origin) == embeddings.shape[1]:
                if space not in self._indexes:
                    self._indexes[space] = _create_index(known)
                signatures = compute_signatures(embeddings[rows], origin)
                keys = np.stack([_compute_part_keys(signatures, part) for part in range(_PART_COUNT)])
                is_match[rows] |= _find_matches(known, *self._indexes[space], signatures, keys, max_distance)
        return is_match


def _create_index(signatures: Array) -> tuple[Array, Array]:
    """Return, for each part, its sorted keys and their rows."""
    keys, rows = np.empty((2, _PART_COUNT, len(signatures)), np.uint32)
    for part in range(_PART_COUNT):
        rows[part] = np.argsort(part_keys := _compute_part_keys(signatures, part))
        keys[part] = part_keys[rows[part]]
    return (keys, rows) if len(signatures) < _PAGE_ROW_COUNT else (_map_copy(keys), _map_copy(rows))


def _compute_part_keys(signatures: Array, part: int) -> Array:
    return np.asarray(signatures.view(np.uint8)[:, 3 * part : 3 * part + 3] @ np.array([1, 1 << 8, 1 << 16], np.uint32))


@njit(cache=True, nogil=True)
def _find_matches(
    known: Array, known_keys: Array, known_rows: Array, signatures: Array, keys: Array, max_distance: int
) -> Array:
    is_match = np.zeros(len(signatures), np.bool_)
    for row in range(len(signatures)):
        for part in range(len(keys)):
            key = keys[part, row]
            index = np.searchsorted(known_keys[part], key)
            while not is_match[row] and index < len(known) and known_keys[part, index] == key:
                is_match[row] = compute_distance(known, known_rows[part, index], signatures, row) <= max_distance
                index += 1
    return is_match
