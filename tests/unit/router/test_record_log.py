"""One fault suite for every log on `router.storage`, through a thread and through an event loop."""

import asyncio
import contextlib
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from fedrouter.errors import InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.router.audit import writer
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.messages import Feedback
from fedrouter.router.state.counters import create_counters, is_refusing_decisions
from fedrouter.router.storage import log_files, record_log
from tests.support.cluster import wait_until
from tests.support.embedder import get_test_spec
from tests.support.routing import create_embeddings, fail_writing, read_feedback_rows, stall_function

EMBEDDINGS = create_embeddings(200)


class AuditLog:
    """`append` and `append_async` return the ID of an acknowledged record."""

    def __init__(self, router, publisher):
        self.router, self.publisher = router, publisher

    def append(self):
        return self.router.route(EMBEDDINGS[0]).decision_id

    async def append_async(self):
        return (await self.router.route_async(EMBEDDINGS[0])).decision_id

    def has_record(self, decision_id):
        with contextlib.suppress(NotFoundError):
            return bool(find_record(self.router.data_directory, decision_id))
        return False

    def count_intact_records(self):
        report = replay_log(self.router.data_directory, lambda *key: self.publisher.tables[5])
        assert report.is_verified
        return report.replayed_count


class FeedbackLog:
    def __init__(self, router, publisher):
        self.router, self.decision_ids = router, iter(router.route_batch(create_embeddings(5000)).decision_ids)

    def append(self):
        return self.router.record_feedback(next(self.decision_ids), 1, 0).decision_id

    async def append_async(self):
        return (await self.router.record_feedback_async(Feedback(next(self.decision_ids), 1, 0))).decision_id

    def has_record(self, decision_id):
        rows = read_feedback_rows(self.router.data_directory)
        return [row["query_id"] for row in rows].count(get_short_decision_id(decision_id)) == 1

    def count_intact_records(self):
        return len(read_feedback_rows(self.router.data_directory))


@pytest.fixture(params=[AuditLog, FeedbackLog])
def log(request, publisher, open_router, monkeypatch):
    monkeypatch.setattr(writer, "_RETRY_SECONDS", 0)
    publisher.publish_table(5)
    return request.param(open_router(on_audit_failure="block"), publisher)


@pytest.fixture(params=["thread", "event_loop"])
def append(request, log):
    return log.append if request.param == "thread" else lambda: asyncio.run(log.append_async())


def try_append(append):
    with contextlib.suppress(RetryLaterError):
        return append()


def tear_write(file, offset, content):
    fail_writing(os.pwrite(file.fileno(), content[: len(content) // 2], offset))


FAULTS = {
    "full_disk": lambda: mock.patch.object(log_files, "write_content", fail_writing),
    "torn_write": lambda: mock.patch.object(log_files, "write_content", tear_write),
    "failed_flush": lambda: mock.patch.object(os, "fsync", side_effect=OSError(errno.EIO, "Input/output error")),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_failed_write_is_refused_and_leaves_only_acknowledged_records(log, append, fault):
    record_ids = [append()]
    with FAULTS[fault]():
        for _ in range(3):
            with pytest.raises(RetryLaterError, match="cannot be written"):
                append()
    record_ids += [append(), append()]
    assert all(map(log.has_record, record_ids)) and log.count_intact_records() == 3


def test_short_writes_are_completed(log, append, monkeypatch):
    monkeypatch.setattr(os, "pwrite", lambda file, data, offset, pwrite=os.pwrite: pwrite(file, data[:150], offset))
    assert all(map(log.has_record, [append(), append()])) and log.count_intact_records() == 2


@pytest.mark.parametrize("function", ["write_content", "flush_file"])
def test_stalled_disk_refuses_records_until_it_recovers(log, append, function):
    record_ids = [append()]
    with mock.patch.object(record_log, "FLUSH_TIMEOUT_SECONDS", 0.1), stall_function(log_files, function):
        for _ in range(200):  # Only the first waits.
            with pytest.raises(RetryLaterError, match="disk has stalled"):
                append()
    record_ids.append(wait_until(lambda: try_append(append)))
    assert all(map(log.has_record, record_ids)) and log.count_intact_records() == 3


def test_event_loop_runs_during_a_flush_and_its_callers_share_the_next(log):
    async def append_records():
        with stall_function(log_files, "flush_file"):
            tasks = [asyncio.create_task(log.append_async()) for _ in range(100)]
            await asyncio.sleep(0.1)
            assert not any(task.done() for task in tasks)
            tasks.pop(0).cancel()
        return await asyncio.gather(*tasks)

    log.append()
    with mock.patch.object(log_files, "flush_file", wraps=log_files.flush_file) as flush_file:
        record_ids = asyncio.run(append_records())
    assert all(map(log.has_record, record_ids)) and flush_file.call_count <= 2


def test_threads_with_their_own_event_loops_share_a_log(log):
    async def append_records():
        return [await log.append_async() for _ in range(20)]

    with ThreadPoolExecutor(4) as executor:
        record_ids = {
            value for values in executor.map(asyncio.run, [append_records() for _ in "abcd"]) for value in values
        }
    assert len(record_ids) == log.count_intact_records() == 80


def test_blocked_event_loop_does_not_pass_for_a_stalled_disk(log):
    async def append_record():
        with stall_function(log_files, "flush_file"):
            task = asyncio.create_task(log.append_async())
            await asyncio.sleep(0)
            time.sleep(1.5 * record_log.REFUSAL_TICK_COUNT * 0.2 / record_log.TIMEOUT_TICK_COUNT)
            await asyncio.sleep(0.02)
        return await task

    with mock.patch.object(record_log, "FLUSH_TIMEOUT_SECONDS", 0.2):
        assert log.has_record(asyncio.run(append_record()))


def test_asynchronous_calls_give_the_decisions_and_errors_of_the_synchronous_ones(publisher, open_router):
    table = publisher.publish_table(5, embedder=get_test_spec())
    router, embedding = open_router(), create_embeddings(1, table.embedding_space.dimension)[0]
    for name, query in (("route", embedding), ("route_text", "Draft a lease")):
        expected = getattr(router, name)(query, 3.0, allowed_models=["b", "c"])
        decision = asyncio.run(getattr(router, f"{name}_async")(query, 3.0, allowed_models=["b", "c"]))
        assert (decision.model, decision.expected_cost) == (expected.model, expected.expected_cost)
        assert find_record(router.data_directory, decision.decision_id)
        with pytest.raises(InvalidInputError):
            asyncio.run(getattr(router, f"{name}_async")(None))


@pytest.mark.parametrize(("policy", "expected"), [("drop", False), ("block", True)])
def test_node_is_not_ready_if_a_full_disk_refuses_its_decisions(publisher, open_router, policy, expected):
    publisher.publish_table(5)
    counters = create_counters(2)
    router = open_router(on_audit_failure=policy, counters=counters[1])
    assert not is_refusing_decisions(counters)
    with FAULTS["full_disk"]():
        try_append(lambda: router.route(EMBEDDINGS[0]))
    assert is_refusing_decisions(counters) == expected
