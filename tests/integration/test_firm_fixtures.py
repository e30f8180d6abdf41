"""A stored firm opens: each firm store version on SQLite and PostgreSQL, audit log versions 5 and 6, and blend 4.

Release 0.4.0 wrote firm-v1. firm-v2-early has version 2 without two columns that it gained later. After a change of the
tables, raise STORE_VERSION and run `python -m tests.support.firm_fixtures`.
"""

import importlib
import json
import lzma
import pkgutil
import tarfile
from io import FileIO
from types import SimpleNamespace

import pytest
from sqlalchemy import inspect

from fedrouter import firm_store as firm_store_package
from fedrouter.firm_store import controls, files, grades
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.decision_keys import load_decision_keys
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.firm_store.topic import Topic
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.identifiers import parse_labels
from fedrouter.policy.table.blend import load_blend
from fedrouter.router.audit.segments import list_segments, read_header
from fedrouter.router.erasure.records import FeedbackStore, GradeStore
from fedrouter.router.feedback.key_directory import KeyDirectory
from tests.support.cluster import run_command
from tests.support.firm_fixtures import CLIENTS, FIXTURE_DIRECTORY, REQUEST_COUNT
from tests.support.firm_store import run_statement
from tests.support.routing import list_readable_ids

KEPT_COUNT = (len(CLIENTS) - 1) * REQUEST_COUNT


@pytest.fixture(params=["firm-v1", "firm-v2", "firm-v3"])
def firm(store_url, tmp_path, request):
    directory = FIXTURE_DIRECTORY.with_name(request.param)
    facts = json.loads((directory / "facts.json").read_text())["shared" if store_url else "lone"]
    credentials = Credentials(
        role="node", name="node", token="t", coordinator_urls=("http://127.0.0.1:9",), public_key=facts["public_key"]
    )
    credentials.save(tmp_path / "node.json")
    if store_url:
        run_statement(store_url, lzma.decompress((directory / "store.sql.xz").read_bytes()))
    else:
        with tarfile.open(directory / "data.tar.xz") as archive:
            archive.extractall(tmp_path / "data", filter="data")
    option = f"--store-url={store_url}" if store_url else f"--data-directory={tmp_path / 'data'}"
    with FirmStore(store_url, tmp_path / "data") as store:
        yield SimpleNamespace(
            **facts, store=store, run=lambda *arguments: json.loads(run_command(*arguments, option, "--json").stdout)
        )


def test_decisions_replay_and_usage_and_keys_are_listed(firm, tmp_path):
    report = firm.run("audit", "replay", f"--credentials={tmp_path / 'node.json'}")
    assert (report["is_verified"], report["replayed_count"]) == (True, KEPT_COUNT)
    report = firm.run("gateway", "report", f"--month={firm.month}")
    counts = {row["client"]: row["request_count"] for row in report["clients"] if row["request_count"]}
    assert (counts, report["total"]["cost"]) == (dict.fromkeys((*CLIENTS[:-1], ""), REQUEST_COUNT), firm.cost)
    (key,) = firm.run("gateway", "key", "list")
    assert (key["user"], key["team"], key["monthly_budget"]) == ("ann", "tax", 5)


@pytest.mark.parametrize("firm", ["firm-v2"], indirect=True)
def test_stored_keys_decrypt_the_decision_ids(firm, tmp_path):
    """A lone gateway derives its key from its token, so the erased client's ID still decrypts."""
    ids, is_shared = list(firm.decision_ids.values()), firm.store.is_shared
    keys = firm.store.run(load_decision_keys) if is_shared else KeyDirectory(tmp_path / "data").load_keys()
    assert list_readable_ids(keys, ids) == (ids[:-1] if is_shared else ids)


@pytest.mark.parametrize("firm", ["firm-v1"], indirect=True)
@pytest.mark.parametrize("store_url", [pytest.param("postgres", marks=pytest.mark.replicated)], indirect=True)
def test_upgrade_keeps_the_keys_of_decision_ids(firm, store_url):
    ((stored_key,),) = run_statement(store_url, "SELECT key FROM decision_keys")
    assert [key.cipher_key.hex() for key in firm.store.run(load_decision_keys)] == [stored_key]


def test_erasure_reads_the_text_digests_of_stored_grades(firm, tmp_path):
    chunks = (GradeStore(firm.store) if firm.store.is_shared else FeedbackStore(tmp_path / "data")).read_chunks(None)
    assert sum(int(chunk.text_digests.astype(bool).sum()) for chunk in chunks) == KEPT_COUNT


def describe_schema(connection):
    inspector, index_query = inspect(connection), "SELECT sql FROM sqlite_master WHERE type = 'index' AND sql NOTNULL"
    if connection.dialect.name == "postgresql":
        index_query = "SELECT indexdef FROM pg_indexes WHERE schemaname = current_schema()"
    return {
        "indexes": sorted(connection.exec_driver_sql(index_query).scalars()),
        "versions": sorted(connection.exec_driver_sql("SELECT name, version FROM store_topics")),
        **{name: [*map(repr, inspector.get_columns(name))] for name in inspector.get_table_names()},
    }


def load_full_schema(store):
    modules = pkgutil.iter_modules(firm_store_package.__path__, "fedrouter.firm_store.")
    values = [value for entry in modules for value in vars(importlib.import_module(entry.name)).values()]
    topics = tuple(value for value in values if isinstance(value, Topic))
    return store.run(Topic("core", dependencies=topics).procedure("read", 60)(describe_schema))


@pytest.mark.parametrize("firm", ["firm-v1", "firm-v2-early", "firm-v2", "firm-v3"], indirect=True)
def test_upgraded_store_has_the_schema_of_a_new_one(firm, store_url, tmp_path_factory, request):
    new_url = store_url and request.getfixturevalue("postgres_server").create_database()
    with FirmStore(new_url, tmp_path_factory.mktemp("new")) as new_store:
        expected_schema = load_full_schema(new_store)
    assert len(expected_schema) > 25 and load_full_schema(firm.store) == expected_schema


@pytest.mark.parametrize("store_url", [pytest.param("postgres", marks=pytest.mark.replicated)], indirect=True)
def test_shared_store_has_the_table_blocks_erasures_grades_and_ledger(firm, tmp_path):
    store = firm.store
    assert store.run(files.get_latest_version) == firm.table_version
    assert {model: block.is_blocked for model, block in store.run(controls.adopt_node_blocks, {}).items()} == {
        "b": True
    }
    erased_set = ErasedSet(store.run(load_erasures))
    assert [erased_set.has_labels(parse_labels(client, None)) for client in CLIENTS] == [False, False, True]
    assert sum(len(store.run(grades.read_chunk, chunk)) for chunk in store.run(grades.list_chunks)) == KEPT_COUNT
    entries = firm.run("client", "history", f"--state-directory={tmp_path / 'state'}")
    assert [entry["kind"] for entry in entries].count("upload") == 2


@pytest.mark.parametrize("store_url", ["sqlite"], indirect=True)
@pytest.mark.parametrize(("firm", "expected_version"), [("firm-v1", 5), ("firm-v2", 6)], indirect=["firm"])
def test_replayed_decisions_have_their_audit_version_and_a_blend_of_version_4(firm, tmp_path, expected_version):
    blend = load_blend(path := tmp_path / "data/firm.blend")
    assert (blend.format_version, blend.to_bytes()) == (4, path.read_bytes())
    assert blend.label_sets.size and set(blend.details.output_tokens) == {300}
    with FileIO(list_segments(path.parent)[0].get_path(path.parent)) as file:
        _, blend_digest, format_version = read_header(file).get_table_key()
    assert blend_digest and format_version == expected_version
