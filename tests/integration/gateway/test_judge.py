"""The judge of a running gateway."""

import json
import re
import threading
from types import SimpleNamespace

import pytest

from fedrouter import summarize_log
from fedrouter.errors import InvalidInputError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.federation import DEFAULT_RUBRIC
from fedrouter.formats.identifiers import parse_labels
from fedrouter.integrations.gateway.settings import JudgeSettings
from fedrouter.integrations.grading.restrictions import NodeRestrictionSource, load_exclusions
from fedrouter.integrations.usage.report import create_report
from fedrouter.router.erasure.log import append_erasures, record_delivery
from fedrouter.router.settings import NodeSettings
from tests.support.cluster import run_command, wait_until
from tests.support.embedder import get_test_model_directory
from tests.support.gateway import create_completion, format_toml, read_feedback_rows, run_gateway
from tests.support.logs import create_text_frame, write_json_lines
from tests.support.mock_upstream import create_chat_answer, reply_with_answer, reply_with_events
from tests.support.usage import list_monthly_totals


def encode_reply(text):
    return json.dumps(create_chat_answer("judge")[0]).replace('"one two"', json.dumps(text)).encode()


def count_outcomes(gateway, outcome):
    return float(re.search(rf'judged_answers_total{{outcome="{outcome}"}} (\S+)', gateway.http.get("/metrics").text)[1])


@pytest.fixture(scope="module")
def judged_gateway(services, tmp_path_factory):
    directory = tmp_path_factory.mktemp("judge")
    (directory / "log.toml").write_text('exclude.clients = ["Walled Off"]')
    upstreams = {model: {"base_url": services.upstream.url} for model in (*services.models, "judge")}
    upstreams["judge"] |= {"input_price": 0, "output_price": 5000}
    config = {
        "cost_weight": 1e6,
        "embedder": services.embedder,
        "upstreams": upstreams,
        "node": {"exploration_rate": 0},
    }
    config["judge"] = {"model": "judge", "sample_rate": 1, "log_config": "log.toml"}
    with run_gateway(directory, services.federation, format_toml(config)) as gateway:
        yield gateway


@pytest.mark.parametrize("is_stream", [False, True])
def test_judge_grades_after_the_reply(judged_gateway, upstream, services, is_stream):
    def read_rows():
        return [row for row in read_feedback_rows(judged_gateway.data_directory) if row["client"] == client]

    gate, client = threading.Event(), f"Acme {is_stream}"
    upstream.handlers["judge"] = reply_with_events(gate, encode_reply('{"score": 0.75}'))
    reply = create_completion(judged_gateway, stream=is_stream, routing={"client": client})
    decision = (list(reply) if is_stream else [reply])[0].fedrouter
    gate.set()
    (row,) = wait_until(read_rows)
    assert (row["model"], row["quality"], row["grader"]) == (services.models[0], 0.75, "model:judge")
    instructions, case = (message["content"] for message in json.loads(upstream.requests[-1][1])["messages"])
    assert DEFAULT_RUBRIC.strip() in instructions
    assert json.loads(case) == {
        "request": {"messages": [{"role": "user", "content": "Draft a lease"}]},
        "answer": "one two",
    }
    rows = create_report(judged_gateway.data_directory, row["timestamp"][:7], services.models[0]).rows
    rows = [row for row in rows if (row.model, row.client) == ("judge", client)]
    assert [(row.request_count, row.cost, row.saving) for row in rows] == [(0, 0.01, -0.01)]
    # A person can still grade the same answer.
    judged_gateway.client.post("/feedback", body={"decision_id": decision["decision_id"], "quality": 0}, cast_to=object)
    assert (0, None) in [(row["quality"], row["grader"]) for row in read_rows()]


@pytest.mark.parametrize(
    "arguments",
    [
        {"routing": {"client": "walled  OFF"}},
        {"routing": {"client": "Acme, Walled Off"}},
        {"routing": {"client": "Acme; Walled Off"}},
        {"routing": {"matter": "has no client"}},
        {"routing": {"client": "Acme", "allowed_models": ["model-01", "model-05"]}},
        {"routing": {"client": "Acme"}, "model": "model-05"},
        {"routing": {"client": "Acme"}, "content": [{"type": "image_url", "image_url": {"url": "data:"}}]},
        {"routing": {"client": "Acme"}, "tools": []},
        *({"routing": {"client": label}} for label in (" ", "N/A", "[]")),
    ],
    ids=[
        "excluded",
        "comma-separated",
        "listed",
        "unlabeled",
        "restricted",
        "named",
        "attachment",
        "tool-call",
        "blank",
        "null",
        "empty-list",
    ],
)
def test_judge_gets_no_text_that_it_may_not_see_or_cannot_grade(judged_gateway, upstream, services, arguments):
    upstream.handlers[services.models[0]] = reply_with_answer("call_1" if "tools" in arguments else None)
    count = count_outcomes(judged_gateway, "skipped")
    create_completion(judged_gateway, **arguments)
    wait_until(lambda: count_outcomes(judged_gateway, "skipped") == count + 1)
    assert "judge" not in upstream.requested_models


@pytest.mark.parametrize(
    "fields", [{"prompt": {"id": "pmpt_1"}}, {"input": [{"id": "msg_1"}, {"role": "user", "content": "Shorten it"}]}]
)
def test_judge_gets_no_request_with_stored_parts(judged_gateway, upstream, fields):
    count = count_outcomes(judged_gateway, "skipped")
    judged_gateway.client.responses.create(model="auto", extra_body={"fedrouter": {"client": "Acme"}}, **fields)
    wait_until(lambda: count_outcomes(judged_gateway, "skipped") == count + 1)
    assert "judge" not in upstream.requested_models


def test_reply_without_a_score_stores_no_grade(judged_gateway, upstream):
    upstream.handlers["judge"] = reply_with_events(encode_reply("It looks fine."))
    create_completion(judged_gateway, routing={"client": "Beta"})
    wait_until(lambda: count_outcomes(judged_gateway, "failed") == 1)
    assert "Beta" not in [row["client"] for row in read_feedback_rows(judged_gateway.data_directory)]


def test_judge_fetches_the_rubric_with_a_replaced_token(services, upstream, tmp_path):
    admin, member = services.federation.admin, SimpleNamespace(credentials_path=tmp_path / "firm.json")
    admin.add_node("replaced").save(member.credentials_path)
    upstreams = {model: {"base_url": upstream.url} for model in (*services.models, "judge")}
    judge = {"model": "judge", "sample_rate": 1, "has_exclusions": False}
    upstream.handlers["judge"] = reply_with_events(encode_reply('{"score": 0.75}'))
    config_text = format_toml({"embedder": services.embedder, "upstreams": upstreams, "judge": judge})
    with run_gateway(tmp_path, member, config_text) as gateway:
        admin.revoke_member("replaced", "node")
        admin.add_node("replaced").save(member.credentials_path)
        create_completion(gateway)
        assert [row["quality"] for row in wait_until(lambda: read_feedback_rows(gateway.data_directory))] == [0.75]


@pytest.mark.parametrize(
    ("budget", "judge_prices", "usage", "expected_counts"),
    [
        (0.005, {"input_price": 1, "output_price": 1}, {}, {"graded": 0, "skipped": 1, "failed": 0}),
        (100, {}, {}, {"graded": 1, "skipped": 0, "failed": 2}),
        (100, {}, {"cost": 0.1}, {"graded": 3, "skipped": 0, "failed": 0}),
    ],
    ids=["just-spent", "unpriced", "stated-cost"],
)
def test_judge_makes_no_call_that_the_budget_cannot_cover(
    services, upstream, tmp_path, budget, judge_prices, usage, expected_counts
):
    upstreams = {name: {"base_url": upstream.url, "input_price": 0, "output_price": 5000} for name in services.models}
    config = {
        "monthly_budget": budget,
        "embedder": services.embedder,
        "upstreams": upstreams | {"judge": {"base_url": upstream.url, **judge_prices}},
        "judge": {"model": "judge", "sample_rate": 1, "has_exclusions": False},
    }
    reply = json.loads(encode_reply('{"score": 0.75}'))
    upstream.handlers["judge"] = reply_with_events(json.dumps(reply | {"usage": reply["usage"] | usage}).encode())
    with run_gateway(tmp_path, services.federation, format_toml(config)) as gateway:

        def get_counts():
            return {name: count_outcomes(gateway, name) for name in expected_counts}

        for index in range(sum(expected_counts.values())):
            create_completion(gateway)
            wait_until(lambda index=index: sum(get_counts().values()) > index)
            # Only the first reply can have `usage.cost`.
            upstream.handlers["judge"] = reply_with_events(json.dumps(reply).encode())
        assert get_counts() == expected_counts
    assert upstream.requested_models.count("judge") == expected_counts["graded"]


def test_judge_without_prices_stops_under_a_keys_budget(services, upstream, start_gateway):
    upstreams = {name: {"base_url": upstream.url} for name in (*services.models, "judge")}
    upstream.handlers["judge"] = reply_with_events(encode_reply('{"score": 0.75}'))
    with start_gateway(upstreams, judge={"model": "judge", "sample_rate": 1, "has_exclusions": False}) as gateway:
        options = f"--data-directory={gateway.data_directory}", "--user=ann", "--monthly-budget=100", "--json"
        headers = {
            "authorization": f"Bearer {json.loads(run_command('gateway', 'key', 'add', *options).stdout)['key']}"
        }
        wait_until(lambda: gateway.http.get("/v1/models", headers=headers).is_success)
        for outcome in "graded", "failed":
            create_completion(gateway, extra_headers=headers)
            wait_until(lambda outcome=outcome: count_outcomes(gateway, outcome))
    assert upstream.requested_models.count("judge") == 1


def test_answer_whose_cost_is_a_guess_is_graded_without_a_cost(services, upstream, tmp_path):
    (model, *_) = (
        spec.name for spec in services.federation.admin.get_status().models if spec.name not in services.models
    )
    config = {"embedder": services.embedder, "judge": {"model": "judge", "sample_rate": 1, "has_exclusions": False}}
    config["upstreams"] = {name: {"base_url": upstream.url} for name in (model, "judge")}
    upstream.handlers["judge"] = reply_with_events(encode_reply('{"score": 0.75}'))
    with run_gateway(tmp_path, services.federation, format_toml(config)) as gateway:
        create_completion(gateway)
        (row,) = wait_until(lambda: read_feedback_rows(gateway.data_directory))
    assert (row["model"], row["quality"], row["cost"], row["cost_source"]) == (model, 0.75, 0, "estimate")


def test_judge_waits_for_the_clients_erasures_after_a_restore(services, upstream, tmp_path):
    """The old disk shows that a client delivers erasures, but lacks the latest one."""

    config = {"embedder": services.embedder, "judge": {"model": "judge", "sample_rate": 1, "has_exclusions": False}}
    config["upstreams"] = {name: {"base_url": upstream.url} for name in (services.models[0], "judge")}
    upstream.handlers["judge"] = reply_with_events(encode_reply('{"score": 0.75}'))
    (tmp_path / "data").mkdir(0o700)
    record_delivery(tmp_path / "data")
    with run_gateway(tmp_path, services.federation, format_toml(config)) as gateway:
        create_completion(gateway, "The merger of Acme", routing={"client": "Acme"})
        wait_until(lambda: count_outcomes(gateway, "skipped"))
        append_erasures(gateway.data_directory, [create_erasure_entry({"client": ["Acme"]})])
        record_delivery(gateway.data_directory)
        wait_until(lambda: create_completion(gateway) and count_outcomes(gateway, "graded"))
        count = count_outcomes(gateway, "skipped")
        create_completion(gateway, "The merger of Acme", routing={"client": "Acme"})
        wait_until(lambda: count_outcomes(gateway, "skipped") > count)
        wait_until(lambda: not any(total.client == "Acme" for total in list_monthly_totals(gateway.data_directory)))
    assert not any(b"Acme" in path.read_bytes() for path in gateway.data_directory.glob("firm.sqlite*"))
    assert not any(b"Acme" in body and json.loads(body)["model"] == "judge" for _, body in upstream.requests)


def test_judge_outside_the_pool_can_be_blocked(judged_gateway, upstream):
    option = f"--data-directory={judged_gateway.data_directory}"
    assert "judge" in run_command("router", "block", "judge", option).stdout
    skipped_count = count_outcomes(judged_gateway, "skipped")
    create_completion(judged_gateway, routing={"client": "Acme"})
    wait_until(lambda: count_outcomes(judged_gateway, "skipped") > skipped_count)
    assert "judge" not in upstream.requested_models
    assert "judge" not in run_command("router", "unblock", "judge", option).stdout


@pytest.mark.parametrize("holder", ["node", "ledger"])
def test_judge_gets_no_erased_text_under_another_label(judged_gateway, upstream, tmp_path, holder):
    def is_judged(*texts, client="Beta"):
        count = count_outcomes(judged_gateway, "graded") + count_outcomes(judged_gateway, "skipped")
        upstream.requests.clear()
        turns = [{"role": role, "content": text} for text in texts for role in ("user", "assistant")]
        create_completion(judged_gateway, messages=turns[:-1], routing={"client": client})
        wait_until(lambda: count_outcomes(judged_gateway, "graded") + count_outcomes(judged_gateway, "skipped") > count)
        return "judge" in upstream.requested_models

    upstream.handlers["judge"] = reply_with_events(encode_reply('{"score": 0.75}'))
    text, client, options = f"Can the {holder} void this guarantee?", f"Roe {holder}", []
    assert is_judged(text, client=client if holder == "node" else "Beta")
    if holder == "ledger":
        rows = create_text_frame(100).assign(model="small").to_dict("records")
        log_path = write_json_lines(tmp_path / "log.jsonl", [*rows, rows[0] | {"query": text, "client": client}])
        options = [f"--state-directory={tmp_path / 'state'}"]
        embedder = str(get_test_model_directory())
        summarize_log(log_path, firm_id="f", models=["small"], state_directory=tmp_path / "state", embedder=embedder)
    options.append(f"--data-directory={judged_gateway.data_directory}")
    run_command("client", "erase", f"--client={client}", "--unattributed=keep", *options)
    assert not is_judged(text.upper())
    assert not is_judged(text, "Draft a new indemnity clause for a commercial lease of an office")
    assert is_judged("Can the lender void this guarantee?")


def test_exclusions_are_hashed_once_for_each_content_of_the_log_config(services, tmp_path, monkeypatch):
    def may_send_text(client):
        return not source.load_restrictions(settings).excluded_set.has_labels(parse_labels(client, None))

    calls, name = [], "fedrouter.integrations.grading.restrictions.load_exclusions"
    monkeypatch.setattr(name, lambda settings: calls.append(settings) or load_exclusions(settings))
    settings = JudgeSettings(model="judge", log_config=(path := tmp_path / "log.toml"))
    credentials = load_credentials(services.federation.credentials_path)
    source = NodeRestrictionSource(
        NodeSettings(credentials=credentials, data_directory=tmp_path / "data", floor_directory=tmp_path)
    )
    for excluded_client in ("Acme", "Beta"):
        path.write_text(f'exclude.clients = ["{excluded_client}"]')
        assert [client for client in ("Acme", "Beta") if not may_send_text(client)] == [excluded_client]
    assert len(calls) == 2
    path.unlink()
    with pytest.raises(InvalidInputError, match="cannot read log config"):
        may_send_text("Acme")
