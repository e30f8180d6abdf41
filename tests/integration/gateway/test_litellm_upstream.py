"""The gateway in front of LiteLLM's real proxy, with the config of docs/providers.md and mocks of its providers."""

import json
import os
import re
import tomllib
from pathlib import Path

import anthropic
import pytest
import yaml

from tests.integration.gateway.conftest import SETTINGS
from tests.support.gateway import (
    LITELLM_KEY,
    clear_shared_memory,
    create_completion,
    format_toml,
    read_feedback_rows,
    run_gateway,
    run_litellm_proxy,
)
from tests.support.mock_clouds import VERTEX_TOKEN, MockClouds, create_service_account
from tests.support.mock_upstream import run_mock_upstream

pytestmark = pytest.mark.skipif("LITELLM_PROGRAM" not in os.environ, reason="LITELLM_PROGRAM is not set")
PAGE_PATH = Path(__file__).parents[3] / "docs" / "providers.md"
REQUEST = {"model": "auto", "max_tokens": 50, "messages": [{"role": "user", "content": "Draft a lease"}]}
# For each model of the page: a part of its provider's path, and the start of its authorization.
EXPECTED_CALLS = {
    "mini": ("/v1/", "Bearer openai-key"),
    "nova": ("/model/eu.amazon.nova-pro", "AWS4-HMAC-SHA256 Credential=aws-key/"),
    "gemini": ("/projects/firm/locations/europe-west4/", f"Bearer {VERTEX_TOKEN}"),
    "sonnet": ("/model/eu.anthropic.claude", "AWS4-HMAC-SHA256 Credential=aws-key/"),
}


@pytest.fixture(scope="module")
def proxied_gateway(services, tmp_path_factory):
    directory, clouds = tmp_path_factory.mktemp("litellm-upstream"), MockClouds()
    with run_mock_upstream(upstream=clouds):
        origin = clouds.url.removesuffix("/v1")
        config = yaml.safe_load(re.search(r"```yaml\n(.*?)```", PAGE_PATH.read_text(), re.DOTALL)[1])
        for entry in config["model_list"]:
            entry["litellm_params"]["api_base"] = clouds.url if entry["model_name"] == "mini" else origin
        config["router_settings"]["fallbacks"] = [{"nova": ["gemini"]}]  # The page advises against it.
        (directory / "config.yaml").write_text(json.dumps(config))
        (directory / "vertex.json").write_text(json.dumps(create_service_account(f"{origin}/token")))
        environment = {"LITELLM_KEY": LITELLM_KEY, "OPENAI_API_KEY": "openai-key"}
        environment |= {"AWS_ACCESS_KEY_ID": "aws-key", "AWS_SECRET_ACCESS_KEY": "aws-secret"}
        # A call to any other host would end at the mock, and show in its calls.
        environment |= {"AWS_EC2_METADATA_DISABLED": "true", "AIOHTTP_TRUST_ENV": "True"}
        for name, value in {"https_proxy": origin, "http_proxy": origin, "no_proxy": "127.0.0.1"}.items():
            environment |= {name: value, name.upper(): value}
        with run_litellm_proxy(os.environ["LITELLM_PROGRAM"], directory, environment) as proxy:
            page_config = tomllib.loads(re.search(r"```toml\n(.*?)```", PAGE_PATH.read_text(), re.DOTALL)[1])
            entry = page_config["upstreams"]["sonnet"] | {"base_url": f"{proxy.url}/v1"}
            entry |= {"input_price": 1000, "cached_input_price": 1000, "output_price": 1000}
            upstreams = {
                model: entry | {"model": name, "provider": name}
                for model, name in zip(services.models, EXPECTED_CALLS, strict=True)
            }
            text = format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams})
            with (
                run_gateway(directory, services.federation, text, environment={"LITELLM_KEY": LITELLM_KEY}) as gateway,
                anthropic.Anthropic(base_url=gateway.url, api_key=gateway.token, max_retries=0) as gateway.anthropic,
            ):
                gateway.clouds, gateway.upstreams = clouds, upstreams
                yield gateway


@pytest.fixture
def gateway(proxied_gateway):
    clear_shared_memory(proxied_gateway.data_directory)
    proxied_gateway.clouds.calls, proxied_gateway.clouds.limited_name = [], None
    return proxied_gateway


def ask_anthropic(gateway, routing, is_stream):
    if not is_stream:
        reply = gateway.anthropic.messages.create(**REQUEST, extra_body={"fedrouter": routing})
        return reply.content[0].text, reply.fedrouter["decision_id"]
    with gateway.anthropic.messages.stream(**REQUEST, extra_body={"fedrouter": routing}) as stream:
        return stream.get_final_text(), stream.response.headers["x-fedrouter-decision-id"]


def ask_openai(gateway, routing, is_stream):
    reply = create_completion(gateway, routing=routing, stream=is_stream)
    if not is_stream:
        return reply.choices[0].message.content, reply.fedrouter["decision_id"]
    chunks = list(reply)
    return "".join(choice.delta.content or "" for chunk in chunks for choice in chunk.choices), chunks[0].fedrouter[
        "decision_id"
    ]


@pytest.mark.parametrize("ask_model", [ask_anthropic, ask_openai])
def test_client_reaches_every_model(services, gateway, ask_model):
    for model, (path_part, authorization_start) in zip(services.models, EXPECTED_CALLS.values(), strict=True):
        for is_stream in (False, True):
            gateway.clouds.calls.clear()
            text, decision_id = ask_model(gateway, {"allowed_models": [model]}, is_stream)
            ((path, authorization),) = gateway.clouds.calls
            assert text == "one two" and path_part in path and authorization.startswith(authorization_start)
            gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1}).raise_for_status()
            rows = read_feedback_rows(gateway.data_directory)
            (row,) = [row for row in rows if row["query_id"] == decision_id.partition(".")[0]]
            assert (row["model"], row["cost"], row["cost_source"]) == (model, pytest.approx(0.005), "firm_price")


def test_gateway_makes_the_only_fallback_and_relays_token_counts(services, gateway):
    gateway.clouds.limited_name = "nova"
    reply = gateway.anthropic.messages.create(
        **REQUEST, extra_body={"fedrouter": {"allowed_models": services.models[1:3]}}
    )
    assert reply.fedrouter["provider"] == "gemini" and len(gateway.clouds.calls) == 2
    count = gateway.anthropic.messages.count_tokens(model="mini", messages=REQUEST["messages"])
    assert (count.input_tokens, count.is_estimate) == (42, False)


def count_fallback_calls(gateway, clouds, services):
    clouds.calls, clouds.limited_name = [], "nova"
    for path in ("chat/completions", "messages"):
        for is_stream in (False, True):
            body = REQUEST | {"stream": is_stream, "fedrouter": {"allowed_models": [services.models[1]]}}
            gateway.http.post(f"/v1/{path}", json=body)
    assert any("nova" in path for path, _ in clouds.calls)
    return sum("gemini" in path for path, _ in clouds.calls)


@pytest.mark.parametrize(
    ("has_parameter", "has_replied"),
    [(True, False), (False, True)],
)
def test_proxys_own_fallback_gets_no_restricted_text(services, gateway, start_gateway, has_parameter, has_replied):
    upstreams = {
        name: entry | ({} if has_parameter else {"parameters": {}}) for name, entry in gateway.upstreams.items()
    }
    with start_gateway(upstreams, environment={"LITELLM_KEY": LITELLM_KEY}) as new_gateway:
        if has_replied:
            create_completion(new_gateway)
        assert count_fallback_calls(new_gateway, gateway.clouds, services) == 0


def test_first_call_to_a_proxy_without_the_parameter_has_no_fallback(services, gateway, start_gateway):
    upstreams = {name: entry | {"parameters": {}} for name, entry in gateway.upstreams.items()}
    with start_gateway(upstreams, environment={"LITELLM_KEY": LITELLM_KEY}) as new_gateway:
        assert count_fallback_calls(new_gateway, gateway.clouds, services) == 0


def test_unrestricted_first_call_to_a_proxy_without_the_parameter_has_no_fallback(services, gateway, start_gateway):
    upstreams = {services.models[1]: gateway.upstreams[services.models[1]] | {"parameters": {}}}
    with start_gateway(upstreams, environment={"LITELLM_KEY": LITELLM_KEY}) as new_gateway:
        gateway.clouds.limited_name = "nova"
        new_gateway.http.post("/v1/chat/completions", json=REQUEST)
    paths = [path for path, _ in gateway.clouds.calls]
    assert (any("nova" in path for path in paths), any("gemini" in path for path in paths)) == (True, False)


def test_response_that_the_proxy_has_not_stored_is_refused_with_its_cause(gateway):
    reply = gateway.client.responses.create(model="nova", input="Draft a lease")
    body = {"model": "nova", "input": "Shorten it.", "previous_response_id": reply.id}
    reply = gateway.http.post("/v1/responses", json=body)
    assert reply.status_code == 422 and "previous_response_id" in reply.text and len(gateway.clouds.calls) == 1
