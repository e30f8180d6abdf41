"""A replicated store without coordinators, with the faults that its tests and its benchmark inject."""

import contextlib
import functools
import itertools
import os
import re
import shutil
import signal
import threading
import time
from pathlib import Path

import psutil
import psycopg

from fedrouter.cluster.info import ClusterSettings, load_cluster_info
from fedrouter.cluster.launcher import start_process, start_store, stop_cluster
from fedrouter.cluster.layout import create_layout, get_store_directory
from fedrouter.cluster.processes import find_group_members, is_alive, kill_group, send_signal
from fedrouter.cluster.store.configuration import SUPERUSER_NAME, load_node_configuration, read_database_url
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.cluster.store.server_monitor import create_connection_string
from fedrouter.cluster.store.status import fetch_store_status, open_status_reader
from fedrouter.database.interface import StoreUnavailableError
from fedrouter.database.postgres import PostgresDatabase
from tests.support.cluster import wait_until
from tests.support.postgres import create_test_tables

MACHINE_INDICES = (0, 1, 2)
ALL_NAMES = tuple(f"{role}-{index}" for role in ("postgres", "etcd") for index in MACHINE_INDICES)
RECOVERY_TIMEOUT_SECONDS = 150


def get_machine_names(index):
    return f"postgres-{index}", f"etcd-{index}"


class ReplicatedStore:
    """Processes are addressed by name. `acknowledged_ids` holds every record whose commit was confirmed."""

    def __init__(self, directory):
        self.directory = directory
        self.configuration = load_node_configuration(get_store_directory(directory) / "store-0")
        self.url = read_database_url(get_store_directory(directory))
        self.database = PostgresDatabase(self.url)
        self.acknowledged_ids = set()
        self._record_ids = itertools.count()

    def get_process(self, name):
        return load_cluster_info(self.directory).get_process(name)

    def get_data_path(self, name):
        return Path(self.get_process(name).data_directory)

    def find_processes(self, *names, include_servers=True):
        """Return the process groups, and the PostgreSQL servers, which run outside them."""
        processes = [process for name in names for process in find_group_members(self.get_process(name))]
        for name in names if include_servers else ():
            processes += find_server_processes(self.get_data_path(name) / "pgdata")
        return processes

    def kill_processes(self, *names):
        processes = self.find_processes(*names)
        # Pause first, so that no process reacts to the death of another.
        send_signal(processes, signal.SIGSTOP)
        send_signal(processes, signal.SIGKILL)
        for name in names:
            kill_group(self.get_process(name))
        wait_until(lambda: not any(map(is_alive, processes)))

    def start_processes(self, *names):
        for name in names:
            start_process(self.directory, name)

    @contextlib.contextmanager
    def pause_processes(self, processes):
        send_signal(processes, signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(processes, signal.SIGCONT)

    def save_disks(self, *names):
        for name in names:
            with self.pause_processes(self.find_processes(name)):
                shutil.copytree(self.get_data_path(name), self.directory / f"{name}.snapshot")

    def erase_disks(self, *names):
        for name in names:
            shutil.rmtree(self.get_data_path(name))

    def restore_disks(self, *names):
        self.erase_disks(*names)
        for name in names:
            os.rename(self.directory / f"{name}.snapshot", self.get_data_path(name))

    def execute_statement(self, index, statement):
        """Run `statement` on one server as the superuser, without waiting for a standby."""
        address = self.configuration.nodes[index]
        with psycopg.connect(
            create_connection_string(self.configuration, address, SUPERUSER_NAME),
            password=self.configuration.superuser_password,
            dbname="fedrouter",
            options="-c synchronous_commit=local",
            connect_timeout=20,
            autocommit=True,
        ) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def find_wal_sender(self, primary_index, standby_index):
        """Pausing this process stops the standby from receiving WAL."""
        query = f"SELECT pid FROM pg_stat_replication WHERE application_name = 'store-{standby_index}'"
        return [psutil.Process(pid) for (pid,) in wait_until(lambda: self.execute_statement(primary_index, query))]

    def read_log(self, name):
        return Path(self.get_process(name).log_path).read_text()

    def wait_for_promotion_attempt(self, index):
        """Return when the standby at `index` has been promoted, or refused."""
        name = f"postgres-{index}"
        log_length = len(self.read_log(name))
        wait_until(lambda: re.search("promotion_(refused|authorized)", self.read_log(name)[log_length:]), 90)

    def fetch_status(self):
        return fetch_store_status(self.configuration)

    def wait_until_healthy(self):
        """Return the indexes of the primary and of the two standbys."""
        with open_status_reader(self.configuration) as fetch_status:

            def find_primary_indexes():
                status = fetch_status()
                return status.is_healthy and status.primary_indexes

            [primary_index] = wait_until(find_primary_indexes, RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.3)
        return primary_index, *(index for index in MACHINE_INDICES if index != primary_index)

    def try_write(self, byte_count=1000):
        """Return whether a new record was acknowledged."""
        record_id = next(self._record_ids)
        try:
            with self.database.begin_transaction("shared", timeout_seconds=3) as connection:
                connection.exec_driver_sql("INSERT INTO records VALUES (%s, %s)", (record_id, os.urandom(byte_count)))
        except StoreUnavailableError:
            return False
        self.acknowledged_ids.add(record_id)
        return True

    def write_records(self, record_count, byte_count=1000):
        for _ in range(record_count):
            wait_until(lambda: self.try_write(byte_count), RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.2)

    @contextlib.contextmanager
    def write_continuously(self, byte_count=1000, interval_seconds=0.1):
        """Write from a thread, and yield the growing list of the times of its acknowledgements."""
        stop_event, acknowledgement_times = threading.Event(), []

        def write_until_stopped():
            while not stop_event.wait(interval_seconds):
                if self.try_write(byte_count):
                    acknowledgement_times.append(time.monotonic())

        thread = threading.Thread(target=write_until_stopped)
        thread.start()
        try:
            yield acknowledgement_times
        finally:
            stop_event.set()
            thread.join()

    def find_lost_ids(self):
        """Wait until the store has recovered, and return the acknowledged records that some server lacks."""
        self.wait_until_healthy()
        self.write_records(1)
        latest_id = max(self.acknowledged_ids)

        def read_current_ids(index):
            # A primary that has just resumed may still restart as a standby.
            with contextlib.suppress(psycopg.OperationalError):
                stored_ids = {row[0] for row in self.execute_statement(index, "SELECT record_id FROM records")}
                return latest_id in stored_ids and stored_ids

        id_sets = [wait_until(functools.partial(read_current_ids, index)) for index in MACHINE_INDICES]
        return self.acknowledged_ids - set.intersection(*id_sets)


@contextlib.contextmanager
def run_replicated_store(directory, edit_layout=None):
    """`edit_layout` receives the ClusterInfo before anything starts."""
    settings = ClusterSettings(
        models=("unused",), router_count=0, coordinator_count=0, replicated=True, dimension=2, embedding_space="unused"
    )
    cluster = create_layout(directory, settings)
    if edit_layout:
        edit_layout(cluster)
    cluster.save()
    store = ReplicatedStore(directory)
    try:
        start_store(cluster)
        create_test_tables(store.database)
        yield store
    finally:
        store.database.close()
        store.kill_processes(*ALL_NAMES)
        stop_cluster(directory)
        # The WAL of three servers takes hundreds of megabytes. The logs stay.
        for name in ALL_NAMES:
            shutil.rmtree(store.get_data_path(name), ignore_errors=True)
