import json

import pandas as pd
import pytest

from fedrouter.client.logs import open_log
from fedrouter.errors import InvalidLogError
from tests.support.logs import read_log, serve_embeddings, write_config, write_json_lines


@pytest.fixture
def read_export():
    with serve_embeddings() as server:

        def read_with_embedder(path, config):
            config += f'\n[embedder]\nmodel = "mock"\ndimension = 8\nbase_url = "{server.url}"'
            space = open_log(path, write_config(path.parent, config)).detect_embedding_space()
            return *read_log(path, config, space=space), server.inputs

        yield read_with_embedder


def create_spend_row(text="draft a lease", **changes):
    return {
        "request_id": "chatcmpl-1",
        "call_type": "acompletion",
        "model": "a",
        "model_group": "auto",
        "spend": 0.002,
        "startTime": "2026-03-01T09:30:00.000000Z",
        "status": "success",
        "cache_hit": "None",
        "messages": "{}",
        "proxy_server_request": json.dumps({"model": "auto", "messages": [{"role": "user", "content": text}]}),
        "metadata": json.dumps({"spend_logs_metadata": {"quality": 0.75}}),
    } | changes


def test_litellm_spend_logs(tmp_path, read_export):
    rows = [
        create_spend_row(),
        create_spend_row("second", cache_hit="False"),
        create_spend_row(cache_hit="True"),
        create_spend_row(request_id="chatcmpl-1_cache_hit1772357400.1", cache_hit=""),
        create_spend_row(status="failure"),
        create_spend_row(call_type="aembedding"),
        create_spend_row(spend=0.0),
        create_spend_row(model="auto"),
        create_spend_row(metadata="{}"),
        create_spend_row(proxy_server_request="{}"),
        create_spend_row("redacted-by-litellm"),
        create_spend_row("start... (litellm_truncated skipped 9000 chars) ...end"),
    ]
    pd.DataFrame(rows).to_csv(tmp_path / "spend.csv", index=False)
    batch, problems, inputs = read_export(tmp_path / "spend.csv", 'preset = "litellm"')
    assert (batch.quality.tolist(), batch.timestamps_ms[0]) == ([0.75, 0.75], 1772357400000)
    assert inputs == ["draft a lease", "second"]
    assert problems == {"cache_hit": 2} | dict.fromkeys(
        ["failed_call", "not_a_completion", "unknown_cost", "router_alias", "missing_quality"]
        + [f"{cause}_text" for cause in ("missing", "redacted", "truncated")],
        1,
    )
    assert len(read_export(tmp_path / "spend.csv", 'preset = "litellm"')[2]) == 2  # The second pass uses the cache.


def test_litellm_logging_payload_with_a_score_file(tmp_path, read_export):
    row = {"id": "1", "model": "b", "response_cost": 0.1, "startTime": 1772357400.5, "cache_hit": None}
    row["messages"] = [{"role": "user", "content": [{"type": "text", "text": "hello"}]}]
    path = write_json_lines(tmp_path / "calls.jsonl", [row, row | {"id": "2", "cache_hit": True}])
    (tmp_path / "scores.csv").write_text("id,score\n1,4\n2,4\n")
    batch, problems, inputs = read_export(path, 'preset = "litellm"\nscore_range = [1, 5]\nscores.path = "scores.csv"')
    assert (batch.quality.tolist(), batch.timestamps_ms.tolist()) == ([0.75], [1772357400500])
    assert (problems, inputs) == ({"cache_hit": 1}, ["hello"])


def test_langfuse_export(tmp_path, read_export):
    observations = pd.DataFrame(
        [
            ("o1", "t1", "GENERATION", "DEFAULT", "plain text"),
            ("o2", "t2", "GENERATION", "DEFAULT", '[{"role": "user", "content": "as JSON"}]'),
            ("o3", "t2", "SPAN", "DEFAULT", "x"),
            ("o4", "t3", "GENERATION", "DEFAULT", "x"),
            ("o5", "t3", "GENERATION", "DEFAULT", "x"),
            ("o6", "t4", "GENERATION", "ERROR", "x"),
            ("o7", "t5", "GENERATION", "DEFAULT", "x"),
            ("o8", "t6", "GENERATION", "DEFAULT", "boolean"),
        ],
        columns=["id", "trace_id", "type", "level", "input"],
    ).assign(provided_model_name="a", model_id="price-1", total_cost=0.01, start_time="2026-03-01 09:30:00.000000")
    scores = pd.DataFrame(
        [
            ("s1", "t1", "o1", "accuracy", 8, "NUMERIC", "2026-03-02 10:00:00.000000"),
            ("s1", "t1", "o1", "accuracy", 2, "NUMERIC", "2026-03-01 10:00:00.000000"),
            ("s2", "t1", "o1", "tone", 1, "NUMERIC", None),
            ("s3", "t2", None, "accuracy", 5, "NUMERIC", None),
            ("s4", "t3", None, "accuracy", 5, "NUMERIC", None),
            ("s5", "t5", "o7", "accuracy", 0, "TEXT", None),
            ("s6", "t5", "o7", "accuracy", 3, "CATEGORICAL", None),
            ("s7", "t6", "o8", "accuracy", 1, "BOOLEAN", None),
        ],
        columns=["id", "traceId", "observationId", "name", "value", "dataType", "updatedAt"],
    )
    export = tmp_path / "export"
    for name in ("observations_v2", "scores"):
        (export / name).mkdir(parents=True)
    write_json_lines(export / "manifests/0.json", [{"files": []}])
    observations.to_parquet(export / "observations_v2/0.parquet")
    scores.to_csv(export / "scores/0.csv.gz", index=False)
    config = 'preset = "langfuse"\nscore_range = [0, 10]'
    with pytest.raises(InvalidLogError, match="scores of 2 names"):
        read_export(export, config)
    batch, problems, inputs = read_export(export, config + '\nscores.name = "accuracy"')
    assert (batch.quality.tolist(), inputs) == ([0.8, 0.5, 1.0], ["plain text", "as JSON", "boolean"])
    assert problems == {"not_a_completion": 1, "failed_call": 1, "ambiguous_score": 2, "missing_quality": 1}
