"""A round on `cluster up --replicated`, across the loss of the primary and a restart of everything."""

import json
import os
import signal
from pathlib import Path

import pytest

from fedrouter.client.uploader import upload_log
from fedrouter.cluster.info import load_cluster_info
from fedrouter.cluster.launcher import stop_cluster
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.simulation.world import create_world
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.replicated


def test_round_survives_a_failover_and_a_restart(tmp_path):
    world, directory = create_world(firm_count=2), tmp_path / "cluster"
    status_command = ("cluster", "status", "--node-directory", directory / "store" / "store-0", "--json")
    try:
        run_command("cluster", "up", "--directory", directory, "--models", ",".join(world.models), "--replicated")
        cluster = load_cluster_info(directory)
        assert [len(cluster.get_processes(role)) for role in ("coordinator", "postgres", "etcd")] == [3, 3, 3]
        roles = [node["role"] for node in json.loads(run_command(*status_command).stdout)["nodes"]]
        primary = cluster.get_process(f"postgres-{roles.index('primary')}")
        with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
            firms = [admin.add_firm(name, 500) for name in ("first", "second")]
            admin.add_firm("absent", 1)
            admin.open_round()
            upload_log(world.get_log(0, row_count=2000), firms[0], tmp_path / "first")

            os.killpg(primary.pid, signal.SIGKILL)
            # The server runs in another session, and must not outlive its process group.
            wait_until(lambda: not find_server_processes(Path(primary.data_directory, "pgdata")))
            upload_log(world.get_log(1, row_count=2000), firms[1], tmp_path / "second")
            run_command(*status_command, expected_status=1)

            run_command("cluster", "down", "--directory", directory)
            run_command("cluster", "up", "--directory", directory)
            report = admin.close_round()
            assert (report.state, report.upload_count) == ("published", 2)
    finally:
        stop_cluster(directory)
