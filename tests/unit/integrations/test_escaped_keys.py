"""JSON may spell a letter of a key as an escape. See journal/bug-escaped-key-lifts-restriction.md."""

import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.gateway.requests import decode_request
from fedrouter.integrations.rules.apis import RESPONSES_API


@pytest.mark.parametrize("key", [b"fedrouter", rb"fedr\u006futer"])
def test_repeated_key_is_refused_in_any_spelling(key):
    body = b'{"model": "auto", "input": "Draft a lease", "fedrouter": {"allowed_models": ["a"]}, "%b": {}}' % key
    with pytest.raises(InvalidInputError, match="twice"):
        decode_request(RESPONSES_API, b"", body)


@pytest.mark.parametrize(
    "fields",
    [
        rb'"input": [{"role": "user", "content": "Draft a lease", "fedr\u006Futer": {"allowed_models": ["a"]}}]',
        rb'"input": "Draft a lease", "tools": [{"fedr\u006futer": {"allowed_models": ["a"]}}]',
    ],
)
def test_misplaced_object_is_refused_in_any_spelling(fields):
    with pytest.raises(InvalidInputError, match="fedrouter"):
        decode_request(RESPONSES_API, b"", b'{"model": "auto", %b}' % fields)


def test_escaped_letter_in_a_text_is_forwarded_as_it_came():
    body = rb'{"model": "auto", "input": "\u0041 lease", "instructions": "\u0042rief", "fedrouter": {"max_cost": 1}}'
    request = decode_request(RESPONSES_API, b"", body)
    assert (bytes(request.document["input"]), request.options.max_cost) == (rb'"\u0041 lease"', 1)
