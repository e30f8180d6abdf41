"""Erasure and exclusion reach list-valued labels, feedback rows, the embedding cache and new blends."""

import json

import numpy as np
import pandas as pd
import pytest

import fedrouter
from fedrouter.cli.client_logs import open_firm_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.logs.check import check_log
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.client.upload.preview import preview_offline
from fedrouter.embedders.cache import FILE_NAME
from fedrouter.errors import InvalidLogError
from tests.support.cluster import run_command
from tests.support.logs import (
    MODELS,
    create_frame,
    create_question,
    read_log,
    serve_embeddings,
    write_config,
    write_json_lines,
)

ROW_COUNT = 600


def summarize_log(path, config_text=None):
    config = config_text and write_config(path.parent, config_text)
    state_directory = path.parent / "state"
    return fedrouter.summarize_log(path, firm_id="f", models=MODELS, state_directory=state_directory, log_config=config)


@pytest.mark.parametrize(
    "cell", [["Beta", "Acme Ltd"], '["Beta", "Acme Ltd"]', '{Beta,"Acme Ltd"}', "[Beta, Acme Ltd]"]
)
@pytest.mark.parametrize("operation", ["exclude", "erase"])
def test_any_label_of_a_list_retires_released_sums(tmp_path, cell, operation):
    frame, path = create_frame(ROW_COUNT, 64), tmp_path / "log.parquet"
    frame.to_parquet(tmp_path / "unlabeled.parquet")
    frame["client"] = [cell, *[None] * (ROW_COUNT - 1)]
    frame.to_parquet(path)
    first_summary = summarize_log(path)
    expected_summary = fedrouter.summarize_log(
        tmp_path / "unlabeled.parquet", firm_id="f", models=MODELS, state_directory=tmp_path / "unlabeled"
    )
    assert first_summary.sizes.sum() == expected_summary.sizes.sum() == ROW_COUNT
    assert first_summary.counts.sum() <= ROW_COUNT
    if operation == "erase":
        assert erase_rows(tmp_path / "state", {"client": ["acme ltd"]}).query_count == 1
    summary = summarize_log(
        path, 'exclude = {clients = ["acme ltd"], unlabeled_rows = "keep"}' if operation == "exclude" else None
    )
    assert summary.sizes.sum() <= ROW_COUNT - 20


def test_erasure_finds_a_row_without_id_that_was_labeled_after_its_release(tmp_path):
    frame, path = create_frame(ROW_COUNT, 64), tmp_path / "log.parquet"
    frame.to_parquet(path)
    summarize_log(path)
    erase_rows(tmp_path / "state", {"client": ["Acme"]})
    frame.assign(client=["Acme", *[None] * (ROW_COUNT - 1)]).to_parquet(path)
    assert summarize_log(path).sizes.sum() <= ROW_COUNT - 20


@pytest.mark.parametrize("is_excluded_first", [False, True])
def test_exclusion_does_not_hide_a_row_from_an_erasure(tmp_path, is_excluded_first):
    frame, path = create_frame(ROW_COUNT, 64), tmp_path / "log.parquet"
    config_text = 'exclude = {clients = ["Acme"], unlabeled_rows = "keep"}'
    frame.to_parquet(path)
    first_summary = summarize_log(path)
    frame.assign(client=["Acme", *[None] * (ROW_COUNT - 1)]).to_parquet(path)
    if is_excluded_first:
        summarize_log(path, config_text)
    erase_rows(tmp_path / "state", {"client": ["acme"]})
    summary = summarize_log(path, config_text)
    assert summary.sizes.sum() <= ROW_COUNT - 20 and summary.counts.sum() <= first_summary.counts.sum() - 5
    frame.to_parquet(path)
    with pytest.raises(InvalidLogError, match="client"):
        summarize_log(path, config_text)


EXCLUSION = 'exclude = {clients = ["Acme"], unlabeled_rows = "keep"}'


def write_frame(frame, path):
    if path.suffix == ".parquet":
        frame.to_parquet(path)
    else:
        write_json_lines(path, frame.assign(embedding=[row.tolist() for row in frame.embedding]).to_dict("records"))


def is_retired(summary, first_summary):
    return (
        summary.sizes.sum() <= first_summary.sizes.sum() - 20 and summary.counts.sum() <= first_summary.counts.sum() - 5
    )


@pytest.mark.parametrize("name", ["log.parquet", "log.jsonl"])
@pytest.mark.parametrize("noise", [0, 0.1])
def test_exclusion_retires_a_row_without_id_that_was_labeled_after_its_release(tmp_path, name, noise):
    frame, path = create_frame(ROW_COUNT, 64), tmp_path / name
    write_frame(frame, path)
    first_summary = summarize_log(path)
    labeled_frame = frame.assign(client=["Acme", "Acme", *["Beta"] * (ROW_COUNT - 2)])
    labeled_frame.at[0, "embedding"] = frame.embedding[0] + noise * frame.embedding[2]
    # An excluded row may be invalid.
    labeled_frame.at[1, "embedding"] = np.zeros(64, "f4")
    write_frame(labeled_frame, path)
    summary = summarize_log(path, EXCLUSION)
    assert is_retired(summary, first_summary) and summary.sizes.sum() >= ROW_COUNT - 40
    write_frame(frame, path)
    assert is_retired(summarize_log(path, "exclude = {}"), first_summary)


def test_exclusion_finds_a_labeled_row_whose_unlabeled_export_leaves_later(tmp_path):
    frame, directory = create_frame(ROW_COUNT, 64).assign(client="Beta"), tmp_path / "log"
    directory.mkdir()
    frame.to_parquet(directory / "old.parquet")
    first_summary = summarize_log(directory)
    frame.assign(client=["Acme", *["Beta"] * (ROW_COUNT - 1)]).to_parquet(directory / "new.parquet")
    summarize_log(directory, EXCLUSION)
    (directory / "old.parquet").unlink()
    assert is_retired(summarize_log(directory, EXCLUSION), first_summary)


def test_exclusion_finds_a_labeled_row_among_later_repeats_of_its_query(tmp_path):
    frame, path = create_frame(ROW_COUNT, 64).assign(client="Beta"), tmp_path / "log.parquet"
    frame.to_parquet(path)
    first_summary = summarize_log(path)
    frame = pd.concat([frame, frame[:1].assign(quality=0.123)])
    frame.assign(client=["Acme", *["Beta"] * ROW_COUNT]).to_parquet(path)
    assert is_retired(summarize_log(path, EXCLUSION), first_summary)


def test_exclusion_keeps_queries_that_another_client_also_asked_and_deleted_rows(tmp_path):
    frame, path = create_frame(ROW_COUNT, 64).assign(client="Beta"), tmp_path / "log.parquet"
    excluded_frame = frame[:100].assign(client="Acme")
    pd.concat([frame, excluded_frame]).to_parquet(path)
    first_summary = summarize_log(path, EXCLUSION)
    pd.concat([excluded_frame, frame[:-1]]).to_parquet(path)
    summary = summarize_log(path, EXCLUSION)
    assert summary.sizes.sum() == ROW_COUNT
    np.testing.assert_array_equal(summary.quality_sums, first_summary.quality_sums)


def test_exclusion_finds_labeled_text_in_the_cache_and_never_embeds_it(tmp_path):
    rows = [{"query": create_question(index), "model": "a", "quality": 1, "cost": 0.01} for index in range(200)]
    path = write_json_lines(tmp_path / "log.jsonl", rows)
    with serve_embeddings(filter_words=True) as server:
        config_text = server.config
        first_summary = summarize_log(path, config_text)
        server.inputs.clear()
        labeled_row = {**rows[0], "client": "Acme"}
        write_json_lines(path, [labeled_row, *rows[1:], {**labeled_row, "query": "new question"}])
        assert is_retired(summarize_log(path, f"{config_text}\n{EXCLUSION}"), first_summary)
        assert server.inputs == []


def test_exclusion_applies_to_feedback_rows(tmp_path):
    row = {"embedding": [1] * 8, "model": "a", "quality": 1, "cost": 0.01}
    path = write_json_lines(tmp_path / "log.jsonl", [{**row, "client": "Beta"}])
    config_text = 'feedback_paths = ["feedback"]\nexclude = {clients = ["Acme"], unlabeled_rows = "keep"}'
    for clients, expected_problems in (([None], {}), (["Acme", None], {"excluded": 1})):
        write_json_lines(tmp_path / "feedback" / "day.jsonl", [{**row, "client": client} for client in clients])
        rows, problems = read_log(path, config_text)
        assert (len(rows.cost), problems) == (2, expected_problems)


def test_erased_text_leaves_the_cache_and_is_not_embedded_again(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "default-cache"))
    rows = [
        {
            "query": create_question(index),
            "model": "a",
            "quality": 1,
            "cost": 0.01,
            "client": "Beta" if index else "Acme",
        }
        for index in range(200)
    ]
    path, cache_path = write_json_lines(tmp_path / "log.jsonl", rows), tmp_path / "state" / FILE_NAME
    with serve_embeddings(filter_words=True) as server:
        config_text = server.config
        summarize_log(path, config_text)
        space = open_log(path, tmp_path / "log.toml").detect_embedding_space()
        erased_vector, kept_vector = map(bytes, read_log(path, config_text, space=space)[0].embeddings[:2])
        assert erased_vector in cache_path.read_bytes()
        erase_rows(tmp_path / "state", {"client": ["Acme"]})
        assert erased_vector not in cache_path.read_bytes() and kept_vector in cache_path.read_bytes()
        server.inputs.clear()
        write_json_lines(path, [*rows, {**rows[0], "query": "erased client"}, {**rows[1], "query": "other client"}])
        summarize_log(path, config_text)
        assert server.inputs == ["other client"]


@pytest.mark.parametrize("is_previewed", [False, True])
def test_text_labeled_after_its_release_is_erased_from_sums_and_cache(tmp_path, monkeypatch, is_previewed):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "default-cache"))
    rows = [{"query": create_question(index), "model": "a", "quality": 1, "cost": 0.01} for index in range(200)]
    path, cache_path = write_json_lines(tmp_path / "log.jsonl", rows), tmp_path / "state" / FILE_NAME
    with serve_embeddings(filter_words=True) as server:
        config_text = server.config
        first_summary = summarize_log(path, config_text)
        space = open_log(path, tmp_path / "log.toml").detect_embedding_space()
        erased_vector, kept_vector = map(bytes, read_log(path, config_text, space=space)[0].embeddings[:2])
        write_json_lines(path, [{**rows[0], "client": "Acme"}, *rows[1:]])
        if is_previewed:
            preview_offline(path, MODELS, tmp_path / "state", log_config=tmp_path / "log.toml")
        assert erase_rows(tmp_path / "state", {"client": ["Acme"]}).query_count == is_previewed
        assert is_retired(summarize_log(path, config_text), first_summary)
    assert erased_vector not in cache_path.read_bytes() and kept_vector in cache_path.read_bytes()


@pytest.mark.parametrize("label", ["C-7", "Name 7"])
def test_erasure_by_either_of_two_labels_takes_exactly_its_rows_from_a_blend(tmp_path, label):
    frame, path, numbers = create_frame(ROW_COUNT, 64), tmp_path / "log.parquet", np.arange(ROW_COUNT) // 10
    frame.assign(client_id=[f"C-{n}" for n in numbers], client_name=[f"Name {n}" for n in numbers]).to_parquet(path)
    fedrouter.create_blend(path, fedrouter.build_table([summarize_log(path)], MODELS)).save(tmp_path / "blend")
    options = "--state-directory", tmp_path / "state", "--blend", tmp_path / "blend", "--client", label, "--json"
    assert json.loads(run_command("client", "erase", *options).stdout)["blend_row_count"] == 10


def test_new_blend_omits_erased_rows(tmp_path):
    frame, path = create_frame(ROW_COUNT, 64), tmp_path / "log.parquet"
    frame.assign(matter=np.arange(ROW_COUNT) // 10).to_parquet(path)
    fedrouter.build_table([summarize_log(path)], MODELS).save(tmp_path / "table")
    erase_rows(tmp_path / "state", {"matter": ["7"]})
    options = "--table", tmp_path / "table", "--state-directory", tmp_path / "state", "--output", tmp_path / "blend"
    assert json.loads(run_command("client", "blend", path, *options, "--json").stdout)["row_count"] == ROW_COUNT - 10


@pytest.mark.parametrize("command", ["blend", "evaluate"])
def test_command_without_the_log_config_is_refused_after_a_release_with_exclusions(tmp_path, command):
    path = tmp_path / "log.parquet"
    create_frame(ROW_COUNT, 64).assign(client=["Acme", "Cole"] * (ROW_COUNT // 2)).to_parquet(path)
    fedrouter.build_table([summarize_log(path, EXCLUSION)], MODELS).save(tmp_path / "table")
    options = ["--table", tmp_path / "table", "--state-directory", tmp_path / "state", "--json"]
    options += ["--output", tmp_path / "blend"] * (command == "blend")
    result = run_command("client", command, path, *options, expected_status=1)
    assert json.loads(result.stdout)["error"]["code"] == "missing_log_config"


def test_erasure_deletes_the_temporary_file_of_a_killed_blend_write(tmp_path):
    create_frame(ROW_COUNT, 64).assign(client="Acme").to_parquet(path := tmp_path / "log.parquet")
    summarize_log(path)
    (temporary_path := tmp_path / "state/.firm.blend.abc.tmp").write_bytes(b"rows")
    for arguments in (["--dry-run"], []):
        run_command("client", "erase", "--state-directory", tmp_path / "state", "--client", "Acme", *arguments)
        assert temporary_path.exists() == bool(arguments)


@pytest.mark.parametrize("fields", [{"tags": ["Acme"]}, {"user_id": "Acme"}])
def test_exclusion_by_a_trace_finds_a_generation_that_has_left_the_export(tmp_path, fields):
    frame = create_frame(ROW_COUNT, 64).assign(id=range(ROW_COUNT), trace_id=range(ROW_COUNT), type="GENERATION")
    trace_path = write_json_lines(tmp_path / "export/traces/0.jsonl", [{"id": 0} | fields])
    (path := tmp_path / "export/observations/0.parquet").parent.mkdir()
    frame.to_parquet(path)
    first_summary = summarize_log(
        tmp_path / "export", config := 'preset = "langfuse"\ncolumns = {quality = "quality", cost = "cost"}\n'
    )
    frame[1:].to_parquet(path)
    write_json_lines(trace_path, [{"id": 1}])
    assert is_retired(summarize_log(tmp_path / "export", config + EXCLUSION), first_summary)


def test_retired_model_does_not_fall_to_the_alias_of_another(tmp_path):
    create_frame(ROW_COUNT, 64, models=(models := ("a", "a-mini"))).to_parquet(path := tmp_path / "log.parquet")
    config, state_directory = write_config(tmp_path, 'aliases = {"a*" = "a"}'), tmp_path / "state"
    summary = fedrouter.summarize_log(
        path, firm_id="f", models=models, state_directory=state_directory, log_config=config
    )
    table = fedrouter.build_table([summary], ["a"])
    for log in (
        open_firm_log([path], config, state_directory),
        open_source(path, config, LedgerStore(state_directory)),
    ):
        assert len(fedrouter.create_blend(log, table).quality) == ROW_COUNT // 2


def test_check_retires_the_sums_of_a_new_exclusion(tmp_path):
    frame = create_frame(ROW_COUNT, 64).assign(client=["Acme", "Beta"] * (ROW_COUNT // 2))
    frame.to_parquet(path := tmp_path / "log.parquet")
    summarize_log(path)
    log, ledger = open_log(path, write_config(tmp_path, EXCLUSION)), LedgerStore(tmp_path / "state").load_ledger()
    assert not check_log(log, MODELS, ledger=ledger).is_ready
    with pytest.raises(InvalidLogError, match="nothing to release"):
        summarize_log(path, EXCLUSION)
