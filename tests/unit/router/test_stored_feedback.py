"""Grades in a shared firm store, and the client's copy of them."""

import base64
import dataclasses
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from unittest import mock

import pytest

import fedrouter
from fedrouter.client.grade_copy import get_copy_directory, update_grade_copy
from fedrouter.errors import RetryLaterError
from fedrouter.firm_store import decision_keys, grades
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.identifiers import format_hash
from fedrouter.router.erasure.follower import finish_erasures
from fedrouter.router.erasure.log import append_erasures
from fedrouter.router.feedback import stored
from fedrouter.router.feedback.files import FeedbackRow
from fedrouter.router.feedback.stored import StoredFeedback
from fedrouter.router.in_process import Router
from fedrouter.router.settings import NodeSettings
from tests.support.cluster import wait_until
from tests.support.firm_store import run_statement, save_store_backup
from tests.support.gateway import read_feedback_rows
from tests.support.routing import create_embeddings
from tests.support.usage import stop_store

pytestmark = pytest.mark.replicated


@pytest.fixture
def router(open_router, publisher, postgres_database_url, monkeypatch):
    monkeypatch.setattr(grades, "CHUNK_ROW_COUNT", 10)
    publisher.publish_table(5)
    return open_router(store_url=postgres_database_url)


def add_grades(router, count, seed=0):
    for embedding in create_embeddings(count, seed=seed):
        router.record_feedback(router.route(embedding).decision_id, 0.5, 0.01)


def test_nodes_store_each_grade_once(router, publisher, postgres_database_url, tmp_path):
    decision_ids = [router.route(embedding).decision_id for embedding in create_embeddings(25)]
    wait_until(lambda: router.store.run(decision_keys.load_decision_keys))
    settings = {"store_url": postgres_database_url, "floor_directory": tmp_path / "other-floor"}
    with Router(publisher.credentials_path, tmp_path / "other", **settings) as other, ThreadPoolExecutor(8) as executor:
        calls = [
            executor.submit(node.record_feedback, key, 1, 0.01) for key in decision_ids for node in (router, other)
        ]
        assert len({call.result().decision_id for call in calls}) == 25
    update_grade_copy(router.store, tmp_path / "state")
    assert len(read_feedback_rows(get_copy_directory(tmp_path / "state"))) == 25


def test_client_fetches_only_the_chunks_that_changed(router, tmp_path):
    def list_fetched_chunks():
        with mock.patch.object(store, "run", wraps=store.run) as run:
            update_grade_copy(store, tmp_path / "state")
        return [call.args[1] for call in run.call_args_list if call.args[0] is grades.read_chunk]

    store, copy_directory = FirmStore(router.settings.store_url), get_copy_directory(tmp_path / "state")
    add_grades(router, 25)
    assert [list_fetched_chunks() for _ in range(2)] == [[0, 1, 2], []]
    add_grades(router, 1, seed=1)
    store.run(grades.delete_grades, list(store.run(grades.read_chunk, 0))[:3])
    assert list_fetched_chunks() == [0, 2]
    (copy_directory / "feedback/00000001.jsonl").unlink()
    assert list_fetched_chunks() == [1]
    assert len(read_feedback_rows(copy_directory)) == 23


def test_outage_uses_an_earlier_copy_and_refuses_without_one(router, tmp_path):
    add_grades(router, 3)
    update_grade_copy(store := FirmStore(router.settings.store_url), tmp_path / "state")
    with stop_store(store):
        update_grade_copy(store, tmp_path / "state")
        with pytest.raises(RetryLaterError):
            update_grade_copy(store, tmp_path / "new-state")
    assert len(read_feedback_rows(get_copy_directory(tmp_path / "state"))) == 3


def test_summary_counts_the_copy_and_a_linked_file_once(open_router, publisher, postgres_database_url, tmp_path):
    publisher.publish_table(5)
    with open_router() as lone_router:
        add_grades(lone_router, 60)
    router = open_router(store_url=postgres_database_url)
    add_grades(router, 60, seed=1)

    def count_copied_rows():
        update_grade_copy(router.store, tmp_path / "state")
        return len(read_feedback_rows(get_copy_directory(tmp_path / "state")))

    wait_until(lambda: count_copied_rows() == 120)
    log, models = tmp_path / "data/feedback", list(router.table.models)
    summary = fedrouter.summarize_log(log, firm_id="f", models=models, state_directory=tmp_path / "state")
    assert 100 <= summary.sizes.sum() <= 120


def test_grades_of_a_node_with_a_slow_clock_do_not_expire(router, open_router, postgres_database_url):
    with mock.patch.object(grades, "time", mock.Mock(time=lambda: time.time() - 40 * 86_400)):
        add_grades(router, 3, seed=1)
    run_statement(postgres_database_url, "UPDATE grades SET write_time = 0 WHERE position = 0")
    router.close()
    router = open_router(store_url=postgres_database_url, feedback_retention_days=2)
    assert wait_until(lambda: (count := len(router.store.run(grades.read_chunk, 0))) < 3 and [count], 60) == [2]


@pytest.mark.parametrize("days", [-400, 400])
@pytest.mark.parametrize("clocks", ["node", "store", "coordinator", "node store"])
def test_step_of_one_machines_clock_misdates_no_grade(router, postgres_database_url, clocks, days):
    """One grade precedes the step, and one is made during it. The expiry runs during the step and after it."""
    add_grades(router, 1)
    feedback, seconds = StoredFeedback(dataclasses.replace(router.settings, feedback_retention_days=2)), 86_400 * days
    offsets = {name: seconds * (name in clocks) for name in ("node", "store", "coordinator")}
    with (
        mock.patch.object(grades, "time", mock.Mock(time=lambda: time.time() + offsets["node"])),
        mock.patch.object(grades, "STORE_TIME", grades.STORE_TIME + offsets["store"]),
        mock.patch.object(stored, "read_stored_word", lambda *_: 1000 * (time.time() + offsets["coordinator"])),
    ):
        add_grades(router, 1, seed=1)
        feedback.delete_expired_rows()
    feedback.delete_expired_rows()
    write_times = [row[0] for row in run_statement(postgres_database_url, "SELECT write_time FROM grades")]
    assert write_times == [pytest.approx(time.time(), abs=600)] * 2


def test_old_grades_expire(router, open_router, postgres_database_url):
    add_grades(router, 4)
    run_statement(postgres_database_url, "UPDATE grades SET write_time = write_time - 3 * 86400")
    add_grades(router, 2, seed=1)
    router.close()
    router = open_router(store_url=postgres_database_url, feedback_retention_days=2)
    wait_until(lambda: len(router.store.run(grades.read_chunk, 0)) == 2, 60)


def test_running_node_returns_its_keys_to_an_emptied_store(open_router, publisher, postgres_database_url, monkeypatch):
    monkeypatch.setattr("fedrouter.router.feedback.stored._REPEAT_SECONDS", 0.1)
    publisher.publish_table(5)
    router = open_router(store_url=postgres_database_url)
    router.route(create_embeddings(1)[0])
    keys = wait_until(lambda: router.store.run(decision_keys.load_decision_keys))
    run_statement(postgres_database_url, "DELETE FROM decision_key_trees")
    assert wait_until(lambda: router.store.run(decision_keys.load_decision_keys)) == keys


def append_row(feedback, query_id, model="b", **fields):
    row = FeedbackRow(
        query_id=query_id, model=model, quality=0.9, cost=0.004, timestamp=datetime.now(UTC), embedding_space="default",
        client=None, matter=None, input_tokens=None, output_tokens=None, table_version=5, is_exploration=False,
        expected_quality=None, expected_cost=None, embedding=base64.b64encode(create_embeddings(1)[0]).decode(),
        **fields,
    )  # fmt: skip
    feedback.append_rows(row.timestamp.date().isoformat(), [row])


@pytest.mark.parametrize("query_id", ["decision", format_hash(1)])
def test_restored_store_gets_back_a_grade_or_a_calibration_row(router, postgres_database_url, query_id):
    add_grades(router, 1)
    restore_store, feedback = save_store_backup(postgres_database_url), StoredFeedback(router.settings)
    router.close()
    append_row(feedback, query_id)
    earlier_count = len(list(feedback.read_lines()))
    restore_store()
    feedback.send_missing_rows()
    assert (earlier_count, len(list(feedback.read_lines()))) == (2, 2)


def test_copy_of_a_grade_is_durable_before_its_acknowledgment(router, monkeypatch):
    """The follower, which also flushes the copies, has stopped."""
    router.close()
    directory, sizes_by_inode = router.settings.data_directory / "sent-grades.1", {}
    feedback = StoredFeedback(router.settings)
    monkeypatch.setattr(os, "fsync", lambda number: sizes_by_inode.update({(s := os.fstat(number)).st_ino: s.st_size}))
    for query_id in "first", "second":
        append_row(feedback, query_id)
        (path,) = directory.iterdir()
        assert sizes_by_inode.get(path.stat().st_ino) == path.stat().st_size > 0
        assert directory.stat().st_ino in sizes_by_inode


@pytest.mark.parametrize("is_redacted", [False, True])
def test_calibration_row_with_an_erased_text_does_not_return(router, postgres_database_url, is_redacted):
    add_grades(router, 1)
    restore_store, feedback = save_store_backup(postgres_database_url), StoredFeedback(router.settings)
    router.close()
    for digest in 7, 8:
        append_row(feedback, format_hash(digest), text_digest=digest)
    directory = router.settings.data_directory
    append_erasures(directory, [create_erasure_entry({"client": ["Acme"]}).add_texts([7])])
    if is_redacted:
        finish_erasures(directory)
        assert not any(format_hash(7) in path.read_text() for path in directory.glob("sent-grades.1/*"))
    restore_store()
    feedback.send_missing_rows()
    content = b"".join(feedback.read_lines()).decode()
    assert (format_hash(7) in content, format_hash(8) in content) == (False, True)


def test_calibration_without_a_node_keeps_no_copy(router, postgres_database_url, tmp_path):
    (directory := tmp_path / "calibration").mkdir()
    settings = NodeSettings(
        credentials=router.settings.credentials, data_directory=directory, store_url=postgres_database_url
    )
    append_row(StoredFeedback(settings), format_hash(1))
    assert not list(directory.glob("sent-*"))


def test_restored_store_gets_back_the_grades_of_a_node_that_joined_later(open_router, publisher, postgres_database_url):
    with FirmStore(postgres_database_url) as store:
        store.run(grades.list_chunks)
    restore_store = save_store_backup(postgres_database_url)
    publisher.publish_table(5)
    add_grades(router := open_router(), 3)
    router.close()
    feedback = StoredFeedback((router := open_router(store_url=postgres_database_url)).settings)
    wait_until(lambda: len(list(feedback.read_lines())) == 3)
    router.close()
    restore_store()
    feedback.import_files()
    assert len(list(feedback.read_lines())) == 3
