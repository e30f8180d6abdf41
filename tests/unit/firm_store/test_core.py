"""The contract of the firm store's core, on SQLite and on PostgreSQL."""

import asyncio
import multiprocessing
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from sqlalchemy import Column, Integer, Table, Text, delete, func, insert, select

from fedrouter.database.postgres import PostgresDatabase
from fedrouter.errors import ConflictError, InvalidInputError
from fedrouter.firm_store import bulk
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.firm_store.topic import Topic, create_insert
from fedrouter.formats.credentials import Credentials
from tests.support.postgres import create_test_tables

TOPIC = Topic("notes")
notes = Table("notes", TOPIC.metadata, Column("number", Integer, primary_key=True), Column("text", Text))


@TOPIC.procedure("exclusive", 30)
def append_note(connection, text=""):
    number = connection.execute(select(func.count()).select_from(notes)).scalar_one()
    connection.execute(insert(notes).values(number=number, text=text))
    return number


@TOPIC.procedure("read", 1)
def list_notes(connection):
    return list(connection.execute(select(notes.c.text).order_by(notes.c.number)).scalars())


def create_credentials(role="firm", name="firm-1", public_key="key-1", firm=None):
    return Credentials(role=role, name=name, token="t", coordinator_urls=("u",), public_key=public_key, firm=firm)


def test_racing_processes_create_one_schema_and_exclude_each_other(firm_store):
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(6)

    def append_notes():
        barrier.wait()
        for _ in range(10):
            firm_store.run(append_note)

    for expected_count in (60, 120):  # The second time, the parent has open connections when it forks.
        processes = [context.Process(target=append_notes) for _ in range(6)]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        assert [process.exitcode for process in processes] == [0] * 6
        assert firm_store.run(append_note) == expected_count + (expected_count == 120)


def test_exception_rolls_back(firm_store):
    @TOPIC.procedure("exclusive")
    def append_and_fail(connection):
        append_note(connection, "lost")
        raise InvalidInputError("rejected")

    with pytest.raises(InvalidInputError, match="rejected"):
        firm_store.run(append_and_fail)
    assert firm_store.run(list_notes) == []


def test_repeated_insert_is_ignored(firm_store):
    @TOPIC.procedure("shared")
    def insert_once(connection, text):
        connection.execute(create_insert(connection, notes).on_conflict_do_nothing(), {"number": 1, "text": text})

    firm_store.run(insert_once, "first")
    firm_store.run(insert_once, "second")
    assert firm_store.run(list_notes) == ["first"]


def test_other_firm_and_other_federation_are_refused(store_url, tmp_path):
    def run_as(**fields):
        with FirmStore(store_url, tmp_path, create_credentials(**fields)) as store:
            return store.run(append_note)

    assert run_as(role="node", name="node-1") == 0
    assert run_as() == 1
    assert run_as(role="node", name="node-2", firm="firm-1") == 2
    for fields in ({"name": "firm-2"}, {"role": "node", "firm": "firm-2"}):
        with pytest.raises(ConflictError, match="belongs to firm='firm-1'"):
            run_as(**fields)
    with pytest.raises(ConflictError, match="another federation"):
        run_as(public_key="key-2")
    assert run_as() == 3


def test_later_version_of_a_topic_is_refused(firm_store):
    firm_store.run(Topic("notes", version=99).procedure("read")(lambda _: None))
    with pytest.raises(ConflictError, match="topic=notes in version=99"):
        firm_store.run(list_notes)


def define_later_topic(is_failing=False):
    topic = Topic("notes", version=TOPIC.version + 1)
    size_column = Column("size", Integer, nullable=False, server_default="1", index=True)
    table = Table("notes", topic.metadata, *(column._copy() for column in notes.columns), size_column)

    @topic.upgrade_step(topic.version)
    def add_text_sizes(connection):
        connection.execute(table.update().values(size=table.c.size + func.length(table.c.text)))
        if is_failing:
            raise InvalidInputError("rejected")

    return topic.procedure("read", 30)(lambda connection: list(connection.scalars(select(table.c.size))))


def test_racing_processes_upgrade_once_after_a_failed_upgrade(firm_store):
    firm_store.run(append_note, "four")
    with pytest.raises(InvalidInputError, match="rejected"):
        firm_store.run(define_later_topic(is_failing=True))
    context, list_sizes = multiprocessing.get_context("fork"), define_later_topic()
    barrier = context.Barrier(6)

    def check_sizes():
        barrier.wait()
        assert firm_store.run(list_sizes) == [5]

    processes = [context.Process(target=check_sizes) for _ in range(6)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0] * 6


def test_event_loop_runs_during_a_transaction(firm_store):
    release = threading.Event()

    async def run_both():
        task = asyncio.ensure_future(firm_store.run_async(TOPIC.procedure("read", 30)(lambda _: release.wait(5))))
        await asyncio.sleep(0.05)
        release.set()
        return await task

    assert asyncio.run(run_both())


def test_sqlite_call_outwaits_a_stalled_writer_but_an_event_loop_does_not(tmp_path):
    def hold_lock(connection):
        locked_event.set()
        release_event.wait(60)

    locked_event, release_event = threading.Event(), threading.Event()
    quick_append = TOPIC.procedure("exclusive", 0.5)(append_note.function)
    with FirmStore(None, tmp_path) as first, FirmStore(None, tmp_path) as second, ThreadPoolExecutor() as executor:
        assert second.run(quick_append) == 0
        executor.submit(first.run, TOPIC.procedure("exclusive")(hold_lock))
        assert locked_event.wait(60)
        future = executor.submit(second.run, quick_append)
        with pytest.raises(StoreUnavailableError):
            asyncio.run(first.run_async(quick_append))
        assert not wait([future], 1).done
        release_event.set()
        assert future.result() == 1


def test_erasure_leaves_no_bytes_in_sqlite_files(tmp_path):
    with FirmStore(None, tmp_path) as store:
        store.run(append_note, "confidential-marker")
        store.run(TOPIC.procedure("exclusive")(lambda c: c.execute(delete(notes).execution_options(is_erasure=True))))
        assert not any(b"confidential-marker" in path.read_bytes() for path in tmp_path.iterdir())


def test_silent_server_times_out_without_naming_the_password():
    with socket.create_server(("127.0.0.1", 0)) as server:
        store = FirmStore(f"postgresql://firm:hunter2@127.0.0.1:{server.getsockname()[1]}/firm")
        start_time = time.monotonic()
        with pytest.raises(StoreUnavailableError) as failure:
            store.run(list_notes)
    assert time.monotonic() - start_time < 10
    assert "hunter2" not in f"{failure.value} {store!r}"


@pytest.mark.parametrize("url", ["mysql://firm:hunter2@localhost/firm", "postgresql://firm:hunter2%zz@localhost/firm"])
def test_malformed_url_is_refused_without_naming_the_password(url):
    with pytest.raises(InvalidInputError, match="store_url") as failure:
        FirmStore(url)
    assert "hunter2" not in str(failure.value)


@pytest.mark.replicated
def test_database_of_a_coordinator_is_refused(postgres_database_url):
    create_test_tables(database := PostgresDatabase(postgres_database_url))
    database.close()
    with FirmStore(postgres_database_url) as store, pytest.raises(ConflictError, match="coordinator's database"):
        store.run(list_notes)


@pytest.mark.replicated
def test_database_in_another_encoding_is_refused(postgres_server, postgres_database_url):
    postgres_server.execute_statement("CREATE DATABASE firm_latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
    url = f"{postgres_database_url.rpartition('/')[0]}/firm_latin"
    with FirmStore(url) as store, pytest.raises(InvalidInputError, match="encoding=LATIN1"):
        store.check_owner()


def test_bulk_insert_keeps_backslashes(firm_store):
    texts = ["FIRM\\u0000123", "\\\\u0000\\", "a\\\0b"]
    firm_store.run(TOPIC.procedure("shared")(bulk.insert_rows), notes, list(enumerate(texts)), "")
    expected_texts = [text.replace("\0", "\ufffd") if firm_store.is_shared else text for text in texts]
    assert firm_store.run(list_notes) == expected_texts
