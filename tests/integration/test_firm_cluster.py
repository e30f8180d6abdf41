"""`cluster up --gateways`: a firm that keeps routing and recording while its store's primary and a node are lost."""

import json
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import pytest

from fedrouter import RouterClient
from fedrouter.cluster.info import load_cluster_info
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.processes import kill_group
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.errors import InvalidInputError
from fedrouter.formats.credentials import load_credentials
from fedrouter.simulation.world import create_world
from tests.support.cluster import DEFAULT_MODELS, run_command, wait_until
from tests.support.gateway import Federation, format_toml
from tests.support.logs import serve_embeddings
from tests.support.mock_upstream import run_mock_upstream

DIMENSION = 12
MAX_LOST_SECONDS = 5


def create_logs(world):
    batches = (world.evaluate_models(index, world.sample_queries(index, 600), [0, 1, 2] * 200, 1) for index in range(4))
    return [world.get_log(index, 0).append_batch(batch) for index, batch in enumerate(batches)]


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
    world = create_world(firm_count=4, dimension=DIMENSION)
    kept_model, *blocked_models = models = world.models[:3]
    with run_mock_upstream() as upstream, serve_embeddings() as embeddings, ThreadPoolExecutor() as executor:
        upstreams = {name: {"base_url": upstream.url} for name in models}
        config_path.write_text(format_toml({"embedder": embeddings.settings, "upstreams": upstreams}))
        space = create_embedder(EmbedderSettings(**embeddings.settings)).embedding_space
        options = "--gateways=2", f"--gateway-config={config_path}", "--coordinators=1", f"--models={','.join(models)}"
        options += f"--dimension={DIMENSION}", f"--embedding-space={space.name}", *["--replicated"] * is_replicated
        try:
            run_command("cluster", "up", "--directory", directory, *options)
            cluster = load_cluster_info(directory)
            (router,), store_option = cluster.routers, f"--store-url={cluster.store_url}"
            password = (directory / "firm-store" / "pgpass").read_text().split(":")[-1].strip()
            assert password not in (directory / "cluster.json").read_text()
            with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
                Federation(tmp_path, admin, 4).run_round(create_logs(world))
            traffic = executor.submit(route_until_stopped, router, stop_event)
            run_command("router", "block", blocked_models[0], store_option)

            os.killpg((primary := find_primary(cluster)).pid, signal.SIGKILL)
            wait_until(lambda: not find_server_processes(Path(primary.data_directory, "pgdata")))
            if is_replicated:
                shutil.rmtree(primary.data_directory)
            start_cluster(directory)
            # The nodes reconnect within seconds, and the command names those that have not.
            command = "router", "block", blocked_models[1], store_option, "--json"
            expected_result = {"blocked_models": sorted(blocked_models), "silent_nodes": []}
            wait_until(lambda: json.loads(run_command(*command).stdout) == expected_result)
            for gateway in cluster.gateways:
                with openai.OpenAI(base_url=f"{gateway.url}/v1", api_key=gateway.token, max_retries=0) as client:
                    client.chat.completions.create(model="auto", messages=[{"role": "user", "content": "Review this."}])
            assert upstream.requested_models == [kept_model] * 2

            time.sleep(MAX_LOST_SECONDS)
            stop_event.set()
            answer_times, loss_time = traffic.result(), time.monotonic()
            kill_group(process := load_cluster_info(directory).get_process(router.name))
            shutil.rmtree(process.data_directory)
            result = run_command("audit", "replay", "--credentials", router.credentials, store_option, "--json")
            report = json.loads(result.stdout)
            ((stored_count, cause),) = [(gap["first_sequence"], gap["cause"]) for gap in report["gaps"]]
            assert (report["replayed_count"], cause) == (stored_count + len(cluster.gateways), "crash")
            assert stored_count >= sum(value < loss_time - MAX_LOST_SECONDS for value in answer_times) > 0
        finally:
            stop_event.set()
            stop_cluster(directory)


def test_gateways_need_a_config(tmp_path):
    with pytest.raises(InvalidInputError, match="--gateway-config"):
        start_cluster(tmp_path / "cluster", DEFAULT_MODELS, gateway_count=2)
    assert not (tmp_path / "cluster").exists()
