"""`client erase` reaches the feedback, the audit log and the blends of a running node."""

import concurrent.futures
import json
import os
import shutil
import time
from datetime import UTC, datetime, timedelta

import msgspec
import numpy as np
import pytest

import fedrouter
from fedrouter.client.logs import open_log
from fedrouter.errors import InvalidInputError, NoEligibleModelError, NotFoundError
from fedrouter.formats.erasure_log import create_erasure_entry, resolve_links
from fedrouter.formats.identifiers import get_short_decision_id, hash_identifier
from fedrouter.policy.table.blend import Blend, BlendHeader, load_blend
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import list_segments
from fedrouter.router.erasure.blends import BlendFilter, erase_blend_rows
from fedrouter.router.erasure.follower import apply_erasure, list_node_stores, lock_erasures
from fedrouter.router.erasure.records import AuditStore, FeedbackStore
from fedrouter.router.erasure.unattributed import find_unattributed_records
from fedrouter.router.state.retention_clock import RETENTION_CLOCK
from fedrouter.router.state.table_loader import load_served_table
from tests.support.client_logs import MODELS, create_rows
from tests.support.cluster import run_command, wait_until
from tests.support.erasure import erase_label
from tests.support.routing import read_feedback_rows

ROWS = create_rows(200)
ROWS.client[:3] = "Acme"
NEW_EMBEDDINGS = create_rows(2, seed=1).embedding


@pytest.fixture
def erase_client(publisher, tmp_path):
    publisher.publish_table(5, models=MODELS)
    fedrouter.summarize_log(ROWS, firm_id="firm", models=MODELS, state_directory=tmp_path / "state")
    options = "--state-directory", tmp_path / "state", "--data-directory", tmp_path / "data", "--client", "acme"
    options += ("--unattributed", "erase")
    return lambda *arguments: json.loads(run_command("client", "erase", *options, *arguments, "--json").stdout)


def save_blend(publisher, path):
    header = BlendHeader(MODELS, publisher.tables[5].embedding_space)
    queries = quantize_embeddings(ROWS.embedding.astype("f4"))
    Blend(header, queries, np.zeros(200, "u1"), ROWS.quality.astype("f4"), ROWS.cost.astype("f4")).save(path)
    return queries


def replay_directory(publisher, directory):
    report = replay_log(directory, lambda *key: load_served_table(directory, publisher.credentials, *key))
    gaps = [(gap.first_sequence, gap.count, gap.cause) for gap in report.gaps]
    return report.is_verified, report.replayed_count, gaps


@pytest.mark.parametrize(("content", "is_repaired"), [(None, True), (b"damaged", True), (b"", False)])
def test_new_table_repairs_a_stored_blend_unless_it_was_erased(open_router, publisher, tmp_path, content, is_repaired):
    publisher.publish_table(5, models=MODELS)
    save_blend(publisher, tmp_path / "firm.blend")
    router = open_router(blend_path=tmp_path / "firm.blend")
    (path,) = (tmp_path / "data/blends").iterdir()
    stored_content = path.read_bytes()
    path.unlink() if content is None else path.write_bytes(content)
    publisher.publish_table(6, models=MODELS)
    wait_until(lambda: router.table.version == 6)
    assert path.read_bytes() == (stored_content if is_repaired else b"")


def test_erasure_removes_feedback_rows_and_audited_queries(erase_client, open_router, publisher, tmp_path):
    router, directory = open_router(), tmp_path / "data"
    ids = [router.route(embedding).decision_id for embedding in (*ROWS.embedding[:10], *NEW_EMBEDDINGS)]
    # Index 0 is known only by its embedding, and index 10, which the ledger has not read, only by its label.
    for index, client in ((0, None), (5, "Beta"), (10, "Acme")):
        router.record_feedback(ids[index], quality=1, cost=0.01, client=client)
    queries = [(find_record(directory, entry).query + 128).astype(np.uint8).tobytes() for entry in ids]

    def find_stored_queries():
        content = b"".join(path.read_bytes() for path in (directory / "audit").iterdir())
        return [index for index, query in enumerate(queries) if query in content]

    preview = erase_client("--dry-run")
    assert find_stored_queries() == list(range(12))
    for report in (preview, erase_client()):
        assert (report["query_count"], report["feedback_row_count"], report["audit_record_count"]) == (3, 2, 4)
    assert find_stored_queries() == [3, 4, 5, 6, 7, 8, 9, 11]
    with pytest.raises(NotFoundError, match="erased"):
        router.record_feedback(ids[1], quality=1, cost=0.01)
    router.record_feedback(router.route(ROWS.embedding[20]).decision_id, quality=1, cost=0.01)
    log = open_log(directory / "feedback")
    assert sum(len(batch.cost) for batch in log.read_batches(MODELS, publisher.tables[5].embedding_space)) == 2
    assert replay_directory(publisher, directory) == (True, 9, [(0, 3, "erased"), (10, 1, "erased")])


def erase_matter(directories, matter, erase_unattributed=False):
    """Every query counts as similar to the erased ones."""
    stores = [store for directory in directories for store in list_node_stores(directory)]
    entry = resolve_links(create_erasure_entry({"matter": [matter]}), stores)
    stores = [store_type(path) for store_type in (AuditStore, FeedbackStore) for path in directories]
    others = find_unattributed_records(stores, entry, lambda embeddings, _: embeddings.any(axis=1))
    if erase_unattributed:
        entry = msgspec.structs.replace(entry, decision_digests=entry.decision_digests | others.decision_digests)
    names = "feedback", "audit"
    counts = [sum(store.find_records(entry).record_count for store in stores if store.name == name) for name in names]
    with lock_erasures(directories):
        apply_erasure(entry, {directory: list_node_stores(directory) for directory in directories})
    return *counts, *msgspec.structs.astuple(others)[:3]


@pytest.mark.parametrize("is_request_labelled", [True, False])
def test_same_query_of_another_matter_is_kept(open_router, publisher, tmp_path, is_request_labelled):
    publisher.publish_table(5)
    router, directories = open_router(feedback_secret=b"shared"), [tmp_path / "data", tmp_path / "other"]
    keywords = {"floor_directory": tmp_path / "floor", "feedback_secret": b"shared"}
    with fedrouter.Router(publisher.credentials, directories[1], **keywords) as other_router:
        for matter in map(str, range(10)):
            decision = router.route(NEW_EMBEDDINGS[0], matter=matter if is_request_labelled else None)
            other_router.record_feedback(decision.decision_id, 1, 0, matter=matter)
    assert erase_matter(directories, "003", erase_unattributed=True) == (1, 1, 0, 0, [])
    assert [row["matter"] for row in read_feedback_rows(directories[1])] == list("012456789")
    assert replay_directory(publisher, directories[0]) == (True, 9, [(3, 1, "erased")])


def test_ungraded_and_refused_requests_are_erased_and_cannot_be_graded(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router, directory = open_router(), tmp_path / "data"
    batch = router.route_batch(NEW_EMBEDDINGS, client="Acme", matter="7")
    with pytest.raises(NoEligibleModelError):
        router.route(NEW_EMBEDDINGS[0], matter="7", max_cost=0)
    unlabelled_id = router.route(NEW_EMBEDDINGS[0], client="Acme").decision_id
    assert erase_matter([directory], "7") == (0, 3, 0, 1, [get_short_decision_id(unlabelled_id)])
    assert replay_directory(publisher, directory) == (True, 1, [(0, 3, "erased")])
    (path,) = (directory / "audit").iterdir()
    assert hash_identifier("matter", "7").to_bytes(8, "little") not in path.read_bytes()
    assert erase_matter([directory], "7", erase_unattributed=True)[:4] == (0, 1, 0, 1)
    for decision_id in (*batch.decision_ids, unlabelled_id):
        with pytest.raises(NotFoundError, match="erased"):
            router.record_feedback(decision_id, 1, 0)
    assert read_feedback_rows(directory) == []


def test_erasure_rewrites_a_blend_and_empties_its_stored_copy(erase_client, open_router, publisher, tmp_path):
    path = tmp_path / "firm.blend"
    queries = save_blend(publisher, path)
    with open_router(blend_path=path) as router:
        router.route_batch(NEW_EMBEDDINGS)
    report = erase_client("--blend", path)
    assert (report["blend_row_count"], report["served_blend_count"]) == (3, 1)
    np.testing.assert_array_equal(load_blend(path).queries, queries[3:])
    with open_router(blend_path=path) as router:
        router.route(NEW_EMBEDDINGS[0])
    assert not any(queries[0].tobytes() in entry.read_bytes() for entry in (tmp_path / "data/blends").iterdir())
    assert replay_directory(publisher, tmp_path / "data") == (True, 3, [])
    # An erasure by release 0.2, or on a full disk, leaves no blended table.
    (table_path,) = tmp_path.glob("data/blends/*.table")
    table_path.unlink()
    assert replay_directory(publisher, tmp_path / "data") == (True, 1, [(0, 2, "erased")])


def test_repeated_erasure_syncs_what_a_killed_run_has_written(open_router, publisher, tmp_path, monkeypatch):
    publisher.publish_table(5)
    directory, synced_inodes = tmp_path / "data", set()
    with open_router() as router:
        router.record_feedback(router.route(NEW_EMBEDDINGS[0]).decision_id, quality=1, cost=0.01)
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    assert not any(erase_label(directory, "client", "Acme").values())
    (feedback_path,), (segment,) = (directory / "feedback").glob("*.jsonl"), list_segments(directory)
    assert synced_inodes >= {feedback_path.stat().st_ino, segment.get_path(directory).stat().st_ino}


@pytest.mark.usefixtures("erase_client")
def test_label_of_only_a_feedback_row_is_not_reported_as_unmatched(open_router, tmp_path):
    router = open_router()
    router.record_feedback(router.route(NEW_EMBEDDINGS[0]).decision_id, quality=1, cost=0.01, matter="2041")
    options = "--state-directory", tmp_path / "state", "--data-directory", tmp_path / "data", "--unattributed=erase"
    # Only the ledger knows the query ID.
    identifiers = "--query-id", ROWS.query_id[0], "--matter", "2041", "--matter", "unknown"
    report = json.loads(run_command("client", "erase", *options, *identifiers, "--json").stdout)
    assert (report["feedback_row_count"], report["unmatched_identifier_count"]) == (1, 1)


def test_erasure_keeps_the_owner_and_mode_of_every_file(erase_client, open_router, publisher, tmp_path):
    queries, path = save_blend(publisher, tmp_path / "firm.blend"), tmp_path / "current.blend"
    path.symlink_to(tmp_path / "firm.blend")
    with open_router(blend_path=path) as router:
        router.record_feedback(router.route(ROWS.embedding[0]).decision_id, quality=1, cost=0.01)
    # Only root can give files to another user.
    owner = (12345, 23456) if os.geteuid() == 0 else (os.geteuid(), os.getegid())

    def list_files():
        entries = [path, *(tmp_path / "state").rglob("*"), *(tmp_path / "data").rglob("*")]
        return [entry for entry in entries if entry.is_file()]

    for entry in list_files():
        os.chown(entry, *owner)
        entry.chmod(0o640)
    report = erase_client("--blend", path)
    assert (report["served_blend_count"], report["feedback_row_count"], report["audit_record_count"]) == (1, 1, 1)
    statuses = [entry.stat() for entry in list_files()]
    assert {(status.st_uid, status.st_gid, status.st_mode & 0o777) for status in statuses} == {(*owner, 0o640)}
    np.testing.assert_array_equal(load_blend(tmp_path / "firm.blend").queries, queries[3:])


@pytest.mark.parametrize(("retention_days", "expected_ages"), [(None, [40, 20, 0]), (30, [20, 0])])
def test_feedback_files_expire_only_with_a_retention(open_router, publisher, tmp_path, retention_days, expected_ages):
    publisher.publish_table(5)
    router, directory = open_router(feedback_retention_days=retention_days), tmp_path / "data/feedback"
    names = {age: f"{(datetime.now(UTC) - timedelta(days=age)).date()}.jsonl" for age in (40, 20, 0)}
    for age in (40, 20):
        (directory / names[age]).touch()
        os.utime(directory / names[age], (0, time.time() - age * 86400))
    router.record_feedback(router.route(NEW_EMBEDDINGS[0]).decision_id, quality=1, cost=0.01)
    assert sorted(path.name for path in directory.iterdir()) == [names[age] for age in expected_ages]


def send_grade_with_clock_ahead(router, patch, day_count, running_day_count=0):
    """Advance the wall clock by `day_count`, of which `running_day_count` have really passed."""
    now, get_clock = time.time_ns() / 1e9 + day_count * 86400, time.clock_gettime_ns
    patch.setattr("fedrouter.router.engine.get_time_ms", lambda: int(1000 * now))
    patch.setattr(RETENTION_CLOCK, "__dict__", dict(vars(RETENTION_CLOCK)))  # Restored after the test.
    patch.setattr(time, "time", lambda: now)
    patch.setattr(time, "clock_gettime", lambda clock: get_clock(clock) / 1e9 + running_day_count * 86400)
    router.record_feedback(router.route(NEW_EMBEDDINGS[0]).decision_id, 1, 0)
    return len(read_feedback_rows(router.data_directory))


def send_grades_with_both_clocks(publisher, router, patch, steps):
    """Each step has the coordinator's offset in days, and the node's arguments of `send_grade_with_clock_ahead`."""
    for coordinator_day_count, *arguments in steps:
        publisher.clock_offset_seconds = coordinator_day_count * 86400
        publisher.wait_for_polls(3)
        yield send_grade_with_clock_ahead(router, patch, *arguments)


def test_clock_step_expires_feedback_only_once_it_has_lasted_a_day(open_router, publisher, monkeypatch):
    publisher.publish_table(5)
    router, steps = open_router(feedback_retention_days=30), [(0, 0), (32, 0), (33, 0), (2, 2), (40, 3), (42, 5)]
    steps = [(step[0], *step) for step in steps]  # The coordinator's clock confirms every step.
    assert list(send_grades_with_both_clocks(publisher, router, monkeypatch, steps)) == [1, 2, 3, 4, 5, 4]


def test_feedback_expires_on_time_while_the_coordinators_clock_is_ahead(open_router, publisher, monkeypatch):
    publisher.publish_table(5)
    router, steps = open_router(feedback_retention_days=7), [(42, 0, 0), (10, 10, 10)]
    assert list(send_grades_with_both_clocks(publisher, router, monkeypatch, steps)) == [1, 1]


def test_feedback_from_a_clock_that_was_behind_is_kept_for_the_whole_retention(open_router, publisher, monkeypatch):
    publisher.publish_table(5)
    router, steps = open_router(feedback_retention_days=7), [(10, 0, 0), (10, 10, 10), (30, 30, 30)]
    assert list(send_grades_with_both_clocks(publisher, router, monkeypatch, steps)) == [1, 2, 1]


@pytest.mark.parametrize("is_new_program", [False, True])
def test_node_that_starts_with_its_clock_ahead_keeps_its_feedback(open_router, publisher, monkeypatch, is_new_program):
    publisher.publish_table(5)
    with open_router() as router:
        for day_count in (0, 32):
            send_grade_with_clock_ahead(router, monkeypatch, day_count)
    if is_new_program:
        RETENTION_CLOCK.trust_wall_clock()
    assert send_grade_with_clock_ahead(open_router(feedback_retention_days=30), monkeypatch, 33) == 3


def test_feedback_expires_after_a_downtime_that_the_coordinator_confirms(open_router, publisher, monkeypatch):
    publisher.publish_table(5)
    with open_router() as router:
        send_grade_with_clock_ahead(router, monkeypatch, 0)
    publisher.clock_offset_seconds = 33 * 86400
    publisher.publish_table(6)
    router = open_router(feedback_retention_days=30)
    wait_until(lambda: router.table.version == 6)
    assert send_grade_with_clock_ahead(router, monkeypatch, 33, 33) == 1


def test_feedback_expires_during_an_outage_of_the_coordinator(open_router, publisher, monkeypatch):
    publisher.publish_table(5)
    router = open_router(feedback_retention_days=30)
    publisher.set_available(False)
    publisher.wait_for_polls()
    for day_count in (0, 33):
        send_grade_with_clock_ahead(router, monkeypatch, day_count, day_count)
    publisher.wait_for_polls()
    assert send_grade_with_clock_ahead(router, monkeypatch, 34, 34) == 2


def test_record_that_a_power_loss_has_torn_stays_a_gap_after_its_erasure(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    directory = tmp_path / "data"
    with open_router() as router:
        router.route(NEW_EMBEDDINGS[0], client="Acme")
    path = list_segments(directory)[0].get_path(directory)
    path.write_bytes(path.read_bytes()[:-100] + bytes(100))
    assert erase_label(directory, "client", "Acme")["audit"] == 1
    assert replay_directory(publisher, directory) == (True, 0, [(0, 1, "crash")])
    assert path.read_bytes().endswith(b"\x80" * 156 + bytes(100))


def test_late_grade_is_kept_for_the_whole_retention(open_router, publisher, tmp_path, monkeypatch):
    publisher.publish_table(5)
    router, directory = open_router(feedback_retention_days=30), tmp_path / "data"
    with monkeypatch.context() as patch:
        patch.setattr("fedrouter.router.engine.get_time_ms", lambda: int(1000 * (time.time() - 40 * 86400)))
        decisions = [router.route(NEW_EMBEDDINGS[0], matter=matter) for matter in "78"]
    for decision in (*decisions, router.route(NEW_EMBEDDINGS[0], matter="9")):
        router.record_feedback(decision.decision_id, 1, 0)
    assert [row["matter"] for row in read_feedback_rows(directory)] == list("789")
    router.close()  # It would delete the expired file.
    os.utime(path := min(directory.glob("feedback/*")), (0, 0))
    assert (erase_matter([directory], "7")[0], path.stat().st_mtime) == (1, 0)


def test_grade_without_the_label_cannot_bring_back_a_query_whose_audit_record_is_gone(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    with open_router() as router:
        router.record_feedback(decision_id := router.route(NEW_EMBEDDINGS[0]).decision_id, 1, 0, matter="7")
    shutil.rmtree(tmp_path / "data/audit")
    assert erase_matter([tmp_path / "data"], "7")[:2] == (1, 0)
    with pytest.raises(NotFoundError, match="was erased"):
        open_router().record_feedback(decision_id, 1, 0, grader="other")


@pytest.mark.parametrize("content", [None, b"damaged"])
def test_node_restarts_without_the_blend_that_it_has_served(open_router, publisher, tmp_path, content):
    publisher.publish_table(5, models=MODELS)
    with pytest.raises(InvalidInputError, match="cannot read blend"):
        open_router(blend_path=(path := tmp_path / "own.blend"))
    save_blend(publisher, path)
    with open_router(blend_path=path) as router:
        assert router.table.blend_digest
    path.unlink() if content is None else path.write_bytes(content)
    assert open_router(blend_path=path).route(NEW_EMBEDDINGS[0]).blend_digest is None


@pytest.mark.parametrize("name", ["state/firm.blend", "data/firm.blend", "data/blends/copy.blend"])
def test_erasure_refuses_a_blend_of_a_later_format(erase_client, publisher, tmp_path, name):
    for directory in ("data/blends", "data/audit"):
        (tmp_path / directory).mkdir(parents=True)
    save_blend(publisher, path := tmp_path / name)
    path.write_bytes(content := path.read_bytes().replace(b"FRBLEND\0\x01", b"FRBLEND\0\x09"))
    options = "--state-directory", tmp_path / "state", "--data-directory", tmp_path / "data"
    result = run_command("client", "erase", *options, "--client", "acme", expected_status=1)
    assert f"{name} has format_version=9" in result.stderr
    assert path.read_bytes() == content


def test_concurrent_erasures_both_leave_the_blend(publisher, tmp_path):
    publisher.publish_table(5, models=MODELS)
    queries, futures = save_blend(publisher, path := tmp_path / "firm.blend"), []

    def erase_query(index):
        def match_embeddings(embeddings):
            if index == 0:  # The first erasure has read the blend, and has not written it yet.
                futures.append(executor.submit(erase_query, 1))
                concurrent.futures.wait(futures, timeout=1)
            return (embeddings == queries[index]).all(axis=1)

        return erase_blend_rows(
            path, create_erasure_entry({"client": ["Acme"]}), BlendFilter(match_embeddings), dry_run=False
        )

    with concurrent.futures.ThreadPoolExecutor() as executor:
        assert (erase_query(0), futures[0].result()) == (1, 1)
    np.testing.assert_array_equal(load_blend(path).queries, queries[2:])


def test_erasure_discards_the_damaged_blends_of_a_data_directory(erase_client, open_router, publisher, tmp_path):
    (tmp_path / "data").mkdir(exist_ok=True)
    save_blend(publisher, own_path := tmp_path / "data/firm.blend")
    with open_router() as router:
        router.route(NEW_EMBEDDINGS[0])
    (stored_path,) = tmp_path.glob("data/blends/*.blend")
    for path in (own_path, stored_path):
        os.truncate(path, damaged_size := path.stat().st_size // 2)
    assert erase_client("--dry-run")["served_blend_count"] == 0
    assert own_path.stat().st_size == stored_path.stat().st_size == damaged_size
    # A count would pass for a match, and an empty file would keep the node from storing an intact blend again.
    assert erase_client()["served_blend_count"] == 0
    assert (own_path.exists(), stored_path.exists()) == (False, False)


@pytest.mark.parametrize(
    ("steps", "expected_counts"),
    [
        ([(42, 0, 0), (47, 5, 5), (52, 10, 10)], [1, 2, 2]),
        ([(5, 0, 0), (9, 4, 4), (4, 4, 4), (8.5, 8.5, 8.5)], [1, 2, 3, 3]),
    ],
    ids=["stays_ahead", "is_corrected"],
)
def test_coordinators_clock_prolongs_no_retention(open_router, publisher, monkeypatch, steps, expected_counts):
    publisher.publish_table(5)
    router = open_router(feedback_retention_days=7)
    assert list(send_grades_with_both_clocks(publisher, router, monkeypatch, steps)) == expected_counts
