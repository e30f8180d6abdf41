"""Finds the regions of the previous table that hold evidence which a firm has erased since.

See journal/bug-erased-evidence-in-tables.md.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableArrays
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.succession.residuals import find_regions

# A client lists fewer periods. The limit bounds the memory for any valid upload.
_MAX_PERIOD_COUNT = 32

# Per firm: its latest summary that the previous table covers, and its summary of this round, or None if revoked.
SummaryPairs = Iterable[tuple[Summary, Summary | None]]


def find_erased_regions(previous: TableArrays, summary_pairs: SummaryPairs) -> NDArray[np.bool_]:
    """Return the regions [K] in which a firm has fewer samples after an erasure than before it."""
    is_erased = np.zeros(len(previous.region_ages), bool)
    for earlier, current in summary_pairs:
        if current is None:
            is_erased[find_regions(previous, earlier.centroids)] = True
            continue
        # An erasure uses a sequence number, and the rotation of a log does not.
        if current.ledger_sequence == earlier.ledger_sequence + 1 or current.embedding_space != earlier.embedding_space:
            continue
        models = [name for name in earlier.models if name in current.models]
        periods = np.unique(earlier.list_entries()["period"])[:_MAX_PERIOD_COUNT]
        losses = _count_samples(earlier, previous, models, periods) - _count_samples(current, previous, models, periods)
        # A failed upload also uses one. Its firm's centroids can move to other regions, but no total decreases.
        if (losses.sum(axis=0) > 0).any():
            is_erased |= (losses > 0).any(axis=(1, 2))
    return is_erased


def _count_samples(summary: Summary, previous: TableArrays, models: Sequence[str], periods: Array) -> Array:
    """Return the sample counts [K, len(models), len(periods)] up to and including each of the sorted `periods`."""
    entries = summary.list_entries()
    counts = np.zeros((len(previous.region_ages), len(summary.models), len(periods) + 1), np.int64)
    regions = find_regions(previous, summary.centroids)[entries["centroid"]]
    np.add.at(counts, (regions, entries["model"], periods.searchsorted(entries["period"])), entries["count"])
    return counts[:, [summary.models.index(name) for name in models], :-1].cumsum(axis=2)
