"""The library's AES-OCB3 decrypts every token that the kernel prepares, to exactly the decision's values."""

import functools
import json

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.formats.identifiers import get_short_decision_id, hash_identifier
from fedrouter.formats.key_tree import derive_key_tree, generate_key_tree
from fedrouter.policy.table import kernels
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.audit.records import DecisionRows
from fedrouter.router.context import MAX_CONTEXT_SIZE, pack_context
from fedrouter.router.feedback.decision_ids import DecisionRecord, TokenEncoder, decrypt_token
from tests.support.samples import create_table_data

OTHER_KEY = derive_key_tree(bytes(32))
KEY, STREAM_ID, MODELS = generate_key_tree(), "0123456789abcdef0123", ("a", "b" * 128, "c-17")
LABELS = (
    st.none()
    | st.sampled_from(["\U0001f600" * 128, "Acme; Beta", ";".join(map(chr, range(0x4E00, 0x4E40)))])
    | st.text(st.characters(min_codepoint=32, codec="utf-8"), min_size=1)
)


@functools.cache
def get_encoder(dimension):
    return TokenEncoder(KEY, STREAM_ID, RoutingTable(create_table_data(7, models=MODELS, dimension=dimension)))


def create_rows(first_sequence, labels, dimension):
    rng, row_count = np.random.default_rng(first_sequence), len(labels)
    parameters, decisions = np.zeros(row_count, kernels.PARAMETER_DTYPE), np.zeros(row_count, kernels.DECISION_DTYPE)
    parameters["input_tokens"] = rng.integers(0, 2**31, row_count)
    decisions["quality"], decisions["cost"] = rng.random((2, row_count))
    decisions["flags"], decisions["ranking"] = rng.integers(0, 3, (2, row_count))
    content = b"".join(pack_context(*pair, True, 0).ljust(MAX_CONTEXT_SIZE, b"x") for pair in labels)
    contexts = np.frombuffer(content, np.uint8).reshape(row_count, -1)
    queries = rng.integers(1, 256, (row_count, dimension), np.uint8)
    return DecisionRows(first_sequence, 1799380800123, parameters, contexts, decisions, queries)


@settings(derandomize=True, deadline=None, max_examples=100)
@given(
    st.integers(0, 10_000) | st.integers(0, 10**17),
    st.lists(st.tuples(LABELS, LABELS), min_size=1, max_size=5),
    st.sampled_from([1, 130]),
    st.sampled_from([6, 33, 256, 4096]),
)
def test_token_decrypts_to_its_decision(first_sequence, labels, repeat_count, dimension):
    labels *= repeat_count
    rows = create_rows(first_sequence, labels, dimension)
    decision_ids = json.loads(b"".join(get_encoder(dimension).encode_ids(rows)))
    for row, (decision_id, (client, matter)) in enumerate(zip(decision_ids, labels, strict=True)):
        _, flags, _, model_index, quality, cost = rows.decisions.item(row)
        assert get_short_decision_id(decision_id) == f"{STREAM_ID}-{first_sequence + row}"
        assert decrypt_token([KEY], *parse_decision_id(decision_id)) == DecisionRecord(
            rows.time_ms, 7, bytes(8), rows.parameters["input_tokens"][row], quality, cost, flags,
            rows.queries[row].tobytes(), "default", MODELS[model_index], client or "", matter or "",
        )  # fmt: skip


def test_changed_id_and_other_key_are_refused():
    decision_id = get_encoder(6).list_ids(create_rows(5, [("Acme", None)], 6), 1)[0]
    stream_id, sequence, token = parse_decision_id(decision_id)
    assert decrypt_token([OTHER_KEY, KEY], stream_id, sequence, token).client == "Acme"
    assert decrypt_token([OTHER_KEY], stream_id, sequence, token) is None
    assert decrypt_token([KEY], stream_id, sequence + 1, token) is None
    assert decrypt_token([KEY], stream_id[::-1], sequence, token) is None
    for index, character in enumerate(token):
        for replacement in ("A" if character != "A" else "B", "é", ""):
            assert decrypt_token([KEY], stream_id, sequence, token[:index] + replacement + token[index + 1 :]) is None


def test_whole_and_short_id_are_one_query_id():
    decision_id = get_encoder(6).list_ids(create_rows(5, [(None, None)], 6), 1)[0]
    assert hash_identifier("query_id", decision_id) == hash_identifier("query_id", f"{STREAM_ID}-5")
    assert hash_identifier("query_id", "request-5.1") != hash_identifier("query_id", "request-5.2")
