"""No vector that was stored under an earlier word list brings a removed word into an upload."""

import contextlib
import random
import sqlite3

import numpy as np
import pytest

import fedrouter
from fedrouter.cli.client_copies import wait_for_clients
from fedrouter.cli.client_delivery import ErasureSender
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.log_location import load_log_locations
from fedrouter.client.grade_copy import register_directory
from fedrouter.client.ledger.state import WithholdReason
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.upload.pass_inputs import get_record_directory
from fedrouter.client.upload.release_records import find_record_directory
from fedrouter.embedders.cache import FILE_NAME
from fedrouter.embedders.text_digest import compute_text_digests, find_erased_texts
from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import load_erasures, save_erasures
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.files import create_private_directory
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.erasure.stored import finish_store_erasures
from tests.support.logs import create_legal_questions, serve_embeddings, write_config, write_json_lines
from tests.unit.vocabulary.test_word_list import convert_to_feedback, create_rows

CACHE_DOWNGRADE = (
    "UPDATE embeddings SET kept_words = NULL; ALTER TABLE embeddings RENAME kept_words TO parties; "
    "PRAGMA user_version = 2"
)


def create_legal_rows(row_count, seed, word=""):
    generator = random.Random(seed)
    return [
        {"query": text, "model": "a", "quality": generator.random(), "cost": generator.random(), "matter": index % 40}
        for index, text in enumerate(create_legal_questions(row_count, generator, word))
    ]


@pytest.mark.parametrize("listing", ["party_list", "label"])
def test_upload_does_not_depend_on_a_party_that_was_listed_while_its_rows_waited(tmp_path, listing):
    def summarize_history(word):
        def summarize_rows(rows):
            write_json_lines(directory / "log" / f"{len(summaries)}.jsonl", rows)
            summaries.append(fedrouter.summarize_log(directory / "log", embedder="default", **options))

        ((directory := tmp_path / word) / "log").mkdir(parents=True)
        (directory / "feedback").mkdir()
        (directory / "parties.txt").write_text("Gallagher")
        config, summaries = write_config(directory, 'party_list = "parties.txt"\nfeedback_paths = ["feedback"]'), []
        options = {"firm_id": "f", "models": ["a"], "state_directory": directory / "state", "log_config": config}
        summarize_rows(create_legal_rows(800, 0))
        rows = [row | {"matter": None} for row in create_legal_rows(10, 1, word)]
        write_json_lines(directory / "feedback" / "waiting.jsonl", convert_to_feedback(rows))
        summarize_rows(create_legal_rows(1, 2))
        assert summaries[1].sizes.sum() == summaries[0].sizes.sum()
        if listing == "party_list":
            (directory / "parties.txt").write_text("Walnut\nHarbor")
        rows = create_legal_rows(800, 3)
        summarize_rows([rows[0] | {"client": "Walnut Harbor" * (listing == "label")}, *rows[1:]])
        return summaries[-1]

    first, second = summarize_history("walnut"), summarize_history("harbor")
    assert first.sizes.sum() > 1200
    np.testing.assert_array_equal(first.centroids, second.centroids)


@pytest.mark.parametrize("format_version", [2, 3])
def test_cached_vector_is_replaced_only_if_it_holds_a_removed_word(tmp_path, format_version):
    def read_log(config_text):
        server.inputs.clear()
        log = open_log(path, write_config(tmp_path, server.config + config_text), cache_directory=tmp_path)
        list(log.read_batches(["a"], log.detect_embedding_space()))
        return len(server.inputs), sum("walrus" in text for text in server.inputs)

    rows = [*create_rows(400, file_no="1"), *create_rows(30, 1, "walrus", file_no="7")]
    rows = [row | {"file_no": index} if index < 400 else row for index, row in enumerate(rows)]
    path = write_json_lines(tmp_path / "log.jsonl", rows)
    with serve_embeddings(filter_words=True) as server:
        assert read_log("") == (430, 30)
        if format_version == 2:
            with contextlib.closing(sqlite3.connect(tmp_path / FILE_NAME)) as connection:
                connection.executescript(CACHE_DOWNGRADE)
        assert read_log('columns.matter = "file_no"') == (30, 0)
        assert read_log('columns.matter = "file_no"') == read_log("") == (0, 0)


@pytest.mark.parametrize("is_hosted", [False, True])
def test_text_that_only_a_node_knew_as_an_erased_clients_leaves_all_later_uploads(tmp_path, is_hosted):
    def count_erased_queries(row_count):
        path = write_json_lines(tmp_path / "log.jsonl", rows[:row_count])
        fedrouter.summarize_log(path, firm_id="f", models=["a"], state_directory=tmp_path / "state", **options)
        reasons = LedgerStore(tmp_path / "state").load_ledger().queries.values["withhold_reasons"]
        return np.count_nonzero(reasons & WithholdReason.ERASED.value)

    rows = [*create_legal_rows(600, 0), *create_legal_rows(10, 1, "subsidiaries")]
    digests = compute_text_digests([row["query"] for row in rows[595:]])
    with serve_embeddings(filter_words=True) as server:
        options = {"log_config": write_config(tmp_path, server.config)} if is_hosted else {"embedder": "default"}
        assert count_erased_queries(600) == 0
        assert erase_rows(tmp_path / "state", {"client": ["Acme"]}, text_fingerprints=digests).query_count == 5
        assert count_erased_queries(610) == (5 if is_hosted else 15)
    assert not any("subsidiaries" in text for text in server.inputs)


def erase_unread_rows(directory, **options):
    """Erase a client, of which the ledger has read only other rows. Return the unread ones."""
    rows = [*create_legal_rows(600, 0), *create_legal_rows(10, 1, "subsidiaries for Okafor")]
    rows = [row | {"client": "Acme" if index >= 595 else "Beta"} for index, row in enumerate(rows)]
    options |= {"firm_id": "f", "models": ["a"], "state_directory": directory / "state"}
    fedrouter.summarize_log(write_json_lines(directory / "log.jsonl", rows[:600]), **options)
    erase_rows(directory / "state", {"client": ["Acme"]})
    repeats = convert_to_feedback([row | {"client": None, "matter": None} for row in rows[600:]])
    fedrouter.summarize_log(write_json_lines(directory / "log.jsonl", [*rows[:600], *repeats, *rows[600:]]), **options)
    return rows[600:]


def test_feedback_that_repeats_an_erased_row_reaches_no_hosted_embedder(tmp_path):
    with serve_embeddings(filter_words=True) as server:
        erase_unread_rows(tmp_path, log_config=write_config(tmp_path, server.config))
    assert not any("subsidiaries" in text for text in server.inputs)


@pytest.mark.parametrize("is_hosted", [False, True])
def test_erasure_log_for_the_judge_has_the_texts_that_were_unread_at_the_erasure(tmp_path, is_hosted):
    with serve_embeddings(filter_words=True) as server:
        options = {"log_config": write_config(tmp_path, server.config)} if is_hosted else {"embedder": "default"}
        texts = [row["query"] for row in erase_unread_rows(tmp_path, **options)]
    ErasureSender(tmp_path / "state", lambda: [create_private_directory(tmp_path / "node")], None, "").send_erasures()
    erased_set = open_erasure_log(tmp_path / "node").get_erased_set()
    assert find_erased_texts(erased_set, texts).all() and not erased_set.text_digests
    assert not find_erased_texts(erased_set, [row["query"] for row in create_legal_rows(595, 0)]).any()


@pytest.mark.replicated
def test_client_on_another_machine_gives_the_store_the_texts_of_its_unread_rows(tmp_path, postgres_database_url):
    rows = [row | {"client": "Acme" if index >= 595 else "Beta"} for index, row in enumerate(create_legal_rows(600, 0))]
    options = {"firm_id": "f", "models": ["a"], "embedder": "default", "state_directory": tmp_path / "state"}
    fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows[:590]), **options)
    write_json_lines(tmp_path / "log.jsonl", rows)
    with FirmStore(postgres_database_url) as store:
        save_erasures(store, [create_erasure_entry({"client": ["Acme"]})])
        # The entry that the first directory adds must not keep the second one waiting.
        for directory in (tmp_path / "state", create_private_directory(tmp_path / "other")):
            register_directory(store, directory, 0)
        finish_store_erasures(store)
        for _ in range(2):
            assert wait_for_clients(store, postgres_database_url, None, 20) == []
        erased_set = ErasedSet(store.run(load_erasures))
    assert find_erased_texts(erased_set, [row["query"] for row in rows]).tolist() == [False] * 595 + [True] * 5


@pytest.mark.parametrize("missing_name", ["log.jsonl", "state/log-location.json"])
def test_erasure_succeeds_with_a_warning_if_it_cannot_find_the_log(tmp_path, caplog, missing_name):
    options = {"firm_id": "f", "models": ["a"], "embedder": "default", "state_directory": tmp_path / "state"}
    rows = [row | {"client": "Acme" if index >= 595 else "Beta"} for index, row in enumerate(create_legal_rows(600, 0))]
    fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows), **options)
    (tmp_path / missing_name).unlink()
    assert erase_rows(tmp_path / "state", {"client": ["Acme"]}).query_count == 5
    assert "the log cannot be read" in caplog.text


@pytest.mark.parametrize("mistake", ["other_log", "no_log_config", "moved_log"])
def test_erasure_reads_the_log_although_the_latest_run_has_failed(tmp_path, mistake):
    rows = [row | {"owner": "Acme" if index >= 595 else "Beta"} for index, row in enumerate(create_legal_rows(600, 0))]
    options = {"firm_id": "f", "models": ["a"], "embedder": "default", "state_directory": tmp_path / "state"}
    log, config = tmp_path / "logs/log.jsonl", write_config(tmp_path, 'columns.client = "owner"')
    fedrouter.summarize_log(write_json_lines(log, rows[:590]), log_config=config, **options)
    write_json_lines(log, rows)
    if mistake == "moved_log":
        log = log.parent.rename(tmp_path / "moved") / log.name
    run_log = write_json_lines(tmp_path / "other/log.jsonl", rows[:5]) if mistake == "other_log" else log
    run_config = None if mistake == "no_log_config" else config
    with pytest.raises(FedRouterError, match="firm"):
        fedrouter.summarize_log(run_log, log_config=run_config, **options | {"firm_id": "other"})
    erase_rows(tmp_path / "state", {"client": ["Acme"]})
    erased_set = (store := LedgerStore(tmp_path / "state")).load_erased_set()
    assert find_erased_texts(erased_set, [row["query"] for row in rows]).tolist() == [False] * 595 + [True] * 5
    assert find_record_directory(store) == get_record_directory(log)
    fedrouter.summarize_log(log, log_config=config, **options)
    assert [location.paths for location in load_log_locations(store)] == [[str(log)]]


def test_judge_knows_the_text_of_an_erased_unread_row_before_the_next_upload(tmp_path):
    rows = [row | {"client": "Acme" if index >= 595 else "Beta"} for index, row in enumerate(create_legal_rows(600, 0))]
    options = {"firm_id": "f", "models": ["a"], "embedder": "default", "state_directory": tmp_path / "state"}
    fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows[:599]), **options)
    write_json_lines(tmp_path / "log.jsonl", rows)
    erase_rows(tmp_path / "state", {"client": ["Acme"]})
    ErasureSender(tmp_path / "state", lambda: [create_private_directory(tmp_path / "node")], None, "").send_erasures()
    erased_set = open_erasure_log(tmp_path / "node").get_erased_set()
    assert find_erased_texts(erased_set, [row["query"] for row in rows[595:]]).tolist() == [True] * 5
    # A backup of the ledger that catches up repeats only the entry with the identifiers.
    entries = [entry for entry in LedgerStore(tmp_path / "state").list_erasures() if entry.identifiers]
    assert find_erased_texts(ErasedSet(entries), [rows[-1]["query"]]).all()
