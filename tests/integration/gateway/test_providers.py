"""Providers that fail, hang or refuse, and what all workers learn from it."""

import asyncio
import itertools
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import psutil
import pytest

from fedrouter.errors import NotFoundError
from fedrouter.integrations.rules.apis import APIS
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, Circuits
from fedrouter.integrations.shared_memory import open_shared_map
from fedrouter.router.audit.reader import find_record, parse_decision_id
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import clear_shared_memory, create_completion
from tests.support.mock_upstream import (
    DONE_EVENT,
    encode_chunk,
    repeat_filler,
    reply_with_answer,
    reply_with_error,
    reply_with_events,
)
from tests.support.usage import list_monthly_totals

TOOLS = [{"type": "function", "function": {"name": "search"}}]


@pytest.fixture
def upstreams(upstream, services):
    return {model: {"base_url": upstream.url} for model in services.models}


def refuse_field(name):
    async def handle_request(request, fields):
        return await (reply_with_error(400, f"unknown_{name}") if name in fields else reply_with_answer())(
            request, fields
        )

    return handle_request


def test_declared_capability_excludes_a_model(gateway, upstream, services):
    audio = [{"type": "input_audio", "input_audio": {"data": "AAAA", "format": "wav"}}]
    create_completion(gateway, audio)
    create_completion(gateway, logprobs=True)
    create_completion(gateway, logprobs=False)
    with pytest.raises(openai.UnprocessableEntityError, match="audio"):
        create_completion(gateway, audio, model=services.models[0])
    assert upstream.requested_models == [services.models[index] for index in (1, 1, 0)]


@pytest.mark.parametrize("fields", [{"tools": TOOLS}, {"response_format": {"type": "json_schema"}}, {"seed": 1}])
def test_refusal_is_learned_for_that_kind_of_request(gateway, upstream, services, fields):
    upstream.handlers[services.models[0]] = refuse_field(*fields)
    assert {create_completion(gateway, **fields).model for _ in range(4)} == {services.models[1]}
    create_completion(gateway)
    assert upstream.requested_models == [*services.models[:2] * 3, services.models[1], services.models[0]]


def test_invalid_request_teaches_nothing(gateway, upstream, services):
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(400))
    for _ in range(4):
        with pytest.raises(openai.BadRequestError, match="rejected"):
            create_completion(gateway)
    upstream.reset()
    assert create_completion(gateway).fedrouter["reasons"] == []


def test_content_filter_counts_toward_max_attempts(gateway, upstream, services):
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(400, "content_filter"))
    with pytest.raises(openai.BadRequestError):
        create_completion(gateway)
    assert upstream.requested_models == list(services.models[:3])


def test_value_that_only_the_last_model_accepts_is_answered(gateway, upstream, services):
    for model in services.models[:3]:
        create_completion(gateway, model=model, temperature=1)
    upstream.handlers = dict.fromkeys(services.models[:3], reply_with_error(400))
    assert create_completion(gateway, temperature=1.5).model == services.models[3]


def test_new_workers_know_circuits_and_conversations_and_all_decisions_replay(
    start_gateway, upstreams, upstream, services
):
    upstream.handlers[services.models[0]] = reply_with_error(429, headers={"retry-after": "600"})
    question = {"role": "user", "content": "Review this lease: " + "clause " * 20_000}
    with start_gateway(upstreams, "--workers=2") as gateway:
        assert create_completion(gateway).fedrouter["reasons"] == ["fallback"]
        # The circuit's first probe must not become due on a slow machine.
        circuits = Circuits(open_shared_map(gateway.data_directory, "circuits"), services.models)
        assert list(circuits.get_open_circuits(PROVIDER_SCOPE)) == [services.models[0]]
        circuits.record_failure(PROVIDER_SCOPE, services.models[0], time.monotonic() + 600)
        best_model = create_completion(gateway, messages=[question], routing={"cost_weight": 0}).model
        workers = psutil.Process(gateway.process.pid).children()
        for worker in workers:
            worker.kill()
        psutil.wait_procs(workers, 60)
        assert gateway.http.get("/readyz").json()["failing_models"] == [services.models[0]]
        assert create_completion(gateway).fedrouter["skipped_models"] == [services.models[0]]
        messages = [question, {"role": "assistant", "content": "one two"}, question]
        held = create_completion(gateway, messages=messages, routing={"cost_weight": 0}).fedrouter
        assert (held["model"], held["reasons"]) == (best_model, ["held_for_cache", "skipped_failing"])
    assert upstream.requested_models.count(services.models[0]) == 1
    arguments = "--credentials", services.federation.credentials_path, "--data-directory", gateway.data_directory
    assert "held_for_cache" in run_command("audit", "explain", held["decision_id"], *arguments).stdout.lower()
    run_command("audit", "replay", *arguments)


def test_failing_model_loses_its_traffic_and_regains_it(gateway, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_error(503)
    wait_until(lambda: create_completion(gateway).fedrouter["reasons"] == ["skipped_failing"])
    upstream.reset()
    wait_until(lambda: create_completion(gateway).model == services.models[0])
    assert [create_completion(gateway).model for _ in range(3)] == [services.models[0]] * 3


def test_calls_to_a_hanging_model_are_answered_before_their_timeout(start_gateway, upstreams, upstream, services):
    with start_gateway(upstreams) as gateway, ThreadPoolExecutor(4) as executor:
        assert create_completion(gateway).model == services.models[0]
        upstream.handlers[services.models[0]] = reply_with_events(threading.Event())
        replies = list(executor.map(lambda _: create_completion(gateway, timeout=120), range(4)))
        assert [reply.model for reply in replies] == [services.models[1]] * 4
        wait_until(lambda: len(upstream.cancelled_models) == upstream.requested_models.count(services.models[0]) - 1)


def test_only_content_extends_a_deadline(start_gateway, upstreams, upstream, services):
    model = services.models[0]
    upstreams[model]["timeout_seconds"] = 1
    cases = {"\n": False, ": keepalive\n\n": True, "\n\n": True, encode_chunk(model, "").decode(): True}

    async def repeat_prompt(request, fields):
        return await repeat_filler(b"", fields["messages"][0]["content"].encode())(request, fields)

    def fetch_model(filler):
        reply = create_completion(gateway, filler, stream=cases[filler], timeout=120)
        return (list(reply) if cases[filler] else [reply])[0].model

    with start_gateway(upstreams) as gateway, ThreadPoolExecutor(len(cases)) as executor:
        upstream.handlers[model] = repeat_prompt
        assert set(executor.map(fetch_model, cases)) == {services.models[1]}
        clear_shared_memory(gateway.data_directory)
        upstream.handlers[model] = repeat_filler(encode_chunk(model, "half"), b": keepalive\n\n")
        with pytest.raises(openai.APIError, match="the answer is incomplete"):
            list(create_completion(gateway, stream=True, timeout=120))


def test_error_event_before_done_is_no_success(start_gateway, upstreams, upstream, services):
    model, error_event = services.models[0], b'data: {"error": {"message": "overloaded"}}\n\n'
    upstream.handlers[model] = reply_with_events(encode_chunk(model, "half"), error_event, DONE_EVENT)
    with start_gateway(upstreams) as gateway:
        for _ in range(3):
            with pytest.raises(openai.APIError, match="overloaded"):
                list(create_completion(gateway, stream=True))
        assert {
            f'fedrouter_gateway_upstream_calls_total{{model="{model}",outcome="success"}} 0.0',
            f'fedrouter_gateway_upstream_calls_total{{model="{model}",outcome="interrupted"}} 3.0',
            f'fedrouter_gateway_upstream_failing{{model="{model}"}} 1.0',
        } <= set(gateway.http.get("/metrics").text.splitlines())


def test_usage_of_a_stream_is_requested_unless_the_upstream_refuses_that(start_gateway, upstreams, upstream, services):
    upstream.handlers[services.models[0]] = refuse_field("stream_options")
    with start_gateway(upstreams) as gateway:
        for _ in range(2):
            assert {chunk.model for chunk in create_completion(gateway, stream=True)} == {services.models[0]}
        # The caller did not ask for the usage, so it gets no chunk without choices.
        assert all(chunk.choices for chunk in create_completion(gateway, model=services.models[1], stream=True))
    options = [json.loads(body).get("stream_options") for _, body in upstream.requests]
    assert options == [{"include_usage": True}, None, None, {"include_usage": True}]


def test_upstream_that_refuses_stream_options_without_naming_it_streams_once_that_is_declared(
    start_gateway, upstream, services
):
    async def refuse_silently(request, fields):
        return await (reply_with_error(400) if "stream_options" in fields else reply_with_answer())(request, fields)

    model, settings = services.models[0], {"base_url": upstream.url}
    upstream.handlers[model] = refuse_silently
    with start_gateway({model: settings}) as gateway, pytest.raises(openai.BadRequestError):
        create_completion(gateway, stream=True)
    assert 'unsupported = [\\"stream_options\\"]' in gateway.log_path.read_text()
    with start_gateway({model: settings | {"unsupported": ["stream_options"]}}) as gateway:
        assert {chunk.model for chunk in create_completion(gateway, stream=True)} == {model}


def test_transient_refusal_keeps_the_usage_of_streams(start_gateway, upstreams, upstream, services):
    handlers = iter([reply_with_error(400), reply_with_answer()])
    upstream.handlers[services.models[0]] = lambda *arguments: next(handlers)(*arguments)
    with start_gateway(upstreams) as gateway:
        for model in services.models[1::-1]:
            assert {chunk.model for chunk in create_completion(gateway, stream=True)} == {model}
    assert [json.loads(body).get("stream_options") for _, body in upstream.requests] == [{"include_usage": True}] * 3


def test_stream_that_is_refused_for_another_stated_cause_is_sent_once(start_gateway, upstream, services):
    errors = [(404, "model_not_found"), (413, "too_large"), (400, "content_filter"), (400, "context_length_exceeded")]
    handlers = [reply_with_error(*error) for error in errors]
    with start_gateway({services.models[0]: {"base_url": upstream.url}}) as gateway:
        for request_count, handler in enumerate(handlers, 1):
            upstream.handlers[services.models[0]] = handler
            with pytest.raises(openai.APIStatusError):
                create_completion(gateway, stream=True)
            assert len(upstream.requests) == request_count


def test_first_stream_that_is_refused_without_a_stated_cause_is_sent_once(start_gateway, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_error(400)
    with start_gateway({services.models[0]: {"base_url": upstream.url}}) as gateway:
        with pytest.raises(openai.BadRequestError):
            create_completion(gateway, stream=True)
        assert len(upstream.requests) == 1


def test_error_of_a_first_stream_keeps_its_retry_headers(start_gateway, upstream, services):
    headers = {"retry-after": "30", "x-should-retry": "false", "x-request-id": "request-1"}
    with start_gateway({services.models[0]: {"base_url": upstream.url}}) as gateway:
        for status in (400, 404, 429):
            upstream.handlers[services.models[0]] = reply_with_error(status, headers=headers)
            with pytest.raises(openai.APIStatusError) as error:
                create_completion(gateway, stream=True)
            assert {name: error.value.response.headers.get(name) for name in headers} == headers


@pytest.mark.parametrize("attempt_offset", [0, -2], ids=["last", "first"])
def test_erasure_of_a_decision_covers_all_attempts_of_its_request(start_gateway, upstream, services, attempt_offset):
    def send_request():
        return parse_decision_id(create_completion(gateway, routing={"client": "Acme"}).fedrouter["decision_id"])[:2]

    with start_gateway({model: {"base_url": upstream.url} for model in services.models}) as gateway:
        stream_id, first_sequence = send_request()
        upstream.handlers = dict.fromkeys(services.models[:2], reply_with_error(503))
        decision_id = f"{stream_id}-{send_request()[1] + attempt_offset}"
        upstream.reset()
        send_request()
        command = "client", "erase", "--data-directory", gateway.data_directory, "--query-id", decision_id, "--json"
        for arguments in (["--dry-run"], []):
            report = json.loads(run_command(*command, *arguments).stdout)
            assert (report["audit_record_count"], report["usage_record_count"]) == (3, 3)
    decision_ids = [f"{stream_id}-{first_sequence + index}" for index in range(5)]
    assert all(find_record(gateway.data_directory, value).query.any() for value in decision_ids[::4])
    for value in decision_ids[1:4]:
        with pytest.raises(NotFoundError, match="erased"):
            find_record(gateway.data_directory, value)
    answers = [total for total in list_monthly_totals(gateway.data_directory) if total.outcome == "answer"]
    totals = sorted((total.client, total.model, total.call_count) for total in answers)
    assert totals == [("", services.models[2], 1), ("Acme", services.models[0], 2)]


def test_gateway_answers_while_its_standard_error_blocks(start_gateway, upstream, services, tmp_path):
    os.mkfifo(tmp_path / "gateway.log")
    with (
        open(os.open(tmp_path / "gateway.log", os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe,
        start_gateway({model: {"base_url": upstream.url} for model in services.models}) as gateway,
    ):
        while pipe.write(b" "):
            pass
        for child in psutil.Process(gateway.process.pid).children():
            child.kill()
        try:
            wait_until(lambda: not child.is_running())
            assert create_completion(gateway, timeout=30).choices
        finally:
            pipe.read()


def test_erasure_of_a_decision_keeps_the_answers_of_simultaneous_equal_requests(start_gateway, upstream, services):
    async def reply_together(request, fields):
        is_answered = len(upstream.requests) == 4
        while len(upstream.requests) < 4:
            await asyncio.sleep(0.01)
        return await (reply_with_answer() if is_answered else reply_with_error(503))(request, fields)

    upstream.handlers[services.models[0]] = reply_together
    with (
        start_gateway({model: {"base_url": upstream.url} for model in services.models}, "--workers=1") as gateway,
        ThreadPoolExecutor(4) as executor,
    ):
        replies = list(executor.map(lambda _: create_completion(gateway, routing={"client": "Acme"}), range(4)))
        decision_ids = [reply.fedrouter["decision_id"] for reply in replies if reply.fedrouter["failed_models"]]
        command = "client", "erase", "--data-directory", gateway.data_directory, "--json", "--query-id"
        reports = [json.loads(run_command(*command, value).stdout) for value in decision_ids]
    assert [(report["audit_record_count"], report["usage_record_count"]) for report in reports] == [(2, 2)] * 3


def test_provider_that_refuses_unknown_fields_answers_a_workers_first_restricted_request(
    start_gateway, services, upstream
):
    """Only its reply shows that it is no LiteLLM proxy. Its error does not name the field."""

    async def handle_request(request, fields):
        return await (reply_with_error(400) if "disable_fallbacks" in fields else reply_with_answer())(request, fields)

    upstream.handlers[model := services.models[0]], upstream.accepts_proxy_field = handle_request, True
    with start_gateway({model: {"base_url": upstream.url}}) as gateway:
        for _ in range(2):
            assert not create_completion(gateway, routing={"allowed_models": [model]}).fedrouter["failed_models"]
    assert [b"disable_fallbacks" in body for _, body in upstream.requests] == [True, False, False]


def test_refusal_of_the_proxy_field_that_lists_stream_options_keeps_the_usage_of_streams(
    start_gateway, services, upstream
):
    async def handle_request(request, fields):
        refuse_request = reply_with_error(400, "unknown field, expected one of model, messages, stream, stream_options")
        return await (refuse_request if "disable_fallbacks" in fields else reply_with_answer())(request, fields)

    upstream.handlers[model := services.models[0]], upstream.accepts_proxy_field = handle_request, True
    with start_gateway({model: {"base_url": upstream.url}}) as gateway:
        for _ in range(2):
            assert list(create_completion(gateway, stream=True, routing={"allowed_models": [model]}))
    assert [json.loads(body).get("stream_options") for _, body in upstream.requests] == [{"include_usage": True}] * 3


def test_first_call_differs_from_its_repeat_only_by_the_proxy_field(start_gateway, services, upstream):
    """No reply of the first model has status 200, so each of its calls is a first call."""
    model, declared_model = services.models[:2]
    upstream.handlers[model] = reply_with_error(500)
    upstreams = {declared_model: {"base_url": f"{upstream.url}/direct", "unsupported": ["disable_fallbacks"]}}
    cases = list(itertools.product(APIS, (False, True), ({"model": model}, {"model": "auto"})))
    with start_gateway(upstreams | {model: {"base_url": upstream.url}}, max_attempts=1) as gateway:
        assert create_completion(gateway, model=declared_model) and not upstream.refused_requests
        upstream.requests.clear()
        for api, is_stream, fields in cases:
            clear_shared_memory(gateway.data_directory)
            body = {api.messages_field: [{"role": "user", "content": "Draft a lease"}], "stream": is_stream, **fields}
            assert gateway.http.post(f"/v1{api.path}", json=body | {"fedrouter": {"client": "Acme"}}).status_code == 500
    first_bodies = [body.replace(b',"disable_fallbacks":true', b"", 1) for _, body in upstream.refused_requests]
    assert first_bodies == [body for _, body in upstream.requests] and len(first_bodies) == len(cases)


def test_stream_without_the_proxys_header_does_not_end_the_proxy_field(start_gateway, services, upstream):
    """A LiteLLM proxy omits its headers from a stream that starts with a keep-alive."""
    upstream.accepts_proxy_field = True
    with start_gateway({services.models[0]: {"base_url": upstream.url}}) as gateway:
        for is_stream in (True, True, False, True):
            assert list(create_completion(gateway, stream=is_stream))
    assert [b"disable_fallbacks" in body for _, body in upstream.requests] == [True, True, True, False]
