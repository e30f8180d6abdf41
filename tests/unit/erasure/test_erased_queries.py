import numpy as np
import pytest

from fedrouter.client.erasure.erased_queries import ErasedQueries, RecordSignatures
from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.erasure_log import ErasedSet


@pytest.mark.parametrize("page_row_count", [150, 1000])
def test_index_finds_the_matches_of_a_comparison_of_all_pairs(monkeypatch, page_row_count):
    monkeypatch.setattr("fedrouter.client.erasure.erased_queries._PAGE_ROW_COUNT", page_row_count)
    rng, origin = np.random.default_rng(0), np.zeros(256, np.int16)
    erased = rng.standard_normal((600, 256), np.float32)
    embeddings = erased + rng.standard_normal(erased.shape, np.float32) * np.float32(0.1)
    distances = np.bitwise_count(compute_signatures(embeddings, origin)[:, None] ^ compute_signatures(erased, origin))
    queries = ErasedQueries(Ledger(), ErasedSet())
    for end in (300, 600):
        signatures = RecordSignatures(Ledger())
        for part in np.split(erased[end - 300 : end], 3):
            signatures.add_embeddings(part)
        queries.add_signatures(signatures)
        is_expected = distances[:, :end].sum(axis=2).min(axis=1) <= 8
        assert 100 < is_expected.sum() < end - 100
        np.testing.assert_array_equal(queries.match_embeddings(embeddings), is_expected)
