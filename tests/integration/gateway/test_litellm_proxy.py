"""The plug-in in LiteLLM's real proxy. docs/litellm.md shows how to install it and set LITELLM_PROGRAM."""

import asyncio
import contextlib
import json
import os
import threading

import aiohttp
import httpx
import openai
import pytest

from fedrouter import Router
from fedrouter.formats.identifiers import get_short_decision_id
from tests.support.cluster import wait_until
from tests.support.gateway import (
    clear_shared_memory,
    create_completion,
    create_model_list,
    run_litellm_proxy,
    write_litellm_config,
)
from tests.support.logs import MARKER
from tests.support.mock_upstream import (
    DONE_EVENT,
    create_chat_answer,
    encode_chunk,
    reply_with_error,
    reply_with_events,
)
from tests.support.usage import find_usage_record

pytestmark = pytest.mark.skipif("LITELLM_PROGRAM" not in os.environ, reason="LITELLM_PROGRAM is not set")
MESSAGES = [{"role": "user", "content": MARKER}]


@pytest.fixture(scope="module")
def shared_proxy(services, tmp_path_factory):
    directory = tmp_path_factory.mktemp("litellm")
    model_list = create_model_list(services.models, services.upstream.url)
    model_list.append({"model_name": "direct", "litellm_params": dict(model_list[0]["litellm_params"])})
    write_litellm_config(
        directory, model_list, embedder=services.embedder,
        credentials_path=str(services.federation.credentials_path), models=services.models, cost_weight=1e6,
        fallbacks=[{"auto": ["backup"]}],
    )  # fmt: skip
    # For the pass-through paths.
    environment = {f"{name}_API_BASE": services.upstream.url.removesuffix("/v1") for name in ("ANTHROPIC", "OPENAI")}
    environment |= {f"{name}_API_KEY": "k" for name in ("ANTHROPIC", "OPENAI")}
    with run_litellm_proxy(os.environ["LITELLM_PROGRAM"], directory, environment) as proxy:
        yield proxy


@pytest.fixture
def proxy(shared_proxy):
    clear_shared_memory(shared_proxy.log_path.parent / "data")
    return shared_proxy


@pytest.mark.parametrize("is_stream", [False, True])
def test_headers_name_the_model_that_answered(proxy, upstream, services, is_stream):
    upstream.handlers[services.models[1]] = reply_with_error(503)
    response = proxy.client.chat.completions.with_raw_response.create(
        model="auto", messages=MESSAGES, stream=is_stream,
        extra_body={"fedrouter": {"allowed_models": services.models[1:]}},
    )  # fmt: skip
    assert list(response.parse())
    assert response.headers["x-fedrouter-model"] == upstream.requested_models[-1] == services.models[2]
    assert response.headers["x-fedrouter-table-version"] == str(services.table_version)
    assert not any(b"fedrouter" in body for _, body in upstream.requests)
    directory = proxy.log_path.parent
    with Router(services.federation.credentials_path, directory / "data", floor_directory=directory / "floor") as node:
        assert node.record_feedback(response.headers["x-fedrouter-decision-id"], 1, 0.01).model == services.models[2]


def test_other_groups_are_unaffected(proxy, upstream):
    response = proxy.client.chat.completions.with_raw_response.create(model="backup", messages=MESSAGES)
    assert upstream.requested_models == ["backup"] and "x-fedrouter-model" not in response.headers


@pytest.mark.parametrize(
    "fields",
    [{"fedrouter": {"allowed_models": []}}, {"metadata": {"fedrouter": {"max_cost": 0}}}, {"allowed_models": []}],
)
@pytest.mark.parametrize("group", ["auto", "backup"])
def test_refusal_applies_to_chat_and_responses(proxy, upstream, fields, group):
    with pytest.raises(openai.BadRequestError, match="allowed_models"):
        proxy.client.chat.completions.create(model=group, messages=MESSAGES, extra_body=fields)
    with pytest.raises(openai.BadRequestError, match="allowed_models"):
        proxy.client.responses.create(model=group, input=MARKER, extra_body=fields)
    assert upstream.requests == []


@pytest.mark.parametrize("is_stream", [False, True])
def test_refusal_leads_to_another_model(proxy, upstream, services, is_stream):
    upstream.handlers = dict.fromkeys(services.models[:3], reply_with_error(400))
    assert list(
        create_completion(proxy, stream=is_stream, routing={"client": "Acme", "allowed_models": services.models})
    )
    assert upstream.requested_models == list(services.models)
    assert not any(b"Acme" in body for _, body in upstream.requests)


def test_translated_call_to_another_group_keeps_a_valid_restriction(proxy, upstream, services):
    fields = {"model": "direct", "messages": MESSAGES, "max_tokens": 20}
    response = httpx.post(
        f"{proxy.url}/v1/messages", json=fields | {"fedrouter": {"allowed_models": services.models[:1]}},
        headers={"authorization": f"Bearer {proxy.token}"}, timeout=60, trust_env=False,
    )  # fmt: skip
    assert (response.status_code, upstream.requested_models) == (200, [services.models[0]])


def test_default_cost_weight_applies(proxy, upstream, services):
    assert create_completion(proxy).choices[0].message.content == "one two"
    assert upstream.requested_models == [services.models[0]]


def test_max_tokens_counts_toward_the_context(proxy, upstream, services):
    create_completion(proxy, max_tokens=60_000, routing={"allowed_models": services.models[1:3]})
    assert upstream.requested_models == [services.models[2]]


@pytest.mark.parametrize(("block_type", "media_type"), [("image", "image/png"), ("document", "application/pdf")])
def test_attachment_in_the_anthropic_api_is_not_counted_as_text(proxy, upstream, services, block_type, media_type):
    attachment = {"type": block_type, "source": {"type": "base64", "media_type": media_type, "data": "A" * 1_000_000}}
    messages = [{"role": "user", "content": [attachment, {"type": "text", "text": "Summarize this"}]}]
    routing = {"allowed_models": services.models[1:3]}
    body = {"model": "auto", "messages": messages, "max_tokens": 10, "fedrouter": routing}
    proxy.client.post("/messages", body=body, cast_to=object)
    assert upstream.requested_models == [services.models[1]]


@pytest.mark.parametrize("is_stream", [False, True])
def test_only_an_unrestricted_request_falls_back_to_another_group(proxy, upstream, services, is_stream):
    # This status starts no cooldown in LiteLLM, which would affect the other tests.
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(400))
    with pytest.raises(openai.BadRequestError):
        create_completion(proxy, stream=is_stream, routing={"allowed_models": services.models})
    assert "backup" not in upstream.requested_models
    response = proxy.client.chat.completions.with_raw_response.create(model="auto", messages=MESSAGES, stream=is_stream)
    assert list(response.parse()) and upstream.requested_models[-1] == "backup"
    assert "x-fedrouter-decision-id" not in response.headers


def test_stream_that_fails_before_its_first_chunk_names_the_model_that_answered(proxy, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_events(b'data: {"error": {"message": "x", "code": 503}}\n\n')
    response = proxy.client.chat.completions.with_raw_response.create(model="auto", messages=MESSAGES, stream=True)
    assert list(response.parse())
    assert response.headers.get("x-fedrouter-model", "backup") == upstream.requested_models[-1] != services.models[0]


@pytest.mark.parametrize("model", ["auto", "backup"])
@pytest.mark.parametrize(
    "head", [{"extra_headers": {"x-fedrouter-allowed-models": "a"}}, {"extra_query": {"allowed_models": "a"}}]
)
def test_restriction_in_a_header_or_the_url_is_refused(proxy, upstream, model, head):
    with pytest.raises(openai.BadRequestError, match="belong in the object"):
        proxy.client.chat.completions.create(model=model, messages=MESSAGES, **head)
    with pytest.raises(openai.BadRequestError, match="belong in the object"):
        proxy.client.responses.create(model=model, input=MARKER, **head)
    assert upstream.requests == []
    assert create_completion(proxy, extra_headers={"x-fedrouter-client": "Acme"}).choices


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("path", ["chat/completions", "responses", "messages"])
def test_caller_never_gets_the_status_that_marks_a_retry(proxy, upstream, services, path, is_stream):
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(400))
    body = {"model": "auto", "stream": is_stream, "fedrouter": {"allowed_models": services.models}}
    body |= {"input": MARKER} if path == "responses" else {"messages": MESSAGES, "max_tokens": 10}
    with pytest.raises(openai.BadRequestError):
        proxy.client.post(f"/{path}", body=body | {"num_retries": 0}, cast_to=object)


@pytest.mark.parametrize("path", ["chat/completions", "responses", "messages"])
def test_stream_is_complete_and_recorded(proxy, upstream, services, path):
    body = {"model": "auto", "stream": True}
    body |= {"input": MARKER} if path == "responses" else {"messages": MESSAGES, "max_tokens": 10}
    headers = {"authorization": f"Bearer {proxy.token}"}
    reply = httpx.post(f"{proxy.url}/v1/{path}", json=body, headers=headers, timeout=60, trust_env=False)
    assert "two" in reply.text and "prompt_tokens" not in reply.text
    decision_id = get_short_decision_id(reply.headers["x-fedrouter-decision-id"])
    record = find_usage_record(proxy.log_path.parent / "data", decision_id)
    assert (record.model, record.input_tokens, record.output_tokens) == (services.models[0], 3, 2)


def test_stream_that_its_caller_leaves_is_an_estimate(proxy, upstream, services):
    end_event = threading.Event()
    upstream.handlers[services.models[0]] = reply_with_events(encode_chunk("mock", "one"), end_event)
    with create_completion(proxy, stream=True) as stream:
        next(stream)
        decision_id = get_short_decision_id(stream.response.headers["x-fedrouter-decision-id"])
    end_event.set()
    assert wait_until(lambda: find_usage_record(proxy.log_path.parent / "data", decision_id)).is_estimate


def test_token_count_of_the_routed_group_is_estimated_locally(proxy, upstream, services):
    routing = {"fedrouter": {"allowed_models": services.models[2:]}}
    assert proxy.client.responses.input_tokens.count(model="auto", input=MARKER, extra_body=routing).input_tokens > 0
    assert upstream.requests == [] and "lacks the request" in proxy.log_path.read_text()


def test_text_completion_stream_has_the_providers_usage(proxy, upstream, services):
    head = {"id": "c", "object": "text_completion", "created": 1, "model": "mock", "choices": []}
    usage = {"prompt_tokens": 300, "completion_tokens": 200, "total_tokens": 500}
    chunks = head | {"choices": [{"index": 0, "text": "one", "finish_reason": "stop"}]}, head | {"usage": usage}
    events = [f"data: {json.dumps(chunk)}\n\n".encode() for chunk in chunks]
    upstream.handlers[services.models[0]] = reply_with_events(*events, DONE_EVENT)
    response = proxy.client.completions.with_raw_response.create(model="auto", prompt=MARKER, stream=True)
    assert not any(chunk.usage for chunk in response.parse())
    decision_id = get_short_decision_id(response.headers["x-fedrouter-decision-id"])
    record = find_usage_record(proxy.log_path.parent / "data", decision_id)
    assert (record.input_tokens, record.output_tokens) == (300, 200)


def test_race_of_two_groups_has_no_header_of_the_losing_decision(proxy, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_events(threading.Event())
    upstream.handlers["backup"] = reply_with_events(1.0, json.dumps(create_chat_answer("backup")[0]).encode())
    response = proxy.client.chat.completions.with_raw_response.create(
        model="auto,backup", messages=MESSAGES, extra_body={"fastest_response": True}
    )
    assert response.parse().choices and "x-fedrouter-model" not in response.headers


def test_token_count_of_another_group_respects_a_restriction(proxy, upstream, services):
    routing = {"fedrouter": {"allowed_models": services.models[2:]}}
    with contextlib.suppress(openai.APIStatusError):
        proxy.client.responses.input_tokens.count(model="backup", input=MARKER, extra_body=routing)
    assert upstream.requests == []


@pytest.mark.parametrize("path", ["/v1/responses/input_tokens", "/v1/messages/count_tokens", "/utils/token_counter"])
def test_token_count_of_another_group_is_local_only_if_it_may_be_restricted(proxy, upstream, path):
    def count_requests(fields, headers=(), parameters=()):
        upstream.reset()
        httpx.post(
            str(proxy.client.base_url.join(path)), params={"call_endpoint": True, **dict(parameters)},
            headers={"authorization": f"Bearer {proxy.client.api_key}", **dict(headers)}, timeout=60,
            json={"model": "backup", "input" if "responses" in path else "messages": MESSAGES, **fields},
        )  # fmt: skip
        return len(upstream.requests)

    restriction = {"max_cost": "1"}
    assert count_requests({"metadata": {"fedrouter": {"max_cost": 1}}}) == count_requests(restriction) == 0
    assert count_requests({}, headers=restriction) == count_requests({}, parameters=restriction) == 0
    assert count_requests({}) and count_requests({}, headers={"x-fedrouter-client": "Acme"})


@pytest.mark.parametrize("path", ["/anthropic/v1/messages", "/openai/v1/chat/completions"])
def test_pass_through_path_refuses_restrictions_and_labels(proxy, upstream, path):
    def send_request(fields, headers):
        body = {"model": "outside", "max_tokens": 9, "messages": MESSAGES, **fields}
        headers = {"authorization": f"Bearer {proxy.token}", **headers}
        return httpx.post(proxy.url + path, json=body, headers=headers, timeout=60, trust_env=False).status_code

    for fields, headers in (
        ({"fedrouter": {"allowed_models": ["a"]}}, {}),
        ({"metadata": {"fedrouter": {"client": "Acme"}}}, {}),
        ({"allowed_models": ["a"]}, {}),
        ({"requests": [{"params": {}}, {"params": {"allowed_models": ["a"]}}]}, {}),  # As in a Messages batch.
        ({}, {"x-fedrouter-client": "Acme"}),
    ):
        assert send_request(fields, headers) == 400
    assert upstream.requests == [] and send_request({}, {}) == 200


@pytest.mark.parametrize("path", ["realtime/client_secrets", "realtime/transcription_sessions", "live/sessions"])
def test_realtime_session_refuses_restrictions_and_labels(proxy, upstream, path):
    def is_refused(fields, headers):
        body = {"model": "direct", "session": session, "transport": {"type": "webrtc"}, **fields}
        headers = {"authorization": f"Bearer {proxy.token}", **headers}
        reply = httpx.post(f"{proxy.url}/v1/{path}", json=body, headers=headers, timeout=60, trust_env=False)
        return reply.status_code == 400 and "a realtime session takes no restriction" in reply.text

    session = {"type": "realtime", "model": "direct", "instructions": MARKER}
    for fields, headers in (
        ({"fedrouter": {"allowed_models": ["a"]}}, {}),
        ({"session": session | {"allowed_models": ["a"]}}, {}),
        ({}, {"x-fedrouter-client": "Acme"}),
    ):
        assert is_refused(fields, headers)
    assert upstream.requests == [] and not is_refused({}, {})


@pytest.mark.parametrize(
    ("group", "fields"),
    [("auto", {}), ("direct", {"fedrouter": {"client": "Acme"}}), ("direct", {"allowed_models": ["a"]})],
)
def test_batch_file_refuses_routed_groups_restrictions_and_labels(proxy, upstream, group, fields):
    request = {"method": "POST", "url": "/v1/chat/completions"}
    body = {"model": group, "messages": MESSAGES}
    lines = [request | {"custom_id": str(index), "body": body | fields if index else body} for index in range(2)]
    content = "\n".join(map(json.dumps, lines)).encode()
    options = {"headers": {"authorization": f"Bearer {proxy.token}"}, "timeout": 60, "trust_env": False}
    form = {"data": {"model": group, "purpose": "batch"}, "files": {"file": ("a.jsonl", content)}}
    reply = httpx.post(f"{proxy.url}/v1/files", **form, **options)
    assert reply.status_code == 400 and "takes no " in reply.text


@pytest.mark.parametrize("prefix", ["", "/openai_passthrough"])
@pytest.mark.parametrize("name", ["fedrouter[client]", "allowed_models[]", "metadata[fedrouter][client]"])
def test_form_refuses_restrictions_and_labels(proxy, prefix, name):
    options = {"headers": {"authorization": f"Bearer {proxy.token}"}, "timeout": 60, "trust_env": False}
    form = {"data": {"model": "direct", name: "Acme"}, "files": {"file": ("a.wav", b"RIFF")}}
    reply = httpx.post(f"{proxy.url}{prefix}/v1/audio/transcriptions", **form, **options)
    assert reply.status_code == 400 and "a form takes no restriction" in reply.text


@pytest.mark.parametrize(
    ("group", "headers", "events", "expected_count"),
    [
        ("auto", {}, [{}], 0),
        ("direct", {}, [{"fedrouter": {"allowed_models": ["a"]}}], 0),
        ("direct", {}, [{}, {"metadata": {"fedrouter": {"client": "Acme"}}}], 1),
        ("direct", {}, [{}, {"allowed_models": ["a"]}], 1),
        ("direct", {}, [{}, {"response": {"model": "direct", "input": MARKER, "allowed_models": ["a"]}}], 1),
        ("direct", {"x-fedrouter-client": "Acme"}, [{}], 0),
    ],
)
def test_web_socket_refuses_routed_groups_restrictions_and_labels(
    proxy, upstream, group, headers, events, expected_count
):
    async def send_events():
        """Return the type of the last reply to each event."""
        async with (
            aiohttp.ClientSession(headers=headers | {"authorization": f"Bearer {proxy.token}"}) as session,
            session.ws_connect(f"{proxy.url}/v1/responses") as socket,
        ):
            types = []
            for fields in events:
                event = fields if "response" in fields else {"model": group, "input": MARKER, **fields}
                await socket.send_json({"type": "response.create", **event})
                while (reply := await socket.receive_json(timeout=60))["type"] not in ("response.completed", "error"):
                    pass
                types.append(reply["type"])
            return types

    assert asyncio.run(send_events()) == [*["response.completed"] * expected_count, "error"]
    assert len(upstream.requests) == expected_count


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("path", ["chat/completions", "responses", "messages", "completions"])
def test_restricted_request_passes_with_the_proxys_own_fields(proxy, upstream, services, path, is_stream):
    prompt = {"responses": {"input": MARKER}, "completions": {"prompt": MARKER}}.get(path)
    body = {"model": "auto", "stream": is_stream, **(prompt or {"messages": MESSAGES, "max_tokens": 9})}
    body["fedrouter"] = {"allowed_models": [services.models[1]]}
    headers = {"authorization": f"Bearer {proxy.token}", "anthropic-beta": "a", "x-litellm-timeout": "50"}
    headers |= {"x-litellm-tags": "tax", "x-litellm-session-id": "s" * 12, "x-fedrouter-client": "Acme"}
    for fields, expected_models in (({"deployment_id": "outside"}, set()), ({}, {services.models[1]})):
        httpx.post(f"{proxy.url}/v1/{path}", json=body | fields, headers=headers, timeout=60, trust_env=False)
        assert set(upstream.requested_models) == expected_models
