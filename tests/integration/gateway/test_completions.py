"""The gateway as the official `openai` client sees it. Its default cost_weight selects the cheapest model."""

import asyncio
import contextlib
import http.client
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
import jsonschema
import openai
import psutil
import pytest
from aiohttp import web

from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion, read_feedback_rows
from tests.support.mock_upstream import (
    DONE_EVENT,
    USAGE,
    create_chat_answer,
    encode_chunk,
    reply_with_error,
    reply_with_events,
    reply_with_json,
)

MESSAGES = [{"role": "user", "content": "Draft a lease"}]


def test_reply_names_model_version_and_decision(gateway, upstream, services):
    response = gateway.client.chat.completions.with_raw_response.create(model="auto", messages=MESSAGES)
    completion = response.parse()
    decision = completion.fedrouter
    assert completion.choices[0].message.content == "one two"
    assert completion.usage.to_dict() == USAGE
    assert completion.model == decision["model"] == response.headers["x-fedrouter-model"] == services.models[0]
    assert decision["table_version"] == int(response.headers["x-fedrouter-table-version"]) == services.table_version
    assert decision["decision_id"] == response.headers["x-fedrouter-decision-id"]
    assert response.headers["x-request-id"] == "request-1"


def test_unknown_fields_are_forwarded_byte_exact(gateway, upstream, services):
    fields = (
        b'"messages":[ {"role":"user", "content":"caf\\u00e9 \xc3\xa9\\/"} ],"stream_options":{"include_usage": true},'
        b'"max_completion_tokens":7,"invented":[1.10, 1e400, 123456789012345678901234567890, -0],"seed":null'
    )
    response = gateway.http.post("/v1/chat/completions", content=b'{"model":"auto",%b,"fedrouter":{}}' % fields)
    assert response.status_code == 200
    assert upstream.requests[0][1] == b'{"model":"%b",%b}' % (services.models[0].encode(), fields)


def test_each_upstream_gets_only_its_own_key(gateway, upstream, services):
    for model in services.models[:2]:
        create_completion(gateway, model=model, extra_headers={"openai-organization": "firm"})
    assert upstream.requested_models == list(services.models[:2])
    assert [headers.get("authorization") for headers, _ in upstream.requests] == ["Bearer provider-key", None]
    assert not any("cookie" in headers or "openai-organization" in headers for headers, _ in upstream.requests)


def test_routing_parameters_apply_per_request(gateway, upstream, services):
    def route_request(**routing):
        return create_completion(gateway, routing=routing).fedrouter

    cheapest, best = route_request(), route_request(cost_weight=0)
    assert best["expected_quality"] > cheapest["expected_quality"] and best["expected_cost"] > cheapest["expected_cost"]
    min_quality, max_cost = cheapest["expected_quality"] + 0.01, best["expected_cost"] * 0.99
    assert route_request(min_quality=min_quality)["expected_quality"] >= min_quality
    assert route_request(cost_weight=0, max_cost=max_cost)["expected_cost"] <= max_cost
    assert route_request(allowed_models=services.models[2:])["model"] == services.models[2]


@pytest.mark.parametrize(
    ("fields", "status", "code"),
    [
        ({"fedrouter": {"allowed_models": []}}, 422, "no_allowed_model"),
        ({"fedrouter": {"allowed_models": ["model-02"]}}, 422, "no_allowed_model"),  # In the pool, with no upstream.
        ({"model": "model-01", "fedrouter": {"allowed_models": ["model-05"]}}, 422, "no_allowed_model"),
        ({"fedrouter": {"max_cost": 0}}, 422, "no_allowed_model"),
        ({"fedrouter": {"allowed_model": ["model-05"]}}, 400, "invalid_input"),
        ({"allowed_models": ["model-05"]}, 400, "invalid_input"),
        ({"allowedModels": ["model-05"]}, 400, "invalid_input"),
        ({"FedRouter": {"allowed_models": ["model-05"]}}, 400, "invalid_input"),
        ({"metadata": {"allowed_models": "model-05"}}, 400, "invalid_input"),
        ({"metadata": {"fedrouter": '{"allowed_models": ["model-05"]}'}}, 400, "invalid_input"),
        ({"fedrouter": {"max_cost": 1}, "metadata": {"fedrouter": {"max_cost": 2}}}, 400, "invalid_input"),
        ({"fedrouter": {"max_cost": 1}, "models": ["other/model"]}, 400, "invalid_input"),
        ({"fedrouter": {"matter": "line\nbreak"}}, 400, "invalid_input"),
        ({"fedrouter": {"input_tokens": -1}}, 400, "invalid_input"),
        ({"fedrouter": {"cost_weight": -1}}, 400, "invalid_input"),
        ({"fedrouter": {"min_table_version": 2**52}}, 503, "table_too_old"),
        ({"model": "gpt"}, 404, "model_not_found"),
        ({"model": None}, 400, "invalid_input"),
        ({"messages": []}, 400, "invalid_input"),
        ({"messages": "text"}, 400, "invalid_input"),
        ({"stream": "yes"}, 400, "invalid_input"),
    ],
)
def test_refused_request_reaches_no_upstream(gateway, upstream, fields, status, code):
    response = gateway.http.post("/v1/chat/completions", json={"model": "auto", "messages": MESSAGES, **fields})
    assert (response.status_code, response.json()["error"]["code"]) == (status, code)
    assert upstream.requests == []


@pytest.mark.parametrize("container", ["metadata", "litellm_metadata", "extra_body"])
def test_nested_restriction_is_applied_and_not_forwarded(gateway, upstream, services, container):
    fields = {container: {"fedrouter": {"allowed_models": services.models[2:], "client": "Acme"}, "user": "1"}}
    gateway.client.chat.completions.create(model="auto", messages=MESSAGES, extra_body=fields)
    expected_body = {"model": services.models[2], "messages": MESSAGES, container: {"user": "1"}}
    assert [json.loads(body) for _, body in upstream.requests] == [expected_body]


@pytest.mark.parametrize(
    "arguments", [{"extra_headers": {"X-FedRouter-Allowed-Models": "a"}}, {"extra_query": {"allowed_models": "a"}}]
)
def test_restriction_outside_the_body_is_refused(gateway, upstream, arguments):
    with pytest.raises(openai.BadRequestError, match="belong in the object"):
        create_completion(gateway, **arguments)
    assert upstream.requests == []


def test_max_cost_counts_the_whole_prompt(gateway, upstream, services):
    model = services.models[3]
    routing = {"max_cost": 1.2 * create_completion(gateway, model=model).fedrouter["expected_cost"]}
    assert create_completion(gateway, model=model, routing=routing).model == model
    with pytest.raises(openai.UnprocessableEntityError, match="max_cost"):
        messages = [{"role": "system", "content": "word " * 30_000}, *MESSAGES]
        create_completion(gateway, model=model, routing=routing, messages=messages)
    assert len(upstream.requests) == 2


def test_max_cost_counts_every_answer_and_feedback_only_one(gateway, upstream):
    routing = {"max_cost": 3 * create_completion(gateway).fedrouter["expected_cost"]}
    decision_id = create_completion(gateway, routing=routing, n=2).fedrouter["decision_id"]
    with pytest.raises(openai.UnprocessableEntityError, match="max_cost"):
        create_completion(gateway, routing=routing, n=20)
    assert "cost is needed" in gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1}).text


def test_models_and_token(gateway, upstream, services):
    assert [model.id for model in gateway.client.models.list()] == ["auto", *services.models]
    assert gateway.client.models.retrieve("auto").id == "auto"
    for path in ("/v1/chat/completions", "/v1/responses", "/v1/messages", "/v1/feedback", "/v1/models"):
        assert gateway.http.post(path, headers={"authorization": "Bearer wrong"}).status_code == 401
    assert httpx.get(f"{gateway.url}/healthz", trust_env=False).status_code == 200


def test_only_the_embedding_input_of_a_long_prompt_is_truncated(gateway, upstream, services):
    contract = "Der Mieter zahlt für die Räume. " * 10_000
    create_completion(gateway, contract)
    assert contract.startswith(services.embeddings.inputs[-1]) and len(services.embeddings.inputs[-1]) < 8192
    assert json.loads(upstream.requests[0][1])["messages"][0]["content"] == contract


def test_content_parts_null_content_and_tool_message(gateway, upstream, services):
    image = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A" * 2_000_000}}
    messages = [
        {"role": "user", "content": [{"type": "text", "text": "one"}, image, {"type": "text", "text": "two"}]},
        {"role": "assistant", "content": None, "tool_calls": []},
        {"role": "tool", "tool_call_id": "1", "content": "result"},
    ]
    assert create_completion(gateway, messages=messages).model == services.models[0]
    assert services.embeddings.inputs[-1] == "one\ntwo"
    assert json.loads(upstream.requests[0][1])["messages"] == messages


@pytest.mark.parametrize(
    ("word_count", "max_tokens", "model_index"), [(100_000, 1, 2), (20_000, 1, 1), (1, 17_000.0, 1)]
)
def test_model_with_small_context_is_excluded(gateway, upstream, services, word_count, max_tokens, model_index):
    messages = [{"role": "assistant", "content": "the " * word_count}, {"role": "user", "content": "continue"}]
    create_completion(gateway, messages=messages, max_completion_tokens=max_tokens)
    assert upstream.requested_models == [services.models[model_index]]


def test_prompt_above_every_allowed_context_is_refused(gateway, upstream, services):
    with pytest.raises(openai.BadRequestError, match="context_tokens=16000"):
        create_completion(gateway, "the " * 100_000, model=services.models[0])
    assert upstream.requests == []


async def reply_with_html(request, fields):
    return web.Response(text="<html>")


async def reply_with_redirect(request, fields):
    return web.Response(status=307, headers={"location": str(request.url)})


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize(
    "handler",
    [
        *map(reply_with_error, (200, 400, 401, 403, 413, 422, 429, 503, 529)),
        *map(reply_with_json, ({}, [], {"status": "ok"}, {"choices": []}, {"choices": [None]})),
        reply_with_events(encode_chunk("mock", ""), DONE_EVENT),
        reply_with_events(encode_chunk("mock", ""), b'data: {"error": {"message": "overloaded"}}\n\n', DONE_EVENT),
        reply_with_events(b": comment\n\n", b"data: {", "abort"),
        reply_with_events(b'data: {"error": {"message": "overloaded"}}\n\n'),
        reply_with_html,
        reply_with_redirect,
    ],
)
def test_failure_before_first_content_falls_back(gateway, upstream, services, handler, is_stream):
    upstream.handlers[services.models[0]] = handler
    result = create_completion(gateway, stream=is_stream, stream_options={"include_usage": True})
    decision = (list(result) if is_stream else [result])[0].fedrouter
    assert (decision["model"], decision["failed_models"]) == (services.models[1], [services.models[0]])
    assert upstream.requested_models == list(services.models[:2])


def test_decision_id_names_the_fallback_in_feedback_and_audit(gateway, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_error(503)
    decision_id = create_completion(gateway).fedrouter["decision_id"]
    feedback = {"decision_id": decision_id, "quality": 0.5, "cost": 0.01, "matter": "m-1"}
    for _ in range(2):
        assert gateway.http.post("/v1/feedback", json=feedback).json()["model"] == services.models[1]
    assert gateway.http.post("/v1/feedback", json=feedback | {"quality": 1}).status_code == 409
    assert gateway.http.post("/v1/feedback", json=feedback | {"decision_id": "0" * 20 + "-0"}).status_code == 404
    rows = read_feedback_rows(gateway.data_directory)
    assert [(row["model"], row["matter"]) for row in rows if decision_id.split(".")[0] == row["query_id"]] == [
        (services.models[1], "m-1")
    ]
    arguments = "--credentials", services.federation.credentials_path, "--data-directory", gateway.data_directory
    assert json.loads(run_command("audit", "explain", decision_id, *arguments, "--json").stdout)["model"] == "model-05"


@pytest.mark.parametrize("status", [498, 499, 503, 520, 524, 529])
def test_fallback_stays_within_allowed_models(gateway, upstream, services, status):
    headers = {"retry-after": "7", "retry-after-ms": "7000", "x-should-retry": "true"}
    upstream.handlers[services.models[0]] = reply_with_error(status, headers=headers)
    with pytest.raises(openai.APIStatusError) as caught:
        create_completion(gateway, routing={"allowed_models": services.models[:1]})
    assert (caught.value.status_code, caught.value.code, caught.value.param) == (status, "mock_error", "messages")
    assert {name: caught.value.response.headers[name] for name in headers} == headers
    assert upstream.requested_models == [services.models[0]]


@pytest.mark.parametrize(("status", "attempt_count"), [(400, 4), (422, 4), (429, 3), (500, 3)])
def test_attempts_are_limited(gateway, upstream, services, status, attempt_count):
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(status))
    with pytest.raises(openai.APIStatusError) as caught:
        create_completion(gateway)
    assert caught.value.status_code == status
    assert upstream.requested_models == list(services.models[:attempt_count])


def test_error_page_of_a_proxy_keeps_its_content_type(gateway, upstream, services):
    async def reply_with_error_page(request, fields):
        return web.Response(status=502, body=b"<html>", content_type="text/html")

    upstream.handlers[services.models[0]] = reply_with_error_page
    response = gateway.http.post("/v1/chat/completions", json={"model": services.models[0], "messages": MESSAGES})
    assert (response.status_code, response.headers["content-type"], response.text) == (502, "text/html", "<html>")


def test_client_does_not_repeat_a_call_that_may_be_billed(gateway, upstream, services):
    # Plain JSON would give zero chunks silently.
    upstream.handlers[services.models[0]] = reply_with_json(create_chat_answer("mock")[0])
    with pytest.raises(openai.InternalServerError, match="has no event"):
        client = gateway.client.with_options(max_retries=2)
        client.chat.completions.create(model=services.models[0], messages=MESSAGES, stream=True)
    assert len(upstream.requests) == 1


def test_events_are_flushed_as_they_arrive(gateway, upstream, services):
    model, first_gate, second_gate = services.models[0], threading.Event(), threading.Event()
    second_event = encode_chunk(model, "two").replace(b"\n", b"\r\n")
    upstream.handlers[model] = reply_with_events(
        b": comment\n\n", encode_chunk(model, "[DONE]"), second_event[:9], first_gate, second_event[9:], second_gate,
        encode_chunk(model, usage=USAGE), DONE_EVENT.strip(),
    )  # fmt: skip
    stream = create_completion(gateway, stream=True, stream_options={"include_usage": True}, timeout=30)
    assert stream.response.headers["content-type"] == "text/event-stream"
    assert next(stream).fedrouter["decision_id"] == stream.response.headers["x-fedrouter-decision-id"]
    first_gate.set()
    assert next(stream).choices[0].delta.content == "two"
    second_gate.set()
    assert [(chunk.choices, chunk.usage.to_dict()) for chunk in stream] == [([], USAGE)]


@pytest.mark.parametrize("final_steps", [(), ("abort",), (b'data: {"id": "partial',)])
def test_stream_without_done_raises_and_does_not_fall_back(gateway, upstream, services, final_steps):
    model, gate = services.models[0], threading.Event()
    upstream.handlers[model] = reply_with_events(encode_chunk(model, "half"), gate, *final_steps)
    stream = create_completion(gateway, stream=True)
    assert next(stream).choices[0].delta.content == "half"
    gate.set()
    with pytest.raises(openai.APIError, match="the answer is incomplete"):
        next(stream)
    assert upstream.requested_models == [model]


@pytest.mark.parametrize("is_stream", [False, True])
def test_upstream_is_cancelled_when_the_caller_disconnects(gateway, upstream, services, is_stream):
    model = services.models[0]
    upstream.handlers[model] = reply_with_events(encode_chunk(model, "one"), threading.Event())
    body = json.dumps({"model": "auto", "messages": MESSAGES, "stream": is_stream})
    with contextlib.closing(http.client.HTTPConnection(gateway.url.removeprefix("http://"))) as connection:
        connection.request("POST", "/v1/chat/completions", body, {"authorization": f"Bearer {gateway.token}"})
        wait_until(lambda: upstream.requests)
        if is_stream:
            assert connection.getresponse().readline().startswith(b"data: ")
        assert upstream.cancelled_models == []
    assert wait_until(lambda: upstream.cancelled_models) == upstream.requested_models == [model]


def test_stream_to_an_http_1_0_caller_has_no_chunks(gateway, upstream):
    body, url = json.dumps({"model": "auto", "messages": MESSAGES, "stream": True}), httpx.URL(gateway.url)
    head = f"POST /v1/chat/completions HTTP/1.0\r\nauthorization: Bearer {gateway.token}\r\ncontent-length: {len(body)}"
    with socket.create_connection((url.host, url.port), 30) as connection, connection.makefile("rb") as file:
        connection.sendall(f"{head}\r\n\r\n{body}".encode())
        reply_head, _, events = file.read().partition(b"\r\n\r\n")
    assert b"chunked" not in reply_head and events.startswith(b"data: {") and events.endswith(b"}\n\n" + DONE_EVENT)


@pytest.mark.parametrize(
    ("version", "expected_error"), [("1.0", ConnectionResetError), ("1.1", http.client.IncompleteRead)]
)
def test_killed_worker_leaves_a_stream_without_keep_alive_incomplete(
    start_gateway, services, upstream, version, expected_error
):
    """The official client needs no `[DONE]`, so it would take an orderly close for the end of the answer."""
    model = services.models[0]
    upstream.handlers[model] = reply_with_events(encode_chunk(model, "one"), threading.Event())
    with start_gateway({model: {"base_url": upstream.url}}) as gateway:
        body, url = json.dumps({"model": "auto", "messages": MESSAGES, "stream": True}), httpx.URL(gateway.url)
        head = (
            f"POST /v1/chat/completions HTTP/{version}\r\nhost: a\r\nconnection: close\r\ncontent-length: {len(body)}"
        )
        with (
            socket.create_connection((url.host, url.port), 30) as connection,
            http.client.HTTPResponse(connection) as reply,
        ):
            connection.sendall(f"{head}\r\nauthorization: Bearer {gateway.token}\r\n\r\n{body}".encode())
            reply.begin()
            assert reply.readline().startswith(b"data: {")
            psutil.Process(gateway.process.pid).children()[0].kill()
            with pytest.raises(expected_error):
                reply.read()


def test_slow_caller_slows_the_upstream_and_gets_every_event(gateway, upstream, services):
    event, event_count, sent_events = encode_chunk(services.models[0], "x" * 100_000), 600, []

    async def reply_with_large_stream(request, fields):
        await (response := web.StreamResponse()).prepare(request)
        for _ in range(event_count):
            await response.write(event)
            sent_events.append(None)
        await response.write_eof(DONE_EVENT)
        return response

    upstream.handlers[services.models[0]] = reply_with_large_stream
    request = {"model": "auto", "messages": MESSAGES, "stream": True}
    with gateway.http.stream("POST", "/v1/chat/completions", json=request) as response:
        # Socket buffers hold far less than these 60 MB.
        with pytest.raises(TimeoutError):
            wait_until(lambda: len(sent_events) == event_count, 2)
        assert response.read().partition(b"\n\n")[2] == event * (event_count - 1) + DONE_EVENT


def test_concurrent_callers_get_their_own_answers(gateway, upstream, services):
    async def reply_with_prompt(request, fields):
        content = fields["messages"][0]["content"]
        await asyncio.sleep(int(content) % 7 / 1000)
        return await reply_with_events(encode_chunk("mock", content), DONE_EVENT)(request, fields)

    def fetch_answer(index):
        return [chunk.choices[0].delta.content for chunk in create_completion(gateway, str(index), stream=True)]

    upstream.handlers[services.models[0]] = reply_with_prompt
    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(fetch_answer, range(100))) == [[str(index)] for index in range(100)]


def test_openapi_document_describes_the_replies(gateway, upstream):
    document = httpx.get(f"{gateway.url}/openapi.json", trust_env=False).json()
    request = {"model": "auto", "messages": MESSAGES, "fedrouter": {"cost_weight": 1}}
    completion = gateway.http.post("/v1/chat/completions", json=request)
    feedback = {"decision_id": completion.json()["fedrouter"]["decision_id"], "quality": 1, "cost": 1}
    for path, method, status, response in (
        ("/v1/chat/completions", "post", "200", completion),
        ("/v1/chat/completions", "post", "default", gateway.http.post("/v1/chat/completions", json={})),
        ("/v1/feedback", "post", "200", gateway.http.post("/v1/feedback", json=feedback)),
        ("/v1/feedback", "post", "default", gateway.http.get("/v1/feedback")),
        ("/v1/models", "get", "200", gateway.http.get("/v1/models")),
        ("/v1/models/{model}", "get", "200", gateway.http.get("/v1/models/%61uto")),
    ):
        schema = document["paths"][path][method]["responses"][status]["content"]["application/json"]["schema"]
        jsonschema.validate(response.json(), schema | {"components": document["components"]})
