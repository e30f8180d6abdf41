"""A gateway that has too much to do, or too little time, blames no provider."""

import asyncio
import contextlib
import itertools
import re
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import openai
import psutil
import pytest

from fedrouter.integrations.gateway.pacing import MIN_STREAM_COUNT
from tests.support.cluster import wait_until
from tests.support.gateway import create_completion, create_key_headers
from tests.support.mock_upstream import encode_chunk, reply_with_answer, reply_with_events


@pytest.fixture
def upstreams(upstream, services):
    return {model: {"base_url": upstream.url} for model in services.models}


def expect_refusal(gateway, cause, content="Draft a lease"):
    with pytest.raises(openai.InternalServerError, match=cause) as caught:
        create_completion(gateway, content)
    assert (caught.value.status_code, caught.value.code) == (503, "overloaded")
    assert caught.value.response.headers["retry-after"] == "1"
    assert gateway.http.get("/readyz").json()["failing_models"] == []


def test_request_beyond_the_open_ones_is_refused_until_one_ends(start_gateway, upstreams, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_events(encode_chunk("mock", "one"), threading.Event())
    with start_gateway(upstreams, max_open_requests=2) as gateway:
        with create_completion(gateway, stream=True), create_completion(gateway, stream=True):
            expect_refusal(gateway, "max_open_requests=2")
        wait_until(lambda: len(upstream.cancelled_models) == 2)
        assert create_completion(gateway, model=services.models[1]).choices


def test_body_counts_toward_the_memory_limit_until_its_first_content(start_gateway, upstreams, upstream, services):
    model, gate, text = services.models[2], threading.Event(), "word " * 150_000
    upstream.handlers[model] = reply_with_events(gate, encode_chunk("mock", "one"), threading.Event())
    with start_gateway(upstreams, max_request_mib=1) as gateway, ThreadPoolExecutor() as executor:
        call = executor.submit(create_completion, gateway, text, model=model, stream=True)
        wait_until(lambda: upstream.requests)
        expect_refusal(gateway, "max_request_mib=1", text)
        gate.set()
        with call.result():
            assert create_completion(gateway, text, model=services.models[3]).choices


def test_open_streams_hold_no_body(start_gateway, upstreams, upstream, services):
    model, text = services.models[2], "word " * 800_000
    upstream.handlers[model] = reply_with_events(encode_chunk("mock", "one"), threading.Event())
    with start_gateway(upstreams) as gateway, contextlib.ExitStack() as stack:
        (worker,), sizes = psutil.Process(gateway.process.pid).children(), []
        for _ in range(30):
            stack.enter_context(create_completion(gateway, text, model=model, stream=True))
            sizes.append(worker.memory_info().rss)
    assert sizes[-1] - sizes[4] < 25 * len(text) / 2


def test_pauses_of_the_worker_are_no_timeout_of_its_provider(start_gateway, upstreams, upstream, services):
    """The worker runs for 11 ticks of 0.1 s. The timeout ends on the wall clock between the third and fourth pause."""

    async def reply_after_pauses(request, fields):
        while not gate.is_set():
            await asyncio.sleep(0.01)
        response = await reply_with_answer()(request, fields)
        await response.prepare(request)
        await response.write_eof()
        responses.append(response)
        return response

    def pause_worker(seconds):
        wait_until(lambda: worker.status() == psutil.STATUS_STOPPED or any(call.done() for call in calls))
        time.sleep(seconds)

    model, gate, responses = services.models[0], threading.Event(), []
    upstreams[model]["timeout_seconds"] = 3
    environment = {"PYTHONPATH": str(Path(__file__).with_name("pauses"))}
    with start_gateway(upstreams, environment=environment) as gateway, ThreadPoolExecutor(4) as executor:
        (worker,) = psutil.Process(gateway.process.pid).children()
        create_completion(gateway)
        upstream.handlers[model] = reply_after_pauses
        calls = [executor.submit(create_completion, gateway) for _ in range(4)]
        try:
            for seconds in 0.8, 0.8, 0.8, 1.2:
                pause_worker(seconds)
                worker.resume()
            pause_worker(1.2)
            gate.set()
            wait_until(lambda: len(responses) == 4 or any(call.done() for call in calls))
        finally:
            worker.resume()
        assert [call.result().model for call in calls] == [model] * 4
        assert len(upstream.requests) == 5


def test_descriptor_table_does_not_grow_while_the_worker_serves(gateway):
    """In a process with threads, each growth stops the event loop for tens of milliseconds."""
    (worker,) = psutil.Process(gateway.process.pid).children()
    table_size = int(re.search(r"FDSize:\s*(\d+)", Path(f"/proc/{worker.pid}/status").read_text())[1])
    assert table_size >= min(worker.rlimit(psutil.RLIMIT_NOFILE)[0], 65536)


def test_many_streams_keep_their_events_whole_and_in_order(gateway, upstream, services):
    """The writes cut the events anywhere, and some events are no increments."""

    def list_events(name):
        events = [encode_chunk("mock", f"{name} {index} é") for index in range(60)]
        events[20::10] = [b": comment\n\n", b"data: {}\n\n", encode_chunk("mock", ""), b"data: x\ndata: y\n\n"]
        return [*events, encode_chunk("mock", "end", "stop"), b"data: [DONE]\n\n"]

    async def reply_in_parts(request, fields):
        first_event, *events = list_events(name := fields["messages"][0]["content"])
        content, random = b"".join(events), Random(name)
        ends = sorted(
            {*random.sample(list(itertools.accumulate(map(len, events))), 40), *random.sample(range(5000), 9)}
        )
        parts = [content[start:end] for start, end in itertools.pairwise([0, *ends, None]) if content[start:end]]
        steps = itertools.chain.from_iterable((part, 0.02) for part in parts)
        return await reply_with_events(first_event, gate, *steps)(request, fields)

    def fetch_stream(name):
        fields = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": name}]}
        return gateway.http.post("/v1/chat/completions", json=fields).content

    gate, names = threading.Event(), [f"stream {index}" for index in range(MIN_STREAM_COUNT + 16)]
    upstream.handlers[services.models[0]] = reply_in_parts
    with ThreadPoolExecutor(len(names)) as executor:
        contents = executor.map(fetch_stream, names)
        try:
            wait_until(lambda: len(upstream.requests) == len(names))
        finally:
            gate.set()
        for name, content in zip(names, contents, strict=True):
            assert content.partition(b"\n\n")[2] == b"".join(list_events(name)[1:])


def test_reset_connections_leave_no_request_open(start_gateway, upstreams):
    """The worker reads each request only after its caller has left, and fails to write `100 Continue`."""
    body = b'{"model": "auto", "messages": [{"role": "user", "content": "Draft a lease"}]}'
    with start_gateway(upstreams, max_open_requests=5) as gateway:
        create_completion(gateway)
        head = f"POST /v1/chat/completions HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {gateway.token}\r\n"
        request = f"{head}expect: 100-continue\r\ncontent-length: {len(body)}\r\n\r\n".encode() + body
        (worker,) = psutil.Process(gateway.process.pid).children()
        worker.suspend()
        try:
            for _ in range(20):
                with socket.create_connection(("127.0.0.1", int(gateway.url.rpartition(":")[2]))) as connection:
                    connection.sendall(request)
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        finally:
            worker.resume()
        wait_until(lambda: not any(entry.status == "CLOSE" for entry in worker.net_connections()))
        for _ in range(3):
            wait_until(lambda: gateway.http.post("/v1/chat/completions", content=body).is_success)


def test_body_with_too_many_values_is_refused(gateway, upstream):
    def send_body(messages):
        return gateway.http.post("/v1/messages/count_tokens", json={"model": "auto", "messages": messages})

    assert send_body([{}] * 300_000).status_code == 413
    assert send_body([{"role": "user", "content": [""] * 1_100_000}]).status_code == 413
    assert send_body([{"role": "user", "content": '\\", {[' * 600_000}]).is_success


def test_caller_without_a_budget_or_token_limit_closes_the_upstream(start_gateway, upstreams, upstream, services):
    content = [{"type": "text", "text": "Describe it"}, {"type": "image_url", "image_url": {"url": "data:,"}}]
    upstream.handlers[services.models[0]] = reply_with_events(encode_chunk("mock", "one"), threading.Event())
    with start_gateway(upstreams, teams={"other": {"monthly_budget": 10}}) as gateway:
        headers = create_key_headers(gateway, "--user=ann", "--requests-per-minute=100")
        key = headers["authorization"].removeprefix("Bearer ")
        messages = [{"role": "user", "content": content}]
        client = gateway.client.with_options(api_key=key)
        with client.chat.completions.create(model="auto", messages=messages, stream=True) as stream:
            next(stream)
        wait_until(lambda: upstream.cancelled_models)
