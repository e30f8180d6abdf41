"""Two gateways on one PostgreSQL: usage, budgets, grades and conversations under round robin and through failures."""

import asyncio
import contextlib
import csv
import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import httpx
import psutil
import pytest

from fedrouter.client.grade_copy import get_copy_directory, update_grade_copy
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.integrations.rules.apis import CHAT_API
from tests.integration.gateway.conftest import SETTINGS
from tests.integration.gateway.test_tool_exchanges import fetch_model, start_exchange
from tests.support.cluster import run_command, wait_until
from tests.support.firm_store import run_statement, save_store_backup, stop_database
from tests.support.gateway import clear_volatile_state, format_toml, read_feedback_rows, run_gateway
from tests.support.mock_upstream import reply_with_answer, reply_with_events
from tests.support.usage import sum_costs

pytestmark = pytest.mark.replicated

# An answer has 2 output tokens.
ANSWER_COST = 1 / 64
QUESTION = {"role": "user", "content": "Draft a lease. " * 400}


@pytest.fixture
def store_url(postgres_database_url):
    return postgres_database_url


@pytest.fixture
def start_gateways(services, upstream, store_url, tmp_path):
    """Each gateway has its own token, so only the store lets it read another's decision IDs."""

    def start_gateways(names="ab", is_ready=True, **settings):
        prices = {"base_url": upstream.url, "input_price": 0, "output_price": 5e5 * ANSWER_COST}
        settings = {"embedder": services.embedder, "upstreams": dict.fromkeys(services.models, prices)} | settings
        gateways = []
        for name in names:
            (tmp_path / name).mkdir(exist_ok=True)
            config_text = format_toml(SETTINGS | {"store_url": store_url} | settings)
            gateway = run_gateway(tmp_path / name, services.federation, config_text, is_ready=is_ready)
            gateways.append(stack.enter_context(gateway))
        return gateways

    with contextlib.ExitStack() as stack:
        yield start_gateways


def send_chat(gateway, messages=(QUESTION,), routing=None, **fields):
    body = {"model": "auto", "messages": list(messages), "max_tokens": 8, "fedrouter": routing, **fields}
    return gateway.http.post("/v1/chat/completions", json=body)


def fetch_decision(gateway, *arguments, **fields):
    return send_chat(gateway, *arguments, **fields).raise_for_status().json()["fedrouter"]


def send_grade(gateway, decision, quality=0.5):
    return gateway.http.post(
        "/v1/feedback", json={"decision_id": decision["decision_id"], "quality": quality}
    ).status_code


def spend_budget(gateway, expected_code="budget_spent"):
    """Return the number of answers before the first refusal."""
    for answer_count in itertools.count():
        if not (reply := send_chat(gateway)).is_success:
            assert reply.json()["error"]["code"] == expected_code
            return answer_count


def test_orderly_stop_during_a_judges_call_leaves_no_gap(start_gateways, services, upstream, store_url):
    gate, model = threading.Event(), services.models[-1]
    upstream.handlers[model] = reply_with_events(gate, b"")
    judge = {"model": model, "sample_rate": 1, "has_exclusions": False}
    (gateway,) = start_gateways("a", monthly_budget=1000, cost_weight=1e6, judge=judge)
    assert fetch_decision(gateway)["model"] != model
    wait_until(lambda: any(json.loads(body)["model"] == model for _, body in upstream.requests))
    gateway.process.terminate()
    gateway.process.wait()
    gate.set()
    assert run_statement(store_url, "SELECT is_closed FROM usage_writers") == [(True,)]
    assert run_statement(store_url, "SELECT max(cap) FROM usage_spend") == [(0,)]
    assert sorted(run_statement(store_url, "SELECT outcome FROM usage_records WHERE outcome != 'embedding'")) == [
        ("answer",),
        ("judge",),
    ]


def lose_machine(gateway):
    processes = [process := psutil.Process(gateway.process.pid), *process.children(recursive=True)]
    for process in processes:
        process.kill()
    gateway.process.wait()
    clear_volatile_state(gateway.data_directory)
    shutil.rmtree(gateway.data_directory)
    gateway.data_directory.mkdir()


def read_grades(store_url, state_directory):
    with FirmStore(store_url) as store:
        update_grade_copy(store, state_directory)
    return read_feedback_rows(get_copy_directory(state_directory))


def run_report(store_url, *arguments):
    return json.loads(run_command("gateway", "report", "--store-url", store_url, "--json", *arguments).stdout)


def test_round_robin_keeps_conversations_grades_and_one_report(start_gateways, services, upstream, store_url, tmp_path):
    gateways, decisions = start_gateways(), []
    for index, is_stream in itertools.product(range(1, 4), (False, True)):
        first, second = gateways[index % 2], gateways[1 - index % 2]
        model, call_id = services.models[index], f"call_{index}{is_stream}abcdefgh"
        upstream.handlers[model] = reply_with_answer(call_id)
        send_chat(first, routing={"allowed_models": [model]}, stream=is_stream).raise_for_status()
        call = {"id": call_id, "type": "function", "function": {"name": "search", "arguments": "{}"}}
        messages = [
            QUESTION,
            {"role": "assistant", "tool_calls": [call]},
            {"role": "tool", "tool_call_id": call_id, "content": "found"},
        ]
        decisions.append(fetch_decision(second, messages, {"client": "Acme"}, user="ann"))
        assert (decisions[-1]["model"], decisions[-1]["reasons"]) == (model, ["held_for_tool_exchange"])
        assert [send_grade(gateway, decisions[-1]) for gateway in (first, second)] == [200, 200]
        assert send_grade(second, decisions[-1], 0.75) == 409
    rows = read_grades(store_url, tmp_path / "state")
    assert [(row["query_id"], row["cost"]) for row in rows] == [
        (get_short_decision_id(decision["decision_id"]), ANSWER_COST) for decision in decisions
    ]
    report = run_report(store_url, "--csv", tmp_path / "spend.csv")
    assert (report["total"]["request_count"], report["total"]["cost"], report["gaps"]) == (12, 12 * ANSWER_COST, [])
    with (tmp_path / "spend.csv").open(encoding="utf-8-sig") as file:
        assert {(row["user"], row["client"]) for row in csv.DictReader(file)} == {("ann", "Acme"), ("", "")}

    erasure = json.loads(
        run_command(
            "client", "erase", "--store-url", store_url, "--client=Acme", "--unattributed=keep", "--json"
        ).stdout
    )
    assert (erasure["feedback_row_count"], erasure["usage_record_count"]) == (6, 12)  # With the calls of the embedder.
    assert read_grades(store_url, tmp_path / "state") == [] and send_grade(gateways[0], decisions[0]) == 404
    assert [(row["client"], row["cost"]) for row in run_report(store_url)["clients"]] == [("", 12 * ANSWER_COST)]


def test_conversation_keeps_its_model_for_the_cache_on_another_gateway(start_gateways, services, upstream):
    prices = {"base_url": upstream.url, "input_price": 1e4, "cached_input_price": 0, "output_price": 0}
    first, second = start_gateways(upstreams=dict.fromkeys(services.models, prices))
    fetch_decision(first, routing={"allowed_models": services.models[2:3]})
    lose_machine(first)
    decision = fetch_decision(
        second, [QUESTION, {"role": "assistant", "content": "one two"}, {"role": "user", "content": "Go on"}]
    )
    assert (decision["model"], decision["reasons"]) == (services.models[2], ["held_for_cache"])


def test_one_budget_holds_over_both_gateways_with_long_concurrent_calls(start_gateways, services, upstream, store_url):
    async def reply_slowly(request, fields):
        await asyncio.sleep(0.3)
        return await reply_with_answer()(request, fields)

    upstream.handlers = dict.fromkeys(services.models, reply_slowly)
    with ThreadPoolExecutor(40) as executor:
        answer_count = sum(executor.map(spend_budget, start_gateways(monthly_budget=2) * 20))
    assert answer_count == len(upstream.requests) == 2 / ANSWER_COST
    assert sum_costs(None, store_url) == 2


def test_lost_machine_loses_no_completed_call_and_no_grade(start_gateways, upstream, store_url, tmp_path):
    def send_until_lost():
        with contextlib.suppress(httpx.TransportError):
            while True:
                completed_decisions.append(decision := fetch_decision(lost_gateway))
                assert send_grade(lost_gateway, decision) == 200
                graded_decisions.append(decision)

    def list_ids(decisions):
        return {get_short_decision_id(decision["decision_id"]) for decision in decisions}

    (lost_gateway, gateway), completed_decisions, graded_decisions = start_gateways(monthly_budget=6), [], []
    with ThreadPoolExecutor(8) as executor:
        senders = [executor.submit(send_until_lost) for _ in range(8)]
        wait_until(lambda: len(graded_decisions) >= 30)
        lose_machine(lost_gateway)
        for sender in senders:
            sender.result()
    assert list_ids(completed_decisions) <= {
        row[0] for row in run_statement(store_url, "SELECT decision_id FROM usage_records")
    }
    assert list_ids(graded_decisions) <= {row["query_id"] for row in read_grades(store_url, tmp_path / "state")}
    assert {send_grade(gateway, decision) for decision in completed_decisions} == {200}
    assert len(read_grades(store_url, tmp_path / "state")) == len(completed_decisions)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(spend_budget, [gateway, *start_gateways("a", monthly_budget=6)] * 2, ["budget_reserved"] * 4))
    report = run_report(store_url)
    (gap,) = report["gaps"]
    assert len(upstream.requests) * ANSWER_COST <= 6 * 1.01
    assert report["total"]["cost"] + gap["lease"] == pytest.approx(6, rel=0.01)
    # At most 8 open calls of 8 tokens each, and half of the busy writers' headroom.
    assert gap["lease"] <= 8 * 4 * ANSWER_COST + 0.05 * 6
    run_command("gateway", "end-gap", gap["writer_id"], "--store-url", store_url)
    wait_until(lambda: send_chat(gateway).is_success)
    spend_budget(gateway)
    assert run_report(store_url)["total"]["cost"] == pytest.approx(6, rel=0.01)


def test_outage_lets_completions_go_on_and_refuses_grades(start_gateways, postgres_server, store_url, tmp_path):
    gateways = start_gateways(monthly_budget=1000)
    decisions = [fetch_decision(gateway) for gateway in gateways]
    with stop_database(postgres_server, store_url):
        decisions += [fetch_decision(gateway) for gateway in gateways * 10]
        assert [send_grade(gateway, decision) for gateway in gateways for decision in decisions[:4]] == [503] * 8
        # The log of a killed worker outlasts the outage too.
        (worker := psutil.Process(gateways[0].process.pid).children()[0]).kill()
        wait_until(lambda: not worker.is_running())
    for decision, gateway in itertools.product(reversed(decisions), reversed(gateways)):
        statuses = (send_grade(gateway, decision) for _ in range(10))
        assert next(status for status in statuses if status != 503) == 200
    assert sum_costs(None, store_url) == 22 * ANSWER_COST
    assert len(read_grades(store_url, tmp_path / "state")) == 22
    wait_until(lambda: run_statement(store_url, "SELECT count(*) FROM usage_writers WHERE NOT is_closed") == [(2,)])


def test_tool_exchange_keeps_its_model_on_another_gateway_across_an_outage(
    start_gateways, services, upstream, postgres_server, store_url
):
    (first, second), model, call_id = start_gateways(), services.models[2], "call_abcdefgh"
    upstream.handlers[model] = reply_with_answer(call_id)
    call = {"id": call_id, "type": "function", "function": {"name": "search", "arguments": "{}"}}
    result = {"role": "tool", "tool_call_id": call_id, "content": "found"}
    with ThreadPoolExecutor() as executor:
        with stop_database(postgres_server, store_url):
            fetch_decision(first, routing={"allowed_models": [model]})
            future = executor.submit(
                fetch_decision, second, [QUESTION, {"role": "assistant", "tool_calls": [call]}, result]
            )
            assert fetch_decision(second)["model"] != model and not wait([future], 1).done
        assert (future.result()["model"], future.result()["reasons"]) == (model, ["held_for_tool_exchange"])


def test_lone_gateway_joins_the_store_with_its_spend_and_grades(start_gateways, store_url, tmp_path):
    (lone_gateway,) = start_gateways("a", store_url="", monthly_budget=4 * ANSWER_COST)
    decisions = [fetch_decision(lone_gateway) for _ in range(3)]
    assert send_grade(lone_gateway, decisions[0]) == 200
    lone_gateway.process.terminate()
    lone_gateway.process.wait()
    gateway = start_gateways(monthly_budget=4 * ANSWER_COST)[1]
    assert spend_budget(gateway) == 1
    wait_until(lambda: read_grades(store_url, tmp_path / "state"))
    wait_until(lambda: send_grade(gateway, decisions[1]) == 200)
    assert send_grade(gateway, decisions[0], 0.75) == 409
    assert run_report(store_url)["total"]["request_count"] == 4


@pytest.mark.parametrize("is_stream", [False, True])
def test_tool_call_of_a_gateway_without_the_store_names_its_model(
    start_gateways, services, upstream, postgres_server, store_url, is_stream
):
    """The first gateway is killed before the store returns, so no record of the turn ever reaches the second."""
    (first, second), model = start_gateways(), services.models[2]
    upstream.handlers[model] = reply_with_answer("call_abcdefgh")
    with stop_database(postgres_server, store_url):
        messages = start_exchange(first, CHAT_API, model, is_stream)
        for process in (parent := psutil.Process(first.process.pid), *parent.children()):
            process.kill()
        assert fetch_model(second, CHAT_API, messages) == model
    assert fetch_model(second, CHAT_API, messages) == model
    assert upstream.requests[-1][1].count(b'"call_abcdefgh"') == 2


def test_key_continues_on_another_gateway_and_needs_no_store_to_send_its_history(
    start_gateways, upstream, postgres_server, store_url
):
    def send_request(gateway, **fields):
        return gateway.http.post("/v1/responses", json={"model": "auto", "input": "Go on."} | fields, headers=headers)

    first, second = start_gateways()
    key = json.loads(run_command("gateway", "key", "add", "--user=ann", "--store-url", store_url, "--json").stdout)
    headers = {"authorization": f"Bearer {key['key']}"}
    response_ids = [wait_until(lambda: send_request(entry).json().get("id")) for entry in (first, second)]  # noqa: B023
    assert send_request(second, previous_response_id=response_ids[0]).is_success
    history = [{"type": "reasoning", "id": "rs_abcdefghij"}, {"role": "user", "content": "Go on."}]
    with stop_database(postgres_server, store_url):
        assert send_request(second, previous_response_id=response_ids[1]).is_success
        assert send_request(second, input=history).is_success


def test_restored_store_gets_back_its_usage_and_grades_but_no_erased_one(start_gateways, store_url, tmp_path):
    def read_report():
        report = json.loads(run_command("gateway", "report", f"--store-url={store_url}", "--json").stdout)
        return sorted((row["client"], row["cost"], row["grade_count"]) for row in report["matters"]), report["gaps"]

    def read_grades():
        rows = (json.loads(content) for (content,) in run_statement(store_url, "SELECT content FROM grades"))
        return sorted((row["client"], row["quality"]) for row in rows)

    stopped, running = start_gateways(monthly_budget=4 * ANSWER_COST)
    restore_store = save_store_backup(store_url)
    for gateway, client in itertools.product((stopped, running), ("Acme", "Erased Holdings")):
        assert send_grade(gateway, fetch_decision(gateway, routing={"client": client})) == 200
    run_command("client", "erase", "--client=Erased Holdings", "--unattributed=keep", f"--store-url={store_url}")
    assert not [path for path in tmp_path.glob("?/data/sent-*/*") if b"Erased Holdings" in path.read_bytes()]
    expected_report = [("", 2 * ANSWER_COST, 2), ("Acme", 2 * ANSWER_COST, 2)], []
    wait_until(lambda: read_report() == expected_report)
    stopped.process.terminate()
    stopped.process.wait(60)
    restore_store()
    (restarted,) = start_gateways("a", monthly_budget=4 * ANSWER_COST)
    wait_until(lambda: read_grades() == [("Acme", 0.5)] * 2)
    assert run_statement(store_url, "SELECT count(*) FROM feedback_keys") == [(1,)]
    wait_until(lambda: read_report() == expected_report)
    assert sum_costs(None, store_url) == 4 * ANSWER_COST and spend_budget(restarted) == 0


@pytest.mark.parametrize("is_killed", [False, True])
def test_gateway_that_starts_in_an_outage_is_not_ready_while_it_refuses_calls(
    start_gateways, postgres_server, store_url, is_killed
):
    """After an orderly stop the store expects no call, and after a kill the new worker has no lease."""
    (gateway,) = start_gateways("a", **(settings := {"monthly_budget": 1000} if is_killed else {}))
    fetch_decision(gateway)
    if not is_killed:
        gateway.process.terminate()
        gateway.process.wait(60)
    with stop_database(postgres_server, store_url):
        if is_killed:
            (worker := psutil.Process(gateway.process.pid).children()[0]).kill()
            wait_until(lambda: not worker.is_running())
        else:
            (gateway,) = start_gateways("a", is_ready=False, **settings)
        wait_until(lambda: "usage_failed" in gateway.http.get("/readyz", headers={"connection": "close"}).text)
        assert gateway.http.get("/readyz").status_code == 503
    wait_until(lambda: gateway.http.get("/readyz").is_success)
    fetch_decision(gateway)
