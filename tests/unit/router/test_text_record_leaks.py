"""What a decision's digest and excerpt reveal inside the firm. See journal/feedback-excerpts.md."""

import os
import shutil
import time

import pytest

from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.errors import NotFoundError
from fedrouter.formats.identifiers import parse_hash
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.feedback.decision_ids import decrypt_token
from fedrouter.router.feedback.files import list_feedback_files
from fedrouter.router.feedback.keys import load_keys
from tests.support.cluster import run_command
from tests.support.embedder import get_test_spec
from tests.support.routing import read_feedback_rows

TEXT = "Did Okafor breach the lease?"


@pytest.fixture(autouse=True)
def _publish_table(publisher):
    publisher.publish_table(5, embedder=get_test_spec())


def test_erasure_leaves_no_excerpt_or_digest_in_a_nodes_files(open_router, tmp_path):
    def count_files(value):
        return sum(value in path.read_bytes() for path in tmp_path.glob("data/**/*") if path.is_file())

    with open_router() as router:
        router.record_feedback(router.route_text(TEXT, client="Acme").decision_id, 1, 0.01)
    digest = compute_text_digest(TEXT)
    values = b"breach the lease", b"%016x" % digest, digest.to_bytes(8, "little")
    assert all(map(count_files, values))
    run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
    assert not any(map(count_files, values))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the digest covers the names, and has no key")
def test_feedback_row_does_not_confirm_a_guessed_name(open_router, tmp_path):
    router = open_router()
    router.record_feedback(router.route_text(TEXT).decision_id, 1, 0.01)
    (row,) = read_feedback_rows(tmp_path / "data")
    first_word, *words, _ = row["excerpt"].split()
    guesses = (" ".join([first_word, name, *words]) for name in ("Ivanov", "Okafor", "Tanaka"))
    assert parse_hash(row["text_digest"]) not in map(compute_text_digest, guesses)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one key encrypts the IDs of all clients, and stays")
def test_stored_decision_id_reveals_nothing_after_an_erasure(open_router, tmp_path):
    decision_id = open_router().route_text(TEXT, client="Acme").decision_id
    run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
    record = decrypt_token(load_keys(tmp_path / "data"), *parse_decision_id(decision_id))
    assert record is None or "breach the lease" not in record.excerpt


def test_erased_decision_id_is_refused_and_unreadable_once_its_key_is_destroyed(open_router, tmp_path):
    """A node with the old secret and an empty disk must accept the ID, because it cannot know of the erasure."""
    with open_router(feedback_secret=b"old") as router:
        decision_id = router.route_text(TEXT, client="Acme").decision_id
        run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
        with pytest.raises(NotFoundError, match="erased"):
            router.record_feedback(decision_id, 1, 0.01)
    assert "Okafor" not in repr(record := decrypt_token(load_keys(tmp_path / "data"), *parse_decision_id(decision_id)))
    assert record.client == "Acme"
    shutil.rmtree(tmp_path / "data" / "decision-keys")
    with open_router(feedback_secret=b"new") as router:
        router.record_feedback(router.route_text(TEXT).decision_id, 1, 0.01)
    assert (keys := load_keys(tmp_path / "data")) and not decrypt_token(keys, *parse_decision_id(decision_id))


@pytest.mark.parametrize("is_shared", [False, pytest.param(True, marks=pytest.mark.replicated)])
def test_feedback_file_expires_also_after_its_node_joins_a_shared_store(open_router, request, tmp_path, is_shared):
    with open_router() as router:
        router.record_feedback(router.route_text(TEXT).decision_id, 1, 0.01)
    (path,) = list_feedback_files(tmp_path / "data")
    os.utime(path := path.rename(path.with_stem("2020-01-01")), (time.time() - 9 * 86_400,) * 2)
    store_url = request.getfixturevalue("postgres_database_url") if is_shared else None
    with open_router(store_url=store_url, feedback_retention_days=2) as router:
        router.record_feedback(router.route_text("Draft a deed").decision_id, 1, 0.01)
    assert not path.exists()
