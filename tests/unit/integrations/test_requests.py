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
