import asyncio
import base64
import concurrent.futures
import hashlib
import json
import multiprocessing
import os
import shutil
import time

import numpy as np
import pytest

from fedrouter import Router
from fedrouter.client.logs import open_log
from fedrouter.errors import ConflictError, InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.key_tree import derive_key_tree
from fedrouter.router import engine
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.audit.segments import list_segments
from fedrouter.router.feedback import files, key_directory, keys
from fedrouter.router.feedback.decision_ids import decrypt_token
from fedrouter.router.messages import Feedback
from fedrouter.router.migration.decision_keys import derive_earlier_keys
from tests.support.cluster import wait_until
from tests.support.erasure import erase_label
from tests.support.routing import create_embeddings, fail_writing, read_feedback_rows

EMBEDDINGS = create_embeddings(400)


@pytest.fixture
def directory(publisher, tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.router.feedback.index._MAX_RECENT_COUNT", 3)
    publisher.publish_table(5, is_uncertain=True, models=tuple("abcdefgh"))
    return tmp_path / "data"


def test_row_holds_the_decision_and_the_estimates_of_the_model_that_answered(publisher, open_router, directory):
    router, keywords = open_router(exploration_rate=1, max_exploration_rate=1), {"client": "Acme", "matter": "№ 7"}
    decisions = [router.route(embedding, input_tokens=900, **keywords) for embedding in EMBEDDINGS]
    index, decision = next(entry for entry in enumerate(decisions) if entry[1].is_exploration)
    fallback = publisher.tables[5].route(
        EMBEDDINGS[index], allowed_models=decision.fallback_models[:1], input_tokens=900
    )
    publisher.publish_table(6)
    wait_until(lambda: router.table.version == 6)
    router.record_feedback(decision.decision_id, 0.8, 0.01, output_tokens=np.int64(50), grader="judge")
    router.record_feedback(decision.decision_id, 0.5, 0.02, fallback.model, input_tokens=950)
    first_row, second_row = read_feedback_rows(directory)
    shared_fields = {"query_id": get_short_decision_id(decision.decision_id), "table_version": 5, **keywords}
    for row, source, fields in (
        (first_row, decision, {"is_exploration": True, "input_tokens": 900, "output_tokens": 50, "grader": "judge"}),
        (second_row, fallback, {"is_exploration": False, "input_tokens": 950, "output_tokens": None, "grader": None}),
    ):
        estimates = {"expected_quality": source.expected_quality, "expected_cost": source.expected_cost}
        assert row == row | shared_fields | fields | estimates | {"model": source.model}


def test_each_grader_has_its_own_row(open_router, directory):
    router = open_router()
    decision_id = router.route(EMBEDDINGS[0]).decision_id
    for quality, grader in 2 * [(1, "judge"), (0.5, None)]:
        router.record_feedback(decision_id, quality, 0, grader=grader)
    assert [(row["quality"], row["grader"]) for row in read_feedback_rows(directory)] == [(1, "judge"), (0.5, None)]


def test_feedback_is_stored_30_days_later_without_the_audit_log_or_the_table(open_router, directory, monkeypatch):
    router = open_router()
    monkeypatch.setattr(engine, "get_time_ms", lambda: int(1000 * (time.time() - 30 * 86400)))
    decision, batch = router.route(EMBEDDINGS[0]), router.route_batch(EMBEDDINGS)
    router.close()
    shutil.rmtree(directory / "audit")
    shutil.rmtree(directory / "tables")
    for decision_id in 2 * [decision.decision_id, batch.get_decision_id(399)]:
        router.record_feedback(decision_id, 1, 0)
    assert [row["model"] for row in read_feedback_rows(directory)] == [decision.model, batch.models[399]]


def test_another_node_accepts_feedback_if_it_has_or_had_the_secret(publisher, open_router, directory, tmp_path):
    decision, other_directory = open_router(feedback_secret=b"old").route(EMBEDDINGS[0]), tmp_path / "other"
    publisher.publish_table(6, models=decision.fallback_models)

    def send_feedback(secret, model=None):
        keywords = {"floor_directory": tmp_path / "floor", "feedback_secret": secret}
        with Router(publisher.credentials, other_directory, **keywords) as router:
            router.record_feedback(decision.decision_id, 1, 0, model)

    with pytest.raises(NotFoundError, match="deciding node's token"):
        send_feedback(b"new")
    send_feedback(b"old")
    send_feedback(b"new", decision.fallback_models[0])
    estimates = [(row["model"], row["expected_quality"]) for row in read_feedback_rows(other_directory)]
    assert estimates == [(decision.model, decision.expected_quality), (decision.fallback_models[0], None)]


def test_credentials_alone_do_not_decrypt_a_decision_id(publisher, open_router, directory, tmp_path):
    decision_id = open_router().route(EMBEDDINGS[0]).decision_id
    for secret in (None, publisher.credentials.token.encode()):
        keywords = {"floor_directory": tmp_path / "floor", "feedback_secret": secret}
        with Router(publisher.credentials, tmp_path / "operator", **keywords) as router, pytest.raises(NotFoundError):
            router.record_feedback(decision_id, 1, 0)


def test_callers_token_alone_does_not_decrypt_a_decision_id(publisher, open_router, directory):
    parts = parse_decision_id(open_router(feedback_secret=b"token").route(EMBEDDINGS[0]).decision_id)
    assert decrypt_token(map(derive_key_tree, derive_earlier_keys(b"token")), *parts) is None
    assert decrypt_token([derive_key_tree(keys.derive_key(b"token", publisher.credentials.public_key))], *parts)
    assert keys.derive_key(b"token", "key").hex().startswith("7fd17b0d5b276b75")


def test_id_of_release_0_3_0_is_accepted_with_the_token(publisher, open_router, directory, monkeypatch):
    earlier_key = hashlib.scrypt(b"token", salt=b"fedrouter decision ID, format 1", n=2**13, r=8, p=1, dklen=32)
    with monkeypatch.context() as patch:
        patch.setattr(keys, "derive_key", lambda secret, public_key: earlier_key)
        with open_router(feedback_secret=b"token") as router:
            decision = router.route(EMBEDDINGS[0])
    shutil.rmtree(directory)
    assert open_router(feedback_secret=b"token").record_feedback(decision.decision_id, 1, 0).model == decision.model


def test_key_that_a_full_disk_refused_is_stored_once_there_is_space(open_router, directory, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(key_directory, "write_file_atomically", fail_writing)
        router = open_router()
        decision = router.route(EMBEDDINGS[0])
    wait_until(lambda: router.table and key_directory.KeyDirectory(directory).load_keys(), timeout_seconds=20)
    router.close()
    shutil.rmtree(directory / "audit")
    assert open_router().record_feedback(decision.decision_id, 1, 0).model == decision.model


@pytest.mark.parametrize("fields", [{"matter": "7"}, {"client": "Beta"}, {"input_tokens": 6}, {"output_tokens": 9}])
def test_repeat_with_another_label_or_token_count_is_a_conflict(open_router, directory, fields):
    router = open_router()
    decision_id = router.route(EMBEDDINGS[0], input_tokens=5).decision_id
    for client in ("Acme", "ACME", None):
        router.record_feedback(decision_id, 1, 0, client=client)
    with pytest.raises(ConflictError):
        router.record_feedback(decision_id, 1, 0, **fields)


def test_short_or_truncated_id_gives_the_same_row_and_cannot_drop_a_label(open_router, directory):
    router, rows = open_router(), []
    decision_id = router.route(EMBEDDINGS[0], matter="7", input_tokens=5).decision_id
    for variant in (decision_id, decision_id[:64], get_short_decision_id(decision_id)):
        with pytest.raises(ConflictError, match="matter"):
            router.record_feedback(variant, 1, 0, matter="8" if variant == decision_id else None)
        router.record_feedback(variant, 1, 0, matter="7")
        rows += read_feedback_rows(directory)
        shutil.rmtree(directory / "feedback")
    assert rows == 3 * rows[:1]


@pytest.mark.parametrize("fault", ["deleted index", "damaged index", "shorter file", "other file"])
def test_each_evaluation_is_stored_once_whatever_happened_to_the_index(open_router, directory, fault):
    router = open_router()
    decision_ids = router.route_batch(EMBEDDINGS[:10]).decision_ids
    for decision_id in decision_ids[:8]:
        router.record_feedback(decision_id, 1, 0)
    files._close_indexes()
    (path,), (index_path,) = (directory / "feedback").iterdir(), (directory / "feedback-index").iterdir()
    lines = path.read_bytes().splitlines(keepends=True)
    if fault == "deleted index":
        shutil.rmtree(index_path.parent)
    elif fault == "damaged index":
        index_path.write_bytes(b"x" * 8192)
    else:
        path.write_bytes(b"".join(lines[:3] if fault == "shorter file" else lines[::-1]))
    for decision_id in decision_ids[::-1]:
        router.record_feedback(decision_id, 1, 0)
    query_ids = sorted(row["query_id"] for row in read_feedback_rows(directory))
    assert query_ids == list(map(get_short_decision_id, decision_ids))


def test_threads_and_forked_processes_store_each_evaluation_once(open_router, directory):
    router = open_router()
    decision_ids = router.route_batch(EMBEDDINGS[:60]).decision_ids

    def send_feedback():
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda decision_id: router.record_feedback(decision_id, 1, 0), decision_ids))

    router.record_feedback(decision_ids[0], 1, 0)
    process = multiprocessing.get_context("fork").Process(target=send_feedback)
    process.start()
    send_feedback()
    process.join()
    assert (process.exitcode, len(read_feedback_rows(directory))) == (0, 60)


def test_group_shares_one_flush_that_precedes_its_receipts(open_router, directory, monkeypatch):
    router = open_router()
    first_id, *decision_ids = router.route_batch(EMBEDDINGS[:51]).decision_ids
    router.record_feedback(first_id, 1, 0)
    (path,), flushed_sizes = (directory / "feedback").iterdir(), []

    def record_flush(descriptor):
        if os.path.samestat(os.fstat(descriptor), path.stat()):
            flushed_sizes.append(path.stat().st_size)

    async def send_group():
        group = [Feedback(decision_id, 1, 0) for decision_id in ("malformed", *decision_ids, decision_ids[0])]
        calls = map(router.record_feedback_async, [*group, Feedback(decision_ids[0], 0.5, 0)])
        with router._feedback_queue._log._mutex:  # The log's thread takes no group until every call has queued.
            outcomes = asyncio.gather(*calls, return_exceptions=True)
            await asyncio.sleep(0)
        return await outcomes

    monkeypatch.setattr(os, "fsync", record_flush)
    first_error, *receipts, last_error = asyncio.run(send_group())
    assert (type(first_error), type(last_error)) == (InvalidInputError, ConflictError)
    assert [receipt.decision_id for receipt in receipts] == [*decision_ids, decision_ids[0]]
    assert (len(read_feedback_rows(directory)), flushed_sizes) == (51, [path.stat().st_size])


def test_default_exploration_runs_only_while_the_node_receives_feedback(open_router, directory):
    router, embeddings = open_router(), create_embeddings(10_000)
    batch = router.route_batch(embeddings)
    assert not batch.exploration_indices and (directory / "feedback").is_dir()
    router.record_feedback(batch.get_decision_id(0), 1, 0)
    # The table declines most of the randomly placed offers.
    traffic = np.tile(embeddings, (20, 1))
    assert 0 < len(router.route_batch(traffic[:50_000]).exploration_indices) <= 1000
    assert 0 < len(open_router(max_exploration_rate=0.005).route_batch(traffic).exploration_indices) <= 1000
    assert not router.route_batch(embeddings, explore=False).exploration_indices
    assert not any(router.route(embedding, explore=False).is_exploration for embedding in embeddings)
    assert not open_router(exploration_rate=0).route_batch(embeddings).exploration_indices
    os.utime(directory / "feedback-index", (0, 0))
    assert not open_router().route_batch(embeddings).exploration_indices


def test_damaged_node_files_are_not_the_error_of_a_short_ids_sender(open_router, directory):
    router = open_router()
    decision_id = get_short_decision_id(router.route(EMBEDDINGS[0]).decision_id)
    router.close()
    content = (table_path := directory / "tables/5.table").read_bytes()
    table_path.write_bytes(content[:-1])
    with pytest.raises(RetryLaterError, match="table file"):
        router.record_feedback(decision_id, 0.5, 0.01)
    table_path.write_bytes(content)
    router.record_feedback(decision_id, 0.5, 0.01)
    segment_path = list_segments(directory)[0].get_path(directory)
    segment_path.write_bytes(b"?" + segment_path.read_bytes()[1:])
    with pytest.raises(NotFoundError, match="damaged"):
        router.record_feedback(decision_id, 0.5, 0.01)


@pytest.mark.parametrize("function", ["audit.reader.read_records", "storage.log_files.write_content"])
def test_feedback_can_be_retried_after_a_disk_error(open_router, directory, monkeypatch, function):
    router = open_router()
    decision_id = get_short_decision_id(router.route(EMBEDDINGS[0]).decision_id)
    with monkeypatch.context() as patch, pytest.raises(RetryLaterError, match="No space left"):
        patch.setattr(f"fedrouter.router.{function}", fail_writing)
        router.record_feedback(decision_id, 0.5, 0.01)
    router.record_feedback(decision_id, 0.5, 0.01)
    assert [row["query_id"] for row in read_feedback_rows(directory)] == [decision_id]


def test_feedback_becomes_one_row_per_decision_and_model(open_router, directory):
    embedding = create_embeddings(1)[0]
    router, other_router = open_router(), open_router()
    decision = router.route(embedding)
    assert router.record_feedback(decision.decision_id, 0.8, 0.01).model == decision.model
    (path,) = (directory / "feedback").iterdir()
    with path.open("ab") as file:
        file.write(b'{"query_id": "cut short by a cra')
    other_router.record_feedback(decision.decision_id, 0.8, 0.01)
    other_router.record_feedback(decision.decision_id, 0.5, 0.02, decision.fallback_models[0])
    with pytest.raises(ConflictError):
        router.record_feedback(decision.decision_id, 0.1, 0.02, decision.fallback_models[0])
    for arguments in ((1.5, 0.01), (0.5, -1), (float("nan"), 0.01), (0.5, 0.01, "auto")):
        with pytest.raises(InvalidInputError):
            router.record_feedback(decision.decision_id, *arguments)
    rows = [json.loads(line) for line in path.read_text().splitlines()]
    assert [(row["model"], row["quality"]) for row in rows] == [
        (decision.model, 0.8),
        (decision.fallback_models[0], 0.5),
    ]
    stored_embedding = np.frombuffer(base64.b64decode(rows[0]["embedding"]), "<f4")
    assert stored_embedding @ embedding / np.linalg.norm(embedding) == pytest.approx(1, abs=1e-4)


def test_feedback_of_an_excluded_client_is_left_out_of_the_log(publisher, open_router, directory, tmp_path):
    router, table = open_router(), publisher.tables[5]
    for embedding, quality, client in zip(create_embeddings(2), (0.25, 0.5), ("acme", "other"), strict=True):
        router.record_feedback(router.route(embedding).decision_id, quality, 0.01, client=client)
    (tmp_path / "log.toml").write_text('[exclude]\nclients = ["acme"]\n')
    log = open_log(directory / "feedback", tmp_path / "log.toml")
    assert [batch.quality.tolist() for batch in log.read_batches(table.models, table.embedding_space)] == [[0.5]]


def test_bytes_of_the_token_file_give_the_servers_key(open_router, directory):
    with open_router(feedback_secret=b"token\n") as router:
        decision = router.route(EMBEDDINGS[0])
    shutil.rmtree(directory)
    assert open_router(feedback_secret=b"token").record_feedback(decision.decision_id, 1, 0).model == decision.model


def test_rows_that_a_crash_has_torn_outlast_no_erasure(open_router, directory):
    router = open_router()
    for embedding, matter in zip(EMBEDDINGS, "1232", strict=False):
        router.record_feedback(router.route(embedding, matter=matter).decision_id, 1, 0.01)
    (path,) = (directory / "feedback").iterdir()
    rows = path.read_bytes().splitlines(keepends=True)
    path.write_bytes(rows[0] + bytes(100) + rows[1][100:] + rows[2] + rows[3][:-100])
    erase_label(directory, "matter", "2")
    assert path.read_bytes().split() == (rows[0] + rows[2]).split()
    router.record_feedback(router.route(EMBEDDINGS[5], matter="4").decision_id, 1, 0.01)
    assert [row["matter"] for row in read_feedback_rows(directory)] == list("134")


def test_feedback_expires_without_a_further_grade(publisher, open_router, tmp_path):
    publisher.publish_table(5)
    with open_router() as router:
        router.record_feedback(router.route(create_embeddings(1)[0]).decision_id, 1, 0)
    (path,), write_time = tmp_path.glob("data/feedback/*.jsonl"), time.time() - 40 * 86_400
    os.utime(path := path.rename(path.with_stem("2020-01-01")), (write_time, write_time))
    open_router(feedback_retention_days=7)
    wait_until(lambda: not path.exists())
