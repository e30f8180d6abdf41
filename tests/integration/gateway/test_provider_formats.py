"""Replies and errors that real providers send, through a gateway and the official clients."""

import json
import threading
import time

import anthropic
import openai
import pytest
from anthropic.types import ErrorResponse
from openai.types.responses import ResponseErrorEvent

from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.usage import get_month
from fedrouter.integrations.gateway.stream_writer import MAX_HEAD_DELAY_SECONDS
from fedrouter.integrations.usage.report import create_report
from tests.support.cluster import run_command
from tests.support.gateway import create_completion
from tests.support.mock_upstream import (
    DONE_EVENT,
    USAGE,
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
PATHS = ("chat/completions", "responses", "messages")


def post_request(gateway, path, model="auto", **fields):
    messages_field = "input" if path == "responses" else "messages"
    return gateway.http.post(f"/v1/{path}", json={"model": model, messages_field: [QUESTION], **fields})


def list_events(response):
    return [json.loads(line[6:]) for line in response.text.splitlines() if line.startswith("data: {")]


def get_failing_models(gateway):
    return gateway.http.get("/readyz").json()["failing_models"]


def reply_with_filter(path, is_stream):
    """The output filter leaves status 200 and no content. The call uses 3 input tokens and no output."""
    usage = {"input_tokens": 3, "output_tokens": 0}
    if path == "messages":
        reply = {"content": [], "stop_reason": "refusal", "usage": usage}
        events = [
            encode_typed_event("message_start", message={"usage": usage}),
            encode_typed_event("message_delta", delta={"stop_reason": "refusal"}, usage=usage),
            encode_typed_event("message_stop"),
        ]
    elif path == "responses":
        reply = {"output": [], "status": "incomplete", "incomplete_details": {"reason": "content_filter"}}
        events = [encode_typed_event("response.incomplete", response=(reply := reply | {"usage": usage}))]
    else:
        usage = {"prompt_tokens": 3, "completion_tokens": 0}
        reply = {"choices": [{"message": {"content": None}, "finish_reason": "content_filter"}], "usage": usage}
        events = [encode_chunk("mock", "", "content_filter"), encode_chunk("mock", usage=usage), DONE_EVENT]
    return reply_with_events(*events) if is_stream else reply_with_json(reply)


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("path", PATHS)
def test_filtered_empty_answer_falls_back_is_billed_and_teaches_nothing(gateway, upstream, services, path, is_stream):
    model = services.models[0]
    upstream.handlers[model] = reply_with_filter(path, is_stream)
    fields = {"stream": is_stream, "fedrouter": {"matter": (matter := f"filter-{path}-{is_stream}")}}
    for _ in range(4):
        assert post_request(gateway, path, **fields).headers["x-fedrouter-model"] == services.models[1]
    assert upstream.requested_models == list(services.models[:2]) * 4
    rows = create_report(gateway.data_directory, get_month(time.time())).rows
    (row,) = [row for row in rows if (row.model, row.matter) == (model, matter)]
    assert (row.request_count, row.cost) == (0, pytest.approx(4 * 3 * 0.01 / 1e6))
    # Without another model, the caller gets the provider's reply.
    response = post_request(gateway, path, model, **fields)
    assert response.status_code == 200 and ("content_filter" in response.text or "refusal" in response.text)
    assert (list_events(response)[0] if is_stream else response.json())["fedrouter"]["model"] == model


@pytest.mark.parametrize(
    "handler",
    [
        reply_with_error(429, "resource_unavailable"),
        reply_with_error(400, "invalid_image_url"),
        reply_with_events(b'data: {"error": {"code": "invalid_prompt"}}\n\n'),
        reply_with_events(encode_chunk("mock", "half"), b'data: {"error": {"code": 403}}\n\n'),
    ],
)
def test_fault_of_a_request_costs_its_model_no_traffic(gateway, upstream, services, handler):
    upstream.handlers[services.models[0]] = handler
    for _ in range(4):
        post_request(gateway, "chat/completions", stream=True)
    assert upstream.requested_models.count(services.models[0]) == 4 and get_failing_models(gateway) == []


def test_retries_of_one_request_count_as_one_failure(gateway, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_error(500)
    with pytest.raises(openai.InternalServerError):
        client = gateway.client.with_options(max_retries=2)
        client.chat.completions.create(model=services.models[0], messages=[QUESTION])
    assert len(upstream.requests) == 3 and get_failing_models(gateway) == []


def test_tool_exchange_stays_although_its_model_has_refused_others(gateway, upstream, services):
    def send_result(call_id):
        call = {"role": "assistant", "tool_calls": [{"id": call_id}]}
        return create_completion(gateway, messages=[QUESTION, call, {"role": "tool", "tool_call_id": call_id}])

    upstream.handlers[services.models[0]] = reply_with_answer("call_abcdefghij")
    create_completion(gateway)
    upstream.handlers[services.models[0]] = reply_with_error(400)
    assert [send_result("call_other_exchange").model for _ in range(3)] == [services.models[1]] * 3
    upstream.reset()
    assert send_result("call_abcdefghij").model == services.models[0]


def test_chains_of_another_gateway_teach_nothing(gateway, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_error(404)
    for _ in range(4):
        post_request(gateway, "responses", previous_response_id="resp_of_another_gateway")
    assert upstream.requested_models == list(services.models[:2]) * 4


def test_keep_alives_reach_the_caller_and_leave_the_fallback_open(gateway, upstream, services):
    start_event, ping_event, *_ = create_messages_answer("mock")[1]
    steps = [ping_event, 0.5] * int(2 * MAX_HEAD_DELAY_SECONDS + 4)
    upstream.handlers[services.models[0]] = reply_with_events(start_event, *steps, gate := threading.Event())
    with (
        anthropic.Anthropic(base_url=gateway.url, api_key=gateway.token, max_retries=0, timeout=60) as client,
        client.messages.stream(model="auto", messages=[QUESTION], max_tokens=100) as stream,
    ):
        gate.set()  # The head has arrived before any content.
        assert "x-fedrouter-model" not in stream.response.headers
        assert next(stream).fedrouter["model"] == services.models[1]
        assert stream.get_final_text() == "one two"


def test_request_is_sent_again_if_its_idle_connection_closes(start_gateway, upstream, services):
    async def close_reused_connection(request, fields):
        if request.transport in transports:
            request.transport.abort()
        transports.append(request.transport)
        return await reply_with_answer()(request, fields)

    transports, upstream.handlers[services.models[0]] = [], close_reused_connection
    with start_gateway({model: {"base_url": upstream.url} for model in services.models}) as gateway:
        replies = [create_completion(gateway, routing={"client": "Acme"}) for _ in range(4)]
        assert [reply.model for reply in replies] == [services.models[0]] * 4 and len(upstream.requests) > 4
        result = run_command("gateway", "report", "--data-directory", gateway.data_directory, "--client=Acme", "--json")
        (recipient,) = json.loads(result.stdout)["recipients"]
        assert recipient["call_counts"] == {"answer": 4, "embedding": 4, "unanswered": len(upstream.requests) - 4}
        assert get_failing_models(gateway) == []


@pytest.mark.parametrize(
    "start", [b"data: {}\n\n", b"data: { }\n\n", b"data: {broken\n\n", b'data: {"a": 1}\nid: {7}\n\n', b": {}\n\n"]
)
def test_event_before_the_content_leaves_the_stream_valid(gateway, upstream, services, start):
    upstream.handlers[services.models[0]] = reply_with_events(start, *create_chat_answer("mock")[1])
    events = list_events(post_request(gateway, "chat/completions", stream=True))
    assert events[0]["fedrouter"]["model"] == services.models[0] and events[-1]["choices"][0]["finish_reason"] == "stop"


def test_messages_stream_without_content_falls_back(gateway, upstream, services):
    events = create_messages_answer("mock")[1]
    upstream.handlers[services.models[0]] = reply_with_events(events[0], events[-1])
    assert list_events(post_request(gateway, "messages", stream=True))[0]["fedrouter"]["model"] == services.models[1]


@pytest.mark.parametrize("event_type", ["response.failed", "error"])
def test_failed_responses_stream_keeps_its_error_code(gateway, upstream, services, event_type):
    error = {"code": "context_length_exceeded", "message": "too long"}
    event = encode_typed_event(event_type, **(error if event_type == "error" else {"response": {"error": error}}))
    upstream.handlers = dict.fromkeys(services.models, reply_with_events(create_responses_answer("m")[1][0], event))
    with pytest.raises(openai.BadRequestError) as caught:
        gateway.client.responses.create(model="auto", input="Draft a lease", stream=True)
    assert caught.value.code == "context_length_exceeded"


def test_expired_credentials_are_a_failure_of_the_provider(gateway, upstream, services):
    error = {"message": "The security token included in the request is expired"}
    upstream.handlers[services.models[0]] = reply_with_json(error, 403)
    assert [create_completion(gateway).model for _ in range(3)] == [services.models[1]] * 3
    assert get_failing_models(gateway) == [services.models[0]]


@pytest.mark.parametrize(("choice_count", "is_complete"), [(1, True), (2, False)])
def test_stream_without_done_is_complete_once_every_choice_has_finished(
    gateway, upstream, services, choice_count, is_complete
):
    upstream.handlers[services.models[0]] = reply_with_events(*create_chat_answer("mock")[1][:-1])
    response = post_request(gateway, "chat/completions", stream=True, n=choice_count)
    assert response.content.endswith(DONE_EVENT) == is_complete != ("error" in list_events(response)[-1])


@pytest.mark.parametrize("feedback_fields", [{}, {"cost": 0.01}])
@pytest.mark.parametrize("path", ["chat/completions", "messages"])
def test_answer_of_another_model_cannot_be_graded(gateway, upstream, services, path, feedback_fields):
    reply, fields = create_chat_answer("other")[0], {"models": ["other"]}
    if path == "messages":
        reply, fields = create_messages_answer("other")[0], {"fallbacks": "default"}
        reply["usage"]["iterations"] = [{"type": "fallback_message", "model": "other"}]
    upstream.handlers[services.models[0]] = reply_with_json(reply)
    feedback = {"decision_id": post_request(gateway, path, **fields).json()["fedrouter"]["decision_id"], "quality": 1}
    assert gateway.http.post("/v1/feedback", json=feedback | feedback_fields).status_code == 409
    upstream.reset()
    feedback["decision_id"] = post_request(gateway, path, **fields).json()["fedrouter"]["decision_id"]
    assert gateway.http.post("/v1/feedback", json=feedback | feedback_fields).status_code == 200


def test_declared_surcharges_apply_to_a_stream(start_gateway, upstream, services):
    model, surcharges = services.models[0], {"service_tiers": {"priority": 3}}
    events = encode_chunk(model, "one", "stop", service_tier="priority"), encode_chunk(model, usage=USAGE), DONE_EVENT
    upstream.handlers[model] = reply_with_events(*events)
    settings = {"base_url": upstream.url, "input_price": 0, "output_price": 1e6, "surcharges": surcharges}
    with start_gateway({model: settings}) as gateway:
        (chunk,) = create_completion(gateway, stream=True)
        record = find_usage_record(gateway.data_directory, get_short_decision_id(chunk.fedrouter["decision_id"]))
    assert (record.cost, record.cost_source) == (6, "firm_price")


def test_workspace_headers_are_forwarded(gateway, upstream):
    with anthropic.Anthropic(base_url=gateway.url, api_key=gateway.token) as client:
        client.messages.create(model="auto", messages=[QUESTION], max_tokens=9, workspace_id="w", user_profile_id="u")
    assert [upstream.requests[0][0][f"anthropic-{name}-id"] for name in ("workspace", "user-profile")] == ["w", "u"]


def test_own_errors_have_the_shapes_of_the_official_clients(gateway, upstream, services):
    for fields in ({"model": "unknown"}, {"stream": "yes"}, {"fedrouter": {"min_table_version": 2**52}}):
        ErrorResponse.model_validate(post_request(gateway, "messages", **fields).json())
    upstream.handlers[services.models[0]] = reply_with_events(*create_messages_answer("mock")[1][:-1])
    ErrorResponse.model_validate(list_events(post_request(gateway, "messages", stream=True))[-1])
    delta = encode_typed_event("response.output_text.delta", delta="half", sequence_number=4)
    upstream.handlers[services.models[0]] = reply_with_events(create_responses_answer("mock")[1][0], delta)
    event = ResponseErrorEvent.model_validate(list_events(post_request(gateway, "responses", stream=True))[-1])
    assert (event.code, event.sequence_number) == ("upstream_interrupted", 5)
