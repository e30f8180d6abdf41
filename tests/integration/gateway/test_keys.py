"""Keys of users and teams, labels from headers, and the providers that a client allows."""

import asyncio
import contextlib
import json
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, quote_plus

import anthropic
import openai
import pytest

from tests.integration.gateway.conftest import SETTINGS
from tests.support.cluster import run_command, wait_until
from tests.support.firm_store import stop_database
from tests.support.gateway import (
    clear_shared_memory,
    create_completion,
    format_toml,
    read_feedback_rows,
    run_gateway,
    write_gateway_config,
)
from tests.support.mock_upstream import (
    create_chat_answer,
    reply_with_answer,
    reply_with_error,
    reply_with_events,
    reply_with_json,
)

BODY = {"model": "auto", "messages": [{"role": "user", "content": "Draft a lease"}]}


def run_key_command(gateway, *arguments):
    return json.loads(run_command("gateway", "key", *arguments, gateway.store_option, "--json").stdout)


def send_request(gateway, key, headers=None, **fields):
    """Each request has its own connection, so any worker may get it."""
    headers = {"authorization": f"Bearer {key['key']}", "connection": "close", **(headers or {})}
    return gateway.http.post("/v1/chat/completions", json=BODY | fields, headers=headers)


def get_key_status(gateway, key):
    return gateway.http.get("/v1/models", headers={"authorization": f"Bearer {key['key']}"}).status_code


def add_key(gateway, *arguments):
    key = run_key_command(gateway, "add", *arguments)
    wait_until(lambda: get_key_status(gateway, key) != 401)
    return key


def format_config(services, **settings):
    """The cheapest model is at "cloud", the second at "cloud" and "local", and the others at "local"."""
    cloud, local = ({"base_url": services.upstream.url, "provider": name} for name in ("cloud", "local"))
    upstreams = dict.fromkeys(services.models, local) | {services.models[0]: cloud}
    upstreams[services.models[1]] = {
        "endpoints": [cloud | {"model": "second-cloud"}, local | {"model": "second-local"}]
    }
    for rank, model in enumerate(services.models, 1):  # An answer of the cheapest costs 0.005.
        prices = dict.fromkeys(("input_price", "output_price", "cached_input_price"), 1000 * rank)
        upstreams[model] = upstreams[model] | prices
    upstreams["judge"] = {"endpoints": [cloud | {"model": "judge-cloud"}, local | {"model": "judge-local"}]}
    return format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams} | settings)


@pytest.fixture(scope="module")
def key_gateway(services, tmp_path_factory):
    teams = {"tax": {"requests_per_minute": 3}, "ip": {"allowed_models": services.models[1:3]}}
    teams["probate"] = {"monthly_budget": 0.02}
    clients = {"Acme Ltd": {"allowed_providers": ["local", "127.0.0.1"]}, "Beta": {"allowed_providers": ["cloud"]}}
    text = format_config(services, teams=teams, clients=clients)
    with run_gateway(tmp_path_factory.mktemp("keys"), services.federation, text) as gateway:
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        yield gateway


@pytest.fixture
def gateway(key_gateway, upstream):
    clear_shared_memory(key_gateway.data_directory)
    return key_gateway


def test_key_works_with_both_clients_until_it_is_revoked(gateway, upstream):
    key = add_key(gateway, "--user=ann@firm.test")
    with (
        openai.OpenAI(base_url=f"{gateway.url}/v1", api_key=key["key"], max_retries=0) as client,
        anthropic.Anthropic(base_url=gateway.url, api_key=key["key"], max_retries=0) as anthropic_client,
    ):
        decision_id = client.chat.completions.create(**BODY).fedrouter["decision_id"]
        client.post("/feedback", body={"decision_id": decision_id, "quality": 1}, cast_to=object)
        assert anthropic_client.messages.create(**BODY, max_tokens=5).content
        secret = key["key"].removeprefix(key["key_id"]).encode()
        paths = [path for path in gateway.data_directory.parent.rglob("*") if path.is_file()]
        assert not [path for path in paths if path.exists() and secret in path.read_bytes()]
        assert not [headers for headers, _ in upstream.requests if secret.decode() in str(headers)]
        assert run_key_command(gateway, "revoke", key["key_id"])[0]["is_revoked"]
        wait_until(lambda: get_key_status(gateway, key) == 401)
        with pytest.raises(openai.AuthenticationError):  # The server has cached this request's head.
            client.chat.completions.create(**BODY)
    assert run_key_command(gateway, "list", "--user=ann@firm.test") == []
    assert len(run_key_command(gateway, "list", "--user=ann@firm.test", "--all")) == 1


def test_key_cannot_change_the_node(gateway):
    headers = {"authorization": f"Bearer {add_key(gateway, '--team=ip')['key']}"}
    assert gateway.http.put("/v1/blend", content=b"", headers=headers).status_code == 403
    assert gateway.http.post("/v1/erasures", json={}, headers=headers).status_code == 403
    assert send_request(gateway, add_key(gateway, "--user=partner", "--role=reporter")).status_code == 403


def test_models_are_those_that_both_key_and_team_allow(services, gateway, upstream):
    models = services.models
    key = add_key(gateway, "--user=bo", "--team=ip", f"--allowed-models={models[0]},{models[2]}")
    listed_models = gateway.http.get("/v1/models", headers={"authorization": f"Bearer {key['key']}"}).json()["data"]
    assert [model["id"] for model in listed_models] == ["auto", models[2]]
    assert send_request(gateway, key, model=models[0]).json()["error"]["code"] == "model_not_allowed"
    assert send_request(gateway, key, models=[models[0]]).status_code == 400
    upstream.handlers[models[2]] = reply_with_error(500)
    assert send_request(gateway, key).status_code == 500 and upstream.requested_models == [models[2]]
    run_key_command(gateway, "set", "--user=bo", "--unset=allowed-models")
    wait_until(lambda: send_request(gateway, key).is_success)


def test_labels_come_from_the_body_a_header_or_the_key(gateway, upstream):
    def get_labels(headers=None, **routing):
        decision_id = send_request(gateway, key, headers, fedrouter=routing).json()["fedrouter"]["decision_id"]
        gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1}).raise_for_status()
        (row,) = [
            row for row in read_feedback_rows(gateway.data_directory) if row["query_id"] in decision_id.split(".")
        ]
        return row["client"], row["matter"]

    key = add_key(gateway, "--user=cy", "--client=Default", "--matter=M-1")
    assert get_labels() == ("Default", "M-1")
    assert get_labels(client="DEFAULT", matter="None") == ("DEFAULT", "M-1")
    assert get_labels({"x-fedrouter-matter": "M-2"}) == ("Default", "M-2")
    assert get_labels({"X-FedRouter-Client": "M%C3%BCller 100%"}) == ("Müller 100%", None)
    assert get_labels({"x-fedrouter-client": "Other"}, client="Other", matter="M-3") == ("Other", "M-3")
    assert not [name for headers, _ in upstream.requests for name in headers if "fedrouter" in name.lower()]
    for headers in ({"x-fedrouter-client": "Other"}, {"x-fedrouter-matter": "%FF"}, {"x-fedrouter-matter": "a%0Ab"}):
        assert send_request(gateway, key, headers, fedrouter={"client": "Acme Ltd"}).status_code == 400
    headers = [("x-fedrouter-client", "Acme Ltd"), ("x-fedrouter-client", "Other")]
    assert gateway.http.post("/v1/chat/completions", json=BODY, headers=headers).status_code == 400


def test_placeholder_does_not_replace_the_keys_client(gateway, upstream):
    key = add_key(gateway, "--user=dee", "--client=Acme Ltd")
    for label in (" ", "None", "N/A", "undefined", "[]", "\u200b"):
        assert send_request(gateway, key, fedrouter={"client": label}).json()["fedrouter"]["provider"] == "local"
        assert send_request(gateway, key, {"x-fedrouter-client": quote(label)}).is_success
    assert upstream.requested_models == ["second-local"] * 12
    response = send_request(gateway, key, {"x-fedrouter-client": "Beta"}, fedrouter={"client": "null"})
    assert response.json()["fedrouter"]["provider"] == "cloud"


def test_erasure_removes_the_labels_of_a_key_and_keeps_their_restrictions(services, upstream, tmp_path):
    config = format_config(services, clients={"Okafor Ltd": {"allowed_providers": ["local", "127.0.0.1"]}})
    with run_gateway(tmp_path, services.federation, config) as gateway:
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        labels = "Okafor Ltd", "Beta; OKAFOR LTD", "a; b; c; d; Okafor Ltd"
        keys = [add_key(gateway, "--user=dee", f"--client={label}", "--matter=Okafor lease") for label in labels]
        other_key = add_key(gateway, "--user=eve", "--client=Ivanov")
        assert send_request(gateway, keys[0]).is_success
    for _ in range(2):
        run_command("client", "erase", gateway.store_option, "--client=okafor ltd", "--unattributed=keep")
    contents = [path.read_bytes().lower() for path in tmp_path.rglob("*") if path.is_file() and path.suffix != ".toml"]
    assert not any(b"okafor" in content for content in contents) and any(b"ivanov" in content for content in contents)
    with run_gateway(tmp_path, services.federation, config) as gateway:
        providers = [send_request(gateway, key).json()["fedrouter"]["provider"] for key in (*keys[:2], other_key)]
        assert providers == ["local", "local", "cloud"]
        assert get_key_status(gateway, keys[2]) == 401  # Its digests exceed the length of a label.
        decision_id = send_request(gateway, keys[1]).json()["fedrouter"]["decision_id"]
        assert gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1}).status_code == 404


def test_erasure_of_a_matter_with_commas_keeps_its_key(services, upstream, tmp_path):
    matter = "Okafor v. Jones, Inc., et al."
    with run_gateway(tmp_path, services.federation, format_config(services)) as gateway:
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        key = add_key(gateway, "--user=dee", "--client=Beta", f"--matter={matter}")
        assert send_request(gateway, key).is_success
    run_command("client", "erase", gateway.store_option, f"--matter={matter}", "--unattributed=keep")
    assert not any(b"Jones" in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
    with run_gateway(tmp_path, services.federation, format_config(services)) as gateway:
        for headers, expected_status in ({}, 404), ({"x-fedrouter-matter": "Jones"}, 200):
            decision_id = send_request(gateway, key, headers).json()["fedrouter"]["decision_id"]
            response = gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1})
            assert response.status_code == expected_status


def test_placeholder_does_not_pass_for_a_required_client(services, upstream, tmp_path):
    with run_gateway(tmp_path, services.federation, format_config(services, requires_client=True)) as gateway:
        for label in (None, " ", "None", "undefined", "\u200b"):
            response = send_request(gateway, {"key": gateway.token}, fedrouter={"client": label})
            assert response.json()["error"]["code"] == "client_required"
    assert not upstream.requests and '"level":"error"' not in gateway.log_path.read_text()


def test_request_without_a_label_is_refused_or_takes_the_client_of_its_key(services, upstream, tmp_path):
    text = format_config(services, requires_client=True, clients={"Acme": {"allowed_providers": ["local"]}})
    with run_gateway(tmp_path, services.federation, text) as gateway:
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        for model in "auto", services.models[0]:
            response = send_request(gateway, {"key": gateway.token}, model=model)
            assert response.json()["error"]["code"] == "client_required"
        key = add_key(gateway, "--user=ann", "--client=Acme")
        assert send_request(gateway, key, model=services.models[0]).status_code == 422
        assert not upstream.requests
        assert send_request(gateway, key).json()["fedrouter"]["provider"] == "local"
        assert send_request(
            gateway, {"key": gateway.token}, model=services.models[0], fedrouter={"client": "Firm"}
        ).is_success


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="requires_client is off by default")
def test_request_without_a_label_reaches_no_provider_that_a_client_excludes(services, gateway, upstream):
    send_request(gateway, {"key": gateway.token}, model=services.models[0])
    assert not upstream.requests


def test_matter_without_its_client_is_refused_if_any_client_has_restrictions(gateway, upstream):
    for fields in ({"fedrouter": {"matter": "M-1"}}, {"headers": {"x-fedrouter-matter": "M-1"}}):
        assert send_request(gateway, {"key": gateway.token}, **fields).json()["error"]["code"] == "client_required"
    assert not upstream.requests


def test_form_encoded_label_is_refused(gateway, upstream):
    response = send_request(gateway, {"key": gateway.token}, {"x-fedrouter-client": quote_plus("Acme Ltd")})
    assert response.status_code == 400 and "%20" in response.text and not upstream.requests
    assert send_request(gateway, {"key": gateway.token}, {"x-fedrouter-client": quote("A + B")}).is_success


def test_key_grades_another_keys_answer_only_with_the_whole_decision_id(gateway, upstream):
    def send_grade(key, decision_id, **fields):
        body = {"decision_id": decision_id, "quality": 0.5, **fields}
        return gateway.http.post("/v1/feedback", json=body, headers={"x-api-key": key["key"], "authorization": ""})

    author, other = add_key(gateway, "--user=eve"), add_key(gateway, "--user=fay")
    decision_id = send_request(gateway, author).json()["fedrouter"]["decision_id"]
    short_id = decision_id.partition(".")[0]
    for fields in ({}, {"cost": 1}, {"cost": 1, "model": "other"}):
        assert send_grade(other, short_id, **fields).status_code == 403
        assert all(send_grade(other, short_id + suffix, **fields).is_client_error for suffix in (".", ".AAAA"))
    assert short_id not in [row["query_id"] for row in read_feedback_rows(gateway.data_directory)]
    assert send_grade(author, short_id).is_success
    assert send_grade(other, decision_id, grader="fay").is_success


def test_key_with_default_labels_grades_its_answer_by_the_short_id(gateway, upstream):
    key = add_key(gateway, "--user=gil", "--client=Acme Ltd", "--matter=M-9")
    short_id = send_request(gateway, key).json()["fedrouter"]["decision_id"].partition(".")[0]

    def send_grade(**fields):
        fields |= {"decision_id": short_id, "quality": 0.5}
        return gateway.http.post("/v1/feedback", json=fields, headers={"authorization": f"Bearer {key['key']}"})

    refusal = send_grade(cost_source="privileged text")
    assert refusal.status_code == 400 and "cost_source" in refusal.text and "privileged" not in refusal.text
    assert [send_grade(client="Other").status_code, send_grade().status_code] == [409, 200]
    [row] = (row for row in read_feedback_rows(gateway.data_directory) if row["query_id"] == short_id)
    assert (row["client"], row["matter"]) == ("Acme Ltd", "M-9")


def test_teams_budget_counts_its_earlier_spend_in_any_spelling(services, upstream, tmp_path):
    with run_gateway(tmp_path, services.federation, format_config(services)) as gateway:
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        key = add_key(gateway, "--team=TAX ")
        assert all(send_request(gateway, key).is_success for _ in range(4))
        teams = {"Tax": {"monthly_budget": 0.02, "allowed_models": services.models[:1]}}
        write_gateway_config(tmp_path, format_config(services, teams=teams))
        headers = {"authorization": f"Bearer {key['key']}"}
        wait_until(lambda: len(gateway.http.get("/v1/models", headers=headers).json()["data"]) == 2)
        assert send_request(gateway, key).status_code == 402
        write_gateway_config(tmp_path, format_config(services, teams=teams | {"tax": {"requests_per_minute": 9}}))
        wait_until(lambda: "differ only in letter case" in gateway.log_path.read_text())


def test_rate_limits_refuse_with_a_retry_delay(gateway, upstream):
    keys = [add_key(gateway, "--user=di", "--team=tax"), add_key(gateway, "--user=ed", "--team=Tax")]
    responses = [send_request(gateway, key) for key in keys * 2]
    assert [response.status_code for response in responses] == [200, 200, 200, 429] and len(upstream.requests) == 3
    assert 0 < int(responses[3].headers["retry-after"]) <= 20 and "of team:tax is 3" in responses[3].text
    key, usage = (
        add_key(gateway, "--user=flo", "--tokens-per-minute=100"),
        {"prompt_tokens": 200, "completion_tokens": 2},
    )
    upstream.handlers[upstream.requested_models[0]] = reply_with_json(create_chat_answer("m")[0] | {"usage": usage})
    assert [send_request(gateway, key).status_code for _ in range(2)] == [200, 429]


def test_burst_over_the_workers_of_one_gateway_gets_one_rate_limit(services, upstream, tmp_path):
    with run_gateway(tmp_path, services.federation, format_config(services), "--workers=2") as gateway:
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        key = add_key(gateway, "--user=di", "--requests-per-minute=1")
        wait_until(lambda: all(get_key_status(gateway, key) == 200 for _ in range(10)))
        start_time, statuses = time.monotonic(), [send_request(gateway, key).status_code for _ in range(20)]
        assert 1 <= statuses.count(200) <= 1 + (time.monotonic() - start_time) / 60


def test_budgets_of_a_key_and_a_team_refuse_only_their_own_requests(gateway, upstream):
    def count_answers(key):
        statuses = [send_request(gateway, key, max_tokens=2).status_code for _ in range(6)]
        assert set(statuses) <= {200, 402}
        return statuses.count(200)

    key = add_key(gateway, "--user=gus", "--monthly-budget=0.01")
    team_keys = [add_key(gateway, f"--user={user}", "--team=probate") for user in ("hal", "ida")]
    assert [count_answers(entry) for entry in (key, *team_keys)] == [2, 4, 0]
    assert "team:probate" in send_request(gateway, team_keys[1]).text and create_completion(gateway).choices
    assert run_key_command(gateway, "list", "--user=gus")[0]["spend"] == pytest.approx(0.01)
    run_key_command(gateway, "set", key["key_id"], "--monthly-budget=1")
    wait_until(lambda: send_request(gateway, key).is_success)
    report = json.loads(run_command("gateway", "report", gateway.store_option, "--json").stdout)
    assert {row["user"]: row["request_count"] for row in report["rows"] if row["team"] == "probate"} == {"hal": 4}


@pytest.mark.parametrize("client", ["Acme Ltd", "ACME  ltd.", "Other; Acme Ltd", '["Other", "Acme Ltd"]'])
def test_clients_providers_bind_every_fallback(services, gateway, upstream, client):
    assert create_completion(gateway, routing={"client": client}).fedrouter["provider"] == "local"
    upstream.handlers = dict.fromkeys(["second-local", *services.models[2:]], reply_with_error(429))
    with pytest.raises(openai.RateLimitError):
        create_completion(gateway, extra_headers={"x-fedrouter-client": client})
    with pytest.raises(openai.UnprocessableEntityError, match="allowed_providers"):
        create_completion(gateway, routing={"client": client}, model=services.models[0])
    assert set(upstream.requested_models) == {"second-local", *services.models[2:]}


def test_clients_providers_bind_a_hedge(services, gateway, upstream):
    def read_stream(_):
        first_chunk, *_ = create_completion(gateway, routing={"client": "Acme Ltd"}, stream=True)
        return first_chunk.fedrouter["provider"]

    read_stream(0)  # The gateway learns the endpoint's latency.
    upstream.handlers["second-local"] = reply_with_events(threading.Event())
    with ThreadPoolExecutor() as executor:
        assert list(executor.map(read_stream, range(3))) == ["local"] * 3
    assert set(upstream.requested_models) == {"second-local", services.models[2]}


@pytest.mark.parametrize("limit", ["--monthly-budget=10", "--tokens-per-minute=1000"])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_waiting_request_follows_a_change_of_its_key(services, gateway, upstream, limit, is_revoked):
    """Each request reserves most of the budget, or a third of the rate limit."""

    async def reply_after_the_change(request, fields):
        await asyncio.to_thread(change_event.wait, 120)
        return await reply_with_answer()(request, fields)

    def list_models():
        reply = gateway.http.get("/v1/models", headers={"authorization": f"Bearer {key['key']}"})
        return [entry["id"] for entry in reply.json().get("data", ())]

    key, change_event, (old_model, _, model, _) = (
        add_key(gateway, "--user=wait", limit),
        threading.Event(),
        services.models,
    )
    upstream.handlers[old_model], call_count = reply_after_the_change, 1 if "budget" in limit else 3
    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(send_request, gateway, key, max_tokens=2000) for _ in range(6)]
        wait_until(lambda: len(upstream.requests) >= call_count)
        run_key_command(gateway, *(["revoke"] if is_revoked else ["set", f"--allowed-models={model}"]), key["key_id"])
        wait_until(lambda: old_model not in list_models())
        sent_models = upstream.requested_models
        change_event.set()
    waiting_count = len(futures) - len(sent_models)
    assert waiting_count and upstream.requested_models == sent_models + [model] * waiting_count * (not is_revoked)
    assert sum(future.result().status_code == 401 for future in futures) == waiting_count * is_revoked


def test_request_falls_back_at_the_timeout_if_the_budget_has_refused_its_hedge(services, upstream, tmp_path):
    """Three hanging calls hold the budget. A hedge waits 5 s for it, in place of 60."""
    prices = {"input_price": 0, "output_price": 1000, "timeout_seconds": 12}
    upstreams = dict.fromkeys(services.models, {"base_url": upstream.url} | prices)
    text = format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams, "monthly_budget": 3.5})
    (tmp_path / "sitecustomize.py").write_text(
        "from fedrouter.integrations.usage import recorder\nrecorder._ADMISSION_TIMEOUT_SECONDS = 5"
    )
    environment = {"PYTHONPATH": str(tmp_path)}
    with run_gateway(tmp_path, services.federation, text, environment=environment) as gateway:
        create_completion(gateway, max_tokens=1000)  # The gateway learns the endpoint's latency.
        upstream.handlers[services.models[0]] = reply_with_events(threading.Event())
        with ThreadPoolExecutor() as executor:
            models = list(executor.map(lambda _: create_completion(gateway, max_tokens=1000).model, range(3)))
    assert models == [services.models[1]] * 3


def test_hosted_embedder_gets_no_text_of_a_client_that_does_not_allow_it(gateway, upstream):
    assert not create_completion(gateway, routing={"client": "Beta"}).fedrouter["is_embedded"]
    assert create_completion(gateway, routing={"client": "Acme Ltd"}).fedrouter["is_embedded"]
    assert "fedrouter_gateway_embedder_failures_total 0.0" in gateway.http.get("/metrics").text
    with pytest.raises(openai.UnprocessableEntityError, match="allowed_providers"):
        create_completion(gateway, routing={"client": "Beta; Acme Ltd"})


def test_judge_uses_only_the_clients_providers_and_falls_back(services, upstream, tmp_path):
    (grade := create_chat_answer("judge")[0])["choices"][0]["message"]["content"] = '{"score": 1}'
    upstream.handlers = {"judge-cloud": reply_with_error(429), "judge-local": reply_with_json(grade)}
    text = format_config(
        services, judge={"model": "judge", "sample_rate": 1, "has_exclusions": False}, requires_client=True,
        clients={"Acme": {"allowed_providers": ["local", "127.0.0.1"]}},
    )  # fmt: skip
    with run_gateway(tmp_path, services.federation, text) as gateway:
        for count, client in enumerate(("Acme", "Other"), 1):
            create_completion(gateway, routing={"client": client})
            wait_until(lambda count=count: len(read_feedback_rows(gateway.data_directory)) == count)
        with pytest.raises(openai.BadRequestError, match="names no client"):
            create_completion(gateway)
    assert upstream.requested_models == [
        "second-local",
        "judge-local",
        services.models[0],
        "judge-cloud",
        "judge-local",
    ]


def test_command_refuses_what_would_have_no_effect(gateway, tmp_path):
    for arguments, message in (
        (["add", gateway.store_option], "needs a user, a team or both"),
        (["add", "--user=a", "--monthly-budget=-1", gateway.store_option], "monthly_budget"),
        (["add", "--user=a", f"--data-directory={tmp_path / 'typo'}"], "does not exist"),
        (["revoke", "fr-0", gateway.store_option], "key ID is unknown"),
        (["revoke", "--user=nobody", gateway.store_option], "have no key"),
    ):
        assert message in run_command("gateway", "key", *arguments, expected_status=1).stderr


def test_4000_keys_are_added_at_once(gateway, tmp_path):
    (path := tmp_path / "users.txt").write_text("".join(f"lawyer-{index}\r\n" for index in range(4000)), "utf-8-sig")
    keys = run_key_command(gateway, "add", f"--users-file={path}", "--team=all", "--requests-per-minute=60")
    assert [key["user"] for key in keys] == [f"lawyer-{index}" for index in range(4000)]
    wait_until(lambda: get_key_status(gateway, keys[0]) == 200)
    assert {send_request(gateway, key).status_code for key in keys[::200]} == {200}


@pytest.fixture
def start_shared_gateway(services, upstream, postgres_database_url, tmp_path):
    @contextlib.contextmanager
    def start_function(name, is_ready=True):
        text = format_config(services, store_url=postgres_database_url, node={"name": name, "exploration_rate": 0})
        with run_gateway(tmp_path / name, services.federation, text, is_ready=is_ready) as gateway:
            gateway.store_option = f"--store-url={postgres_database_url}"
            yield gateway

    return start_function


@pytest.mark.replicated
def test_key_changes_of_a_stopped_lone_gateway_reach_the_shared_store(services, start_shared_gateway, tmp_path):
    with run_gateway(tmp_path / "a", services.federation, format_config(services)) as gateway:
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        revoked_key = add_key(gateway, "--user=ann")
        wait_until((gateway.data_directory / "keys.json").exists)
        wait_until(lambda: revoked_key["key_id"] in (gateway.data_directory / "keys.json").read_text())
    run_key_command(gateway, "revoke", "--user=ann")
    new_key = run_key_command(gateway, "add", "--user=bo")
    with start_shared_gateway("a") as gateway:
        assert [get_key_status(gateway, key) for key in (revoked_key, new_key)] == [401, 200]
        wait_until(lambda: [key["user"] for key in run_key_command(gateway, "list")] == ["bo"])


@pytest.mark.parametrize("is_running", [True, False])
def test_revocation_on_a_lone_gateway_survives_an_old_disk(services, upstream, tmp_path, is_running):
    with contextlib.ExitStack() as stack:
        gateway = stack.enter_context(run_gateway(tmp_path / "a", services.federation, format_config(services)))
        gateway.store_option = f"--data-directory={gateway.data_directory}"
        keys = add_key(gateway, "--user=ann"), add_key(gateway, "--user=bo")
        stack.close()
        shutil.copytree(gateway.data_directory, tmp_path / "backup")
        if is_running:
            stack.enter_context(run_gateway(tmp_path / "a", services.federation, format_config(services)))
        run_key_command(gateway, "revoke", "--user=ann")
    shutil.rmtree(gateway.data_directory)
    (tmp_path / "backup").rename(gateway.data_directory)
    with run_gateway(tmp_path / "a", services.federation, format_config(services)) as gateway:
        assert [get_key_status(gateway, key) for key in keys] == [401, 200]


@pytest.mark.replicated
def test_revocation_survives_an_old_disk_while_the_store_is_down(
    start_shared_gateway, postgres_server, postgres_database_url, tmp_path
):
    with start_shared_gateway("a") as gateway:
        keys = add_key(gateway, "--user=ann"), add_key(gateway, "--user=bo")
        path = gateway.data_directory / "keys.json"
        old_content = wait_until(lambda: path.exists() and keys[1]["key_id"] in (text := path.read_text()) and text)
        run_key_command(gateway, "revoke", "--user=ann")
        wait_until(lambda: '"is_revoked":true' in path.read_text())
    path.write_text(old_content)
    with stop_database(postgres_server, postgres_database_url), start_shared_gateway("a", is_ready=False) as gateway:
        wait_until(lambda: "usage_failed" in gateway.http.get("/readyz").text)  # It has its table.
        assert [get_key_status(gateway, key) for key in keys] == [401, 200]


@pytest.mark.replicated
def test_change_of_a_key_exits_75_until_a_silent_gateway_is_retired(start_shared_gateway):
    with start_shared_gateway("a") as gateway:
        add_key(gateway, "--user=ann")
    options = "--user=ann", gateway.store_option, "--json"
    result = run_command("gateway", "key", "set", "--monthly-budget=1", *options, expected_status=75)
    assert json.loads(result.stdout)[0]["monthly_budget"] == 1
    result = run_command("gateway", "key", "revoke", *options, expected_status=75)
    assert json.loads(result.stdout)[0]["is_revoked"]
    (name,) = re.findall(r"nodes=\['(.+)'\] are stopped or cut off", result.stderr)
    run_command("router", "retire", name, gateway.store_option)
    run_key_command(gateway, "revoke", "--user=ann")


@pytest.mark.replicated
def test_keys_and_rate_limits_hold_on_every_gateway(start_shared_gateway):
    with start_shared_gateway("a") as first, start_shared_gateway("b") as second:
        key, other_key = add_key(first, "--user=ann", "--requests-per-minute=1"), add_key(second, "--user=bo")
        wait_until(lambda: get_key_status(first, other_key) == 200)
        assert [send_request(first, key).status_code for _ in range(2)] == [200, 429]
        # A command and two reads of the store take longer than the exchange of the counts.
        for user in ("cy", "di"):
            add_key(second, f"--user={user}")
        assert send_request(second, key).status_code == 429
        run_key_command(first, "revoke", "--user=Bo")
        wait_until(lambda: get_key_status(first, other_key) == get_key_status(second, other_key) == 401)
        arguments = "gateway", "key", "add", "--user=ed", f"--data-directory={first.data_directory}"
        assert "give --store-url" in run_command(*arguments, expected_status=1).stderr


@pytest.mark.replicated
def test_keys_work_while_the_store_is_down_even_after_a_restart(
    start_shared_gateway, postgres_server, postgres_database_url
):
    with contextlib.ExitStack() as outage:
        with start_shared_gateway("a") as gateway:
            key, revoked_key = add_key(gateway, "--user=ann"), add_key(gateway, "--user=bo")
            limited_key = add_key(gateway, "--user=di", "--monthly-budget=100", "--requests-per-minute=2")
            run_key_command(gateway, "revoke", "--user=bo")
            wait_until(lambda: '"is_revoked":true' in (gateway.data_directory / "keys.json").read_text())
            outage.enter_context(stop_database(postgres_server, postgres_database_url))
            wait_until(lambda: "cannot read the keys" in gateway.log_path.read_text())
            assert [send_request(gateway, entry).status_code for entry in (key, revoked_key)] == [200, 401]
            # This key has made no request yet, but the worker holds a lease on its budget, which covers 100 tokens.
            assert [send_request(gateway, limited_key, max_tokens=100).status_code for _ in range(3)] == [200, 200, 429]
        with start_shared_gateway("a") as gateway:
            assert [send_request(gateway, entry).status_code for entry in (key, revoked_key)] == [200, 401]
            outage.close()
            assert send_request(gateway, add_key(gateway, "--user=cy")).is_success
