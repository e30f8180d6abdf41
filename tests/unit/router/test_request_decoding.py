"""The decoder with its envelope cache agrees with the standard library's JSON parser on any body."""

import base64
import contextlib
import json

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.errors import InvalidInputError
from fedrouter.router.request_decoding import QueryDecoder, decode_json_batch, decode_query_options

pytestmark = pytest.mark.filterwarnings("ignore:overflow encountered")

BASE64 = base64.b64encode(np.float32([1, -2, 0.5]).tobytes())
VALID_BODIES = [
    b'{"embedding":"%b","cost_weight":2}' % BASE64,
    b'{"embedding": [3, 4e-1, -5.25], "allowed_models": ["embedding", "]"]}',
    b'{"allowed_models": ["\\"embedding\\":[1,2,3]"], "embedding" : [7, 8, 9]}',
    b'{"embedding": [1, 2, 3], "embedding": [4, 5, 6]}',
    b'{"embedding": [1, 2, 3], "embeddin\\u0067": "%b"}' % BASE64,
]
TOKENS = st.sampled_from([b'"', b"\\", b"[", b"]", b",", b"{", b"}", b":", b"1", b"e", b'"embedding":', b"\xff", b""])


def pack_parameters(options):
    return msgspec.json.encode([options.cost_weight, options.allowed_models])


def check_body(decoder, body):
    """Return whether the body was accepted."""
    embeddings, parameters, errors = decoder.decode_bodies([body])
    if errors:
        assert isinstance(errors[0], InvalidInputError) and not len(embeddings)
        return False
    fields = json.loads(body)
    value = fields["embedding"]
    expected = np.frombuffer(base64.b64decode(value), "<f4") if isinstance(value, str) else np.float32(value)
    assert embeddings.tobytes() == expected.tobytes()
    assert json.loads(parameters) == [fields.get("cost_weight"), fields.get("allowed_models")]
    return True


@settings(derandomize=True, deadline=None, max_examples=1500)
@given(st.sampled_from(VALID_BODIES), st.lists(st.tuples(st.integers(0, 70), st.integers(0, 2), TOKENS), max_size=3))
def test_mutated_body_is_refused_or_decoded_correctly_with_a_warm_cache(body, edits):
    decoder, mutated_body = QueryDecoder(3, pack_parameters), bytearray(body)
    assert check_body(decoder, body)
    for start, size, token in edits:
        mutated_body[start : start + size] = token
    assert check_body(decoder, bytes(mutated_body)) == check_body(decoder, bytes(mutated_body))
    with contextlib.suppress(InvalidInputError):
        decode_json_batch(bytes(mutated_body).replace(b'"embedding"', b'"embeddings"'), 3)


def test_deeply_nested_body_is_refused():
    body = b'{"embedding":' + b"[" * 100_000 + b"]" * 100_000 + b"}"
    assert not check_body(QueryDecoder(3, pack_parameters), body)


@pytest.mark.parametrize(
    "query", [b"allowed_model=a", b"allowed_models=a&allowed_models=b", b"max_cost=x", b"dimension=4"]
)
def test_invalid_url_parameters_are_refused(query):
    with pytest.raises(InvalidInputError):
        decode_query_options(query, 3)
