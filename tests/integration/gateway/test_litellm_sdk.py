"""The plug-in in LiteLLM's real Router."""

import asyncio
import json
import os

import pytest

os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"  # Otherwise the import downloads a price list.

import litellm

from fedrouter import Router
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.integrations.litellm_plugin import RoutingPlugin, get_decision
from tests.support.gateway import create_model_list
from tests.support.logs import MARKER
from tests.support.mock_upstream import reply_with_error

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
    with Router(services.federation.credentials_path, directory / "data", floor_directory=directory / "floor") as node:
        yield node


@pytest.fixture
def create_caller(services, upstream, node, runner):
    """A function that returns a caller of a new LiteLLM Router. The caller returns the reply and the decision."""
    embedder = create_embedder(EmbedderSettings(**services.embedder))
    models = {model: f"openai/{model}" for model in services.models}
    plugin = RoutingPlugin(node, embedder, models, cost_weight=1e6, context_tokens={services.models[0]: 16_000})

    def create_function(**settings):
        model_list = create_model_list(services.models, upstream.url)
        router = litellm.Router(model_list=model_list, plugins=[plugin], **{"num_retries": 2} | settings)

        async def call_router(content="Draft a lease", model="auto", metadata=None, stream=False, **routing):
            metadata = {"fedrouter": routing} if metadata is None else metadata
            messages = [{"role": "user", "content": content}]
            reply = await router.acompletion(model=model, messages=messages, metadata=metadata, stream=stream)
            return [chunk async for chunk in reply] if stream else reply, get_decision(metadata)

        return lambda *arguments, **keywords: runner.run(call_router(*arguments, **keywords))

    yield create_function
    runner.run(embedder.close_async())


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
def test_refused_request_reaches_no_upstream(create_caller, upstream, metadata):
    with pytest.raises(litellm.BadRequestError) as caught:
        create_caller(fallbacks=[{"auto": ["backup"]}])(MARKER, metadata=metadata)
    assert upstream.requests == [] and MARKER not in str(caught.value)
