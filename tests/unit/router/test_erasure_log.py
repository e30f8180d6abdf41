"""An erasure is durable before it destroys anything, is finished by the node, and survives an old or empty disk."""

import contextlib
import random
import shutil
import threading
from pathlib import Path
from unittest import mock

import pytest

from fedrouter.cli.client_delivery import ErasureSender
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.erasure_log import ErasureLog, create_erasure_entry, resolve_links
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.router.audit.erased_labels import ErasedLabels
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.erasure import records
from fedrouter.router.erasure.follower import finish_erasures, list_node_stores
from fedrouter.router.erasure.log import ErasureCopies, append_erasures, open_erasure_log
from fedrouter.router.feedback.recorder import FeedbackLog
from fedrouter.router.messages import Feedback
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.table_loader import TableLoader, load_served_table
from tests.support.cluster import wait_until
from tests.support.erasure import erase_label
from tests.support.routing import create_embeddings, fail_writing, read_feedback_rows

EMBEDDINGS = create_embeddings(4)
ENTRY = create_erasure_entry({"client": ["Acme"]})
FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def decision_ids(publisher, open_router, directory):
    """Those of a stopped node, with a backup. A request names Acme, then only a grade does, and then neither."""
    publisher.publish_table(5)
    with open_router(feedback_secret=b"shared") as router:
        labels = ("Acme; Beta", None), (None, "Acme"), ("Beta", None)
        decision_ids = [
            router.route(row, client=pair[0]).decision_id for row, pair in zip(EMBEDDINGS, labels, strict=False)
        ]
        for decision_id, (_, client) in zip(decision_ids, labels, strict=True):
            router.record_feedback(decision_id, 1, 0, client=client)
    shutil.copytree(directory, directory.with_name("backup"))
    return decision_ids


def restore_disk(directory, disk):
    shutil.rmtree(directory)
    if disk == "old":
        shutil.copytree(directory.with_name("backup"), directory)


def is_finished(directory):
    log = open_erasure_log(directory)
    return log.read_entries() and not any(
        log.list_incomplete_entries(each.name) for each in list_node_stores(directory)
    )


def check_erasure(router, decision_ids, disk="old"):
    wait_until(lambda: is_finished(router.data_directory))
    assert [row["client"] for row in read_feedback_rows(router.data_directory)] == ["Beta"] * (disk == "old")
    for decision_id in (*decision_ids[:2], router.route(EMBEDDINGS[3], client="ACME").decision_id):
        with pytest.raises(NotFoundError, match="was erased"):
            router.record_feedback(decision_id, 1, 0, grader="late")
    for decision_id in decision_ids[:2]:
        with pytest.raises(NotFoundError):
            find_record(router.data_directory, decision_id)
    router.record_feedback(decision_ids[2], 1, 0, grader="late")


@pytest.mark.parametrize("is_running", [False, True])
def test_node_finishes_an_entry_that_was_only_appended(decision_ids, open_router, directory, is_running):
    router = open_router(feedback_secret=b"shared") if is_running else None
    append_erasures(directory, [ENTRY])
    check_erasure(router or open_router(feedback_secret=b"shared"), decision_ids)


def test_nothing_is_destroyed_unless_the_entry_is_durable(decision_ids, directory, monkeypatch):
    def read_files():
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    contents = read_files()
    monkeypatch.setattr(ErasureLog, "_write_erasures", fail_writing)
    with pytest.raises(OSError, match="No space"):
        erase_label(directory, "client", "Acme")
    assert read_files() == contents


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_erasure_survives_a_restore_without_a_reboot(decision_ids, open_router, directory, disk):
    erase_label(directory, "client", "Acme")
    restore_disk(directory, disk)
    router = open_router(feedback_secret=b"shared")
    with pytest.raises(NotFoundError, match="was erased"):
        router.record_feedback(decision_ids[1], 1, 0, grader="first")
    check_erasure(router, decision_ids, disk)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_rebooted_node_takes_its_erasures_from_the_client(decision_ids, publisher, open_router, tmp_path, disk):
    directory, state_directory = tmp_path / "data", tmp_path / "state"
    state_directory.mkdir()
    sender = ErasureSender(state_directory, lambda: [directory], None, publisher.credentials.public_key)
    ErasureLog(state_directory).append_entries([resolve_links(ENTRY, list_node_stores(directory))])
    erase_label(directory, "client", "Acme")
    restore_disk(directory, disk)
    shutil.rmtree(tmp_path / "floor")
    router = open_router(feedback_secret=b"shared")
    sender.send_erasures()
    check_erasure(router, decision_ids, disk)


def test_log_of_a_rebooted_node_with_a_client_is_current_only_after_a_delivery(publisher, open_router, tmp_path):
    publisher.publish_table(5)
    sender = ErasureSender(tmp_path, lambda: [tmp_path / "data"], None, publisher.credentials.public_key)
    with open_router() as router:
        copies = ErasureCopies(router.settings)
        assert copies.is_log_current()
        sender.send_erasures()
        wait_until(copies.is_log_current)
    with open_router():
        assert copies.is_log_current()
    shutil.rmtree(tmp_path / "floor")
    with open_router():
        publisher.wait_for_polls(3)
        assert not copies.is_log_current()
        sender.send_erasures()
        wait_until(copies.is_log_current)


def test_log_is_not_current_while_a_full_disk_refuses_the_copys_entries(
    decision_ids, open_router, directory, monkeypatch
):
    erase_label(directory, "client", "Acme")
    restore_disk(directory, "old")
    with monkeypatch.context() as patch:
        patch.setattr(ErasureLog, "_write_erasures", fail_writing)
        copies = ErasureCopies((router := open_router(feedback_secret=b"shared")).settings)
        assert router.route(EMBEDDINGS[0]).model and not copies.is_log_current()
    wait_until(copies.is_log_current)
    check_erasure(router, decision_ids)


def test_damaged_log_refuses_feedback_and_returns_from_its_copy_once_deleted(decision_ids, open_router, directory):
    erase_label(directory, "client", "Acme")
    (directory / "erasures.json").write_text("{")
    router = open_router(feedback_secret=b"shared")
    with pytest.raises(RetryLaterError, match="is damaged"):
        router.record_feedback(router.route(EMBEDDINGS[0]).decision_id, 1, 0)
    (directory / "erasures.json").unlink()
    check_erasure(router, decision_ids)


def test_erased_client_does_not_refuse_a_matter_with_the_same_untyped_digest(publisher, open_router, directory):
    publisher.publish_table(5)
    router = open_router()
    erase_label(directory, "client", "102")
    router.record_feedback(router.route(EMBEDDINGS[0], matter="103").decision_id, 1, 0)
    assert [row["matter"] for row in read_feedback_rows(directory)] == ["103"]


def test_directory_of_release_0_3_4_keeps_its_erasure_and_its_grades_and_can_be_erased_from(directory):
    """Its decisions: client 102 (erased), matter 103, `Acme; Beta`, Acme, Acme by a grade, and Gamma."""
    shutil.copytree(FIXTURE_DIRECTORY / "router/erased-0.3.4", directory)
    public_key, ids = (
        (directory / "public_key").read_text().strip(),
        (directory / "decision-ids.txt").read_text().split(),
    )
    credentials = Credentials(role="node", name="node", token="", coordinator_urls=(), public_key=public_key)
    settings = NodeSettings(credentials=credentials, data_directory=directory)

    def send_grades():
        group = [Feedback(decision_id, 1, 0.01, grader="late") for decision_id in (ids[0], *ids[2:5])]
        group.append(Feedback(ids[5].partition(".")[0], 1, 0.01, client="Gamma"))
        return [
            getattr(each, "code", None) for each in FeedbackLog(settings, TableLoader(settings)).record_group(group)
        ]

    assert send_grades() == ["erased", None, None, None, None]
    rows = read_feedback_rows(directory)
    finish_erasures(directory)
    finish_erasures(directory)
    assert is_finished(directory) and read_feedback_rows(directory) == rows and rows[0]["matter"] == "103"
    assert not list(directory.glob("*erased-identifiers*")) + list(directory.glob("pending-*"))
    expected_counts = {"blends": 0, "feedback": 5, "audit": 3, "decision_keys": 0, "sent_records": 0}
    assert erase_label(directory, "client", "Acme") == expected_counts
    assert send_grades() == [*["erased"] * 4, None]
    report = replay_log(directory, lambda *key: load_served_table(directory, credentials, *key))
    assert (report.is_verified, report.replayed_count) == (True, 2)


def test_pending_erasures_of_format_version_1_open(tmp_path):
    shutil.copy(FIXTURE_DIRECTORY / "pending-erasures-v1.json", tmp_path / "pending-erasures.json")
    for _ in range(2):
        entries = open_erasure_log(tmp_path).read_entries()
        digests = [({digest for _, digest in entry.identifiers}, entry.decision_digests) for entry in entries]
        assert digests == [({1, 2}, {3, 2**64 - 1}), ({4}, {5})]
        append_erasures(tmp_path, [])
    assert [path.name for path in tmp_path.iterdir()] == ["erasures.json"]


@pytest.mark.parametrize("seed", range(6))
def test_generated_history_keeps_exactly_the_records_of_other_clients(publisher, open_router, tmp_path, seed):
    def send_request():
        label = rng.choice([*clients, *("; ".join(rng.sample(clients, 2)) for _ in range(3))])
        is_late_label = rng.random() < 0.3
        decision_id = router.route(EMBEDDINGS[0], client=None if is_late_label else label).decision_id
        is_graded = False
        with contextlib.suppress(NotFoundError):
            is_graded = bool(router.record_feedback(decision_id, 1, 0, client=label))
        assert is_graded or not erased_clients.isdisjoint(label.split("; "))
        if is_graded:
            labels_by_id[get_short_decision_id(decision_id)] = label

    def erase_client():
        """The client logs the entry. The command then reaches the node, dies at some write, or does not name it."""
        erased_clients.add(client := rng.choice(clients))
        ErasureLog(tmp_path).append_entries([create_erasure_entry({"client": [client]})])
        writers = iter([records.redact_content] * rng.choice([0, 1, 2, 1000]))
        with (
            contextlib.suppress(OSError),
            mock.patch.object(records, "redact_content", lambda *values: next(writers, fail_writing)(*values)),
        ):
            if rng.random() < 0.7:
                erase_label(directory, "client", client)

    def stop_node():
        router.close()
        wait_until(lambda: not any(thread.name == "fedrouter-erasures" for thread in threading.enumerate()))

    publisher.publish_table(5)
    rng, clients, directory = random.Random(seed), [f"client-{index}" for index in range(8)], tmp_path / "data"
    erased_clients, labels_by_id, backups = set(), {}, []
    sender = ErasureSender(tmp_path, lambda: [directory], None, publisher.credentials.public_key)
    router = open_router()
    for step in ("back_up", *rng.choices(["erase", "back_up", "restore", "deliver"], k=7), "erase"):
        for _ in range(6):
            send_request()
        stop_node()
        if step == "erase":
            erase_client()
        elif step == "deliver":
            sender.send_erasures()
        elif step == "back_up":
            backups.append((shutil.copytree(directory, tmp_path / f"backup-{len(backups)}"), dict(labels_by_id)))
        else:
            backup_directory, backup_labels = rng.choice(backups)
            for name in ("data", "floor")[: rng.randint(1, 2)]:
                shutil.rmtree(tmp_path / name)
            shutil.copytree(backup_directory, directory)
            labels_by_id = dict(backup_labels)
        router = open_router()
    sender.send_erasures()
    wait_until(lambda: is_finished(directory))
    kept_ids = {key for key, label in labels_by_id.items() if erased_clients.isdisjoint(label.split("; "))}
    assert {row["query_id"] for row in read_feedback_rows(directory)} == kept_ids != set(labels_by_id)
    for decision_id in labels_by_id:
        with contextlib.nullcontext() if decision_id in kept_ids else pytest.raises(NotFoundError, match="was erased"):
            find_record(directory, decision_id)


def test_later_request_with_an_erased_label_is_recorded_without_its_query(publisher, open_router, directory):
    publisher.publish_table(5)
    labels = ("Acme; Beta", None), ("acme", "1"), ("Gamma; Acme", None), ("Beta", "7"), ("Beta", "1"), ("7", None)
    with open_router() as router:
        router.route(EMBEDDINGS[0], client="Acme; Beta")
        erase_label(directory, "client", "Acme")
        erase_label(directory, "matter", "7")
        wait_until(lambda: is_erased(directory, router.route(EMBEDDINGS[0], matter="7").decision_id))
        decision_ids = [
            router.route(EMBEDDINGS[1], client=client, matter=matter).decision_id for client, matter in labels
        ]
        decision_ids.append(router.route_batch(EMBEDDINGS, client="Acme").decision_ids[-1])
    assert [is_erased(directory, value) for value in decision_ids] == [True] * 4 + [False, False, True]


def test_repeated_erasure_reaches_a_node_that_has_completed_the_first(publisher, open_router, directory, tmp_path):
    def erase_and_deliver():
        erase_rows(tmp_path / "state", {"client": ["Acme"]})
        ErasureSender(tmp_path / "state", lambda: [directory], None, "").send_erasures()
        finish_erasures(directory)

    with (store := LedgerStore(tmp_path / "state")).hold_lock():
        store.save_ledger(Ledger())
    publisher.publish_table(5)
    open_router().close()
    erase_and_deliver()
    # An earlier release recorded such a request as usual, and so does a request that overlaps the erasure.
    with mock.patch.object(ErasedLabels, "redact_records"), open_router() as router:
        decision_id = router.route(EMBEDDINGS[0], client="Acme").decision_id
    assert not is_erased(directory, decision_id)
    erase_and_deliver()
    assert is_erased(directory, decision_id)


def is_erased(directory, decision_id):
    try:
        find_record(directory, decision_id)
    except NotFoundError as error:
        return error.code == "erased"
    return False
