"""Each test is one way in which Patroni and etcd alone lose an acknowledged commit or stop for good."""

import contextlib
import functools
import math
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
from pathlib import Path

import httpx
import msgspec
import psycopg
import pytest

from fedrouter.cluster import launcher
from fedrouter.cluster.info import ClusterError, load_cluster_info
from fedrouter.cluster.layout import get_store_directory
from fedrouter.cluster.ports import allocate_port
from fedrouter.cluster.processes import is_alive, kill_group, poll_until, send_signal, spawn_process, stop_groups
from fedrouter.cluster.store.configuration import (
    REPLICATION_USER_NAME,
    load_node_configuration,
    write_store_configuration,
)
from fedrouter.cluster.store.coordination import MAX_LEASE_AGE_SECONDS, Coordination
from fedrouter.cluster.store.etcd_client import EtcdClient, create_http_client
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.cluster.store.server_monitor import ServerMonitor
from fedrouter.cluster.store.service import create_unprivileged_command
from fedrouter.errors import RetryLaterError
from tests.faults.firm.store_proxy import StoreProxy
from tests.support.cluster import wait_until
from tests.support.replicated_store import ALL_NAMES, MACHINE_INDICES, get_machine_names, run_replicated_store

pytestmark = pytest.mark.replicated

# More than a socket buffer holds, so that a paused receiver really lacks the record.
LARGE_BYTE_COUNT = 10_000_000


@pytest.fixture(scope="module")
def shared_store(tmp_path_factory):
    with run_replicated_store(tmp_path_factory.mktemp("store")) as store:
        yield store


@pytest.fixture
def store(shared_store):
    shared_store.start_processes(*ALL_NAMES)
    shared_store.write_records(1)
    return shared_store


def test_failover_despite_a_large_unreplicated_commit_and_rejoin_on_empty_disks(store):
    primary, *standbys = store.wait_until_healthy()
    send_signal([process for index in standbys for process in store.find_wal_sender(primary, index)], signal.SIGSTOP)
    assert not store.try_write(LARGE_BYTE_COUNT)
    store.kill_processes(*get_machine_names(primary))
    store.write_records(3)
    store.erase_disks(*get_machine_names(primary))
    store.start_processes(*get_machine_names(primary))
    assert store.find_lost_ids() == set()


def test_deposed_primary_that_keeps_running_loses_no_commit(store):
    primary, *standbys = store.wait_until_healthy()
    supervisors = store.find_processes(f"postgres-{primary}", include_servers=False)
    with store.write_continuously(interval_seconds=0.01), store.pause_processes(supervisors):
        wait_until(lambda: len(store.fetch_status().primary_indexes) == 2, 90, interval_seconds=0.5)
        store.write_records(3)
    assert store.find_lost_ids() == set()
    assert store.wait_until_healthy()[0] in standbys


def test_no_promotion_while_a_standby_still_acknowledges_the_previous_primary(store):
    primary, follower, candidate = store.wait_until_healthy()
    supervisors = store.find_processes(f"postgres-{primary}", f"postgres-{follower}", include_servers=False)
    with store.write_continuously(), store.pause_processes(supervisors):
        store.wait_for_promotion_attempt(candidate)
        store.write_records(20)
    assert store.find_lost_ids() == set()


def test_primary_machine_returns_at_once_on_old_disks(store):
    primary, lagging, _ = store.wait_until_healthy()
    store.save_disks(*get_machine_names(primary))
    send_signal(store.find_wal_sender(primary, lagging), signal.SIGSTOP)
    store.write_records(20)
    store.kill_processes(*get_machine_names(primary))
    store.restore_disks(*get_machine_names(primary))
    store.start_processes(*get_machine_names(primary))
    assert store.find_lost_ids() == set()


def test_primary_disk_is_replaced_under_a_running_patroni(store):
    primary, *_ = store.wait_until_healthy()
    name = f"postgres-{primary}"
    store.save_disks(name)
    store.write_records(20)
    with store.pause_processes(store.find_processes(name)):
        send_signal(find_server_processes(store.get_data_path(name) / "pgdata"), signal.SIGKILL)
        store.restore_disks(name)
        with contextlib.suppress(PermissionError):
            create_unprivileged_command(store.get_data_path(name))
    assert store.find_lost_ids() == set()


def test_lagging_standby_is_not_promoted_with_the_vote_of_an_old_disk(store):
    primary, lagging, restored = store.wait_until_healthy()
    store.save_disks(f"postgres-{restored}")
    send_signal(store.find_wal_sender(primary, lagging), signal.SIGSTOP)
    store.write_records(20)
    store.kill_processes(f"postgres-{restored}")
    store.restore_disks(f"postgres-{restored}")
    # Only the primary still holds the records.
    store.kill_processes(f"postgres-{primary}")
    store.start_processes(f"postgres-{restored}")
    store.wait_for_promotion_attempt(lagging)
    assert not store.try_write()
    assert store.fetch_status().primary_indexes == []
    store.start_processes(f"postgres-{primary}")
    assert store.find_lost_ids() == set()


def test_standby_older_than_the_retained_wal_is_copied(store):
    primary, standby, _ = store.wait_until_healthy()
    [(needed_segment,)] = store.execute_statement(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    store.kill_processes(f"postgres-{standby}")
    store.execute_statement(primary, "ALTER SYSTEM SET wal_keep_size = 0")
    store.execute_statement(primary, "SELECT pg_reload_conf()")

    def remove_old_wal():
        store.write_records(1)
        store.execute_statement(primary, "SELECT pg_switch_wal()")
        store.execute_statement(primary, "CHECKPOINT")
        return (needed_segment,) not in store.execute_statement(primary, "SELECT name FROM pg_ls_waldir()")

    wait_until(remove_old_wal)
    store.execute_statement(primary, "ALTER SYSTEM RESET wal_keep_size")
    store.execute_statement(primary, "SELECT pg_reload_conf()")
    store.start_processes(f"postgres-{standby}")
    assert store.find_lost_ids() == set()


def test_orderly_stop_of_one_node_after_another(store):
    primary, *standbys = store.wait_until_healthy()
    with store.write_continuously():
        for name in (*(f"postgres-{index}" for index in (*standbys, primary)), *ALL_NAMES[3:]):
            assert stop_groups([store.get_process(name)]) == [name]
    assert store.find_processes(*ALL_NAMES) == []
    store.start_processes(*ALL_NAMES)
    assert store.find_lost_ids() == set()


def test_all_machines_crash_and_the_primary_returns_on_old_disks(store):
    primary, lagging, current = store.wait_until_healthy()
    store.save_disks(*get_machine_names(primary))
    send_signal(store.find_wal_sender(primary, lagging), signal.SIGSTOP)
    # A running standby could reconnect and catch up, and would then rightly win the election.
    send_signal(store.find_processes(f"postgres-{lagging}"), signal.SIGSTOP)
    store.write_records(20)
    store.kill_processes(*ALL_NAMES)
    store.restore_disks(*get_machine_names(primary))
    # The two outdated servers form a majority, and must still wait for the third.
    store.start_processes(*(name for name in ALL_NAMES if name != f"postgres-{current}"))
    wait_until(lambda: all(node.etcd_has_quorum for node in store.fetch_status().nodes), 90, interval_seconds=0.5)
    assert not poll_until(store.try_write, 5, interval_seconds=0.5)
    store.start_processes(f"postgres-{current}")
    assert store.find_lost_ids() == set()
    assert store.wait_until_healthy()[0] == current


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a file system")
def test_all_machines_crash_and_one_has_no_space_for_etcd(store):
    store.kill_processes(*ALL_NAMES)
    data_path = store.get_data_path("etcd-0")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", data_path], check=True)
    try:
        store.start_processes(*ALL_NAMES)
        store.write_records(5)
        subprocess.run(["mount", "-o", "remount,size=1g", data_path], check=True)
        assert store.find_lost_ids() == set()
    finally:
        store.kill_processes("etcd-0")
        subprocess.run(["umount", "--lazy", data_path], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a file system")
def test_store_is_not_healthy_while_a_standby_has_a_full_disk(store):
    index = store.wait_until_healthy()[1]
    name = f"postgres-{index}"
    store.kill_processes(name)
    data_path = store.get_data_path(name)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", data_path], check=True)
    try:
        store.start_processes(name)
        store.wait_until_healthy()
        # Less than one WAL segment stays free, and the standby keeps streaming.
        with (data_path / "padding").open("wb", buffering=0) as file:
            # The standby may allocate a segment meanwhile, so the free space is measured for each write.
            while (size := shutil.disk_usage(data_path).free - 2**22) > 0:
                file.write(bytes(min(size, 2**20)))
        wait_until(lambda: store.fetch_status().nodes[index].is_disk_full, 30, interval_seconds=0.5)
        assert not store.fetch_status().is_healthy
        store.write_records(1)
        (data_path / "padding").unlink()
        assert store.find_lost_ids() == set()
    finally:
        store.kill_processes(name)
        subprocess.run(["umount", "--lazy", data_path], check=True)
    store.start_processes(name)
    store.wait_until_healthy()


def test_store_is_not_healthy_while_a_standby_with_a_vote_receives_no_wal(store):
    primary, standby, _ = store.wait_until_healthy()
    store.execute_statement(primary, f"ALTER ROLE {REPLICATION_USER_NAME} NOLOGIN")
    try:
        send_signal(store.find_wal_sender(primary, standby), signal.SIGTERM)
        wait_until(lambda: not store.fetch_status().is_healthy, 5, interval_seconds=0.2)
        status = store.fetch_status()
        assert (status.list_failing_services(), status.nodes[standby].has_vote) == ([("postgres", standby)], True)
    finally:
        store.execute_statement(primary, f"ALTER ROLE {REPLICATION_USER_NAME} LOGIN")
    store.wait_until_healthy()


def test_store_is_not_healthy_while_one_standby_cannot_reach_the_other(store):
    _, standby, unreachable = store.wait_until_healthy()
    name, path = f"postgres-{standby}", get_store_directory(store.directory) / f"store-{standby}" / "node.json"
    settings = msgspec.json.decode(content := path.read_bytes())
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        settings["nodes"][unreachable]["postgres_port"] = closed_socket.getsockname()[1]
        try:
            path.write_bytes(msgspec.json.encode(settings))
            store.kill_processes(name)
            store.start_processes(name)
            wait_until(lambda: store.fetch_status().nodes[standby].has_vote, 90, interval_seconds=0.3)
            assert not poll_until(lambda: store.fetch_status().is_healthy, 2, interval_seconds=0.3)
            assert not store.fetch_status().nodes[standby].is_connected
        finally:
            path.write_bytes(content)
            store.kill_processes(name)


class SmallPacketProxy(StoreProxy):
    """Once `max_reply_size` is set, a connection delivers nothing from its first larger reply on."""

    max_reply_size = math.inf

    async def _copy(self, reader, writer, is_reply=False):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while content := await reader.read(1 << 18):
                if is_reply and len(content) > self.max_reply_size:
                    await reader.read()
                    return
                writer.write(content)


def test_poll_fails_on_a_link_that_drops_large_packets(store):
    """The standbys then miss the primary, which makes way as after a partition."""
    address = store.configuration.nodes[store.wait_until_healthy()[0]]
    proxy = SmallPacketProxy(address.postgres_endpoint, seed=0)
    address = msgspec.structs.replace(address, postgres_port=int(proxy.url.split(":")[1]))
    with contextlib.closing(ServerMonitor(store.configuration, address)) as monitor:
        assert wait_until(monitor.fetch_state).is_primary
        proxy.max_reply_size = 1500
        assert monitor.fetch_state() is None


def test_start_names_a_paused_process(store, monkeypatch):
    store.wait_until_healthy()
    monkeypatch.setattr(launcher, "START_TIMEOUT_SECONDS", 2)
    with store.pause_processes(store.find_processes("etcd-1")), pytest.raises(ClusterError, match=r"^etcd-1 is paused"):
        launcher.start_store(load_cluster_info(store.directory))


def test_stopping_primary_releases_the_leader_lock_without_waiting_for_patroni(store):
    primary, *standbys = store.wait_until_healthy()
    name, coordination = f"postgres-{primary}", Coordination(store.configuration)
    [patroni] = [
        process for process in store.find_processes(name, include_servers=False) if "patroni" in process.cmdline()
    ]
    supervisor, [postmaster, *_] = patroni.parent(), find_server_processes(store.get_data_path(name) / "pgdata")
    # The test sends Patroni's signal for a fast shutdown, and the pause stands for its slow exit.
    with store.pause_processes([patroni]):
        supervisor.terminate()
        postmaster.send_signal(signal.SIGINT)
        wait_until(lambda: not is_alive(postmaster))
        wait_until(lambda: coordination.read_state().leader_name != f"store-{primary}", MAX_LEASE_AGE_SECONDS / 2)
    store.write_records(1)
    wait_until(lambda: not is_alive(supervisor))
    store.start_processes(name)
    assert store.find_lost_ids() == set()
    assert store.wait_until_healthy()[0] in standbys


def test_etcd_leader_returns_on_an_old_disk_while_a_follower_lags(store):
    store.wait_until_healthy()
    with create_http_client(store.configuration) as http_client:
        clients = [EtcdClient(http_client, [node]) for node in store.configuration.nodes]
        statuses = [client.send_request("/v3/maintenance/status", {}) for client in clients]
        [leader] = [
            index for index in MACHINE_INDICES if statuses[index]["header"]["member_id"] == statuses[0]["leader"]
        ]
        lagging, current = (index for index in MACHINE_INDICES if index != leader)

        def write_key(key):
            with contextlib.suppress(RetryLaterError):
                return clients[leader].compare_and_set({}, {key: bytes(500_000)})

        store.save_disks(f"etcd-{leader}")
        keys = {f"/test/{index:02}" for index in range(LARGE_BYTE_COUNT // 500_000)}
        with store.pause_processes(store.find_processes(f"etcd-{lagging}")):
            for key in keys:
                wait_until(functools.partial(write_key, key))
            store.kill_processes(f"etcd-{leader}")
            send_signal(current_processes := store.find_processes(f"etcd-{current}"), signal.SIGSTOP)
        with store.pause_processes(current_processes):
            store.restore_disks(f"etcd-{leader}")
            store.start_processes(f"etcd-{leader}")
            # The two outdated members form a majority, and must not elect a leader.
            assert not poll_until(clients[lagging].has_quorum, 6, interval_seconds=0.5)
        assert store.find_lost_ids() == set()
        for client in clients:
            assert all(client.read_prefix(key)[0] for key in keys)


def test_two_etcd_members_restart_while_the_databases_run(store):
    store.wait_until_healthy()
    with store.write_continuously():
        store.kill_processes("etcd-0", "etcd-1")
        store.start_processes("etcd-0", "etcd-1")
        wait_until(lambda: "new_etcd_cluster" in store.read_log("postgres-2"), 90)
        store.wait_until_healthy()
    assert store.find_lost_ids() == set()


def test_every_link_requires_authentication(store):
    primary, *_ = store.wait_until_healthy()
    address = store.configuration.nodes[primary]
    for overrides, message in (({"password": "wrong"}, "password authentication"), ({"sslmode": "disable"}, "pg_hba")):
        with pytest.raises(psycopg.OperationalError, match=message):
            psycopg.connect(store.url, **overrides)
    with psycopg.connect(store.url, require_auth="scram-sha-256") as connection:
        assert connection.execute("SELECT rolsuper FROM pg_roles WHERE rolname = current_user").fetchone() == (False,)

    anonymous_context = ssl.create_default_context(cafile=store.configuration.ca_path)
    with create_http_client(store.configuration) as node_client:
        for port, path in (
            (address.patroni_port, "/liveness"),
            (address.etcd_client_port, "/version"),
            (address.etcd_peer_port, "/version"),
        ):
            url = f"https://{address.host}:{port}{path}"
            assert node_client.get(url, timeout=30).status_code == 200
            with pytest.raises((httpx.TransportError, ssl.SSLError)):
                httpx.get(url, verify=anonymous_context, trust_env=False)


def test_server_detects_a_vanished_client_within_two_minutes(store):
    names = "idle", "interval", "count"
    # On a TCP connection, these settings report the socket's options.
    query = "SELECT " + ", ".join(f"current_setting('tcp_keepalives_{name}')::int" for name in names)
    [(idle_seconds, interval_seconds, probe_count)] = store.execute_statement(store.wait_until_healthy()[0], query)
    assert 0 < idle_seconds + interval_seconds * probe_count <= 120


def test_nodes_may_send_from_other_addresses_than_those_in_their_certificates(tmp_path):
    """As behind NAT: a connection to any loopback address has the source 127.0.0.1."""

    def assign_addresses(cluster):
        directory = get_store_directory(tmp_path)
        nodes = load_node_configuration(directory / "store-0").nodes
        shutil.rmtree(directory)
        nodes = [msgspec.structs.replace(node, host=f"127.0.0.{11 + index}") for index, node in enumerate(nodes)]
        write_store_configuration(directory, nodes)

    with run_replicated_store(tmp_path, assign_addresses) as store:
        store.write_records(1)
        assert store.find_lost_ids() == set()


def test_metrics_report_a_lost_node_and_hold_the_series_of_the_alerts(store):
    primary, standby, _ = store.wait_until_healthy()
    process, port = store.get_process(f"postgres-{standby}"), allocate_port(store.directory)
    store.kill_processes(process.name)
    process.argv.append(f"--metrics-port={port}")

    def fetch_metrics():
        with contextlib.suppress(httpx.TransportError):
            return httpx.get(f"http://127.0.0.1:{port}/metrics", timeout=30, trust_env=False).text
        return ""

    try:
        spawn_process(process)
        wait_until(lambda: "fedrouter_store_healthy 1.0" in fetch_metrics(), 150, interval_seconds=0.5)
        store.kill_processes(f"etcd-{primary}")
        wait_until(lambda: f'etcd_quorum{{node="store-{primary}"}} 0.0' in fetch_metrics(), interval_seconds=0.5)
        text = fetch_metrics()
    finally:
        kill_group(process)
    assert "fedrouter_store_healthy 0.0" in text
    rules = (Path(__file__).parents[2] / "deploy/prometheus/store-alerts.yml").read_text()
    assert {"fedrouter_store_healthy"} <= set(re.findall(r"fedrouter_\w+", rules)) <= set(re.findall(r"(?m)^\w+", text))


def test_operator_recovers_from_two_nodes_and_the_third_joins_later(store):
    store.wait_until_healthy()
    store.write_records(5)
    store.kill_processes(*ALL_NAMES)
    store.erase_disks(*get_machine_names(0))
    names = [name for index in (1, 2) for name in get_machine_names(index)]
    processes = [store.get_process(name) for name in names]
    try:
        for process in processes:
            process.argv.append("--allow-missing-node")
            spawn_process(process)
        store.write_records(1)
        store.start_processes(*get_machine_names(0))
        assert store.find_lost_ids() == set()
    finally:
        for process in processes:
            kill_group(process)
        store.kill_processes(*ALL_NAMES)
