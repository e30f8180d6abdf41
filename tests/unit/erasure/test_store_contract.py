"""The contract of ErasableStore. Each store of the product has a function in `STORES`."""

import contextlib
import time

import pytest

from fedrouter import Router, create_blend, summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.stores import CacheRecords, LedgerRecords
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage_erasure import UsageLabels
from fedrouter.formats.erasure_log import ErasureEntry, ErasureLog, create_erasure_entry, resolve_links
from fedrouter.formats.files import BLEND_FILE_NAME
from fedrouter.formats.identifiers import Identifier, get_short_decision_id, list_untyped_digests
from fedrouter.formats.usage import UsageRecord
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.erasure.blends import BlendStore
from fedrouter.router.erasure.records import AuditStore, FeedbackStore, GradeStore
from fedrouter.router.shared_store.audit_erasure import StoredAuditStore
from tests.support.client_logs import MODELS, create_rows, find_withheld_queries
from tests.support.logs import create_text_frame, serve_embeddings, write_config, write_json_lines
from tests.support.routing import TablePublisher
from tests.support.samples import create_table_data
from tests.support.usage import write_records

# The untyped digests of the client 102 and the matter 103 are equal.
LABELS = [("102", "first"), ("Acme; Beta", "103"), ("Gamma", "third")]
OTHER_LABELS = [("other", "other")] * 57
QUERY_IDS = [f"{'0' * 20}-{index}" for index in range(60)]


def write_log(directory, columns):
    rows = [
        {"query_id": query_id, "client": client, "matter": matter, "model": "small", "quality": 1, "cost": 0.01} | row
        for query_id, (client, matter), row in zip(QUERY_IDS, LABELS + OTHER_LABELS, columns, strict=True)
    ]
    return write_json_lines(directory / "log.jsonl", rows)


def write_vector_log(directory):
    return write_log(directory, [{"embedding": row.tolist()} for row in create_rows(60).embedding])


def fill_ledger(directory):
    summarize_log(write_vector_log(directory), firm_id="firm", models=MODELS, state_directory=directory)
    return lambda: LedgerRecords(LedgerStore(directory), []), QUERY_IDS


def fill_cache(directory):
    path = write_log(directory, [{"query": text} for text in create_text_frame(60)["query"]])
    with serve_embeddings() as server:
        log = open_log(path, write_config(directory, server.config), cache_directory=directory)
        list(log.read_batches(MODELS, log.detect_embedding_space()))
    return lambda: CacheRecords([directory]), QUERY_IDS


def fill_blend(directory):
    table = RoutingTable(create_table_data(5, MODELS))
    create_blend(write_vector_log(directory), table).save(directory / BLEND_FILE_NAME)
    return lambda: BlendStore(directory), QUERY_IDS


def fill_usage(directory, store_url=None):
    records = [
        UsageRecord(query_id, int(time.time()), "small", *labels, 10, 0, 10, 1.0, False)
        for query_id, labels in zip(QUERY_IDS, LABELS, strict=False)
    ]
    write_records(store := FirmStore(store_url, directory), directory, records)
    return lambda: UsageLabels(store), QUERY_IDS


def fill_node(directory, store_class, store_url=None):
    with contextlib.closing(TablePublisher(directory)) as publisher:
        publisher.publish_table(5)
        with Router(
            publisher.credentials_path, directory / "data", floor_directory=directory / "floor", store_url=store_url
        ) as router:
            decision_ids = [
                router.route(embedding, client=client, matter=matter).decision_id
                for embedding, (client, matter) in zip(create_rows(3).embedding, LABELS, strict=True)
            ]
            for decision_id in decision_ids:
                router.record_feedback(decision_id, 1, 0.01)
    return lambda: store_class(directory / "data"), list(map(get_short_decision_id, decision_ids))


STORES = {
    "ledger": fill_ledger,
    "embedding_cache": fill_cache,
    "blends": fill_blend,
    "usage": fill_usage,
    "feedback": lambda directory: fill_node(directory, FeedbackStore),
    "audit": lambda directory: fill_node(directory, AuditStore),
}
SHARED_STORES = {
    "shared usage": fill_usage,
    "shared audit": lambda directory, url: fill_node(directory, lambda _: StoredAuditStore(FirmStore(url)), url),
    "shared feedback": lambda directory, url: fill_node(directory, lambda _: GradeStore(FirmStore(url)), url),
}


@pytest.fixture(params=[*STORES, *(pytest.param(name, marks=pytest.mark.replicated) for name in SHARED_STORES)])
def filled_store(request, tmp_path):
    """A function that opens the store anew, and the query ID of each of `LABELS`."""
    if request.param in STORES:
        open_store, query_ids = STORES[request.param](tmp_path)
    else:
        open_store, query_ids = SHARED_STORES[request.param](tmp_path, request.getfixturevalue("postgres_database_url"))
    assert open_store().name == request.param.removeprefix("shared ")
    return open_store, query_ids


def read_files(directory):
    return {
        path: path.read_bytes() for path in directory.rglob("*") if path.is_file() and not path.name.endswith("-shm")
    }


def list_remaining_records(open_store, query_ids):
    entries = [create_erasure_entry({"query_id": [query_id]}) for query_id in query_ids[:3]]
    return [index for index, entry in enumerate(entries) if open_store().find_records(entry).record_count]


@pytest.mark.parametrize(
    ("kind", "value", "index"),
    [("client", "0102", 0), ("matter", "103", 1), ("client", " BETA", 1), ("query_id", None, 2)],
    ids=["client", "matter", "listed_client", "query_id"],
)
def test_store_redacts_exactly_the_records_that_it_finds(filled_store, tmp_path, kind, value, index):
    open_store, query_ids = filled_store
    entry, contents = create_erasure_entry({kind: [value or query_ids[index]]}), read_files(tmp_path)
    assert open_store().find_records(entry).record_count == 1
    entry = resolve_links(entry, [open_store()])
    assert read_files(tmp_path) == contents
    assert [open_store().redact_records(entry) for _ in range(2)] == [1, 0]
    assert open_store().find_records(entry).record_count == 0
    assert list_remaining_records(open_store, query_ids) == [other for other in range(3) if other != index]


def test_store_keeps_its_records_under_another_kind_or_name(filled_store):
    open_store, query_ids = filled_store
    entry = create_erasure_entry({"client": ["first", "103", "nobody"], "matter": ["Gamma", "102"]})
    assert (open_store().find_records(entry).record_count, open_store().redact_records(entry)) == (0, 0)
    assert list_remaining_records(open_store, query_ids) == [0, 1, 2]


def test_store_finishes_an_entry_that_is_only_in_the_log(filled_store, tmp_path):
    open_store, query_ids = filled_store
    (log := ErasureLog(tmp_path)).append_entries([create_erasure_entry({"client": ["Gamma"]})])
    log.finish_entries([open_store()])
    assert list_remaining_records(open_store, query_ids) == [0, 1]
    assert not log.list_incomplete_entries(open_store().name)


@pytest.mark.parametrize("cause", ["killed_erasure", "restored_ledger"])
def test_next_command_applies_an_erasure_that_the_ledger_lacks(tmp_path, cause):
    fill_ledger(tmp_path)
    open_cache, store = fill_cache(tmp_path)[0], LedgerStore(tmp_path)
    if cause == "killed_erasure":
        store.erasure_log.append_entries([create_erasure_entry({"client": ["Gamma"]})])
    else:
        content = store.ledger_path.read_bytes()
        erase_rows(tmp_path, {"client": ["Gamma"]})
        store.ledger_path.write_bytes(content)
    with store.hold_lock():
        assert find_withheld_queries(ledger := store.load_ledger()).nonzero()[0].tolist() == [2]
    assert [release.kind for release in ledger.header.releases] == ["summary", "erasure"]
    assert list_remaining_records(open_cache, QUERY_IDS) == [0, 1]


def test_untyped_entry_of_an_earlier_release_destroys_no_record_of_a_node(tmp_path):
    """That release kept the matter 103 when it erased the client 102."""
    entry = ErasureEntry(identifiers=frozenset([Identifier("untyped", list_untyped_digests("client", "102")[0])]))
    for name in ("usage", "feedback", "audit"):
        (directory := tmp_path / name).mkdir()
        open_store, query_ids = STORES[name](directory)
        assert (open_store().redact_records(entry), list_remaining_records(open_store, query_ids)) == (0, [0, 1, 2])
