"""In-process nodes with a shared firm store, and the data directories of earlier releases in it."""

import asyncio
import contextlib
import functools
import math
import multiprocessing
import os
import shutil
import signal
import threading
import time
from unittest import mock

import pytest
import sqlalchemy

from fedrouter.cluster.processes import send_signal
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.errors import AuthenticationError
from fedrouter.firm_store import audit, transaction_size
from fedrouter.firm_store.blend import download_blend, get_blend_version
from fedrouter.firm_store.controls import change_firm_blocks, wait_for_nodes
from fedrouter.firm_store.core import StoreUnavailableError
from fedrouter.firm_store.keys import change_keys, generate_key, save_keys
from fedrouter.formats.erasure_log import ErasureEntry, create_erasure_entry
from fedrouter.integrations.gateway.access import AccessControl
from fedrouter.policy.table.blend.rows import create_empty_blend
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.erasure.blends import BlendStore
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.audit import AuditUploader, StoredSegments
from fedrouter.router.shared_store.audit_erasure import StoredAuditStore
from fedrouter.router.shared_store.blend import BlendExchange, StoredBlend, publish_blend
from fedrouter.router.shared_store.tables import load_stored_table
from fedrouter.router.state.key_copies import COPY_SUFFIX, save_key_copy
from fedrouter.router.state.table_loader import load_served_table
from fedrouter.router.state.table_store import get_table_path
from fedrouter.router.state.version_floor import open_floors
from tests.support.cluster import wait_until
from tests.support.firm_store import run_statement, stop_database
from tests.support.routing import create_blend, create_embeddings
from tests.unit.router.test_stored_formats import CREDENTIALS, DATA_DIRECTORY, FIXTURE_DIRECTORY

pytestmark = pytest.mark.replicated


def replay_store(store, credentials, follower_ids=()):
    return replay_log(StoredSegments(store, follower_ids), functools.partial(load_stored_table, store, credentials))


@pytest.mark.parametrize("name", ["data", "data-v2", "data-v3", "data-v4"])
def test_audit_log_of_an_earlier_release_replays_and_is_erased_in_the_store(name, tmp_path, postgres_database_url):
    for path in (FIXTURE_DIRECTORY / name / "audit", DATA_DIRECTORY / "tables"):
        shutil.copytree(path, tmp_path / path.name, copy_function=shutil.copyfile)
    settings = NodeSettings(credentials=CREDENTIALS, data_directory=tmp_path, store_url=postgres_database_url)
    with settings.store as store:
        AuditUploader(settings).upload_segments()
        report = replay_store(store, CREDENTIALS)
        assert report == replay_log(tmp_path, functools.partial(load_served_table, tmp_path, CREDENTIALS))
        assert (report.is_verified, report.replayed_count) == (True, 3)
        decision_ids = [f"{segment.stream_id}-0" for segment in StoredSegments(store).list_segments()]
        assert StoredAuditStore(store).redact_records(create_erasure_entry({"query_id": decision_ids[:1]})) == 1
        report = replay_store(store, CREDENTIALS)
    assert (report.is_verified, report.replayed_count, {gap.cause for gap in report.gaps}) == (True, 2, {"erased"})


def test_confirmed_revocation_reaches_a_worker_that_has_lost_the_store(publisher, open_router, postgres_database_url):
    """The worker stands for one whose link fails between the follower's confirmation and its own next read."""

    async def wait_for_refusal():
        task = asyncio.ensure_future(access.follow_store())
        try:
            async with asyncio.timeout(60):
                while access.get_grant(key.digest, "caller"):
                    await asyncio.sleep(0.05)
        finally:
            task.cancel()

    publisher.publish_table(1)
    router, (key, _) = open_router(store_url=postgres_database_url), generate_key({"user": "ann"})
    router.store.run(save_keys, [key])
    save_key_copy(open_floors(router.settings)[1].path.with_suffix(COPY_SUFFIX), [key])
    access = AccessControl(router.settings, b"token", lambda budgets: None)
    access.set_teams({})
    assert access.get_grant(key.digest, "caller").caller.user == "ann"
    router.store.run(change_keys, [key.key_id], [], {"is_revoked": True})
    assert not wait_for_nodes(router.store, "controls_revision", 60).silent_nodes
    with (
        mock.patch.object(router.store, "run_async", side_effect=StoreUnavailableError("the link is down")),
        pytest.raises(AuthenticationError),
    ):
        asyncio.run(wait_for_refusal())


def test_forked_children_route_and_their_records_reach_the_store(publisher, open_router, postgres_database_url):
    def route_and_close():
        router.route_batch(create_embeddings(5))
        router.close()

    publisher.publish_table(1)
    router = open_router(store_url=postgres_database_url)
    router.route_batch(create_embeddings(5))
    children = [multiprocessing.get_context("fork").Process(target=route_and_close) for _ in range(3)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 3
    confirmation = wait_for_nodes(router.store, "audit_revision", 60)
    report = replay_store(router.store, publisher.credentials, confirmation.follower_ids)
    assert (report.replayed_count, report.gaps, confirmation.silent_nodes) == (20, [], [])


def test_erasure_during_the_download_of_a_blend_leaves_the_download_intact(
    publisher, tmp_path, postgres_database_url, monkeypatch
):
    def erase_then_replace(*paths):
        if eraser.ident is None:
            eraser.start()
            eraser.join(0.5)
        replace_file(*paths)

    settings = NodeSettings(credentials=publisher.credentials, data_directory=tmp_path, store_url=postgres_database_url)
    eraser = threading.Thread(target=BlendStore(tmp_path).redact_records, args=[ErasureEntry()])
    with settings.store as store:
        publish_blend(store, blend := create_blend(publisher.publish_table(1)))
        replace_file = os.replace
        monkeypatch.setattr(os, "replace", erase_then_replace)
        BlendExchange(settings).exchange_blend(store.run(get_blend_version))
    eraser.join()
    assert settings.get_blend_path().read_bytes() == blend.to_bytes()


def test_download_of_a_blend_delays_neither_a_block_nor_the_next_blend(publisher, open_router, postgres_database_url):
    def receive_slowly(connection, cursor, statement, *_):
        if "blend.content" in statement and threading.current_thread() is not threading.main_thread():
            start_event.set()
            while not end_event.wait(0.2):
                cursor.connection.execute("SELECT 1")  # The server ends an idle session.

    table, start_event, end_event = publisher.publish_table(1), threading.Event(), threading.Event()
    router, query = open_router(store_url=postgres_database_url, exploration_rate=0), create_embeddings(1)[0]
    model, blend = router.route(query).model, create_blend(table)
    sqlalchemy.event.listen(sqlalchemy.Engine, "after_cursor_execute", receive_slowly)
    try:
        publish_blend(router.store, create_empty_blend(blend.header.embedding_space))
        assert start_event.wait(60)
        router.store.run(change_firm_blocks, [model], ())
        wait_until(lambda: router.route(query).model != model, 15)
        publish_blend(router.store, blend)
    finally:
        end_event.set()
        sqlalchemy.event.remove(sqlalchemy.Engine, "after_cursor_execute", receive_slowly)
    wait_until(lambda: router.table.blend_digest == blend.digest)


def test_upload_of_a_blend_delays_no_erasure_and_no_other_blend(publisher, open_router, postgres_database_url):
    """The slow upload then finds that it is outdated, and is repeated."""

    def send_slowly(connection, cursor, statement, *_):
        if statement.startswith("INSERT INTO blend") and threading.current_thread() is uploader:
            start_event.set()
            while not end_event.wait(0.2):
                cursor.connection.execute("SELECT 1")

    blend, start_event, end_event = create_blend(publisher.publish_table(1)), threading.Event(), threading.Event()
    store = open_router(store_url=postgres_database_url).store
    other_blend = create_empty_blend(blend.header.embedding_space)
    uploader = threading.Thread(target=publish_blend, args=[store, blend])
    sqlalchemy.event.listen(sqlalchemy.Engine, "after_cursor_execute", send_slowly)
    try:
        uploader.start()
        assert start_event.wait(60)
        assert StoredBlend(store).redact_records(ErasureEntry()) == 0
        publish_blend(store, other_blend)
        assert (other_version := store.run(get_blend_version)).digest == other_blend.digest
    finally:
        end_event.set()
        uploader.join()
        sqlalchemy.event.remove(sqlalchemy.Engine, "after_cursor_execute", send_slowly)
    version, content = store.run(download_blend)
    assert (version.digest, content) == (blend.digest, blend.to_bytes()) and version.revision > other_version.revision


def test_paused_store_stops_neither_decisions_nor_a_restart(publisher, open_router, postgres_server):
    publisher.publish_table(1)
    router = open_router(store_url=(store_url := postgres_server.create_database()))
    send_signal(processes := find_server_processes(postgres_server.data_path), signal.SIGSTOP)
    try:
        publisher.publish_table(2)
        deadline, versions = time.monotonic() + 4, []  # Longer than a transaction's timeout.
        while time.monotonic() < deadline:
            versions.append(router.route(create_embeddings(1)[0]).table_version)
        router.close()
        router = open_router(store_url=store_url)
        versions.append(router.route(create_embeddings(1)[0]).table_version)
    finally:
        send_signal(processes, signal.SIGCONT)
    assert set(versions) == {1}
    wait_until(lambda: router.table.version == 2)
    wait_for_nodes(router.store, "audit_revision", 60)
    assert replay_store(router.store, publisher.credentials).replayed_count == len(versions)


def test_size_limit_deletes_only_the_records_that_the_store_has(publisher, open_router, postgres_server):
    def get_audit_size():
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in router.data_directory.glob("audit/*.audit"))
        return math.inf

    publisher.publish_table(1)
    router = open_router(store_url=(store_url := postgres_server.create_database()), audit_size_mib=1)
    with stop_database(postgres_server, store_url):
        for _ in range(30):
            router.route_batch(create_embeddings(300))
        publisher.wait_for_polls(6)
    wait_until(lambda: get_audit_size() <= 1 << 20)
    confirmation = wait_for_nodes(router.store, "audit_revision", 60)
    report = replay_store(router.store, publisher.credentials, confirmation.follower_ids)
    assert (report.replayed_count, report.gaps) == (9000, [])


def test_batches_wait_for_a_store_that_takes_their_records_slowly(
    publisher, open_router, postgres_database_url, monkeypatch
):
    def append_slowly(connection, name, content, *arguments, append_chunk=audit.append_chunk.function):
        time.sleep(len(content) / 5e6)  # About 15,000 records a second.
        return append_chunk(connection, name, content, *arguments)

    def count_stored_rows():
        return replay_store(router.store, publisher.credentials).replayed_count

    monkeypatch.setattr(audit.append_chunk, "function", append_slowly)
    publisher.publish_table(1)
    router, embeddings = open_router(store_url=postgres_database_url), create_embeddings(2048)
    for _ in range(15):
        router.route_batch(embeddings)
    wait_until(lambda: count_stored_rows() >= 15 * len(embeddings))
    for _ in range(75):
        router.route_batch(embeddings)
    assert 90 * len(embeddings) - count_stored_rows() < 5 * 15_000


def test_backlog_reaches_a_store_whose_link_cannot_carry_a_whole_chunk(
    publisher, open_router, postgres_database_url, monkeypatch
):
    def append_slowly(connection, name, content, *arguments, append_chunk=audit.append_chunk.function):
        if len(content) > 200_000:
            time.sleep(0.11)
            raise StoreUnavailableError("the transaction timed out")
        return append_chunk(connection, name, content, *arguments)

    monkeypatch.setattr(audit.append_chunk, "function", append_slowly)
    monkeypatch.setattr(transaction_size, "_TARGET_SECONDS", 0.1)
    publisher.publish_table(1)
    (router := open_router(store_url=postgres_database_url)).route_batch(create_embeddings(2000))
    wait_until(lambda: replay_store(router.store, publisher.credentials).replayed_count == 2000)


def test_blended_decisions_replay_from_the_store_although_the_node_never_saved_their_table(
    publisher, open_router, postgres_database_url
):
    table = publisher.publish_table(1)
    router = open_router(store_url=postgres_database_url)
    publish_blend(router.store, blend := create_blend(table))
    wait_until(lambda: router.table.blend_digest == blend.digest)
    router.route_batch(create_embeddings(5))
    router.close()
    run_statement(postgres_database_url, "DELETE FROM files WHERE name LIKE 'tables/1/%'")
    get_table_path(router.data_directory, 1).unlink()
    AuditUploader(router.settings).upload_segments()
    report = replay_store(router.store, publisher.credentials)
    assert (report.errors, report.replayed_count) == ([], 5)
