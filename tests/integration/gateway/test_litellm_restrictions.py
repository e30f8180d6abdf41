"""No setting or keyword of LiteLLM's SDK takes a restricted text, or a label, past the plug-in."""

import pytest

from fedrouter import Router
from fedrouter.formats.identifiers import get_short_decision_id
from tests.integration.gateway.test_litellm_sdk import (  # noqa: F401
    MESSAGES,
    OPTION_FORMS,
    create_router,
    get_decision,
    litellm,
    node,
    pytestmark,
    runner,
)
from tests.support.gateway import create_model_list
from tests.support.mock_upstream import reply_with_error
from tests.support.usage import find_usage_record

# ruff: noqa: F811
FALLBACKS = [
    {"model": "backup", "metadata": {"tags": ["fallback"]}},
    {"model": "backup", "litellm_metadata": {"tags": ["fallback"]}},
    {"model": "backup", "extra_body": {}},
    {"model": "auto", "metadata": {}, "extra_body": {}, "fedrouter": None},
]


def create_litellm_router(plugin, services, **parameters):
    model_list = create_model_list(services.models, services.upstream.url)
    for entry in model_list:
        entry["litellm_params"] |= parameters
    return litellm.Router(model_list=model_list, plugins=[plugin], num_retries=0)


@pytest.mark.parametrize("form", OPTION_FORMS)
def test_fallback_keeps_the_restriction(create_router, runner, upstream, services, form):
    model, plugin = services.models[1], create_router()[1]
    upstream.handlers[model] = reply_with_error(500)
    routers = [create_router(num_retries=0, fallbacks=[{"auto": [fallback]}])[0] for fallback in FALLBACKS]
    for router in (*routers, create_litellm_router(plugin, services, fallbacks=["openai/outside"])):
        keywords = OPTION_FORMS[form]({"fedrouter": {"allowed_models": [model]}})
        with pytest.raises(Exception):  # noqa: B017
            runner.run(router.acompletion(model="auto", messages=MESSAGES, **keywords))
    assert set(upstream.requested_models) == {model}


def test_fallback_with_its_own_metadata_keeps_the_nodes_restriction(
    create_router, runner, upstream, services, tmp_path
):
    upstream.handlers[model := services.models[1]] = reply_with_error(500)
    keywords = {"floor_directory": tmp_path / "floor", "allowed_models": [model]}
    with Router(services.federation.credentials_path, tmp_path / "data", **keywords) as restricted_node:
        for fallback in FALLBACKS[:2]:
            router, plugin = create_router(restricted_node, num_retries=0, fallbacks=[{"auto": [fallback]}])
            with pytest.raises(litellm.InternalServerError):
                runner.run(router.acompletion(model="auto", messages=MESSAGES))
            plugin.close()
    assert set(upstream.requested_models) == {model}


def test_fallback_with_its_own_metadata_is_routed_and_recorded(create_router, runner, upstream, services, node):
    upstream.handlers[services.models[0]], metadata = reply_with_error(500), {}
    plugin, model_list = create_router()[1], create_model_list(services.models, upstream.url)
    model_list.append({"model_name": "second", "litellm_params": dict(model_list[2]["litellm_params"])})
    fallbacks = [{"auto": [{"model": "second", "metadata": {"tags": ["fallback"]}}]}]
    router = litellm.Router(model_list=model_list, plugins=[plugin], num_retries=0, fallbacks=fallbacks)
    options = {"allowed_models": services.models, "client": "Acme"}
    runner.run(router.acompletion("auto", MESSAGES, metadata=metadata, fedrouter=options))
    record = find_usage_record(node.data_directory, get_short_decision_id(get_decision(metadata).decision_id))
    assert (record.outcome, record.client, record.model) == ("answer", "Acme", services.models[2])


@pytest.mark.parametrize(
    "keywords",
    [
        {"tools": [{"type": "advisor_20260301", "name": "advisor", "model": "backup"}]},
        {"extra_body": {"model": "outside"}},
        {"deployment_id": "outside"},
        {"custom_llm_provider": "azure"},
        {"silent_model": "backup"},
        {"field_of_next_year": "outside"},
        {"provider_options": {"fedrouter": {"client": "Acme"}}},
    ],
)
def test_keyword_that_could_change_the_recipient_is_refused(create_router, runner, upstream, services, keywords):
    call = create_router()[0].acompletion("auto", MESSAGES, fedrouter={"allowed_models": services.models}, **keywords)
    with pytest.raises(litellm.BadRequestError):
        runner.run(call)
    assert upstream.requests == []


def test_ordinary_keywords_and_listed_fields_pass(create_router, runner, upstream, services):
    router, _ = create_router(model_settings={services.models[1]: {"extra_fields": ["top_k"]}})
    keywords = {"fedrouter": {"max_cost": 1}, "timeout": 60, "num_retries": 1, "caching": False, "temperature": 0}
    for extra_body in (None, {"top_k": 20}):
        runner.run(router.acompletion("auto", MESSAGES, extra_body=extra_body, **keywords))
    assert upstream.requested_models == list(services.models[:2])


def test_deployment_that_names_other_models_gets_no_restricted_request(create_router, runner, upstream, services):
    router = create_litellm_router(create_router()[1], services, extra_body={"models": ["outside"]})
    with pytest.raises(litellm.BadRequestError, match="name other models"):
        runner.run(router.acompletion("auto", MESSAGES, fedrouter={"allowed_models": services.models}))
    assert upstream.requests == [] and runner.run(router.acompletion("auto", MESSAGES)).choices


def test_defaults_that_name_other_models_refuse_a_restricted_request(create_router, runner, upstream, services):
    router, _ = create_router(default_litellm_params={"extra_body": {"models": ["outside"]}})
    with pytest.raises(litellm.BadRequestError, match="name other models"):
        runner.run(router.acompletion("auto", MESSAGES, fedrouter={"allowed_models": services.models}))
    assert upstream.requests == []


def test_object_in_extra_body_keeps_the_deployments_own(create_router, runner, upstream, services):
    router = create_litellm_router(create_router()[1], services, extra_body={"provider": {"only": ["eu"]}})
    runner.run(router.acompletion("auto", MESSAGES, extra_body={"fedrouter": {"allowed_models": services.models[1:]}}))
    assert upstream.requested_models == [services.models[1]] and b'"only"' in upstream.requests[0][1]


def test_label_headers_are_recorded_and_reach_no_provider(create_router, runner, upstream, node):
    headers, metadata = {"X-Fedrouter-Client": "Acme%20Ltd", "x-trace": "1"}, {}
    router, _ = create_router()
    for model, keywords in (("auto", {"metadata": metadata}), ("backup", {})):
        runner.run(router.acompletion(model, MESSAGES, extra_headers=headers, **keywords))
    decision_id = get_short_decision_id(get_decision(metadata).decision_id)
    assert find_usage_record(node.data_directory, decision_id).client == "Acme Ltd"
    assert [("Acme" in str(entry), entry["x-trace"]) for entry, _ in upstream.requests] == [(False, "1")] * 2


@pytest.mark.parametrize("form", OPTION_FORMS)
def test_synchronous_call_refuses_a_restriction_and_drops_labels(create_router, upstream, form):
    def call_model(options):
        keywords = OPTION_FORMS[form]({"fedrouter": options})
        return litellm.completion("openai/outside", MESSAGES, api_base=upstream.url, api_key="k", **keywords)

    create_router()
    with pytest.raises(litellm.BadRequestError, match="synchronous"):
        call_model({"allowed_models": ["a"]})
    assert call_model({"client": "Acme"}).choices
    assert [b"Acme" in body for _, body in upstream.requests] == [False]


@pytest.mark.parametrize("group", ["auto", "backup"])
@pytest.mark.parametrize(("method_name", "field"), [("acompletion", "messages"), ("aresponses", "input")])
def test_object_inside_a_message_is_refused(create_router, runner, upstream, group, method_name, field):
    messages = [MESSAGES[0] | {"fedrouter": {"allowed_models": ["a"], "client": "Acme"}}]
    with pytest.raises(litellm.BadRequestError, match="inside another field"):
        runner.run(getattr(create_router()[0], method_name)(model=group, **{field: messages}))
    assert upstream.requests == []
