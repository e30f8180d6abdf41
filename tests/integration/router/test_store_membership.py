"""A command has its effect on all that it names, and no older write replaces a confirmed one, on real processes."""

import contextlib
import json
import shutil
import subprocess

import pytest

from fedrouter.cluster.store.programs import find_postgres_directory
from fedrouter.errors import ConflictError
from fedrouter.firm_store import controls, erasures
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.messages import MAX_BLOCK_COUNT, Block
from fedrouter.router.in_process import Router
from fedrouter.router.shared_store import follower
from fedrouter.router.state.named_store import join_without_node
from tests.support.cluster import run_command, wait_until
from tests.support.firm_store import run_statement, save_store_backup
from tests.support.routing import create_blend, fail_writing
from tests.support.shared_nodes import (
    EMBEDDINGS,
    get_first_answer,
    list_offered_models,
    reboot_node,
    route_queries,
)

pytestmark = pytest.mark.replicated


def test_commands_refuse_a_directory_that_does_not_belong_to_their_store(firm, postgres_server):
    lone_node = firm.create_node("lone", is_shared=False).start().wait_for_version(1)
    (member,), model = firm.start_nodes("member"), firm.table.models[0]
    commands = [("router", "block", model), ("router", "unblock", model), ("client", "erase", "--client=Roe")]
    commands += [("gateway", "report"), ("gateway", "key", "revoke", "--user=ann")]
    for command in commands:
        error = firm.run_command(*command, f"--data-directory={lone_node.data_directory}", expected_status=1)["error"]
        assert "has not joined" in error["message"]
    with FirmStore(firm.store_url) as store, pytest.raises(ConflictError, match="has not joined"):
        join_without_node(store, lone_node.data_directory)  # As `client calibrate` does.
    with pytest.raises(ConflictError, match="in use by a process without a store URL"):
        Router(firm.publisher.credentials, lone_node.data_directory, store_url=firm.store_url)
    arguments = "gateway", "report", f"--store-url={(other_url := postgres_server.create_database())}"
    assert "is empty" in run_command(*arguments, expected_status=1).stderr
    assert run_statement(other_url, "SELECT to_regclass('store_owner')") == [(None,)]
    with FirmStore(other_url) as other_store:
        other_store.get_store_id()
    result = run_command(*arguments, f"--data-directory={member.data_directory}", expected_status=1)
    assert "another firm store" in result.stderr


def test_joining_node_keeps_a_block_that_the_firm_has_lifted_since(firm):
    lone_node = firm.create_node("lone", is_shared=False).start().wait_for_version(1)
    (member,) = firm.start_nodes("member")
    model = get_first_answer(member)["model"]
    run_command("router", "block", model, f"--data-directory={lone_node.data_directory}")
    for command in ("block", "unblock"):
        firm.run_command("router", command, model)
    lone_node.kill()
    (joined_node,) = firm.start_nodes("lone")
    wait_until(lambda: all(get_first_answer(node)["model"] != model for node in (member, joined_node)))
    # Only the join has that effect, although the list beside the second floor outlasts the marker.
    joined_node.kill()
    shutil.rmtree(joined_node.data_directory)
    firm.run_command("router", "unblock", model)
    joined_node.start()
    firm.run_command("audit", "replay")
    wait_until(lambda: get_first_answer(joined_node)["model"] == model)


def test_node_serves_no_earlier_version_after_it_and_the_store_return_from_one_backup(firm, tmp_path):
    (node,) = firm.start_nodes("node")
    restore_store = save_store_backup(firm.store_url)
    node.kill()
    shutil.copytree(node.data_directory, tmp_path / "backup")
    firm.publisher.publish_table(2)
    reboot_node(node.start().wait_for_version(2), tmp_path / "backup")
    restore_store()
    firm.publisher.delay_seconds = 2
    assert get_first_answer(node.start())["table_version"] == 2


def test_confirmed_blend_is_in_the_store_and_returns_to_a_restored_one(firm):
    def get_digests():
        digests = {node.send_request("GET", "/v1/table").json()["blend_digest"] for node in nodes}
        return digests | {row[0] for row in run_statement(firm.store_url, "SELECT digest FROM blend")}

    nodes, blends = firm.start_nodes("first", "second"), [create_blend(firm.table, seed) for seed in range(4)]
    for blend in blends[:3]:
        restore_store = save_store_backup(firm.store_url)
        assert nodes[0].send_request("PUT", "/v1/blend", content=blend.to_bytes()).is_success
        assert run_statement(firm.store_url, "SELECT digest FROM blend") == [(blend.digest,)]
    with firm.stop_store():
        assert nodes[0].send_request("PUT", "/v1/blend", content=blends[3].to_bytes()).status_code == 503
    restore_store()
    wait_until(lambda: get_digests() == {blends[2].digest})


def test_commands_after_a_restore_list_no_healthy_node_and_replay_every_record(firm):
    (node,) = firm.start_nodes("node")
    route_queries(node)
    firm.run_command("audit", "replay")
    restore_store = save_store_backup(firm.store_url)
    node.kill()
    route_queries(node.start().wait_for_version(1))
    firm.run_command("audit", "replay")
    restore_store()
    report = firm.run_command("audit", "replay")
    assert (report["replayed_count"], report["silent_nodes"]) == (20, [])


def test_node_returns_a_table_that_the_store_lacks_for_a_finished_segment(firm):
    (node,) = firm.start_nodes("node")
    route_queries(node)
    firm.publisher.publish_table(2)
    route_queries(node.wait_for_version(2))
    firm.run_command("audit", "replay")
    run_statement(firm.store_url, "DELETE FROM files WHERE name = 'tables/1'")
    assert firm.run_command("audit", "replay")["replayed_count"] == 20


def test_block_exits_75_for_a_node_that_is_silent_for_days_until_it_is_retired(firm):
    _, stopped_node = firm.start_nodes("running", "stopped")
    stopped_node.kill()
    run_statement(firm.store_url, "UPDATE nodes SET poll_time_ms = poll_time_ms - 9 * 86400000")
    firm.start_nodes("new")
    arguments = "router", "block", firm.table.models[0]
    assert firm.run_command(*arguments, expected_status=75)["silent_nodes"] == ["stopped"]
    assert firm.run_command("router", "retire", "typo", expected_status=1)["error"]["code"] == "not_found"
    firm.run_command("router", "retire", "stopped")
    assert firm.run_command(*arguments)["silent_nodes"] == []


def test_pg_restore_beside_a_running_and_a_restarting_node_succeeds(firm, tmp_path):
    def count_polls(min_time_ms):
        return run_statement(firm.store_url, f"SELECT count(*) FROM nodes WHERE poll_time_ms > {min_time_ms}")[0][0]

    nodes = firm.start_nodes("running", "restarting")
    firm.run_command("router", "block", model := get_first_answer(nodes[0])["model"])
    with FirmStore(firm.store_url) as store:
        store.get_store_id()
    programs, dump_path = find_postgres_directory(), tmp_path / "dump"
    subprocess.run([programs / "pg_dump", "-Fc", "-f", dump_path, firm.store_url], check=True)
    run_statement(firm.store_url, "ALTER SCHEMA public RENAME TO lost; CREATE SCHEMA public")
    with FirmStore(firm.store_url) as store, pytest.raises(StoreUnavailableError, match="is empty"):
        store.get_store_id()  # As the next round of a running client.
    firm.run_command("gateway", "key", "list", expected_status=1)
    nodes[1].kill()
    nodes[1].start()
    for section in ("pre-data", "data", "post-data"):
        for node in nodes:
            count = node.get_metric("sync_failures_total")
            wait_until(lambda node=node, count=count: node.get_metric("sync_failures_total") > count + 1)
        command = [programs / "pg_restore", f"--section={section}", "-d", firm.store_url, dump_path]
        subprocess.run(command, check=True)
    ((time_ms,),) = run_statement(firm.store_url, "SELECT max(poll_time_ms) FROM nodes")
    wait_until(lambda: count_polls(time_ms) == 2)
    assert firm.run_command("router", "unblock", model) == {"blocked_models": [], "silent_nodes": []}
    assert [get_first_answer(node)["model"] for node in nodes] == [model] * 2


def test_node_whose_disk_refuses_an_erasure_starts_and_follows_blocks(firm, tmp_path, monkeypatch):
    with FirmStore(firm.store_url) as store:
        store.run(erasures.add_erasures, [create_erasure_entry({"client": ["Roe"]})])
    monkeypatch.setattr(follower, "exchange_erasures", fail_writing)
    options = {"store_url": firm.store_url, "floor_directory": tmp_path / "floor", "exploration_rate": 0}
    with contextlib.closing(Router(firm.publisher.credentials, tmp_path / "data", **options)) as router:
        firm.run_command("router", "block", model := router.route(EMBEDDINGS[0]).model)
        assert router.route(EMBEDDINGS[0]).model != model
        with pytest.raises(controls.NodeTimeoutError):
            controls.wait_for_nodes(router.store, "erasure_revision", 2)


def test_thousands_of_merged_blocks_stop_no_node_and_can_be_lifted(firm):
    (node,) = firm.start_nodes("node")
    model, other_models = get_first_answer(node)["model"], [f"other-{index}" for index in range(MAX_BLOCK_COUNT + 1)]
    with FirmStore(firm.store_url) as store:
        store.run(controls.adopt_node_blocks, dict.fromkeys([model, *other_models], Block(1, True)))
    wait_until(lambda: model not in list_offered_models(get_first_answer(node)))
    assert firm.run_command("router", "unblock", model, *other_models)["blocked_models"] == []
    assert get_first_answer(node)["model"] == model
    assert firm.run_command("router", "block", model)["blocked_models"] == [model]
    assert json.loads((node.data_directory / "blocked-models.json").read_text())["blocks"][model]["is_blocked"]
