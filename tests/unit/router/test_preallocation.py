"""An open audit segment of over 1 MiB ends in zeros, which no reader may take for records."""

import errno
import functools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.records import get_record_dtype
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import HEADER_SIZE, PREALLOCATION_SIZE
from fedrouter.router.shared_store.audit import AuditUploader, StoredSegments
from tests.support.cluster import wait_until
from tests.support.erasure import erase_label
from tests.support.routing import create_embeddings

RECORD_SIZE = get_record_dtype(256, 3).itemsize
BATCH_SIZE = PREALLOCATION_SIZE // RECORD_SIZE + 1
EMBEDDINGS = create_embeddings(BATCH_SIZE)


@pytest.fixture
def open_segment(publisher, open_router):
    """A function that returns a router with BATCH_SIZE + 1 records, and the path of its segment."""

    def open_and_route(**settings):
        publisher.publish_table(5, models=("a", "b", "c"))
        (router := open_router(**settings)).route_batch(EMBEDDINGS, client="Acme")
        router.route(EMBEDDINGS[0], client="Acme")
        (path,) = (router.data_directory / "audit").glob("*.audit")
        assert path.stat().st_size == get_offset(BATCH_SIZE) + PREALLOCATION_SIZE
        return router, path

    return open_and_route


@pytest.fixture
def replay(publisher):
    def count_records(location):
        report = replay_log(location, lambda version, *_: publisher.tables[version])
        assert report.is_verified
        return report.replayed_count, [(gap.first_sequence, gap.count, gap.cause) for gap in report.gaps]

    return count_records


def get_offset(record_count):
    return HEADER_SIZE + record_count * RECORD_SIZE


def test_each_record_is_flushed_before_its_reply_and_an_ended_segment_has_no_zeros(publisher, open_segment, replay):
    def record_flush(flush_file, descriptor):
        flushed_sizes.append(len(path.read_bytes().rstrip(b"\0")))
        flush_file(descriptor)

    (router, path), flushed_sizes, record_count = open_segment(), [], BATCH_SIZE + 1
    flushes = {name: functools.partial(record_flush, getattr(os, name)) for name in ("fsync", "fdatasync")}
    with mock.patch.multiple(os, **flushes):
        for row_count in [1, *[150] * 25, BATCH_SIZE, 1]:  # Extends the zeros, and then writes beyond them.
            router.route_batch(EMBEDDINGS[:row_count])
            record_count += row_count
            assert max(flushed_sizes) == get_offset(record_count)
    assert replay(router.data_directory) == (record_count, [])
    with pytest.raises(NotFoundError):
        find_record(router.data_directory, f"{path.name[:20]}-{record_count}")
    publisher.publish_table(6, models=("a", "b", "c"))
    wait_until(lambda: router.table.version == 6)
    router.route(EMBEDDINGS[0])
    assert path.stat().st_size == get_offset(record_count)
    router.close()
    assert replay(router.data_directory) == (record_count + 1, [])


@pytest.mark.parametrize("kept_range", [(0, 0), (0, RECORD_SIZE - 20), (100, RECORD_SIZE)])
def test_torn_record_of_a_crash_is_a_gap_and_outlasts_no_erasure(open_segment, replay, tmp_path, kept_range):
    router, path = open_segment()
    router.route(EMBEDDINGS[1], client="Roe")
    copy_path = shutil.copytree(path.parent, tmp_path / "copy/audit") / path.name
    content, offset, (start, end) = path.read_bytes(), get_offset(BATCH_SIZE + 1), kept_range
    copy_path.write_bytes(
        (content[:offset] + bytes(start) + content[offset + start : offset + end]).ljust(len(content), b"\0")
    )
    record_count, gaps = replay(tmp_path / "copy")
    assert (record_count, gaps[0][0], {cause for *_, cause in gaps}) == (BATCH_SIZE + 1, BATCH_SIZE + 1, {"crash"})
    erase_label(tmp_path / "copy", "client", "Roe")
    assert content[offset + RECORD_SIZE - 120 : offset + RECORD_SIZE - 20] not in copy_path.read_bytes()[offset:]
    assert replay(tmp_path / "copy")[0] == BATCH_SIZE + 1


def test_erasure_and_replay_skip_a_record_that_is_being_written(open_segment, replay):
    router, path = open_segment()
    offset = get_offset(BATCH_SIZE + 1)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), os.pread(file.fileno(), RECORD_SIZE // 2, offset - RECORD_SIZE), offset)
    content = path.read_bytes()
    assert replay(router.data_directory) == (BATCH_SIZE + 1, [])
    erase_label(router.data_directory, "client", "Acme")
    assert path.read_bytes()[offset:] == content[offset:]
    router.route(EMBEDDINGS[1])
    assert replay(router.data_directory) == (1, [(0, BATCH_SIZE + 1, "erased")])


def test_failed_flush_removes_its_record_and_the_zeros(open_segment, replay):
    def try_route():
        try:
            return router.route(EMBEDDINGS[1])
        except RetryLaterError:
            return None

    router, path = open_segment(on_audit_failure="block")
    with mock.patch.object(os, "fdatasync", side_effect=OSError(errno.EIO, "")):
        assert try_route() is None
    assert path.stat().st_size == get_offset(BATCH_SIZE + 1)
    wait_until(try_route)
    record_count, gaps = replay(router.data_directory)
    assert (record_count, [(gap[0], gap[2]) for gap in gaps]) == (BATCH_SIZE + 2, [(BATCH_SIZE + 1, "dropped")])


@pytest.mark.replicated
def test_store_gets_exactly_the_records_of_a_growing_segment(open_segment, replay, postgres_database_url):
    def route_batches():
        for _ in range(300):
            router.route_batch(EMBEDDINGS[:50])

    router, _ = open_segment(store_url=postgres_database_url)
    uploader = AuditUploader(router.settings)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(route_batches)
        while not future.done():
            uploader.upload_segments()
        future.result()
    uploader.upload_segments()
    assert replay(StoredSegments(router.store))[0] == BATCH_SIZE + 1 + 300 * 50
    router.close()
    assert replay(StoredSegments(router.store)) == replay(router.data_directory) == (BATCH_SIZE + 1 + 300 * 50, [])
