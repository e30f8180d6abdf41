"""Finds the regions of the previous table that hold evidence which a firm has erased since, or of a revoked firm.

See journal/bug-erasures-were-inferred.md.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableArrays, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.succession.residuals import find_regions

# A client lists fewer periods. The limit bounds the memory for any valid upload.
_MAX_PERIOD_COUNT = 32


class SummaryPair(NamedTuple):
    """A firm's `earlier` summary, or None if it is not retained, and its `current` one, or None if it is revoked.

    The round of `earlier` published `table`, `age` published rounds before the previous table, for which None stands.
    `round_ids` hold that round.
    """

    earlier: Summary | None
    current: Summary | None
    age: int = 0
    table: TableArrays | None = None
    round_ids: range = range(0)


SummaryPairs = Iterable[SummaryPair]


def find_erased_regions(previous: TableData, summary_pairs: SummaryPairs) -> NDArray[np.bool_]:
    """Return the regions [K] that may hold a withdrawn part of an earlier summary."""
    arrays = previous.arrays
    is_erased = np.zeros(len(arrays.region_ages), bool)
    # Each region's index in the table of that age. A region keeps its center for as long as it keeps its estimates.
    origins_by_age: dict[int, Array] = {0: np.arange(len(is_erased))}
    for earlier, current, age, table, round_ids in summary_pairs:
        is_inherited = arrays.region_ages >= age
        if earlier is None:
            is_erased |= is_inherited & _find_stated_regions(arrays, current, round_ids)
        elif earlier.embedding_space == previous.header.embedding_space:
            if age not in origins_by_age:
                origins_by_age[age] = _find_nearest_rows(arrays.region_centers, (table or arrays).region_centers)
            is_withdrawn = np.isin(origins_by_age[age], _locate_withdrawals(table or arrays, earlier, current))
            is_erased |= is_withdrawn & (is_inherited | previous.header.is_sequential)
    return is_erased


def _find_stated_regions(arrays: TableArrays, current: Summary | None, round_ids: range) -> Array | bool:
    """Return the regions [K] that the firm names for its uploads to `round_ids`, or True if they can be any."""
    if not (current and current.withdrawals) or round_ids.start < current.withdrawals.reset_round_id:
        return True
    uploads = [upload for upload in current.withdrawals.uploads if upload.round_id in round_ids]
    if {upload.region_digest for upload in uploads} != {arrays.compute_region_digest()}:
        return True
    return np.isin(np.arange(len(arrays.region_ages)), [region for upload in uploads for region in upload.regions])


def _find_nearest_rows(points: Array, rows: Array) -> Array:
    rows = rows.astype(np.float32)
    return np.asarray((2 * points.astype(np.float32) @ rows.T - (rows**2).sum(axis=1)).argmax(axis=1))


def _locate_withdrawals(table: TableArrays, earlier: Summary, current: Summary | None) -> Array:
    """Return the indices of the regions in which the firm has withdrawn a part of `earlier`."""
    regions = find_regions(table, earlier.centroids)
    if current is None or (current.withdrawals and earlier.round_id < current.withdrawals.reset_round_id):
        return regions
    if current.withdrawals is None:
        # A client up to release 0.3.1 states nothing. An erasure uses a sequence number, and a rotation does not.
        if current.ledger_sequence == earlier.ledger_sequence + 1:
            return regions[:0]
        # A failed upload also uses one. Its firm's centroids can move to other regions, but no total decreases.
        losses = _count_losses(table, earlier, current)
        return np.nonzero(losses > 0)[0] if (losses.sum(axis=0) > 0).any() else regions[:0]
    indices_by_sequence = {upload.ledger_sequence: upload.indices for upload in current.withdrawals.uploads}
    if (indices := indices_by_sequence.get(earlier.ledger_sequence, ())) is None:
        return np.nonzero(_count_losses(table, earlier, current) > 0)[0]
    return np.asarray(regions[np.isin(np.arange(len(regions)), indices)])


def _count_losses(table: TableArrays, earlier: Summary, current: Summary) -> Array:
    """Return the decrease of `_count_samples` from `earlier` to `current`."""
    models = [name for name in earlier.models if name in current.models]
    periods = np.unique(earlier.list_entries()["period"])[:_MAX_PERIOD_COUNT]
    return np.asarray(_count_samples(earlier, table, models, periods) - _count_samples(current, table, models, periods))


def _count_samples(summary: Summary, previous: TableArrays, models: Sequence[str], periods: Array) -> Array:
    """Return the sample counts [K, len(models), len(periods)] up to and including each of the sorted `periods`."""
    entries = summary.list_entries()
    counts = np.zeros((len(previous.region_ages), len(summary.models), len(periods) + 1), np.int64)
    regions = find_regions(previous, summary.centroids)[entries["centroid"]]
    np.add.at(counts, (regions, entries["model"], periods.searchsorted(entries["period"])), entries["count"])
    return counts[:, [summary.models.index(name) for name in models], :-1].cumsum(axis=2)
