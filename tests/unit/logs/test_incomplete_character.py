"""A buffered writer can stop at any byte of a log's last line."""

import json

import pytest

from tests.support.logs import read_log

ROW = {"embedding": "[1,2,3,4,5,6,7,8]", "client": "Müller §😀", "model": "a", "quality": "0.5", "cost": "0.01"}


@pytest.mark.parametrize(
    ("name", "header", "line"),
    [("log.csv", ";".join(ROW), ";".join(ROW.values())), ("log.jsonl", "", json.dumps(ROW, ensure_ascii=False))],
    ids=["csv", "jsonl"],
)
def test_last_line_that_ends_within_a_character_is_skipped(tmp_path, name, header, line):
    content = f"{header}\n{line}\n{line}\n{line}".encode()
    for size in range(content.rindex("ü".encode()), content.rindex("😀".encode()) + 4):
        (tmp_path / name).write_bytes(content[:size])
        rows, problems = read_log(tmp_path / name)
        assert (len(rows.quality), problems) == (2, {"incomplete_line": 1})
