"""Feedback through a real node reaches the next upload, and the node takes up the blend without a restart."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from fedrouter import RouterClient
from fedrouter.client.upload.session import fetch_table
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from tests.support.client_logs import create_rows
from tests.support.cluster import run_command, wait_until


def test_client_run_uploads_routed_feedback_and_refreshes_the_blend(tmp_path, request):
    directory, logs, state = tmp_path / "cluster", tmp_path / "logs", tmp_path / "state"
    run_command("cluster", "up", "--directory", directory, "--models", "small=1/2,medium=2/4,large=3/6", "--routers", 2)
    request.addfinalizer(lambda: run_command("cluster", "down", "--directory", directory))
    cluster = json.loads((directory / "cluster.json").read_text())
    local_node, remote_node = cluster["routers"]
    (process,) = (entry for entry in cluster["processes"] if entry["name"] == local_node["name"])
    logs.mkdir()
    create_rows(400).write_parquet(logs / "first.parquet")
    feedback_directory = Path(process["data_directory"]) / "feedback"
    feedback_directory.mkdir(exist_ok=True)
    os.symlink(feedback_directory, logs / "node")
    (tmp_path / "token").write_text(remote_node["token"])
    arguments = ["client", "run", logs, "--credentials", tmp_path / "firm.json", "--state-directory", state]
    arguments += ["--poll-seconds", 0.1, "--node-url", remote_node["url"], "--node-token-file", tmp_path / "token"]
    embeddings = create_rows(40, seed=1).embedding
    with (
        AdminClient(load_credentials(cluster["admin_credentials"])) as admin,
        RouterClient([local_node["url"]], token=local_node["token"]) as local,
        RouterClient([remote_node["url"]], token=remote_node["token"]) as remote,
    ):
        admin.add_firm("firm", 400).save(tmp_path / "firm.json")
        with subprocess.Popen([*FEDROUTER_COMMAND, *map(str, arguments)]) as client:
            try:
                version = admin.wait_for_round(admin.open_round().round_id).table_version
                wait_until(lambda: all(node.route(embeddings[0]).blend_digest for node in (local, remote)))
                for embedding in embeddings:
                    decision = local.route(embedding, allowed_models=["small"], input_tokens=1000)
                    local.send_feedback(decision.decision_id, quality=1.0, cost=0.003)
                assert admin.wait_for_round(admin.open_round().round_id).state == "published"
            finally:
                client.kill()

    entries = Summary.from_bytes(max(state.glob("uploads/*.summary")).read_bytes()).period_sums
    count = entries["count"].sum()
    assert count >= 36 and has_flag(entries, SumFlag.ROUTED).all() and (entries["period"] == version).all()
    assert (entries["quality"].sum(), round(entries["net_cost"].sum() / count, 6)) == (count, 0.002)

    # A restore can remove the table between the request for the status and that for the table.
    stale_status = FederationStatus(embedding_space=EmbeddingSpace(), models=(), table_version=version - 1)
    with (
        CoordinatorConnection(load_credentials(tmp_path / "firm.json")) as connection,
        pytest.raises(RetryLaterError, match="no longer has table"),
    ):
        fetch_table(connection, stale_status, state)
