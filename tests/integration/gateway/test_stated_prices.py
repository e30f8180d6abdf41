"""The prices in gateway.toml choose the model, and the rest of a budget goes to the models that it covers."""

import itertools
import json

import pytest

from tests.integration.gateway.conftest import SETTINGS
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion, format_toml, write_gateway_config
from tests.support.mock_upstream import reply_with_answer
from tests.support.usage import sum_costs

PROMPT = "The lessee pays. " * 24_000


def test_stated_prices_steer_from_the_first_request_reload_and_replay(services, start_gateway, upstream, tmp_path):
    def create_upstreams(prices):
        entries = [{"base_url": upstream.url, "input_price": price, "output_price": price} for price in prices]
        return dict(zip(models, entries, strict=True))

    def fetch_decision():
        decisions.append(create_completion(gateway, PROMPT).fedrouter)
        return decisions[-1]

    def write_config(upstreams):
        write_gateway_config(tmp_path, format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams}))

    # By the table, the first is the cheaper one. The pool has no list prices.
    models, decisions = (services.models[0], services.models[3]), []
    with start_gateway(create_upstreams((900, 100)), "--workers=2") as gateway:
        decision = fetch_decision()
        assert decision["model"] == models[1]
        assert decision["expected_cost"] == pytest.approx(100e-6 * decision["input_tokens"], rel=0.01)
        write_config(create_upstreams((50, 100)))
        wait_until(lambda: fetch_decision()["model"] == models[0])
        assert decisions[-1]["expected_cost"] == pytest.approx(decision["expected_cost"] / 2, rel=0.01)
        write_config({model: {"base_url": upstream.url} for model in models})
        wait_until(lambda: fetch_decision()["expected_cost"] < decision["expected_cost"] / 10)
        grade = {"decision_id": decision["decision_id"], "quality": 0.5}
        assert gateway.http.post("/v1/feedback", json=grade).status_code == 200
    options = f"--data-directory={gateway.data_directory}", f"--credentials={services.federation.credentials_path}"
    report = json.loads(run_command("audit", "replay", *options, "--json").stdout)
    assert (report["replayed_count"], report["mismatch_count"]) == (len(decisions), 0)


@pytest.mark.parametrize("max_tokens", [2, None])
def test_rest_of_a_budget_goes_to_the_models_that_it_covers(services, start_gateway, upstream, max_tokens):
    def send_chat(messages=({"role": "user", "content": "Draft a lease"},), **routing):
        body = {"model": "auto", "messages": list(messages), "max_tokens": max_tokens, "fedrouter": routing}
        return gateway.http.post("/v1/chat/completions", json=body)

    # An answer has 2 tokens, and costs 0.01 or 0.3 USD.
    cheap_model, dear_model = services.models[0], services.models[3]
    prices = {cheap_model: 5000, dear_model: 150_000}
    upstreams = {name: {"base_url": upstream.url, "input_price": 0, "output_price": prices[name]} for name in prices}
    upstream.handlers[dear_model] = reply_with_answer(call_id := "call_abcdefgh")
    call = {"id": call_id, "type": "function", "function": {"name": "search", "arguments": "{}"}}
    exchange = [{"role": "user", "content": "Draft a lease"}, {"role": "assistant", "tool_calls": [call]}]
    exchange.append({"role": "tool", "tool_call_id": call_id, "content": "found"})
    with start_gateway(upstreams, monthly_budget=0.8) as gateway:
        assert [send_chat(allowed_models=[dear_model]).status_code for _ in range(3)] == [200, 200, 402]
        follow_up = [exchange[0], {"role": "assistant", "content": "Done."}, exchange[0]]
        assert [send_chat(messages).status_code for messages in (exchange, follow_up)] == [402, 402]
        replies = list(itertools.takewhile(lambda reply: reply.is_success, (send_chat() for _ in range(100))))
        assert {reply.json()["fedrouter"]["model"] for reply in replies} == {cheap_model}
        assert send_chat().status_code == 402
    assert sum_costs(gateway.data_directory) == pytest.approx(0.8, rel=0.01)
