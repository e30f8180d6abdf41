import asyncio
import contextlib
import dataclasses
import inspect
import os
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from fedrouter.errors import InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.http.server.messages import RequestHead
from fedrouter.http.server.supervisor import supervise_workers
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table import reference
from fedrouter.policy.table.blend import Blend, apply_blend
from fedrouter.policy.table.routing_table import RoutingTable, create_parameters
from fedrouter.router.audit import writer
from fedrouter.router.audit.explanation import explain_decision
from fedrouter.router.audit.reader import find_record, parse_decision_id
from fedrouter.router.audit.records import get_record_dtype, load_record_packing
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import HEADER_SIZE, delete_old_segments, list_segments
from fedrouter.router.client.nodes import DEFAULT_TIMEOUT_SECONDS
from fedrouter.router.erasure.log import append_erasures
from fedrouter.router.options import DecisionReason, RouteOptions, annotate_options
from fedrouter.router.queries import Query
from fedrouter.router.serving.batches import BatchRouter
from fedrouter.router.serving.query_queue import QueryQueue
from fedrouter.router.state import block_list
from fedrouter.router.state.counters import AUDIT_FAILURE_COUNT, RequestCounters, create_counters
from fedrouter.router.state.table_loader import load_served_table
from fedrouter.router.storage import log_files, record_log
from tests.support.cluster import wait_until
from tests.support.embedder import get_test_spec
from tests.support.erasure import erase_label
from tests.support.routing import create_blend, create_embeddings, fail_writing, stall_function
from tests.support.samples import add_input_costs, change_table, create_table_data

RECORD_SIZE = get_record_dtype(256, 3).itemsize


@pytest.fixture
def directory(publisher, tmp_path):
    publisher.publish_table(5, is_uncertain=True, models=tuple("abcdefgh"))
    return tmp_path / "data"


@pytest.fixture
def replay(publisher, directory):
    return lambda: replay_log(directory, lambda *key: load_served_table(directory, publisher.credentials, *key))


def get_gaps(report):
    return [(gap.first_sequence, gap.count, gap.cause) for gap in report.gaps]


def test_single_batch_and_explored_decisions_replay_across_tables(publisher, open_router, replay, directory):
    router, embeddings = open_router(exploration_rate=0.02), create_embeddings(5000)
    assert router.route_batch(embeddings, 3.0).exploration_indices
    publisher.publish_table(6)
    wait_until(lambda: router.table.version == 6)
    with pytest.raises(InvalidInputError):
        router.route(np.full(256, np.nan))
    router.route(embeddings[0], allowed_models=["b"], min_quality=0.01)
    report = replay()
    assert (report.is_verified, report.replayed_count, report.table_versions, report.gaps) == (True, 5002, [5, 6], [])
    assert {stat.S_IMODE(path.stat().st_mode) for path in (directory / "audit").iterdir()} == {0o600}


def test_blended_decisions_name_the_blend_and_replay_without_its_file(publisher, open_router, replay, tmp_path):
    table, embeddings = publisher.tables[5], create_embeddings(2000)
    blend = create_blend(table)
    blend.save(tmp_path / "firm.blend")
    expected_models = RoutingTable(apply_blend(table.data, blend)).route_batch(embeddings).models
    assert expected_models != table.route_batch(embeddings).models
    for _ in range(2):
        with open_router(blend_path=tmp_path / "firm.blend") as router:
            batch = router.route_batch(embeddings)
        assert (batch.models, batch.table_version, batch.blend_digest) == (expected_models, 5, blend.digest)
        next((tmp_path / "data/prepared").iterdir()).write_bytes(b"damaged")
    (tmp_path / "firm.blend").unlink()
    assert (replay().is_verified, replay().replayed_count) == (True, 4000)


def test_running_node_follows_its_blend_file_and_replays_every_blend(publisher, open_router, replay, directory):
    router, embeddings = open_router(), create_embeddings(100)
    first, second = (create_blend(publisher.tables[5], seed) for seed in range(2))
    for content, digest in ((first.to_bytes(), first.digest), (second.to_bytes(), second.digest), (b"damaged", None)):
        (directory / "firm.blend").write_bytes(content)
        wait_until(lambda expected=digest: router.table.blend_digest == expected)
        assert router.route_batch(embeddings).blend_digest == digest
    report = replay()
    assert (report.is_verified, report.replayed_count, report.gaps) == (True, 300, [])


def test_new_blend_waits_until_its_copy_for_the_replay_is_stored(publisher, open_router, replay, directory):
    router, embeddings, blend = open_router(), create_embeddings(100), create_blend(publisher.tables[5])
    (directory / "blends").write_bytes(b"")  # Writing the copy fails, as on a full disk.
    blend.save(directory / "firm.blend")
    with pytest.raises(TimeoutError):
        wait_until(lambda: router.route_batch(embeddings).blend_digest, timeout_seconds=2)
    (directory / "blends").unlink()
    assert wait_until(lambda: router.route_batch(embeddings).blend_digest) == blend.digest
    assert replay().is_verified


def test_old_blend_is_deleted_unless_the_audit_log_or_late_feedback_needs_it(publisher, open_router, directory):
    router, blends = open_router(), [create_blend(publisher.tables[5], seed) for seed in range(4)]
    for index, blend in enumerate(blends):
        blend.save(directory / "firm.blend")
        wait_until(lambda expected=blend.digest: router.table.blend_digest == expected)
        router.route_batch(create_embeddings(int(index == 0)))
        if index < 3:
            os.utime(directory / f"blends/{blend.digest}.blend", (index, index))
    expected_digests = {blends[index].digest for index in (0, 2, 3)}
    wait_until(lambda: {path.stem for path in (directory / "blends").iterdir()} == expected_digests)


def test_decision_without_embedding_replays_and_is_explained_with_its_reasons(open_router, replay, directory):
    router, reasons = open_router(), DecisionReason.HELD_FOR_CACHE | DecisionReason.BUDGET
    options = annotate_options(RouteOptions(input_tokens=900, explore=False), reasons)
    decision = router.flush_decision(router.decide_queries([Query(options)])[0])
    explanation = explain_decision(decision.decision_id, find_record(directory, decision.decision_id), router.table)
    assert explanation.reasons == ["exploration_refused", "held_for_cache", "budget"]
    assert (explanation.has_embedding, explanation.input_tokens) == (False, 900)
    assert explanation.models[0].model == decision.model == router.table.route_without_embedding(input_tokens=900).model
    report = replay()
    assert (report.is_verified, report.replayed_count, report.gaps) == (True, 1, [])
    with pytest.raises(NotFoundError, match="without an embedding"):
        router.record_feedback(decision.decision_id, 1, 0)


def test_id_finds_the_quantized_query(open_router, directory):
    embeddings = create_embeddings(50)
    batch = open_router().route_batch(embeddings)
    record = find_record(directory, batch.get_decision_id(37))
    assert np.array_equal(record.query, reference.quantize_embeddings(embeddings)[37])
    with pytest.raises(NotFoundError):
        find_record(directory, batch.first_decision_id[:-1] + "50")
    with pytest.raises(InvalidInputError, match="malformed"):
        find_record(directory, "../tables/5")


def test_explanation_gives_evidence_and_the_reason_for_each_exclusion(publisher, open_router, directory):
    table, embedding = publisher.tables[5], create_embeddings(1)[0]
    estimates = reference.compute_estimates(table.data, embedding[None])
    quality, cost = estimates.quality[0, 1:], estimates.cost[0, 1:]
    limits = {"min_quality": float(np.sort(quality)[1]), "max_cost": float(np.sort(cost)[-3])}
    decision = open_router(allowed_models=table.models[1:]).route(embedding, **limits)
    explanation = explain_decision(decision.decision_id, find_record(directory, decision.decision_id), table)
    entries = {entry.model: entry for entry in explanation.models}
    assert (explanation.model, explanation.region) == (decision.model, decision.region)
    assert entries[decision.model].expected_quality == decision.expected_quality
    assert entries["a"].sample_count == table.data.arrays.sample_counts[decision.region, 0]
    assert (entries["a"].outcome, entries[table.models[1 + quality.argmin()]].outcome) == (
        "not_allowed",
        "below_min_quality",
    )
    assert {"chosen", "fallback", "above_max_cost"} <= {entry.outcome for entry in entries.values()}


def test_blended_model_without_evidence_is_explained_without_an_interval(publisher, open_router, directory):
    source = add_input_costs(publisher.tables[5].data)
    data = derive_table_data(source, list("abcdefghi"), version=6, parent_digest="0" * 64)
    publisher.publish_bytes(6, data.to_bytes(publisher.private_key))
    router = open_router()
    decision_id = router.route(create_embeddings(1)[0]).decision_id
    # A blend adds its own variance, also to the placeholder of such a model.
    arrays = dataclasses.replace(data.arrays, quality_deviations=np.full_like(data.arrays.quality_deviations, 0.25))
    table = RoutingTable(dataclasses.replace(data, arrays=arrays))
    explanation = explain_decision(decision_id, find_record(directory, decision_id), table)
    assert {entry.model: entry.quality_error for entry in explanation.models} == {
        **dict.fromkeys("abcdefgh", 0.5),
        "i": None,
    }


def test_replay_detects_a_damaged_record_and_a_changed_decision(publisher, open_router, replay, directory):
    embeddings, parameters = (
        create_embeddings(10),
        create_parameters(10, 0, np.inf, 1, 1, 255, False),
    )
    with open_router() as router:
        batch = router.route_batch(embeddings)
    queries, decisions = publisher.tables[5].decide(embeddings, parameters)
    decisions["ranking"][3] ^= 1
    records = np.zeros((10, RECORD_SIZE // 4), np.uint32)
    load_record_packing()(records, 0, 1, parameters, np.zeros((1, 32), np.uint8), decisions, queries, 0, 10)
    content = bytearray(records.tobytes())
    content[7 * RECORD_SIZE + 200] ^= 1
    path = list_segments(directory)[0].get_path(directory)
    path.write_bytes(path.read_bytes()[:HEADER_SIZE] + content)
    report = replay()
    assert (report.is_verified, report.mismatch_count, report.damaged_count) == (False, 1, 1)
    assert report.failed_decision_ids == [get_short_decision_id(batch.get_decision_id(row)) for row in (3, 7)]


def test_replay_refuses_a_table_that_is_not_signed(publisher, open_router, replay, directory):
    with open_router() as router:
        router.route_batch(create_embeddings(10))
    (directory / "tables/5.table").write_bytes(publisher.tables[5].data.to_bytes())
    report = replay()
    assert not report.is_verified
    assert "not signed" in report.errors[0]


def test_power_loss_leaves_a_visible_gap(open_router, replay, directory, tmp_path):
    with open_router() as router:
        router.route_batch(create_embeddings(10))
        shutil.copytree(directory / "audit", tmp_path / "snapshot")
    shutil.copytree(tmp_path / "snapshot", directory / "audit", dirs_exist_ok=True)
    with list_segments(directory)[0].get_path(directory).open("r+b") as file:
        file.truncate(HEADER_SIZE + 6 * RECORD_SIZE + 100)
    report = replay()
    assert (report.replayed_count, get_gaps(report)) == (6, [(6, None, "crash")])


@pytest.fixture
def synced_sizes(monkeypatch):
    """Maps an inode to the file's size at its last fsync."""
    sizes, sync_file = {}, os.fsync

    def record_size(descriptor):
        status = os.fstat(descriptor)
        sync_file(descriptor)
        sizes[status.st_ino] = status.st_size

    monkeypatch.setattr(os, "fsync", record_size)
    return sizes


def write_two_segments(publisher, open_router, directory):
    """Return the paths of two segments with 10 records each, as their running writer leaves them."""
    with open_router() as router:
        router.route_batch(create_embeddings(10))
        publisher.publish_table(6)
        wait_until(lambda: router.table.version == 6)
        router.route_batch(create_embeddings(10))
        paths = [segment.get_path(directory) for segment in list_segments(directory)]
        content = paths[1].read_bytes()
    paths[1].write_bytes(content)
    return paths


@pytest.mark.parametrize("content", [b"", b"FRAUDIT", bytes(4096)], ids=["empty", "short", "zeros"])
def test_segment_that_never_reached_the_disk_is_a_gap(publisher, open_router, replay, directory, content):
    first_path, second_path = write_two_segments(publisher, open_router, directory)
    second_path.write_bytes(content)
    report = replay()
    assert (report.is_verified, report.replayed_count, get_gaps(report)) == (True, 10, [(10, None, "crash")])
    with pytest.raises(NotFoundError):
        find_record(directory, f"{report.gaps[0].stream_id}-12")
    second_path.unlink()
    assert get_gaps(replay()) == [(10, None, "dropped")]
    first_path.write_bytes(content)
    assert (replay().is_verified, get_gaps(replay())) == (True, [(0, None, "dropped")])


def test_block_that_never_reached_the_disk_is_a_gap(publisher, open_router, replay, directory):
    with write_two_segments(publisher, open_router, directory)[1].open("r+b") as file:
        file.seek(HEADER_SIZE + 3 * RECORD_SIZE - 100)
        file.write(bytes(512))
    report = replay()
    assert (report.is_verified, report.replayed_count) == (True, 17)
    assert get_gaps(report) == [(12, 3, "crash"), (20, None, "crash")]


def test_ids_are_not_reused_after_the_log_and_the_clock_are_set_back(open_router, directory, monkeypatch):
    monkeypatch.setattr(writer, "get_time_ms", lambda: 1)
    decision_ids = set()
    for _ in range(3):
        with open_router() as router:
            decision_ids.add(get_short_decision_id(router.route(create_embeddings(1)[0]).decision_id))
        shutil.rmtree(directory / "audit")
    assert len(decision_ids) == 3


def test_oldest_segment_is_deleted_first_after_the_clock_is_set_back(publisher, open_router, directory):
    paths = write_two_segments(publisher, open_router, directory)
    os.utime(paths[1], (0, 0))
    assert [segment.first_sequence for segment in delete_old_segments(directory, paths[1].stat().st_size)] == [10]


def test_streams_from_a_clock_that_was_ahead_are_deleted_first_and_in_order(open_router, directory):
    for _ in range(2):
        with open_router() as router:
            router.route(create_embeddings(1)[0])
    for index, segment in enumerate(list_segments(directory)):
        os.utime(segment.get_path(directory), (time.time() + 86400 + index,) * 2)
    delete_old_segments(directory, max_size=1 << 20)
    time.sleep(0.05)  # A file's time comes from a clock with a resolution of up to 10 ms.
    with open_router() as router:
        router.route(create_embeddings(1)[0])
    segments = list_segments(directory)
    for kept_count in (2, 1):
        assert delete_old_segments(directory, kept_count * (HEADER_SIZE + RECORD_SIZE)) == segments[-kept_count:]


@pytest.mark.parametrize("policy", ["drop", "block"])
def test_full_disk_drops_or_blocks_and_leaves_a_gap(open_router, replay, monkeypatch, policy):
    monkeypatch.setattr(writer, "_RETRY_SECONDS", 0)
    router, embeddings = open_router(on_audit_failure=policy), create_embeddings(4)
    router.route_batch(embeddings)
    with monkeypatch.context() as patch:
        patch.setattr(log_files, "write_content", fail_writing)
        if policy == "block":
            with pytest.raises(RetryLaterError, match="audit log"):
                router.route_batch(embeddings)
        else:
            assert len(router.route_batch(embeddings).models) == 4
    router.route_batch(embeddings)
    report = replay()
    assert (report.is_verified, report.replayed_count, get_gaps(report)) == (True, 8, [(4, 4, "dropped")])


@pytest.mark.parametrize("can_create_files", [True, False])
def test_process_that_starts_on_a_full_disk_leaves_a_gap(open_router, replay, monkeypatch, can_create_files):
    monkeypatch.setattr(writer, "_RETRY_SECONDS", 0)
    router, embeddings = open_router(), create_embeddings(4)
    with monkeypatch.context() as patch:
        patch.setattr(
            *((log_files, "write_content") if can_create_files else (writer.AuditWriter, "_create_file")), fail_writing
        )
        router.route_batch(embeddings)
        router.route_batch(embeddings)
    assert get_gaps(replay()) == [(0, None, "dropped")] * can_create_files
    router.route_batch(embeddings)
    report = replay()
    assert (report.is_verified, report.replayed_count, get_gaps(report)) == (True, 4, [(0, 8, "dropped")])


def test_log_is_bounded_and_keeps_the_tables_that_it_needs(publisher, open_router, replay, directory):
    router = open_router(audit_size_mib=1)
    for _ in range(100):
        router.route_batch(create_embeddings(100))
    for version in range(6, 17):
        publisher.publish_table(version)
        wait_until(lambda expected=version: router.table.version == expected)
    wait_until(lambda: not (directory / "tables/8.table").exists())
    report = replay()
    assert sum(path.stat().st_size for path in (directory / "audit").iterdir()) <= 1 << 20
    assert report.is_verified and (directory / "tables/5.table").exists()
    assert get_gaps(report) == [(0, 10000 - report.replayed_count, "rotated")]


@pytest.mark.parametrize(("audit_format_version", "expected_count"), [(2, 3), (3, 2), (4, 1)])
def test_replay_applies_min_quality_as_the_release_that_wrote_the_record(
    publisher, open_router, directory, audit_format_version, expected_count
):
    """Nodes that write audit formats 2 and 3 serve a table of format 5 by the rules of formats 3 and 4."""
    data = change_table(create_table_data(6), quality_scores=[1, 1, 4], quality_deviations=[0.2, 0.01, 0.01])
    data = change_table(data, firm_covariance=0.25 * np.eye(3))
    publisher.publish_bytes(6, data.to_bytes(publisher.private_key))
    open_router()
    table = load_served_table(directory, publisher.credentials, 6, "", audit_format_version)
    assert 1 + len(table.route_without_embedding(min_quality=0.6).fallback_models) == expected_count
    # An erasure by that release empties the blend's copy, and stores the blended table with the header unchanged.
    (directory / "blends").mkdir(exist_ok=True)
    (directory / "blends/erased.blend").touch()
    (directory / f"blends/erased-6-{audit_format_version}.table").write_bytes(data.to_bytes())
    table = load_served_table(directory, publisher.credentials, 6, "erased", audit_format_version)
    assert 1 + len(table.route_without_embedding(min_quality=0.6).fallback_models) == expected_count


def test_segments_that_are_rotated_out_during_a_replay_are_not_reported_as_dropped(publisher, open_router, directory):
    def rotate_and_load_table(*key):
        delete_old_segments(directory, max_size=HEADER_SIZE + 100 * RECORD_SIZE)
        return publisher.tables[5]

    with open_router(audit_size_mib=1) as router:
        for _ in range(3):
            router.route_batch(create_embeddings(100))
    assert get_gaps(replay_log(directory, rotate_and_load_table)) == [(100, 100, "rotated")]


def test_decisions_are_recorded_after_the_log_of_a_running_node_was_deleted(open_router, replay, directory):
    (router := open_router()).route(embedding := create_embeddings(1)[0], client="Acme; Beta")
    shutil.rmtree(directory / "audit")
    time.sleep(0.15)
    router.route(embedding, client="Acme; Beta")
    assert (replay().replayed_count, get_gaps(replay())) == (1, [(0, 1, "rotated")])
    assert erase_label(directory, "client", "Beta")["audit"] == 1


def test_stream_that_is_rotated_out_whole_is_a_gap(publisher, open_router, replay, directory):
    publisher.publish_table(5)
    with open_router() as router:
        stream_id = router.route(create_embeddings(1)[0]).decision_id.partition("-")[0]
    delete_old_segments(directory, max_size=0)
    assert [(gap.stream_id, gap.count, gap.cause) for gap in replay().gaps] == [(stream_id, None, "rotated")]


def test_decision_is_not_recorded_without_the_copy_of_its_blend(publisher, open_router, replay, tmp_path, monkeypatch):
    (tmp_path / "firm.blend").write_bytes(create_blend(publisher.publish_table(5)).to_bytes())
    with monkeypatch.context() as patch:
        patch.setattr(Blend, "save", fail_writing)
        router = open_router(blend_path=tmp_path / "firm.blend", on_audit_failure="block")
        with pytest.raises(RetryLaterError, match="audit log cannot be written"):
            router.route(create_embeddings(1)[0])

    def try_route():
        with contextlib.suppress(RetryLaterError):
            return router.route(create_embeddings(1)[0])

    assert wait_until(try_route).blend_digest
    assert (replay().is_verified, replay().replayed_count) == (True, 1)


def test_record_is_on_the_disk_before_its_reply(synced_sizes, publisher, open_router, directory):
    table = publisher.publish_table(6, embedder=get_test_spec())
    router, embeddings = open_router(audit_size_mib=1), create_embeddings(120, table.embedding_space.dimension)
    calls = [(router.route, embeddings[0]), (router.route_batch, embeddings)]
    calls += [(router.route_text, "Draft a lease"), (router.route_text_batch, ["Draft a lease"] * 120)]
    for index, (method, argument) in enumerate(calls * 2):
        old_paths = set((directory / "audit").iterdir())
        synced_sizes.pop((directory / "audit").stat().st_ino, None)
        method(argument, client=f"Acme; Beta {index}")
        paths = set((directory / "audit").iterdir())
        assert all(synced_sizes[path.stat().st_ino] == path.stat().st_size for path in paths)
        assert paths == old_paths or (directory / "audit").stat().st_ino in synced_sizes
    assert len(paths) == 5


def test_threads_that_share_flushes_get_durable_records_across_segments(synced_sizes, open_router, replay, directory):
    def is_record_durable(embedding):
        _, sequence, _ = parse_decision_id(router.route(embedding).decision_id)
        sizes = dict(synced_sizes)
        segment = max(entry for entry in list_segments(directory) if entry.first_sequence <= sequence)
        size = sizes[segment.get_path(directory).stat().st_ino]
        return size >= HEADER_SIZE + (sequence - segment.first_sequence + 1) * RECORD_SIZE

    router = open_router(audit_size_mib=1)
    with ThreadPoolExecutor(8) as executor:
        assert all(executor.map(is_record_durable, create_embeddings(300)))
    assert (replay().replayed_count, replay().gaps) == (300, [])


@pytest.mark.parametrize("policy", ["drop", "block"])
def test_failed_flush_counts_as_an_audit_failure(open_router, replay, monkeypatch, policy):
    monkeypatch.setattr(writer, "_RETRY_SECONDS", 0)
    counters, embedding = create_counters(1)[0], create_embeddings(1)[0]
    (router := open_router(on_audit_failure=policy, counters=counters)).route(embedding)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_writing)
        with pytest.raises(RetryLaterError) if policy == "block" else contextlib.nullcontext():
            router.route(embedding)
    router.route(embedding)
    assert (counters[AUDIT_FAILURE_COUNT], replay().is_verified) == (1, True)


@contextlib.contextmanager
def stall_disk(owner=os, name="fsync"):
    """Stall the function `name` of `owner`, with a timeout of 0.4 s for each decision."""
    with mock.patch.object(record_log, "FLUSH_TIMEOUT_SECONDS", 0.1), stall_function(owner, name):
        yield


def try_route(router, **keywords):
    with contextlib.suppress(RetryLaterError):
        return router.route(create_embeddings(1)[0], **keywords)


@pytest.mark.parametrize("policy", ["drop", "block"])
@pytest.mark.parametrize("target", [(os, "fsync"), (log_files, "write_content")], ids=["fsync", "write"])
def test_stalled_disk_refuses_and_counts_decisions_until_it_recovers(open_router, replay, target, policy):
    counters, embeddings = create_counters(1)[0], create_embeddings(50)
    (router := open_router(counters=counters, on_audit_failure=policy)).route(embeddings[0])
    with stall_disk(*target):
        for method, argument in [*((router.route, row) for row in embeddings), (router.route_batch, embeddings)]:
            with pytest.raises(RetryLaterError, match="audit log") as error:
                method(argument)
            assert error.value.code == "audit_failed"
    assert counters[AUDIT_FAILURE_COUNT] == 100
    wait_until(lambda: try_route(router))
    assert (replay().is_verified, replay().replayed_count, replay().gaps) == (True, 3, [])


def test_decision_waits_for_a_flush_that_exceeds_the_flush_timeout(open_router, directory):
    def flush_slowly(descriptor):
        time.sleep(1.25 * record_log.FLUSH_TIMEOUT_SECONDS)
        flushed_sizes.append(os.fstat(descriptor).st_size)

    flushed_sizes = []
    (router := open_router()).route(create_embeddings(1)[0])
    with mock.patch.object(log_files, "os", SimpleNamespace(**vars(os) | {"fsync": flush_slowly})):
        assert try_route(router) and flushed_sizes == [HEADER_SIZE + 2 * RECORD_SIZE]


def test_decisions_that_wait_during_a_stall_are_refused_and_not_recorded_after_an_erasure(
    open_router, replay, directory
):
    (router := open_router()).route(create_embeddings(1)[0])
    with stall_disk(log_files, "flush_file"):
        decisions = router.decide_queries([Query(RouteOptions())])
        wait_until(lambda: replay().replayed_count == 2)
        decisions += [router.decide_queries([Query(RouteOptions(client="Acme"))])[0] for _ in "ab"]
        with pytest.raises(RetryLaterError, match="audit log"):
            router.flush_decision(decisions[1])
        append_erasures(directory, [create_erasure_entry({"client": ["Acme"]})])
    wait_until(lambda: try_route(router))
    with pytest.raises(RetryLaterError, match="audit log"):
        router.flush_decision(decisions[2])
    assert (replay().replayed_count, get_gaps(replay())) == (3, [(2, 2, "dropped")])


def test_decision_is_refused_if_its_router_closes_during_a_stall(open_router, directory, monkeypatch):
    monkeypatch.setattr(record_log, "_CLOSE_TIMEOUT_SECONDS", 0.1)
    router = open_router()
    with stall_disk(log_files, "write_content"):
        (decision,) = router.decide_queries([Query(RouteOptions())])
        router.close()
        with pytest.raises(RetryLaterError, match="audit log"):
            router.flush_decision(decision)


def test_batches_of_a_server_share_flushes_and_are_durable_before_their_replies(open_router, replay, monkeypatch):
    def flush_after_all_decisions(descriptor):
        wait_until(lambda: engine.audit_writer.next_sequence == 81, timeout_seconds=10)
        flushed_sizes.append(os.fstat(descriptor).st_size)

    async def route_batches():
        counters, tasks = RequestCounters(create_counters(1)[0]), []
        batches = BatchRouter(engine, QueryQueue(engine, counters), counters)
        body, headers = create_embeddings(4).tobytes(), {b"content-type": b"application/octet-stream"}
        head = RequestHead(b"POST", b"/v1/route/batch", b"dimension=256", headers, len(body), True, False)
        for _ in range(20):
            batches.add_request(mock.Mock(reply_from_future=tasks.append, is_lost=bool), head, body)
        for task in tasks:
            task.add_done_callback(lambda _: reply_sizes.append(max(flushed_sizes, default=0)))
        return await asyncio.gather(*tasks)

    (router := open_router()).route(create_embeddings(1)[0])
    engine, flushed_sizes, reply_sizes = router._get_engine(), [], []
    monkeypatch.setattr(record_log, "FLUSH_TIMEOUT_SECONDS", 20)
    monkeypatch.setattr(os, "fsync", flush_after_all_decisions)
    assert all(reply.startswith(b"HTTP/1.1 200") for reply in asyncio.run(route_batches()))
    assert HEADER_SIZE + 81 * RECORD_SIZE in flushed_sizes and replay().replayed_count == 81
    assert all(reply_sizes[index] >= HEADER_SIZE + (5 + 4 * index) * RECORD_SIZE for index in range(20))


def test_node_serves_while_its_disk_blocks_reads(open_router, directory, monkeypatch):
    monkeypatch.setattr(block_list, "_CHECK_INTERVAL_SECONDS", 0)
    router = open_router()
    with ThreadPoolExecutor(1) as executor, stall_function(block_list, "_read_files"):
        assert executor.submit(router.route, create_embeddings(1)[0]).result(2 * record_log.FLUSH_TIMEOUT_SECONDS).model


def test_decision_that_is_served_during_a_stall_has_a_record_that_would_survive_a_kill(open_router, directory):
    decisions = [try_route(router := open_router())]
    with stall_disk(), ThreadPoolExecutor(4) as executor:
        decisions += executor.map(try_route, [router] * 10)
        assert decisions[0] and all(find_record(directory, entry.decision_id) for entry in decisions if entry)


def test_wait_for_a_stalled_disk_ends_before_the_timeouts_of_a_client_and_a_worker():
    wait_seconds = record_log.REFUSAL_TICK_COUNT * record_log.FLUSH_TIMEOUT_SECONDS / record_log.TIMEOUT_TICK_COUNT
    heartbeat_seconds = inspect.signature(supervise_workers).parameters["heartbeat_timeout_seconds"].default
    assert wait_seconds < min(DEFAULT_TIMEOUT_SECONDS, heartbeat_seconds)
