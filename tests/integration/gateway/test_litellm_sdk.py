"""The plug-in in LiteLLM's real Router."""

import asyncio
import contextlib
import gc
import json
import os
import threading
import time
from types import SimpleNamespace
from unittest import mock

import httpx
import pytest
from aiohttp import web

os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"  # Otherwise the import downloads a price list.
os.environ["LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS"] = "True"

import litellm

from fedrouter import Router
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.errors import InvalidInputError
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.integrations.litellm_plugin import RoutingPlugin, get_decision
from fedrouter.integrations.rules.stalls import INITIAL_STALL_SECONDS
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.cluster import wait_until
from tests.support.gateway import clear_shared_memory, create_model_list, read_feedback_rows
from tests.support.logs import MARKER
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
    run_mock_upstream,
)
from tests.support.sockets import drop_packets
from tests.support.usage import find_usage_record, list_monthly_totals, sum_costs

MESSAGES = [{"role": "user", "content": "Draft a lease"}]
pytestmark = pytest.mark.filterwarnings("ignore:.*ReadOnly.*:UserWarning")


@pytest.fixture(scope="module")
def runner():
    """LiteLLM caches its clients, so all tests share one event loop."""
    with asyncio.Runner() as runner:
        yield runner
        runner.run(litellm.close_litellm_async_clients())


@pytest.fixture(scope="module")
def node(services, tmp_path_factory):
    directory = tmp_path_factory.mktemp("node")
    keywords = {"floor_directory": directory / "floor", "exploration_rate": 0}
    with Router(services.federation.credentials_path, directory / "data", **keywords) as node:
        yield node


@pytest.fixture
def create_router(services, upstream, node, runner):
    """A function that returns a new LiteLLM Router and its plug-in."""
    clear_shared_memory(node.data_directory)
    embedder = create_embedder(EmbedderSettings(**services.embedder))
    models = {model: f"openai/{model}" for model in services.models}

    def create_function(
        node=node, models=models, provider="openai", model_settings=None, monthly_budget=None, **settings
    ):
        context_tokens = {services.models[0]: 16_000}
        models = {name: model.replace("openai", provider) for name, model in models.items()}
        keywords = {"cost_weight": 1e6, "context_tokens": context_tokens, "model_settings": model_settings}
        plugin = RoutingPlugin(node, embedder, models, monthly_budget=monthly_budget, **keywords)
        plugins.append(plugin)
        base_url = upstream.url.removesuffix("/v1" if provider == "anthropic" else "")
        model_list = create_model_list(services.models, base_url, provider)
        return litellm.Router(model_list=model_list, plugins=[plugin], **{"num_retries": 2} | settings), plugin

    plugins = []
    yield create_function
    runner.run(embedder.close_async())
    for plugin in plugins:
        plugin.close()
    litellm.logging_callback_manager.drop_callbacks(list(litellm.callbacks))


@pytest.fixture
def create_caller(create_router, runner):
    """A function that returns a caller of a new LiteLLM Router. The caller returns the reply and the decision."""

    def create_function(*arguments, **settings):
        router, _ = create_router(*arguments, **settings)

        async def call_router(content="Draft a lease", model="auto", metadata=None, stream=False, **routing):
            metadata = {"fedrouter": routing} if metadata is None else metadata
            messages = [{"role": "user", "content": content}]
            reply = await router.acompletion(model=model, messages=messages, metadata=metadata, stream=stream)
            return [chunk async for chunk in reply] if stream else reply, get_decision(metadata)

        return lambda *arguments, **keywords: runner.run(call_router(*arguments, **keywords))

    return create_function


@pytest.mark.parametrize("is_stream", [False, True])
def test_table_chooses_the_deployment(create_caller, upstream, services, node, is_stream):
    call_router = create_caller()
    decisions = [
        call_router(stream=is_stream)[1],
        call_router("the " * 20_000, stream=is_stream)[1],
        call_router(stream=is_stream, allowed_models=services.models[2:])[1],
    ]
    assert upstream.requested_models == [decision.model for decision in decisions] == list(services.models[:3])
    assert {decision.table_version for decision in decisions} == {services.table_version}
    assert node.record_feedback(decisions[1].decision_id, 1, 0.01).model == services.models[1]
    assert not any(b"fedrouter" in body for _, body in upstream.requests)


def test_other_groups_are_unaffected(create_caller, upstream, services):
    input_count = len(services.embeddings.inputs)
    assert create_caller()(model="backup")[1] is None
    assert upstream.requested_models == ["backup"] and len(services.embeddings.inputs) == input_count


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("status", [429, 503])
def test_retry_excludes_failed_models(create_caller, upstream, services, node, status, is_stream):
    upstream.handlers = dict.fromkeys(services.models[:2], reply_with_error(status))
    call_router = create_caller(allowed_fails=0, cooldown_time=600)
    # The second call finds both failed deployments in LiteLLM's cooldown.
    for _ in range(2):
        decision = call_router(stream=is_stream)[1]
        assert node.record_feedback(decision.decision_id, 1, 0.01).model == services.models[2]
    assert upstream.requested_models == [*services.models[:3], services.models[2]]


@pytest.mark.parametrize(("content", "expected_count"), [("", 2), ("one", 1)])
def test_empty_reply_with_an_error_inside_its_choice_falls_back(
    create_caller, upstream, services, content, expected_count
):
    choice = {"index": 0, "message": {"role": "assistant", "content": content}, "finish_reason": "error"}
    upstream.handlers[services.models[0]] = reply_with_json({"id": "c", "model": "m", "choices": [choice]})
    reply, decision = create_caller()()
    assert (
        upstream.requested_models == [*decision.failed_models, decision.model] == list(services.models[:expected_count])
    )
    assert reply.choices[0].message.content.startswith("one")
    upstream.handlers = dict.fromkeys(services.models, upstream.handlers[services.models[0]])
    assert len(create_caller()()[1].failed_models) == (0 if content else 2)


@pytest.mark.parametrize("is_stream", [False, True])
def test_retries_of_the_only_eligible_model_end(create_router, create_caller, runner, upstream, services, is_stream):
    def reply_with_failure(*arguments):
        return (handler if len(upstream.requests) < 20 else reply_with_answer())(*arguments)

    async def call_router():
        if not is_stream:
            return await router.acompletion("auto", MESSAGES, fedrouter=routing)
        reply = await router.aresponses(model="auto", input=MESSAGES, stream=True, fedrouter=routing)
        with contextlib.suppress(Exception):  # The type depends on where LiteLLM notices the reset.
            return [event async for event in reply]

    routing, router = {"max_cost": 1.01 * create_caller()()[1].expected_cost}, create_router(num_retries=2)[0]
    choice = {"index": 0, "message": {"role": "assistant", "content": ""}, "finish_reason": "error"}
    handler = reply_with_json({"id": "c", "model": "m", "choices": [choice]})
    handler = reply_with_events(create_responses_answer("m")[1][0], 0.05, "abort") if is_stream else handler
    upstream.reset()
    upstream.handlers[services.models[0]] = reply_with_failure
    runner.run(call_router())
    assert upstream.requested_models == [services.models[0]] * 3


@pytest.mark.parametrize("method", ["aresponses", "aanthropic_messages"])
def test_translated_reply_with_an_error_inside_its_choice_falls_back(create_router, runner, upstream, services, method):
    choice = {"index": 0, "message": {"role": "assistant", "content": ""}, "finish_reason": "error"}
    upstream.handlers[services.models[0]] = reply_with_json({"id": "c", "model": "m", "choices": [choice]})
    router, _ = create_router(provider="deepseek" if method == "aresponses" else "hosted_vllm")
    runner.run(getattr(router, method)(model="auto", **CALL_ARGUMENTS[method]))
    assert upstream.requested_models == list(services.models[:2])


def test_refusal_inside_a_stream_uses_up_no_retry(create_router, runner, upstream, services):
    async def read_stream():
        return [event async for event in await router.aresponses(model="auto", input=MESSAGES, stream=True)]

    error = {"type": "invalid_request_error", "code": "context_length_exceeded", "message": "too long"}
    events = create_responses_answer("m")[1][0], encode_typed_event("error", error=error)
    upstream.handlers = dict.fromkeys(services.models[:2], reply_with_events(*events))
    router, _ = create_router(num_retries=0)
    runner.run(read_stream())
    assert upstream.requested_models == list(services.models[:3])


def test_reused_metadata_excludes_no_model(create_caller, upstream, services):
    call_router, metadata = create_caller(disable_cooldowns=True), {}
    upstream.handlers[services.models[0]] = reply_with_error(503)
    assert call_router(metadata=metadata)[1].failed_models == (services.models[0],)
    upstream.reset()
    assert call_router(metadata=metadata)[1].model == services.models[0]


def test_group_fallback_stays_within_allowed_models(create_caller, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_error(503)
    call_router = create_caller(fallbacks=[{"auto": ["backup"]}], num_retries=1, disable_cooldowns=True)
    with pytest.raises(litellm.ServiceUnavailableError):
        call_router(allowed_models=services.models[:1])
    assert upstream.requested_models == [services.models[0]] * 2


@pytest.mark.parametrize("group", ["auto", "alias"])
@pytest.mark.parametrize("is_stream", [False, True])
def test_unrestricted_request_falls_back_to_another_group(create_caller, upstream, services, group, is_stream):
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(503))
    call_router = create_caller(model_group_alias={"alias": "auto"}, fallbacks=[{group: ["backup"]}], num_retries=1)
    reply, decision = call_router(model=group, stream=is_stream, cost_weight=1e6)
    assert upstream.requested_models == [*services.models[:2], "backup"]
    # Feedback on an earlier decision would credit a model that did not answer.
    assert reply and decision is None


def test_fallback_stays_within_the_nodes_allowed_models(create_caller, upstream, services, tmp_path):
    upstream.handlers[services.models[1]] = reply_with_error(503)
    keywords = {"floor_directory": tmp_path / "floor", "allowed_models": services.models[1:2]}
    with (
        Router(services.federation.credentials_path, tmp_path / "data", **keywords) as node,
        pytest.raises(litellm.ServiceUnavailableError),
    ):
        create_caller(node, fallbacks=[{"auto": ["backup"]}], num_retries=0)()
    assert upstream.requested_models == [services.models[1]]


def test_prompt_above_every_context_uses_the_context_window_fallback(create_caller, upstream, services):
    models, content = {services.models[0]: f"openai/{services.models[0]}"}, "the " * 100_000
    with pytest.raises(litellm.ContextWindowExceededError, match="context_tokens=16000"):
        create_caller(models=models)(content)
    create_caller(models=models, context_window_fallbacks=[{"auto": ["backup"]}])(content)
    assert upstream.requested_models == ["backup"]


def test_group_without_a_mapped_model_is_refused(create_caller, upstream, services):
    with pytest.raises(litellm.BadRequestError, match="no_allowed_model"):
        create_caller(models={services.models[0]: "openai/misspelled"})()
    assert upstream.requests == []


@pytest.mark.parametrize("group", ["alias", "backup"])
def test_alias_and_fallback_into_the_group_are_routed(create_caller, upstream, services, group):
    upstream.handlers["backup"] = reply_with_error(503)
    call_router = create_caller(model_group_alias={"alias": "auto"}, fallbacks=[{"backup": ["auto"]}], num_retries=0)
    decision = call_router(model=group, allowed_models=services.models[2:])[1]
    assert decision.model == upstream.requested_models[-1] == services.models[2]


@pytest.mark.parametrize(
    "metadata",
    [
        {"fedrouter": {"allowed_models": []}},
        {"fedrouter": {"allowed_model": ["model-05"]}},
        {"fedrouter": {"max_cost": float("nan")}},
        {"fedrouter": json.dumps({"allowed_models": ["model-05"]})},
        {"allowed_models": ["model-05"]},
    ],
)
@pytest.mark.parametrize("group", ["auto", "alias"])
def test_refused_request_reaches_no_upstream(create_caller, upstream, metadata, group):
    call_router = create_caller(model_group_alias={"alias": "auto"}, fallbacks=[{group: ["backup"]}])
    with pytest.raises(litellm.BadRequestError) as caught:
        call_router(MARKER, group, metadata.copy())
    assert upstream.requests == [] and MARKER not in str(caught.value)


CALL_ARGUMENTS = {
    "acompletion": {"messages": MESSAGES},
    "aresponses": {"input": "Draft a lease"},
    "aanthropic_messages": {"messages": MESSAGES, "max_tokens": 20},
}
OPTION_FORMS = {
    "keyword": lambda entry: entry,
    "metadata": lambda entry: {"metadata": entry},
    "litellm_metadata": lambda entry: {"litellm_metadata": entry},
    "both_metadata": lambda entry: {"metadata": entry, "litellm_metadata": {"team": "tax"}},
    "extra_body": lambda entry: {"extra_body": entry},
    "extra_body_metadata": lambda entry: {"extra_body": {"metadata": entry}},
}


@pytest.mark.parametrize("method", CALL_ARGUMENTS)
@pytest.mark.parametrize("form", OPTION_FORMS)
def test_every_call_form_applies_a_restriction_or_is_refused(create_router, runner, upstream, services, method, form):
    def call_router(model):
        entry = {"fedrouter": {"allowed_models": [services.models[2]], "client": "Acme"}}
        return runner.run(getattr(router, method)(model=model, **CALL_ARGUMENTS[method], **OPTION_FORMS[form](entry)))

    router, _ = create_router()
    call_router("auto")
    for model in ("backup", router.registry().all()[0]["model_info"]["id"]):
        with pytest.raises(litellm.BadRequestError, match="allowed_models"):
            call_router(model)
    assert upstream.requested_models == [services.models[2]] and b"Acme" not in upstream.requests[0][1]


@pytest.mark.parametrize("method", CALL_ARGUMENTS)
@pytest.mark.parametrize("form", OPTION_FORMS)
def test_misplaced_restriction_in_a_call_to_another_group_is_refused(create_router, runner, upstream, method, form):
    def call_router(entry):
        runner.run(getattr(router, method)(model="backup", **CALL_ARGUMENTS[method], **OPTION_FORMS[form](entry)))

    router, _ = create_router()
    for entry in ({"allowed_models": ["a"]}, {"maxCost": 1}, {"options": {"fedrouter": {"allowed_models": ["a"]}}}):
        with pytest.raises(litellm.BadRequestError, match='object "fedrouter"'):
            call_router(entry)
    assert upstream.requests == []
    call_router({"fedrouter_client": "Acme", "embedding_space": "legal", "cost_weight": 1})
    assert upstream.requested_models == ["backup"]


def test_restriction_holds_with_two_plugins_and_replaced_callbacks(create_caller, upstream, services):
    callers = create_caller(), create_caller()
    litellm.callbacks = []
    for call_router in callers * 2:
        call_router(allowed_models=services.models[3:])
    assert upstream.requested_models == [services.models[3]] * 4


def test_call_that_bypasses_the_router_is_refused(create_router, runner, upstream):
    create_router()
    arguments = {"api_base": upstream.url, "api_key": "key", "fedrouter": {"max_cost": 1}}
    with pytest.raises(litellm.BadRequestError, match="did not choose"):
        runner.run(litellm.acompletion("openai/backup", MESSAGES, **arguments))
    assert upstream.requests == []


@pytest.mark.parametrize("is_stream", [False, True])
def test_refusal_leads_to_another_model_and_is_learned(create_caller, upstream, services, is_stream):
    upstream.handlers = dict(zip(services.models, map(reply_with_error, (400, 422, 400)), strict=False))
    call_router = create_caller(num_retries=0)
    decisions = [call_router(stream=is_stream)[1] for _ in range(4)]
    assert upstream.requested_models == [*services.models * 3, services.models[3]]
    assert decisions[-1].skipped_models == services.models[:3]


@pytest.mark.parametrize("model_count", [2, 4])
def test_request_that_every_eligible_model_refuses_keeps_its_status(create_caller, upstream, services, model_count):
    call_router, models = create_caller(), list(services.models[:model_count])
    max_cost = 1.01 * call_router(allowed_models=models[-1:])[1].expected_cost
    upstream.reset()
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(400))
    with pytest.raises(litellm.BadRequestError, match="rejected") as caught:
        call_router(max_cost=max_cost)
    assert caught.value.status_code == 400 and upstream.requested_models == models


def test_retry_after_is_shared_by_all_routers_of_a_node(create_caller, upstream, services, monkeypatch):
    upstream.handlers[services.models[0]] = reply_with_error(429, headers={"retry-after": "600"})
    # The first probe must not become due on a slow machine.
    now = time.monotonic()
    monkeypatch.setattr(
        "fedrouter.integrations.routed_request.time", SimpleNamespace(time=time.time, monotonic=lambda: now)
    )
    for _ in range(2):
        create_caller(disable_cooldowns=True)()
    assert upstream.requested_models == [*services.models[:2], services.models[1]]


@pytest.mark.parametrize("is_stream", [False, True])
def test_tool_exchange_stays_on_its_model(create_router, runner, upstream, services, is_stream):
    async def call_router(messages, **routing):
        reply = await router.acompletion(model="auto", messages=messages, stream=is_stream, fedrouter=routing)
        return [chunk async for chunk in reply] if is_stream else reply

    router, _ = create_router()
    upstream.handlers[services.models[3]] = reply_with_answer("call_0123456789")
    runner.run(call_router(MESSAGES, allowed_models=services.models[3:]))
    result = {"role": "tool", "tool_call_id": "call_0123456789", "content": "found"}
    runner.run(call_router([*MESSAGES, {"role": "assistant", "content": "one two"}, result]))
    assert upstream.requested_models == [services.models[3]] * 2


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("method", CALL_ARGUMENTS)
def test_feedback_needs_only_a_grade(create_router, runner, node, services, method, is_stream):
    async def call_and_grade():
        metadata = {"fedrouter": {"matter": matter}}
        arguments = CALL_ARGUMENTS[method] | {"metadata" if method == "acompletion" else "litellm_metadata": metadata}
        reply = await getattr(router, method)(model="auto", stream=is_stream, **arguments)
        assert [chunk async for chunk in reply] if is_stream else reply
        return await plugin.record_feedback(get_decision(metadata).decision_id, 0.5)

    (router, plugin), matter = create_router(), f"{method}-{is_stream}"
    assert runner.run(call_and_grade()).model == services.models[0]
    (row,) = [row for row in read_feedback_rows(node.data_directory) if row["matter"] == matter]
    assert (row["quality"], row["input_tokens"], row["output_tokens"]) == (0.5, 3, 2)


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_unfinished_stream_has_an_estimated_usage(create_router, runner, upstream, node, services, is_abandoned):
    async def read_stream():
        reply = await router.acompletion(model="auto", messages=MESSAGES, stream=True, metadata=metadata)
        await anext(reply)
        if is_abandoned:
            await reply.aclose()
        else:
            abort_event.set()
            with pytest.raises(litellm.APIConnectionError):
                await anext(reply)

    async def wait_for_usage(decision_id):
        while (record := find_usage_record(node.data_directory, decision_id)) is None:
            gc.collect()
            await asyncio.sleep(0.1)
        return record

    model, abort_event, metadata = services.models[0], threading.Event(), {"fedrouter": {"client": "Acme"}}
    upstream.handlers[model] = reply_with_events(encode_chunk(model, "one"), abort_event, "abort")
    router, _ = create_router()
    runner.run(read_stream())
    abort_event.set()
    decision_id = get_short_decision_id(get_decision(metadata).decision_id)
    record = runner.run(asyncio.wait_for(wait_for_usage(decision_id), 60))
    assert (record.model, record.client, record.is_estimate) == (model, "Acme", True) and record.cost > 0


PRICES = {"input_price": 1e4, "output_price": 1e4}
for_each_stream = pytest.mark.parametrize(
    ("method", "provider"),
    [("acompletion", "openai"), ("aresponses", "openai"), ("aanthropic_messages", "anthropic")],
)


def create_prices(services):
    """The first model has PRICES, and stays the cheapest."""
    return {model: dict.fromkeys(PRICES, rank * 1e4) for rank, model in enumerate(services.models, 1)}


def create_stream_start(method):
    """Return the event that announces an answer, and events with 400 characters of content."""
    if method == "acompletion":
        return encode_chunk("mock", choices=[{"index": 0, "delta": {"role": "assistant"}}]), encode_chunk(
            "mock", "x" * 400
        )
    events = (create_responses_answer if method == "aresponses" else create_messages_answer)("mock")[1]
    return events[0], b"".join(events[1:4]).replace(b"one two", b"x" * 400)


@pytest.fixture
def send_call(runner, node):
    """A function that makes a call and reads its stream. It returns the chunks, the decision and the usage record."""

    async def send_and_read(router, method="acompletion", expected_error=(), **keywords):
        metadata, chunks = {}, []
        keywords["metadata" if method.endswith("completion") else "litellm_metadata"] = metadata
        with pytest.raises(expected_error) if expected_error else contextlib.nullcontext():
            reply = await getattr(router, method)(model="auto", **CALL_ARGUMENTS.get(method, {}) | keywords)
            chunks = [chunk async for chunk in reply] if keywords.get("stream") else [reply]
        decision = get_decision(metadata)
        return chunks, decision, find_usage_record(node.data_directory, get_short_decision_id(decision.decision_id))

    return lambda *arguments, **keywords: runner.run(send_and_read(*arguments, **keywords))


@for_each_stream
def test_stream_has_the_providers_usage_before_it_ends(create_router, send_call, upstream, services, method, provider):
    router, _ = create_router(provider=provider, model_settings=create_prices(services))
    chunks, _, record = send_call(router, method, stream=True)
    assert (record.input_tokens, record.cached_tokens, record.output_tokens, record.is_estimate) == (3, 1, 2, False)
    if method == "acompletion":
        assert json.loads(upstream.requests[0][1])["stream_options"] == {"include_usage": True}
        assert not any(getattr(chunk, "usage", None) for chunk in chunks)


def test_stream_without_the_providers_usage_is_an_estimate(create_router, send_call, upstream, services):
    async def refuse_stream_options(request, fields):
        handler = reply_with_events(encode_chunk("mock", "one", "stop"), DONE_EVENT)
        error = {"message": "Unknown parameter: 'stream_options'", "type": "invalid_request_error"}
        return await (reply_with_json({"error": error}, 400) if "stream_options" in fields else handler)(
            request, fields
        )

    upstream.handlers[model := services.models[0]] = refuse_stream_options
    router, _ = create_router(model_settings=create_prices(services), num_retries=0)
    assert [send_call(router, stream=True)[2].is_estimate for _ in range(2)] == [True, True]
    assert upstream.requested_models == [model] * 3


@for_each_stream
def test_stream_that_breaks_before_content_falls_back(create_router, send_call, upstream, services, method, provider):
    upstream.handlers[services.models[0]] = reply_with_events(create_stream_start(method)[0], 0.2, "abort")
    chunks, decision, record = send_call(create_router(provider=provider)[0], method, stream=True)
    assert upstream.requested_models == [*decision.failed_models, record.model] == list(services.models[:2])
    assert "two" in str(chunks) and record.output_tokens == 2


@for_each_stream
def test_stream_that_breaks_after_content_is_recorded(
    create_router, runner, node, upstream, services, method, provider
):
    async def read_stream():
        keywords = {"metadata" if method == "acompletion" else "litellm_metadata": metadata}
        stream = await getattr(router, method)(model="auto", stream=True, **CALL_ARGUMENTS[method], **keywords)
        async for chunk in stream:
            if "xxxx" in str(chunk):
                abort_event.set()

    router, abort_event, metadata = create_router(provider=provider)[0], threading.Event(), {}
    upstream.handlers[services.models[0]] = reply_with_events(*create_stream_start(method), abort_event, "abort")
    with pytest.raises((httpx.ReadError, litellm.APIConnectionError)):
        runner.run(asyncio.wait_for(read_stream(), 60))
    record = find_usage_record(node.data_directory, get_short_decision_id(get_decision(metadata).decision_id))
    assert (record.model, record.is_estimate, upstream.requested_models) == (services.models[0], True, [record.model])
    assert record.output_tokens >= 25


@for_each_stream
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_long_streams_and_cancelled_calls_are_no_failures(
    create_router, runner, upstream, services, monkeypatch, method, provider, is_cancelled
):
    async def start_call():
        call = getattr(router, method)(model="auto", stream=not is_cancelled, **CALL_ARGUMENTS[method])
        if not is_cancelled:
            await anext(stream := await call)
            return stream
        task, request_count = asyncio.create_task(call), len(upstream.requests)
        while len(upstream.requests) == request_count:
            await asyncio.sleep(0.01)
        task.cancel()
        await asyncio.wait([task])
        return task  # Its exception keeps LiteLLM's objects alive.

    router, _ = create_router(provider=provider)
    events = () if is_cancelled else create_stream_start(method)
    upstream.handlers[services.models[0]] = reply_with_events(*events, threading.Event())
    calls = [runner.run(asyncio.wait_for(start_call(), 60)) for _ in range(3)]
    upstream.reset()
    clock = SimpleNamespace(time=time.time, monotonic=lambda: time.monotonic() + 10 * INITIAL_STALL_SECONDS)
    monkeypatch.setattr("fedrouter.integrations.text_router.time", clock)
    runner.run(getattr(router, method)(model="auto", **CALL_ARGUMENTS[method]))
    assert upstream.requested_models == [services.models[0]]
    for stream in () if is_cancelled else calls:
        runner.run(stream.aclose())


def test_text_completion_is_routed_by_its_prompt_and_recorded(create_router, send_call, upstream, services):
    choice = {"index": 0, "text": "one two", "finish_reason": "stop"}
    usage = {"prompt_tokens": 3, "completion_tokens": 2, "total_tokens": 5}
    reply = {"id": "c", "object": "text_completion", "created": 1, "model": "mock", "choices": [choice], "usage": usage}
    upstream.handlers = dict.fromkeys(services.models, reply_with_json(reply))
    record = send_call(create_router()[0], "atext_completion", prompt="the " * 20_000)[2]
    assert (record.model, record.output_tokens) == (services.models[1], 2)


def test_unsupported_messages_api_excludes_a_model(create_router, send_call, services):
    router, _ = create_router(model_settings={services.models[0]: {"unsupported": ["messages_api"]}})
    models = [send_call(router, method)[1].model for method in ("acompletion", "aanthropic_messages")]
    assert models == list(services.models[:2])


@pytest.mark.parametrize("method", CALL_ARGUMENTS)
def test_cache_writes_are_priced_in_every_api(create_router, send_call, upstream, services, method):
    events = [event.replace(b"cache_read", b"cache_creation") for event in create_messages_answer("mock")[1]]
    upstream.handlers[services.models[0]] = reply_with_events(*events)
    router, _ = create_router(provider="anthropic", model_settings=create_prices(services))
    assert send_call(router, method, stream=True)[2].cost == pytest.approx((2 + 1.25 + 2) / 100)


def test_tool_loop_can_append_the_replys_message_object(create_router, send_call, upstream, services):
    upstream.handlers[services.models[3]] = reply_with_answer("call_0123456789")
    router, _ = create_router()
    (reply,), _, _ = send_call(router, fedrouter={"allowed_models": services.models[3:]})
    result = {"role": "tool", "tool_call_id": "call_0123456789", "content": "found"}
    assert send_call(router, messages=[*MESSAGES, reply.choices[0].message, result])[1].model == services.models[3]


@pytest.mark.parametrize("method", CALL_ARGUMENTS)
@pytest.mark.parametrize("provider", ["openai", "anthropic"])
@pytest.mark.parametrize("is_stream", [False, True])
def test_cached_reply_comes_from_the_model_of_its_decision(
    create_router, send_call, runner, upstream, services, monkeypatch, method, provider, is_stream
):
    monkeypatch.setattr(litellm, "cache", litellm.Cache())
    router, records = create_router(provider=provider, cache_responses=True)[0], []
    for model in (*services.models[:2], services.models[0]):
        records.append(send_call(router, method, stream=is_stream, fedrouter={"allowed_models": [model]})[2])
        if len(records) == 1:
            runner.run(asyncio.wait_for(wait_for_cache_entries(1), 20))
    assert upstream.requested_models == list(services.models[:2]) and records[2] is None


async def wait_for_cache_entries(entry_count):
    while len(litellm.cache.cache.cache_dict) < entry_count:
        await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    "keywords",
    [
        {"extra_headers": {"x-fedrouter-allowed-models": "model-05"}},
        {"fedrouter": {"max_cost": 1}, "extra_body": {"models": ["other"]}},
        {"metadata": {"routing": {"fedrouter": {"max_cost": 0}}}},
    ],
)
def test_restriction_that_might_be_ignored_is_refused(create_router, runner, upstream, keywords):
    with pytest.raises(litellm.BadRequestError):
        runner.run(create_router()[0].acompletion(model="auto", messages=MESSAGES, **keywords))
    assert upstream.requests == []


def test_content_filter_ends_after_three_models_with_its_own_status(create_caller, upstream, services):
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(400, "content_filter"))
    with pytest.raises(litellm.BadRequestError) as caught:
        create_caller()()
    assert caught.value.status_code == 400 and upstream.requested_models == list(services.models[:3])


@pytest.mark.parametrize("method", CALL_ARGUMENTS)
@pytest.mark.parametrize("provider", ["openai", "anthropic"])
@pytest.mark.parametrize("is_stream", [False, True])
def test_firms_prices_override_litellms(create_router, send_call, services, monkeypatch, method, provider, is_stream):
    entry = {"input_cost_per_token": 1.0, "output_cost_per_token": 1.0, "litellm_provider": provider, "mode": "chat"}
    monkeypatch.setattr(litellm, "model_cost", dict(litellm.model_cost))
    litellm.register_model({f"{provider}/{services.models[2]}": entry})
    router, _ = create_router(provider=provider, model_settings={services.models[2]: PRICES})
    record = send_call(router, method, stream=is_stream, fedrouter={"allowed_models": services.models[2:3]})[2]
    assert (record.cost, record.is_estimate) == (pytest.approx((2 + 0.1 + 2) / 100), False)


def test_stream_has_the_providers_own_cost(create_router, send_call, upstream, services):
    events = encode_chunk("mock", "one", "stop"), encode_chunk("mock", usage=USAGE | {"cost": 0.5}), DONE_EVENT
    upstream.handlers[services.models[0]] = reply_with_events(*events)
    assert send_call(create_router(model_settings=create_prices(services))[0], stream=True)[2].cost == 0.5


def test_error_that_quotes_stream_options_does_not_end_their_use(create_router, send_call, upstream, services):
    router, _ = create_router()
    upstream.handlers[services.models[0]] = reply_with_error(400, "stream_options")
    assert send_call(router, stream=True)[1].model == services.models[1]
    upstream.reset()
    send_call(router, stream=True)
    assert json.loads(upstream.requests[0][1])["stream_options"] == {"include_usage": True}


def test_spent_budget_stops_the_fallback_to_another_group(create_router, send_call, runner, upstream, services):
    router, plugin = create_router(model_settings=create_prices(services))
    send_call(router)
    plugin.close()  # The store then has its spend.
    router, _ = create_router(monthly_budget=1e-9, fallbacks=[{"auto": ["backup"]}])
    with pytest.raises(litellm.BadRequestError, match="budget_spent"):
        runner.run(router.acompletion(model="auto", messages=MESSAGES))
    assert upstream.requested_models == [services.models[0]]


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("method_name", ["acompletion", "aresponses", "aanthropic_messages"])
def test_fallback_to_a_group_without_mapped_models_is_recorded(
    create_router, runner, upstream, services, node, monkeypatch, method_name, is_stream
):
    """The backup refuses the first call, and answers its retry."""

    async def reply_to_backup(request, fields):
        is_first = upstream.requested_models.count("backup") == 1
        return await (reply_with_error(500) if is_first else reply_with_answer())(request, fields)

    async def call_router():
        prompt = {"input": "Draft a lease"} if method_name == "aresponses" else {"messages": MESSAGES, "max_tokens": 9}
        reply = await getattr(router, method_name)(model="auto", stream=is_stream, fedrouter=labels, **prompt)
        assert not is_stream or [chunk async for chunk in reply]
        async with asyncio.timeout(60):
            while not any(total.output_tokens for total in list_backup_totals()):
                await asyncio.sleep(0.05)

    def list_backup_totals():
        totals = list_monthly_totals(node.data_directory)
        return [total for total in totals if (total.model, total.client) == ("openai/backup", labels["client"])]

    upstream.handlers = dict.fromkeys(services.models, reply_with_error(500)) | {"backup": reply_to_backup}
    prices = dict.fromkeys(("input_cost_per_token", "cache_read_input_token_cost", "output_cost_per_token"), 0.001)
    monkeypatch.setitem(litellm.model_cost, "openai/backup", prices | {"litellm_provider": "openai", "mode": "chat"})
    labels = {"client": f"Acme {method_name} {is_stream}"}
    router, plugin = create_router(num_retries=1, fallbacks=[{"auto": ["backup"]}])
    runner.run(call_router())
    plugin.close()
    assert upstream.requested_models[-2:] == ["backup"] * 2
    totals = {total.outcome: (total.call_count, total.cost) for total in list_backup_totals()}
    assert totals == {"refused": (1, 0), "answer": (1, pytest.approx(0.005))}


def test_fallback_to_another_group_reserves_its_own_price(create_router, runner, upstream, services, monkeypatch):
    async def record_amount(recorder, caller, amount, *arguments, reserve_budget=UsageRecorder.reserve_budget):
        amounts.append(amount)
        return await reserve_budget(recorder, caller, amount, *arguments)

    prices = {"input_cost_per_token": 0, "output_cost_per_token": 0.001, "litellm_provider": "openai", "mode": "chat"}
    monkeypatch.setitem(litellm.model_cost, "openai/backup", prices)
    monkeypatch.setattr(UsageRecorder, "reserve_budget", record_amount)
    upstream.handlers, amounts = dict.fromkeys(services.models, reply_with_error(500)), []
    router, _ = create_router(num_retries=0, fallbacks=[{"auto": ["backup"]}])
    runner.run(router.acompletion(model="auto", messages=MESSAGES, max_tokens=1000))
    assert amounts[-1] == pytest.approx(1.0)


def test_cut_messages_stream_of_a_group_without_mapped_models_raises(create_router, runner, upstream, services):
    async def read_stream():
        stream = await router.aanthropic_messages(model="auto", messages=MESSAGES, max_tokens=9, stream=True)
        return b"".join([chunk async for chunk in stream])

    upstream.handlers = dict.fromkeys(services.models, reply_with_error(500))
    router, _ = create_router(provider="anthropic", num_retries=0, fallbacks=[{"auto": ["backup"]}])
    assert b"message_stop" in runner.run(read_stream())
    upstream.handlers["backup"] = reply_with_events(*create_messages_answer("backup")[1][:4])
    with pytest.raises(litellm.APIConnectionError, match="ended before its last event"):
        runner.run(read_stream())
    assert upstream.requested_models.count("backup") == 2


def test_calls_that_are_cancelled_after_they_stall_are_failures(create_router, runner, upstream, services, monkeypatch):
    async def cancel_call():
        task, request_count = asyncio.create_task(router.acompletion("auto", MESSAGES)), len(upstream.requests)
        while len(upstream.requests) == request_count:
            await asyncio.sleep(0.01)
        clock.now += 2 * INITIAL_STALL_SECONDS
        task.cancel()
        await asyncio.wait([task])

    clock = SimpleNamespace(now=time.monotonic(), time=time.time, monotonic=lambda: clock.now)
    monkeypatch.setattr("fedrouter.integrations.routed_request.time", clock)
    monkeypatch.setattr("fedrouter.integrations.rules.loop_clock.time", clock)
    router, upstream.handlers[services.models[0]] = create_router()[0], reply_with_events(threading.Event())
    for _ in range(3):
        runner.run(asyncio.wait_for(cancel_call(), 60))
    runner.run(asyncio.wait_for(router.acompletion("auto", MESSAGES), 60))
    assert upstream.requested_models == [*[services.models[0]] * 3, services.models[1]]


@for_each_stream
def test_closed_stream_is_recorded_at_once(create_router, runner, node, upstream, services, method, provider):
    async def close_stream():
        keywords = {"metadata" if method == "acompletion" else "litellm_metadata": metadata}
        stream = await getattr(router, method)(model="auto", stream=True, **CALL_ARGUMENTS[method], **keywords)
        await stream.aclose()
        return find_usage_record(node.data_directory, get_short_decision_id(get_decision(metadata).decision_id))

    router, metadata = create_router(provider=provider)[0], {}
    upstream.handlers[services.models[0]] = reply_with_events(*create_stream_start(method), threading.Event())
    assert runner.run(close_stream()).is_estimate


def test_translated_stream_that_breaks_off_counts_its_prompt(create_router, send_call, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_events(*create_stream_start("aresponses"), 1.0, "abort")
    chunks, _, record = send_call(create_router()[0], "aanthropic_messages", stream=True)
    assert (record.input_tokens, record.is_estimate) == (3, True) and "error" in str(chunks[-1])


def test_selection_without_a_request_is_refused_and_starts_no_attempt(create_router, runner, node):
    router, _ = create_router()
    with (
        mock.patch.object(UsageRecorder, "start_call") as start_call,
        pytest.raises(litellm.BadRequestError, match="lacks the request"),
    ):
        runner.run(router.select("auto", {}))
    start_call.assert_not_called()
    assert runner.run(router.select("backup", {}))["model_name"] == "backup"


@pytest.mark.parametrize("form", OPTION_FORMS)
def test_restriction_in_litellms_defaults_is_refused(create_router, services, form):
    with pytest.raises(InvalidInputError, match="default_litellm_params"):
        create_router(default_litellm_params=OPTION_FORMS[form]({"fedrouter": {"allowed_models": services.models[2:]}}))


def test_restriction_in_a_deployment_is_refused(create_router, runner, upstream, services):
    model_list = create_model_list(services.models, upstream.url)
    model_list[0]["litellm_params"]["extra_body"] = {"fedrouter": {"allowed_models": services.models[2:]}}
    router = litellm.Router(model_list=model_list, plugins=[create_router()[1]])
    with pytest.raises(litellm.BadRequestError, match="litellm_params"):
        runner.run(router.acompletion(model="auto", messages=MESSAGES))
    assert upstream.requests == []


UNRETRIED_REFUSALS = [(404, "No such model"), (400, "This model's maximum context length is 8192 tokens.")]


@pytest.mark.parametrize("method", CALL_ARGUMENTS)
@pytest.mark.parametrize(("status", "message"), UNRETRIED_REFUSALS)
def test_refusal_that_litellm_never_retries_leads_to_another_model(
    create_router, send_call, upstream, services, method, status, message
):
    upstream.handlers = dict.fromkeys(services.models[:2], reply_with_json({"error": {"message": message}}, status))
    assert send_call(create_router(num_retries=0)[0], method)[1].model == services.models[2]
    assert upstream.requested_models == list(services.models[:3])


@pytest.mark.parametrize(("status", "message"), UNRETRIED_REFUSALS)
def test_unretried_refusal_of_every_model_keeps_its_status(create_caller, upstream, services, status, message):
    upstream.handlers = dict.fromkeys(services.models, reply_with_json({"error": {"message": message}}, status))
    with pytest.raises((litellm.NotFoundError, litellm.ContextWindowExceededError)) as caught:
        create_caller()(allowed_models=services.models[1:])
    assert (caught.value.status_code, upstream.requested_models) == (status, list(services.models[1:]))


@pytest.mark.parametrize("group", ["alias", "backup"])
def test_group_without_all_mapped_models_is_routed_under_any_name(create_caller, upstream, services, group):
    upstream.handlers["backup"] = reply_with_error(503)
    call_router = create_caller(
        models={model: f"openai/{model}" for model in (*services.models, "absent")},
        model_group_alias={"alias": "auto"}, fallbacks=[{"backup": ["auto"]}], num_retries=0,
    )  # fmt: skip
    assert call_router(model=group, metadata={})[1].model == upstream.requested_models[-1] == services.models[0]


@pytest.mark.parametrize("is_stream", [False, True])
def test_one_rate_limit_starts_no_cooldown_of_a_models_only_deployment(create_caller, upstream, services, is_stream):
    call_router = create_caller(num_retries=0)
    upstream.handlers[services.models[0]] = reply_with_error(429)
    with pytest.raises(litellm.RateLimitError):
        call_router(stream=is_stream, allowed_models=services.models[:1])
    upstream.reset()
    assert call_router(allowed_models=services.models[:1])[1].model == services.models[0]


@pytest.mark.parametrize("settings", [{}, {"allowed_fails": 0}])
def test_configured_cooldown_gives_a_restricted_request_a_retryable_error(create_caller, upstream, services, settings):
    call_router = create_caller(cooldown_time=600, num_retries=0, **settings)
    upstream.handlers[services.models[0]] = reply_with_error(429)
    for error_type in (litellm.RateLimitError, litellm.ServiceUnavailableError):
        with pytest.raises(error_type):
            call_router(allowed_models=services.models[:1])


def test_batch_with_one_metadata_dictionary_records_every_answer(create_router, runner, upstream, services, node):
    router, _ = create_router(model_settings=create_prices(services))
    costs = [sum_costs(node.data_directory)]
    for models in (["auto"], ["auto", "auto", "backup", "auto"]):
        replies = runner.run(router.abatch_completion(models, MESSAGES, metadata={"fedrouter": {"client": "Acme"}}))
        assert not any(isinstance(reply, Exception) for reply in replies)
        costs.append(sum_costs(node.data_directory))
    assert costs[1] > costs[0] and costs[2] - costs[1] == pytest.approx(3 * (costs[1] - costs[0]))


def test_call_in_an_unknown_api_is_refused(create_router, runner, upstream):
    contents = [{"role": "user", "parts": [{"text": "Draft a lease"}]}]
    with pytest.raises(litellm.BadRequestError, match="cannot route"):
        runner.run(create_router()[0].agenerate_content(model="auto", contents=contents))
    assert upstream.requests == []


def test_stream_is_recorded_if_litellm_never_finishes_closing_it(
    create_router, runner, node, upstream, services, monkeypatch
):
    async def close_stream():
        stream = await create_router()[0].acompletion("auto", MESSAGES, stream=True, metadata=metadata)
        stream.aclose = asyncio.Event().wait  # This replaces the method of LiteLLM's stream.
        await asyncio.wait_for(stream.aclose(), 30)

    metadata = {}
    monkeypatch.setattr("fedrouter.integrations.litellm_calls._CLOSE_TIMEOUT_SECONDS", 0.1)
    upstream.handlers[services.models[0]] = reply_with_events(*create_stream_start("acompletion"), threading.Event())
    runner.run(close_stream())
    assert find_usage_record(node.data_directory, get_short_decision_id(get_decision(metadata).decision_id)).is_estimate


@pytest.mark.parametrize(("status", "message"), UNRETRIED_REFUSALS)
def test_next_best_model_precedes_a_fallback_group(create_caller, upstream, services, status, message):
    upstream.handlers[services.models[0]] = reply_with_json({"error": {"message": message}}, status)
    create_caller(fallbacks=[{"auto": ["backup"]}])()
    assert upstream.requested_models == list(services.models[:2])


def test_context_error_of_every_model_uses_the_context_window_fallback(create_caller, upstream, services):
    status, message = UNRETRIED_REFUSALS[1]
    upstream.handlers = dict.fromkeys(services.models, reply_with_json({"error": {"message": message}}, status))
    create_caller(context_window_fallbacks=[{"auto": ["backup"]}])()
    assert upstream.requested_models == [*services.models, "backup"]


@pytest.mark.parametrize("is_in_request", [False, True])
def test_cooldown_applies_if_another_group_has_the_same_model(create_router, runner, upstream, services, is_in_request):
    model_list, fallbacks = create_model_list(services.models, upstream.url), {"fallbacks": [{"auto": ["backup"]}]}
    model_list[-1]["litellm_params"] = dict(model_list[0]["litellm_params"])
    settings, keywords = ({}, fallbacks) if is_in_request else (fallbacks, {})
    router = litellm.Router(model_list=model_list, plugins=[create_router()[1]], num_retries=0, **settings)
    handlers = iter([reply_with_error(429, headers={"retry-after": "60"})])
    upstream.handlers[services.models[0]] = lambda *arguments: next(handlers, reply_with_answer())(*arguments)
    backup_id = router.registry().deployments("backup")[0]["model_info"]["id"]
    for _ in range(2):
        call = router.acompletion("auto", MESSAGES, fedrouter={"allowed_models": services.models[:1]}, **keywords)
        assert runner.run(call)._hidden_params["model_id"] == backup_id


def test_request_after_a_404_reaches_the_same_model_in_a_fallback_group(create_router, runner, upstream, services):
    model_list = create_model_list(services.models, upstream.url)
    model_list[-1]["litellm_params"] = dict(model_list[0]["litellm_params"])
    router = litellm.Router(model_list=model_list, plugins=[create_router()[1]], fallbacks=[{"auto": ["backup"]}])
    handlers = iter([reply_with_error(404), reply_with_answer()])
    upstream.handlers[services.models[0]] = lambda *arguments: next(handlers)(*arguments)
    runner.run(router.acompletion("auto", MESSAGES, fedrouter={"allowed_models": services.models[:1]}))
    assert upstream.requested_models == [services.models[0]] * 2


@pytest.mark.parametrize("is_stream", [False, True])
def test_filtered_empty_answer_falls_back_and_teaches_nothing(create_caller, upstream, services, is_stream):
    reply = create_chat_answer("mock")[0]
    reply["choices"] = [{"index": 0, "message": {"role": "assistant"}, "finish_reason": "content_filter"}]
    events = encode_chunk("mock", "", "content_filter"), encode_chunk("mock", usage=USAGE), DONE_EVENT
    upstream.handlers[services.models[0]] = reply_with_events(*events) if is_stream else reply_with_json(reply)
    call_router = create_caller()
    assert [call_router(stream=is_stream)[1].model for _ in range(4)] == [services.models[1]] * 4
    assert upstream.requested_models == list(services.models[:2]) * 4
    reply, decision = call_router(stream=is_stream, allowed_models=services.models[:1])
    assert "content_filter" in str(reply) and upstream.requested_models[8:] == [decision.model]


def test_error_event_about_the_request_costs_its_model_no_traffic(create_router, runner, upstream, services):
    async def read_stream():
        with contextlib.suppress(Exception):
            _ = [chunk async for chunk in await router.aanthropic_messages(model="auto", stream=True, **arguments)]

    router, arguments = create_router(provider="anthropic")[0], CALL_ARGUMENTS["aanthropic_messages"]
    error_event = encode_typed_event("error", error={"type": "invalid_request_error", "message": "content filtering"})
    upstream.handlers[services.models[0]] = reply_with_events(*create_messages_answer("mock")[1][:4], error_event)
    for _ in range(4):
        runner.run(read_stream())
    assert upstream.requested_models == [services.models[0]] * 4


@pytest.mark.parametrize("models", [{"small": ["openai/a", "azure/a"]}, ["openai/a"]])
def test_list_of_providers_is_refused_with_its_cause(node, models):
    with pytest.raises(InvalidInputError, match="one LiteLLM model for each pool name"):
        RoutingPlugin(node, models=models)


@for_each_stream
@pytest.mark.parametrize("has_announcement", [False, True])
def test_stream_that_ends_before_content_falls_back(
    create_router, send_call, upstream, services, method, provider, has_announcement
):
    upstream.handlers[services.models[0]] = reply_with_events(*create_stream_start(method)[:has_announcement])
    assert send_call(create_router(provider=provider)[0], method, stream=True)[1].model == services.models[1]


@pytest.mark.parametrize("method", ["aresponses", "aanthropic_messages"])
def test_translated_stream_that_ends_before_content_falls_back(create_router, send_call, upstream, services, method):
    upstream.handlers[services.models[0]] = reply_with_events()
    assert send_call(create_router(provider="deepseek")[0], method, stream=True)[1].model == services.models[1]


@for_each_stream
def test_stream_that_ends_inside_its_content_raises(create_router, send_call, upstream, services, method, provider):
    upstream.handlers[services.models[0]] = reply_with_events(*create_stream_start(method))
    assert send_call(create_router(provider=provider)[0], method, Exception, stream=True)[2].is_estimate


@pytest.mark.parametrize("provider", ["openai", "hosted_vllm", "text-completion-openai"])
def test_text_completion_stream_raises_only_if_it_is_cut(create_router, send_call, upstream, services, provider):
    def encode_text(text, finish_reason=None):
        choice = {"index": 0, "text": text, "finish_reason": finish_reason}
        return encode_chunk("mock", object="text_completion", choices=[choice])

    router, model = create_router(provider=provider)[0], services.models[0]
    method, keywords = ("acompletion", {}) if "text" in provider else ("atext_completion", {"prompt": "Draft"})
    upstream.handlers[model] = reply_with_events(encode_text("one"), encode_text(" two", "stop"), DONE_EVENT)
    assert send_call(router, method, stream=True, **keywords)[1].model == model
    upstream.handlers[model] = reply_with_events(encode_text("one"), encode_text(" two"))
    assert send_call(router, method, Exception, stream=True, **keywords)[2].is_estimate


@pytest.mark.parametrize("is_stream", [False, True])
def test_calls_to_a_hanging_model_are_answered_before_their_timeout(
    create_router, runner, upstream, services, is_stream
):
    async def call_router():
        reply = await router.acompletion("auto", MESSAGES, metadata=(metadata := {}), stream=is_stream)
        assert not is_stream or [chunk async for chunk in reply]
        return get_decision(metadata).model

    async def call_together():
        return await asyncio.wait_for(asyncio.gather(*(call_router() for _ in range(4))), 120)

    router, _ = create_router()
    assert runner.run(call_router()) == services.models[0]
    upstream.handlers[services.models[0]] = reply_with_events(threading.Event())
    with mock.patch("fedrouter.integrations.litellm_attempt.MIN_HANG_SECONDS", 3):
        assert runner.run(call_together()) == [services.models[1]] * 4


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize(("slow_index", "expected_index"), [(0, 1), (1, 0)])
def test_lone_call_to_a_silent_model_gets_a_hedge_and_the_first_answer_wins(
    create_caller, upstream, services, node, is_stream, slow_index, expected_index
):
    async def reply_after_the_hedge(request, fields):
        while len(upstream.requests) < 2:
            await asyncio.sleep(0.01)
        return await reply_with_answer()(request, fields)

    call_router, (slow_model, model) = create_caller(), (services.models[slow_index], services.models[expected_index])
    upstream.handlers = {slow_model: reply_with_events(threading.Event()), model: reply_after_the_hedge}
    with (
        mock.patch("fedrouter.integrations.rules.stalls.INITIAL_STALL_SECONDS", 0.1),
        mock.patch("fedrouter.integrations.rules.stalls.PendingCall.needs_hedge", lambda call, *_: call.has_stalled),
    ):
        decision = call_router(stream=is_stream)[1]
    assert (decision.model, upstream.requested_models) == (model, list(services.models[:2]))
    record = wait_until(lambda: find_usage_record(node.data_directory, get_short_decision_id(decision.decision_id)))
    assert (record.model, record.outcome, record.output_tokens) == (model, "answer", 2)


def test_lone_call_leaves_a_provider_whose_machine_is_lost(create_router, runner, services):
    async def lose_machine(request, fields):
        await (response := web.StreamResponse()).prepare(request)  # This acknowledges the request.
        drop_packets(request.transport.get_extra_info("socket"))
        await asyncio.Event().wait()
        return response

    plugin = create_router()[1]
    options = {"AIOHTTP_TCP_KEEPIDLE": 1, "AIOHTTP_TCP_KEEPINTVL": 1, "AIOHTTP_TCP_KEEPCNT": 2}
    # LiteLLM has no client for this address yet.
    with run_mock_upstream() as upstream, mock.patch.multiple("litellm.llms.custom_httpx.http_handler", **options):
        upstream.handlers[services.models[0]] = lose_machine
        router = litellm.Router(create_model_list(services.models, upstream.url), plugins=[plugin], num_retries=1)
        runner.run(asyncio.wait_for(router.acompletion("auto", MESSAGES, metadata=(metadata := {})), 45))
    assert get_decision(metadata).model == services.models[1]
