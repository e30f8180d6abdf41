"""Several endpoints for one model, their fixed headers and parameters, and token counts."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import anthropic
import openai
import pytest
from aiohttp import web

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.gateway.reloading import activate_config
from fedrouter.integrations.gateway.settings import load_gateway_config
from fedrouter.router.erasure.attempts import find_other_attempts
from fedrouter.router.erasure.records import AuditStore
from tests.integration.gateway.conftest import SETTINGS
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import clear_shared_memory, create_completion, format_toml, run_gateway
from tests.support.mock_upstream import reply_with_error, reply_with_events, reply_with_json

MESSAGES = [{"role": "user", "content": "Draft a lease"}]


@pytest.fixture(scope="module")
def endpoint_gateway(services, tmp_path_factory):
    """The cheapest model has the endpoints "east" and "west". The mock tells them apart by these model names."""
    directory, url = tmp_path_factory.mktemp("endpoints"), services.upstream.url
    (directory / "west.key").write_text("west-key\n")
    west = {"base_url": url, "provider": "west", "model": "west", "headers": {"Anthropic-Version": "west"}}
    west |= {"api_key_file": "west.key", "api_key_header": "api-key"}
    first_model = {
        "api_key_variable": "MOCK_KEY",
        "headers": {"x-region": "any"},
        "parameters": {"top_p": 0.5, "responses_api": {"reasoning": {"effort": "high"}}},
        "endpoints": [{"base_url": url, "provider": "east", "model": "east"}, west],
    }
    upstreams = {model: {"base_url": url} for model in services.models} | {services.models[0]: first_model}
    text = format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams, "max_attempts": 2})
    with run_gateway(directory, services.federation, text, environment={"MOCK_KEY": "east-key"}) as gateway:
        yield gateway


@pytest.fixture
def gateway(endpoint_gateway):
    clear_shared_memory(endpoint_gateway.data_directory)
    return endpoint_gateway


@pytest.mark.parametrize("status", [429, 500, 404])
def test_failure_tries_the_models_other_endpoint_first(services, gateway, upstream, status):
    upstream.handlers["east"] = reply_with_error(status)
    decision = create_completion(gateway).fedrouter
    assert upstream.requested_models == ["east", "west"]
    assert (decision["model"], decision["provider"], decision["failed_models"]) == (services.models[0], "west", [])
    assert decision["reasons"] == ["fallback", "other_endpoint"]
    # An erasure of the answer's ID must find the first attempt too.
    answer_id = decision["decision_id"].partition(".")[0]
    assert len(find_other_attempts(AuditStore(gateway.data_directory), [answer_id], answer_id.__eq__)) == 1


def test_attempts_on_several_endpoints_replay(services, gateway, upstream):
    upstream.handlers = dict.fromkeys(["east", "west"], reply_with_error(429))
    assert create_completion(gateway).fedrouter["failed_models"] == [services.models[0]]
    options = f"--data-directory={gateway.data_directory}", f"--credentials={services.federation.credentials_path}"
    run_command("audit", "replay", *options)


def test_rate_limited_endpoint_is_skipped_and_regains_its_traffic(services, gateway, upstream):
    upstream.handlers["east"] = reply_with_error(429, headers={"retry-after": "3"})
    assert {create_completion(gateway).fedrouter["model"] for _ in range(5)} == {services.models[0]}
    assert upstream.requested_models == ["east", *["west"] * 5]
    assert gateway.http.get("/readyz").json()["failing_models"] == []
    assert 'provider="east"} 1.0' in gateway.http.get("/metrics").text
    del upstream.handlers["east"]
    wait_until(lambda: create_completion(gateway).fedrouter["provider"] == "east", interval_seconds=0.3)


def test_other_endpoints_do_not_count_toward_max_attempts(services, gateway, upstream):
    upstream.handlers = dict.fromkeys(["east", "west", *services.models[1:]], reply_with_error(429))
    with pytest.raises(openai.RateLimitError):
        create_completion(gateway)
    assert upstream.requested_models[:2] == ["east", "west"] and len(upstream.requests) == 3


def test_named_model_and_stored_response_reach_the_other_endpoint(services, gateway, upstream):
    upstream.handlers["east"] = reply_with_error(400, "previous_response_not_found")
    reply = gateway.client.responses.create(model=services.models[0], input="Go on", previous_response_id="resp_1")
    assert reply.fedrouter["provider"] == "west"


def test_filtered_request_goes_to_another_model(services, gateway, upstream):
    upstream.handlers["east"] = reply_with_error(400, "content_filter")
    assert create_completion(gateway).fedrouter["model"] != services.models[0]
    assert "west" not in upstream.requested_models


def test_hanging_endpoint_is_hedged_on_the_other(gateway, upstream):
    create_completion(gateway, stream=True).close()  # The gateway learns the endpoint's latency.
    upstream.handlers["east"] = reply_with_events(threading.Event())
    with ThreadPoolExecutor() as executor:
        streams = executor.map(lambda _: list(create_completion(gateway, stream=True)), range(3))
        assert [chunks[0].fedrouter["provider"] for chunks in streams] == ["west"] * 3


def test_each_endpoint_gets_its_own_key_headers_and_parameters(gateway, upstream):
    upstream.handlers["east"] = reply_with_error(500)
    gateway.client.responses.create(
        model="auto", input="Draft", top_p=1, reasoning={"effort": "low", "summary": "auto"},
        extra_headers={"anthropic-version": "caller"},
    )  # fmt: skip
    names = ("authorization", "api-key", "x-region", "anthropic-version")
    assert [[headers.getall(name, []) for name in names] for headers, _ in upstream.requests] == [
        [["Bearer east-key"], [], ["any"], ["caller"]],
        [[], ["west-key"], ["any"], ["west"]],
    ]
    create_completion(gateway)
    bodies = [json.loads(body) for _, body in upstream.requests]
    assert (bodies[1]["top_p"], bodies[1]["reasoning"]) == (0.5, {"effort": "high", "summary": "auto"})
    assert bodies[-1]["top_p"] == 0.5 and "reasoning" not in bodies[-1]


def test_providers_name_of_a_model_selects_it(services, gateway, upstream):
    assert create_completion(gateway, model="west").fedrouter["model"] == services.models[0]


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"base_url": "https://a.test", "endpoints": [{"base_url": "https://b.test"}]}, "either here or in each"),
        ({"endpoints": [{"model": "m"}]}, "either here or in each"),
        ({}, "either here or in each"),
        ({"endpoints": [{"base_url": "https://a.test", "context_tokens": 5}]}, "context_tokens, which applies to"),
        ({"endpoints": [{"base_url": "https://a.test"}, {"base_url": "http://b.test"}]}, r"endpoints\[1].*https://"),
        ({"base_url": "https://a.test", "headers": {"a": "1\r\nb: 2"}}, "headers"),
        ({"base_url": "https://a.test", "headers": {"Content-Length": "1"}}, "content-length"),
        ({"base_url": "https://a.test", "parameters": {"chat_api": {"models": ["b"]}}}, r"cannot set \['models'"),
        ({"base_url": "https://a.test", "api_key_file": "missing"}, "cannot read"),
        ({"base_url": "https://a.test", "api_key_header": "api-key"}, "needs api_key_variable"),
    ],
)
def test_invalid_endpoint_is_refused(tmp_path, settings, message):
    (path := tmp_path / "gateway.toml").write_text(format_toml({"upstreams": {"a": settings | {"model": "m"}}}))
    with pytest.raises(InvalidInputError, match=message):
        activate_config(load_gateway_config(path), [])


@pytest.fixture
def anthropic_client(gateway):
    with anthropic.Anthropic(base_url=gateway.url, api_key=gateway.token, max_retries=0) as client:
        yield client


def test_named_model_is_counted_by_its_provider(services, anthropic_client, upstream):
    async def count_tokens(request, fields):
        return web.json_response({"input_tokens": 42 * (request.path == "/v1/messages/count_tokens")})

    upstream.handlers["east"] = count_tokens
    for messages in (anthropic_client.messages, anthropic_client.beta.messages):
        count = messages.count_tokens(model=services.models[0], messages=MESSAGES)
        assert (count.input_tokens, count.is_estimate) == (42, False)
    assert json.loads(upstream.requests[0][1]) == {"model": "east", "messages": MESSAGES}


@pytest.mark.parametrize("handler", [reply_with_error(404), reply_with_json({"choices": []})])
def test_count_is_estimated_if_the_provider_has_none(services, anthropic_client, upstream, handler):
    upstream.handlers["east"] = handler
    assert anthropic_client.messages.count_tokens(model=services.models[0], messages=MESSAGES).is_estimate


def test_count_for_auto_or_an_excluded_model_sends_no_text(services, anthropic_client, upstream):
    messages = [{"role": "user", "content": "word " * 600}]
    count = anthropic_client.messages.count_tokens(model="auto", messages=messages, system="word " * 600)
    assert (count.input_tokens, count.is_estimate) == (2000, True)
    restriction = {"fedrouter": {"allowed_models": [services.models[1]]}}
    count = anthropic_client.messages.count_tokens(model=services.models[0], messages=messages, extra_body=restriction)
    assert count.is_estimate and not upstream.requests
