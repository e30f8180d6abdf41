"""The compiled encoder's replies parse to exactly the decisions that they encode."""

import json
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedrouter.formats.key_tree import derive_key_tree
from fedrouter.policy.decision import Decision
from fedrouter.policy.table import kernels
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.records import DecisionRows
from fedrouter.router.feedback.decision_ids import TokenEncoder
from fedrouter.router.serving.decision_encoding import DecisionEncoder
from tests.support.samples import create_table_data


def create_decisions(values):
    rng, decisions = np.random.default_rng(0), np.zeros(len(values), kernels.DECISION_DTYPE)
    decisions["quality"], decisions["cost"] = values, values[::-1]
    decisions["flags"], decisions["region"] = rng.integers(0, 4, len(values)), rng.integers(0, 16384, len(values))
    decisions["ranking"] = rng.choice([0xFFFFFFFFF002, 0xFFFFFF000001, 0xFFF001003000, 0x000001002003], len(values))
    return decisions


def encode_replies(table, decisions, first_sequence):
    """Return the result of the encoder, and the expected decision IDs."""
    token_encoder, parameters = (
        TokenEncoder(derive_key_tree(bytes(32)), "0" * 20, table),
        np.zeros(1, kernels.PARAMETER_DTYPE),
    )
    queries = np.ones((len(decisions), table.embedding_space.dimension), np.uint8)
    rows = DecisionRows(first_sequence, 0, parameters, np.zeros((1, 32), np.uint8), decisions, queries)
    decision_ids = json.loads(b"".join(token_encoder.encode_ids(rows)))
    return *DecisionEncoder(table, token_encoder).encode_replies(rows, len(decisions)), decision_ids


def decode_bodies(content, ends):
    for start, end in zip([0, *ends], ends, strict=False):
        head, _, body = content[start:end].partition(b"\r\n\r\n")
        assert head.startswith(b"HTTP/1.1 200 OK\r\n") and head.endswith(b"\r\nContent-Length: %d" % len(body))
        yield json.loads(body)


@pytest.mark.parametrize(
    ("models", "blend_digest", "first_sequence"),
    [(tuple("abcd"), "", 0), (tuple(name + '"\\' * 63 for name in "abcd"), "f" * 64, 2**62)],
)
def test_replies_hold_the_fields_of_a_decision(models, blend_digest, first_sequence):
    data = create_table_data(1799380800000, models=models)
    table = RoutingTable(replace(data, header=msgspec.structs.replace(data.header, blend_digest=blend_digest)))
    decisions = create_decisions(np.random.default_rng(1).random(128, np.float32))
    content, ends, failure_count, decision_ids = encode_replies(table, decisions, first_sequence)
    expected_decisions = []
    for decision_id, (_, flags, region, ranking, quality, cost) in zip(decision_ids, decisions.tolist(), strict=True):
        model, *fallback_models = table.get_ranked_models(ranking)
        flag_values = bool(flags & kernels.FLAG_UNFAMILIAR), bool(flags & kernels.FLAG_EXPLORED)
        fields = model, fallback_models, table.version, region, quality, cost, decision_id, *flag_values
        expected_decisions.append(msgspec.to_builtins(Decision(*fields, table.blend_digest)))
    assert (list(decode_bodies(content, ends)), failure_count) == (expected_decisions, 0)


def test_floats_of_every_magnitude_are_exact():
    powers = np.concatenate([2.0 ** np.arange(-149, 128), 10.0 ** np.arange(-45, 39)]).astype(np.float32).view("i4")
    bits = np.concatenate([powers - 1, powers, powers + 1, np.random.default_rng(0).integers(0, 0x7F800000, 50_000)])
    values = bits.astype(np.int32).view(np.float32)
    table, actual_values = RoutingTable(create_table_data(1, models=tuple("abcd"))), []
    for start in range(0, len(values), 128):
        content, ends, *_ = encode_replies(table, create_decisions(values[start : start + 128]), 0)
        actual_values += [body["expected_quality"] for body in decode_bodies(content, ends)]
    assert actual_values == values.tolist() and {type(value) for value in actual_values} == {float}


def test_failed_decision_has_an_empty_reply():
    decisions = create_decisions(np.float32([0.5, 0.5, 0.25]))
    decisions["status"][1] = kernels.STATUS_ZERO_VECTOR
    table = RoutingTable(create_table_data(1, models=tuple("abcd")))
    content, ends, failure_count, decision_ids = encode_replies(table, decisions, 7)
    assert (failure_count, ends[1]) == (1, ends[0])
    assert [body["decision_id"] for body in decode_bodies(content, ends[::2])] == decision_ids[::2]
