"""`client check` says ready only if an upload works and means what the log says."""

import numpy as np
import pytest

from fedrouter.client.logs import check, open_log
from fedrouter.client.logs.check import check_log
from fedrouter.client.logs.model_names import ModelResolver
from fedrouter.client.logs.report import Problem
from fedrouter.client.settings import ReleaseSettings
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec
from tests.support.logs import MODELS, create_frame, serve_embeddings, write_config, write_json_lines

AZURE_NAMES = ("azure/gpt-4o-2024-08-06", "azure/gpt-4o-mini-2024-07-18")
BROAD_ALIAS, NARROW_ALIAS = '"azure/gpt-4o*" = "gpt-4o"', '"azure/gpt-4o-mini*" = "gpt-4o-mini"'


def open_frame(frame, directory, config_text=None):
    frame.to_parquet(directory / "log.parquet")
    return open_log(directory / "log.parquet", config_text and write_config(directory, config_text))


@pytest.mark.parametrize("aliases", [(BROAD_ALIAS, NARROW_ALIAS), (NARROW_ALIAS, BROAD_ALIAS)])
def test_overlapping_aliases_credit_each_model_in_any_order(tmp_path, aliases):
    log = open_frame(create_frame(200, 64, models=AZURE_NAMES), tmp_path, "\n".join(["[aliases]", *aliases]))
    result = check_log(log, ["gpt-4o", "gpt-4o-mini"])
    assert (result.is_ready, result.models) == (True, {"gpt-4o": 100, "gpt-4o-mini": 100})
    assert result.aliased_models == {"gpt-4o": {AZURE_NAMES[0]: 100}, "gpt-4o-mini": {AZURE_NAMES[1]: 100}}


@pytest.mark.parametrize("pool", [None, ["gpt-4o"], ["gpt-4o", "gpt-4o-mini"]])
def test_alias_that_also_matches_another_model_is_refused(tmp_path, pool):
    config_text = f"max_invalid_rows = 1000\n[aliases]\n{BROAD_ALIAS}"
    log = open_frame(create_frame(200, 64, models=AZURE_NAMES), tmp_path, config_text)
    result = check_log(log, pool)
    assert (result.is_ready, result.models["gpt-4o"]) == (False, 100)
    assert AZURE_NAMES[1] in result.errors[0]
    with pytest.raises(InvalidLogError, match=rf"log\.parquet:2: the model is ambiguous.*{AZURE_NAMES[1]}"):
        list(log.read_batches(pool or ["gpt-4o"], EmbeddingSpace(dimension=64)))


@pytest.mark.parametrize(
    ("pattern", "name", "expected"),
    [
        ("azure/gpt-4*", "Azure/GPT-4-0613", 0),
        ("*/gpt-4*", "openrouter/openai/gpt-4", 0),
        ("*claude-3-5-sonnet*", "bedrock/us.anthropic.claude-3-5-sonnet-20240620-v1:0", 0),
        ("claude-sonnet-4*", "claude-sonnet-4@20250514", 0),
        ("other", "\uff47pt\u20114.", 0),
        ("gpt-4-*", "gpt-4-latest", 0),
        ("claude-sonnet-4*", "claude-sonnet-4-5-20250929", -Problem.AMBIGUOUS_MODEL),
        ("gpt-4*", "gpt-4.1", -Problem.AMBIGUOUS_MODEL),
        ("gpt-4*", "gpt-4o", -Problem.AMBIGUOUS_MODEL),
        ("gpt-4*", "gpt-4-32k", -Problem.AMBIGUOUS_MODEL),
        ("*-mini", "o3-mini", -Problem.AMBIGUOUS_MODEL),
        ("azure/gpt-4*", "azure/gpt-4-1106", -Problem.AMBIGUOUS_MODEL),
        ("azure/*", "azure/gpt-4-0613", 0),
        ("azure/gpt-4*", "openai/gpt-4", -Problem.MODEL_NOT_IN_POOL),
    ],
)
def test_wildcard_stands_only_for_a_provider_or_a_revision(pattern, name, expected):
    assert ModelResolver(["gpt-4", "gpt-4-1106"], {pattern: "gpt-4"}).resolve_name(name) == expected


def test_rows_with_one_embedding_are_not_ready(tmp_path):
    result = check_log(open_frame(create_frame(300).assign(embedding=[np.ones(8, "f4")] * 300), tmp_path))
    assert (result.is_ready, result.distinct_query_count, result.evaluation_count) == (False, 1, 3)
    assert "same embedding" in result.errors[0]


def test_floors_of_the_federation_and_of_cells_apply(tmp_path):
    log = open_frame(create_frame(30, 64), tmp_path)
    assert check_log(log).is_ready
    assert check_log(log, settings=ReleaseSettings(min_centroid_size=40)).errors == [
        "usable_row_count=30, expected >= 40"
    ]
    assert not check_log(open_frame(create_frame(30, 64, models="abcdefghij"), tmp_path)).is_ready


@pytest.mark.parametrize(("preamble", "expected_vector_count"), [("", 100), ("House style applies. " * 400, 1)])
def test_merged_texts_are_found_without_sending_any(tmp_path, monkeypatch, preamble, expected_vector_count):
    monkeypatch.setattr(check, "MAX_SAMPLE_TEXT_COUNT", 100)
    rows = [{"query": f"{preamble}question {index}", "model": "a", "quality": 1, "cost": 0.01} for index in range(300)]
    with serve_embeddings() as server:
        config = write_config(tmp_path, server.config)
        result = check_log(open_log(write_json_lines(tmp_path / "log.jsonl", rows), config, cache_directory=tmp_path))
    assert (result.usable_row_count, result.distinct_query_count) == (300, 100)
    assert result.distinct_vector_count == expected_vector_count
    assert result.is_sampled and "question" not in str(server.inputs) and "House" not in str(server.inputs)
    assert not list(tmp_path.glob("*.sqlite3"))
    assert ["100 different texts embed to" in error for error in result.errors] == [True] * bool(preamble)


def test_warnings_name_what_is_probably_not_meant(tmp_path):
    frame = create_frame(60, 64).assign(input_tokens=1000, output_tokens=100, client="Acme Corp")
    frame = frame.assign(cost=[0.2, 0.002, 0.002] * 20, reasoning_tokens=[0, 0, 5000] * 20)
    frame.to_parquet(tmp_path / "log.parquet")
    (tmp_path / "log.jsonl.1").touch()
    (tmp_path / "_SUCCESS").touch()
    log = open_log(tmp_path, write_config(tmp_path, 'exclude.clients = ["Acme"]'))
    warnings = check_log(log, [ModelSpec(name, input_price=1, output_price=10) for name in MODELS]).warnings
    expected_parts = ["in 20 rows", "1 files are not read", "no row has the client 'Acme'", "most costs of model='a'"]
    assert all(part in warning for part, warning in zip(expected_parts, warnings, strict=True))
    assert "omit reasoning tokens" in warnings[0] and "log.jsonl.1" in warnings[1]
