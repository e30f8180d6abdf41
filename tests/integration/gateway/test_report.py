"""The page that a gateway serves, counsel's list of providers, and the alerts on falling grades."""

import json
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import anthropic
import httpx
import pytest
import yaml

from fedrouter.embedders import EmbedderSettings, create_embedder
from tests.support.browser import open_browser_page
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion, format_toml, read_feedback_rows, run_federation, run_gateway
from tests.support.logs import create_question, write_config, write_json_lines
from tests.support.mock_upstream import create_chat_answer, reply_with_error, reply_with_events, reply_with_json
from tests.support.usage_history import MARKUP_CLIENT

RULES_PATH = Path(__file__).parents[3] / "deploy" / "prometheus" / "gateway-alerts.yml"


def test_counsel_sees_every_provider_that_received_a_clients_text(services, start_gateway, upstream):
    def read_recipients():
        output = run_command(
            "gateway", "report", f"--data-directory={gateway.data_directory}", "--client=ACME", "--json"
        )
        return {
            (entry["client"], entry["provider"]): entry["call_counts"]
            for entry in json.loads(output.stdout)["recipients"]
        }

    names = ("refusing", "hanging", "answering", "counting", "judging")
    upstreams = {
        model: {"base_url": upstream.url, "provider": name, "model": name}
        for model, name in zip((*services.models, "judge"), names, strict=True)
    }
    unreachable = {"base_url": "http://127.0.0.1:9/v1", "provider": "unreachable"}
    upstreams[services.models[0]] = {"endpoints": [unreachable, upstreams[services.models[0]]]}
    (grade := create_chat_answer("judge")[0])["choices"][0]["message"]["content"] = '{"score": 1}'
    upstream.handlers = {"refusing": reply_with_error(403), "judging": reply_with_json(grade)}
    routing = {"client": "Acme", "allowed_models": [*services.models[:3], "judge"]}
    with start_gateway(upstreams, judge={"model": "judge", "sample_rate": 1, "has_exclusions": False}) as gateway:
        list(create_completion(gateway, model="hanging", stream=True))  # The gateway learns this provider's latency.
        upstream.handlers["hanging"] = reply_with_events(threading.Event())
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda _: list(create_completion(gateway, routing=routing, stream=True)), range(3)))
        wait_until(lambda: len(read_feedback_rows(gateway.data_directory)) == 3)
        with anthropic.Anthropic(base_url=gateway.url, api_key=gateway.token) as client:
            messages, headers = [{"role": "user", "content": "Draft"}], {"x-fedrouter-client": "Acme; Beta"}
            client.messages.count_tokens(model="counting", messages=messages, extra_headers=headers)
    assert read_recipients() == {
        ("Acme", "127.0.0.1"): {"embedding": 3},
        ("Acme; Beta", "127.0.0.1"): {"embedding": 1},
        ("Acme", "refusing"): {"refused": 3},
        ("Acme", "hanging"): {"unanswered": 3},
        ("Acme", "answering"): {"answer": 3},
        ("Acme", "judging"): {"judge": 3},
        ("Acme; Beta", "counting"): {"token_count": 1},
    }


def test_counsel_sees_the_hosted_embedder_that_received_log_texts(services, upstream, store_url, tmp_path):
    def list_counts(client):
        output = run_command("gateway", "report", store_option, f"--client={client}", "--json")
        return [(entry["provider"], entry["call_counts"]) for entry in json.loads(output.stdout)["recipients"]]

    rows = [
        {"query": create_question(index), "client": client, "model": "a", "quality": 0.5, "cost": 0.01}
        for index, client in enumerate(("Acme", "Beta", "Walled Off") * 40)
    ]
    log_path, space = (
        write_json_lines(tmp_path / "log.jsonl", rows),
        create_embedder(EmbedderSettings(**services.embedder)).embedding_space,
    )
    config_path = write_config(tmp_path, f'exclude.clients = ["Walled Off"]\n{services.embeddings.config}')
    (tmp_path / "data").mkdir()
    store_option = f"--store-url={store_url}" if store_url else f"--data-directory={tmp_path / 'data'}"
    with run_federation(tmp_path, ["a", "b"], space, 1) as federation:
        federation.admin.set_firm_weight("firm-000", 80)
        federation.firms[0].save(tmp_path / "firm.json")
        state_options = f"--state-directory={tmp_path / 'state'}", f"--credentials={tmp_path / 'firm.json'}"
        # The preview sends the texts, and the uploads find their vectors in the cache.
        run_command("client", "preview", log_path, f"--log-config={config_path}", *state_options)
        for _ in range(2):
            federation.admin.open_round(600)
            run_command("client", "upload", log_path, f"--log-config={config_path}", *state_options, store_option)
            federation.admin.close_round()
        config = {"embedder": services.embedder, "upstreams": {"a": {"base_url": upstream.url}}}
        with run_gateway(tmp_path, federation, format_toml(config | ({"store_url": store_url} if store_url else {}))):
            pass
        assert list_counts("ACME") == list_counts("Beta") == [("127.0.0.1", {"embedding": 1})]
        assert list_counts("Walled Off") == []
        options = "--client=Beta", "--unattributed=keep", *state_options, store_option
        run_command("client", "erase", *options, expected_status=75 if store_url else 0)  # The gateway has stopped.
    assert list_counts("Beta") == [] and list_counts("Acme")


def test_partner_opens_the_page_with_a_key(services, start_gateway, upstream):
    def add_key(*options):
        output = run_command("gateway", "key", "add", *options, f"--data-directory={gateway.data_directory}", "--json")
        return json.loads(output.stdout)["key"]

    def get_status(key, **parameters):
        # Each page starts a process, whose imports can outlast the default timeout on a busy machine.
        options = {"auth": ("anyone", key), "params": parameters, "trust_env": False, "timeout": 60}
        return httpx.get(f"{gateway.url}/report", **options).status_code

    prices = [{"input_price": price, "cached_input_price": price, "output_price": price} for price in (1000, 4000)]
    upstreams = {
        model: {"base_url": upstream.url, **entry} for model, entry in zip(services.models, prices, strict=False)
    }
    with start_gateway(upstreams, baseline_model=services.models[1]) as gateway:
        lawyer_key, partner_key = add_key("--user=ann", "--team=<tax>"), add_key("--user=partner", "--role=reporter")
        wait_until(lambda: get_status(partner_key) == 200)
        assert get_status(lawyer_key) == get_status("wrong") == 401 and get_status(partner_key, month="<b>") == 400
        assert get_status(partner_key, month="0001-01") == 400
        assert gateway.http.get("/report?month=May").text.startswith("The report is not available: month='May'")
        assert httpx.get(f"{gateway.url}/report", trust_env=False).text.startswith("The report is not available: the")
        gateway.client.api_key = lawyer_key
        for client, quality in ((MARKUP_CLIENT, 0.1), ("Beta", 0.4)):
            decision_id = create_completion(gateway, routing={"client": client}).fedrouter["decision_id"]
            gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": quality}).raise_for_status()
        metrics = gateway.http.get("/metrics").text
        assert f'graded_quality_sum{{model="{services.models[0]}"}} 0.5' in metrics
        assert f'graded_quality_count{{model="{services.models[0]}"}} 2.0' in metrics
        wait_until(lambda: "from 2 grades" in gateway.http.get("/report").text)
        credentials = {"username": "partner", "password": partner_key}
        with open_browser_page(f"{gateway.url}/report", http_credentials=credentials) as page:
            cells = page.locator("#by-team td").all_inner_texts()
            assert cells == ["<tax>", "2", "$0.0100", "$0.0300", "0.25", "2"]
            page.get_by_label("Client").fill(MARKUP_CLIENT)
            page.get_by_role("button", name="Find").click()
            page.locator("summary", has_text=MARKUP_CLIENT).wait_for()
            assert "Beta" not in page.locator("#recipients").inner_text()
            create_completion(gateway, routing={"client": MARKUP_CLIENT})
            wait_until(lambda: "on 3 requests" in gateway.http.get("/report").text)
            page.get_by_role("button", name="Find").click()
            page.locator("#recipients td", has_text="2 answered").wait_for()
            assert page.get_by_label("Client").input_value() == MARKUP_CLIENT
            page.get_by_label("Month").fill("2020-02")
            page.get_by_role("button", name="Show").click()
            page.get_by_role("heading", name="February 2020").wait_for()


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs promtool on PATH")
@pytest.mark.parametrize(
    ("grades_per_hour", "late_quality", "late_hours", "expected_alerts"),
    [
        (600, 0.8, 2, []),
        (600, 0.1, 2, ["GatewayGradesFalling"]),
        (600, 0.7, 26, ["GatewayGradesFallingSlowly", "GatewayModelGradesFalling"]),
        (1, 0.1, 26, ["GatewayGradesFallingSlowly", "GatewayModelGradesFalling"]),
        (1, 0.6, 26, []),
    ],
)
def test_prometheus_alerts_on_falling_grades(tmp_path, grades_per_hour, late_quality, late_hours, expected_alerts):
    """The grades average 0.8 for three days. There are six samples an hour."""
    step, early_count, late_count = grades_per_hour / 6, 6 * 72, 6 * late_hours
    late_start = 0.8 * step * early_count + late_quality * step
    values = {
        "count": f"0+{step}x{early_count + late_count}",
        "sum": f"0+{0.8 * step}x{early_count} {late_start}+{late_quality * step}x{late_count - 1}",
    }
    series = [
        {"series": f'fedrouter_gateway_graded_quality_{name}{{model="a"}}', "values": values[name]} for name in values
    ]
    samples = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts]
    check = {"expr": "count by (alertname) (ALERTS)", "eval_time": f"{72 + late_hours}h", "exp_samples": samples}
    tests = [{"interval": "10m", "input_series": series, "promql_expr_test": [check]}]
    (tmp_path / "test.yml").write_text(
        yaml.dump({"rule_files": [str(RULES_PATH)], "evaluation_interval": "1h", "tests": tests})
    )
    result = subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
