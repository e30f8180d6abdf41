"""Merges the clusters whose queries share too few vectors for a group. See journal/bug-repeated-questions.md."""

import numpy as np

from fedrouter.client.ledger.groups import count_grouped_queries
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.clusters import ClusterSet, find_merge_targets

# A merge costs a read of the whole log, which a few such clusters do not justify.
_MAX_REPETITIVE_SHARE = 0.1


def merge_repetitive_clusters(ledger: Ledger, settings: ReleaseSettings) -> bool:
    """Return whether any has merged. The log must then be read again, for the vectors that did not fit in a group."""
    min_size, masses = settings.min_centroid_size, ledger.cluster_masses.values
    clusters = ledger.get_query_clusters(waiting := ledger.waiting_queries.values)
    has_group = count_grouped_queries(ledger, ledger.groups.values["is_erased"] == 0) > 0
    is_repetitive = ~has_group & (np.bincount(clusters, minlength=len(masses)) >= min_size)
    queries = waiting[is_repetitive[clusters]]
    queries = queries[np.unique(ledger.signatures.values[queries], return_index=True, axis=0)[1]]
    vector_clusters, word_digests = ledger.get_query_clusters(queries), ledger.queries.values["word_digest"][queries]
    # The copies of one text can be in several clusters, and count once in each.
    keys = np.column_stack([vector_clusters, np.where(word_digests, word_digests, -1 - queries)])
    vector_counts = np.bincount(np.unique(keys, axis=0)[:, 0], minlength=len(masses))
    is_repetitive &= vector_counts < min_size
    if len(masses) < 2 or is_repetitive.mean() <= _MAX_REPETITIVE_SHARE:
        return False
    ledger.require_all_records("clusters have too few distinct vectors")
    # Twice the floor lets a run reach it long before it has drawn every vector.
    masses = np.where(is_repetitive, np.maximum(vector_counts, 1), np.maximum(masses, 2 * min_size))
    targets = find_merge_targets(ledger.cluster_centers.values * masses[:, None], masses, len(masses), 2 * min_size)
    ClusterSet(ledger, settings, None).merge_clusters(targets)
    ledger.header.segments = []
    return True
