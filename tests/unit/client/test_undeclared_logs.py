"""Without `append_only` or `row_identity`, no added row is released, and none is lost."""

import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

from benchmarks.client.copies import run_history
from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs.check import check_log
from fedrouter.client.logs.source import open_log
from fedrouter.client.settings import ReleaseSettings
from fedrouter.formats.federation import EmbeddingSpace
from tests.support.client_logs import MODELS, assert_same_content, create_rows, resolve_holds, summarize_rows

ROWS = create_rows(900, dimension=64)


@pytest.fixture(autouse=True)
def remove_declaration(monkeypatch):
    monkeypatch.delenv("FEDROUTER_APPEND_ONLY")


def list_pending_holds(header):
    return [(hold.cause, hold.evaluation_count) for hold in header.holds if hold.resolution is None]


def summarize_file(directory, rows, name, config="", **settings):
    (directory / "logs").mkdir(exist_ok=True)
    rows.write_parquet(directory / f"logs/{name}.parquet")
    (directory / "log.toml").write_text(f"max_invalid_rows = 0\n{config}")
    options = {"log_config": directory / "log.toml", "settings": ReleaseSettings(**settings)}
    return summarize_log(directory / "logs", firm_id="f", models=MODELS, state_directory=directory / "state", **options)


def test_no_generated_history_releases_a_rewritten_copy():
    assert [seed for seed in range(60) if run_history(seed, append_only=None)[1]] == []


@pytest.mark.parametrize("statement", [{"append_only": True}, {"row_identity": "query_id"}, "answer"])
def test_held_rows_of_several_rounds_are_all_counted_after_the_statement(statement):
    rows = ROWS.replace_columns(model="small")
    first_summary = summarize_rows(rows[:300], ledger := Ledger(), max_centroid_count=1)
    for row_count in (301, 600, 900):
        assert_same_content(summarize_rows(rows[:row_count], ledger, max_centroid_count=1), first_summary)
    assert list_pending_holds(ledger.header) == [("undeclared", 1), ("undeclared", 299), ("undeclared", 300)]
    if statement == "answer":
        resolve_holds(ledger, "new")
    summary = summarize_rows(rows, ledger, max_centroid_count=1, **({} if statement == "answer" else statement))
    assert (summary.sizes.sum(), summary.counts.sum(), list_pending_holds(ledger.header)) == (900, 900, [])
    assert summary.quality_sums.sum() == pytest.approx(rows.quality.sum())


def test_append_only_does_not_release_held_rows_that_contradict_it():
    first_summary = summarize_rows(ROWS[:300], ledger := Ledger())
    rows = ROWS[:300] + ROWS[:100].replace_columns(embedding=ROWS.embedding[300:400])
    summarize_rows(rows, ledger)
    assert_same_content(summarize_rows(rows, ledger, append_only=True), first_summary)
    holds = dict(list_pending_holds(ledger.header))
    assert "undeclared" not in holds and sum(holds.values()) == 100


def test_append_only_does_not_release_held_rows_that_were_erased(tmp_path):
    summarize_file(tmp_path, ROWS[:300], "first", max_centroid_count=1)
    added_rows = ROWS[300:].replace_columns(client=np.repeat(["erased", "kept"], 300))
    summarize_file(tmp_path, added_rows, "second", max_centroid_count=1)
    erase_rows(tmp_path / "state", {"client": ["erased"]})
    assert summarize_file(tmp_path, ROWS[:300], "first", append_only=True, max_centroid_count=1).sizes.sum() == 600


def test_holding_added_rows_does_not_load_the_whole_ledger(tmp_path):
    first_summary = summarize_file(tmp_path, ROWS[:300], "first")
    with mock.patch.object(LedgerStore, "load_ledger") as load_ledger:
        assert_same_content(summarize_file(tmp_path, ROWS[300:], "second"), first_summary)
    assert not load_ledger.called
    assert list_pending_holds(LedgerStore(tmp_path / "state").load_header()) == [("undeclared", 600)]


@pytest.mark.parametrize(
    ("variable", "config", "setting", "is_held"),
    [
        ("0", "", None, True),
        ("1", "", None, False),
        ("1", "append_only = false", None, True),
        ("", "append_only = true", None, False),
        ("", "append_only = true", False, True),
    ],
)
def test_settings_override_the_log_config_and_that_the_variable(
    tmp_path, monkeypatch, variable, config, setting, is_held
):
    monkeypatch.setenv("FEDROUTER_APPEND_ONLY", variable)
    summarize_file(tmp_path, ROWS[:300], "first")
    assert (summarize_file(tmp_path, ROWS[300:], "second", config, append_only=setting).sizes.sum() <= 300) == is_held


@pytest.mark.parametrize("append_only", [None, True])
def test_check_warns_of_a_missing_declaration(tmp_path, append_only):
    log = open_log(ROWS.write_parquet(tmp_path / "log.parquet"))
    result = check_log(log, None, None, ReleaseSettings(append_only=append_only))
    assert any("append_only = true" in warning for warning in result.warnings) == (append_only is None)


def test_ledger_of_format_version_7_keeps_its_sums_and_holds_added_rows(tmp_path):
    """It has read 90 rows in two passes, and released 60 queries and 77 evaluations."""
    shutil.copytree(Path(__file__).parents[2] / "fixtures" / "ledger-v7", tmp_path, dirs_exist_ok=True)
    first_rows, added_rows = (create_rows(90, seed, [0], ["small"], dimension=16) for seed in (0, 1))
    options = {"firm_id": "firm", "models": ["small"], "embedding_space": EmbeddingSpace(dimension=16)}
    summary = summarize_log(first_rows + added_rows, state_directory=tmp_path, **options)
    assert (summary.ledger_sequence, summary.sizes.sum(), summary.counts.sum()) == (3, 60, 77)
    assert sum(count for _, count in list_pending_holds(LedgerStore(tmp_path).load_header())) == 90


def test_ledger_of_format_version_8_keeps_its_sums(tmp_path):
    """It has released the first 90 rows twice."""
    shutil.copytree(Path(__file__).parents[2] / "fixtures" / "ledger-v8", tmp_path, dirs_exist_ok=True)
    first_rows, added_rows = (create_rows(90, seed, [0], ["small"], dimension=16) for seed in (0, 1))
    options = {"firm_id": "firm", "models": ["small"], "embedding_space": EmbeddingSpace(dimension=16)}
    options |= {"state_directory": tmp_path, "settings": ReleaseSettings(append_only=True)}
    summary = summarize_log(first_rows, **options)
    assert (summary.ledger_sequence, summary.sizes.sum(), summary.counts.sum()) == (3, 90, 90)
    assert summary.centroids.sum() == pytest.approx(-0.6791848)
    assert summarize_log(first_rows + added_rows, **options).counts.sum() > 160
