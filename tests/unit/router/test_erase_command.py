"""`client erase` removes what was asked, all of it and nothing else."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest

import fedrouter
from fedrouter.cli.firm_erasure import FirmErasure
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.space_change import follow_embedding_space
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.embedders.cache import read_cached_embeddings
from fedrouter.errors import NotFoundError
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import ErasureLog
from fedrouter.formats.federation import EmbeddingSpace, parse_model_pool
from fedrouter.formats.identifiers import (
    get_short_decision_id,
    hash_identifier,
    list_untyped_digests,
)
from fedrouter.formats.migrations.label_pairs import MULTIPLE_LABELS_HASH
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.usage.call_log import DIRECTORY_NAME
from fedrouter.policy.table.blend import Blend, BlendHeader, load_blend
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.segments import list_segments
from fedrouter.router.erasure.follower import finish_erasures
from fedrouter.router.erasure.log import append_erasures, open_erasure_log
from tests.support.client_logs import MODELS, create_rows
from tests.support.cluster import run_command
from tests.support.logs import create_frame, create_question, serve_embeddings, write_config, write_json_lines
from tests.support.routing import fail_writing, read_feedback_rows
from tests.support.usage import list_monthly_totals, write_records

EMBEDDING = create_rows(1).embedding[0]


def erase_matter(directory, *arguments, **keywords):
    options = "--data-directory", directory, "--matter", "M-3", *arguments, "--json"
    return json.loads(run_command("client", "erase", *options, **keywords).stdout)


def save_labeled_blend(table, path, embeddings, kind, hashes, **fields):
    zeros, values = np.zeros(len(hashes), np.uint64), np.ones(len(hashes), "f4")
    details = RowDetails(*[zeros] * len(RowDetails._fields))._replace(**{f"{kind}_hashes": np.uint64(hashes)})
    header, queries = BlendHeader(table.models, table.embedding_space), quantize_embeddings(np.float32(embeddings))
    Blend(header, queries, zeros.astype("u1"), values, values, details, **fields).save(path)


def test_other_matters_with_the_same_query_stay(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router = open_router()
    for index in range(10):
        router.record_feedback(router.route(EMBEDDING, matter=f"M-{index}").decision_id, 1, 0.01)
    router.route(EMBEDDING, matter="M-3")
    report = erase_matter(tmp_path / "data")
    assert (report["feedback_row_count"], report["audit_record_count"]) == (1, 2)
    assert [row["matter"][2] for row in read_feedback_rows(tmp_path / "data")] == list("012456789")


def test_dry_run_changes_no_file_and_counts_spooled_usage(tmp_path):
    def read_files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    (tmp_path / "audit").mkdir()
    shutil.copytree(Path(__file__).parents[2] / "fixtures" / "usage-v1", tmp_path / DIRECTORY_NAME)
    record = UsageRecord("d-4", int(time.time()), "small", "Acme", "M-3", 10, 0, 10, 1.0, False)
    with next((tmp_path / DIRECTORY_NAME).glob("*.spool")).open("ab") as file:
        file.write(b"\n" + msgspec.json.encode(record))
    contents = read_files()
    assert erase_matter(tmp_path, "--dry-run")["usage_record_count"] == 1
    assert read_files() == contents
    assert erase_matter(tmp_path)["usage_record_count"] == 1
    assert not any(b"M-3" in content for content in read_files().values())


def test_erasure_of_a_client_keeps_the_records_of_a_matter_with_the_same_hash(open_router, publisher, tmp_path):
    assert list_untyped_digests("client", "102") == list_untyped_digests("matter", "103")
    publisher.publish_table(5)
    router, directory, now = open_router(), tmp_path / "data", int(time.time())
    (directory / DIRECTORY_NAME).mkdir()
    for client, matter in (("102", "120"), ("109", "103")):
        decision_id = router.route(EMBEDDING, client=client, matter=matter).decision_id
        router.record_feedback(decision_id, 1, 0.01)
        record = UsageRecord(decision_id, now, "small", client, matter, 10, 0, 10, 1.0, False)
        write_records(router.store, directory, [record])
    report = json.loads(run_command("client", "erase", "--data-directory", directory, "--client=102", "--json").stdout)
    assert [report[f"{name}_count"] for name in ("feedback_row", "audit_record", "usage_record")] == [1, 1, 1]
    assert [row["matter"] for row in read_feedback_rows(directory)] == ["103"]
    assert [len(entry.decisions) for entry in open_erasure_log(directory).read_entries()] == [1]


def test_erasure_of_a_client_keeps_the_sums_of_a_matter_with_the_same_hash(tmp_path):
    create_frame(100, 64).assign(client=["102", "109"] * 50, matter=["120", "103"] * 50).to_parquet(
        path := tmp_path / "log.parquet"
    )
    fedrouter.summarize_log(path, firm_id="f", models=["a", "b", "c"], state_directory=tmp_path / "state")
    assert erase_rows(tmp_path / "state", {"client": ["102"]}).query_count == 50


def test_blend_loses_the_rows_of_erased_decisions(open_router, publisher, tmp_path):
    table = publisher.publish_table(5)
    router, path = open_router(), tmp_path / "firm.blend"
    decisions = [router.route(EMBEDDING, matter=matter) for matter in ("M-3", "M-4")]
    hashes = [*(hash_identifier("query_id", decision.decision_id) for decision in decisions), 0]
    save_labeled_blend(table, path, [EMBEDDING] * 3, "query_id", hashes)
    for arguments in (["--dry-run"], []):
        assert erase_matter(tmp_path / "data", "--blend", path, *arguments)["blend_row_count"] == 1
    assert load_blend(path).details.query_id_hashes.tolist() == hashes[1:]


def test_label_from_a_later_grade_reaches_the_uploaded_sums(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router, state_directory = open_router(), tmp_path / "state"
    decisions = [
        router.route(vector, matter="M-1" if index else None) for index, vector in enumerate(create_rows(100).embedding)
    ]
    for decision in decisions:
        router.record_feedback(decision.decision_id, 0.5, 0.01)
    options = {"firm_id": "f", "models": {decision.model for decision in decisions}, "state_directory": state_directory}
    fedrouter.summarize_log(tmp_path / "data/feedback", **options)
    router.record_feedback(decisions[0].decision_id, 1, 0.01, grader="partner", matter="M-3")
    for arguments in (["--dry-run"], []):
        report = erase_matter(tmp_path / "data", "--state-directory", state_directory, *arguments)
        assert (report["query_count"], len(report["uploads"])) == (1, 1)
    assert fedrouter.summarize_log(tmp_path / "data/feedback", **options).sizes.sum() <= 80


def test_erasure_from_a_node_keeps_its_decisions_for_the_ledger(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router, frame, state_directory = open_router(), create_frame(100, 256), tmp_path / "state"
    frame["query_id"] = [
        router.route(vector, matter=f"M-{index // 2}").decision_id for index, vector in enumerate(frame.embedding)
    ]
    frame.to_parquet(log_path := tmp_path / "log.parquet")
    options = {"firm_id": "f", "models": sorted(set(frame.model)), "state_directory": state_directory}
    fedrouter.summarize_log(log_path, **options)
    assert erase_matter(tmp_path / "data")["audit_record_count"] == 2
    for arguments in (["--dry-run"], []):
        report = erase_matter(tmp_path / "data", "--state-directory", state_directory, *arguments)
        assert (report["query_count"], len(report["uploads"])) == (2, 1)
    assert fedrouter.summarize_log(log_path, **options).sizes.sum() <= 80


def test_client_with_a_matter_is_refused_as_ambiguous(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router = open_router()
    for client, matter in (("Acme", "M-3"), ("Acme", "M-4"), ("Beta", "M-3")):
        router.record_feedback(router.route(EMBEDDING, client=client, matter=matter).decision_id, 1, 0.01)
    assert erase_matter(tmp_path / "data", "--client=Acme", expected_status=1)["error"]["code"] == "ambiguous_erasure"
    assert len(read_feedback_rows(tmp_path / "data")) == 3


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
    with FirmStore(None, tmp_path) as store:
        write_records(
            store, tmp_path, [UsageRecord(name, 0, "a", "Acme", name, 1, 0, 1, 0.5, False) for name in ("m-3", "M-4")]
        )
    report = erase_matter(tmp_path)
    assert (report["usage_record_count"], report["unmatched_identifier_count"]) == (1, 0)
    assert sorted(total.matter for total in list_monthly_totals(tmp_path)) == ["", "M-4"]


def test_another_user_finds_the_cache_of_the_log_config(tmp_path, monkeypatch):
    rows = [
        {"query": create_question(index), "model": "a", "quality": 1, "cost": 0.01, "matter": index}
        for index in range(50)
    ]
    with serve_embeddings(filter_words=True) as server:
        config_text = f'cache_directory = "cache"\n{server.config}'
        options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, config_text)}
        fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows), firm_id="f", models=["a"], **options)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "root"))
    erase_rows(tmp_path / "state", {"matter": ["3"]})
    hashes = [hash_identifier("matter", name) for name in "34"]
    assert [value for value, _ in read_cached_embeddings(tmp_path / "cache", hashes, 12)] == hashes[1:]


@pytest.mark.parametrize("kind", ["client", "matter"])
def test_erasure_of_a_decision_keeps_the_same_query_under_other_labels(open_router, publisher, tmp_path, kind):
    table, directory = publisher.publish_table(5), tmp_path / "data"
    router = open_router()
    decision_ids = [router.route(EMBEDDING, **{kind: label}).decision_id for label in ("A", "B", None)]
    for decision_id in decision_ids:
        router.record_feedback(decision_id, 1, 0.01)
    save_labeled_blend(table, tmp_path / "own.blend", [EMBEDDING] * 2, kind, [hash_identifier(kind, "B"), 0])
    options = "--query-id", decision_ids[0], "--unattributed=erase", "--blend", tmp_path / "own.blend", "--json"
    report = json.loads(run_command("client", "erase", "--data-directory", directory, *options).stdout)
    assert (report["audit_record_count"], report["blend_row_count"]) == (2, 1)
    assert [row[kind] for row in read_feedback_rows(directory)] == ["B"]


def test_blend_of_version_3_loses_the_rows_with_several_matters_unless_nothing_matches(
    open_router, publisher, tmp_path
):
    table, directory = publisher.publish_table(5), tmp_path / "data"
    router, hashes = open_router(), [MULTIPLE_LABELS_HASH, hash_identifier("matter", "M-4"), 0]
    save_labeled_blend(
        table, directory / "firm.blend", create_rows(3, seed=1).embedding, "matter", hashes, format_version=3
    )
    result = run_command("client", "erase", "--data-directory", directory, "--matter=M-9", "--json", expected_status=1)
    assert json.loads(result.stdout)["error"]["code"] == "not_found"
    assert load_blend(directory / "firm.blend").details.matter_hashes.tolist() == hashes
    router.route(EMBEDDING, matter="M-3")
    erase_matter(directory)
    assert load_blend(directory / "firm.blend").details.matter_hashes.tolist() == hashes[1:]


@pytest.mark.parametrize("is_repeated", [True, False], ids=["by_the_command", "by_the_node"])
def test_erasure_that_stops_at_any_record_can_be_completed(open_router, publisher, tmp_path, monkeypatch, is_repeated):
    publisher.publish_table(5)
    with open_router() as router:
        for matter in ("M-3", None):
            router.record_feedback(router.route(EMBEDDING, matter=matter).decision_id, 1, 0.01)
            router.route(EMBEDDING, matter="M-4")  # Adjacent audit records would take one write.
    for write_count in range(4):
        directory = shutil.copytree(tmp_path / "data", tmp_path / f"copy-{write_count}")
        writers, erasure = iter([os.pwrite] * write_count), FirmErasure(None, [directory], lambda records: True)
        with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
            patch.setattr(os, "pwrite", lambda *values, writers=writers: next(writers, fail_writing)(*values))
            erasure.erase_identifiers({"matter": ["M-3"]})
        erasure.erase_identifiers({"matter": ["M-3"]}) if is_repeated else finish_erasures(directory)
        assert read_feedback_rows(directory) == []
        for sequence in (0, 2):
            with pytest.raises(NotFoundError, match="was erased"):
                find_record(directory, f"{list_segments(directory)[0].stream_id}-{sequence}")


def test_erasure_deletes_the_blends_of_killed_writes(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    open_router().route(EMBEDDING, matter="M-3")
    (tmp_path / "data/blends").mkdir()
    for path in (paths := [tmp_path / "data/.firm.blend.a1.tmp", tmp_path / "data/blends/.ab.blend.a1.tmp"]):
        path.write_bytes(b"rows")
    erase_matter(tmp_path / "data")
    assert not any(path.exists() for path in paths)


def test_erasure_leaves_the_records_that_an_unfinished_one_needs(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router, frame, state = open_router(), create_frame(100, 256), ("--state-directory", tmp_path / "state")
    frame["query_id"] = [
        router.route(vector, matter=f"M-{index // 2}").decision_id for index, vector in enumerate(frame.embedding)
    ]
    frame.to_parquet(log_path := tmp_path / "log.parquet")
    fedrouter.summarize_log(log_path, firm_id="f", models=sorted(set(frame.model)), state_directory=state[1])
    run_command("client", "erase", *state, "--matter=M-3", expected_status=1)
    result = run_command("client", "erase", *state, "--data-directory", tmp_path / "data", "--matter=M-40", "--json")
    assert json.loads(result.stdout)["audit_record_count"] == 2
    report = erase_matter(tmp_path / "data", *state)
    assert (report["query_count"], report["audit_record_count"]) == (2, 2)


def test_erased_unattributed_feedback_leaves_the_uploaded_sums(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    router, state_directory, embeddings = open_router(), tmp_path / "state", create_rows(100).embedding
    router.route(embeddings[0], matter="M-3")
    decisions = list(map(router.route, embeddings))
    for decision in decisions:
        router.record_feedback(decision.decision_id, 0.5, 0.01)
    options = {"firm_id": "f", "models": {decision.model for decision in decisions}, "state_directory": state_directory}
    fedrouter.summarize_log(tmp_path / "data/feedback", **options)
    for arguments, expected_count in ((["keep", "--dry-run"], 0), (["erase", "--dry-run"], 1), (["erase"], 1)):
        report = erase_matter(tmp_path / "data", "--state-directory", state_directory, "--unattributed", *arguments)
        assert (report["query_count"], len(report["uploads"])) == (expected_count, expected_count)


def test_unattributed_record_is_found_after_the_client_has_delivered_the_erasure(open_router, publisher, tmp_path):
    publisher.publish_table(5)
    directory, state = tmp_path / "data", ("--state-directory", tmp_path / "state")
    fedrouter.summarize_log(create_rows(100, seed=1), firm_id="f", models=MODELS, state_directory=state[1])
    with open_router() as router:
        decision_id = [router.route(EMBEDDING, matter=matter) for matter in ("M-3", None)][1].decision_id
    assert erase_matter(directory, *state, expected_status=1)["error"]["code"] == "unattributed_records"
    append_erasures(directory, ErasureLog(state[1]).read_entries())
    finish_erasures(directory)
    assert erase_matter(directory, *state, "--unattributed", "erase")["audit_record_count"] == 1
    with pytest.raises(NotFoundError, match="was erased"):
        find_record(directory, decision_id)


def test_blend_of_version_3_loses_the_row_of_either_label_of_a_pair(publisher, tmp_path):
    table, path = publisher.publish_table(5), tmp_path / "own.blend"
    first, second, other = (list_untyped_digests("matter", name)[0] % 2**28 for name in ("M-2", "M-3", "M-4"))
    pairs = [first << 28 | second, second << 28 | first, first << 28 | other]
    save_labeled_blend(table, path, create_rows(3).embedding, "matter", pairs, format_version=3)
    run_command("client", "erase", "--blend", path, "--matter", "M-3")
    assert load_blend(path).details.matter_hashes.tolist() == pairs[2:]


def test_blend_loses_exactly_the_rows_and_the_label_sets_of_any_listed_client(publisher, tmp_path):
    clients = ["A; B; C", "C|B; D; E", "A; B", "B", "D; E; F"] * 20
    create_frame(100, 256).assign(client=clients).to_parquet(tmp_path / "log.parquet")
    table, path = publisher.publish_table(5), tmp_path / "own.blend"
    fedrouter.create_blend(tmp_path / "log.parquet", table).save(path)
    for client, expected_count in (("C", 60), ("F", 40), ("A", 20)):
        digest = hash_identifier("client", client).to_bytes(8, "little")
        assert digest in path.read_bytes()
        run_command("client", "erase", "--blend", path, "--client", client)
        assert (len(load_blend(path).quality), digest in path.read_bytes()) == (expected_count, False)


def test_delivery_during_the_command_hides_no_record_from_it(open_router, publisher, tmp_path, monkeypatch):
    def erase_and_deliver(*arguments, **keywords):
        report = erase_rows(*arguments, **keywords)
        append_erasures(directory, ErasureLog(state_directory).read_entries())
        time.sleep(1)  # The node would have redacted its records by now.
        return report

    publisher.publish_table(5)
    router, directory, state_directory = open_router(), tmp_path / "data", tmp_path / "state"
    fedrouter.summarize_log(create_rows(100, seed=1), firm_id="f", models=MODELS, state_directory=state_directory)
    for matter in ("M-3", None):
        router.route(EMBEDDING, matter=matter)
    monkeypatch.setattr("fedrouter.cli.firm_erasure.erase_rows", erase_and_deliver)
    _, copies = FirmErasure(state_directory, [directory], lambda _: True).erase_identifiers({"matter": ["M-3"]})
    assert (copies.audit_record_count, copies.unattributed_audit_record_count) == (2, 1)
