"""The report and the budget of a running gateway."""

import json
import re

import openai
import psutil
import pytest

from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion


def test_report_and_budget_span_workers_and_restarts(start_gateway, upstream, services, tmp_path):
    # Each answer has 2 output tokens, so it costs 1, 2, 3 or 4 cents.
    upstreams = {
        model: {"base_url": upstream.url, "input_price": 0, "output_price": 5000 * (index + 1)}
        for index, model in enumerate(services.models)
    }
    settings = {"cost_weight": 0, "monthly_budget": 0.1}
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
    assert "3 requests cost $0.0900" in text and "saving of $0.0300" in (tmp_path / "spend.html").read_text()
    assert len((tmp_path / "spend.csv").read_text().splitlines()) == 4

    with start_gateway(upstreams, **settings) as gateway:
        create_completion(gateway, model=services.models[3])
        wait_until(lambda: re.search(r"budget_cost_weight 1e\+0?12", gateway.http.get("/metrics").text))
        decision = create_completion(gateway, routing={"cost_weight": 0}).fedrouter
        assert (decision["model"], decision["reasons"]) == (services.models[0], ["budget"])
    upstream.reset()
    with (
        start_gateway(upstreams, when_budget_spent="refuse", **settings) as gateway,
        pytest.raises(openai.APIStatusError, match="is spent") as caught,
    ):
        create_completion(gateway)
    assert caught.value.status_code == 402 and upstream.requests == []
