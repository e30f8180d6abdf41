"""Fails the processes and disks of a local cluster."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import httpx
import psutil

from fedrouter.cluster.info import load_cluster_info
from fedrouter.cluster.launcher import start_process
from fedrouter.cluster.layout import get_store_directory
from fedrouter.cluster.processes import find_group_members, is_alive, send_signal
from fedrouter.cluster.store.configuration import load_node_configuration
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.cluster.store.status import open_status_reader
from fedrouter.formats.files import create_volatile_directory
from fedrouter.integrations.shared_memory import find_volatile_path
from tests.faults.file_systems import cut_power, has_file_system
from tests.support.cluster import wait_until

_WRITEBACK_SECONDS = 30


def create_trigger_environment(directory):
    """Return the variables that `arm_trigger`, `step_clocks` and `discard_unsynced_writes` need in each process."""
    directory.mkdir(parents=True, exist_ok=True)
    paths = [str(Path(__file__).with_name("injection")), str(Path(__file__).parents[2])]
    paths += [*filter(None, [os.environ.get("PYTHONPATH")])]
    return {"PYTHONPATH": os.pathsep.join(paths), "FEDROUTER_TEST_TRIGGER_DIRECTORY": str(directory)}


def limit_file_size(processes, limit):
    """Make every write beyond `limit` bytes of a file fail, as on a full disk; `limit` may be "unlimited"."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            # A process's own user may change its soft limit.
            owner = {"user": process.uids().real, "group": process.gids().real} if os.geteuid() == 0 else {}
            subprocess.run(["prlimit", f"--pid={process.pid}", f"--fsize={limit}:"], capture_output=True, **owner)


def get_synced_size(path):
    """Return the size of a file at its last fsync, or 0."""
    status = path.stat()
    with contextlib.suppress(FileNotFoundError):
        size, change_time, synced_path = os.readlink(_get_trigger_directory() / f"{status.st_ino}.synced").split(" ", 2)
        # The inode may have belonged to another file, and a synced file may have been renamed and then touched.
        is_renamed = synced_path.startswith(f"{path.parent}/.{path.name}.")
        if int(change_time) == status.st_mtime_ns or synced_path == str(path) or is_renamed:
            return int(size)
    return 0


def discard_unsynced_writes(directory, rng):
    """Cut each recently written file below `directory` as a power loss may: at or after the end of its last fsync."""
    if has_file_system(directory):
        cut_power(directory)
        return
    for path in filter(Path.is_file, Path(directory).rglob("*")):
        if ".sqlite" in path.name:  # SQLite does not sync through `os.fsync`, so its syncs are not recorded.
            continue
        status, synced_size = path.stat(), get_synced_size(path)
        if status.st_mtime > time.time() - _WRITEBACK_SECONDS and synced_size < status.st_size:
            page_size = rng.randint(synced_size, status.st_size) // 4096 * 4096
            os.truncate(path, rng.choice([synced_size, max(synced_size, page_size), status.st_size]))


def erase_conversations(data_directory):
    """Delete what a gateway or a plug-in remembers only until a reboot."""
    if path := find_volatile_path(Path(data_directory), "conversations"):
        path.unlink(missing_ok=True)


def erase_third_floors(*second_floor_paths):
    """Delete the floors that nodes with `--floor-directory` keep only until a reboot."""
    for second_floor_path in second_floor_paths:
        for path in create_volatile_directory().glob(f"{second_floor_path.stem}-*.floor"):
            path.unlink()


def mark_written_back(directory):
    """Exempt a copy that the harness has made from `discard_unsynced_writes`."""
    for path in Path(directory).rglob("*"):
        os.utime(path, (time.time() - _WRITEBACK_SECONDS,) * 2)


@contextlib.contextmanager
def step_clocks(names, offset_seconds):
    """Shift the wall clocks of the named Python processes, also across their restarts, and then step them back."""
    paths = [_get_trigger_directory() / f"{name}.clock" for name in names]
    for path in paths:
        path.symlink_to(str(offset_seconds))
    try:
        yield
    finally:
        for path in paths:
            path.unlink()


def _get_trigger_directory():
    return Path(os.environ["FEDROUTER_TEST_TRIGGER_DIRECTORY"])


def is_ready(url, path="/readyz"):
    """`url` is on loopback, and the request holds no secret, so its certificate is not verified."""
    try:
        return httpx.get(f"{url}{path}", trust_env=False, verify=False).is_success
    except httpx.RequestError:
        return False


class ProcessControl:
    """`name` is always a name in cluster.json."""

    def __init__(self, directory):
        self.directory = Path(directory)

    def get_info(self, name):
        return load_cluster_info(self.directory).get_process(name)

    def find_processes(self, name):
        """Return the process group and its descendants, and the PostgreSQL server, which has its own session."""
        info = self.get_info(name)
        processes = set(find_group_members(info))
        for process in list(processes):
            with contextlib.suppress(psutil.NoSuchProcess):
                processes.update(process.children(recursive=True))
        if info.role == "postgres":
            processes.update(find_server_processes(Path(info.data_directory, "pgdata")))
        return sorted(filter(is_alive, processes), key=lambda process: process.pid)

    def apply_to_processes(self, name, change_processes):
        """Call `change_processes` on each process once, also on those that are forked meanwhile, and return them."""
        changed_processes = set()
        while new_processes := set(self.find_processes(name)) - changed_processes:
            change_processes(new_processes)
            changed_processes |= new_processes
        return changed_processes

    def pause(self, name):
        return self.apply_to_processes(name, lambda processes: send_signal(processes, signal.SIGSTOP))

    def resume(self, name):
        send_signal(self.find_processes(name), signal.SIGCONT)

    def kill(self, *names):
        """Pause everything first, so that no process can react to the death of another."""
        processes = [process for name in names for process in self.pause(name)]
        send_signal(processes, signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, processes)))

    def terminate(self, name):
        processes = self.find_processes(name)
        os.kill(self.get_info(name).pid, signal.SIGTERM)
        wait_until(lambda: not any(map(is_alive, processes)))

    def start(self, name):
        start_process(self.directory, name)

    def is_running(self, name):
        pid = self.get_info(name).pid
        return any(process.pid == pid for process in self.find_processes(name))

    def copy_disk(self, name, *paused_names):
        """Take a crash-consistent copy of the data directory while all of its users are paused."""
        self.get_copy_path(name).parent.mkdir(exist_ok=True)
        names = {name, *paused_names}
        for paused_name in names:
            self.pause(paused_name)
        try:
            subprocess.run(["cp", "-a", self.get_info(name).data_directory, self.get_copy_path(name)], check=True)
        finally:
            for paused_name in names:
                self.resume(paused_name)
        if self.get_info(name).role == "router":
            mark_written_back(self.get_copy_path(name))

    def get_copy_path(self, name):
        return self.directory / "copies" / name

    def erase_disk(self, name):
        """A routing node's disk is only put aside, so that its audit log can be checked."""
        info = self.get_info(name)
        if info.role == "router":
            Path(info.data_directory).rename(f"{info.data_directory}.{time.monotonic_ns()}")
        else:
            shutil.rmtree(info.data_directory)

    def list_disks(self, name):
        """Return the data directory of a routing node, and those that it has lost."""
        path = Path(self.get_info(name).data_directory)
        return [path, *path.parent.glob(f"{path.name}.[0-9]*")]

    def restore_disk(self, name):
        self.erase_disk(name)
        self.get_copy_path(name).rename(self.get_info(name).data_directory)

    def arm_trigger(self, name, step_index, signal_number, pattern=""):
        """Make a coordinator signal itself at a step of a transaction; injection/sitecustomize.py has the rules."""
        path = self._get_trigger_path(name)
        path.with_suffix(".fired").unlink(missing_ok=True)
        path.write_text(json.dumps({"step_index": step_index, "signal": signal_number, "pattern": pattern}))
        path.rename(path.with_suffix(".armed"))

    def get_fired_step(self, name):
        path = self._get_trigger_path(name).with_suffix(".fired")
        return json.loads(path.read_text())["step"] if path.exists() else None

    def disarm_trigger(self, name):
        self._get_trigger_path(name).with_suffix(".armed").unlink(missing_ok=True)

    def _get_trigger_path(self, name):
        return _get_trigger_directory() / str(self.get_info(name).pid)

    def open_store_status(self):
        """Return a context manager for a function that fetches the status."""
        return open_status_reader(load_node_configuration(get_store_directory(self.directory) / "store-0"))

    def find_primary_index(self):
        with self.open_store_status() as fetch_status:
            return wait_until(lambda: fetch_status().primary_indexes)[0]

    @contextlib.contextmanager
    def drop_packets(self, *names):
        """Drop the packets of the processes' listening ports and established connections.

        This changes the packet filter, so it is for a private network namespace only.
        """
        port_list = ", ".join(str(port) for name in names for port in self.get_info(name).ports)
        rules = [f"tcp {direction} {{ {port_list} }} drop" for direction in ("sport", "dport")]
        for process in (process for name in names for process in self.find_processes(name)):
            with contextlib.suppress(psutil.Error):
                # Both ports must match, because a connection to another server may have the same local port.
                pairs = [
                    (entry.laddr.port, entry.raddr.port) for entry in process.net_connections("tcp") if entry.raddr
                ]
                rules += [f"tcp sport {a} tcp dport {b} drop" for pair in pairs for a, b in (pair, pair[::-1])]
        table, rules = f"inet partition_{names[0].replace('-', '_')}", "; ".join(rules)
        chain = f"chain input {{ type filter hook input priority 0; {rules}; }}"
        subprocess.run(["nft", "-f", "-"], input=f"table {table} {{\n{chain}\n}}\n", text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete", "table", *table.split()], check=True)
