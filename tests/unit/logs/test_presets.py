import json

import pandas as pd
import pytest

import fedrouter
from fedrouter.client.logs import open_log
from fedrouter.client.logs.check import check_log
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace
from tests.support.logs import create_frame, read_log, serve_embeddings, write_config, write_json_lines


@pytest.fixture
def read_export():
    with serve_embeddings() as server:

        def read_with_embedder(path, config):
            config += f'\n[embedder]\nmodel = "mock"\ndimension = 8\nbase_url = "{server.url}"\nfilter_words = false'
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


def create_observation(index, **changes):
    fields = {"id": f"o{index}", "trace_id": f"t{index}", "type": "GENERATION", "input": f"question {index}"}
    return fields | {"provided_model_name": "a", "total_cost": 0.01} | changes


def write_export(directory, **tables):
    scores = [{"id": f"s{index}", "trace_id": f"t{index}", "name": "accuracy", "value": 1} for index in range(1030)]
    for name, rows in (tables | {"scores": scores}).items():
        write_json_lines(directory / "export" / name / "0.jsonl", rows)
    return directory / "export"


@pytest.mark.parametrize("overlap_count", [0, 10])
def test_langfuse_export_with_both_kinds_of_observations(tmp_path, read_export, overlap_count):
    current_rows = [create_observation(index, total_cost=0.02) for index in range(1000 - overlap_count, 1030)]
    export = write_export(tmp_path, observations=map(create_observation, range(1000)), observations_v2=current_rows)
    batch, problems, _ = read_export(export, 'preset = "langfuse"')
    assert batch.cost.tolist() == [0.01] * (1000 - overlap_count) + [0.02] * (30 + overlap_count)
    assert problems == ({"superseded": overlap_count} if overlap_count else {})


def test_langfuse_export_with_two_equal_files_is_summarized_once(tmp_path):
    rows = [
        create_observation(index, embedding=row.tolist()) for index, row in enumerate(create_frame(50, 64).embedding)
    ]
    export = write_export(tmp_path, observations=rows, observations_v2=rows)
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, 'preset = "langfuse"')}
    assert fedrouter.summarize_log(export, firm_id="f", models=["a"], **options).counts.sum() == 50


def test_text_of_an_excluded_trace_never_reaches_the_embedder(tmp_path, read_export):
    traces = [{"id": f"t{index}", "metadata": {"client": "Acme" if index else "Beta"}} for index in range(50)]
    export = write_export(tmp_path, observations=map(create_observation, range(50)), traces=traces)
    _, problems, inputs = read_export(export, 'preset = "langfuse"\nexclude.clients = ["Acme"]')
    assert (problems, inputs) == ({"excluded": 49}, ["question 0"])


@pytest.mark.parametrize(
    "request_body",
    [
        {"contents": [{"role": "user", "parts": [{"text": "the question"}]}]},
        {"args": [], "kwargs": {"messages": [{"role": "user", "content": "the question"}]}},
        {"args": ["the question"], "kwargs": {}},
        [{"role": "user", "parts": [{"type": "text", "content": "the question"}]}],
    ],
)
def test_question_is_embedded_and_never_raw_json(tmp_path, read_export, request_body):
    rows = [create_observation(0, input=json.dumps(request_body)), create_observation(1, input='{"temperature": 1}')]
    _, problems, inputs = read_export(write_export(tmp_path, observations=rows), 'preset = "langfuse"')
    assert (problems, inputs) == ({"missing_text": 1}, ["the question"])


def test_langfuse_token_counts_and_unpriced_reasoning(tmp_path, read_export):
    usage = {"input": 100, "input_cached_tokens": "900", "output": 50, "output_reasoning_tokens": 5000, "total": 6050}
    costs = {"input": 1e-05, "output": 0.001}
    rows = [
        create_observation(0, usage_details=usage, cost_details=costs | {"output_reasoning_tokens": 0.1}),
        create_observation(1, usage_details=usage, cost_details=costs),
        create_observation(2, metadata={"fedrouter": {"table_version": 1799380800123}}),
    ]
    batch, _, _ = read_export(export := write_export(tmp_path, observations_v2=rows), 'preset = "langfuse"')
    assert (batch.input_tokens.tolist(), batch.output_tokens.tolist()) == ([1000, 1000, -1], [5050, 5050, -1])
    assert batch.table_versions.tolist() == [-1, -1, 1799380800123]
    (warning,) = check_log(open_log(export, tmp_path / "log.toml")).warnings
    assert "in 1 rows" in warning and "0.jsonl:2, the cost seems to omit reasoning tokens" in warning


def test_litellm_token_counts_and_decision(tmp_path, read_export):
    decision = {"table_version": 1799380800123, "is_exploration": True, "expected_quality": 0.5, "expected_cost": 0.25}
    metadata = {"spend_logs_metadata": {"quality": 1, "fedrouter": decision}}
    rows = [create_spend_row(metadata=metadata, prompt_tokens=12, completion_tokens=3), create_spend_row()]
    batch, _, _ = read_export(write_json_lines(tmp_path / "spend.jsonl", rows), 'preset = "litellm"')
    assert (batch.input_tokens.tolist(), batch.output_tokens.tolist()) == ([12, -1], [3, -1])
    assert (batch.table_versions.tolist(), batch.is_exploration.tolist()) == ([1799380800123, -1], [True, False])
    assert (batch.expected_quality[0], batch.expected_cost[0]) == (0.5, 0.25)


def test_json_lines_with_a_byte_order_mark_and_metadata_that_is_encoded_twice(tmp_path, read_export):
    metadata = [json.dumps({"spend_logs_metadata": {"quality": 1, "client": client}}) for client in ("Acme", "Beta")]
    lines = [
        json.dumps(create_spend_row(text, metadata=json.dumps(value)))
        for text, value in zip("ab", metadata, strict=True)
    ]
    (path := tmp_path / "log.jsonl").write_text("\n".join(lines), "utf-8-sig")
    config = 'preset = "litellm"\nencoding = "UTF-8"\nexclude = {clients = ["Acme"], unlabeled_rows = "keep"}'
    assert read_export(path, config)[1:] == ({"excluded": 1}, ["b"])


@pytest.mark.parametrize(("score_range", "expected_quality"), [([1, 0], [1, 0]), ([5, 1], [1, 0]), ([1, 5], [0, 1])])
def test_boolean_langfuse_score_has_the_direction_of_the_range(tmp_path, read_export, score_range, expected_quality):
    export = write_export(tmp_path, observations=map(create_observation, range(2)))
    scores = [{"trace_id": f"t{value}", "value": value, "data_type": "BOOLEAN"} for value in (0, 1)]
    write_json_lines(export / "scores/0.jsonl", scores)
    batch, _, _ = read_export(export, f'preset = "langfuse"\nscore_range = {score_range}')
    assert batch.quality.tolist() == expected_quality


def test_langfuse_score_with_a_custom_key_is_not_credited_to_several_models(tmp_path, read_export):
    rows = [
        *map(create_observation, range(2)),
        create_observation(2, trace_id="t0", provided_model_name="b"),
        create_observation(3, trace_id="t1", provided_model_name="b", type="SPAN"),
    ]
    config = 'preset = "langfuse"\nscores.key = "trace_id"'
    _, problems, inputs = read_export(write_export(tmp_path, observations=rows), config)
    assert (problems, inputs) == ({"ambiguous_score": 2, "not_a_completion": 1}, ["question 1"])


@pytest.mark.parametrize("setting", ["", 'columns.client = "metadata.client.name"'])
@pytest.mark.parametrize("key", ["client.name", "Client.Name"])
def test_flattened_metadata_is_excluded(tmp_path, read_export, setting, key):
    rows = [create_observation(index, metadata={key: name}) for index, name in enumerate(["Beta", "Acme"])]
    config = f'preset = "langfuse"\nexclude.clients = ["Acme"]\n{setting}'
    _, problems, inputs = read_export(write_export(tmp_path, observations_v2=rows), config)
    assert (problems, inputs) == ({"excluded": 1}, ["question 0"])


def test_feedback_that_is_linked_into_a_langfuse_export_is_read(tmp_path):
    export = write_export(tmp_path, observations=[create_observation(0, embedding=[1, 2])])
    row = {"query_id": "d", "model": "a", "quality": 0.25, "cost": 0.01, "timestamp": "2026-03-01T09:30:00Z"}
    write_json_lines(
        tmp_path / "feedback/2026-03-01.jsonl", [row | {"embedding_space": "default", "embedding": [2, 1]}]
    )
    (export / "feedback").symlink_to(tmp_path / "feedback")
    batch, problems = read_log(export, 'preset = "langfuse"', space=EmbeddingSpace(dimension=2))
    assert (batch.quality.tolist(), problems) == ([1.0, 0.25], {})


def test_flattened_key_below_another_prefix_is_only_a_possible_label(tmp_path, read_export):
    entries = {"mcp.client.name": "add-in"}, {"client": "Beta", "billing.client.name": "Acme"}, {"client": "Beta"}
    rows = [create_observation(index, metadata=metadata) for index, metadata in enumerate(entries)]
    config = 'preset = "langfuse"\nexclude.clients = ["Acme"]\nexclude.unlabeled_rows = "exclude"'
    assert read_export(write_export(tmp_path, observations_v2=rows), config)[2] == ["question 2"]
