"""The decoder with its envelope cache agrees with the standard library's JSON parser on any body."""

import base64
import contextlib
import hashlib
import itertools
import json
import tracemalloc

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.errors import InputTooLargeError, InvalidInputError
from fedrouter.policy.table.kernels import PARAMETER_DTYPE
from fedrouter.router.context import pack_context
from fedrouter.router.serving import batch_decoding
from fedrouter.router.serving.batch_decoding import decode_json_batch, decode_raw_batch
from fedrouter.router.serving.request_decoding import QueryDecoder
from fedrouter.router.text_records import create_text_contexts, create_text_records

pytestmark = pytest.mark.filterwarnings("ignore:overflow encountered")

BASE64 = base64.b64encode(np.float32([1, -2, 0.5]).tobytes())
VALID_BODIES = [
    b'{"embedding":"%b","cost_weight":2}' % BASE64,
    b'{"embedding": [3, 4e-1, -5.25], "allowed_models": ["embedding", "]"]}',
    b'{"allowed_models": ["\\"embedding\\":[1,2,3]"], "embedding" : [7, 8, 9]}',
    b'{"embedding": [1, 2, 3], "embedding": [4, 5, 6]}',
    b'{"embedding": [1, 2, 3], "embeddin\\u0067": "%b"}' % BASE64,
    b'{"input_tokens": 1234, "embedding": [1, 2, 3], "matter": "\\u00e9"}',
    b'{"embedding":[1,2,3],"client":"\\"input_tokens\\":5","input_tokens":70000}',
    b'{"input_tokens":5,"embedding":[1,2,3],"input\\u005ftokens":0}',
    rb'{"query": "a \"quoted\" text of more than one block, \u00e9\\", "input_tokens": 9}',
    b'{"cost_weight":2,"query":"\\\\\\"query\\": \xc3\xa9"}',
    b'{"cached_tokens": 800, "embedding": [1, 2, 3], "input_tokens": 1234}',
    b'{"cached_tokens":0,"query":"text","client":"\\"cached_tokens\\":5"}',
    b'{"query":"first","query":"second"}',
]
TOKENS = st.sampled_from([b'"', b"\\", b"[", b"]", b",", b"{", b"}", b":", b"1", b"e", b'"embedding":', b"\xff", b""])


class HashEmbedder:
    is_inline, word_filter = True, None

    def embed_into(self, texts, vectors):
        vectors[: len(texts)] = list(map(hash_text, texts))
        return list(map(len, texts))


def hash_text(text):
    return list(hashlib.shake_128(text.encode()).digest(3))


def pack_options(options):
    return hash_fields(options.cost_weight, options.allowed_models), pack_context(
        options.client, options.matter, True, 0
    )


def hash_fields(cost_weight, allowed_models, input_tokens=0, cached_tokens=2**32 - 1):
    content = msgspec.json.encode([None if cost_weight is None else float(cost_weight), allowed_models])
    return (
        hashlib.shake_128(content).digest(PARAMETER_DTYPE.itemsize - 8)
        + np.uint32([cached_tokens, input_tokens]).tobytes()
    )


def check_bodies(decoder, bodies):
    """Return whether each body was accepted."""
    errors = decoder.decode_bodies(bodies)
    assert all(isinstance(error, InvalidInputError) for error in errors.values())
    for row, fields in enumerate(json.loads(body) for index, body in enumerate(bodies) if index not in errors):
        value = hash_text(fields["query"]) if "query" in fields else fields["embedding"]
        expected = np.frombuffer(base64.b64decode(value), "<f4") if isinstance(value, str) else np.float32(value)
        assert decoder.embeddings[row].tobytes() == expected.tobytes()
        input_tokens = max(fields["input_tokens"], 1) if "input_tokens" in fields else len(fields.get("query", ""))
        counts = input_tokens, fields.get("cached_tokens", 2**32 - 1)
        expected_parameters = hash_fields(fields.get("cost_weight"), fields.get("allowed_models"), *counts)
        assert decoder.parameters[row].tobytes() == expected_parameters
        expected_context = pack_context(fields.get("client"), fields.get("matter"), True, 0)
        if "query" in fields:
            records = create_text_records([fields["query"]], HashEmbedder)
            expected_context = create_text_contexts(expected_context, records).tobytes()
        assert decoder.contexts[row].tobytes().startswith(expected_context)
    return [index not in errors for index in range(len(bodies))]


@settings(derandomize=True, deadline=None, max_examples=1500)
@given(st.sampled_from(VALID_BODIES), st.lists(st.tuples(st.integers(0, 70), st.integers(0, 2), TOKENS), max_size=3))
def test_mutated_body_is_refused_or_decoded_correctly_with_a_warm_cache(body, edits):
    decoder, mutated_body = QueryDecoder(3, 5, pack_options, HashEmbedder), bytearray(body)
    for start, size, token in edits:
        mutated_body[start : start + size] = token
    results = check_bodies(decoder, [body, bytes(mutated_body), body, bytes(mutated_body), body])
    assert results == [True, results[1], True, results[1], True]
    with contextlib.suppress(InvalidInputError):
        list(decode_json_batch(memoryview(bytes(mutated_body).replace(b'"embedding"', b'"embeddings"')), 3))


def test_repeated_restriction_is_refused():
    options = b'"allowed_models": ["a"], "allowed_models": null}'
    errors = QueryDecoder(3, 1, pack_options, HashEmbedder).decode_bodies([b'{"embedding": [1, 2, 3], ' + options])
    assert '"allowed_models" twice' in str(errors[0])
    with pytest.raises(InvalidInputError, match='"allowed_models" twice'):
        list(decode_json_batch(memoryview(b'{"embeddings": [[1, 2, 3]], ' + options), 3))


def test_truncated_body_is_not_completed_by_the_next_one():
    decoder = QueryDecoder(3, 3, pack_options, HashEmbedder)
    for body, size in itertools.product(VALID_BODIES[:2] + VALID_BODIES[-3:-1], range(37)):
        assert check_bodies(decoder, [body, body[:size], body[size:]])[:2] == [True, False]


@pytest.mark.parametrize("dimension", [2, 3, 4, 256, 1001])
def test_kernel_decodes_base64_of_any_length_and_refuses_each_other_character(dimension):
    options, rng = [], np.random.default_rng(0)
    decoder = QueryDecoder(dimension, 256, lambda entry: options.append(entry) or pack_options(entry), None)
    bodies = [b'{"embedding": "%b"}' % base64.b64encode(rng.bytes(4 * dimension)) for _ in range(256)]
    assert all(check_bodies(decoder, bodies)) and len(options) == 1
    assert sum(check_bodies(decoder, [bodies[0][:20] + bytes([value]) + bodies[0][21:] for value in range(256)])) == 64


def test_more_envelopes_than_the_cache_holds_keep_their_own_parameters():
    decoder = QueryDecoder(3, 100, pack_options, HashEmbedder)
    for first_weight in range(0, 40_000, 80):
        weights = range(first_weight, first_weight + 100)
        assert all(check_bodies(decoder, [b'{"cost_weight":%d,"embedding":[1,2,3]}' % weight for weight in weights]))


@pytest.mark.parametrize(
    "body",
    [
        b'{"query":""}',
        b'{"embedding":{"query":"a"}}',
        b'{"query":"a","embedding":[1,2,3]}',
        b'{"query":"\\ud800"}',
        b"{}",
    ],
)
def test_body_without_exactly_one_valid_input_is_refused(body):
    valid_body = b'{"query":"a"}'
    assert check_bodies(QueryDecoder(3, 3, pack_options, HashEmbedder), [valid_body, body, valid_body]) == [1, 0, 1]


def test_deeply_nested_body_is_refused():
    body = b'{"embedding":' + b"[" * 100_000 + b"]" * 100_000 + b"}"
    assert check_bodies(QueryDecoder(3, 1, pack_options, HashEmbedder), [body]) == [False]


@pytest.mark.parametrize(
    "query",
    [
        b"dimension=3&allowed_model=a",
        b"dimension=3&allowed_models=a&allowed_models=b",
        b"dimension=3&max_cost=x",
        b"dimension=4",
        b"",
    ],
)
def test_invalid_url_parameters_are_refused(query):
    with pytest.raises(InvalidInputError):
        decode_raw_batch(memoryview(bytes(12)), query, 3)


def decode_batch(body):
    steps = decode_json_batch(memoryview(body), 3)
    with pytest.raises(StopIteration) as stop:
        while True:
            next(steps)
    return stop.value.value


@settings(derandomize=True, deadline=None)
@given(st.lists(st.text('a"\\],\n\u00e9\U0001f600', min_size=1)), st.sampled_from([None, 2]), st.booleans())
def test_batch_texts_are_decoded_in_any_spelling(texts, indent, ensure_ascii):
    fields = {"client": '"queries": ["x"]', "queries": texts, "input_tokens": [5]}
    batch = decode_batch(json.dumps(fields, indent=indent, ensure_ascii=ensure_ascii).encode())
    assert (batch.rows, batch.options.client, batch.input_tokens) == (texts, fields["client"], [5])


@pytest.mark.parametrize("row_index", [0, 5, 16, 17, 39])
@pytest.mark.parametrize("entry", [b'""', b"5", b'"a" "b"', b""])
def test_invalid_text_of_a_batch_is_named_by_its_index(row_index, entry):
    entries = [entry if index == row_index else b'"a\\\\"' for index in range(40)]
    with pytest.raises(InvalidInputError, match=rf"queries\[{row_index}\]"):
        decode_batch(b'{"queries":[%b]}' % b", ".join(entries))


@pytest.mark.parametrize("step_size", range(7, 20))
def test_escaped_base64_batch_is_decoded_at_any_step_boundary(step_size, monkeypatch):
    monkeypatch.setattr(batch_decoding, "_BASE64_STEP_SIZE", step_size)
    content = np.random.default_rng(0).bytes(2400)
    text = base64.b64encode(content).replace(b"/", b"\\/").replace(b"+", b"\\u002B")
    assert decode_batch(b'{"embeddings":"%b"}' % text).rows.tobytes() == content


@pytest.mark.parametrize(
    ("template", "entry", "error_class"),
    [
        (b'{"embeddings":[%b[]]}', b"[],", InvalidInputError),
        (b'{"queries":[%b"a"]}', b'"a",', InputTooLargeError),
        (b'{"embeddings":[],"allowed_models":[%b"a"]}', b'"ab",', InputTooLargeError),
        (b'{"input_tokens":[%b1],"queries":[]}', b"1,", InvalidInputError),
    ],
)
def test_batch_with_millions_of_entries_is_refused_in_bounded_memory(template, entry, error_class):
    body = template % (entry * 4_000_000)
    tracemalloc.start()
    try:
        with pytest.raises(error_class):
            decode_batch(body)
        assert tracemalloc.get_traced_memory()[1] < 8 << 20
    finally:
        tracemalloc.stop()
