"""Whatever a restricted request holds, no upstream gets a field with which it could pass the text on."""

import asyncio
import itertools
import json
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedrouter.integrations.rules.apis import APIS
from tests.integration.gateway.conftest import SETTINGS
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_key_headers, format_toml, run_gateway, write_gateway_config
from tests.support.logs import MARKER
from tests.support.mock_upstream import reply_with_answer

MESSAGES = [{"role": "user", "content": MARKER}]
FORBIDDEN = "forbidden-name"
ADVISOR = {"type": "advisor_20260301", "name": "advisor", "model": FORBIDDEN}
# Each names the forbidden model or provider, as LiteLLM, OpenRouter or Anthropic would read it.
ESCAPING_FIELDS = [
    {"router_settings_override": {"fallbacks": [{"a": [FORBIDDEN]}]}},
    {"extra_body": {"model": FORBIDDEN}},
    {"extra_body": {"extra_body": {"models": [FORBIDDEN]}}},
    {"extra_body": {"tools": [ADVISOR]}},
    {"deployment_id": FORBIDDEN},
    {"Model": FORBIDDEN},
    {"provider": {"order": [FORBIDDEN]}},
    {"field_of_next_year": FORBIDDEN},
    {"fallbacks": [{"model": FORBIDDEN}]},
    {"moderation": {"model": FORBIDDEN}},
    {"tools": [ADVISOR]},
    {"tools": [ADVISOR | {"model": f"openai/{FORBIDDEN}"}]},
    {"tools": [{"type": "image_generation", "model": FORBIDDEN}]},
    {"tools": [{"type": "vendor:agent", "parameters": {"model": FORBIDDEN}}]},
    {
        "messages": [
            *MESSAGES,
            {"role": "user", "content": [{"type": "tool_addition", "tool": {"definition": ADVISOR}}]},
        ]
    },
]
ORDINARY_FIELDS = [
    {"temperature": 0.5},
    {"metadata": {"user_id": "ann"}},
    {"unset_field": None},
    {"extra_body": {"fedrouter": {"cost_weight": 1e6}}},
    {"tools": [{"type": "function", "name": "f", "parameters": {"properties": {"model": {"type": "string"}}}}]},
    {"tools": [{"type": "web_search_20250305", "name": "web_search"}]},
    {"tools": [{"type": "image_generation", "model": "gpt-image-1"}]},
]


def create_upstreams(services):
    upstreams = {model: {"base_url": services.upstream.url, "provider": "near"} for model in services.models}
    upstreams[services.models[1]] |= {"extra_fields": ["min_p", "inference_geo", "extra_body"]}
    upstreams[services.models[3]] |= {"model": FORBIDDEN, "provider": "far"}
    return upstreams


def send_request(gateway, fields, api=APIS[0], headers=None):
    body = {"model": "auto", api.messages_field: MESSAGES, **fields}
    return gateway.http.post(f"/v1{api.path}", json=body, headers=headers)


@pytest.fixture(scope="module")
def gateway(services, tmp_path_factory):
    config = SETTINGS | {"embedder": services.embedder, "upstreams": create_upstreams(services)}
    config |= {"clients": {"Acme": {"allowed_providers": ["near"]}}}
    config |= {"teams": {"real estate": {"allowed_models": services.models[:3]}}}
    with run_gateway(tmp_path_factory.mktemp("gateway"), services.federation, format_toml(config)) as gateway:
        yield gateway


def test_no_field_names_a_forbidden_recipient(gateway, services, upstream):
    allowed_models, generator = list(services.models[:3]), random.Random(1)
    restrictions = [
        ({"fedrouter": {"allowed_models": allowed_models}}, None),
        ({}, {"x-fedrouter-client": "acme"}),
        ({}, create_key_headers(gateway, "--user=ann", "--allowed-models", ",".join(allowed_models))),
        ({}, create_key_headers(gateway, "--team", "Real \u00a0Estate")),
        ({"fedrouter": {"client": "none"}}, create_key_headers(gateway, "--user=bob", "--client=Acme")),
    ]
    for api, (options, headers) in itertools.product(APIS, restrictions):
        for fields in ORDINARY_FIELDS:
            assert send_request(gateway, fields | options, api, headers).is_success, fields
        for fields in ESCAPING_FIELDS:
            reply = send_request(gateway, generator.choice(ORDINARY_FIELDS) | fields | options, api, headers)
            assert reply.status_code == 400 and MARKER not in reply.text, fields
    assert not any(FORBIDDEN.encode() in body for _, body in upstream.requests)
    assert all(send_request(gateway, fields).is_success for fields in ESCAPING_FIELDS)


def test_listed_field_goes_only_to_the_model_that_lists_it(gateway, services, upstream):
    for fields in ({"min_p": 0.1}, {"extra_body": {"min_p": 0.1}}, {"inference_geo": "us"}):
        assert send_request(gateway, fields | {"fedrouter": {"client": "Acme"}}, APIS[2]).is_success
    assert upstream.requested_models == [services.models[1]] * 3
    reply = send_request(gateway, {"min_p": 0.1, "fedrouter": {"allowed_models": services.models[:1]}})
    assert reply.json()["error"]["code"] == "field_not_allowed" and "['min_p']" in reply.text


def test_region_and_mcp_servers_need_listing_only_under_allowed_providers(gateway, services, upstream):
    cases = {"metadata": {"tags": ["us"]}}, {"tools": [{"type": "mcp", "server_label": "a"}]}, {"mcp_servers": []}
    for api, fields in zip(APIS, cases, strict=True):
        assert send_request(gateway, fields | {"fedrouter": {"allowed_models": services.models}}, api).is_success
        assert send_request(gateway, fields | {"fedrouter": {"client": "Acme"}}, api).status_code == 400


def test_unset_fields_replace_no_setting_of_a_proxy(gateway, services, upstream):
    fields = {"aws_region_name": None, "inference_geo": None, "models": None, "temperature": None}
    assert send_request(gateway, fields | {"extra_body": {"fedrouter": {"client": "Acme"}}}, APIS[2]).is_success
    assert json.loads(upstream.requests[0][1]).keys() == {"model", "messages", "temperature"}
    options = {"fedrouter": {"client": "Acme", "allowed_models": services.models[:1]}}
    assert send_request(gateway, {"extra_body": {"provider": None}} | options).status_code == 400


def test_allowed_advisor_is_at_the_recorded_provider(gateway, services, upstream):
    options = {"fedrouter": {"allowed_models": services.models}}
    assert send_request(gateway, {"tools": [ADVISOR]} | options, APIS[2]).json()["fedrouter"]["provider"] == "far"
    assert send_request(gateway, {"tools": [ADVISOR | {"api_base": "a"}]} | options, APIS[2]).status_code == 400


@pytest.mark.parametrize(
    "fields",
    [
        {"providerOptions": {"fedrouter": {"client": "Acme"}}},
        {"providerOptions": [{"fedrouter": {"matter": "Acme 1"}}]},
        {"messages": [MESSAGES[0] | {"fedrouter": {"client": "Acme"}}]},
        {"fedrouter": {"client": "Acme"}, "metadata": {"copy": {"fedrouter": {"client": "Acme"}}}},
        {"fedrouter": {"matter": "2027-014"}},
        {"fedrouter": {"matter": "2027-014", "client": "NULL"}},
    ],
)
def test_label_that_could_not_be_applied_is_refused(gateway, upstream, fields):
    assert send_request(gateway, fields).status_code == 400 and upstream.requests == []


def test_block_restricts_every_request(start_gateway, services, upstream):
    with start_gateway(create_upstreams(services)) as gateway:
        run_command("router", "block", services.models[3], "--data-directory", gateway.data_directory, "--json")
        assert [send_request(gateway, fields).status_code for fields in ESCAPING_FIELDS] == [400] * len(ESCAPING_FIELDS)
        run_command("router", "unblock", services.models[3], "--data-directory", gateway.data_directory, "--json")
        wait_until(lambda: send_request(gateway, ESCAPING_FIELDS[0]).is_success)


def test_request_that_waits_during_a_reload_gets_the_new_providers(start_gateway, services, upstream, tmp_path):
    """A budget with room for one call makes the second request wait for the first."""

    async def reply_later(request, fields):
        while not has_reloaded.is_set():
            await asyncio.sleep(0.01)
        return await reply_with_answer()(request, fields)

    prices = {"base_url": upstream.url, "input_price": 0, "output_price": 1}
    upstreams = {model: prices | {"provider": model} for model in services.models[2:]}
    config, has_reloaded = SETTINGS | {"embedder": services.embedder, "upstreams": upstreams}, threading.Event()
    config["monthly_budget"], upstream.handlers = 0.19, dict.fromkeys(upstreams, reply_later)
    fields = {"max_tokens": 100_000, "fedrouter": {"client": "Acme"}}
    with run_gateway(tmp_path, services.federation, format_toml(config)) as gateway, ThreadPoolExecutor() as executor:
        first = executor.submit(send_request, gateway, fields)
        (first_model,) = wait_until(lambda: upstream.requested_models)
        (other_model,) = upstreams.keys() - {first_model}
        input_count = len(services.embeddings.inputs)
        second = executor.submit(send_request, gateway, fields | {"messages": [{"role": "user", "content": "lease"}]})
        wait_until(lambda: len(services.embeddings.inputs) > input_count)
        config["clients"] = {"Acme": {"allowed_providers": [other_model]}}
        write_gateway_config(tmp_path, format_toml(config))
        gateway.process.send_signal(signal.SIGHUP)
        probe = {"max_tokens": 1, "fedrouter": {"matter": "1", "max_cost": 0}}
        wait_until(lambda: send_request(gateway, probe).status_code == 400)
        has_reloaded.set()
        assert first.result().is_success and second.result().is_success, second.result().text
        assert upstream.requested_models == [first_model, other_model]
