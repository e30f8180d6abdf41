import gzip
import json
from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import fedrouter
from fedrouter.client.logs import csv_reader, json_reader, open_log
from fedrouter.client.logs.check import check_log
from fedrouter.client.logs.columns import FieldRequest
from fedrouter.client.logs.scalars import INVALID_TIMESTAMP, parse_integers, parse_numbers, parse_timestamps
from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.identifiers import hash_identifier
from tests.support.logs import MARKER, MODELS, assert_no_marker, create_frame, read_log, write_config, write_json_lines

ROW = {"embedding": [1, 2, 3, 4, 5, 6, 7, 8], "model": "a", "quality": 0.5, "cost": 0.01}
HEADER, VECTOR = "embedding,model,quality,cost,query\n", '"[1,2,3,4,5,6,7,8]"'
WRITERS = {
    "log.parquet": lambda frame, path: frame.set_index(frame.index * 3 % 7).to_parquet(path),
    "log.csv": pd.DataFrame.to_csv,
    "log.CSV.gz": lambda frame, path: frame.to_csv(path, sep=";", decimal=",", encoding="utf-8-sig"),
    "log.tsv": lambda frame, path: frame.rename(columns=str.title).to_csv(path, sep="\t", lineterminator="\r\n"),
    "log.jsonl.gz": lambda frame, path: frame.to_json(path, orient="records", lines=True, date_format="iso"),
    "log.json": lambda frame, path: frame.to_json(path, orient="records", indent=2, date_format="iso"),
}


@pytest.mark.parametrize("name", WRITERS)
def test_pandas_exports_give_the_same_rows(tmp_path, name, monkeypatch):
    monkeypatch.setattr(csv_reader, "BLOCK_SIZE", 2000)
    monkeypatch.setattr(json_reader, "BLOCK_SIZE", 2000)
    frame = create_frame(60).assign(
        query_id=[None, *range(59)], timestamp=pd.Timestamp("2026-03-01 09:30"), client="Acme"
    )
    WRITERS[name](frame, tmp_path / name)
    rows, problems = read_log(tmp_path / name)
    assert problems == {}
    np.testing.assert_allclose(rows.embeddings, np.stack(frame.embedding), atol=1e-7)
    np.testing.assert_allclose([rows.quality, rows.cost], [frame.quality, frame.cost])
    assert rows.model_indices.tolist() == [0, 1, 2] * 20
    assert rows.query_id_hashes.tolist() == [0, *(hash_identifier("query_id", str(index)) for index in range(59))]
    assert set(rows.timestamps_ms) == {1772357400000}
    assert set(rows.client_hashes) == {hash_identifier("client", "acme")}


@pytest.mark.parametrize("name", WRITERS)
def test_token_counts_and_decisions_are_read_with_their_missing_values(tmp_path, name):
    frame = create_frame(3).assign(
        input_tokens=[120, None, 0],
        completion_tokens=[30, None, 7],
        table_version=[1799380800123, None, 1],
        is_exploration=[True, None, False],
        expected_quality=[0.75, None, 0.5],
        expected_cost=[0.004, None, 0.0],
    )
    WRITERS[name](frame, tmp_path / name)
    rows, problems = read_log(tmp_path / name, "cost_factor = 0.01\nscore_range = [0, 2]")
    assert problems == {}
    assert (rows.input_tokens.tolist(), rows.output_tokens.tolist()) == ([120, -1, -1], [30, -1, 7])
    assert rows.table_versions.tolist() == [1799380800123, -1, 1]
    assert rows.is_exploration.tolist() == [True, False, False]
    np.testing.assert_array_equal(
        [rows.expected_quality, rows.expected_cost], [[0.75, np.nan, 0.5], [0.004, np.nan, 0]]
    )


def test_files_of_a_directory_may_differ_in_their_optional_columns(tmp_path):
    create_frame(2).to_parquet(tmp_path / "1.parquet")
    create_frame(2).assign(input_tokens=9, table_version=None).to_parquet(tmp_path / "2.parquet")
    first, second = open_log(tmp_path).read_batches(MODELS, EmbeddingSpace(dimension=8))
    assert (first.input_tokens, first.table_versions) == (None, None)
    assert (second.input_tokens.tolist(), second.table_versions.tolist()) == ([9, 9], [-1, -1])


def test_invalid_token_counts_and_decisions_are_reported(tmp_path):
    cells = [("input_tokens", -3), ("output_tokens", 1.5), ("table_version", "v1"), ("is_exploration", 2)]
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {name: value} for name, value in cells])
    assert read_log(path, "max_invalid_rows = 4")[1] == {"invalid_token_count": 2, "invalid_decision": 2}


def test_csv_row_numbers_match_a_spreadsheet(tmp_path, monkeypatch):
    monkeypatch.setattr(csv_reader, "BLOCK_SIZE", 200)
    lines = ["Model quality export\n", "\n", HEADER, *[f'{VECTOR},a,1,0.1,"two\nlines"\n'] * 30, "\n", ",,,,\n"]
    lines += [f"{VECTOR},a,1,0.1,x,extra\n", f"{VECTOR},a,7,0.1,x\n", f"{VECTOR},a,1,0.1\n"]
    (tmp_path / "log.csv").write_text("".join(lines))
    result = check_log(open_log(tmp_path / "log.csv"))
    first_rows = {problem.code: [row.rsplit(":")[-1] for row in problem.first_rows] for problem in result.problems}
    assert first_rows == {"malformed_row": ["36"], "quality_out_of_range": ["37"]}
    assert (result.is_ready, result.usable_row_count) == (False, 31)


@pytest.mark.parametrize(("header_end", "row_end"), [("", ","), (",client", "")])
def test_csv_of_only_irregular_rows_is_streamed(tmp_path, monkeypatch, header_end, row_end):
    monkeypatch.setattr(csv_reader, "BLOCK_SIZE", 200)
    path, lines = tmp_path / "log.csv", [f'a,1,{index + 1},"[1,2]"{row_end}\n' for index in range(100)]
    path.write_text("".join([f"model,quality,cost,embedding{header_end}\n", *lines]))
    batches = list(open_log(path).read_batches(MODELS, EmbeddingSpace(dimension=2)))
    assert np.concatenate([batch.cost for batch in batches]).tolist() == list(range(1, 101))
    assert max(len(batch.cost) for batch in batches) <= 30


def test_csv_block_of_short_rows_is_split_in_log_order(tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.client.logs.rows.FieldRequest", partial(FieldRequest, max_row_count=7))
    lines = [f'a,1,{index + 1},"[1,2]"{"," * (index % 3 == 0 or index > 80)}\n' for index in range(100)]
    (path := tmp_path / "log.csv").write_text("".join(["model,quality,cost,embedding\n", *lines]))
    batches = list(open_log(path).read_batches(MODELS, EmbeddingSpace(dimension=2)))
    assert np.concatenate([batch.cost for batch in batches]).tolist() == list(range(1, 101))
    assert max(len(batch.cost) for batch in batches) == 7


def test_json_array_may_hold_nan_as_python_writes_it(tmp_path):
    row, path = {"embedding": [1] * 8, "model": "a", "quality": 0.5, "cost": 0.01}, tmp_path / "log.json"
    path.write_text(json.dumps([row, {**row, "quality": float("nan")}]))
    rows, problems = read_log(path)
    assert (rows.quality.tolist(), problems) == ([0.5], {"missing_quality": 1})


def test_mapping_aliases_and_score_range(tmp_path):
    rows = [
        {"vec": ROW["embedding"], "llm": name, "grade": {"stars": stars}, "cents": 2}
        for name, stars in [("A", 1), ("Vendor/B-2026", 4), ("cheap", 5), ("auto", 5), ("other", 5)]
    ]
    config = """score_range = [1, 5]
        cost_factor = 0.01
        columns = {embedding = "vec", model = "llm", quality = "grade.stars", cost = "cents"}
        aliases = {"vendor/b*" = "b", cheap = "c"}"""
    batch, problems = read_log(write_json_lines(tmp_path / "log.jsonl", rows), config)
    assert (batch.model_indices.tolist(), batch.quality.tolist()) == ([0, 1, 2], [0, 0.75, 1])
    assert batch.cost.tolist() == [0.02] * 3
    assert problems == {"router_alias": 1, "model_not_in_pool": 1}


def test_undeclared_score_range_is_refused_and_not_thinned(tmp_path):
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {"quality": 1}, ROW | {"quality": 4}])
    with pytest.raises(InvalidLogError, match=r"log\.jsonl:2: quality is outside score_range"):
        read_log(path)
    assert read_log(path, "max_invalid_rows = 1")[1] == {"quality_out_of_range": 1}


def test_zero_costs_do_not_make_the_dearest_model_cheap(tmp_path):
    frame = create_frame(3000).assign(quality=0.8, cost=[0.004, 0.005, 0.01] * 1000)
    frame.loc[(frame.model == "c") & (frame.index % 5 != 0), "cost"] = 0
    frame.to_parquet(path := tmp_path / "log.parquet")
    assert read_log(path)[1] == {"unknown_cost": 800}
    summary = fedrouter.summarize_log(path, firm_id="firm", models=MODELS, state_directory=tmp_path / "state")
    table = fedrouter.build_table([summary], models=MODELS)
    assert "c" not in table.route_batch(np.stack(frame.embedding), cost_weight=100).models
    assert np.count_nonzero(read_log(path, "[default_costs]\nc = 0")[0].cost == 0) == 800


def test_exclusion_survives_changes_of_spelling(tmp_path):
    labels = [
        (" ACME  Corp.", 1),
        ("Mu\u0308ller", 1),
        ("other", 42.0),
        ("other", "0042"),
        (["x", "Acme Corp"], 1),
        ("other", 420),
        (None, None),
    ]
    path = write_json_lines(
        tmp_path / "log.jsonl", [ROW | {"Client": client, "matter_id": matter} for client, matter in labels]
    )
    config = '[exclude]\nclients = ["Acme Corp", "Müller"]\nmatters = [42]\nunlabeled_rows = "keep"'
    assert read_log(path, config)[1] == {"excluded": 5}
    assert hash_identifier("matter", "42") in open_log(path, write_config(tmp_path, config)).get_excluded_hashes()


@pytest.mark.parametrize("name", ["log.parquet", "log.csv", "log.jsonl.gz"])
def test_exclusion_without_its_column_is_refused(tmp_path, name):
    WRITERS[name](create_frame(), tmp_path / name)
    with pytest.raises(InvalidLogError, match="has no column 'client"):
        read_log(tmp_path / name, '[exclude]\nclients = ["Acme"]\nunlabeled_rows = "keep"')


def test_scores_and_embeddings_join_by_id(tmp_path):
    frame = create_frame(4).assign(id=[10, 11, 12, 13])
    frame[["id", "model", "cost"]].to_csv(tmp_path / "log.csv")
    frame[["id", "embedding"]][:0:-1].to_parquet(tmp_path / "vectors.parquet")
    write_json_lines(
        tmp_path / "scores.jsonl", [{"id": i, "score": s} for i, s in [(10, 1), (11, 1), ("11", 0), (13, 0.25)]]
    )
    rows, problems = read_log(tmp_path / "log.csv", 'scores.path = "scores.jsonl"\nembeddings.path = "vectors.parquet"')
    assert (rows.quality.tolist(), problems) == ([0.5, 0.25], {"missing_embedding": 1, "missing_quality": 1})
    np.testing.assert_array_equal(rows.embeddings, np.stack(frame.embedding[[1, 3]]))


def test_directory_and_feedback_are_read_in_order_with_their_own_layouts(tmp_path):
    for name, quality in [("logs/part-10.jsonl", 3), ("logs/part-2.jsonl", 1), ("logs/.tmp.jsonl", 9)]:
        write_json_lines(tmp_path / name, [ROW | {"quality": quality}])
    feedback_path = write_json_lines(tmp_path / "logs/feedback/0.jsonl", [ROW | {"quality": 0.75}])
    feedback_path.write_text(feedback_path.read_text() + '{"embedding": "AAAA')
    rows, problems = read_log(tmp_path / "logs", 'score_range = [1, 5]\nfeedback_paths = ["logs/feedback", "absent"]')
    assert (rows.quality.tolist(), problems) == ([0, 0.5, 0.75], {"incomplete_line": 1})


def test_another_embedding_space_is_refused_at_equal_dimension(tmp_path):
    path, space = write_json_lines(tmp_path / "log.jsonl", [ROW | {"embedding_space": "x"}]), EmbeddingSpace("y", 8)
    for config, message in [
        (None, ":1 names"),
        ('embedding_space = "x"', "'x'"),
        ('embedding_space = "y"', ":1 names"),
    ]:
        with pytest.raises(EmbeddingSpaceError, match=message):
            read_log(path, config, space=space)
    with pytest.raises(EmbeddingSpaceError, match="declares no"):
        read_log(write_json_lines(path, [ROW]), space=space)
    with pytest.raises(EmbeddingSpaceError, match="dimension=8, expected 16"):
        read_log(write_json_lines(path, [ROW]), dimension=16)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("log.csv", f"{HEADER}{VECTOR},a,{MARKER},0.1,x\n"),
        ("log.csv", f"{HEADER}{VECTOR},a,1,0.1,x,{MARKER}\n"),
        ("log.csv", f'{HEADER}{VECTOR},a,1,0.1,"{MARKER}\n{VECTOR},a,1,0.1,x\n'),
        ("log.csv", f'{HEADER}"[{MARKER}]",a,1,0.1,x\n'),
        ("log.csv", f"{HEADER}{VECTOR},{MARKER}\udcff,1,0.1,x\n"),
        ("log.csv", f"{VECTOR},a,1,0.1,{MARKER}\n"),
        ("log.jsonl", f'{{"query": "{MARKER}" 1}}\n'),
        ("log.jsonl", f'{{"query": "{MARKER}\udcff"}}\n'),
        ("log.json", f'[{{"query": "{MARKER}"}}, 3]'),
        ("log.jsonl.gz", MARKER),
        ("log.parquet", MARKER),
    ],
)
def test_no_error_holds_content(tmp_path, name, content):
    (tmp_path / name).write_bytes(content.encode(errors="surrogateescape"))
    with pytest.raises(InvalidLogError) as raised:
        read_log(tmp_path / name)
    assert_no_marker(raised.value)


def test_check_lists_frequent_model_names_only(tmp_path):
    rows = [ROW] * 20 + [ROW | {"model": "vendor/new"}] * 5 + [ROW | {"model": MARKER}]
    log = open_log(write_json_lines(tmp_path / "log.jsonl", rows))
    assert check_log(log, MODELS).unknown_models == {"vendor/new": 5}
    assert check_log(log).models == {"a": 20, "vendor/new": 5}


def test_truncated_gzip_file_is_refused(tmp_path):
    content = gzip.compress(write_json_lines(tmp_path / "plain.jsonl", [ROW] * 500).read_bytes())
    (tmp_path / "log.jsonl.gz").write_bytes(content[:-30])
    with pytest.raises(InvalidLogError, match="truncated"):
        read_log(tmp_path / "log.jsonl.gz")


def test_number_and_date_spellings():
    numbers = parse_numbers(pa.array(["$0.004", " 0,004 ", "4e-3 USD", "85%", "TRUE", "N/A", "1,234", "€1"]), 1)
    np.testing.assert_array_equal(numbers, [0.004, 0.004, 0.004, 0.85, 1, np.nan, np.inf, np.inf])
    assert parse_integers(pa.array(["1,500", "23.000", "1\u202f200\u202f000", "\uff17"])).tolist() == [
        1500,
        23000,
        1200000,
        7,
    ]
    assert parse_integers(pa.array(["23.000", "1500.000"])).tolist() == [23, 1500]
    dates = ["2026-03-20", "20/03/2026", "3/20/2026", "20 Mar 2026", "46101", "1773964800", "2026-03-20T01:00:00+01:00"]
    assert set(parse_timestamps(pa.array(dates))) == {1773964800000}
    assert parse_timestamps(pa.array(["01/02/2026", "01.02.2026"])).tolist() == [INVALID_TIMESTAMP, 1769904000000]
    assert parse_timestamps(pa.array(["01/02/2026"]), "%d/%m/%Y").tolist() == [1769904000000]


@pytest.mark.parametrize(
    "text", ["score_range = [1, 1]", "exlude = {}", "[exclude]\nclient = ['a']", "x = ", "", "encoding = 'x'"]
)
def test_invalid_config_is_refused(tmp_path, text):
    with pytest.raises(InvalidInputError, match="log config"):
        open_log(write_json_lines(tmp_path / "log.jsonl", [ROW]), write_config(tmp_path, text))


@pytest.mark.parametrize("line_end", ["\n", ",\n"])
@pytest.mark.parametrize("row_index", [0, 5])
def test_csv_row_with_an_unquoted_delimiter_in_its_label_is_refused(tmp_path, line_end, row_index):
    def read_clients(client):
        lines = [f'a,1,{index + 1},"[1,2]",{client if index == row_index else "Beta"},' for index in range(6)]
        content = "model,quality,cost,embedding,client,notes\n" + "".join(line + line_end for line in lines) + "\n"
        (path := tmp_path / "log.csv").write_text(content)
        return read_log(path, 'exclude.clients = ["Smith, John"]', space=EmbeddingSpace(dimension=2))[1]

    assert read_clients('"Smith, John"') == {"excluded": 1}
    with pytest.raises(InvalidLogError, match=f"log.csv:{row_index + 2}: .* field count"):
        read_clients("Smith, John")


@pytest.mark.parametrize("line", ["model,quality,cost,embedding,notes\n", "Total,,21,,\n"])
def test_one_line_without_a_trailing_delimiter_invalidates_no_other(tmp_path, line):
    lines = [f'a,1,{index + 1},"[1,2]",x,\n' for index in range(6)]
    (path := tmp_path / "log.csv").write_text("".join(["model,quality,cost,embedding,notes\n", *lines, line]))
    assert len(read_log(path, "", space=EmbeddingSpace(dimension=2))[0].cost) == 6
