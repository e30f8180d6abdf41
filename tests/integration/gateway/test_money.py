"""The report and the budget of a running gateway."""

import asyncio
import json
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import psutil
import pytest

from fedrouter.cluster.info import load_cluster_info
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.usage import get_month
from fedrouter.integrations.usage.reading import read_logged_records
from fedrouter.integrations.usage.report import create_report
from fedrouter.simulation.world import create_world
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion, format_toml, run_federation, run_gateway
from tests.support.mock_upstream import (
    create_chat_answer,
    encode_chunk,
    reply_with_answer,
    reply_with_error,
    reply_with_events,
    reply_with_json,
)
from tests.support.usage import find_usage_record


def test_report_and_budget_span_workers_and_restarts(start_gateway, upstream, services, tmp_path):
    # Each answer has 2 output tokens, so it costs 1, 2, 3 or 4 cents.
    upstreams = {
        model: {"base_url": upstream.url, "input_price": 0, "output_price": 5000 * (index + 1)}
        for index, model in enumerate(services.models)
    }
    settings = {"cost_weight": 0, "monthly_budget": 0.1, "when_budget_spent": "cheapest"}
    with start_gateway(upstreams, "--workers=2", **settings) as gateway:
        for model, client in zip(services.models[1:], ("Acme", "Acme", "Beta"), strict=True):
            create_completion(gateway, model=model, routing={"client": client})
        for worker in psutil.Process(gateway.process.pid).children():
            worker.kill()
    arguments = "gateway", "report", "--data-directory", gateway.data_directory, "--baseline-model", services.models[3]
    report = json.loads(run_command(*arguments, "--json").stdout)
    rows = [(row["client"], round(row["cost"], 6), round(row["saving"], 6)) for row in report["clients"]]
    assert rows == [("Acme", 0.05, 0.03), ("Beta", 0.04, 0)]
    text = run_command(*arguments, "--csv", tmp_path / "spend.csv", "--html", tmp_path / "spend.html").stdout
    assert "3 requests cost $0.0900" in text and "saving</dt><dd>$0.0300" in (tmp_path / "spend.html").read_text()
    assert len((tmp_path / "spend.csv").read_text().splitlines()) == 4

    with start_gateway(upstreams, **settings) as gateway:
        create_completion(gateway, model=services.models[3])
        wait_until(lambda: re.search(r"budget_cost_weight 1e\+0?12", gateway.http.get("/metrics").text))
        decision = create_completion(gateway, routing={"cost_weight": 0}).fedrouter
        assert (decision["model"], decision["reasons"]) == (services.models[0], ["budget"])
    upstream.reset()
    with (
        start_gateway(upstreams, cost_weight=0, monthly_budget=0.1) as gateway,
        pytest.raises(openai.APIStatusError, match="is spent") as caught,
    ):
        create_completion(gateway)
    assert caught.value.status_code == 402 and upstream.requests == []


def list_model_rows(gateway):
    rows = create_report(gateway.data_directory, get_month(time.time())).models
    assert all(row.cost > 0 for row in rows)
    return {row.model: (row.request_count, row.estimated_count) for row in rows}


def test_calls_that_may_be_billed_are_recorded(start_gateway, upstream, services):
    models = services.models
    upstreams = {model: {"base_url": upstream.url, "input_price": 1, "output_price": 1} for model in models}
    upstream.handlers = {models[0]: reply_with_error(503), models[1]: reply_with_events(b"{", "abort")}
    upstream.handlers[models[3]] = reply_with_events(encode_chunk(models[3], "one"), threading.Event())
    with start_gateway(upstreams) as gateway:
        assert create_completion(gateway).model == models[2]
        with create_completion(gateway, model=models[3], stream=True) as stream:
            next(stream)
            assert list_model_rows(gateway) == {models[1]: (0, 1), models[2]: (1, 0)}
            psutil.Process(gateway.process.pid).children()[0].kill()
            wait_until(lambda: list_model_rows(gateway) == {models[1]: (0, 1), models[2]: (1, 0), models[3]: (1, 1)})


def test_next_request_is_refused_once_another_worker_has_spent_the_budget(start_gateway, upstream, services):
    # Each answer costs 1 USD.
    upstreams = {services.models[0]: {"base_url": upstream.url, "input_price": 0, "output_price": 5e5}}
    body = {"model": "auto", "messages": [{"role": "user", "content": "Draft a lease"}]}
    with start_gateway(upstreams, "--workers=2", monthly_budget=4.5) as gateway:
        replies = [
            gateway.http.post("/v1/chat/completions", json=body, headers={"connection": "close"}) for _ in range(8)
        ]
    assert [reply.status_code for reply in replies] == [200] * 4 + [402] * 4


def test_burst_waits_for_the_calls_that_spend_the_budget(start_gateway, upstream, services):
    async def reply_slowly(request, fields):
        await asyncio.sleep(0.3)
        return await reply_with_answer()(request, fields)

    # The prompt is estimated at 3 tokens, and the provider bills 3.
    prices = {"input_price": 1e5, "cached_input_price": 1e5, "output_price": 0}
    upstream.handlers[services.models[0]] = reply_slowly
    body = {"model": "auto", "messages": [{"role": "user", "content": "Draft a lease"}]}
    with (
        start_gateway({services.models[0]: {"base_url": upstream.url, **prices}}, monthly_budget=1) as gateway,
        ThreadPoolExecutor(20) as executor,
    ):
        statuses = executor.map(lambda _: gateway.http.post("/v1/chat/completions", json=body).status_code, range(20))
        assert sorted(statuses) == [200] * 3 + [402] * 17


@pytest.mark.parametrize("fields", [{}, {"max_tokens": 8000}])
def test_long_concurrent_answers_stay_within_the_budget(start_gateway, upstream, services, fields):
    async def reply_at_length(request, fields):
        await asyncio.sleep(0.3)
        reply = create_chat_answer("mock")[0] | {"usage": {"prompt_tokens": 3, "completion_tokens": 8000}}
        return await reply_with_json(reply)(request, fields)

    # An answer costs 0.8 USD, which is far above the table's estimate.
    upstreams = {services.models[0]: {"base_url": upstream.url, "input_price": 0, "output_price": 100}}
    upstream.handlers[services.models[0]] = reply_at_length
    body = {"model": "auto", "messages": [{"role": "user", "content": "Draft a lease"}], **fields}
    with start_gateway(upstreams, monthly_budget=3) as gateway, ThreadPoolExecutor(20) as executor:
        statuses = executor.map(lambda _: gateway.http.post("/v1/chat/completions", json=body).status_code, range(20))
        assert sorted(statuses) == [200] * 3 + [402] * 17


def test_feedback_with_a_cost_needs_no_usage_record(gateway, upstream):
    feedback = {"decision_id": create_completion(gateway).fedrouter["decision_id"], "quality": 1}

    wait_until(lambda: not read_logged_records(gateway.data_directory))
    with FirmStore(None, gateway.data_directory) as store:
        store.run(usage.delete_expired_rows, time.time() + usage.RETENTION_SECONDS + 1)
    assert "cost is needed" in gateway.http.post("/v1/feedback", json=feedback).text
    assert gateway.http.post("/v1/feedback", json=feedback | {"cost": 0.01}).status_code == 200


def test_call_that_is_cancelled_before_it_connects_costs_nothing(start_gateway, services):
    # A full backlog makes the kernel drop further connection attempts.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
        start_gateway(
            {services.models[0]: {"base_url": f"http://127.0.0.1:{listener.getsockname()[1]}/v1"}}
        ) as gateway,
    ):
        with pytest.raises(openai.APITimeoutError):
            create_completion(gateway, timeout=2)
        wait_until(lambda: re.search(r'outcome="(cancelled|failure)"} 1', gateway.http.get("/metrics").text))
        assert list_model_rows(gateway) == {}


def test_call_that_is_killed_before_its_answer_counts_as_no_request(start_gateway, upstream, services):
    model = services.models[0]
    upstream.handlers[model] = reply_with_events(threading.Event())
    with start_gateway({model: {"base_url": upstream.url}}) as gateway, ThreadPoolExecutor() as executor:
        call = executor.submit(create_completion, gateway, stream=True)
        wait_until(lambda: upstream.requests)
        psutil.Process(gateway.process.pid).children()[0].kill()
        assert call.exception() is not None
        assert wait_until(lambda: list_model_rows(gateway)) == {model: (0, 1)}


def test_cached_tokens_cost_what_the_operator_has_stated(upstream, services, tmp_path):
    world, space = create_world(firm_count=3, dimension=12), create_embedder(EmbedderSettings(**services.embedder))
    config_text = format_toml({"embedder": services.embedder, "upstreams": {"new": {"base_url": upstream.url}}})
    with run_federation(tmp_path, world.models, space.embedding_space, 3) as federation:
        federation.run_round([world.get_log(index, 1000) for index in range(3)])
        command = "admin", "--credentials", load_cluster_info(tmp_path / "cluster").admin_credentials, "model"
        run_command(*command, "add", "new", "--input-price=2", "--output-price=4", "--cached-input-price=1")
        reply = json.loads(run_command(*command, "set-price", "new", "--cached-input-price=1.5", "--json").stdout)
        with run_gateway(tmp_path / "gateway", federation, config_text) as gateway:
            decision_id = get_short_decision_id(create_completion(gateway).fedrouter["decision_id"])
            record = find_usage_record(gateway.data_directory, decision_id)
    assert reply["models"][-1]["cached_input_price"] == 1.5
    assert record.cost == pytest.approx((2 * 2 + 1.5 + 2 * 4) / 1e6)
    assert (record.cost_source, record.price_version) == ("list_price", reply["table_version"])


def test_chat_call_with_a_web_search_is_an_estimate(gateway, upstream, services):
    reply = create_chat_answer("mock")[0]
    citation = {"url": "https://example.com", "title": "Lease", "start_index": 0, "end_index": 3}
    reply["choices"][0]["message"]["annotations"] = [{"type": "url_citation", "url_citation": citation}]
    upstream.handlers[services.models[0]] = reply_with_json(reply)
    decision_id = create_completion(gateway, web_search_options={}).fedrouter["decision_id"]
    assert find_usage_record(gateway.data_directory, get_short_decision_id(decision_id)).is_estimate
