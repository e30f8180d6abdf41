"""A tool's result reaches the model that called the tool, and one failing provider fails no request."""

import asyncio
import json
import random
import re
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedrouter.integrations.rules.apis import APIS, CHAT_API, MESSAGES_API, RESPONSES_API
from tests.support.gateway import clear_shared_memory, clear_volatile_state, create_completion
from tests.support.mock_upstream import (
    create_messages_answer,
    create_responses_answer,
    encode_typed_event,
    reply_with_answer,
    reply_with_error,
    reply_with_events,
    reply_with_json,
)

QUESTION = {"role": "user", "content": "Draft a lease"}


def send_request(gateway, api, messages, **fields):
    body = {"model": "auto", api.messages_field: messages, **fields}
    return gateway.http.post(f"/v1{api.path}", json=body).raise_for_status()


def start_exchange(gateway, api, model, is_stream=False):
    """Return the messages that return the tool's result under the ID that the caller got."""
    reply = send_request(gateway, api, [QUESTION], stream=is_stream, fedrouter={"allowed_models": [model]})
    (call_id,) = set(re.findall(r'"(call_(?!id")\w+)"', reply.text))
    if api is CHAT_API:
        call = {"role": "assistant", "tool_calls": [{"id": call_id}]}
        return [QUESTION, call, {"role": "tool", "tool_call_id": call_id, "content": "42"}]
    if api is RESPONSES_API:
        return [QUESTION, *({"type": name, "call_id": call_id} for name in ("function_call", "function_call_output"))]
    call = {"role": "assistant", "content": [{"type": "tool_use", "id": call_id}]}
    return [QUESTION, call, {"role": "user", "content": [{"type": "tool_result", "tool_use_id": call_id}]}]


def remove_suffix(messages, call_id):
    return json.loads(re.sub(rf"{call_id}\w*", call_id, json.dumps(messages)))


def fetch_model(gateway, api, messages):
    return send_request(gateway, api, messages).json()["fedrouter"]["model"]


def test_slow_answers_move_no_tool_result(start_gateway, upstream, services):
    """Tool calls take 0.3 s. The answers, and other requests at the same time, take 10 to 30 times as long."""

    async def reply_slowly(request, fields):
        is_tool_call = fields["messages"] == [QUESTION]
        await asyncio.sleep(0.3 if is_tool_call else generator.uniform(3, 9))
        return await reply_with_answer(f"call_{uuid.uuid4().hex}x" * is_tool_call)(request, fields)

    def finish_exchange(index):
        time.sleep(index / 2)
        return fetch_model(gateway, CHAT_API, exchanges[index])

    generator, model = random.Random(1), services.models[1]
    upstream.handlers[model] = reply_slowly
    upstreams = {name: {"base_url": upstream.url} for name in services.models}
    with start_gateway(upstreams) as gateway, ThreadPoolExecutor(16) as executor:
        exchanges = [start_exchange(gateway, CHAT_API, model) for _ in range(8)]
        for _ in range(4):  # These stall, which opens the model's circuit.
            executor.submit(create_completion, gateway, "Other", routing={"allowed_models": services.models[1:]})
        assert list(executor.map(finish_exchange, range(8))) == [model] * 8
    assert [json.loads(body)["model"] for _, body in upstream.requests if b"tool_call_id" in body] == [model] * 8


def test_tool_result_leaves_a_hanging_model_at_its_timeout(start_gateway, upstream, services):
    upstreams, model = {name: {"base_url": upstream.url} for name in services.models}, services.models[1]
    upstreams[model]["timeout_seconds"], upstream.handlers[model] = 8, reply_with_answer("call_abcdefghij")
    with start_gateway(upstreams) as gateway:
        messages = start_exchange(gateway, CHAT_API, model)
        upstream.handlers[model] = reply_with_events(threading.Event())
        assert send_request(gateway, CHAT_API, messages).json()["fedrouter"]["failed_models"] == [model]


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("api", APIS, ids=lambda api: api.name)
def test_counter_id_keeps_its_model_without_any_record(gateway, upstream, services, api, is_stream):
    upstream.handlers = dict.fromkeys(services.models, reply_with_answer("call_0"))
    exchanges = {model: start_exchange(gateway, api, model, is_stream) for model in services.models[1:]}
    for model, messages in exchanges.items():
        clear_shared_memory(gateway.data_directory)
        assert fetch_model(gateway, api, messages) == model
        assert re.findall(rb'"(call_0\w*)"', upstream.requests[-1][1]) == [b"call_0"] * 2


def test_equal_prompt_after_a_reboot_moves_no_tool_result(gateway, upstream, services):
    upstream.handlers[services.models[2]] = reply_with_answer(call_id := f"call_{uuid.uuid4().hex}x")
    messages = remove_suffix(start_exchange(gateway, CHAT_API, services.models[2]), call_id)  # Only the store knows.
    assert messages[-1]["tool_call_id"] == call_id
    clear_volatile_state(gateway.data_directory)
    assert fetch_model(gateway, CHAT_API, [QUESTION]) == services.models[0]
    assert fetch_model(gateway, CHAT_API, messages) == services.models[2]


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("api", APIS, ids=lambda api: api.name)
def test_tool_exchange_keeps_its_model_when_a_lone_gateway_loses_its_disk(gateway, upstream, services, api, is_stream):
    upstream.handlers[services.models[2]] = reply_with_answer(call_id := f"call_{uuid.uuid4().hex[:23]}x")
    messages = start_exchange(gateway, api, services.models[2], is_stream)
    clear_shared_memory(gateway.data_directory)
    assert fetch_model(gateway, api, messages) == services.models[2]
    assert json.loads(upstream.requests[-1][1])[api.messages_field] == remove_suffix(messages, call_id)
    # OpenAI's IDs have 29 characters, and its API accepts 40.
    assert {len(text) for text in re.findall(rf"{call_id}\w*", json.dumps(messages))} == {40}


def test_tool_call_that_no_event_has_announced_keeps_its_model_without_any_record(gateway, upstream, services):
    reply, events = create_responses_answer(model := services.models[2], f"call_{uuid.uuid4().hex}")
    call_event = encode_typed_event("response.output_item.done", output_index=1, item=reply["output"][1])
    upstream.handlers[model] = reply_with_events(*events[:-1], call_event, 0.3, events[-1])
    messages = start_exchange(gateway, RESPONSES_API, model, is_stream=True)
    upstream.reset()
    clear_shared_memory(gateway.data_directory)
    assert fetch_model(gateway, RESPONSES_API, messages) == model


@pytest.mark.parametrize("value", ["1", "bail_fr20270114"])
def test_tags_leave_a_tools_arguments_alone(gateway, upstream, services, value):
    arguments = {"text": 'a "}" b', "filter": {"id": value}, "id": value}
    block = {"type": "tool_use", "input": arguments, "id": "1"}
    upstream.handlers[services.models[0]] = reply_with_json(create_messages_answer("m")[0] | {"content": [block]})
    (call,) = send_request(gateway, MESSAGES_API, [QUESTION]).json()["content"]
    assert call["input"] == arguments and call["id"].startswith("1_fr")
    result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": call["id"]}]}
    send_request(gateway, MESSAGES_API, [QUESTION, {"role": "assistant", "content": [call]}, result])
    assert json.loads(upstream.requests[-1][1])["messages"][1]["content"] == [block]


def test_responses_request_needs_no_input(gateway, upstream):
    assert gateway.http.post("/v1/responses", json={"model": "auto", "prompt": {"id": "pmpt_1"}}).status_code == 200
    assert "input" not in json.loads(upstream.requests[0][1])


def test_call_of_a_program_keeps_the_id_of_its_caller(gateway, upstream, services):
    call = {"type": "function_call", "call_id": "call_function", "caller": {"caller_id": "call_program"}}
    items = [{"type": "program", "call_id": "call_program"}, call]
    upstream.handlers[services.models[0]] = reply_with_json(create_responses_answer("m")[0] | {"output": items})
    program, call = send_request(gateway, RESPONSES_API, [QUESTION]).json()["output"]
    assert program["call_id"] == call["caller"]["caller_id"] and call["call_id"].startswith("call_function_fr")


@pytest.mark.parametrize("max_attempts", [2, 3])
def test_provider_with_the_three_best_models_fails_no_request(start_gateway, upstream, services, max_attempts):
    upstreams = {model: {"base_url": upstream.url, "provider": "failing"} for model in services.models}
    upstreams[services.models[3]]["provider"] = "healthy"
    upstream.handlers = dict.fromkeys(services.models[:3], reply_with_error(503))
    with start_gateway(upstreams, max_attempts=max_attempts) as gateway:
        for _ in range(12):
            upstream.requests.clear()
            assert create_completion(gateway).model == services.models[3] and len(upstream.requests) <= max_attempts


@pytest.mark.parametrize("api", [APIS[0], APIS[2]], ids=lambda api: api.name)
def test_changing_first_system_block_keeps_the_conversation(gateway, upstream, services, api):
    def send_turn(index, messages, **fields):
        blocks = [{"type": "text", "text": f"request={index}"}, {"type": "text", "text": "Be brief. " * 3000}]
        if api is CHAT_API:
            return send_request(gateway, api, [{"role": "system", "content": blocks}, *messages], **fields)
        return send_request(gateway, api, messages, system=blocks, **fields)

    send_turn(0, [QUESTION], fedrouter={"allowed_models": services.models[:1]})
    reply = send_turn(1, [QUESTION, {"role": "assistant", "content": "ok"}, QUESTION])
    assert reply.json()["fedrouter"]["reasons"] == ["held_for_cache"]
