"""Files that a writer, a rotation or a compression has left in an ordinary state."""

import csv
import gzip
import io
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedrouter.client.logs import json_reader
from fedrouter.errors import InvalidLogError
from tests.support.logs import read_log, write_json_lines

ROW = {"embedding": "[1,2,3,4,5,6,7,8]", "model": "a", "quality": 0.875, "cost": 0.0125}


def format_csv(rows):
    writer = csv.DictWriter(file := io.StringIO(), list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    return file.getvalue()


@pytest.mark.parametrize("last_column", ["quality", "cost", "note"])
def test_csv_that_ends_at_any_byte_of_its_last_row_gives_only_whole_rows(tmp_path, last_column):
    row = ROW | {"note": 'Dear counsel,\n\nis the "lease" valid, as signed?\nKind regards'}
    rows = [{name: row[name] for name in sorted(row, key=last_column.__eq__)}] * 3
    content = format_csv(rows)
    for size in range(len(format_csv(rows[:2])), len(content) + 1):
        (tmp_path / "log.csv").write_text(content[:size])
        batch, problems = read_log(tmp_path / "log.csv")
        assert batch.quality.tolist() == [0.875] * (2 + (size == len(content)))
        assert batch.cost == pytest.approx(0.0125) and problems.keys() <= {"incomplete_line"}


@pytest.mark.parametrize("footer", ["", " \n", "Exported by the records system\n"])
def test_stray_quote_is_refused_whatever_ends_the_file(tmp_path, footer):
    lines = format_csv([ROW | {"embedding": "1 2 3 4 5 6 7 8"}] * 9).splitlines(keepends=True)
    (tmp_path / "log.csv").write_text("".join([*lines[:3], '"', *lines[3:], footer]))
    with pytest.raises(InvalidLogError, match=r"log\.csv:4: a cell starts with a quote"):
        read_log(tmp_path / "log.csv")


def test_cut_last_row_of_joined_scores_gives_no_score(tmp_path):
    rows = [{"query_id": name, **ROW, "quality": None} for name in "xy"]
    (tmp_path / "scores.csv").write_text("query_id,score\nx,0.75\ny,0.")
    batch, problems = read_log(write_json_lines(tmp_path / "log.jsonl", rows), '[scores]\npath = "scores.csv"')
    assert (batch.quality.tolist(), problems) == ([0.75], {"missing_quality": 1})


def test_long_csv_row_may_omit_its_empty_last_cell(tmp_path):
    content = format_csv([ROW | {"note": "The lease ends. " * count, "client": ""} for count in (1, 1, 20_000)])
    (tmp_path / "log.csv").write_text(content.removesuffix(",\n") + "\n")
    batch, problems = read_log(tmp_path / "log.csv")
    assert (len(batch.quality), problems) == (3, {})


@pytest.mark.parametrize("nul_count", [10, 5000])
def test_nul_bytes_that_a_truncation_has_left_are_skipped(tmp_path, monkeypatch, nul_count):
    monkeypatch.setattr(json_reader, "BLOCK_SIZE", 1000)
    monkeypatch.setattr(json_reader, "MAX_LINE_LENGTH", 2000)
    (tmp_path / "log.jsonl").write_text("\0" * nul_count + (json.dumps(ROW) + "\n") * 30)
    batch, problems = read_log(tmp_path / "log.jsonl")
    assert (len(batch.quality), problems) == (30, {})


def test_compressed_feedback_keeps_the_standard_units(tmp_path):
    row = {
        "query_id": "x",
        "model": "a",
        "quality": 0.75,
        "cost": 0.5,
        "timestamp": 1.7e9,
        "embedding_space": "default",
    }
    write_json_lines(tmp_path / "logs/log.jsonl", [ROW | {"quality": 5}])
    content = json.dumps(row | {"embedding": ROW["embedding"]}) + "\n"
    (tmp_path / "logs/2027-01-10.jsonl.gz").write_bytes(gzip.compress(content.encode()))
    batch, _ = read_log(tmp_path / "logs", "score_range = [0, 10]\ncost_factor = 0.01")
    assert (batch.quality.tolist(), batch.cost[1]) == ([0.5, 0.75], 0.5)


@pytest.mark.parametrize("cell", ["", "NA", "NULL"])
def test_row_with_empty_encrypted_digests_needs_no_key(tmp_path, cell):
    batch, problems = read_log(write_json_lines(tmp_path / "log.jsonl", [ROW | {"encrypted_digests": cell}]))
    assert (len(batch.quality), problems) == (1, {})


def test_infinite_date_in_a_nested_column_is_refused_with_its_cause(tmp_path):
    client = pa.StructArray.from_arrays([pa.array(["C1"]), pa.array([2**63 - 1], pa.timestamp("us"))], ["id", "until"])
    pq.write_table(pa.Table.from_pylist([ROW]).append_column("client", client), tmp_path / "log.parquet")
    with pytest.raises(InvalidLogError, match=r"log\.parquet: a nested column has a date outside"):
        read_log(tmp_path / "log.parquet")
