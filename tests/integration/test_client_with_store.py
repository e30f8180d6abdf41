"""With a shared store, the client exchanges blend, grades and erasures with nodes whose directories it never sees."""

import json

import pytest

from fedrouter import RouterClient
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import NotFoundError
from fedrouter.firm_store import grades
from fedrouter.firm_store.clients import list_directories
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import add_erasures
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.identifiers import format_hash
from fedrouter.integrations.client_sent_logs import ClientSentLogs
from fedrouter.policy.table.blend import load_blend
from fedrouter.router.feedback.stored import StoredFeedback
from tests.integration.test_client_run import run_process
from tests.support.client_logs import create_rows
from tests.support.cluster import run_command, wait_until
from tests.support.firm_store import save_store_backup
from tests.support.logs import write_json_lines
from tests.unit.router.test_stored_feedback import append_row

pytestmark = pytest.mark.replicated


def test_client_needs_only_the_store_url(create_cluster, postgres_database_url, tmp_path):
    store_option, log_path = f"--store-url={postgres_database_url}", tmp_path / "log.parquet"
    cluster = create_cluster(router_count=2, router_arguments=[store_option])
    create_rows(400).write_parquet(log_path)
    options = f"--credentials={tmp_path / 'firm.json'}", f"--state-directory={tmp_path / 'state'}"
    embeddings, (first_node, second_node) = create_rows(30, seed=1).embedding, cluster.routers
    with (
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        RouterClient([first_node.url], first_node.token) as first,
        RouterClient([second_node.url], second_node.token) as second,
    ):
        admin.add_firm("firm", 400).save(tmp_path / "firm.json")
        with run_process(
            tmp_path / "client.log", "client", "run", log_path, *options, store_option, "--poll-seconds=0.1"
        ):
            admin.wait_for_round(admin.open_round().round_id)
            wait_until(lambda: all(node.route(embeddings[0]).blend_digest for node in (first, second)))
        first_digest = first.get_table_info().blend_digest
        decision_ids = [first.route(embedding, client="Roe").decision_id for embedding in embeddings]
        for decision_id in decision_ids[1:]:
            second.send_feedback(decision_id, quality=1.0, cost=0.003)
        admin.open_round()
        preview = json.loads(run_command("client", "preview", log_path, *options, store_option, "--json").stdout)
        approval = f"--approved-digest={preview['content_digest']}"
        assert preview["statistics"]["row_count"] == 429
        result = run_command("client", "upload", log_path, *options, store_option, approval, "--json")
        assert json.loads(result.stdout)["statistics"]["row_count"] == 429
        # The erasure can restore the first blend's bytes, so the node must have left that one.
        wait_until(lambda: first.get_table_info().blend_digest not in (None, first_digest))
        blend_digest = first.get_table_info().blend_digest

        result = run_command("client", "erase", *options, store_option, "--client=Roe", "--unattributed=keep", "--json")
        report = json.loads(result.stdout)
        assert [report[f"{name}_count"] for name in ("feedback_row", "audit_record", "blend_row")] == [29, 30, 29]
        wait_until(lambda: first.get_table_info().blend_digest not in (None, blend_digest))
        with pytest.raises(NotFoundError):
            second.send_feedback(decision_ids[0], quality=1.0, cost=0.003)

        admin.add_firm("other", 1)
        admin.add_node("other-node", "other").save(tmp_path / "other.json")
    result = run_command("audit", "replay", f"--credentials={tmp_path / 'other.json'}", store_option, expected_status=1)
    assert "belongs to firm='firm'" in result.stderr


def test_upload_after_a_restore_has_the_calibrations_grades(create_cluster, postgres_database_url, tmp_path):
    create_rows(400).write_parquet(log_path := tmp_path / "log.parquet")
    with FirmStore(postgres_database_url) as store:
        store.run(grades.list_chunks)
        restore_store, sent_logs = save_store_backup(postgres_database_url), ClientSentLogs(store, tmp_path / "state")
        sent_logs.create_directory(None)
        append_row(StoredFeedback(sent_logs), format_hash(1), model="small")
        restore_store()
    with AdminClient(load_credentials(create_cluster(router_count=0).admin_credentials)) as admin:
        admin.add_firm("firm", 400).save(tmp_path / "firm.json")
        admin.open_round()
        options = f"--credentials={tmp_path / 'firm.json'}", f"--state-directory={tmp_path / 'state'}"
        result = run_command("client", "upload", log_path, *options, f"--store-url={postgres_database_url}", "--json")
    assert json.loads(result.stdout)["statistics"]["row_count"] == 401


def test_blend_and_first_upload_omit_the_stores_erasures(create_cluster, postgres_database_url, tmp_path):
    def run_client(command, *arguments, expected_status=0):
        options = log_path, f"--credentials={tmp_path / 'firm.json'}", *arguments, "--json"
        return json.loads(run_command("client", command, *options, expected_status=expected_status).stdout)

    def erase_client(client):
        with FirmStore(postgres_database_url, None) as store:
            store.run(add_erasures, [create_erasure_entry({"client": [client]})])

    store_option, state_option = f"--store-url={postgres_database_url}", f"--state-directory={tmp_path / 'state'}"
    rows = [
        {"embedding": embedding.tolist(), "model": "small", "quality": index % 7 / 7, "cost": 0.01, "client": client}
        for index, (embedding, client) in enumerate(zip(create_rows(1500).embedding, "ABC" * 500, strict=True))
    ]
    log_path, output_option = write_json_lines(tmp_path / "log.jsonl", rows), f"--output={tmp_path / 'firm.blend'}"
    with AdminClient(load_credentials(create_cluster(router_count=0).admin_credentials)) as admin:
        admin.add_firm("firm", 400).save(tmp_path / "firm.json")
        round_id = admin.open_round().round_id
        erase_client("A")
        assert 0 < run_client("upload", state_option, store_option)["statistics"]["released_query_count"] <= 1000
        admin.wait_for_round(round_id)
    erase_client("B")
    assert run_client("blend", output_option, state_option, expected_status=1)["error"]["code"] == "store_url_missing"
    for options in ([store_option], [store_option, state_option]):
        assert run_client("blend", output_option, *options)["row_count"] == 500
        assert run_client("evaluate", *options)["row_count"] == 500


@pytest.mark.parametrize("location", ["running", "this machine", "another machine", "retired"])
def test_erasure_reaches_the_clients_copies_or_exits_75(create_cluster, postgres_database_url, tmp_path, location):
    def count_copies():
        lines = [line for path in state_directory.rglob("*.jsonl") for line in path.read_text().splitlines()]
        return sum("Roe" in line for line in lines), len(load_blend(state_directory / "firm.blend").quality) - 400

    def erase_client(*arguments, expected_status=0):
        arguments = "client", "erase", "--client=Roe", "--unattributed=keep", store_option, *arguments, "--json"
        return json.loads(run_command(*arguments, expected_status=expected_status).stdout)["silent_nodes"]

    store_option, state_directory = f"--store-url={postgres_database_url}", tmp_path / "state"
    cluster = create_cluster(router_arguments=[store_option])
    create_rows(400).write_parquet(log_path := tmp_path / "log.parquet")
    options = log_path, f"--credentials={tmp_path / 'firm.json'}", f"--state-directory={state_directory}", store_option
    with (
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        RouterClient([cluster.routers[0].url], cluster.routers[0].token) as node,
    ):
        admin.add_firm("firm", 400).save(tmp_path / "firm.json")
        round_id = admin.open_round().round_id
        run_command("client", "upload", *options)
        admin.wait_for_round(round_id)
        for embedding in create_rows(10, seed=1).embedding:
            node.send_feedback(node.route(embedding, client="Roe").decision_id, quality=1.0, cost=0.003)
        admin.open_round()
        run_command("client", "upload", *options)
    assert count_copies() == (10, 10)
    if location == "running":
        with (
            run_process(tmp_path / "client.log", "client", "run", *options, "--poll-seconds=0.1"),
            FirmStore(postgres_database_url, None) as store,
        ):
            wait_until(lambda: "blend_refreshed" in (tmp_path / "client.log").read_text())
            store.run(add_erasures, [create_erasure_entry({"client": ["Roe"]})])
            wait_until(lambda: store.run(list_directories)[0].erasure_count)
    elif location == "this machine":
        assert erase_client() == []
    else:
        name, state_directory = f"client:{state_directory}", state_directory.rename(tmp_path / "unreachable")
        assert erase_client(expected_status=75) == [name]
        if location == "retired":
            run_command("router", "retire", name, store_option)
        assert erase_client(*[f"--state-directory={state_directory}"] * (location != "retired")) == []
    assert count_copies() == ((10, 10) if location == "retired" else (0, 0))
