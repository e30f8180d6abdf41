"""Keeps a new party's words out of the vectors that the ledger has stored under an earlier word list.

`LedgerHeader.party_words` records the list that made them. See journal/word-list-of-stored-vectors.md.
"""

import numpy as np

from fedrouter.client.identity.row_identifier import key_text_digests
from fedrouter.client.ledger.groups import count_grouped_queries, sum_groups
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX, Ledger, LedgerHeader
from fedrouter.client.log_source import FileLogSource, LogSource
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import assign_clusters


def find_new_party_words(header: LedgerHeader, source: LogSource) -> Array:
    """Return the hashes of the listed or used words of parties that the list of the latest pass did not have."""
    party_words = source.get_party_words() if isinstance(source, FileLogSource) else b""
    return np.setdiff1d(np.frombuffer(party_words, "<u4"), np.frombuffer(header.party_words, "<u4"))


def apply_word_list(ledger: Ledger, source: LogSource) -> bool:
    """Call before a pass. Return whether it must read the whole log, which embeds each waiting query again."""
    if not isinstance(source, FileLogSource):
        return False
    new_words = find_new_party_words(ledger.header, source)
    if is_outdated := bool(len(new_words) and ledger.origin.count):
        ledger.require_all_records("the word list has a new party")
        _retire_undisclosed_groups(ledger, source, new_words)
        _dissolve_waiting_queries(ledger)
    ledger.header.party_words, ledger.header.party_line_count = source.get_party_words(), source.count_party_lines()
    return is_outdated


def _dissolve_waiting_queries(ledger: Ledger) -> None:
    """Take them out of the clusters too. Their vectors have moved the centers, which decide the next groups."""
    ledger.drop_waiting_queries(np.ones(ledger.waiting_queries.count, np.bool_))
    is_live, queries = ledger.groups.values["is_erased"] == 0, ledger.queries.values
    if not (has_group := (sizes := count_grouped_queries(ledger, is_live)) > 0).any():
        return
    queries["cluster"][queries["group"] < 0] = NO_INDEX
    centers = (sum_groups(ledger, is_live)[has_group] / (FIXED_POINT_SCALE * sizes[has_group, None])).astype(np.float32)
    targets = np.where(has_group, has_group.cumsum() - 1, assign_clusters(ledger.cluster_centers.values, centers))
    ledger.cluster_indices.replace(targets[ledger.cluster_indices.values])
    ledger.cluster_centers.replace(centers)
    ledger.cluster_masses.replace(sizes[has_group])


def _retire_undisclosed_groups(ledger: Ledger, source: FileLogSource, word_hashes: Array) -> None:
    """An upload without a receipt may have arrived, so its groups can be neither embedded again nor cut again."""
    groups, disclosed_sequence = ledger.groups.values, ledger.disclosed_sequence
    first_sequences = groups["first_sequence"]
    is_undisclosed = (first_sequences == 0) | (first_sequences > disclosed_sequence)
    if not (is_undisclosed & (groups["is_erased"] == 0)).any():
        return
    digests, has_word = source.search_texts(word_hashes)
    texts, keys = ledger.text_digests.values, key_text_digests(ledger, digests)
    # A text that has left the log may have any word, even if its query is still there with a redacted text.
    may_hold_word = ~np.isin(texts["hash"], keys) | np.isin(texts["hash"], keys[has_word])
    indices = np.unique(ledger.queries.values["group"][texts["query"][may_hold_word]])
    indices = indices[indices >= 0]
    indices = indices[is_undisclosed[indices]]
    groups["is_erased"][indices], ledger.group_means.values[indices] = True, 0
