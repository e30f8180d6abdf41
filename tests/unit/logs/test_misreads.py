"""Logs that can be read in a wrong way give the right rows, or a message that names the cause."""

import base64
import shutil
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import fedrouter
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.evaluation.sampling import read_rows
from fedrouter.client.logs import open_log
from fedrouter.client.logs.check import check_log
from fedrouter.client.logs.model_names import ModelResolver
from fedrouter.client.logs.report import Problem
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.identifiers import hash_identifier, parse_labels
from fedrouter.router.feedback.files import FeedbackFiles, FeedbackRow
from tests.support.logs import MODELS, create_frame, read_log, write_config, write_json_lines

ROW = {"embedding": [1] * 8, "model": "a", "quality": 0.5, "cost": 0.01}
SCORE_JOIN = 'scores.path = "scores.csv"'


@pytest.fixture
def feedback_directory(tmp_path):
    """Holds one grade of 0.9 at a cost of 0.004, as a node writes it."""
    row = FeedbackRow(
        query_id="q", model="b", quality=0.9, cost=0.004, timestamp=datetime(2026, 1, 2, tzinfo=UTC),
        embedding_space="default", client=None, matter=None, input_tokens=None, output_tokens=None, table_version=1,
        is_exploration=False, expected_quality=None, expected_cost=None,
        embedding=base64.b64encode(np.ones(8, "<f4").tobytes()).decode(),
    )  # fmt: skip
    assert FeedbackFiles(tmp_path / "node", None).append_rows("2026-01-02", [row]) == {}
    return tmp_path / "node/feedback"


@pytest.mark.parametrize("add_directory", [lambda source, target: target.symlink_to(source), shutil.copytree])
@pytest.mark.parametrize(
    ("row", "config"),
    [
        (ROW | {"quality": 5, "cost": 1}, "score_range = [0, 10]\ncost_factor = 0.01"),
        (ROW | {"spend": 0.01}, 'preset = "litellm"'),
        (ROW | {"id": 1}, SCORE_JOIN),
        (ROW | {"stars": 0.5, "timestamp": "01/02/2026"}, 'columns.quality = "stars"\ntimestamp_format = "%d/%m/%Y"'),
    ],
)
def test_feedback_in_the_log_directory_keeps_its_own_units(tmp_path, feedback_directory, add_directory, row, config):
    log_directory = write_json_lines(tmp_path / "logs/2026-01-01.jsonl", [row]).parent
    (tmp_path / "scores.csv").write_text("id,score\n1,0.5\n")
    add_directory(feedback_directory, log_directory / "node-1")
    rows, problems = read_log(log_directory, config)
    assert (rows.quality.tolist(), rows.cost.tolist(), problems) == ([0.5, 0.9], [0.01, 0.004], {})


def test_feedback_of_format_version_1_keeps_its_own_units_after_an_erased_row(tmp_path):
    (source,) = (Path(__file__).parents[2] / "fixtures/router/data/feedback").iterdir()
    (path := tmp_path / source.name).write_bytes(b" " * 100 + b"\n" + source.read_bytes())
    assert read_log(path, "score_range = [0, 10]", dimension=6)[0].quality.tolist() == [0.75]


def test_alias_of_a_replaced_model_also_covers_feedback(tmp_path, feedback_directory):
    (path,) = feedback_directory.iterdir()
    path.write_text(path.read_text().replace('"model":"b"', '"model":"retired"'))
    config = 'feedback_paths = ["node/feedback"]\naliases.retired = "c"'
    assert read_log(write_json_lines(tmp_path / "log.jsonl", [ROW]), config)[0].model_indices.tolist() == [0, 2]


def write_answers(directory, scores_text):
    rows = [ROW | {"query_id": "q1", "model": model} for model in ("a", "vendor/b")] + [ROW | {"query_id": "q2"}]
    (directory / "scores.csv").write_text(scores_text)
    return write_json_lines(directory / "log.jsonl", rows), f'{SCORE_JOIN}\naliases."vendor/b" = "b"'


def test_each_model_that_answered_a_query_gets_its_own_score(tmp_path):
    scores_text = "query_id,model,score\nq1,a,1\nq1,B,0\nq1,b,0.5\nq1,unknown,0\nq2,a,0.75\nq2,c,0\n"
    rows, problems = read_log(*write_answers(tmp_path, scores_text))
    assert (rows.quality.tolist(), problems) == ([1, 0.25, 0.75], {})


def test_score_of_an_id_that_several_models_share_is_not_used(tmp_path):
    rows, problems = read_log(*write_answers(tmp_path, "query_id,score\nq1,1\nq1,0\nq2,0.75\n"))
    assert (rows.quality.tolist(), problems) == ([0.75], {"ambiguous_score": 2})


def test_answer_in_a_later_file_makes_a_joined_score_ambiguous(tmp_path):
    frame, log_directory = create_frame(200, 64, models="a").assign(query_id=range(200)), tmp_path / "logs"
    frame[["query_id", "quality"]].to_csv(tmp_path / "scores.csv")
    log_directory.mkdir()
    frame.to_parquet(log_directory / "1.parquet")
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, SCORE_JOIN)}
    assert fedrouter.summarize_log(log_directory, firm_id="f", models=MODELS, **options).counts.sum() == 200
    frame[:50].assign(model="b").to_parquet(log_directory / "2.parquet")
    counts = fedrouter.summarize_log(log_directory, firm_id="f", models=MODELS, **options).counts.sum(axis=0)
    # The ledger withdraws whole cells, so some of the 150 unambiguous rows leave too.
    assert 100 < counts[0] <= 150
    assert counts[1] == 0


def test_failed_call_does_not_share_the_id_of_its_fallback(tmp_path):
    rows = [ROW | {"id": 1, "spend": 0.01, "status": "failure"}, ROW | {"id": 1, "spend": 0.01, "model": "b"}]
    (tmp_path / "scores.csv").write_text("id,score\n1,0.25\n")
    rows, problems = read_log(write_json_lines(tmp_path / "log.jsonl", rows), f'preset = "litellm"\n{SCORE_JOIN}')
    assert (rows.quality.tolist(), problems) == ([0.25], {"failed_call": 1})


@pytest.mark.parametrize("rounded_id", ["1.23457E+18", "1,23457E+18", 1.2345678901234568e18])
@pytest.mark.parametrize("join", ["scores", "embeddings"])
def test_join_refuses_an_id_that_was_rounded(tmp_path, join, rounded_id):
    create_frame(2, models="a").assign(id=rounded_id).to_parquet(path := tmp_path / "log.parquet")
    with pytest.raises(InvalidLogError, match=r"log\.parquet:1: the ID was rounded"):
        read_log(path, f'{join}.path = "log.parquet"')


def test_score_of_a_trace_with_a_failed_generation_is_not_used(tmp_path):
    observations = [ROW | {"id": level, "trace_id": "t", "level": level, "total_cost": 1} for level in ("OK", "ERROR")]
    write_json_lines(tmp_path / "export/observations/0.jsonl", observations)
    write_json_lines(tmp_path / "export/scores/0.jsonl", [{"id": "s", "trace_id": "t", "name": "n", "value": 0}])
    assert read_log(tmp_path / "export", 'preset = "langfuse"')[1] == {"ambiguous_score": 1, "failed_call": 1}


@pytest.mark.parametrize("label", ["Acme, Inc., Beta", "Beta LLP,acme, inc", "Beta; Acme, Inc., Gamma"])
def test_exclusion_finds_a_label_between_commas(tmp_path, label):
    rows = [ROW | {"client": label}, ROW | {"client": "Beta, Inc."}]
    path = write_json_lines(tmp_path / "log.jsonl", rows)
    assert read_log(path, 'exclude.clients = ["Acme, Inc."]')[1] == {"excluded": 1}


@pytest.mark.parametrize(
    ("label", "expected_count"),
    [("[Closed] Acme Holdings", 0), ("[Acme Holdings, Beta]", 0), ("Acme, John", 0), ("[Closed] Acme", 1)],
)
def test_erasure_does_not_take_a_longer_name(tmp_path, label, expected_count):
    create_frame(100, 64).assign(client=[label] + ["Beta"] * 99).to_parquet(path := tmp_path / "log.parquet")
    fedrouter.summarize_log(path, firm_id="f", models=MODELS, state_directory=tmp_path / "state")
    report = erase_rows(tmp_path / "state", {"client": ["Acme", "Closed", "Holdings"]})
    assert report.query_count == expected_count


@pytest.mark.parametrize("label", ["['Acme Ltd', 'Beta']", '["Beta", "Acme Ltd"]', '{Beta,"Acme Ltd"}'])
def test_label_of_a_request_is_split_like_that_of_a_log(label):
    expected_digests = {hash_identifier("client", name) for name in (label, "Acme Ltd", "Beta")}
    assert set(parse_labels(label, None).list_digests("client")) == expected_digests


@pytest.mark.parametrize("suffix", ["-8192", "-32768", "-131072", "-4096", "-2048", "-405", "100"])
def test_wildcard_does_not_stand_for_a_size(suffix):
    assert ModelResolver(["m"], {"llama3*": "m"}).resolve_name(f"llama3{suffix}") == -Problem.AMBIGUOUS_MODEL


@pytest.mark.parametrize("suffix", ["-0613", "-2407", "-002", "-250115", "-08-2024", "-05-06", "-2024-08-06", "-2026"])
def test_wildcard_stands_for_a_date_or_a_revision(suffix):
    assert ModelResolver(["m"], {"llama3*": "m"}).resolve_name(f"llama3{suffix}") == 0


def test_point_among_decimal_commas_is_ambiguous(tmp_path):
    path, config = tmp_path / "log.csv", "cost_factor = 1e-6"
    frame = pd.DataFrame([ROW | {"cost": cost} for cost in ("987,5", "0.125", "1.234")])
    frame.to_csv(path, sep=";")
    with pytest.raises(InvalidLogError, match=r"log\.csv:4: cost is .* not an unambiguous number"):
        read_log(path, config)
    frame.assign(cost=["$987.5", "0.125", "1.234"]).to_csv(path, sep=";")
    np.testing.assert_allclose(read_log(path, config)[0].cost, [987.5e-6, 0.125e-6, 1.234e-6])


def test_join_uses_the_id_column_that_both_files_have(tmp_path):
    (tmp_path / "scores.csv").write_text("id,query_id,score\n1,2,0.25\n2,1,0.75\n3,,0.5\n")
    rows = [ROW | {"id": 3, "query_id": query_id} for query_id in (1, 2, None)]
    rows, problems = read_log(write_json_lines(tmp_path / "log.jsonl", rows), SCORE_JOIN)
    assert (rows.quality.tolist(), problems) == ([0.75, 0.25], {"missing_quality": 1})


@pytest.mark.parametrize("join", ["scores", "embeddings"])
@pytest.mark.parametrize(("names", "log_names"), [(["id", "request_id"], ["id"]), (["request_id"], ["id", "query_id"])])
def test_join_refuses_to_guess_among_id_columns(tmp_path, join, names, log_names):
    write_json_lines(tmp_path / "other.jsonl", [ROW | dict.fromkeys(names, 1)])
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | dict.fromkeys(log_names, 1)])
    with pytest.raises(InvalidLogError, match="set key and log_key"):
        read_log(path, f'{join}.path = "other.jsonl"')
    assert read_log(path, f'[{join}]\npath = "other.jsonl"\nkey = "request_id"\nlog_key = "id"')[1] == {}


@pytest.mark.parametrize(
    ("score_range", "expected"), [([0, 10], [1, 0]), ([1, 5], [1, 0]), ([-1, 1], [1, 0]), ([1, 0], [0, 1])]
)
def test_boolean_scores_are_the_ends_of_the_range(tmp_path, score_range, expected):
    frame = pd.DataFrame([ROW | {"quality": value} for value in (True, False)])
    for path, write in ((tmp_path / "log.parquet", frame.to_parquet), (tmp_path / "log.csv", frame.to_csv)):
        write(path)
        assert read_log(path, f"score_range = {score_range}")[0].quality.tolist() == expected


def test_model_column_that_names_the_judges_is_ignored(tmp_path):
    (tmp_path / "scores.csv").write_text("id,model,score\n1,x,1\n1,y,0\n2,x,1\n2,y,0.5\n3,x,1\n3,x,0\n")
    rows = [ROW | {"id": key, "model": model} for key, model in ((1, "a"), (2, "b"), (3, "a"), (3, "b"))]
    rows, problems = read_log(write_json_lines(tmp_path / "log.jsonl", rows), SCORE_JOIN)
    assert (rows.quality.tolist(), problems) == ([0.5, 0.75], {"ambiguous_score": 2})


def test_score_of_an_unlogged_answer_is_not_credited_to_the_logged_model(tmp_path):
    scores = pd.DataFrame([*((key, "a", 0.25) for key in range(30)), (30, "b", 1), (31, "vendor/a", 0.5)])
    scores.to_csv(tmp_path / "scores.csv", header=["id", "model", "score"], index=False)
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {"id": key, "model": "a"} for key in range(32)])
    rows, problems = read_log(path, SCORE_JOIN)
    assert (rows.quality.tolist(), problems) == ([0.25] * 30 + [0.5], {"ambiguous_score": 1})


@pytest.mark.parametrize("own_count", [20, 0])
def test_scores_of_many_unlogged_answers_are_not_credited_to_the_logged_model(tmp_path, own_count):
    scores = pd.DataFrame([(key, "a", 0.25) if key < own_count else (key, "b", 1) for key in range(30)])
    scores.to_csv(tmp_path / "scores.csv", header=["id", "model", "score"], index=False)
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {"id": key, "model": "a"} for key in range(30)])
    with pytest.raises(InvalidLogError, match=rf"scores\.csv.* {30 - own_count} logged answers.*rename"):
        read_log(path, SCORE_JOIN)
    scores.to_csv(tmp_path / "scores.csv", header=["id", "judge", "score"], index=False)
    assert read_log(path, SCORE_JOIN)[0].quality.tolist() == scores[2].tolist()


def test_model_with_list_prices_of_0_needs_no_default_cost(tmp_path):
    create_frame(200, 64, models="ab").assign(cost=[0.01, 0] * 100).to_parquet(path := tmp_path / "log.parquet")
    models = [ModelSpec("a"), ModelSpec("b", input_price=0, output_price=0)]
    summary = fedrouter.summarize_log(path, firm_id="f", models=models, state_directory=tmp_path / "state")
    assert summary.counts[:, 1].sum() > 0


def test_unchanged_log_is_read_again_when_its_model_gets_list_prices_of_0(tmp_path):
    create_frame(200, 64, models="ab").assign(cost=[0.01, 0] * 100).to_parquet(path := tmp_path / "log.parquet")
    for price in (None, 0):
        models = [ModelSpec("a"), ModelSpec("b", input_price=price, output_price=price)]
        summary = fedrouter.summarize_log(path, firm_id="f", models=models, state_directory=tmp_path / "state")
        assert summary.counts[:, 1].any() == (price == 0)
        assert check_log(open_log(path), models).models == {"a": 100, "b": 100 * (price == 0)}


@pytest.mark.parametrize("timestamp", [None, 1_700_000_000])
@pytest.mark.parametrize("is_retired", [False, True])
def test_end_of_a_free_period_keeps_the_other_evidence(tmp_path, timestamp, is_retired):
    frame = create_frame(800, 64, models="abbb").assign(cost=[0.01, 0, 0, 0] * 200, timestamp=timestamp)
    frame.to_parquet(path := tmp_path / "log.parquet")
    changes = PriceChange(0, 1, 0, 0), PriceChange(1_600_000_000_000, 1, 3, 15)
    pool = [ModelSpec("a"), *([] if is_retired else [ModelSpec("b", None, changes, 3, 15)])]
    first, second = (
        fedrouter.summarize_log(path, firm_id="f", models=models, state_directory=tmp_path / "state")
        for models in ([pool[0], ModelSpec("b", input_price=0, output_price=0)], pool)
    )
    assert (second.sizes.sum(), second.counts[:, 0].sum()) == (800, first.counts[:, 0].sum())
    assert {cost for rows in read_rows(open_log(path), pool, first.embedding_space) for cost in rows.cost} == {0.01}


def test_ungraded_answer_leaves_the_other_models_their_scores(tmp_path):
    scores = pd.DataFrame([(key, *score) for key in range(20) for score in (("a", 0.25), ("b", 1))])
    scores.to_csv(tmp_path / "scores.csv", header=["id", "model", "score"], index=False)
    answers = [*((key, "a") for key in range(19)), (0, "b"), (0, "c"), (19, "c")]
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {"id": key, "model": model} for key, model in answers])
    rows, problems = read_log(path, SCORE_JOIN)
    assert (rows.quality.tolist(), problems) == ([0.25] * 19 + [1], {"ambiguous_score": 2})


@pytest.mark.parametrize("file_encoding", ["cp1252", "utf-8", "utf-8-sig"])
def test_utf_8_file_is_not_read_in_another_encoding(tmp_path, file_encoding):
    frame = create_frame(30).assign(client=["Beta"] * 20 + ["Müller"] * 10)
    frame.assign(embedding=frame.embedding.map(np.ndarray.tolist)).to_csv(tmp_path / "log.csv", encoding=file_encoding)
    config_text = 'encoding = "cp1252"\nexclude.clients = ["Müller"]'
    if file_encoding == "cp1252":
        assert read_log(tmp_path / "log.csv", config_text)[1] == {"excluded": 10}
    else:
        with pytest.raises(InvalidLogError, match=r"log\.csv is UTF-8 text"):
            read_log(tmp_path / "log.csv", config_text)
