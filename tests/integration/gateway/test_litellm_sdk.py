"""The plug-in in LiteLLM's real Router."""

import asyncio
import gc
import json
import os
import threading

import pytest

os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"  # Otherwise the import downloads a price list.

import litellm

from fedrouter import Router
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.integrations.litellm_plugin import RoutingPlugin, get_decision
from fedrouter.integrations.usage.store import find_usage_record
from tests.support.gateway import clear_shared_memory, create_model_list, read_feedback_rows
from tests.support.logs import MARKER
from tests.support.mock_upstream import encode_chunk, reply_with_answer, reply_with_error, reply_with_events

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

    def create_function(node=node, models=models, **settings):
        context_tokens = {services.models[0]: 16_000}
        plugin = RoutingPlugin(node, embedder, models, cost_weight=1e6, context_tokens=context_tokens)
        model_list = create_model_list(services.models, upstream.url)
        return litellm.Router(model_list=model_list, plugins=[plugin], **{"num_retries": 2} | settings), plugin

    yield create_function
    runner.run(embedder.close_async())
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


def test_retry_after_is_shared_by_all_routers_of_a_node(create_caller, upstream, services):
    upstream.handlers[services.models[0]] = reply_with_error(429, headers={"retry-after": "600"})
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
