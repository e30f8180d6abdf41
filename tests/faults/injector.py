"""The seeded schedule of faults, and the kinds of fault that apply to every role."""

import contextlib
import functools
import random
import re
import signal
import time
from pathlib import Path

from fedrouter.cluster.processes import send_signal
from tests.faults.file_systems import fill_file_system, has_file_system
from tests.faults.history import Fault
from tests.faults.processes import ProcessControl, limit_file_size
from tests.faults.recording_proxy import LinkFault

# These apply to routing nodes and to clients.
FIRM_FAULT_KINDS = ("kill", "pause", "partition", "full_disk", "old_disk", "empty_disk", "power_loss", "clock_step")
CLOCK_OFFSETS_SECONDS = (-2 * 86400, -30, 30, 2 * 86400)
# A data directory with its own file system cannot be renamed, so it gets no old or empty disk.
_FILE_SYSTEM_KIND_PATTERN = re.compile("power_loss|full_disk|clock_step|rotate_")


class FaultInjector:
    """Injects one fault at a time. Several injectors run at once, so faults on different roles overlap.

    A subclass defines `list_faults`, `choose_names`, `choose_duration` and `wait_until_recovered`. Each kind of fault
    is a method `inject_KIND(names, seconds)`.
    """

    def __init__(self, cluster, workload, seed, state_loss_lock, has_packet_filter):
        """`state_loss_lock` keeps a store restore apart from the random reboots on an old disk."""
        self.cluster, self.workload = cluster, workload
        self.state_loss_lock, self.has_packet_filter = state_loss_lock, has_packet_filter
        self.control = ProcessControl(Path(cluster.directory))
        self.rng = random.Random(f"{type(self).__name__} {seed}")
        self.fault_lock = contextlib.nullcontext()

    def generate_schedule(self):
        """Yield (role, kind) forever, each one once in every cycle."""
        faults = self.list_faults()
        if self.list_file_systems([info.name for info in self.cluster.processes]):
            faults = [(role, kind) for role, kind in faults if _FILE_SYSTEM_KIND_PATTERN.match(kind)]
        while True:
            yield from self.rng.sample(faults, len(faults))

    def inject_fault(self, role, kind, node_name=None):
        names, seconds = [node_name] if node_name else self.choose_names(role), self.choose_duration(role)
        time.sleep(self.rng.uniform(0, 1))
        print(f"{time.monotonic():.3f} {time.strftime('%T')} {role}:{kind} {names} for {seconds} s", flush=True)
        with self.fault_lock, self.record_fault(role, kind, names):
            getattr(self, f"inject_{kind}")(names, seconds)

    @contextlib.contextmanager
    def record_fault(self, role, kind, names):
        """The fault lasts from the start of the block until the recovery after it."""
        start_time = time.monotonic()
        try:
            yield
            self.wait_until_recovered(names)
        finally:
            times = {"start_time": start_time, "end_time": time.monotonic()}
            self.workload.writer.record_event(Fault(kind=kind, role=role, target=names[0], **times))

    def inject_kill(self, names, seconds, change_disks=lambda: None):
        self.control.kill(*names)
        change_disks()
        time.sleep(seconds)
        for name in names:
            self.control.start(name)

    def inject_restart(self, names, seconds):
        for name in names:
            self.control.terminate(name)
        for name in names:
            self.control.start(name)

    def inject_pause(self, names, seconds):
        for name in names:
            self.control.pause(name)
        time.sleep(seconds)
        for name in names:
            self.control.resume(name)

    def inject_kill_child(self, names, seconds):
        """Kill one process below the supervisor, which must replace it."""
        leader_pid = self.control.get_info(names[0]).pid
        children = [process for process in self.control.find_processes(names[0]) if process.pid != leader_pid]
        send_signal([children[int(self.rng.random() * len(children))]], signal.SIGKILL)
        time.sleep(1)

    def inject_full_disk(self, names, seconds):
        with self.fill_disks(names):
            time.sleep(max(seconds, 1))

    def inject_old_disk(self, names, seconds, killed_names=None):
        for name in names:
            self.control.copy_disk(name)
        self.workload.wait_for_progress()
        self.inject_kill(killed_names or names, seconds, lambda: list(map(self.control.restore_disk, names)))

    def inject_empty_disk(self, names, seconds, killed_names=None):
        self.inject_kill(killed_names or names, seconds, lambda: list(map(self.control.erase_disk, names)))

    @contextlib.contextmanager
    def fill_disks(self, names):
        """The processes are not paused, because a node must answer every request during this fault."""

        def set_limit(limit):
            for name in names:
                self.control.apply_to_processes(name, functools.partial(limit_file_size, limit=limit))

        with contextlib.ExitStack() as stack:
            if directories := self.list_file_systems(names):
                for directory in directories:
                    stack.enter_context(fill_file_system(directory))
            else:
                set_limit(0)
                stack.callback(set_limit, "unlimited")
            yield

    def list_file_systems(self, names):
        """Return those data directories of the processes that have their own file system."""
        return sorted(filter(has_file_system, {self.control.get_info(name).data_directory for name in names}))

    @staticmethod
    @contextlib.contextmanager
    def fail_links(proxies, fault):
        for proxy in proxies:
            proxy.faults.append(fault)
        try:
            yield
        finally:
            for proxy in proxies:
                proxy.faults.remove(fault)

    def partition_party(self, name):
        """Return a context manager that cuts `name` off from all coordinators."""
        proxies = [proxy for proxy in self.workload.proxies if proxy.party_name == name]
        return self.fail_links(proxies, LinkFault.PARTITIONED)
