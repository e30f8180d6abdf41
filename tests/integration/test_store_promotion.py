"""Each test forces one interleaving in which a vote or a measured disk no longer describes its node."""

import contextlib
import re
import shutil
import signal
import time

import psutil
import psycopg
import pytest

from fedrouter.cluster.processes import is_alive, poll_until, send_signal
from fedrouter.cluster.store.configuration import REPLICATION_USER_NAME
from fedrouter.cluster.store.coordination import Coordination
from fedrouter.cluster.store.data_directory import DataDirectory
from fedrouter.cluster.store.election import NO_DATA, DiskState
from fedrouter.cluster.store.etcd_client import EtcdClient, create_http_client
from fedrouter.cluster.store.pause_detector import MAX_PAUSE_SECONDS
from fedrouter.cluster.store.postmaster import find_server_processes, stop_server
from fedrouter.cluster.store.programs import create_postgres_environment, find_postgres_directory, run_child
from fedrouter.cluster.store.server_monitor import ServerMonitor, create_connection_string
from fedrouter.cluster.store.service import create_unprivileged_command
from tests.support.cluster import wait_until
from tests.support.replicated_store import ALL_NAMES, run_replicated_store

pytestmark = pytest.mark.replicated

LEADER_KEY = "/service/fedrouter/leader"


@pytest.fixture
def store(tmp_path):
    with run_replicated_store(tmp_path) as store:
        yield store


@pytest.fixture
def etcd(store):
    with create_http_client(store.configuration) as http_client:
        yield EtcdClient(http_client, store.configuration.nodes)


def find_supervisors(store, index):
    """Return the supervisor and Patroni."""
    return store.find_processes(f"postgres-{index}", include_servers=False)


def find_patroni(store, index):
    return [process for process in find_supervisors(store, index) if "patroni" in process.cmdline()]


def resume_from_snapshot(store, primary, monitor, snapshot_path):
    data_path = store.get_data_path(f"postgres-{primary}") / "pgdata"
    with store.pause_processes(find_patroni(store, primary)):
        postmaster, *children = find_server_processes(data_path)
        with store.pause_processes([postmaster]):
            send_signal(children, signal.SIGKILL)
            wait_until(lambda: not any(map(is_alive, children)))
            shutil.rmtree(data_path / "pg_wal")
            shutil.copytree(snapshot_path, data_path, dirs_exist_ok=True)
            with contextlib.suppress(PermissionError):
                create_unprivileged_command(data_path)
        wait_until(monitor.fetch_state, 60, interval_seconds=0.2)


def find_backend(store, index, backend_type):
    [(pid,)] = store.execute_statement(index, f"SELECT pid FROM pg_stat_activity WHERE backend_type = '{backend_type}'")
    return [psutil.Process(pid)]


def test_voter_does_not_return_to_a_deposed_primary_that_regains_the_lock(store, etcd):
    primary, candidate, voter = store.wait_until_healthy()
    coordination = Coordination(store.configuration)
    member_key = f"/service/fedrouter/members/store-{primary}"
    with contextlib.ExitStack() as stack:
        # Delays the new timeline beyond the authorization of the promotion.
        startup_processes = find_backend(store, candidate, "startup")
        stack.enter_context(store.pause_processes(startup_processes))
        stack.enter_context(store.pause_processes(find_supervisors(store, primary)))
        member = coordination.read_state().entries[member_key].value
        with store.pause_processes(find_patroni(store, voter)):
            etcd.compare_and_set({}, {LEADER_KEY: None})
            wait_until(lambda: coordination.read_state().leader_name == f"store-{candidate}")
        wait_until(lambda: coordination.read_state().promotion.name == f"store-{candidate}")
        wait_until(lambda: "server promoting" in store.read_log(f"postgres-{candidate}"))
        stack.enter_context(store.pause_processes(find_supervisors(store, candidate)))
        send_signal(store.find_wal_sender(primary, candidate), signal.SIGSTOP)
        # The writes of a Patroni that finds the lock free while its server is still a primary.
        etcd.compare_and_set({}, {LEADER_KEY: f"store-{primary}".encode(), member_key: member})
        poll_until(store.try_write, 8)
        send_signal(startup_processes, signal.SIGCONT)
        wait_until(lambda: candidate in store.fetch_status().primary_indexes, interval_seconds=0.5)
    assert store.find_lost_ids() == set()


def test_standby_does_not_vote_before_it_has_replayed_its_wal_after_a_backend_crash(store, etcd):
    primary, lagging, crashed = store.wait_until_healthy()
    monitor = ServerMonitor(store.configuration, store.configuration.nodes[crashed])
    with store.pause_processes(find_patroni(store, crashed)), contextlib.closing(monitor):
        # Stands for a long replay: the server accepts connections before it has reached the end of its WAL.
        store.execute_statement(crashed, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
        store.execute_statement(crashed, "SELECT pg_reload_conf()")
        store.write_records(5)
        send_signal(store.find_wal_sender(primary, lagging), signal.SIGSTOP)
        store.write_records(20)
        store.kill_processes(f"postgres-{primary}")
        startup_processes = find_backend(store, crashed, "startup")
        send_signal(find_backend(store, crashed, "checkpointer"), signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, startup_processes)))
        wait_until(lambda: (state := monitor.fetch_state()) and state.has_vote)
        startup_processes = find_backend(store, crashed, "startup")
        send_signal(startup_processes, signal.SIGSTOP)
        store.execute_statement(crashed, "ALTER SYSTEM RESET recovery_min_apply_delay")
        store.execute_statement(crashed, "SELECT pg_reload_conf()")
    etcd.compare_and_set({}, {LEADER_KEY: None})
    store.wait_for_promotion_attempt(lagging)
    send_signal(startup_processes, signal.SIGCONT)
    store.start_processes(f"postgres-{primary}")
    assert store.find_lost_ids() == set()


def test_election_reads_the_wal_beside_preallocated_segments(store):
    primary, lagging, current = store.wait_until_healthy()
    send_signal(store.find_wal_sender(primary, lagging), signal.SIGSTOP)
    [(segment_name,)] = store.execute_statement(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    store.execute_statement(primary, "SELECT pg_switch_wal()")
    store.write_records(20)
    store.kill_processes(*ALL_NAMES)
    store.erase_disks(f"postgres-{primary}")
    data = DataDirectory(store.get_data_path(f"postgres-{current}"))
    expected_disk = data.measure_disk()
    # PostgreSQL fills the next segment with zeros ahead of time. With many, one is first in any directory order.
    for offset in range(2, 200):
        with (data.path / "pg_wal" / f"{int(segment_name, 16) + offset:024X}").open("wb") as segment_file:
            segment_file.truncate(8192)
    measured_disk = data.measure_disk()
    store.start_processes(*ALL_NAMES)
    assert store.find_lost_ids() == set()
    assert measured_disk == expected_disk


def test_patroni_creates_no_database_when_its_disk_is_erased_after_an_election(store, etcd):
    primary, *standbys = store.wait_until_healthy()
    store.write_records(5)
    store.kill_processes(*(f"postgres-{index}" for index in standbys))
    data_path = store.get_data_path(f"postgres-{primary}") / "pgdata"
    patroni_processes = find_patroni(store, primary)
    with store.pause_processes(find_supervisors(store, primary)):
        stop_server(data_path)
        shutil.rmtree(data_path)
        # An election leaves both keys absent until its winner has the lock.
        etcd.compare_and_set({}, {LEADER_KEY: None, "/service/fedrouter/initialize": None})
        send_signal(patroni_processes, signal.SIGCONT)
        wait_until(lambda: (data_path / "PG_VERSION").exists() or not any(map(is_alive, patroni_processes)))
        assert not (data_path / "PG_VERSION").exists()
    store.start_processes(*ALL_NAMES)
    assert store.find_lost_ids() == set()


def test_delayed_requests_change_neither_a_later_announcement_nor_a_later_term(store, etcd):
    store.kill_processes(*ALL_NAMES[:3])
    coordination = Coordination(store.configuration)
    etcd.compare_and_set({}, {LEADER_KEY: b"store-0"})
    earlier_state = coordination.read_state()
    assert coordination.announce_disk(earlier_state, None)
    assert not coordination.announce_disk(earlier_state, DiskState(NO_DATA, was_primary=False))
    for name in (b"store-1", b"store-0"):
        etcd.compare_and_set({}, {LEADER_KEY: name})
    assert not coordination.record_promotion(earlier_state, timeline=9)
    assert coordination.record_promotion(coordination.read_state(), timeline=9)


def test_standby_that_resumes_from_a_memory_snapshot_does_not_vote(store, tmp_path):
    """The paused node is the snapshot, and pg_receivewal under its name is the execution that the resume discards."""
    primary, lagging, resumed = store.wait_until_healthy()
    configuration = store.configuration
    connection_string = create_connection_string(configuration, configuration.nodes[primary], REPLICATION_USER_NAME)
    (tmp_path / "discarded").mkdir()
    command = [find_postgres_directory() / "pg_receivewal", "--synchronous", f"--directory={tmp_path / 'discarded'}"]
    command.append(f"--dbname={connection_string} application_name=store-{resumed}")
    environment = create_postgres_environment({"PGPASSWORD": configuration.replication_password})
    send_signal(store.find_wal_sender(primary, resumed), signal.SIGSTOP)
    with store.pause_processes(store.find_processes(f"postgres-{resumed}")):
        time.sleep(MAX_PAUSE_SECONDS)
        send_signal(store.find_wal_sender(primary, lagging), signal.SIGSTOP)
        with run_child(command, environment):
            store.write_records(20)
        store.kill_processes(f"postgres-{primary}")
        Coordination(configuration).release_leader_lock(f"store-{primary}")
    poll_until(store.try_write, 10, interval_seconds=0.5)
    store.start_processes(f"postgres-{primary}")
    assert store.find_lost_ids() == set()


def test_crash_recovery_of_a_primary_that_lost_one_commit_record_does_not_outrank_the_standbys(store, etcd):
    primary, *standbys = store.wait_until_healthy()
    name = f"postgres-{primary}"
    with psycopg.connect(store.url) as connection:
        connection.execute("INSERT INTO records VALUES (-1, '')")
        store.execute_statement(primary, "CHECKPOINT")
        store.save_disks(name)
    store.acknowledged_ids.add(-1)
    monitor = ServerMonitor(store.configuration, store.configuration.nodes[primary])
    standby_supervisors = [process for index in standbys for process in find_supervisors(store, index)]
    with store.pause_processes(standby_supervisors), contextlib.closing(monitor):
        with store.pause_processes(store.find_processes(name)):
            send_signal(find_server_processes(store.get_data_path(name) / "pgdata"), signal.SIGKILL)
            store.restore_disks(name)
            with contextlib.suppress(PermissionError):
                create_unprivileged_command(store.get_data_path(name))
            etcd.compare_and_set({}, {LEADER_KEY: None})
        wait_until(monitor.fetch_state, 60, interval_seconds=0.2)
    assert store.find_lost_ids() == set()


@pytest.mark.parametrize("needs_election", [False, True], ids=["failover", "election"])
def test_primary_that_resumes_from_a_memory_snapshot_loses_no_commit(store, tmp_path, needs_election):
    """The paused supervisor and the copied files are the snapshot. The server resumes through a child's crash."""
    primary, *standbys = store.wait_until_healthy()
    data_path = store.get_data_path(f"postgres-{primary}") / "pgdata"
    monitor = ServerMonitor(store.configuration, store.configuration.nodes[primary])
    patroni_processes = find_patroni(store, primary)
    supervisor_processes = [process for process in find_supervisors(store, primary) if process not in patroni_processes]
    for index in standbys:
        store.find_wal_sender(primary, index)
    store.execute_statement(primary, "CHECKPOINT")
    with store.pause_processes(supervisor_processes), contextlib.closing(monitor):
        with store.pause_processes(find_server_processes(data_path)):
            shutil.copytree(data_path, tmp_path / "snapshot")
        if needs_election:
            store.kill_processes(f"postgres-{standbys[0]}")
        store.write_records(20)
        resume_from_snapshot(store, primary, monitor, tmp_path / "snapshot")
        # Takes the resumed primary's position past that of the standbys.
        store.try_write(1_000_000)
    wait_until(lambda: "postgres_stopping" in store.read_log(f"postgres-{primary}"), 60, interval_seconds=0.2)
    store.start_processes(*ALL_NAMES)
    store.write_records(20)
    assert store.find_lost_ids() == set()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the only holder of the commit restarts without a vote")
def test_primary_that_resumes_from_a_memory_snapshot_while_a_standby_restarts_loses_no_commit(store, tmp_path):
    primary, holder, lagging = store.wait_until_healthy()
    data_path = store.get_data_path(f"postgres-{primary}") / "pgdata"
    monitor = ServerMonitor(store.configuration, store.configuration.nodes[primary])
    supervisor_processes = list(set(find_supervisors(store, primary)).difference(find_patroni(store, primary)))
    for index in (holder, lagging):
        store.find_wal_sender(primary, index)
    store.execute_statement(primary, "CHECKPOINT")
    with store.pause_processes(find_server_processes(data_path)):
        shutil.copytree(data_path, tmp_path / "snapshot")
    send_signal(store.find_wal_sender(primary, lagging), signal.SIGSTOP)
    store.write_records(20)
    store.kill_processes(f"postgres-{holder}")
    with store.pause_processes(supervisor_processes), contextlib.closing(monitor):
        resume_from_snapshot(store, primary, monitor, tmp_path / "snapshot")
    if not poll_until(lambda: store.try_write(1_000_000), 30):
        pytest.skip("the steps took so long that the primary lost its lease, or the lagging standby caught up")
    store.start_processes(f"postgres-{holder}")
    assert store.find_lost_ids() == set()


def test_standby_connects_only_to_a_primary_that_remembers_the_comparison(store):
    """A primary that cannot keep the permit's role stands in for one that is rolled back after each comparison."""
    primary, standby, _ = store.wait_until_healthy()
    store.write_records(5)
    # The supervisors open new sessions, in which they cannot create a role.
    store.execute_statement(primary, "ALTER DATABASE postgres SET default_transaction_read_only = on")
    store.execute_statement(
        primary,
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
        "WHERE backend_type = 'walsender' AND datname = 'postgres'",
    )
    send_signal(store.find_wal_sender(primary, standby), signal.SIGTERM)
    refusal = re.compile(rf'role "fedrouter_permit_{standby}_[0-9a-f]+" does not exist')
    wait_until(lambda: refusal.search(store.read_log(f"postgres-{standby}")), 60, interval_seconds=0.2)
    store.execute_statement(primary, "SET TRANSACTION READ WRITE; ALTER DATABASE postgres RESET ALL")
    assert store.find_wal_sender(primary, standby)
