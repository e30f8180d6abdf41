"""Routing nodes in real processes that share a firm store, through kills, old and empty disks, and outages."""

import contextlib
import json
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import fedrouter
from fedrouter.embedders import resolve_embedder
from fedrouter.firm_store import decision_keys, erasures, files
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasure_lease import hold_erasure_lease
from fedrouter.firm_store.membership import SHARED_MARKER_NAME
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.router.feedback.decision_ids import get_blend_prefix
from fedrouter.router.feedback.key_directory import KeyDirectory
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.blend import publish_blend
from fedrouter.router.state.table_loader import TableLoader
from tests.support.client_logs import create_rows
from tests.support.cluster import run_command, wait_until
from tests.support.firm_store import run_statement
from tests.support.routing import RouterProcess, TablePublisher, create_blend, list_readable_ids
from tests.support.shared_nodes import (
    get_first_answer,
    list_offered_models,
    reboot_node,
    route_queries,
)

pytestmark = pytest.mark.replicated


@pytest.mark.parametrize("disk", ["current", "old", "empty", "snapshot"])
def test_node_that_reboots_during_an_outage_first_serves_the_latest_version_and_blocks(firm, tmp_path, disk):
    (node,) = firm.start_nodes("node")
    shutil.copytree(node.data_directory, tmp_path / "backup")
    floor_contents = {path: path.read_bytes() for path in node.floor_directory.iterdir() if path.is_file()}
    firm.publisher.publish_table(2)
    node.wait_for_version(2)
    firm.publisher.set_available(False)
    model = get_first_answer(node)["model"]
    assert firm.run_command("router", "block", model) == {"blocked_models": [model], "silent_nodes": []}
    if disk == "snapshot":
        # A file-system snapshot keeps the inodes, so the floor directory does not look like a copy.
        node.floor_directory.rename(tmp_path / "floor")
        shutil.copytree(tmp_path / "floor", node.floor_directory)
    reboot_node(node, {"current": None, "empty": "empty"}.get(disk, tmp_path / "backup"))
    if disk == "snapshot":
        (tmp_path / "floor").rename(node.floor_directory)
        for path, content in floor_contents.items():
            path.write_bytes(content)

    decision = get_first_answer(node.start())
    assert decision["table_version"] == 2
    assert model not in list_offered_models(decision)


def test_erasure_reaches_stored_ids_in_every_copy_of_the_key_and_other_grades_outlive_their_node(firm, tmp_path):
    lost_node, stopped_node, running_node = firm.start_nodes("lost", "stopped", "running")
    ids_by_client = {
        client: [
            reply["decision_id"] for node in (lost_node, running_node) for reply in route_queries(node, client=client)
        ]
        for client in ("Acme", "Beta; Acme", "Beta")
    }
    all_ids, kept_ids = [value for ids in ids_by_client.values() for value in ids], ids_by_client["Beta"]
    reboot_node(lost_node, "empty")
    stopped_node.kill()
    shutil.copytree(stopped_node.data_directory, tmp_path / "backup")
    assert list_readable_ids(KeyDirectory(tmp_path / "backup").load_keys(), all_ids) == all_ids
    firm.run_command("client", "erase", "--client=Acme", expected_status=75)
    with FirmStore(firm.store_url) as store:
        assert list_readable_ids(store.run(decision_keys.load_decision_keys), all_ids) == kept_ids
        assert list_readable_ids(KeyDirectory(running_node.data_directory).load_keys(), all_ids) == kept_ids
        for node in (lost_node, reboot_node(stopped_node, tmp_path / "backup")):
            directory = KeyDirectory(node.start().wait_for_version(1).data_directory)
            wait_until(lambda directory=directory: list_readable_ids(directory.load_keys(), all_ids) == kept_ids)
        assert list_readable_ids(store.run(decision_keys.load_decision_keys), all_ids) == kept_ids
    for node in (lost_node, running_node):
        for decision_id in all_ids:
            reply = node.send_request(
                "POST", "/v1/feedback", json={"decision_id": decision_id, "quality": 1, "cost": 0}
            )
            assert (reply.status_code, "erased" in reply.text) == (
                (200, False) if decision_id in kept_ids else (404, True)
            )


@pytest.mark.parametrize("has_outage", [False, True])
def test_erasure_reaches_the_ids_of_a_lone_node_that_has_joined_the_store(firm, has_outage):
    """In an outage it serves its table with the key of its token, and no later table follows."""
    firm.create_node("node", is_shared=False).start().wait_for_version(1).kill()
    with firm.stop_store() if has_outage else contextlib.nullcontext():
        (node,) = firm.start_nodes("node")
        route_queries(node, client="Beta")
    directory = KeyDirectory(node.data_directory)
    key = wait_until(directory.find_erasable_key)
    wait_until(lambda: list_readable_ids([key], [route_queries(node, client="Beta")[0]["decision_id"]]))
    decision_ids = [reply["decision_id"] for reply in route_queries(node, client="Acme")]
    firm.run_command("client", "erase", "--client=Acme")
    assert list_readable_ids(directory.load_keys(), decision_ids) == []


def test_new_node_gets_its_embedder_and_blend_from_the_store(firm):
    table = firm.publisher.publish_table(2, embedder=resolve_embedder("default"))
    first_node = firm.create_node("first").start().wait_for_version(2)
    with FirmStore(firm.store_url) as store:
        publish_blend(store, blend := create_blend(table))
    wait_until(lambda: first_node.send_request("GET", "/v1/table").json()["blend_digest"] == blend.digest)
    firm.publisher.close()

    new_node = firm.create_node("new").start().wait_for_version(2)
    assert new_node.send_request("GET", "/v1/table").json()["blend_digest"] == blend.digest
    replies = [
        node.send_request("POST", "/v1/route", json={"query": "Draft a lease."}) for node in (first_node, new_node)
    ]
    assert replies[0].json()["expected_quality"] == replies[1].json()["expected_quality"]


def test_nodes_keep_their_recorded_table_while_the_store_is_down(firm):
    running_node, rebooted_node = firm.start_nodes("running", "rebooted")
    retired_model = get_first_answer(running_node)["model"]
    with firm.stop_store():
        firm.publisher.publish_table(2, models=[model for model in firm.table.models if model != retired_model])
        wait_until(lambda: retired_model not in list_offered_models(get_first_answer(running_node)))
        assert {decision["table_version"] for decision in route_queries(running_node)} == {1}
        # The coordinator cannot tell a rebooted node of the firm's blocks and erasures.
        reboot_node(rebooted_node).start()
        firm.publisher.wait_for_polls(6)
        assert rebooted_node.get_version() is None
        # A node that finds its second floor needs neither.
        firm.publisher.set_available(False)
        running_node.kill()
        assert get_first_answer(running_node.start())["table_version"] == 1
        decision_id = route_queries(running_node)[-1]["decision_id"]
    firm.publisher.set_available(True)
    for node in (running_node, rebooted_node):
        node.wait_for_version(2)
    assert firm.run_command("audit", "explain", decision_id)["table_version"] == 1


def test_block_reaches_every_node_before_the_command_ends_and_names_a_paused_one(firm):
    *nodes, paused_node = firm.start_nodes("first", "second", "paused")
    model = get_first_answer(paused_node)["model"]
    paused_node.send_signal(signal.SIGSTOP)
    result = firm.run_command("router", "block", model, expected_status=75)
    assert result == {"blocked_models": [model], "silent_nodes": ["paused"]}
    assert all(model not in list_offered_models(get_first_answer(node)) for node in nodes)
    paused_node.send_signal(signal.SIGCONT)
    wait_until(lambda: get_first_answer(paused_node)["model"] != model)
    firm.publisher.wait_for_polls(6)
    assert not any(poll.node.blocks for poll in firm.publisher.polls)

    error = json.loads(
        run_command(
            "router", "unblock", model, "--data-directory", nodes[0].data_directory, "--json", expected_status=1
        ).stdout
    )["error"]
    assert error["code"] == "store_url_missing"
    assert firm.run_command("router", "unblock", model) == {"blocked_models": [], "silent_nodes": []}
    assert [get_first_answer(node)["model"] for node in (*nodes, paused_node)] == [model] * 3
    assert (
        "not in the node's pool" in firm.run_command("router", "block", "typo", expected_status=1)["error"]["message"]
    )


def test_block_on_one_node_during_an_outage_of_the_store_reaches_the_others(firm):
    first_node, second_node = firm.start_nodes("first", "second")
    model = get_first_answer(first_node)["model"]
    with firm.stop_store():
        firm.run_command("router", "block", model, f"--data-directory={first_node.data_directory}", expected_status=75)
        assert get_first_answer(first_node)["model"] != model
    wait_until(lambda: get_first_answer(second_node)["model"] != model)


def test_lost_disk_leaves_its_decisions_replayable_with_a_gap_at_their_end(firm):
    lost_node, other_node = firm.start_nodes("lost", "other")
    decisions = route_queries(lost_node) + route_queries(other_node)
    with FirmStore(firm.store_url) as store:
        publish_blend(store, blend := create_blend(firm.table))
    wait_until(lambda: lost_node.send_request("GET", "/v1/table").json()["blend_digest"] == blend.digest)
    decisions += route_queries(lost_node)
    wait_until(lambda: run_statement(firm.store_url, "SELECT to_regclass('audit_segments')") != [(None,)])
    wait_until(lambda: run_statement(firm.store_url, "SELECT count(*) FROM audit_segments WHERE size > 0") == [(3,)])
    assert firm.run_command("audit", "replay")["gaps"] == []
    reboot_node(lost_node, "empty").start().wait_for_version(1)
    firm.publisher.close()

    report = firm.run_command("audit", "replay")
    stream_id = decisions[0]["decision_id"].partition("-")[0]
    assert (report["is_verified"], report["replayed_count"], report["silent_nodes"]) == (True, 30, [])
    assert report["gaps"] == [
        {"stream_id": name, "first_sequence": sequence, "count": None, "cause": "crash"}
        for name, sequence in ((stream_id, 20), ("node:lost", 0))  # Another worker's stream may be missing whole.
    ]
    assert firm.run_command("audit", "explain", decisions[-1]["decision_id"])["model"] == decisions[-1]["model"]


def test_orderly_stop_sends_the_last_records(firm):
    (node,) = firm.start_nodes("node")
    route_queries(node)
    node.process.terminate()
    node.process.wait()
    shutil.rmtree(node.data_directory)
    report = firm.run_command("audit", "replay")
    assert (report["replayed_count"], report["gaps"]) == (10, [])
    node.start().wait_for_version(1)
    assert run_statement(firm.store_url, "SELECT name FROM lost_disks") == []


def test_fallback_grade_for_a_lost_nodes_blend_gets_its_estimates_from_the_store(firm):
    lost_node, other_node = firm.create_node("lost"), firm.start_nodes("other")[0]
    (blend := create_blend(firm.table)).save(blend_path := firm.directory / "own.blend")
    lost_node.command.append(f"--blend={blend_path}")
    route_queries(lost_node.start().wait_for_version(1))
    firm.run_command("audit", "replay")
    reboot_node(lost_node, "empty")
    settings = NodeSettings(
        credentials=firm.publisher.credentials, data_directory=other_node.data_directory, store_url=firm.store_url
    )
    with settings.store:
        table = TableLoader(settings).find_table(1, get_blend_prefix(blend.digest))
    assert table.to_bytes() == firm.table.apply_blend(blend).to_bytes()


def test_store_deletes_expired_audit_records_and_keeps_the_latest_table(firm):
    (node,) = firm.start_nodes("node")
    route_queries(node)
    firm.publisher.publish_table(2)
    route_queries(node.wait_for_version(2))
    assert firm.run_command("audit", "replay")["table_versions"] == [1, 2]
    ((day_count,),) = run_statement(firm.store_url, "SELECT min(expiry_ms) / 86400000.0 FROM audit_segments")
    assert float(day_count) == pytest.approx(time.time() / 86400 + 30, abs=0.01)
    # As if 40 days had passed since the last use of table 1, and 35 since that of table 2.
    next(node.data_directory.glob("audit/*-1.audit")).unlink()  # The node would otherwise send it again.
    for statement in (
        "UPDATE audit_segments SET expiry_ms = expiry_ms - 40 * 86400000::bigint WHERE name LIKE '%-1.audit'",
        "UPDATE table_versions SET record_time_ms = record_time_ms - 35 * 86400000::bigint",
        "UPDATE files SET expiry_ms = expiry_ms - CASE name WHEN 'tables/1' THEN 80 ELSE 35 END * 86400000::bigint",
    ):
        run_statement(firm.store_url, statement)
    wait_until(lambda: run_statement(firm.store_url, "SELECT name FROM files") == [("tables/2",)])
    report = firm.run_command("audit", "replay")
    assert (report["replayed_count"], [gap["cause"] for gap in report["gaps"]]) == (10, ["rotated"])


def count_replayed_records(firm, node):
    arguments = f"--credentials={firm.publisher.credentials_path}", f"--data-directory={node.data_directory}"
    return json.loads(run_command("audit", "replay", *arguments, "--json").stdout)["replayed_count"]


def test_one_erasure_reaches_the_store_every_node_and_a_disk_that_returns(firm, tmp_path):
    first_node, second_node, stopped_node = firm.start_nodes("first", "second", "stopped")
    with firm.stop_store():  # These records are on the stopped node's disk only.
        unsent_decision = route_queries(stopped_node, client="Roe")[0]
        stopped_node.kill()
    erased_decision = route_queries(first_node, client="Roe; Doe")[0]
    route_queries(second_node, client="Roe")
    route_queries(second_node, client="Acme")

    report = firm.run_command("client", "erase", "--client=Roe", expected_status=75)
    assert (report["audit_record_count"], report["silent_nodes"]) == (20, ["stopped"])
    assert [count_replayed_records(firm, node) for node in (first_node, second_node)] == [0, 10]
    assert firm.run_command("audit", "replay")["replayed_count"] == 10

    reboot_node(stopped_node).start().wait_for_version(1)
    reboot_node(first_node, "empty").start().wait_for_version(1)
    report = firm.run_command("audit", "replay")
    assert (report["is_verified"], report["replayed_count"]) == (True, 10)
    assert sum(gap["count"] for gap in report["gaps"] if gap["cause"] == "erased") == 30
    wait_until(lambda: count_replayed_records(firm, stopped_node) == 0)
    for decision in (erased_decision, unsent_decision):
        body = {"decision_id": decision["decision_id"], "quality": 1, "cost": 0.01}
        assert first_node.send_request("POST", "/v1/feedback", json=body).status_code == 404


def test_erasure_under_that_clients_traffic_adds_at_most_one_entry_for_each_node_and_the_store(firm):
    def route_until_stopped(node):
        while not stop_event.is_set():
            route_queries(node, client="Roe")

    nodes, stop_event = firm.start_nodes("first", "second", "third"), threading.Event()
    decision_ids = [route_queries(node, client="Roe")[0]["decision_id"] for node in nodes]
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(route_until_stopped, node) for node in nodes]
        try:
            firm.run_command("client", "erase", "--client=Roe")
            firm.run_command("audit", "replay")
        finally:
            stop_event.set()
    assert [future.exception() for future in futures] == [None] * 3
    with FirmStore(firm.store_url) as store:
        assert 1 < store.run(erasures.count_erasures) <= 1 + len(nodes) + 1
    assert firm.run_command("audit", "explain", decision_ids[-1], expected_status=1)["error"]["code"] == "erased"


def test_node_finishes_the_erasure_of_a_killed_command(firm):
    lost_node, _ = firm.start_nodes("lost", "other")
    route_queries(lost_node, client="Roe")
    route_queries(lost_node, client="Acme")
    firm.run_command("audit", "replay")
    lost_node.kill()
    with FirmStore(firm.store_url) as store:
        # What the command leaves if it is killed after its first write, once its lease has expired.
        with hold_erasure_lease(store, may_share=True):
            store.run(erasures.add_erasures, [create_erasure_entry({"client": ["Roe"]})])
        run_statement(firm.store_url, "INSERT INTO erasure_leases VALUES ('killed', 0)")
        wait_until(lambda: not store.run(erasures.count_incomplete_erasures))
    assert firm.run_command("audit", "replay")["replayed_count"] == 10


def test_lone_node_brings_its_state_into_the_store(firm):
    node = firm.create_node("lone", is_shared=False).start().wait_for_version(1)
    create_rows(200, models=firm.table.models).write_parquet(log_path := firm.directory / "log.parquet")
    blend, directory_option = fedrouter.create_blend(log_path, firm.table), f"--data-directory={node.data_directory}"
    erased_decision = route_queries(node, client="Roe")[0]
    route_queries(node, client="Acme")
    run_command("client", "erase", "--client=Roe", directory_option)
    assert node.send_request("PUT", "/v1/blend", content=blend.to_bytes()).is_success
    run_command("router", "block", blocked_model := firm.table.models[1], directory_option)
    node.kill()
    firm.publisher.set_available(False)
    node.command.append(f"--store-url={firm.store_url}")
    node.start().wait_for_version(1)

    new_node = firm.create_node("new").start().wait_for_version(1)
    table = new_node.send_request("GET", "/v1/table").json()
    assert (table["blend_digest"], blocked_model in table["allowed_models"]) == (blend.digest, False)
    body = {"decision_id": erased_decision["decision_id"], "quality": 1, "cost": 0.01}
    assert new_node.send_request("POST", "/v1/feedback", json=body).status_code == 404
    assert firm.run_command("audit", "replay")["replayed_count"] == 10

    node.kill()
    result = run_command(*node.command[3:-1], expected_status=1)
    assert str(node.data_directory / SHARED_MARKER_NAME) in result.stderr


def test_running_node_refills_a_store_that_has_lost_its_disk(firm):
    (node,) = firm.start_nodes("node")
    route_queries(node, client="Roe")
    firm.run_command("client", "erase", "--client=Roe")
    firm.run_command("router", "block", model := get_first_answer(node)["model"])
    run_statement(firm.store_url, "ALTER SCHEMA public RENAME TO lost; CREATE SCHEMA public")
    route_queries(node, client="Acme")

    with FirmStore(firm.store_url) as store:
        wait_until(lambda: store.run(files.get_latest_version) and store.run(erasures.count_erasures))
    firm.publisher.close()
    assert model not in list_offered_models(get_first_answer(firm.create_node("new").start()))
    report = firm.run_command("audit", "replay")
    assert (report["replayed_count"], [(gap["count"], gap["cause"]) for gap in report["gaps"]]) == (
        12,
        [(10, "erased")],
    )


def test_node_of_another_federation_is_refused(firm, tmp_path):
    firm.start_nodes("node")
    (tmp_path / "other").mkdir()
    with contextlib.closing(TablePublisher(tmp_path / "other")) as other:
        node = RouterProcess(other, tmp_path / "other", f"--store-url={firm.store_url}")
        assert "another federation" in run_command(*node.command[3:], expected_status=1).stderr
