"""Faults on routing nodes, and the commands that a firm runs on them."""

import contextlib
import os
import signal
import subprocess
import time

import psutil

from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.processes import is_alive, send_signal
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.version_floor import open_floors
from tests.faults.history import Fault, ModelBlock, NodeErasure
from tests.faults.injector import CLOCK_OFFSETS_SECONDS, FIRM_FAULT_KINDS, FaultInjector
from tests.faults.node_files import create_query_ledger
from tests.faults.processes import (
    discard_unsynced_writes,
    erase_conversations,
    erase_third_floors,
    is_ready,
    step_clocks,
)
from tests.faults.workload import RECOVERY_TIMEOUT_SECONDS
from tests.support.cluster import run_command, wait_until

_ERASED_QUERY_COUNT = 32
# Every entry of ROUTE_OPTIONS leaves another model eligible.
_BLOCKED_MODEL = "b"


class RouterFaults(FaultInjector):
    """A node always returns cut off from the coordinators, which would otherwise hide an old table at once."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.fault_lock = self.workload.node_fault_lock

    def list_faults(self):
        kinds = ("restart", "kill_child", "pause_child", "kill_supervisor", "reboot", "corrupt_disk", "full_disk_kill")
        kinds += ("old_disk_while_running", "corrupt_disk_while_running", "full_disk_kill_child", "kill_beside_lag")
        has_erasures = self.workload.is_extended or not self.workload.embedders
        kinds += ("erase_queries", "block_model") if has_erasures else ("block_model",)
        return [("router", kind) for kind in (*FIRM_FAULT_KINDS, *kinds)]

    def choose_names(self, role):
        return [self.rng.choice(self.workload.nodes)["name"]]

    def choose_duration(self, role):
        return self.rng.choice([0.1, 1, 3])

    def wait_until_recovered(self, names):
        # Each call opens a new connection, which any worker may get.
        node = self._get_node(names[0])
        wait_until(lambda: all(self.workload.get_served_version(node) for _ in range(12)), RECOVERY_TIMEOUT_SECONDS)

    def inject_kill(self, names, seconds, change_disks=lambda: None):
        with self.partition_party(names[0]):
            super().inject_kill(names, seconds / 4, change_disks)
            self._wait_until_listening(names[0])
            time.sleep(0.5)

    def inject_kill_beside_lag(self, names, seconds):
        """A server dies while the other one lags. Clients that have seen the higher version must wait."""
        # Only a server qualifies, so this fault replaces its target.
        names[0], lagging_name = self.rng.sample([router.name for router in self.cluster.routers], 2)
        node, lagging_node, get_version = *map(self._get_node, (*names, lagging_name)), self.workload.get_served_version
        with self.partition_party(lagging_name):
            wait_until(lambda: get_version(node) > get_version(lagging_node), RECOVERY_TIMEOUT_SECONDS, 0.2)
            time.sleep(0.5)
            self.inject_kill(names, seconds)
            self.wait_until_recovered(names)

    def inject_partition(self, names, seconds):
        with self.partition_party(names[0]):
            time.sleep(seconds)

    def inject_pause_child(self, names, seconds):
        """The worker resumes with requests that it received before the other workers changed their table."""
        children = psutil.Process(self.control.get_info(names[0]).pid).children()
        child = children[int(self.rng.random() * len(children))]
        send_signal([child], signal.SIGSTOP)
        time.sleep(seconds)
        send_signal([child], signal.SIGCONT)

    def inject_kill_supervisor(self, names, seconds):
        """The orphaned workers must stop by themselves."""
        processes = self.control.find_processes(names[0])
        os.kill(self.control.get_info(names[0]).pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, processes)))
        self.control.start(names[0])

    def inject_reboot(self, names, seconds):
        self.inject_kill(names, seconds, lambda: self._erase_second_floor(names[0]))

    def inject_power_loss(self, names, seconds):
        self._lose_disk(
            names[0], seconds, lambda name: discard_unsynced_writes(self.control.directory / name, self.rng)
        )

    def inject_clock_step(self, names, seconds):
        with step_clocks(names, self.rng.choice(CLOCK_OFFSETS_SECONDS)):
            self.workload.wait_for_progress()

    def inject_old_disk(self, names, seconds):
        self.control.copy_disk(names[0])
        self.workload.wait_for_progress()
        self._lose_disk(names[0], seconds, self.control.restore_disk)

    def inject_old_disk_while_running(self, names, seconds):
        """The replacement of a killed child then finds other files than those that its siblings have open."""
        self.control.copy_disk(names[0])
        self.workload.wait_for_progress()
        self.control.pause(names[0])
        self.control.restore_disk(names[0])
        self.control.resume(names[0])
        self.inject_kill_child(names, seconds)
        self.workload.wait_for_progress()

    def inject_empty_disk(self, names, seconds):
        self._lose_disk(names[0], seconds, self.control.erase_disk)

    def inject_corrupt_disk(self, names, seconds):
        def corrupt_files(name):
            directory = self._get_settings(name).data_directory
            for path in [max(directory.glob("tables/*.table")), directory / "floor.json"][: self.rng.randint(1, 2)]:
                self._flip_bit(path)
            # An erasure has emptied the copies of earlier blends.
            for path in directory.glob("blends/*.blend"):
                if path.stat().st_size:
                    self._flip_bit(path)

        self._lose_disk(names[0], seconds, corrupt_files)

    def inject_corrupt_disk_while_running(self, names, seconds):
        """The replacement of a killed child finds the packed copy of its table damaged."""
        self.control.pause(names[0])
        for path in (self.control.directory / names[0]).glob("prepared/[!.]*"):
            self._flip_bit(path)
        self.control.resume(names[0])
        self.inject_kill_child(names, seconds)

    def inject_full_disk_kill_child(self, names, seconds):
        """The replacement inherits the full disk, so its stream starts with decisions that have no record."""
        with self.fill_disks(names):
            self.inject_kill_child(names, seconds)
            time.sleep(seconds + 1)

    def inject_full_disk_kill(self, names, seconds):
        with self.fill_disks(names):
            time.sleep(max(seconds, 1))
            self.inject_kill(names, seconds)

    def inject_erase_queries(self, names, seconds):
        """The node keeps serving. The first `client erase` is killed, and a node with a blend is restarted."""
        # With texts, this server would get the erased queries back with its next blend.
        if self.workload.embedders and names[0] == "router-1":
            names[0] = "router-0"
        node, start_time = self._get_node(names[0]), time.monotonic()
        query_indices = self.rng.sample(range(len(self.workload.queries)), _ERASED_QUERY_COUNT)
        state_directory = self.workload.writer.directory.parent / f"{names[0]}-ledger"
        if not state_directory.exists():
            create_query_ledger(self.workload.queries, state_directory, self.workload.embedders)
        arguments = ["client", "erase", "--state-directory", state_directory, "--unattributed=erase"]
        arguments += [f"--query-id=query-{index}" for index in query_indices]
        arguments += [f"--data-directory={path}" for path in self.control.list_disks(names[0])]
        arguments += [f"--blend={node['blend_path']}"] if "blend_path" in node else []
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([*FEDROUTER_COMMAND, *arguments], capture_output=True, timeout=self.rng.uniform(0.5, 2.5))
        last_start_time = time.monotonic()
        run_command(*arguments)
        times = {"start_time": last_start_time, "end_time": time.monotonic()}
        self.workload.writer.record_event(NodeErasure(node_name=names[0], query_indices=tuple(query_indices), **times))
        if "blend_path" in node:
            with self.record_fault("router", "restart", names):
                self.inject_restart(names, seconds)
                self.workload.record_blend(node, start_time)

    def inject_block_model(self, names, seconds):
        """The block outlasts new tables, and a restart on a disk that never held it."""
        self.copy_disk(names[0])
        with self.block_model(names[0]):
            self.workload.wait_for_progress()
            with self.record_fault("router", "old_disk", names):
                self.inject_kill(names, seconds, lambda: self.control.restore_disk(names[0]))
            self.workload.wait_for_progress()

    def copy_disk(self, name):
        with self.record_fault("router", "pause", [name]):
            self.control.copy_disk(name)

    def restore_machine(self, name):
        """Put back the copy of a stopped node's disk, and delete what a reboot would."""
        self.control.restore_disk(name)
        self._erase_second_floor(name)

    @contextlib.contextmanager
    def block_model(self, name):
        command_durations = []

        def run_block_command(command):
            command_start_time = time.monotonic()
            run_command("router", command, _BLOCKED_MODEL, "--data-directory", self.control.directory / name)
            command_durations.append(time.monotonic() - command_start_time)

        start_time = time.monotonic()
        run_block_command("block")
        yield
        run_block_command("unblock")
        fields = {"model": _BLOCKED_MODEL, "command_seconds": max(command_durations), "start_time": start_time}
        self.workload.writer.record_event(ModelBlock(node_name=name, **fields, end_time=time.monotonic()))

    def _lose_disk(self, name, seconds, change_disk):
        is_rebooted = self.rng.random() < 0.5

        def change_disks():
            change_disk(name)
            if is_rebooted:
                self._erase_second_floor(name)

        with self.state_loss_lock if is_rebooted else contextlib.nullcontext():
            self.inject_kill([name], seconds, change_disks)
            self.wait_until_recovered([name])

    def _flip_bit(self, path):
        content = bytearray(path.read_bytes())
        content[int(self.rng.random() * len(content))] ^= 1
        path.write_bytes(content)

    def _get_node(self, name):
        return next(node for node in self.workload.nodes if node["name"] == name)

    def _get_settings(self, name):
        credentials, directory = load_credentials(self._get_node(name)["credentials"]), self.control.directory
        return NodeSettings(
            credentials=credentials, data_directory=directory / name, floor_directory=directory / "floors"
        )

    def _erase_second_floor(self, name):
        (path := open_floors(self._get_settings(name))[1].path).unlink()
        path.with_suffix(".blocked").unlink(missing_ok=True)
        erase_third_floors(path)
        erase_conversations(self.control.directory / name)
        times = dict.fromkeys(("start_time", "end_time"), time.monotonic())
        self.workload.writer.record_event(Fault(kind="reboot", role="router", target=name, **times))

    def _wait_until_listening(self, name):
        wait_until(lambda: is_ready(self._get_node(name)["url"], "/healthz"), RECOVERY_TIMEOUT_SECONDS)
