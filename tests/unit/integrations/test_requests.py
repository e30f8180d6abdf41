import json

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.gateway.requests import decode_request
from fedrouter.integrations.rules.apis import RESPONSES_API

RESTRICTION = '"fedrouter": {"allowed_models": ["a"]}'


def decode_fields(fields):
    return decode_request(RESPONSES_API, b"", f'{{"model": "auto", {fields}}}'.encode())


@pytest.mark.parametrize(
    ("fields", "key"),
    [
        (RESTRICTION + ', "fedrouter": {}', "fedrouter"),
        (f'"metadata": {{{RESTRICTION}}}, "metadata": null', "metadata"),
        ('"fedrouter": {"max_cost": 1, "max_cost": null}', "max_cost"),
    ],
)
def test_repeated_key_that_would_lift_a_restriction_is_refused(fields, key):
    with pytest.raises(InvalidInputError, match=f'"{key}" twice'):
        decode_fields(fields)


def test_same_key_in_different_objects_is_accepted():
    request = decode_fields(f'{RESTRICTION}, "metadata": {{{RESTRICTION}}}, "input": "fedrouter"')
    assert request.options.allowed_models == ("a",)


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ('"fedrouter": {"allowed_models": {"a": true, "b": false}}', "is an object"),
        (f'"provider_options": {{{RESTRICTION}}}', "inside another field"),
        (f'"metadata": {{"routing": {{{RESTRICTION}}}}}', "inside another field"),
    ],
)
def test_restriction_that_would_be_misread_is_refused(fields, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        decode_fields(fields)


def test_named_model_with_upstream_fallbacks_is_refused():
    with pytest.raises(InvalidInputError, match="would let an upstream choose"):
        decode_request(RESPONSES_API, b"", b'{"model": "a", "models": ["b"]}')


# Few values, so that the prompt often equals another field or a key.
PROMPTS = st.sampled_from(["auto", "model", "fedrouter", "}", [{}], [{"role": "user", "content": "long " * 30}]])
FIELDS = st.fixed_dictionaries(
    {"model": st.just("auto")},
    optional={"input": PROMPTS, "other": PROMPTS, "fedrouter": st.just({"client": "auto"}), "stream": st.booleans()},
)


@given(FIELDS.flatmap(lambda fields: st.permutations(list(fields.items()))), st.sampled_from([None, 1]))
def test_prompt_is_forwarded_wherever_it_stands_and_whatever_was_cached(items, indent):
    body, expected_fields = json.dumps(fields := dict(items), indent=indent).encode() + b"\n", dict(items)
    expected_fields.pop("fedrouter", None)
    for _ in range(2):
        request = decode_request(RESPONSES_API, b"", body)
        assert list(json.loads(msgspec.json.encode(request.document)).items()) == list(expected_fields.items())
        assert (request.messages, request.is_stream) == (fields.get("input"), fields.get("stream", False))
        assert request.options.client == ("auto" if "fedrouter" in fields else None)
        request.release_body()


def test_repeated_prompt_is_decided_and_forwarded_by_its_last_value():
    request = decode_fields('"input": "first", "input": "second"')
    assert (request.messages, bytes(request.document["input"])) == ("second", b'"second"')
