"""The leak checker must reject uploads that each obey the floors but leak together."""

import numpy as np
import pytest

from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.summary import Summary
from tests.support.client_logs import summarize_rows
from tests.support.leak_checker import TRACEABLE_MODELS, Leak, TraceableRows, find_isolated_queries

MODEL = TRACEABLE_MODELS[0]


def encode_single_centroid(rows):
    columns = (np.array([[len(rows)]]), np.array([[rows.quality.sum()]]), np.array([[rows.cost.sum()]]))
    centroids = rows.embedding.mean(axis=0, keepdims=True).astype(np.float32)
    return Summary("firm", (MODEL,), EmbeddingSpace(), centroids, np.array([len(rows)]), *columns).to_bytes()


def create_sums(*query_lists):
    return [{(query,) for query in queries} for queries in query_lists]


def test_one_appended_row_leaks_in_every_field():
    tracer = TraceableRows()
    rows = tracer.create_rows(range(21), [MODEL] * 21)
    leaks = tracer.find_leaks([encode_single_centroid(rows[:20]), encode_single_centroid(rows)])
    assert leaks == [Leak(field, frozenset({20})) for field in ("embedding", "quality", "cost")]


@pytest.mark.parametrize(("added_count", "expected_fields"), [(4, 3), (5, 1), (19, 1), (20, 0)])
def test_floors_are_exact(added_count, expected_fields):
    tracer = TraceableRows()
    rows = tracer.create_rows(range(20 + added_count), [MODEL] * (20 + added_count))
    assert len(tracer.find_leaks([encode_single_centroid(rows[:20]), encode_single_centroid(rows)])) == expected_fields


def test_one_edited_value_leaks():
    tracer = TraceableRows()
    rows = tracer.create_rows(range(20), [MODEL] * 20)
    edited_rows = rows[1:] + tracer.create_rows([0], [MODEL])
    leaks = tracer.find_leaks([encode_single_centroid(rows), encode_single_centroid(edited_rows)])
    assert leaks == [Leak("quality", frozenset({0})), Leak("cost", frozenset({0}))]


def test_leak_that_needs_three_sums_is_found():
    assert find_isolated_queries(create_sums(range(20), range(20, 40), range(41)), 20) == {40}


def test_small_overlap_that_no_combination_isolates_is_accepted():
    assert find_isolated_queries(create_sums(range(21), range(20, 41)), 20) is None


def test_repeated_query_with_two_votes_is_rejected():
    tracer = TraceableRows()
    rows = tracer.create_rows([*range(20), 0], [MODEL] * 21)
    with pytest.raises(AssertionError, match="one vote"):
        tracer.find_leaks([encode_single_centroid(rows)])


def test_client_without_its_ledger_leaks():
    tracer = TraceableRows()
    rows = tracer.create_rows(range(201))
    uploads = [summarize_rows(log, models=TRACEABLE_MODELS).to_bytes() for log in (rows[:200], rows)]
    assert {leak.field for leak in tracer.find_leaks(uploads)} == {"embedding", "quality", "cost"}
