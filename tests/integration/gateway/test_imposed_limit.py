"""Concurrent requests without an output limit, under a budget that does not cover all their bounds."""

import asyncio
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedrouter.formats.usage import get_month
from fedrouter.integrations.usage.report import create_report
from tests.support.cluster import wait_until
from tests.support.gateway import create_completion, create_key_headers
from tests.support.mock_upstream import (
    DONE_EVENT,
    create_responses_answer,
    encode_chunk,
    encode_typed_event,
    reply_with_answer,
    reply_with_events,
    reply_with_json,
)

OUTPUT_PRICE = 10
LIMIT_FIELDS = "max_tokens", "max_completion_tokens", "max_output_tokens"
KINDS = [(path, is_stream) for path in ("chat/completions", "responses") for is_stream in (False, True)]


class Provider:
    """A prompt is its answer's token count, most of which is hidden. No call ends before `call_count` have begun."""

    def __init__(self, call_count, model_limit=131_072, needs_newer_field=False):
        self.call_count, self.model_limit, self.needs_newer_field = call_count, model_limit, needs_newer_field
        self.limits, self.bill = [], 0.0

    async def handle_request(self, request, fields):
        limit = next((fields[name] for name in LIMIT_FIELDS if name in fields), None)
        if self.needs_newer_field and "max_tokens" in fields:
            return await reply_with_json({"error": {"message": "Use max_completion_tokens"}}, 400)(request, fields)
        self.limits.append(limit)
        if limit and limit > self.model_limit:
            return await reply_with_json({"error": {"message": "The limit is too large"}}, 400)(request, fields)
        while len(self.limits) < self.call_count:
            await asyncio.sleep(0.01)
        full_count = int(fields.get("input") or fields["messages"][0]["content"])
        token_count = min(full_count, limit or full_count)
        self.bill += token_count * OUTPUT_PRICE / 1e6
        create_answer = create_response if request.url.name == "responses" else create_chat
        reply, events = create_answer(token_count, token_count < full_count)
        return await (reply_with_events(*events) if fields["stream"] else reply_with_json(reply))(request, fields)


def create_chat(token_count, is_truncated):
    text, reason = ("truncated", "length") if is_truncated else ("whole", "stop")
    usage = {"prompt_tokens": 3, "completion_tokens": token_count}
    events = [encode_chunk("m", text), 0.01, encode_chunk("m", "", reason), encode_chunk("m", usage=usage), DONE_EVENT]
    return {"choices": [{"message": {"content": text}, "finish_reason": reason}], "usage": usage}, events


def create_response(token_count, is_truncated):
    text, status = ("truncated", "incomplete") if is_truncated else ("whole", "completed")
    reply = create_responses_answer("m")[0] | {"usage": {"input_tokens": 3, "output_tokens": token_count}}
    reply |= {"status": status, "output": [{"type": "message", "content": [{"type": "output_text", "text": text}]}]}
    delta = encode_typed_event("response.output_text.delta", delta=text, sequence_number=1)
    return reply, [delta, 0.01, encode_typed_event(f"response.{status}", response=reply)]


@pytest.fixture
def send_burst(start_gateway, upstream, services):
    """A function that sends one request for each token count with a new key, and returns the replies."""

    def send_request(index, token_count, headers, fields):
        path, is_stream = KINDS[index % len(KINDS)]
        messages = [{"role": "user", "content": str(token_count)}]
        body = {"input": str(token_count)} if path == "responses" else {"messages": messages}
        body |= {"model": "auto", "stream": is_stream, **fields}
        while (reply := gateway.http.post(f"/v1/{path}", json=body, headers=headers, timeout=120)).status_code == 401:
            time.sleep(0.05)  # This worker has yet to read the new key.
        return reply

    def send_function(provider, budget, token_counts, **fields):
        upstream.handlers[model] = provider.handle_request
        providers.append(provider)
        headers = create_key_headers(gateway, "--user", f"user-{len(providers)}", "--monthly-budget", budget)
        with ThreadPoolExecutor(len(token_counts)) as executor:
            replies = list(executor.map(lambda entry: send_request(*entry, headers, fields), enumerate(token_counts)))
        (row,) = create_report(gateway.data_directory, get_month(time.time())).models
        assert row.cost == pytest.approx(sum(entry.bill for entry in providers)) and provider.bill <= 1.01 * budget
        assert not any("truncated" in reply.text for reply in replies)
        return replies

    model, providers = services.models[0], []
    upstreams = {model: {"base_url": upstream.url, "input_price": 0, "output_price": OUTPUT_PRICE}}
    with start_gateway(upstreams, "--workers=2") as gateway:
        yield send_function


def is_whole(reply):
    return reply.status_code == 200 and "whole" in reply.text and "error" not in reply.text.replace('"error": null', "")


def test_unspent_budget_serves_all_calls_at_once_and_every_answer_is_whole(send_burst):
    provider = Provider(32, needs_newer_field=True)
    assert all(map(is_whole, send_burst(provider, 5, [500] * 24 + [12_000] * 8)))
    assert provider.limits[:32].count(1024) >= 30 and set(provider.limits[32:]) == {None}

    # The model refuses the imposed limit.
    assert all(map(is_whole, send_burst(provider := Provider(8, model_limit=1000), 5, [500] * 8)))
    assert provider.limits.count(None) == 8 < len(provider.limits)


def test_budget_holds_if_all_answers_exceed_the_imposed_limit(send_burst):
    """The budget pays for 41 answers, and an eighth of it for 5."""
    replies = send_burst(Provider(30), 5, [12_000] * 80)
    refusals = [reply for reply in replies if not is_whole(reply)]
    assert 35 <= len(replies) - len(refusals) <= 42
    for reply in refusals:  # A stream whose head has left gets an error event.
        assert json.loads(reply.text.rpartition("data: ")[2])["error"]["code"] == "budget_spent"


def test_call_with_a_side_effect_or_its_own_limit_gets_no_imposed_limit(send_burst):
    for fields, expected_limit in (({"tools": [{"type": "mcp"}]}, None), ({"max_tokens": 100_000}, 100_000)):
        assert all(map(is_whole, send_burst(provider := Provider(2), 5, [12_000] * 8, **fields)))
        assert provider.limits == [expected_limit] * 8


def test_truncated_hedge_leaves_the_stalled_call_open(start_gateway, upstream, services):
    """Each hedge is a stream that ends with an error event under a limit, and hangs without one."""

    async def reply_after_the_hedges(request, fields):
        await asyncio.to_thread(end_event.wait, 120)
        return await reply_with_answer()(request, fields)

    async def reply_to_hedge(request, fields):
        events = [encode_chunk("m", "truncated"), b'data: {"error": {"message": "cut"}}\n\n']
        return await reply_with_events(*(events if "max_tokens" in fields else [threading.Event()]))(request, fields)

    def read_model(_):
        first_chunk, *_ = create_completion(gateway, stream=True)
        return first_chunk.fedrouter["model"]

    def has_repeat():
        return any(entry["model"] == other_model and "max_tokens" not in entry for entry in list_requests())

    def list_requests():
        return [json.loads(body) for _, body in upstream.requests]

    (model, other_model), end_event = services.models[:2], threading.Event()
    settings = {"base_url": upstream.url, "input_price": 0, "output_price": OUTPUT_PRICE}
    with start_gateway(dict.fromkeys((model, other_model), settings), monthly_budget=3) as gateway:
        read_model(0)  # The gateway learns the endpoint's latency.
        upstream.handlers = {model: reply_after_the_hedges, other_model: reply_to_hedge}
        with ThreadPoolExecutor(3) as executor:
            models = executor.map(read_model, range(3))
            try:
                wait_until(has_repeat)
            finally:
                end_event.set()
            assert list(models) == [model] * 3
