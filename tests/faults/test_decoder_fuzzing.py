"""Damaged summaries and tables are refused with a FedRouterError, and accepted ones are safe to use."""

import json
import struct

import numpy as np
import pytest
from hypothesis import given

from fedrouter.errors import FedRouterError
from fedrouter.formats.signatures import SIGNATURE_SIZE, derive_public_key, generate_private_key
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import decode_table
from fedrouter.policy.builder import build_table
from fedrouter.policy.table.routing_table import RoutingTable
from tests.faults.mutations import FUZZ_SETTINGS, mutate_bytes, mutate_container
from tests.support.samples import create_summary, create_table_data

DIMENSION = 8
PRIVATE_KEY = generate_private_key()
SUMMARY_CONTENT = create_summary(centroid_count=3, dimension=DIMENSION).to_bytes()
TABLE_CONTENT = create_table_data(region_count=3, dimension=DIMENSION, feature_count=2).to_bytes(PRIVATE_KEY)
TABLE_BODY, TABLE_SIGNATURE = TABLE_CONTENT[:-SIGNATURE_SIZE], TABLE_CONTENT[-SIGNATURE_SIZE:]
QUERIES = np.random.default_rng(0).normal(size=(4, DIMENSION)).astype(np.float32)


def check_decisions(table):
    for query in QUERIES:
        decision = table.route(query)
        assert decision.model in table.models
        assert 0 <= decision.expected_quality <= 1
        assert 0 <= decision.expected_cost < np.inf


@FUZZ_SETTINGS
@given(mutate_bytes(SUMMARY_CONTENT) | mutate_container(SUMMARY_CONTENT))
def test_accepted_summary_meets_the_floors_and_builds_a_table(content):
    try:
        summary = Summary.from_bytes(content)
    except FedRouterError:
        return
    assert summary.sizes.min() >= 20
    assert ((summary.counts == 0) | (summary.counts >= 5)).all()
    # One acknowledged upload must not be able to fail the round of all firms.
    others = [
        create_summary(f"other-{seed}", summary.models, dimension=summary.embedding_space.dimension, seed=seed)
        for seed in (1, 2, 3)
    ]
    if summary.embedding_space == others[0].embedding_space:
        check_decisions(build_table([summary, *others], summary.models))


@FUZZ_SETTINGS
@given(mutate_bytes(TABLE_BODY) | mutate_container(TABLE_BODY))
def test_accepted_table_gives_valid_decisions(body):
    try:
        table = RoutingTable.from_bytes(body + TABLE_SIGNATURE)
    except FedRouterError:
        return
    check_decisions(table)


@FUZZ_SETTINGS
@given(mutate_bytes(TABLE_CONTENT).filter(lambda content: content != TABLE_CONTENT))
def test_any_change_to_a_signed_table_is_refused(content):
    with pytest.raises(FedRouterError):
        decode_table(content, derive_public_key(PRIVATE_KEY))


@pytest.mark.parametrize("shape", [[2**40, 2**40], [0, 2**62], [0] * 100, [1] * 100])
def test_tensor_shape_beyond_the_limits_of_numpy_is_refused(shape):
    size = int(0 not in shape)
    index = json.dumps({"header": {"dtype": "U8", "shape": shape, "data_offsets": [0, size]}}).encode()
    with pytest.raises(FedRouterError):
        Summary.from_bytes(SUMMARY_CONTENT[:10] + struct.pack("<Q", len(index)) + index + bytes(size))
