"""What a decision's digest and excerpt reveal inside the firm. See journal/feedback-excerpts.md."""

import os
import shutil
import time

import pytest

from fedrouter.embedders.text_digest import compute_text_digests
from fedrouter.embedders.text_encryption import get_key_directory
from fedrouter.errors import NotFoundError
from fedrouter.formats import key_files
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.feedback.decision_ids import decrypt_token
from fedrouter.router.feedback.files import list_feedback_files
from fedrouter.router.feedback.key_directory import KeyDirectory
from tests.support.cluster import run_command
from tests.support.embedder import get_test_spec
from tests.support.routing import decrypt_text_records, read_feedback_rows

TEXT = "Did Okafor breach the lease?"


def load_keys(data_directory):
    return KeyDirectory(data_directory).load_keys()


@pytest.fixture(autouse=True)
def _publish_table(publisher):
    publisher.publish_table(5, embedder=get_test_spec())


def test_erasure_leaves_no_excerpt_or_digest_in_a_nodes_files(open_router, tmp_path):
    def count_files(value):
        return sum(value in path.read_bytes() for path in tmp_path.glob("data/**/*") if path.is_file())

    with open_router() as router:
        router.record_feedback(router.route_text(TEXT, client="Acme").decision_id, 1, 0.01)
    (digest,), (row,) = compute_text_digests([TEXT]), read_feedback_rows(tmp_path / "data")
    values = b"breach the lease", row["encrypted_digests"].encode(), digest.to_bytes(8, "little")
    assert all(map(count_files, values))
    run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
    assert not any(map(count_files, values))


def test_feedback_row_does_not_confirm_a_guessed_name(open_router, tmp_path):
    """Rows about other parties are equal but for a random value of one length, which differs for a repeat too."""
    router, texts = open_router(), [TEXT, TEXT, TEXT.replace("Okafor", "Ivanov"), TEXT.replace("Okafor ", "")]
    for text in texts:
        router.record_feedback(router.route_text(text, input_tokens=7, explore=False).decision_id, 1, 0.01)
    rows = read_feedback_rows(tmp_path / "data")
    assert [digest for digest, _ in decrypt_text_records(tmp_path / "data", rows)] == compute_text_digests(texts)
    values = {row.pop("encrypted_digests") for row in rows}
    assert len(values) == len(texts) and len(set(map(len, values))) == 1
    assert len({repr(row | {"query_id": "", "timestamp": ""}) for row in rows}) == 1
    (key,) = key_files.load_keys(get_key_directory(tmp_path / "data"))
    assert not any(key in path.read_bytes() for path in (tmp_path / "data" / "feedback").iterdir())


def test_stored_decision_id_reveals_nothing_after_an_erasure(open_router, tmp_path):
    decision_id = open_router().route_text(TEXT, client="Acme").decision_id
    run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
    with pytest.raises(NotFoundError, match="erased"):
        decrypt_token(load_keys(tmp_path / "data"), *parse_decision_id(decision_id))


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
