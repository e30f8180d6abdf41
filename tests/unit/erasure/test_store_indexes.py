"""An erasure by a shared store's indexes equals one that reads every record, and reads no other chunk."""

import contextlib
import random
import time
from unittest import mock

import pytest

from fedrouter import Router
from fedrouter.firm_store import audit, conversations, decision_keys, erasures, usage, usage_erasure
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage_erasure import UsageLabels
from fedrouter.formats import erasure_log
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.erasure_log import ErasureEntry, create_erasure_entry, resolve_links, select_erased_records
from fedrouter.formats.identifiers import get_short_decision_id, hash_short_decision_ids
from fedrouter.formats.key_tree import ERASED_SEED, KeyTree, generate_key_tree
from fedrouter.formats.packed_sets import merge_decisions
from fedrouter.formats.usage import Turn, UsageRecord
from fedrouter.router.audit.segments import HEADER_SIZE
from fedrouter.router.erasure.records import GradeStore, select_unlabeled_records
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store import audit as uploads
from fedrouter.router.shared_store import audit_erasure
from fedrouter.router.shared_store.audit_erasure import StoredAuditStore
from tests.support.routing import TablePublisher, create_embeddings

pytestmark = pytest.mark.replicated

CLIENTS, MATTERS = [None, "Acme", "Beta", "ACME; Cole"], [None, "7", "8", "9; 7"]
LONG_LABEL = "; ".join([*(f"Party {index}" for index in range(900)), "Cole"])


@pytest.fixture
def filled_store(tmp_path, postgres_database_url, monkeypatch):
    """The store, and the short ID, client and matter of each decision. An audit chunk has at most 4 records."""
    monkeypatch.setattr(uploads, "CHUNK_ROW_COUNT", 4)
    monkeypatch.setattr(audit_erasure, "_MAX_BLOCK_SIZE", 4000)
    rng, decisions, records = random.Random(0), [], []
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_table(5)
        options = {"floor_directory": tmp_path / "floor", "store_url": postgres_database_url}
        with Router(publisher.credentials_path, tmp_path / "data", **options) as router:
            for index, embedding in enumerate(create_embeddings(80)):
                client, matter = ("Rare", "1") if index == 50 else (rng.choice(CLIENTS), rng.choice(MATTERS))
                decision_id = router.route(embedding, client=client, matter=matter).decision_id
                if rng.random() < 0.4:
                    router.record_feedback(decision_id, 1, 0.01, matter=matter or rng.choice(MATTERS))
                decisions.append((short_id := get_short_decision_id(decision_id), client, matter))
                labels = LONG_LABEL if index == 9 else client or "", matter or ""
                records += [
                    UsageRecord(short_id + suffix, int(time.time()), "small", *labels, 10, 0, 10, 1.0, False)
                    for suffix in rng.choice([[""], ["-all"], ["", "-judge", "-judge1"]])
                ]
    with FirmStore(postgres_database_url) as store:
        store.run(usage.add_batch, usage.Batch("writer", records, []))
        yield store, decisions


def test_indexed_erasure_finds_and_redacts_the_records_of_a_full_search(filled_store, monkeypatch):
    monkeypatch.setattr(usage_erasure, "_PAGE_ROW_COUNT", 3)
    store, decisions = filled_store
    stores = [StoredAuditStore(store), GradeStore(store), UsageLabels(store)]
    query_ids = [decision_id for decision_id, *_ in decisions[::7]]
    for identifiers in ({"query_id": query_ids}, {"client": ["Cole"]}, {"matter": ["7"]}, {"client": ["acme", "Beta"]}):
        entry = resolve_links(create_erasure_entry(identifiers), stores)
        digests = frozenset(hash_short_decision_ids(entry.decisions))
        unindexed_entry = ErasureEntry(identifiers=entry.identifiers, decision_digests=digests)
        assert select_erased_records(entry) and not select_erased_records(unindexed_entry)
        assert resolve_links(unindexed_entry, stores).decisions == entry.decisions
        counts = [records.find_records(unindexed_entry).record_count for records in stores]
        assert all(counts) and [records.redact_records(entry) for records in stores] == counts
        assert not any(records.find_records(unindexed_entry).record_count for records in stores)


def test_erasure_reads_only_the_chunks_of_its_records_and_leaves_no_key(filled_store):
    store, decisions = filled_store
    records = StoredAuditStore(store)
    for identifiers in ({"client": ["Rare"]}, {"query_id": [decisions[50][0]]}):
        (block,) = records.read_blocks(select_erased_records(create_erasure_entry(identifiers)))
        assert len(block.records) <= 4
    digests = create_erasure_entry({"matter": ["1"]}).get_digests("matter")
    assert store.run(audit.find_chunks, digests)
    assert records.redact_records(create_erasure_entry({"client": ["Rare"]})) == 1
    assert not store.run(audit.find_chunks, digests)


def test_transaction_of_several_chunks_stores_each_with_its_own_keys(filled_store, tmp_path, postgres_database_url):
    store, decisions = filled_store
    (name,) = store.run(audit.list_segment_names, "")
    path, new_name = tmp_path / "data" / "audit" / name, f"{'0' * 20}-0-5.audit"
    content = path.rename(path.with_name(new_name)).read_bytes()[HEADER_SIZE:]
    credentials, pacer = load_credentials(tmp_path / "credentials.json"), mock.Mock(count_chunks=lambda _: 3)
    settings = NodeSettings(credentials=credentials, data_directory=tmp_path / "data", store_url=postgres_database_url)
    with settings.store:
        uploads.AuditUploader(settings, pacer=pacer).upload_segments()
    assert [call.args[1] for call in pacer.record_chunk.call_args_list] == [12] * 6 + [8]
    status, chunks = store.run(audit.load_segment, new_name)
    starts = range(0, len(content), len(content) // 20)
    assert status.is_final and chunks == {start: content[start : start + starts.step] for start in starts}
    for matter in ("1", "8"):
        found_starts = store.run(audit.find_chunks, create_erasure_entry({"matter": [matter]}).get_digests("matter"))
        assert found_starts[new_name] == {starts[row // 4] for row, entry in enumerate(decisions) if entry[2] == matter}


def test_search_for_unattributed_records_reads_those_without_the_erased_kind_of_label(filled_store):
    store, decisions = filled_store
    chunks = StoredAuditStore(store).read_chunks(select_unlabeled_records(create_erasure_entry({"matter": ["7"]})))
    expected_ids = [decision_id for decision_id, _, matter in decisions if matter is None]
    assert [decision_id for chunk in chunks for decision_id in chunk.decision_ids] == expected_ids


def test_any_erasure_zeroes_a_torn_record_that_has_lost_its_labels(filled_store):
    store, decisions = filled_store
    records, selection = StoredAuditStore(store), select_erased_records(create_erasure_entry({"client": ["Rare"]}))
    (block,) = records.read_blocks(selection)
    content = bytes(block.records.itemsize - 100) + block.records[-1].tobytes()[-100:]
    (name,) = store.run(audit.list_segment_names, "")
    status = store.run(audit.get_statuses, [name])[name]
    keys, new_name = uploads.create_key_lister(block.header)(0, content), f"{'0' * 20}-0-5.audit"
    store.run(audit.append_chunk, new_name, content, status._replace(size=len(content)), 2**62, 0, {0: keys})
    assert records.redact_records(create_erasure_entry({"query_id": [decisions[0][0]]})) == 1
    assert store.run(audit.load_segment, new_name)[1] == {0: bytes(len(content))}


@pytest.mark.parametrize(("max_block_size", "expected_load_count"), [(1 << 20, 2), (1, 70)])
def test_one_transaction_reads_many_small_segments(filled_store, monkeypatch, max_block_size, expected_load_count):
    store, _ = filled_store
    (name,) = store.run(audit.list_segment_names, "")
    status, chunks = store.run(audit.load_segment, name)
    stream_ids = [f"{index:020x}" for index in range(70)]
    for stream_id in stream_ids:
        new_status = status._replace(size=len(chunks[0]))
        store.run(audit.append_chunk, f"{stream_id}-0-5.audit", chunks[0], new_status, 2**62, 0)
    decision_ids = [f"{stream_id}-0" for stream_id in stream_ids]
    records, entry = StoredAuditStore(store), create_erasure_entry({"query_id": decision_ids})
    monkeypatch.setattr(audit_erasure, "_MAX_BLOCK_SIZE", max_block_size)
    with mock.patch.object(store, "run", wraps=store.run) as run:
        assert records.find_records(entry).decision_ids == set(decision_ids)
    procedures = [call.args[0] for call in run.call_args_list]
    assert (procedures.count(audit.locate_offsets), procedures.count(audit.load_chunks)) == (2, expected_load_count)
    assert records.redact_records(entry) == len(decision_ids)
    assert not records.find_records(entry).record_count


def test_erasure_of_many_decisions_deletes_the_turns_of_the_latest(filled_store):
    (store, _), decision_ids = filled_store, [f"{'0' * 20}-{sequence}" for sequence in range(0, 600_000, 2)]
    turn_ids = [decision_ids[-150_000], f"{'0' * 20}-599997", decision_ids[-1], f"{'1' * 20}-0", ""]
    store.run(conversations.add_turns, [Turn(key, "", 0, 0, 0, 2**40, 0, value) for key, value in enumerate(turn_ids)])
    with mock.patch.object(store, "run", wraps=store.run) as run:
        UsageLabels(store).redact_records(ErasureEntry().add_decisions((), decision_ids, merge_decisions(decision_ids)))
    assert [call.args[0] for call in run.call_args_list].count(conversations.find_decision_keys) == 2
    assert set(store.run(conversations.find_turns, range(5))) == {1, 3, 4}


def test_no_transaction_works_through_all_decisions_of_a_large_erasure(filled_store, monkeypatch):
    def run_procedure(procedure, *arguments, **options):
        assert all(len(getattr(value, "decision_ids", ())) <= 20_000 for value in arguments)
        assert all(len(value) <= 20_000 for value in arguments if isinstance(value, frozenset))
        open_procedures.append(procedure)
        try:
            return FirmStore.run(store, procedure, *arguments, **options)
        finally:
            open_procedures.pop()

    def require_no_transaction(function):
        return lambda *arguments: function(*arguments) if not open_procedures else pytest.fail(str(open_procedures))

    (store, decisions), open_procedures = filled_store, []
    key = store.run(decision_keys.provide_erasable_key)
    decision_ids = [decisions[0][0], *(f"{'0' * 20}-{sequence}" for sequence in range(45_000))]
    entry = ErasureEntry().add_decisions(hash_short_decision_ids(decision_ids), decision_ids)
    monkeypatch.setattr(store, "run", run_procedure)
    monkeypatch.setattr(erasure_log, "compute_digest", require_no_transaction(erasure_log.compute_digest))
    monkeypatch.setattr(KeyTree, "apply_erasures", require_no_transaction(KeyTree.apply_erasures))
    erasures.save_erasures(store, [entry])
    stores = [StoredAuditStore(store), GradeStore(store), UsageLabels(store), decision_keys.StoredDecisionKeys(store)]
    erasures.apply_stored_erasures(store, store.run(erasures.load_erasures), stores)
    decision_keys.share_decision_key(store, generate_key_tree())
    assert not store.run(erasures.count_incomplete_erasures)
    assert not any(records.find_records(entry).record_count for records in stores)
    keys = store.run(decision_keys.load_decision_keys)
    assert key.key_id in {entry.key_id for entry in keys} and len(keys) >= 2
    assert {entry.find_decision_seed("0" * 20, 44_999) for entry in keys if entry.is_erasable} == {ERASED_SEED}
