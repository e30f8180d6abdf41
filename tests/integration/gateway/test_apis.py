"""The three APIs with their official clients: answers, streams, usage, tool exchanges and conversations."""

import itertools
import json
import threading

import anthropic
import openai
import pytest

from fedrouter.formats.identifiers import get_short_decision_id
from tests.support.cluster import wait_until
from tests.support.gateway import clear_volatile_state, read_feedback_rows
from tests.support.mock_upstream import (
    DONE_EVENT,
    create_chat_answer,
    create_messages_answer,
    create_responses_answer,
    encode_chunk,
    encode_typed_event,
    reply_with_answer,
    reply_with_error,
    reply_with_events,
    reply_with_json,
)
from tests.support.usage import find_usage_record

QUESTION = {"role": "user", "content": "Draft a lease"}
CALL_ID = "call_0123456789"
ANSWER_FUNCTIONS = {
    "chat": create_chat_answer,
    "responses": create_responses_answer,
    "messages": create_messages_answer,
}
TOOL_TURNS = {
    "chat": [
        {"role": "assistant", "content": None, "tool_calls": [{"id": CALL_ID, "type": "function"}]},
        {"role": "tool", "tool_call_id": CALL_ID, "content": "found"},
    ],
    "responses": [
        {"type": "function_call", "call_id": CALL_ID, "name": "search", "arguments": "{}"},
        {"type": "function_call_output", "call_id": CALL_ID, "output": "found"},
    ],
    "messages": [
        {"role": "assistant", "content": [{"type": "tool_use", "id": CALL_ID, "name": "search", "input": {}}]},
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": CALL_ID, "content": "found"}]},
    ],
}
for_each_api = pytest.mark.parametrize("api", ANSWER_FUNCTIONS)
for_each_mode = pytest.mark.parametrize("is_stream", [False, True])


@pytest.fixture
def anthropic_client(gateway):
    with anthropic.Anthropic(base_url=gateway.url, api_key=gateway.token, max_retries=0) as client:
        yield client


@pytest.fixture
def send_request(gateway, anthropic_client):
    def send(api, is_stream=False, messages=(QUESTION,), **routing):
        arguments = {"model": "auto", "stream": is_stream, "extra_body": {"fedrouter": routing}}
        if api == "responses":
            return gateway.client.responses.create(input=messages, **arguments)
        resource = gateway.client.chat.completions if api == "chat" else anthropic_client.messages
        return resource.create(messages=messages, max_tokens=100, **arguments)

    return send


@pytest.fixture
def fetch_decision(send_request):
    def fetch(api, is_stream=False, *arguments, **routing):
        reply = send_request(api, is_stream, *arguments, **routing)
        return (list(reply) if is_stream else [reply])[0].fedrouter

    return fetch


@pytest.mark.parametrize("api", ["responses", "messages"])
def test_stream_that_fails_after_opening_an_empty_text_falls_back(upstream, services, fetch_decision, api):
    events = ANSWER_FUNCTIONS[api](services.models[0])[1][:3]
    upstream.handlers[services.models[0]] = reply_with_events(*events, 0.05, encode_typed_event("error"))
    assert fetch_decision(api, True)["model"] == services.models[1]


def test_start_of_a_text_is_forwarded_after_many_keep_alives(anthropic_client, upstream, services):
    first_event, ping_event, *events = create_messages_answer(services.models[0])[1]
    upstream.handlers[services.models[0]] = reply_with_events(first_event, *[ping_event] * 40, *events)
    with anthropic_client.messages.stream(model="auto", messages=[QUESTION], max_tokens=100) as stream:
        assert stream.get_final_text() == "one two"


@for_each_mode
@pytest.mark.parametrize("fields", [{"finish_reason": "error"}, {"error": {"code": 502}}])
def test_error_inside_a_choice_falls_back(upstream, services, fetch_decision, fields, is_stream):
    choice = {"index": 0, "delta" if is_stream else "message": {"role": "assistant", "content": ""}, **fields}
    body = json.dumps({"choices": [choice]}).encode()
    upstream.handlers[services.models[0]] = reply_with_events(
        b"data: %b\n\n%b" % (body, DONE_EVENT) if is_stream else body
    )
    assert fetch_decision("chat", is_stream)["model"] == services.models[1]


def test_error_inside_a_choice_after_content_keeps_the_providers_usage(gateway, upstream, services, send_request):
    model, usage = services.models[0], {"prompt_tokens": 3, "completion_tokens": 2, "cost": 0.42}
    events = encode_chunk(model, "one"), encode_chunk(model, "", "error"), encode_chunk(model, usage=usage)
    upstream.handlers[model] = reply_with_events(*events, DONE_EVENT)
    first_chunk, last_chunk = send_request("chat", True)
    record = find_usage_record(gateway.data_directory, get_short_decision_id(first_chunk.fedrouter["decision_id"]))
    assert (last_chunk.choices[0].finish_reason, record.cost) == ("error", 0.42)


def test_failed_response_without_an_error_object_falls_back(upstream, services, fetch_decision):
    upstream.handlers[services.models[0]] = reply_with_events(b'{"status": "failed", "error": null, "output": []}')
    assert fetch_decision("responses")["model"] == services.models[1]


def test_repeated_beta_header_is_forwarded_whole(gateway, upstream):
    headers = [("anthropic-beta", "first"), ("anthropic-beta", "second")]
    gateway.http.post("/v1/messages", headers=headers, json={"model": "auto", "messages": [QUESTION]})
    assert upstream.requests[0][0]["anthropic-beta"] == "first,second"


def test_openai_client_reads_responses(gateway, upstream):
    assert gateway.client.responses.create(model="auto", input="Draft a lease").output_text == "one two"
    with gateway.client.responses.stream(model="auto", input="Draft a lease") as stream:
        assert stream.get_final_response().output_text == "one two"
    with pytest.raises(openai.BadRequestError, match="background"):
        gateway.client.responses.create(model="auto", input="Draft a lease", background=True)


def test_anthropic_client_reads_messages(anthropic_client, upstream):
    request = {"model": "auto", "messages": [QUESTION], "max_tokens": 100}
    assert anthropic_client.beta.messages.create(**request, betas=["some-beta"]).content[0].text == "one two"
    with anthropic_client.messages.stream(**request) as stream:
        assert stream.get_final_text() == "one two"
    headers = upstream.requests[0][0]
    assert (headers["x-api-key"], headers["anthropic-beta"]) == ("provider-key", "some-beta")
    assert headers["anthropic-version"] == anthropic_client.default_headers["anthropic-version"]
    with pytest.raises(anthropic.AuthenticationError):
        anthropic_client.with_options(api_key="wrong").messages.create(**request)


@for_each_api
@for_each_mode
def test_feedback_needs_only_a_grade(gateway, upstream, fetch_decision, api, is_stream):
    matter = f"{api}-{is_stream}"
    decision = fetch_decision(api, is_stream, client="Acme", matter=matter)
    gateway.client.post("/feedback", body={"decision_id": decision["decision_id"], "quality": 0.5}, cast_to=object)
    (row,) = [row for row in read_feedback_rows(gateway.data_directory) if row["matter"] == matter]
    assert (row["client"], row["quality"], row["input_tokens"], row["output_tokens"]) == ("Acme", 0.5, 3, 2)
    assert row["cost"] == pytest.approx((2 * 0.01 + 1 * 0.001 + 2 * 0.1) / 1e6)
    assert (row["cached_tokens"], row["cost_source"], row["price_version"]) == (1, "firm_price", None)
    assert b"Acme" not in upstream.requests[0][1]


@for_each_api
@for_each_mode
def test_tool_exchange_stays_on_the_fallback(upstream, services, fetch_decision, api, is_stream):
    upstream.handlers = {services.models[0]: reply_with_error(503), services.models[1]: reply_with_answer(CALL_ID)}
    assert fetch_decision(api, is_stream)["model"] == services.models[1]
    upstream.reset()
    # Another conversation starts with the same question, on another model.
    assert fetch_decision(api, is_stream)["model"] == services.models[0]
    messages = [QUESTION, *TOOL_TURNS[api]]
    decision = fetch_decision(api, is_stream, messages)
    assert (decision["model"], decision["reasons"]) == (services.models[1], ["held_for_tool_exchange"])
    assert fetch_decision(api, is_stream, messages, allowed_models=services.models[2:])["model"] == services.models[2]
    max_cost = 0.99 * decision["expected_cost"]
    assert fetch_decision(api, is_stream, messages, max_cost=max_cost)["model"] == services.models[0]


@for_each_mode
@pytest.mark.parametrize("reference", [{"type": "item_reference", "id": "fc_1"}, {"id": "fc_1"}])
def test_item_reference_keeps_the_tool_exchange_on_its_model(upstream, services, fetch_decision, reference, is_stream):
    upstream.handlers[services.models[1]] = reply_with_answer(CALL_ID)
    fetch_decision("responses", is_stream, allowed_models=services.models[1:2])
    for messages in ([QUESTION, reference, TOOL_TURNS["responses"][1]], [reference | {"id": "msg_1"}, QUESTION]):
        decision = fetch_decision("responses", is_stream, messages)
        assert (decision["model"], decision["reasons"]) == (services.models[1], ["held_for_tool_exchange"])


@for_each_api
@for_each_mode
def test_tool_exchange_keeps_its_model_after_a_reboot(gateway, upstream, services, fetch_decision, api, is_stream):
    upstream.handlers[services.models[1]] = reply_with_answer(CALL_ID)
    fetch_decision(api, is_stream, allowed_models=services.models[1:2])
    clear_volatile_state(gateway.data_directory)
    assert fetch_decision(api, is_stream, [QUESTION, *TOOL_TURNS[api]])["model"] == services.models[1]


def test_conversations_with_the_same_counter_as_tool_id_keep_their_models(upstream, services, fetch_decision):
    upstream.handlers = dict.fromkeys(services.models, reply_with_answer(tool_id := "functions.search:0"))
    questions = {model: {"role": "user", "content": f"Ask {model}"} for model in services.models[1:]}
    for model, question in questions.items():
        fetch_decision("chat", False, [question], allowed_models=[model])
    turns = [TOOL_TURNS["chat"][0], TOOL_TURNS["chat"][1] | {"tool_call_id": tool_id}]
    for model, question in questions.items():
        assert fetch_decision("chat", False, [question, *turns])["model"] == model


def test_stopped_responses_stream_keeps_its_usage_and_its_model(gateway, upstream, services, send_request):
    deltas = [
        encode_typed_event(f"response.{name}.delta", delta="x" * 400)
        for name in ("output_text", "function_call_arguments")
    ]
    start = create_responses_answer("mock")[1][0]
    upstream.handlers[services.models[1]] = reply_with_events(start, *deltas, threading.Event())
    with send_request("responses", True, allowed_models=services.models[1:2]) as stream:
        event, _, _ = itertools.islice(stream, 3)
    decision_id = get_short_decision_id(event.fedrouter["decision_id"])
    record = wait_until(lambda: find_usage_record(gateway.data_directory, decision_id))
    assert (record.output_tokens, record.is_estimate) == (200, True)
    upstream.reset()
    reply = gateway.client.responses.create(model="auto", input="Continue", previous_response_id=event.response.id)
    assert reply.model == services.models[1]


def test_stored_response_continues_on_its_model_and_counts_toward_the_size(gateway, upstream, services):
    first = gateway.client.responses.create(model=services.models[3], input="word " * 800)
    second = gateway.client.responses.create(model="auto", input="Continue", previous_response_id=first.id)
    assert (second.model, second.fedrouter["input_tokens"]) == (services.models[3], 1003)


def test_instructions_and_tools_count_once_in_a_chain_of_stored_responses(gateway, upstream):
    fields = {"instructions": "word " * 800, "tools": [{"type": "function", "name": "x" * 369}], "input": "Continue"}
    token_counts = []
    for _ in range(4):
        reply = gateway.client.responses.create(model="auto", **fields)
        token_counts.append(reply.fedrouter["input_tokens"])
        fields["previous_response_id"] = reply.id
    assert token_counts == [1102, 1105, 1108, 1111]


@pytest.mark.parametrize("has_conversation", [False, True])
def test_stored_turns_keep_their_size_when_the_instructions_change(gateway, upstream, has_conversation):
    fields, token_counts = {"conversation": "conv_0123456789"} if has_conversation else {}, []
    for instructions in ("", "word " * 1600, "word " * 400, ""):
        reply = gateway.client.responses.create(model="auto", input="word " * 80, instructions=instructions, **fields)
        token_counts.append(reply.fedrouter["input_tokens"])
        fields = fields if has_conversation else {"previous_response_id": reply.id}
    assert token_counts == [100, 2201, 802, 403]


@for_each_mode
def test_stored_answer_counts_toward_the_size(gateway, upstream, services, send_request, is_stream):
    reply, events = create_responses_answer(services.models[0])
    content = b"".join(events) if is_stream else json.dumps(reply).encode()
    upstream.handlers[services.models[0]] = reply_with_events(content.replace(b"one two", b"word " * 800))
    list(send_request("responses", is_stream))
    upstream.reset()
    second = gateway.client.responses.create(model="auto", input="Continue", previous_response_id=reply["id"])
    assert second.fedrouter["input_tokens"] == 1005


@for_each_mode
def test_paused_server_tool_continues_on_its_model(upstream, services, fetch_decision, is_stream):
    call = {"type": "server_tool_use", "id": "srvtoolu_0123456789", "name": "web_search", "input": {}}
    reply, events = create_messages_answer(services.models[2], call["id"])
    content = b"".join(events) if is_stream else json.dumps(reply).encode()
    upstream.handlers[services.models[2]] = reply_with_events(content.replace(b'"tool_use"', b'"server_tool_use"'))
    fetch_decision("messages", is_stream, allowed_models=services.models[2:3])
    # Another conversation starts with the same question, on another model.
    assert fetch_decision("messages")["model"] == services.models[0]
    decision = fetch_decision("messages", is_stream, [QUESTION, {"role": "assistant", "content": [call]}])
    assert (decision["model"], decision["reasons"]) == (services.models[2], ["held_for_tool_exchange"])


@pytest.mark.parametrize("api", ["responses", "messages"])
def test_upstream_without_the_api_loses_only_that_traffic(upstream, services, fetch_decision, api):
    upstream.handlers[services.models[0]] = reply_with_error(404)
    decisions = [fetch_decision(api) for _ in range(4)]
    assert upstream.requested_models == [*services.models[:2] * 3, services.models[1]]
    assert (decisions[3]["skipped_models"], decisions[3]["reasons"]) == ([services.models[0]], ["skipped_incapable"])
    upstream.reset()
    assert fetch_decision("chat")["model"] == services.models[0]


@pytest.mark.parametrize("api", ["responses", "messages"])
def test_error_after_the_announcement_falls_back(upstream, services, fetch_decision, api):
    error_event = encode_typed_event("error", message="overloaded")
    upstream.handlers[services.models[0]] = reply_with_events(ANSWER_FUNCTIONS[api]("mock")[1][0], error_event)
    assert fetch_decision(api, True)["model"] == services.models[1]


@for_each_api
def test_stream_without_its_last_event_raises(upstream, services, send_request, api):
    # A chat stream's last necessary event is the one with `finish_reason`.
    gate, events = threading.Event(), ANSWER_FUNCTIONS[api]("mock")[1][: 1 if api == "chat" else -1]
    upstream.handlers[services.models[0]] = reply_with_events(*events, gate)
    stream = send_request(api, True)
    gate.set()
    with pytest.raises((openai.APIError, anthropic.APIError), match="the answer is incomplete"):
        list(stream)


@pytest.mark.parametrize("fields", [{"truncation": "auto"}, {"context_management": [{"type": "compaction"}]}, {}])
def test_chain_that_outgrows_its_model_stays_only_if_the_provider_truncates_it(gateway, upstream, services, fields):
    reply = create_responses_answer(services.models[0])[0]
    reply["output"][0]["content"][0]["text"] = "word" * 13_000
    upstream.handlers[services.models[0]] = reply_with_json(reply)
    first = gateway.client.responses.create(model="auto", input="Draft a lease")
    second = gateway.client.responses.create(
        model="auto", input="Continue", previous_response_id=first.id, extra_body=fields or {"truncation": "disabled"}
    )
    assert first.fedrouter["model"] == services.models[0]
    assert (second.fedrouter["model"] == services.models[0]) == bool(fields)


@pytest.mark.parametrize(
    ("fields", "token_count"),
    [
        ({"truncation": "auto"}, 3 + 1 + 2),
        ({"context_management": [{"type": "compaction"}]}, 3 + 1 + 2),
        ({"truncation": "disabled"}, 100 + 1 + 2),
    ],
)
def test_truncated_chain_has_the_size_that_its_provider_reports(gateway, upstream, fields, token_count):
    first = gateway.client.responses.create(model="auto", input="word" * 100, extra_body=fields)
    second = gateway.client.responses.create(model="auto", input="Continue", previous_response_id=first.id)
    assert second.fedrouter["input_tokens"] == token_count


@pytest.mark.parametrize("has_reference", [False, True])
def test_chain_that_enables_truncation_late_can_move_to_a_smaller_model(gateway, upstream, services, has_reference):
    first = gateway.client.responses.create(model=services.models[3], input="word" * 13_000)
    fields = {"input": "Continue", "previous_response_id": first.id}
    fields = {"input": [{"id": "msg_1"}, QUESTION]} if has_reference else fields
    second = gateway.client.responses.create(
        model="auto", truncation="auto", extra_body={"fedrouter": {"allowed_models": services.models[:2]}}, **fields
    )
    assert second.fedrouter["model"] == services.models[0]
