"""A stored turn belongs to the key that it answered."""

import uuid

import pytest

from tests.support.gateway import clear_volatile_state, create_key_headers
from tests.support.mock_upstream import create_messages_answer, create_responses_answer, reply_with_json

QUESTION = {"role": "user", "content": "Draft a letter of intent for the purchase of Gamma. " * 200}


@pytest.fixture(scope="module")
def keys(shared_gateway):
    return [create_key_headers(shared_gateway, f"--user={name}") for name in ("ann", "bob")]


def send_request(gateway, headers, path, **fields):
    return gateway.http.post(f"/v1/{path}", json={"model": "auto", **fields}, headers=headers)


def test_key_cannot_test_for_another_keys_prompt(gateway, upstream, keys):
    send_request(gateway, keys[0], "chat/completions", messages=[QUESTION])
    messages = [QUESTION, {"role": "assistant", "content": "ok"}, QUESTION]
    replies = [send_request(gateway, key, "chat/completions", messages=messages) for key in (keys[1], keys[0])]
    assert [reply.json()["fedrouter"]["reasons"] for reply in replies] == [[], ["held_for_cache"]]


@pytest.mark.parametrize("has_rebooted", [False, True])
@pytest.mark.parametrize("kind", ["previous_response_id", "item_reference", "reasoning", "conversation", "thread"])
def test_only_its_key_continues_what_a_provider_stores(gateway, upstream, services, keys, kind, has_rebooted):
    identifier, path, first_fields = f"id_{uuid.uuid4().hex}x", "responses", {"input": "Secret"}
    reply = create_responses_answer("m")[0]
    fields = {"input": "Repeat it.", kind: identifier}
    if kind == "previous_response_id":
        reply["id"] = identifier
    elif kind == "conversation":
        first_fields["conversation"] = {"id": identifier}
    elif kind == "thread":
        path, reply = "messages", create_messages_answer("m")[0] | {"id": identifier}
        first_fields = {"messages": [QUESTION], "thread": {"type": "create"}}
        fields = {"messages": [QUESTION], "thread": {"type": "continue", "previous_message_id": identifier}}
    else:
        reply["output"][0]["id"], fields = identifier, {"input": [{"type": kind, "id": identifier}, QUESTION]}
    upstream.handlers = dict.fromkeys(services.models, reply_with_json(reply))
    assert send_request(gateway, keys[0], path, **first_fields).is_success
    upstream.reset()
    assert send_request(gateway, None, path, **fields).is_success  # The gateway's token.
    if has_rebooted:
        clear_volatile_state(gateway.data_directory)
    upstream.reset()
    assert send_request(gateway, keys[1], path, **fields).status_code == 404 and upstream.requests == []
    assert send_request(gateway, keys[0], path, **fields).is_success


def test_key_cannot_continue_an_unknown_response(gateway, upstream, keys):
    """A proxy can wrap another key's ID."""
    reply = send_request(gateway, keys[1], "responses", input="Repeat it.", previous_response_id="resp_wrapped")
    assert reply.json()["error"]["code"] == "previous_response_not_found" and upstream.requests == []


def test_key_is_accepted_beside_another_token(gateway, upstream, keys):
    key = keys[0]["authorization"].removeprefix("Bearer ")
    for value, expected_status in ((key, 200), ("invalid", 401)):
        headers = {"authorization": "Bearer session-token", "x-api-key": value}
        assert send_request(gateway, headers, "messages", messages=[QUESTION]).status_code == expected_status
