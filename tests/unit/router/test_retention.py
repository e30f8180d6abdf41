"""Rounds with a new table and a new blend each, on a simulated clock."""

import contextlib
import functools
import os
import shutil
import time
from unittest import mock

import pytest

from fedrouter.errors import NotFoundError
from fedrouter.firm_store import audit, files
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import delete_old_segments, list_rotated_streams, list_segments
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.feedback.decision_ids import get_blend_prefix
from fedrouter.router.feedback.recorder import FeedbackLog
from fedrouter.router.messages import Feedback
from fedrouter.router.options import RouteOptions
from fedrouter.router.queries import Query
from fedrouter.router.settings import FEEDBACK_WINDOW_SECONDS, NodeSettings
from fedrouter.router.shared_store.audit import AuditUploader, StoredSegments
from fedrouter.router.shared_store.tables import load_stored_table, record_table
from fedrouter.router.state import retention
from fedrouter.router.state.counters import create_counters
from fedrouter.router.state.retention import RETAINED_BLEND_COUNT, DirectoryRetention
from fedrouter.router.state.retention_clock import RETENTION_CLOCK
from fedrouter.router.state.shared_state import ACTIVE_VERSION, COORDINATOR_TIME_MS, SharedState
from fedrouter.router.state.table_loader import TableLoader, load_served_table
from fedrouter.router.state.table_store import TableStore
from tests.support.cluster import wait_until
from tests.support.firm_store import run_statement
from tests.support.routing import create_blend, create_embeddings
from tests.support.samples import create_table_data
from tests.unit.router.test_stored_formats import FIXTURE_DIRECTORY

DAY_SECONDS = 86400
DIMENSION = 8


class SimulatedNode:
    """The node's own classes without its threads. The coordinator's time, over a year ago, is the simulated clock."""

    def __init__(self, publisher, directory, retention_days, store_url=None):
        self.publisher, self.directory, self.time = publisher, directory / "data", time.time() - 500 * DAY_SECONDS
        self.directory.mkdir()
        self.settings = NodeSettings(
            credentials=publisher.credentials, data_directory=self.directory, floor_directory=directory / "floor",
            audit_retention_days=retention_days, store_url=store_url,
        )  # fmt: skip
        self.state, self.loader = SharedState(self.settings), TableLoader(self.settings)
        self.tables = TableStore(self.directory, publisher.credentials.public_key)
        self.retention = DirectoryRetention(self.settings, self.state, self.tables)
        self.engine = DecisionEngine(self.settings, self.state, self.loader, create_counters(1)[0])
        self.uploader = AuditUploader(self.settings) if store_url else None
        self.decisions = []

    def run_round(self, seconds, clock_offset_seconds=0):
        """One decision has the new table and the previous blend, and one the new blend."""
        self.advance_clock(seconds)
        data = create_table_data(int(1000 * self.time), seed=len(self.decisions), dimension=DIMENSION)
        table = RoutingTable.from_bytes(data.to_bytes(self.publisher.private_key))
        if self.uploader:
            with mock.patch("fedrouter.router.shared_store.tables.get_time_ms", lambda: table.version):
                record_table(self.settings, table)
        self.tables.save_table(table.version, table.to_bytes())
        self.state.set_word(ACTIVE_VERSION, table.version)
        for blend in (None, create_blend(table, seed=len(self.decisions))):
            if blend:
                blend.save(self.directory / "firm.blend")
            self.loader.prepare_table(table)
            served_table = self.engine._switch_table(self.loader.load_table(table.version))
            query = Query(RouteOptions(), None, create_embeddings(1, DIMENSION, len(self.decisions))[0])
            self.decisions.append(self.engine.flush_decision(self.engine.route_queries(served_table, [query])[0]))
        paths = [segment.get_path(self.directory) for segment in list_segments(self.directory)[-3:]]
        for path in paths:
            os.utime(path, (self.time + clock_offset_seconds,) * 2)
        if self.uploader:
            self.uploader.upload_segments()
            for _ in range(2):
                self.uploader.delete_expired_records()
        for _ in range(3):
            self.retention.delete_old_files()

    def advance_clock(self, seconds):
        self.time += seconds
        self.state.set_word(COORDINATOR_TIME_MS, int(1000 * self.time))

    def count_files(self):
        patterns = "audit/*.audit", "tables/*", "blends/*.blend", "blends/*.table", "prepared/*"
        return [len(list(self.directory.glob(pattern))) for pattern in patterns]

    def replay_directory(self):
        """Without a coordinator, which could supply a missing table."""
        credentials = self.publisher.credentials
        with mock.patch("fedrouter.router.state.table_loader.fetch_table_data", side_effect=AssertionError):
            return replay_log(self.directory, functools.partial(load_served_table, self.directory, credentials))

    def close(self):
        self.engine.close()
        self.state.close()
        self.settings.store.close()


@pytest.fixture
def open_node(publisher, tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda *options: stack.enter_context(contextlib.closing(SimulatedNode(publisher, tmp_path, *options)))


def test_directory_stops_growing_and_its_whole_retention_replays(open_node):
    node, counts = open_node(10), []
    for _ in range(50):
        node.run_round(DAY_SECONDS / 2 + 1)
        counts.append(node.count_files())
    assert counts[25:] == [[41, 21, RETAINED_BLEND_COUNT, 11, 2]] * 25
    report = node.replay_directory()
    assert (report.is_verified, report.replayed_count, [gap.cause for gap in report.gaps]) == (True, 41, ["rotated"])
    decision = node.decisions[-40]
    assert not (node.directory / f"blends/{decision.blend_digest}.blend").exists()
    table = node.loader.find_table(decision.table_version, get_blend_prefix(decision.blend_digest))
    assert (table.version, table.blend_digest) == (decision.table_version, decision.blend_digest)


def test_records_expire_without_a_further_round(open_node):
    node = open_node(10)
    for _ in range(3):
        node.run_round(300)
    for days, expected_count in ((9.9, 6), (0.2, 1)):  # The last segment is open.
        node.advance_clock(days * DAY_SECONDS)
        node.retention.delete_old_files()
        assert len(list_segments(node.directory)) == expected_count


def test_node_clock_that_was_behind_deletes_no_record(open_node):
    node = open_node(10)
    for offset_seconds in (-100 * DAY_SECONDS, -100 * DAY_SECONDS, 0):
        node.run_round(300, offset_seconds)
    assert node.replay_directory().replayed_count == 6


@pytest.mark.replicated
def test_clock_that_is_set_back_shortens_no_retention_of_an_old_table(open_node, postgres_database_url):
    def route_query():
        query = Query(RouteOptions(), None, create_embeddings(1, DIMENSION)[0])
        node.engine.flush_decision(node.engine.route_queries(node.engine.get_table(), [query])[0])

    def count_records():
        node.uploader.upload_segments()
        node.uploader.delete_expired_records()
        DirectoryRetention(node.settings, node.state, node.tables).delete_old_files()
        store = node.settings.store
        report = replay_log(
            StoredSegments(store), functools.partial(load_stored_table, store, node.settings.credentials)
        )
        return node.replay_directory().replayed_count, report.replayed_count

    node, slow_time = open_node(10, postgres_database_url), time.time() - 40 * DAY_SECONDS
    node.run_round(0)
    node.advance_clock(time.time() - node.time)
    route_query()
    assert count_records() == (2, 2)
    with mock.patch("time.time", lambda: slow_time), mock.patch("time.time_ns", lambda: int(1e9 * slow_time)):
        route_query()
        node.engine._switch_table(node.loader.load_table(node.engine.get_table().version))  # Starts a segment.
        route_query()
        node.engine.audit_writer.log.close()
        node.retention.delete_old_files()  # Moves the files' times back to the slow clock.
    RETENTION_CLOCK.trust_wall_clock()  # As a day after the correction, or on another machine.
    assert {round(path.stat().st_mtime - slow_time) for path in node.directory.glob("audit/*.audit")} == {0}
    assert count_records() == (4, 4)


def test_records_of_an_earlier_release_never_expire(open_node):
    node = open_node(10)
    for path in (FIXTURE_DIRECTORY / "data-v4/audit").glob("*.audit"):
        os.utime(shutil.copyfile(path, node.directory / "audit" / path.name), (1, 1))
    segments = list_segments(node.directory)
    node.advance_clock(499 * DAY_SECONDS)
    node.retention.delete_old_files()
    assert list_segments(node.directory) == segments != []


def test_blend_stays_until_its_tables_are_stored(open_node):
    node = open_node(30)
    with mock.patch.object(retention, "save_blended_table") as save_table:  # As on a full disk.
        for _ in range(RETAINED_BLEND_COUNT + 1):
            node.run_round(10)
    assert (node.count_files()[2], save_table.call_count) == (RETAINED_BLEND_COUNT + 1, 2)
    node.advance_clock(3601)
    for _ in range(3):
        node.retention.delete_old_files()
    assert node.count_files()[2:4] == [RETAINED_BLEND_COUNT, 2]
    assert node.replay_directory().is_verified


@pytest.mark.replicated
def test_store_stops_growing_and_its_whole_retention_replays(open_node, postgres_database_url):
    node, counts = open_node(10, postgres_database_url), []
    store, window_count = node.settings.store, FEEDBACK_WINDOW_SECONDS // (2 * DAY_SECONDS) + 1
    for _ in range(30):
        node.run_round(2 * DAY_SECONDS + 1)
        counts.append((len(StoredSegments(store).list_segments()), len(store.run(files.list_file_names, ""))))
    assert {count for count, _ in counts[window_count:]} == {11}
    assert max(count for _, count in counts) <= window_count + 13
    load_table = functools.partial(load_stored_table, store, node.publisher.credentials)
    report = replay_log(StoredSegments(store), load_table)
    assert (report.is_verified, report.replayed_count) == (True, 11)


@pytest.mark.replicated
def test_store_keeps_the_records_of_a_node_with_a_slow_clock_and_no_coordinator(open_node, postgres_database_url):
    node, slow_time = open_node(10, postgres_database_url), time.time() - 40 * DAY_SECONDS
    node.run_round(0)
    node.state.set_word(COORDINATOR_TIME_MS, 5000)  # The running time.
    with mock.patch("time.time", lambda: slow_time), mock.patch("time.time_ns", lambda: int(1e9 * slow_time)):
        table = node.engine._switch_table(node.loader.load_table(node.engine.get_table().version))
        query = Query(RouteOptions(), None, create_embeddings(1, DIMENSION)[0])
        node.engine.flush_decision(node.engine.route_queries(table, [query])[0])
        os.utime((segment := list_segments(node.directory)[-1]).get_path(node.directory), (slow_time, slow_time))
        node.uploader.upload_segments()
    statement = f"SELECT expiry_ms / 1000 FROM audit_segments WHERE name = '{segment.get_name()}'"
    assert run_statement(postgres_database_url, statement)[0][0] > time.time() + 9 * DAY_SECONDS


def test_restarts_repeat_no_label_set(publisher, open_router, tmp_path):
    publisher.publish_table(1)
    for client in ("Acme; Beta", "Acme; Beta", "Acme; Gamma", "Acme; Beta"):
        with open_router() as router:
            router.route(create_embeddings(1)[0], client=client)
    assert len((tmp_path / "data/audit/label-sets.1").read_bytes().strip().splitlines()) == 2


@pytest.mark.parametrize(("free_gib", "deleted_count"), [(2.5, 0), (2, 1), (0, 2)])
def test_default_settings_keep_two_hours_of_a_busy_node_if_as_much_space_stays_free(
    open_node, monkeypatch, free_gib, deleted_count
):
    node = open_node(30)
    for _ in range(3):
        node.run_round(3600)
    for segment in (segments := list_segments(node.directory))[:2]:
        os.truncate(segment.get_path(node.directory), 3600 * 1000 * 360)  # An hour at 1,000 decisions a second.
    monkeypatch.setattr(shutil, "disk_usage", lambda _: mock.Mock(free=int(free_gib * 2**30)))
    for segment in segments:
        os.utime(segment.get_path(node.directory), (node.time, node.time))
    DirectoryRetention(node.settings, node.state, node.tables).delete_old_files()
    assert list_segments(node.directory) == segments[deleted_count:]


def test_grade_by_short_id_lists_the_audit_directory_only_for_a_new_segment(open_node):
    def grade_decisions(decisions):
        short_ids = [decision.decision_id.partition(".")[0] for decision in decisions]
        with mock.patch("fedrouter.router.audit.segments.list_segments", wraps=list_segments) as list_function:
            outcomes = log.record_group([Feedback(decision_id=value, quality=0.5, cost=0.1) for value in short_ids])
        return [getattr(outcome, "model", type(outcome)) for outcome in outcomes], list_function.call_count

    node = open_node(30)
    log = FeedbackLog(node.settings, node.loader)
    for _ in range(3):
        node.run_round(60)
        assert grade_decisions(node.decisions) == ([decision.model for decision in node.decisions], 1)
    list_segments(node.directory)[0].get_path(node.directory).unlink()
    assert grade_decisions(node.decisions[:2])[0] == [NotFoundError, node.decisions[1].model]
    missing_decisions = [node.decisions[0], mock.Mock(decision_id=f"{'0' * 20}-0")]
    wait_until(lambda: grade_decisions(missing_decisions) == ([NotFoundError] * 2, 0))
    node.run_round(60)
    assert grade_decisions(node.decisions[-1:]) == ([node.decisions[-1].model], 1)


def test_expired_streams_leave_nothing_behind(open_node):
    node = open_node(1)
    node.run_round(0)
    node.engine.close()
    os.utime(list_segments(node.directory)[-1].get_path(node.directory), (node.time,) * 2)  # Closing has written it.
    node.advance_clock(100 * DAY_SECONDS)
    node.retention.delete_old_files()
    assert not any(path.stat().st_size for path in node.directory.glob("audit/*"))
    assert [(gap.stream_id, gap.cause) for gap in node.replay_directory().gaps] == [("*", "rotated")]


def test_list_of_rotated_streams_is_bounded_and_covers_every_stream(tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.router.audit.segments._MAX_ROTATED_STREAMS_SIZE", 100)
    (tmp_path / "audit").mkdir()
    stream_ids = [f"{index:020x}" for index in range(12)]
    for count, stream_id in enumerate(stream_ids, 1):
        (tmp_path / "audit" / f"{stream_id}-0-1.audit").write_bytes(b"records")
        assert delete_old_segments(tmp_path, 0) == []
        start = (count - 1) // 5 * 5
        assert list_rotated_streams(tmp_path) == {*stream_ids[start:count], *"*"[:start]}


@pytest.mark.replicated
def test_fast_clock_of_the_store_extends_no_retention(open_node, postgres_database_url, monkeypatch):
    monkeypatch.setattr(audit.get_server_time_ms, "function", lambda _: int(1000 * (time.time() + 400 * DAY_SECONDS)))
    node = open_node(10, postgres_database_url)
    node.run_round(time.time() - node.time)
    ((expiry_ms,),) = run_statement(postgres_database_url, "SELECT max(expiry_ms) FROM audit_segments")
    assert expiry_ms / 1000 < time.time() + 11 * DAY_SECONDS
