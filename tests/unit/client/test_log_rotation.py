"""A file that is rotated while a pass runs is missing from no summary."""

import shutil

import pandas as pd
import pytest

from fedrouter import summarize_log
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import FileLog
from tests.support.client_logs import MODELS, create_rows

ROWS = create_rows(1010, dimension=32)


def write_rows(path, rows, mode="w"):
    columns = {"embedding": rows.embedding.tolist(), "model": rows.model, "quality": rows.quality, "cost": rows.cost}
    pd.DataFrame(columns).to_json(path, orient="records", lines=True, mode=mode)


def count_ledger_rows(directory):
    summarize_log(directory / "logs", firm_id="firm", models=MODELS, state_directory=directory / "state")
    return LedgerStore(directory / "state").load_ledger().rows.count


@pytest.fixture
def current_path(tmp_path):
    """The active file of a log that has grown since its first pass."""
    (path := tmp_path / "logs/current.jsonl").parent.mkdir()
    write_rows(path.with_name("archive-1.jsonl"), ROWS[:200])
    write_rows(path, ROWS[200:800])
    count_ledger_rows(tmp_path)
    write_rows(path, ROWS[800:1000], "a")
    return path


def change_before_reading(monkeypatch, *changes):
    """Call the next of `changes` in each pass, after the fingerprints are computed."""
    read_segments, pending_changes = FileLog.read_segments, iter(changes)

    def change_and_read(*arguments):
        next(pending_changes, lambda: None)()
        return read_segments(*arguments)

    monkeypatch.setattr(FileLog, "read_segments", change_and_read)
    return pending_changes


@pytest.mark.parametrize("archive_file", [shutil.move, shutil.copy], ids=["rename", "copytruncate"])
def test_rotated_file_is_read_in_the_same_pass(tmp_path, monkeypatch, current_path, archive_file):
    def rotate_log():
        archive_file(current_path, current_path.with_name("archive-2.jsonl"))
        write_rows(current_path, ROWS[1000:])

    change_before_reading(monkeypatch, rotate_log)
    assert [count_ledger_rows(tmp_path), count_ledger_rows(tmp_path)] == [1010, 1010]


def test_fingerprint_of_a_file_that_grew_while_it_was_read_is_not_kept(tmp_path, monkeypatch, current_path):
    content = current_path.read_bytes()
    pending_changes = change_before_reading(monkeypatch, lambda: write_rows(current_path, ROWS[1000:], "a"), list)
    assert count_ledger_rows(tmp_path) == 1000, "a pass ends where the file ended when it was listed"
    assert list(pending_changes) == [list], "an append must not repeat the pass"
    assert count_ledger_rows(tmp_path) == 1010
    current_path.write_bytes(content)
    assert count_ledger_rows(tmp_path) == 1000


def test_file_that_is_replaced_during_every_read_does_not_block_the_pass(tmp_path, monkeypatch, current_path):
    def replace_file():
        shutil.copy(current_path, tmp_path / "next").replace(current_path)

    change_before_reading(monkeypatch, *[replace_file] * 10)
    assert count_ledger_rows(tmp_path) == 1000
