"""`cluster up` and `cluster down` with real processes."""

import json
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import psutil
import pytest

from fedrouter.cluster.info import ClusterError, load_cluster_info
from fedrouter.cluster.launcher import start_cluster, start_process, stop_cluster
from fedrouter.cluster.layout import get_coordinator_directory, get_store_directory
from fedrouter.cluster.ports import is_port_free, is_port_listening
from fedrouter.cluster.processes import find_group_members, is_alive, kill_group
from fedrouter.errors import ConflictError
from tests.support.cluster import DEFAULT_MODELS, run_cluster, run_command, wait_until


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("launcher") / "with space", worker_count=2) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    return start_cluster(shared_cluster.directory)


def get_pids(cluster):
    return {process.name: process.pid for process in cluster.processes}


def test_command_line_starts_stops_and_resumes_a_cluster(tmp_path):
    def run_up(*arguments):
        return json.loads(run_command("cluster", "up", "--directory", tmp_path, *arguments, "--json").stdout)

    try:
        first = run_up("--models", "a, b", "--routers", 2, "--coordinators", 2)
        assert first == json.loads((tmp_path / "cluster.json").read_text())
        assert [process["role"] for process in first["processes"]] == ["coordinator"] * 2 + ["router"] * 2
        assert all(os.getpgid(process["pid"]) == process["pid"] for process in first["processes"])
        for url in (*first["coordinator_urls"], *(router["url"] for router in first["routers"])):
            assert httpx.get(f"{url}/healthz", timeout=60).status_code == 200
        run_command("admin", "--credentials", first["admin_credentials"], "model", "add", "c")

        stopped = json.loads(run_command("cluster", "down", "--directory", tmp_path, "--json").stdout)["stopped"]
        assert sorted(stopped) == sorted(process["name"] for process in first["processes"])
        assert all(is_port_free(process["ports"][0]) for process in first["processes"])
        assert stop_cluster(tmp_path) == []

        second = run_up()
        assert (second["coordinator_urls"], second["routers"]) == (first["coordinator_urls"], first["routers"])
        listing = run_command("admin", "--credentials", second["admin_credentials"], "model", "list", "--json")
        assert [model["name"] for model in json.loads(listing.stdout)] == ["a", "b", "c"]
    finally:
        stop_cluster(tmp_path)


def test_concurrent_launchers_restart_only_the_dead_process_once(cluster):
    router = cluster.get_process("router-0")
    old_members = find_group_members(router)
    # Its workers may outlive it, and would keep serving on the shared port.
    os.kill(router.pid, signal.SIGKILL)
    wait_until(lambda: not psutil.pid_exists(router.pid))
    with ThreadPoolExecutor() as executor:
        first, second = map(get_pids, executor.map(start_cluster, [cluster.directory] * 2))
    assert first == second
    assert first["coordinator-0"] == cluster.get_process("coordinator-0").pid
    assert first["router-0"] != router.pid
    assert not any(map(is_alive, old_members))


def test_repeated_start_waits_for_the_processes_of_an_interrupted_one(cluster):
    for process in cluster.processes:
        kill_group(process)
    for process in cluster.processes:
        start_process(cluster.directory, process.name)
    assert all(is_port_listening(process.ports[0]) for process in start_cluster(cluster.directory).processes)


@pytest.mark.replicated
def test_repeated_start_waits_for_the_store_of_an_interrupted_one(create_cluster):
    cluster = create_cluster(replicated=True, coordinator_count=1, router_count=0)
    stop_cluster(cluster.directory)
    for process in cluster.get_processes("etcd", "postgres"):
        start_process(cluster.directory, process.name)
    start_cluster(cluster.directory)
    run_command("cluster", "status", "--node-directory", get_store_directory(Path(cluster.directory)) / "store-0")


def test_recycled_pid_is_neither_trusted_nor_signalled(cluster):
    kill_group(cluster.get_process("router-0"))
    with subprocess.Popen(["sleep", "300"], start_new_session=True) as unrelated:
        try:
            for operation in (start_cluster, stop_cluster):
                cluster = load_cluster_info(cluster.directory)
                cluster.get_process("router-0").pid = unrelated.pid
                cluster.save()
                operation(cluster.directory)
                assert unrelated.poll() is None
                assert is_port_free(cluster.get_process("router-0").ports[0]) == (operation is stop_cluster)
        finally:
            unrelated.kill()


def test_process_restarted_from_argv_is_adopted_and_stopped_while_paused(cluster):
    coordinator = cluster.get_process("coordinator-0")
    kill_group(coordinator)
    with subprocess.Popen(coordinator.argv, start_new_session=True) as replacement:
        try:
            replacement.send_signal(signal.SIGSTOP)
            assert get_pids(start_cluster(cluster.directory))["coordinator-0"] == replacement.pid
            assert "coordinator-0" in stop_cluster(cluster.directory)
            assert replacement.poll() is not None
        finally:
            replacement.kill()


def test_occupied_port_is_named_and_other_processes_keep_running(cluster):
    router = cluster.get_process("router-0")
    kill_group(router)
    wait_until(lambda: is_port_free(router.ports[0]))
    with socket.create_server(("127.0.0.1", router.ports[0])), pytest.raises(ClusterError) as caught:
        start_cluster(cluster.directory)
    assert f"router-0: port={router.ports[0]} is in use" in str(caught.value)
    assert find_group_members(cluster.get_process("coordinator-0"))


def test_other_settings_are_refused(cluster):
    with pytest.raises(ConflictError, match="router_count=1, not 3"):
        start_cluster(cluster.directory, router_count=3)
    assert get_pids(start_cluster(cluster.directory, cluster.settings.models, worker_count=2)) == get_pids(cluster)


def test_failed_first_start_shows_the_log_and_can_be_corrected(tmp_path):
    with pytest.raises(ClusterError, match=r"(?s)router-0 exited during start-up.*no-such-option"):
        start_cluster(tmp_path, ["a"], router_arguments=["--no-such-option"])
    assert not any(map(find_group_members, load_cluster_info(tmp_path).processes))
    with run_cluster(tmp_path, None, router_arguments=["--allowed-models=a"]) as cluster:
        assert cluster.get_process("router-0").argv[-1] == "--allowed-models=a"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["up"], "--models"),
        (["up", "--models", "a,a"], "duplicate"),
        (["up", "--models", "a", "--dimension", "1"], "dimension"),
        (["down"], "holds no cluster"),
    ],
)
def test_invalid_command_creates_nothing(tmp_path, arguments, message):
    result = run_command("cluster", *arguments, "--directory", tmp_path / "new", "--json", expected_status=1)
    assert message in json.loads(result.stdout)["error"]["message"]
    assert list(Path(tmp_path).iterdir()) == []


def test_interrupted_initialization_can_be_repeated(tmp_path, monkeypatch):
    def run_and_interrupt(*arguments, run_process=subprocess.run, **options):
        run_process(*arguments, **options)
        # `coordinator init` writes this file last.
        (get_coordinator_directory(tmp_path) / "settings.json").unlink()
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(subprocess, "run", run_and_interrupt)
        start_cluster(tmp_path, DEFAULT_MODELS)
    with run_cluster(tmp_path) as cluster:
        assert httpx.get(f"{cluster.coordinator_urls[0]}/healthz", timeout=60).is_success
