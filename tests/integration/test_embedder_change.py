"""A firm's text log needs no log config, and its evidence outlives a change of the federation's embedder."""

import json
import shutil
from pathlib import Path

import pytest

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from tests.support.cluster import run_cluster, run_command
from tests.support.embedder import get_test_model_directory, get_test_spec
from tests.support.logs import MARKER, create_text_frame, serve_embeddings, write_config, write_json_lines


def test_text_log_is_uploaded_before_and_after_a_change_of_the_embedder(tmp_path):
    create_text_frame(400).assign(matter=[f"M{index}" for index in range(400)]).to_csv(path := tmp_path / "log.csv")
    options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state", "--json"
    with (
        run_cluster(tmp_path / "cluster", ["small", "large"], embedder=str(get_test_model_directory())) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        admin.add_firm("firm", 400).save(tmp_path / "firm.json")
        expected_count = 400
        for seed in (0, 1):
            if seed:
                run_command(
                    "admin", "--credentials", cluster.admin_credentials, "set-embedder", get_test_model_directory(seed)
                )
                run_command("client", "erase", "--matter", "M0", *options)
                groups = LedgerStore(tmp_path / "state").load_ledger().queries.values["group"]
                expected_count = (groups != groups[0]).sum()
            admin.open_round(600)
            with pytest.MonkeyPatch.context() as patch:
                # The firm's machine has no copy of the model.
                patch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
                check = json.loads(run_command("client", "check", path, *options).stdout)
                if seed:
                    refusal = run_command("client", "upload", path, *options, expected_status=1)
                    assert "embedder_not_accepted" in refusal.stdout + refusal.stderr
                    assert len(list(tmp_path.glob("state/uploads/*.summary"))) == 1
                    options += "--accept-embedding-space", check["embedding_space"]["name"]
                upload = json.loads(run_command("client", "upload", path, *options).stdout)
            assert check["embedding_space"]["name"] == get_test_spec(seed=seed).embedding_space.name
            assert upload["statistics"]["released_query_count"] == expected_count
            assert admin.close_round().state == "published"


@pytest.mark.parametrize("has_version_1_list", [False, True])
def test_erased_text_is_not_sent_to_a_later_hosted_embedder(tmp_path, has_version_1_list):
    row = {"query": MARKER, "model": "small", "quality": 0.5, "cost": 0.01}
    rows = [row | {"query": f"Question {index}", "query_id": index} for index in range(100)]
    path = write_json_lines(tmp_path / "log.jsonl", [*rows, row | {"client": "Acme"}])
    options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state"
    with serve_embeddings() as server:

        def configure_embedder(model):
            config = write_config(tmp_path, server.config.replace("mock", model))
            return config, open_log(path, config).detect_embedding_space()

        config, space = configure_embedder("first")
        with (
            run_cluster(tmp_path / "cluster", ["small", "large"], embedding_space=space.name, dimension=12) as cluster,
            AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        ):
            admin.add_firm("firm", 100).save(tmp_path / "firm.json")
            admin.open_round(600)
            run_command("client", "upload", path, "--log-config", config, *options)
            assert admin.close_round().state == "published"
            run_command("client", "erase", "--client", "Acme", *options)
            write_json_lines(path, rows)
            config, space = configure_embedder("second")
            change = "set-embedder", "--embedding-space", space.name, "--dimension", "12"
            run_command("admin", "--credentials", cluster.admin_credentials, *change)
            admin.open_round(600)
            options += "--log-config", config
            run_command("client", "upload", path, "--accept-embedding-space", space.name, *options)
            assert admin.close_round().state == "published"
            if has_version_1_list:
                fixture = Path(__file__).parents[1] / "fixtures/cache-directories-v1.json"
                shutil.copy(fixture, tmp_path / "state/cache-directories.json")
            server.inputs.clear()
            write_json_lines(path, [*rows, row, row | {"query": "A new question"}])
            admin.open_round(600)
            run_command("client", "upload", path, *options)
            assert server.inputs == ["A new question"]
