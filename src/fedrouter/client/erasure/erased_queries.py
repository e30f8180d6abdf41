"""Recognizes erased queries in files that hold embeddings but no identifiers, such as an audit log."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.signature_search import compute_distance
from fedrouter.client.ledger.retirement import find_tagged_queries
from fedrouter.client.ledger.state import Ledger
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import njit

# The query index allows 6 bits. Quantizing an embedding to int8 changes up to about 2 on average.
_MAX_DISTANCE = 8


class ErasedQueries:
    """The queries that `ledger` knows under one of the identifier `hashes`."""

    def __init__(self, ledger: Ledger, hashes: Iterable[int]) -> None:
        self._origin = ledger.origin.values
        # By dimension, because a node's files outlive a change of the embedder.
        self._signatures = {len(self._origin): ledger.signatures.values[find_tagged_queries(ledger, sorted(hashes))]}

    def add_embeddings(self, embeddings: NDArray[np.float32]) -> None:
        """Add queries that the ledger has not read."""
        signatures, dimension = self._compute_signatures(embeddings), embeddings.shape[1]
        self._signatures[dimension] = np.concatenate([self._signatures.get(dimension, signatures[:0]), signatures])

    def match_embeddings(self, embeddings: NDArray[np.float32]) -> NDArray[np.bool_]:
        """Return whether each row is an erased query. A zero vector is none."""
        is_match = np.asarray(embeddings.any(axis=1) & (embeddings.shape[1] in self._signatures))
        if is_match.any():
            signatures = self._compute_signatures(embeddings[is_match])
            is_match[is_match.copy()] = _find_matches(self._signatures[embeddings.shape[1]], signatures)
        return is_match

    def _compute_signatures(self, embeddings: NDArray[np.float32]) -> Array:
        dimension = embeddings.shape[1]
        return compute_signatures(
            embeddings, self._origin if dimension == len(self._origin) else np.zeros(dimension, np.int16)
        )


@njit(cache=True, nogil=True)
def _find_matches(known: Array, signatures: Array) -> Array:
    is_match = np.zeros(len(signatures), np.bool_)
    for row in range(len(signatures)):
        for query in range(len(known)):
            is_match[row] |= compute_distance(known, query, signatures, row) <= _MAX_DISTANCE
    return is_match
