"""`cluster up --gateways`: a firm that keeps routing and recording while its store's primary and a node are lost."""

import concurrent.futures
import json
import os
import shutil
import signal
import threading
import time
from pathlib import Path

import httpx
import pytest

from fedrouter import RouterClient
from fedrouter.cluster.info import load_cluster_info
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.processes import kill_group
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.errors import InvalidInputError
from tests.faults.federation import DIMENSION, Federation
from tests.support.cluster import DEFAULT_MODELS, run_command, wait_until
from tests.support.gateway import format_toml
from tests.support.mock_upstream import run_mock_upstream

MAX_LOST_SECONDS = 5


def find_primary(cluster):
    if not cluster.settings.replicated:
        return cluster.get_process("firm-postgres-0")
    node_directory = Path(cluster.directory, "firm-store", "store-0")
    status = json.loads(run_command("cluster", "status", "--node-directory", node_directory, "--json").stdout)
    return cluster.get_process(f"firm-postgres-{[node['role'] for node in status['nodes']].index('primary')}")


def route_until_stopped(router, stop_event):
    """Return the time of each answer. Any failed request raises."""
    answer_times = []
    with RouterClient([router.url], router.token) as client:
        while not stop_event.wait(0.01):
            client.route([1.0] * DIMENSION)
            answer_times.append(time.monotonic())
    return answer_times


@pytest.mark.replicated
@pytest.mark.parametrize("is_replicated", [False, True])
def test_firm_survives_the_loss_of_its_primary_and_then_of_a_node(tmp_path, is_replicated):
    directory, config_path, stop_event = tmp_path / "cluster", tmp_path / "gateway.toml", threading.Event()
    with run_mock_upstream() as upstream, concurrent.futures.ThreadPoolExecutor() as executor:
        config_path.write_text(
            format_toml({"upstreams": {name: {"base_url": upstream.url} for name in DEFAULT_MODELS}})
        )
        options = "--gateways=2", f"--gateway-config={config_path}", f"--dimension={DIMENSION}", "--coordinators=1"
        options += ("--replicated",) * is_replicated
        try:
            run_command("cluster", "up", "--directory", directory, "--models", ",".join(DEFAULT_MODELS), *options)
            cluster = load_cluster_info(directory)
            (router,), store_option = cluster.routers, f"--store-url={cluster.store_url}"
            password = (directory / "firm-store" / "pgpass").read_text().split(":")[-1].strip()
            assert password not in (directory / "cluster.json").read_text()
            version = Federation(cluster).publish_round()
            traffic = executor.submit(route_until_stopped, router, stop_event)
            run_command("router", "block", "large", store_option)

            os.killpg((primary := find_primary(cluster)).pid, signal.SIGKILL)
            wait_until(lambda: not find_server_processes(Path(primary.data_directory, "pgdata")))
            if is_replicated:
                shutil.rmtree(primary.data_directory)
            start_cluster(directory)
            # The nodes reconnect within seconds, and the command names those that have not.
            command = "router", "block", "medium", store_option, "--json"
            expected_result = {"blocked_models": ["large", "medium"], "silent_nodes": []}
            wait_until(lambda: json.loads(run_command(*command).stdout) == expected_result)
            for gateway in cluster.gateways:
                assert httpx.get(f"{gateway.url}/readyz", trust_env=False).json()["table_version"] == version

            time.sleep(MAX_LOST_SECONDS)
            stop_event.set()
            answer_times, loss_time = traffic.result(), time.monotonic()
            kill_group(process := load_cluster_info(directory).get_process(router.name))
            shutil.rmtree(process.data_directory)
            result = run_command("audit", "replay", "--credentials", router.credentials, store_option, "--json")
            report = json.loads(result.stdout)
            assert report["replayed_count"] >= sum(value < loss_time - MAX_LOST_SECONDS for value in answer_times) > 0
            assert [(gap["first_sequence"], gap["cause"]) for gap in report["gaps"]] == [
                (report["replayed_count"], "crash")
            ]
        finally:
            stop_event.set()
            stop_cluster(directory)


def test_gateways_need_a_config(tmp_path):
    with pytest.raises(InvalidInputError, match="--gateway-config"):
        start_cluster(tmp_path / "cluster", DEFAULT_MODELS, gateway_count=2)
    assert not (tmp_path / "cluster").exists()
