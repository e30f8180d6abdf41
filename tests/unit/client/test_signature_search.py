"""The partitioned search and the hash table, against comparing every pair."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedrouter.client.identity.query_index import QueryIndex
from fedrouter.client.identity.signature_search import PartitionedSignatures
from fedrouter.client.ledger.state import Ledger


def flip_bits(signatures, probability, rng):
    return signatures ^ np.packbits(rng.random((len(signatures), 256)) < probability, axis=1).view(np.uint64)


@pytest.mark.parametrize("has_pivots", [False, True])
def test_search_agrees_with_comparing_every_pair(has_pivots):
    rng = np.random.default_rng(0)
    topics = rng.integers(0, 2**64, (6, 4), np.uint64)
    # The queries of the last topic are variants of one template.
    known = np.concatenate(
        [flip_bits(topics[rng.integers(0, 5, 1500)], 0.2, rng), flip_bits(topics[[5] * 300], 0.02, rng)]
    )
    rows = np.concatenate([flip_bits(known, 0.08, rng), flip_bits(topics[rng.integers(0, 5, 500)], 0.2, rng)])
    is_eligible = rng.random(len(known)) < 0.9
    distances = np.stack([np.bitwise_count(known ^ row).sum(axis=1) for row in rows])
    expected = np.minimum(np.sort(distances[:, is_eligible], axis=1)[:, :2], 72)
    with ThreadPoolExecutor(2) as executor:
        partitions = PartitionedSignatures(known, np.arange(len(known)), executor, has_pivots=has_pivots)
        queries, firsts, seconds = partitions.find_neighbors(rows, is_eligible, match_distance=30)
    is_match = expected[:, 0] <= 30
    assert 1000 < is_match.sum() < len(known)
    np.testing.assert_array_equal(firsts <= 30, is_match)
    np.testing.assert_array_equal(np.stack([firsts, seconds], axis=1)[~is_match], expected[~is_match])
    np.testing.assert_array_equal(distances[is_match, queries[is_match]], firsts[is_match])
    assert is_eligible[queries[is_match]].all() and np.mean(firsts == expected[:, 0]) > 0.99


@pytest.mark.parametrize("id_share", [0, 0.5, 1])
def test_row_that_shares_only_a_late_word_with_a_query_is_found_again(id_share):
    """Such a row takes the fast insertion for its first keys, which must be undone."""
    rng = np.random.default_rng(0)
    signatures = rng.integers(0, 2**64, (1000, 4), np.uint64)
    signatures[1::2, 2] = signatures[::2, 2]
    id_hashes = rng.integers(1, 2**64, 1000, np.uint64) * (rng.random(1000) < id_share)
    copies = signatures ^ np.array([1, 1, 1, 0], np.uint64)
    index = QueryIndex(Ledger(), 1000, np.zeros(0, bool))
    for rows in (signatures, copies, signatures):
        np.testing.assert_array_equal(index.identify_rows(rows, id_hashes), np.arange(1000))
