"""Validated evaluation rows, as log readers produce them and the summarizer consumes them."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import EmbeddingSpace

UNKNOWN_TIMESTAMP = -1


@dataclass(frozen=True, repr=False)
class LogBatch:
    """Consecutive usable rows of a log."""

    embeddings: NDArray[np.float32]  # [n, dimension]; C-contiguous, finite and nonzero, of any length.
    model_indices: NDArray[np.int32]  # [n]; into the `models` that the reader was given.
    quality: NDArray[np.float64]  # [n]; 0 to 1.
    cost: NDArray[np.float64]  # [n]; USD.
    query_id_hashes: NDArray[np.uint64] | None = None  # [n]; 0 for a row without a `query_id`.
    timestamps_ms: NDArray[np.int64] | None = None  # [n]; Unix time, or UNKNOWN_TIMESTAMP.


class LogSource(Protocol):
    """A log that can be read more than once."""

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        """Yield the usable rows of `models` in log order. Raise EmbeddingSpaceError for another space."""
        ...

    def estimate_row_count(self) -> int | None:
        """Return the approximate number of rows if it is cheap to know."""
        ...
