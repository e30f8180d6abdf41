"""The key of a node's feedback reaches the client in each deployment. See journal/feedback-keys.md."""

import json
import shutil
from pathlib import Path

import pytest

import fedrouter
from fedrouter.client.erasure.reset import reset_ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import InvalidLogError
from fedrouter.firm_store import grades
from fedrouter.formats.credentials import load_credentials
from tests.support.cluster import run_command, wait_until
from tests.support.embedder import get_test_model_directory
from tests.support.logs import create_question, write_json_lines

LOGGED_TEXTS = [f"{create_question(index)} for Okafor" for index in range(300)]
NEW_TEXTS = [f"{create_question(index)} for Ivanov" for index in range(1000, 1040)]


class Firm:
    """A firm that has uploaded LOGGED_TEXTS, and a node of its federation."""

    def __init__(self, directory, cluster, admin):
        self.admin, self.node, self.directory = admin, cluster["routers"][0], directory
        (process,) = (entry for entry in cluster["processes"] if entry["name"] == self.node["name"])
        self.data_directory = Path(process["data_directory"])
        self.logs, self.state, self.credentials = directory / "logs", directory / "state", directory / "firm.json"
        self.logs.mkdir()
        rows = [
            {"query": text, "model": "ab"[index % 2], "quality": index % 7 / 7, "cost": 0.01 + index / 1e5}
            | {"timestamp": "2026-01-01"}
            for index, text in enumerate(LOGGED_TEXTS)
        ]
        write_json_lines(self.logs / "log.jsonl", rows)
        admin.add_firm("firm", 300).save(self.credentials)
        self.count_queries()

    def count_queries(self, *options):
        """Upload in a new round, and return the number of distinct queries that the ledger has read."""
        round_id = self.admin.open_round().round_id
        run_command(
            "client", "upload", self.logs, "--credentials", self.credentials, "--state-directory", self.state, *options
        )
        self.admin.wait_for_round(round_id)
        return LedgerStore(self.state).load_ledger().queries.count

    def grade_texts(self, router, send_feedback):
        """With the digests, the logged texts are known queries. Without them, they would count twice."""
        wait_until(lambda: router.route_text(NEW_TEXTS[0]), timeout_seconds=60)
        for text in LOGGED_TEXTS[:20] + NEW_TEXTS:
            send_feedback(router.route_text(text).decision_id, quality=1, cost=0.02)


@pytest.fixture
def firm(tmp_path, request):
    directory, options = tmp_path / "cluster", ("--models", "a=1/2,b=2/4", "--embedder", get_test_model_directory())
    run_command("cluster", "up", "--directory", directory, "--routers", 1, *options)
    request.addfinalizer(lambda: run_command("cluster", "down", "--directory", directory))
    cluster = json.loads((directory / "cluster.json").read_text())
    with AdminClient(load_credentials(cluster["admin_credentials"])) as admin:
        yield Firm(tmp_path, cluster, admin)


def test_client_finds_the_key_beside_linked_feedback_and_keeps_it_for_a_copy(firm):
    with fedrouter.RouterClient(firm.node["url"], firm.node["token"]) as client:
        firm.grade_texts(client, client.send_feedback)
    (firm.logs / "node").symlink_to(firm.data_directory / "feedback")
    assert firm.count_queries() == 340
    (firm.logs / "node").unlink()
    shutil.copytree(firm.data_directory / "feedback", firm.logs / "node")
    report = run_command(
        "client", "check", firm.logs, "--credentials", firm.credentials, "--state-directory", firm.state
    )
    assert "missing_feedback_key" not in str(report)


def test_copied_feedback_waits_for_the_key_of_its_node(firm, tmp_path):
    with fedrouter.RouterClient(firm.node["url"], firm.node["token"]) as client:
        firm.grade_texts(client, client.send_feedback)
    shutil.copytree(firm.data_directory / "feedback", firm.logs / "node")
    shutil.copytree(firm.state, tmp_path / "backup")
    report = run_command(
        "client", "check", firm.logs, "--credentials", firm.credentials, "--state-directory", firm.state
    )
    assert "missing_feedback_key" in str(report) and firm.count_queries() == 300
    firm.admin.open_round()
    with pytest.raises(InvalidLogError, match="feedback-keys"):
        reset_ledger(firm.logs, load_credentials(firm.credentials), tmp_path / "other-state")
    firm.admin.close_round()
    # The backup repeats the upload that lacked the key.
    shutil.rmtree(firm.state)
    shutil.copytree(tmp_path / "backup", firm.state)
    (tmp_path / "token").write_text(firm.node["token"])
    assert firm.count_queries("--node-url", firm.node["url"], "--node-token-file", tmp_path / "token") == 340


def test_feedback_in_a_file_with_another_name_is_read_once_its_key_is_copied(firm):
    with fedrouter.RouterClient(firm.node["url"], firm.node["token"]) as client:
        firm.grade_texts(client, client.send_feedback)
    for path in (firm.data_directory / "feedback").glob("*.jsonl"):
        shutil.copy(path, firm.logs / f"node-{path.name}")
    assert firm.count_queries() == 300
    shutil.copytree(firm.data_directory / "feedback-keys", firm.state / "feedback-keys")
    assert firm.count_queries() == 340


@pytest.mark.replicated
def test_shared_store_has_the_keys_of_its_own_rows_and_of_imported_ones(firm, tmp_path, postgres_database_url):
    def open_router(**settings):
        return fedrouter.Router(firm.credentials, tmp_path / "data", floor_directory=tmp_path / "floor", **settings)

    with open_router() as router:
        firm.grade_texts(router, router.record_feedback)
    with open_router(store_url=postgres_database_url) as router:
        router.record_feedback(router.route_text("Is this lease valid for Tanaka?").decision_id, 1, 0.02)
        wait_until(lambda: len(router.store.run(grades.read_chunk, 0)) == 61, timeout_seconds=60)
    assert firm.count_queries("--store-url", postgres_database_url) == 341
