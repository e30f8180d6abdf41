"""`client erase` removes what was asked, all of it and nothing else."""

import json
import os
import subprocess

import pytest

import fedrouter
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.space_change import follow_embedding_space
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.embedders.cache import read_cached_embeddings
from fedrouter.errors import NotFoundError
from fedrouter.formats.federation import EmbeddingSpace, parse_model_pool
from fedrouter.formats.identifiers import get_short_decision_id, hash_identifier
from fedrouter.integrations.usage.store import DIRECTORY_NAME, UsageRecord, get_month, open_usage_store
from tests.support.client_logs import MODELS, create_rows
from tests.support.cluster import run_command
from tests.support.logs import serve_embeddings, write_config, write_json_lines
from tests.support.routing import read_feedback_rows

EMBEDDING = create_rows(1).embedding[0]


def erase_matter(directory, *arguments, **keywords):
    options = "--data-directory", directory, "--matter", "M-3", *arguments, "--json"
    return json.loads(run_command("client", "erase", *options, **keywords).stdout)


def test_other_matters_with_the_same_query_stay(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router = open_router()
    for index in range(10):
        router.record_feedback(router.route(EMBEDDING, matter=f"M-{index}").decision_id, 1, 0.01)
    router.route(EMBEDDING, matter="M-3")
    report = erase_matter(tmp_path / "data")
    assert (report["feedback_row_count"], report["audit_record_count"]) == (1, 2)
    assert [row["matter"][2] for row in read_feedback_rows(tmp_path / "data")] == list("012456789")


def test_unattributed_records_need_a_decision(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router, directory = open_router(), tmp_path / "data"
    for matter in ("M-3", None):
        router.record_feedback(decision_id := router.route(EMBEDDING, matter=matter).decision_id, 1, 0.01)
    assert erase_matter(directory, expected_status=1)["error"]["code"] == "unattributed_records"
    assert erase_matter(directory, "--dry-run", "--unattributed", "erase")["feedback_row_count"] == 2
    assert len(read_feedback_rows(directory)) == 2
    expected_ids = [get_short_decision_id(decision_id)]
    assert erase_matter(directory, "--unattributed", "keep")["unattributed_decision_ids"] == expected_ids
    assert [row["query_id"] for row in read_feedback_rows(directory)] == expected_ids


@pytest.mark.parametrize(("answer", "expected_count"), [(b"y\n", 0), (b"n\n", 1)])
def test_terminal_prompt_decides_on_unattributed_records(open_router, publisher, tmp_path, answer, expected_count):
    publisher.publish_table(5)
    router, directory = open_router(), tmp_path / "data"
    for matter in ("M-3", None):
        router.record_feedback(router.route(EMBEDDING, matter=matter).decision_id, 1, 0.01)
    command = [*FEDROUTER_COMMAND, "client", "erase", "--data-directory", directory, "--matter", "M-3"]
    primary_descriptor, secondary_descriptor = os.openpty()
    with open(primary_descriptor, "wb", 0) as writer, open(secondary_descriptor, "rb") as terminal:
        writer.write(answer)
        subprocess.run(command, stdin=terminal, check=True, timeout=300)
    assert len(read_feedback_rows(directory)) == expected_count


def test_request_that_lists_several_matters_is_erased_by_each(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router = open_router()
    for matter in ("M-2; M-3", "M-2; M-33"):
        router.record_feedback(router.route(EMBEDDING, matter=matter).decision_id, 1, 0.01)
    assert erase_matter(tmp_path / "data")["audit_record_count"] == 1
    assert [row["matter"] for row in read_feedback_rows(tmp_path / "data")] == ["M-2; M-33"]


def test_ungraded_request_that_lists_several_matters_is_erased_by_each(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router = open_router()
    decisions = [router.route(EMBEDDING, matter=matter) for matter in ("M-2; M-3", "m-3|M-4", "M-2; M-33")]
    assert erase_matter(tmp_path / "data")["audit_record_count"] == 2
    router.record_feedback(decisions.pop().decision_id, 1, 0.01)
    for decision in (*decisions, router.route(EMBEDDING, matter="M-5; M-3")):
        with pytest.raises(NotFoundError, match="was erased"):
            router.record_feedback(decision.decision_id, 1, 0.01)


def test_unlabeled_records_are_found_after_changes_of_the_embedder(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router, rows, store = open_router(), create_rows(200), LedgerStore(tmp_path / "state")
    decision_ids = [router.route(embedding).decision_id for embedding in rows.embedding[:2]]
    for decision_id in decision_ids:
        router.record_feedback(decision_id, 1, 0.01)
    fedrouter.summarize_log(rows, firm_id="firm", models=MODELS, state_directory=store.directory)
    for seed in (1, 2):
        new_rows, space = rows.replace_columns(embedding=create_rows(200, seed).embedding), EmbeddingSpace(str(seed))
        with store.update_ledger() as ledger:
            follow_embedding_space(ledger, new_rows, parse_model_pool(MODELS), space, ReleaseSettings())
    options = "--state-directory", store.directory, "--query-id", rows.query_id[0], "--unattributed", "erase"
    assert erase_matter(tmp_path / "data", *options)["audit_record_count"] == 1
    assert [row["query_id"] for row in read_feedback_rows(tmp_path / "data")] == [
        get_short_decision_id(decision_ids[1])
    ]


def test_usage_records_lose_their_labels(tmp_path):
    for name in (DIRECTORY_NAME, "audit"):
        (tmp_path / name).mkdir()
    with open_usage_store(tmp_path) as store:
        store.insert_records([UsageRecord(name, 0, "a", "Acme", name, 1, 0, 1, 0.5, False) for name in ("m-3", "M-4")])
    report = erase_matter(tmp_path)
    assert (report["usage_record_count"], report["unmatched_identifier_count"]) == (1, 0)
    with open_usage_store(tmp_path) as store:
        assert sorted(total.matter for total in store.list_totals(get_month(0))) == ["", "M-4"]


def test_another_user_finds_the_cache_of_the_log_config(tmp_path, monkeypatch):
    rows = [{"query": f"q{index}", "model": "a", "quality": 1, "cost": 0.01, "matter": index} for index in range(50)]
    with serve_embeddings() as server:
        config_text = f'cache_directory = "cache"\nembedder = {{model="m", dimension=12, base_url="{server.url}"}}'
        options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, config_text)}
        fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows), firm_id="f", models=["a"], **options)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "root"))
    erase_rows(tmp_path / "state", {"matter": ["3"]})
    hashes = [hash_identifier("matter", name) for name in "34"]
    assert [value for value, _ in read_cached_embeddings(tmp_path / "cache", hashes, 12)] == hashes[1:]
