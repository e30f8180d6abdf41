"""Recognizes erased queries in files that hold embeddings but no identifiers, such as an audit log."""

from collections.abc import Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.row_identifier import find_text_queries
from fedrouter.client.identity.signature_search import compute_distance
from fedrouter.client.ledger.retirement import find_erased_queries
from fedrouter.client.ledger.state import Ledger
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import njit

# The query index allows 6 bits. Quantizing an embedding to int8 changes up to about 2 on average.
_MAX_DISTANCE = 8


def list_signatures(ledger: Ledger, queries: NDArray[np.intp]) -> list[tuple[Array, Array]]:
    """Return, for each earlier space and the present one, its origin and the signatures that it has of `queries`."""
    spaces, signatures = [], ledger.earlier_signatures.values
    for space in ledger.header.earlier_spaces:
        spaces.append((np.array(space.origin, np.int16), signatures[queries[queries < space.query_count]]))
        signatures = signatures[space.query_count :]
    return [*spaces, (ledger.origin.values, ledger.signatures.values[queries])]


class ErasedQueries:
    """The queries that `ledger` knows under an identifier of `erased_set`."""

    def __init__(self, ledger: Ledger, erased_set: ErasedSet) -> None:
        # A node's files outlive a change of the embedder.
        self._ledger, self._queries = ledger, find_erased_queries(ledger, erased_set)
        self._spaces = list_signatures(ledger, self._queries)
        pairs = zip(ledger.header.list_embedders(), self._spaces, strict=True)
        self.embedder_specs = [spec for spec, (_, signatures) in pairs if spec and len(signatures)]

    def add_embeddings(self, embeddings: NDArray[np.float32]) -> None:
        """Add queries that the ledger has not read."""
        indices = [index for index, (origin, _) in enumerate(self._spaces) if len(origin) == embeddings.shape[1]]
        empty_space = np.zeros(embeddings.shape[1], np.int16), self._spaces[0][1][:0]
        origin, signatures = self._spaces.pop(indices[-1]) if indices else empty_space
        self._spaces.append((origin, np.concatenate([signatures, compute_signatures(embeddings, origin)])))

    def select_texts(self, texts: Sequence[str]) -> set[str]:
        """Return the erased ones of `texts`, by their digests. A text's vector changes with the firm's word list."""
        digests = np.fromiter(map(compute_text_digest, texts), np.uint64, len(texts))
        return set(compress(texts, self._match_digests(digests)))

    def match_records(self, embeddings: NDArray[np.float32], text_digests: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return whether each record of a node is an erased query. A node's vector lacks the firm's word list."""
        return self._match_digests(text_digests) | self.match_embeddings(embeddings)

    def _match_digests(self, digests: NDArray[np.uint64]) -> NDArray[np.bool_]:
        return np.asarray(np.isin(find_text_queries(self._ledger, digests), self._queries) & (digests != 0))

    def match_embeddings(self, embeddings: NDArray[np.float32], max_distance: int = _MAX_DISTANCE) -> NDArray[np.bool_]:
        """Return whether each row is an erased query. A zero vector is none."""
        is_match, rows = np.zeros(len(embeddings), np.bool_), np.flatnonzero(embeddings.any(axis=1))
        for origin, signatures in self._spaces:
            if len(rows) and len(origin) == embeddings.shape[1]:
                is_match[rows] |= _find_matches(signatures, compute_signatures(embeddings[rows], origin), max_distance)
        return is_match


@njit(cache=True, nogil=True)
def _find_matches(known: Array, signatures: Array, max_distance: int) -> Array:
    is_match = np.zeros(len(signatures), np.bool_)
    for row in range(len(signatures)):
        for query in range(len(known)):
            is_match[row] |= compute_distance(known, query, signatures, row) <= max_distance
    return is_match
