"""States which centroids of earlier uploads had a sum that the firm has withdrawn, so that no table carries it over.

A sum is withdrawn by an erasure, an exclusion or a reset, and not by the rotation of a log. See
journal/bug-erasures-were-inferred.md.
"""

from collections.abc import Sequence
from contextlib import suppress

import msgspec
import numpy as np

from fedrouter.client.ledger.retirement import find_unattributed_evaluations
from fedrouter.client.ledger.state import NO_INDEX, Ledger, is_in_last_release
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import InvalidSummaryError
from fedrouter.formats.summary import Summary, Withdrawals, WithdrawnCentroids
from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array

# Bounds the ledger's header while rounds are refused, or the coordinator reports no `oldest_carried_round_id`.
_MAX_RECORDED_UPLOAD_COUNT = 16


def record_centroid_indices(ledger: Ledger, min_round_id: int) -> None:
    """Add the latest release to the header's `centroid_indices`, and drop the uploads before `min_round_id`."""
    header, groups, labels = ledger.header, ledger.groups.values, ledger.cluster_indices.values
    released_labels = np.unique(labels[groups["cluster"][is_in_last_release(groups)]])
    indices = np.where(np.isin(labels, released_labels), released_labels.searchsorted(labels), NO_INDEX)
    recorded = header.centroid_indices | {header.sequence: indices.tolist()}
    sequences = recorded.keys() & {release.sequence for release in header.releases if release.round_id >= min_round_id}
    header.centroid_indices = {key: recorded[key] for key in sorted(sequences)[-_MAX_RECORDED_UPLOAD_COUNT:]}


def describe_withdrawals(
    ledger: Ledger, store: LedgerStore, table: TableData | None, round_id: int, min_round_id: int
) -> Withdrawals:
    """Call after `create_summary` for `round_id`. Uploads to rounds before `min_round_id` are left out."""
    clusters, first_sequences, end_sequences = _list_withdrawn_sums(ledger)
    uploads: list[WithdrawnCentroids] = []
    for release in reversed(ledger.header.releases):
        if release.kind == "reset":
            # A lost ledger lists no uploads, so the round of the first upload after the reset bounds theirs.
            return Withdrawals(tuple(uploads), reset_round_id=round_id if round_id > min_round_id else 0)
        if release.kind == "upload":
            if (round_id := release.round_id) < min_round_id:
                break
            is_held = (first_sequences <= release.sequence) & (release.sequence < end_sequences)
            if is_held.any():
                indices = _select_indices(ledger.header.centroid_indices.get(release.sequence, ()), clusters[is_held])
                uploads.append(_add_regions(WithdrawnCentroids(round_id, release.sequence, indices), store, table))
    return Withdrawals(tuple(uploads))


def _add_regions(entry: WithdrawnCentroids, store: LedgerStore, table: TableData | None) -> WithdrawnCentroids:
    """The regions depend only on the earlier upload's bytes, so a crafted table shows no more than those did."""
    with suppress(FileNotFoundError, InvalidSummaryError):
        summary = Summary.from_bytes(store.get_upload_path(entry.ledger_sequence).read_bytes())
        if table and entry.indices is not None and summary.embedding_space == table.header.embedding_space:
            scores = summary.centroids[list(entry.indices)] @ table.arrays.region_vectors.T.astype(np.float32)
            regions = tuple(np.unique(scores.argmax(axis=1)).tolist())
            return msgspec.structs.replace(entry, regions=regions, region_digest=table.arrays.compute_region_digest())
    return entry


def _list_withdrawn_sums(ledger: Ledger) -> list[Array]:
    """Return the cluster ID, `first_sequence` and `end_sequence` of each withdrawn group and cell."""
    unattributed, parts = ledger.evaluations.values[find_unattributed_evaluations(ledger, ())], []
    for records, unattributed_indices in (
        (ledger.groups.values, ledger.queries.values["group"][unattributed["query"]]),
        (ledger.cells.values, unattributed["cell"]),
    ):
        is_withdrawn = records["is_erased"] > 0
        is_withdrawn[unattributed_indices[unattributed_indices >= 0]] = True
        parts.append(records[is_withdrawn])
    return [np.concatenate([part[name] for part in parts]) for name in ("cluster", "first_sequence", "end_sequence")]


def _select_indices(centroid_indices: Sequence[int], cluster_ids: Array) -> tuple[int, ...] | None:
    if cluster_ids.max() >= len(centroid_indices):
        return None
    return tuple(sorted(set(np.take(centroid_indices, cluster_ids).tolist()) - {NO_INDEX}))
