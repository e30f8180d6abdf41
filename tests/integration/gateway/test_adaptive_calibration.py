"""The default of `fedrouter client calibrate` on a running cluster: the planner chooses each batch's models."""

import json
import tomllib
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit, logit

import fedrouter
from fedrouter.policy.table.blend import load_blend
from tests.support.cluster import run_command
from tests.support.embedder import get_test_model_directory
from tests.support.gateway import format_toml, read_feedback_rows, run_federation
from tests.support.logs import create_text_frame
from tests.support.mock_upstream import reply_with_error, reply_with_json, run_mock_upstream

SHARED_QUALITY = {"tried": 0.7, "rival-1": 0.7, "rival-2": 0.7, "hopeless": 0.1}
FIRM_QUALITY = SHARED_QUALITY | {"rival-1": 0.5, "rival-2": 0.9, "new": 0.5}
FIRM_COUNT = 8


def write_log(path, quality, seed):
    rng, frame = np.random.default_rng(seed), create_text_frame(600)
    models = rng.choice(list(quality), len(frame))
    scores = (pd.Series(models).map(quality) + rng.normal(0, 0.1, len(frame))).clip(0, 1)
    frame.assign(model=models, quality=scores, cost=0.001).to_parquet(path)
    return path


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    """The other firms' preferences have a standard deviation of 0.4 in log-odds."""
    directory, rng = tmp_path_factory.mktemp("adaptive"), np.random.default_rng(0)
    with run_federation(directory, list(SHARED_QUALITY), str(get_test_model_directory()), FIRM_COUNT) as federation:
        scores = logit(list(SHARED_QUALITY.values())) + rng.normal(0, 0.4, (FIRM_COUNT, len(SHARED_QUALITY)))
        logs = [
            write_log(directory / f"{seed}.parquet", dict(zip(SHARED_QUALITY, expit(row), strict=True)), seed)
            for seed, row in enumerate(scores)
        ]
        for firm in federation.firms:
            federation.admin.set_firm_weight(firm.name, 600)
        version = federation.run_round(logs)
        federation.admin.add_firm("calibrating", 20).save(directory / "firm.json")
        yield SimpleNamespace(admin=federation.admin, version=version, credentials=directory / "firm.json")


@pytest.fixture
def upstream():
    """Each model answers with its name, from which the judge knows its quality for this firm."""

    def reply_with_text(text):
        usage = {"prompt_tokens": 100, "completion_tokens": 100}
        return reply_with_json({"choices": [{"message": {"content": text}}], "usage": usage})

    async def reply_with_grade(request, fields):
        score = next(value for name, value in FIRM_QUALITY.items() if f"<{name}>" in fields["messages"][-1]["content"])
        return await reply_with_text(json.dumps({"score": score + rng.uniform(-0.1, 0.1)}))(request, fields)

    rng = np.random.default_rng(1)
    with run_mock_upstream() as upstream:
        upstream.handlers = {name: reply_with_text(f"<{name}>") for name in FIRM_QUALITY} | {"judge": reply_with_grade}
        yield upstream


@pytest.fixture
def calibrate(servers, upstream, tmp_path):
    upstreams = {name: {"base_url": upstream.url, "input_price": 5, "output_price": 5} for name in upstream.handlers}
    config = {"upstreams": upstreams, "judge": {"model": "judge", "has_exclusions": False}}
    (tmp_path / "gateway.toml").write_text(format_toml(config | {"node": {"floor_directory": "floor"}}))
    write_log(tmp_path / "log.parquet", {"tried": FIRM_QUALITY["tried"]}, seed=99)

    def run(*options, log="log.parquet"):
        result = run_command(
            "client", "calibrate", tmp_path / log, "--config", tmp_path / "gateway.toml", "--credentials",
            servers.credentials, "--state-directory", tmp_path / "state", "--data-directory", tmp_path / "data",
            "--max-output-tokens=200", *options, "--json",
        )  # fmt: skip
        return json.loads(result.stdout)

    return run


def test_grades_go_to_the_contenders_within_the_limit_and_move_the_blend(calibrate, servers, upstream, tmp_path):
    assert (calibrate("--max-spend=9", "--dry-run")["remaining_count"], upstream.requests) == (200, [])
    first = calibrate("--max-spend=0.3")
    assert first["has_reached_limit"] and 0 < first["graded_count"] < 50 and first["spend"] <= 0.3
    second, third = calibrate("--max-spend=9"), calibrate("--max-spend=9")
    assert (first["graded_count"] + second["graded_count"], third["graded_count"]) == (200, 0)
    rows = read_feedback_rows(tmp_path / "data")
    assert len({(row["query_id"], row["model"]) for row in rows}) == len(rows) == 200
    counts = Counter(row["model"] for row in rows)
    assert counts == Counter(first["graded_counts"]) + Counter(second["graded_counts"])
    assert counts["hopeless"] == 0 and counts["rival-2"] >= counts["rival-1"] >= 5

    path = tmp_path / "shared.table"
    path.write_bytes(servers.admin.download_table(servers.version))
    table = fedrouter.load_table(path)
    (tmp_path / "log.toml").write_text('feedback_paths = ["data/feedback"]')
    run_command(
        "client", "blend", tmp_path / "log.parquet", "--log-config", tmp_path / "log.toml", "--table", path,
        "--output", tmp_path / "firm.blend", "--cost-weight=10",
    )  # fmt: skip
    blend = load_blend(tmp_path / "firm.blend")
    assert blend.header.cost_weight == 10
    assert set(table.apply_blend(blend).route_batch(blend.queries).models) == {"rival-2"}


def test_grades_of_a_failing_model_go_to_the_others_of_a_plain_list_of_queries(calibrate, upstream, tmp_path):
    queries = [*create_text_frame(100)["query"], "Zzxq Qqzv"]
    pd.DataFrame({"query": queries}).to_csv(tmp_path / "queries.csv", index=False)
    upstream.handlers["rival-1"] = reply_with_error(503)
    report = calibrate("--max-spend=9", "--grades=60", log="queries.csv")
    assert (report["graded_count"], list(report["failures"])) == (60, ["rival-1: status=503"])
    assert set(report["graded_counts"]) == {"tried", "rival-2"} and upstream.requested_models.count("rival-1") <= 20


def test_grades_follow_the_firms_own_prices_and_cost_weight(calibrate, tmp_path):
    """Below a weight of 200, the limit for long prompts lets a better model win at any input price."""
    config = tomllib.loads((tmp_path / "gateway.toml").read_text())
    config["upstreams"]["rival-1"]["input_price"] = 9.75
    (tmp_path / "gateway.toml").write_text(format_toml(config))
    assert "rival-1" not in calibrate("--max-spend=99", "--grades=40", "--cost-weight=200")["graded_counts"]
    assert "rival-1" in calibrate("--max-spend=99", "--grades=80", "--cost-weight=0")["graded_counts"]


def test_model_without_evidence_gets_every_query(calibrate, servers):
    servers.admin.add_model("new")
    try:
        report = calibrate("--max-spend=9", "--grades=20", "--queries=30")
    finally:
        servers.admin.retire_model("new")
    assert (report["graded_counts"]["new"], report["graded_count"]) == (30, 50)
