"""Stored data directories: `data` from the first release, and `data-v2` to `data-v4` with later audit formats."""

import functools
import json
import shutil
from io import FileIO
from pathlib import Path

import pytest

from fedrouter.client.logs import open_log
from fedrouter.errors import InvalidAuditLogError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.identifiers import hash_identifier, list_untyped_digests, parse_labels
from fedrouter.router.audit.explanation import explain_decision
from fedrouter.router.audit.label_sets import list_stored_label_values, read_label_table
from fedrouter.router.audit.reader import count_records, find_record, get_record_size
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import HEADER_SIZE, list_segments, read_header
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.feedback.index import FeedbackIndex, StoredEvaluation
from fedrouter.router.feedback.recorder import FeedbackLog
from fedrouter.router.messages import Feedback
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.block_list import BlockList, change_blocked_models
from fedrouter.router.state.retention_clock import read_clock_offset
from fedrouter.router.state.table_loader import TableLoader, load_served_table
from fedrouter.router.state.version_floor import VersionFloor
from tests.support.routing import read_feedback_rows

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures/router"
DATA_DIRECTORY = FIXTURE_DIRECTORY / "data"
PUBLIC_KEY = (FIXTURE_DIRECTORY / "public_key").read_text().strip()
CREDENTIALS = Credentials(role="node", name="node", token="", coordinator_urls=(), public_key=PUBLIC_KEY)


def test_floor_opens():
    assert VersionFloor(DATA_DIRECTORY / "floor.json", PUBLIC_KEY).read_proof().version == 5


def test_audit_log_with_the_records_of_an_unreleased_build_is_refused(tmp_path):
    """Those lacked the 8 bytes of the text's digest."""
    shutil.copytree(FIXTURE_DIRECTORY / "blended-0.4.0", directory := tmp_path / "data")
    path = list_segments(directory)[0].get_path(directory)
    with FileIO(path) as file:
        size, content = get_record_size(read_header(file)), path.read_bytes()
    records = [content[start : start + size - 8] for start in range(HEADER_SIZE, len(content), size)]
    path.write_bytes(b"".join([content[:HEADER_SIZE], *records]))
    with FileIO(path) as file, pytest.raises(InvalidAuditLogError, match="no release has written it"):
        count_records(file, read_header(file))


def test_block_list_opens(tmp_path):
    shutil.copy(FIXTURE_DIRECTORY.parent / "blocked-models-v1.json", tmp_path / "blocked-models.json")
    assert change_blocked_models(tmp_path, added_models=["c"]) == ["a", "b", "c"]
    shutil.copy(FIXTURE_DIRECTORY.parent / "blocked-models-v2.json", tmp_path / "blocked-models.json")
    assert change_blocked_models(tmp_path, added_models=["c"]) == ["a", "c"]


def test_block_list_of_version_1_applies_and_is_converted_once_the_coordinator_has_it(tmp_path):
    (directory := tmp_path / "data").mkdir()
    shutil.copy(FIXTURE_DIRECTORY.parent / "blocked-models-v1.json", directory / "blocked-models.json")
    block_list = BlockList(
        NodeSettings(credentials=CREDENTIALS, data_directory=directory, floor_directory=tmp_path / "floor")
    )
    assert (block_list.update_copies(), block_list.get_models()) == (False, {"a", "b"})
    assert block_list.update_copies(block_list.read_blocks())
    paths = directory / "blocked-models.json", *tmp_path.glob("floor/*.blocked")
    assert [json.loads(path.read_text())["format_version"] for path in paths] == [2, 2]
    assert change_blocked_models(directory, added_models=["c"], removed_models=["a"]) == ["b", "c"]


@pytest.mark.parametrize("name", ["data", "data-v2", "data-v3", "data-v4"])
def test_recorded_decisions_replay_bit_for_bit_and_are_explained(name):
    directory = FIXTURE_DIRECTORY / name
    load_table = functools.partial(load_served_table, DATA_DIRECTORY, CREDENTIALS)
    report = replay_log(directory, load_table)
    assert (report.is_verified, report.replayed_count, report.gaps) == (True, 3, [])
    record = find_record(directory, decision_id := f"{list_segments(directory)[0].stream_id}-0")
    explanation = explain_decision(decision_id, record, load_table(*record.header.get_table_key()))
    assert (explanation.models[0].outcome, explanation.input_tokens) == ("chosen", None if name == "data" else 900)


def test_feedback_of_both_versions_is_recognized_and_a_stored_key_decrypts_its_id(tmp_path):
    for name in ("data", "data-v2"):
        shutil.copytree(FIXTURE_DIRECTORY / name, tmp_path, dirs_exist_ok=True)
    settings, (old_row,) = NodeSettings(credentials=CREDENTIALS, data_directory=tmp_path), read_feedback_rows(tmp_path)
    group = [Feedback(old_row["query_id"], old_row["quality"], old_row["cost"])]
    group += [Feedback(decision_id, 1, 0) for decision_id in (tmp_path / "decision-ids.txt").read_text().split()]
    outcomes = FeedbackLog(settings, TableLoader(settings)).record_group(group)
    assert [getattr(outcome, "code", None) for outcome in outcomes] == [None, None, "erased", None]
    assert [row.get("matter") for row in read_feedback_rows(tmp_path)] == [None, "0", "2"]


def test_feedback_directory_is_an_evaluation_log():
    (batch,) = open_log(DATA_DIRECTORY / "feedback").read_batches(["a", "b", "c"], EmbeddingSpace(dimension=6))
    assert (batch.quality.tolist(), batch.embeddings.shape) == ([0.75], (1, 6))


def test_label_lists_open():
    label_table = read_label_table(FIXTURE_DIRECTORY / "data-v2")
    assert list_untyped_digests("client", "Beta")[0] in label_table[list_untyped_digests("client", "Acme; Beta")[0]]


def test_feedback_index_opens(tmp_path):
    index = FeedbackIndex(shutil.copy(FIXTURE_DIRECTORY / "feedback-index-v1.sqlite", str(tmp_path)))
    (path,), (row,) = (DATA_DIRECTORY / "feedback").iterdir(), read_feedback_rows(DATA_DIRECTORY)
    expected = StoredEvaluation(
        row["query_id"], row["model"], 0.75, row["cost"], client=row.get("client"), matter=row.get("matter")
    )
    with FileIO(path) as file:
        assert index.find_rows(file, [expected.get_key()]) == {expected.get_key(): expected}
    index.close()


def test_erasure_log_label_sets_and_clock_offset_of_format_version_1_open():
    log = open_erasure_log(directory := FIXTURE_DIRECTORY / "erasures-v1")
    assert [log.get_erased_set().has_labels(parse_labels(name, None)) for name in ("Acme", "Beta")] == [False, True]
    assert (len(log.list_incomplete_entries("audit")), len(log.list_incomplete_entries("usage"))) == (0, 1)
    (set_id,) = (table := read_label_table(directory)).keys() & list_stored_label_values("client", "Acme; Beta")
    assert hash_identifier("client", "Beta") in table[set_id]
    assert read_clock_offset(directory, "2027-01-09.jsonl") == pytest.approx(10 * 86400, abs=5)
