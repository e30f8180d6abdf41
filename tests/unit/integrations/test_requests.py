import pytest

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
