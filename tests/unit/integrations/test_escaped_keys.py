"""JSON may spell a letter of a key as an escape. See journal/bug-escaped-key-lifts-restriction.md."""

import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.gateway.requests import decode_request
from fedrouter.integrations.rules.apis import RESPONSES_API

ESCAPED_KEY = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the check searches for plain bytes")


@pytest.mark.parametrize("key", [b"fedrouter", pytest.param(rb"fedr\u006futer", marks=ESCAPED_KEY)])
def test_repeated_key_is_refused_in_any_spelling(key):
    body = b'{"model": "auto", "input": "Draft a lease", "fedrouter": {"allowed_models": ["a"]}, "%b": {}}' % key
    with pytest.raises(InvalidInputError, match="twice"):
        decode_request(RESPONSES_API, b"", body)
