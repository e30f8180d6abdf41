import json

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedrouter.client.logs import json_reader, open_log
from fedrouter.client.logs.check import check_log
from fedrouter.client.logs.columns import FieldRequest, FileSegment
from tests.support.logs import read_log, write_config

ROW = {"embedding": [0.5, -2e-07, 3, 4, 5, 6, 7, 8], "model": "a", "quality": 0.5, "cost": 0.01}
VALUES = st.recursive(
    st.sampled_from([[10**13], [10**13 + 1], [], [1], [0.25] * 99, '\\"[1,2,3,4,5,6,7,8,9]', "\\", "]}", "é", 7]),
    lambda values: st.lists(values, max_size=2) | st.dictionaries(st.sampled_from(["x", '"{']), values),
    max_leaves=4,
)


@given(st.lists(st.fixed_dictionaries({"x": VALUES, "y": VALUES}), min_size=1, max_size=4))
def test_cells_hold_the_values_of_the_file(tmp_path_factory, rows):
    path = tmp_path_factory.getbasetemp() / "values.jsonl"
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    (read_batch,) = json_reader.read_json(FileSegment(path), FieldRequest({"x": ["x"], "y": ["y"]}, []), "utf-8")
    for name, cells in read_batch().cells.items():
        assert cells.to_pylist() == [row[name] if isinstance(row[name], str) else json.dumps(row[name]) for row in rows]


def test_members_are_found_in_any_spelling_of_an_object(tmp_path):
    lines = [
        "{}",
        ' { "x" :\t1.50 , "y" : true }\t',
        '{"x":"first","\\u0078":"last","y":null}',
        '{"z":{"x":1,"y":[{"x":"}"}]},"":0,"y":""}',
        '{"X":"a\\\\","y":"\\ud800"}',
    ]
    (path := tmp_path / "log.jsonl").write_text("\n".join(lines))
    (read_batch,) = json_reader.read_json(FileSegment(path), FieldRequest({"x": ["x"], "y": ["y"]}, []), "utf-8")
    assert {name: cells.to_pylist() for name, cells in read_batch().cells.items()} == {
        "x": [None, "1.50", "last", None, "a\\"],
        "y": [None, "true", None, "", "?"],
    }


@pytest.mark.parametrize("block_size", [1, 7, 97, 1 << 20])
@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_line_numbers_do_not_depend_on_blocks(tmp_path, monkeypatch, block_size, line_break, encoding):
    monkeypatch.setattr(json_reader, "BLOCK_SIZE", block_size)
    line = json.dumps(ROW | {"client": "Müller"}, ensure_ascii=False)
    lines = [line, "", line, line[:25], line, line.replace("0.5", "NaN", 1), line[:60]]
    path = tmp_path / "log.jsonl"
    path.write_bytes(line_break.join(lines).encode("utf-8-sig" if encoding == "utf-8" else encoding))
    config = f'encoding = "{encoding}"\nmax_invalid_rows = 2'
    result = check_log(open_log(path, write_config(tmp_path, config)))
    first_rows = {problem.code: [row.rsplit(":")[-1] for row in problem.first_rows] for problem in result.problems}
    assert first_rows == {"malformed_row": ["4"], "non_finite_embedding": ["6"], "incomplete_line": ["7"]}
    np.testing.assert_array_equal(read_log(path, config)[0].embeddings, np.float32([ROW["embedding"]] * 3))
