"""Faults on the coordinators and on the replicated store. Each returns when the failed part serves again."""

import contextlib
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from fedrouter.cluster.layout import get_coordinator_directory
from fedrouter.cluster.processes import poll_until, send_signal
from fedrouter.coordinator.catch_up import get_change_copy_path
from fedrouter.formats.files import create_volatile_directory
from fedrouter.formats.floors import open_second_floor
from tests.faults.file_systems import cut_power
from tests.faults.history import StoreRestore
from tests.faults.injector import FaultInjector
from tests.faults.node_faults import RouterFaults
from tests.faults.observer import record_discarded_store
from tests.faults.processes import is_ready, step_clocks
from tests.faults.recording_proxy import LinkFault
from tests.faults.workload import RECOVERY_TIMEOUT_SECONDS
from tests.support.cluster import run_command, wait_until

_COORDINATOR_KINDS = ("kill", "pause", "restart", "partition", "full_disk", "lose_replies", "kill_all")
_CLOCK_KINDS = ("clock_step", "clock_step_crash")
_TRANSACTION_KINDS = ("crash_in_transaction", "pause_in_transaction")
_DISK_KINDS = ("old_disk", "empty_disk")
_STORE_KINDS = ("kill", "pause", "restart", "partition", "full_disk", *_DISK_KINDS)
# Steps of injection/sitecustomize.py: any, those of an upload, and those of a round or a publication.
_STEP_PATTERNS = ("", "participants|upload_contents", "rounds|routing_tables", "routing_tables", "members")


class ServiceFaults(FaultInjector):
    """The role `machine` is the coordinator, PostgreSQL server and etcd member of one index together."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._recorded_versions = set()

    def list_faults(self):
        faults = [("coordinator", kind) for kind in (*_COORDINATOR_KINDS, *_TRANSACTION_KINDS, *_CLOCK_KINDS)]
        if self.workload.embedders:
            faults += [("coordinator", "rotate_key")]
            faults += [("coordinator", "old_disk_with_nodes")] * (0 if self.cluster.settings.replicated else 2)
        if self.list_file_systems([info.name for info in self.cluster.processes]):
            is_replicated = self.cluster.settings.replicated
            faults += [("machine" if is_replicated else "coordinator", "power_loss_all")] * 4
            faults += [("machine", "power_loss")] * 2 * is_replicated
        if not self.cluster.settings.replicated:
            return faults + [("coordinator", kind) for kind in (*_DISK_KINDS, *_TRANSACTION_KINDS)]
        faults += [(role, kind) for role in ("postgres", "etcd", "machine") for kind in _STORE_KINDS]
        faults += [("postgres", "pause_patroni"), ("postgres", "kill_child"), ("machine", "kill_all")]
        faults += [("postgres", kind) for kind in ("old_disk_beside_lag", "empty_disk_beside_lag")]
        faults += [("machine", "stacked")] * 6
        return [
            fault for fault in faults if self.has_packet_filter or fault[1] != "partition" or fault[0] == "coordinator"
        ]

    def choose_names(self, role):
        index = self.rng.randrange(self.cluster.settings.coordinator_count)
        if role != "coordinator":
            # An offset from the primary, which fails more often than a standby.
            index = (self.control.find_primary_index() + self.rng.choice([0, 0, 0, 1, 2])) % 3
        return [f"{part}-{index}" for part in (("postgres", "etcd", "coordinator") if role == "machine" else (role,))]

    def choose_duration(self, role):
        """A long fault in the store outlasts the leader's lease, and a short one does not."""
        return self.rng.choice([0.1, 1, 2, 4] if role == "coordinator" else [0.5, 3, 14])

    def wait_until_recovered(self, names):
        self.workload.admin.get_status()
        if self.cluster.settings.replicated:
            with self.control.open_store_status() as fetch_status:
                wait_until(lambda: fetch_status().is_healthy, RECOVERY_TIMEOUT_SECONDS, 0.3)
        for url in self.cluster.coordinator_urls:
            wait_until(lambda url=url: is_ready(url), RECOVERY_TIMEOUT_SECONDS)

    def inject_kill_all(self, names, seconds):
        roles = [self.control.get_info(name).role for name in names]
        self.inject_kill([info.name for info in self.cluster.get_processes(*roles)], seconds)

    def inject_power_loss(self, names, seconds):
        def change_disks():
            for directory in self.list_file_systems(names):
                cut_power(directory)

        self.inject_kill(names, seconds, change_disks)

    def inject_power_loss_all(self, names, seconds):
        """Each machine of the service loses its power just after a random step of a transaction."""
        names = [info.name for info in self.cluster.get_processes("coordinator", "postgres", "etcd")]
        with self.state_loss_lock:
            self._fire_trigger(self.rng.choice(self.cluster.get_processes("coordinator")).name, signal.SIGKILL)
            self.control.kill(*names)
            self._erase_volatile_copies()
            self.inject_power_loss(names, seconds)
            self.wait_until_recovered(names)

    def _erase_volatile_copies(self):
        """Delete what the coordinators keep only until a reboot."""
        directory = get_coordinator_directory(self.control.directory)
        floor = open_second_floor(create_volatile_directory(), directory, self.workload.admin.credentials.public_key)
        for path in (floor.path, get_change_copy_path(floor)):
            path.unlink(missing_ok=True)

    def inject_partition(self, names, seconds):
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.fail_links(self._get_proxies(names), LinkFault.PARTITIONED))
            if self.has_packet_filter:
                stack.enter_context(self.control.drop_packets(*names))
            # Patroni would connect to etcd from a new port, which the packet filter does not know.
            if names[0].startswith("postgres"):
                self.inject_pause_patroni(names, seconds)
            else:
                time.sleep(seconds)

    def inject_pause_patroni(self, names, seconds):
        """The server keeps running, so a primary is deposed without knowing it."""
        processes = [process for process in self.control.find_processes(names[0]) if not _is_server_process(process)]
        send_signal(processes, signal.SIGSTOP)
        time.sleep(seconds)
        send_signal(processes, signal.SIGCONT)

    def inject_lose_replies(self, names, seconds):
        proxies = self._get_proxies(names) if self.rng.random() < 0.5 else self.workload.proxies
        with self.fail_links(proxies, LinkFault.LOSING_REPLIES):
            time.sleep(seconds)

    def inject_crash_in_transaction(self, names, seconds):
        self._fire_trigger(names[0], signal.SIGKILL)
        self.inject_kill(names, seconds)

    def inject_pause_in_transaction(self, names, seconds):
        self._fire_trigger(names[0], signal.SIGSTOP)
        time.sleep(0.1 + 2 * seconds)
        self.control.resume(names[0])

    def inject_clock_step(self, names, seconds):
        with self._step_clocks(names):
            time.sleep(seconds + 3)

    def inject_clock_step_crash(self, names, seconds):
        """The coordinator that claims the next build dies at once, and then the clocks are set right."""
        names = [info.name for info in self.cluster.get_processes("coordinator")]
        with self._step_clocks(names, is_forward=True):
            for name in names:
                self.control.arm_trigger(name, 0, signal.SIGKILL, "after commit of update rounds, update rounds$")
            wait_until(lambda: any(map(self.control.get_fired_step, names)), RECOVERY_TIMEOUT_SECONDS)
            for name in names:
                self.control.disarm_trigger(name)
        self.inject_kill(list(filter(self.control.get_fired_step, names)), seconds)
        self.workload.wait_for_progress()

    def inject_stacked(self, names, seconds):
        """Each of the three machines gets its own series of faults, and none waits for the store to recover.

        One machine may lose its disk, which is as much as the store tolerates.
        """
        disk_index, disk_kind = self.rng.randrange(3), self.rng.choice(_DISK_KINDS)
        disk_names = [f"{role}-{disk_index}" for role in ("postgres", "etcd")]
        for name in disk_names if disk_kind == "old_disk" else ():
            self.control.copy_disk(name)
        self.workload.wait_for_progress()
        change_disk = self.control.restore_disk if disk_kind == "old_disk" else self.control.erase_disk
        kinds = ["kill", "pause", "pause_patroni", "full_disk", *["partition"] * 2 * self.has_packet_filter]

        def inject_series(index, rng):
            disk_step = rng.randrange(3) if index == disk_index else None
            for step in range(3):
                time.sleep(rng.uniform(0, 12))
                roles, kind = rng.choice([("postgres",), ("postgres", "etcd")]), rng.choice(kinds)
                names, seconds = [f"{role}-{index}" for role in roles], rng.choice([0.5, 3, 8, 14])
                kind = disk_kind if step == disk_step else kind
                print(f"{time.monotonic():.3f} {time.strftime('%T')}   {kind} {names} for {seconds} s", flush=True)
                if step == disk_step:
                    self.inject_kill(disk_names, seconds, lambda: list(map(change_disk, disk_names)))
                else:
                    getattr(self, f"inject_{kind}")(names, seconds)

        with ThreadPoolExecutor() as executor:
            list(executor.map(inject_series, range(3), [random.Random(self.rng.random()) for _ in range(3)]))

    def inject_old_disk(self, names, seconds):
        if self.cluster.settings.replicated:
            return super().inject_old_disk(self._omit_coordinators(names), seconds, killed_names=names)
        with self._restore_store(seconds) as coordinator_names:
            self.control.copy_disk(names[0], *coordinator_names)
            self._lose_recent_writes(coordinator_names, seconds)
            self.control.restore_disk(names[0])

    def inject_empty_disk(self, names, seconds):
        if self.cluster.settings.replicated:
            return super().inject_empty_disk(self._omit_coordinators(names), seconds, killed_names=names)
        directory = get_coordinator_directory(self.control.directory)
        backup_directory = self.control.directory / f"backup-{time.monotonic_ns()}"
        with self._restore_store(seconds) as coordinator_names:
            run_command("coordinator", "backup", "--directory", directory, "--output", backup_directory)
            self._lose_recent_writes(coordinator_names, seconds)
            self.control.erase_disk(names[0])
            run_command("coordinator", "restore", "--backup", backup_directory, "--directory", directory)

    def inject_old_disk_with_nodes(self, names, seconds):
        """The store and all nodes but one reboot on old disks. That one may be cut off until the recovery.

        It has blocked a model since its own copy, and reboots on that copy afterwards.
        """
        options = self.cluster, self.workload, self.rng.random(), self.state_loss_lock, self.has_packet_filter
        routers, node_names = RouterFaults(*options), [node["name"] for node in self.workload.nodes]
        last_name, *restored_names = self.rng.sample(node_names, len(node_names))
        with routers.fault_lock:
            for name in node_names:
                routers.copy_disk(name)
            with routers.block_model(last_name):
                outages, partition = contextlib.ExitStack(), contextlib.ExitStack()
                with outages, self._restore_store(seconds, partition.close) as coordinator_names:
                    self._restore_all_store_disks(coordinator_names, seconds)
                    self._erase_volatile_copies()
                    if self.rng.random() < 0.5:
                        partition.enter_context(self.partition_party(last_name))
                    for name in restored_names:
                        outages.enter_context(routers.record_fault("router", "old_disk", [name]))
                    self.inject_kill(restored_names, 0, lambda: list(map(routers.restore_machine, restored_names)))
                with routers.record_fault("router", "old_disk", [last_name]):
                    routers.inject_kill([last_name], seconds, lambda: routers.restore_machine(last_name))
                self.workload.wait_for_progress()

    def _restore_all_store_disks(self, coordinator_names, seconds):
        """A replicated store loses all three machines' recent writes, and runs again afterwards."""
        server_names = [info.name for info in self.cluster.get_processes("postgres", "etcd")]
        for name in server_names:
            self.control.pause(name)
        for name in (disk_names := server_names or coordinator_names[:1]):
            self.control.copy_disk(name, *coordinator_names)
        self.workload.wait_for_progress()
        self._lose_recent_writes(coordinator_names, seconds)
        self.inject_kill(server_names, 0, lambda: list(map(self.control.restore_disk, disk_names)))

    def inject_rotate_key(self, names, seconds):
        run_command("coordinator", "rotate-key", "--directory", get_coordinator_directory(self.control.directory))
        self.workload.wait_for_progress()

    def inject_old_disk_beside_lag(self, names, seconds):
        self.control.copy_disk(names[0])
        self._lose_one_of_two_copies(names[0], seconds, self.control.restore_disk)

    def inject_empty_disk_beside_lag(self, names, seconds):
        self._lose_one_of_two_copies(names[0], seconds, self.control.erase_disk)

    def _lose_one_of_two_copies(self, name, seconds, change_disk):
        """Two servers acknowledge a round. Then `name` loses it, and returns with the third before the other does."""
        primary_name = f"postgres-{self.control.find_primary_index()}"
        other_names = [info.name for info in self.cluster.get_processes("postgres") if info.name != name]
        lagging_name, current_name = sorted(other_names, key=primary_name.__eq__)
        self.control.kill(lagging_name)
        self.workload.wait_for_progress()
        self.control.kill(name, current_name)
        change_disk(name)
        for stale_name in (name, lagging_name):
            self.control.start(stale_name)
        time.sleep(seconds + 5)
        self.control.start(current_name)

    def _lose_recent_writes(self, coordinator_names, seconds):
        self.workload.make_permanent_change()
        time.sleep(seconds)
        self.workload.set_store_restored(True)
        self.control.kill(*coordinator_names)
        directory = get_coordinator_directory(self.control.directory)
        record_discarded_store(directory, self.workload.writer, self._recorded_versions)

    @contextlib.contextmanager
    def _restore_store(self, seconds, reconnect_members=None):
        """The block replaces the SQLite store by an older one. The operator recovers only some time later.

        `reconnect_members` is called just before that.
        """
        coordinator_names = [info.name for info in self.cluster.get_processes("coordinator")]
        with self.state_loss_lock:
            start_time = time.monotonic()
            yield coordinator_names
            times = {"start_time": start_time, "end_time": time.monotonic()}
            for name in coordinator_names:
                self.control.start(name)
            self.wait_until_recovered(coordinator_names)
            time.sleep(seconds)
            if reconnect_members:
                reconnect_members()
            self.workload.admin.recover()
            self.workload.writer.record_event(StoreRestore(**times))
            self.workload.wait_for_progress()
            self.workload.set_store_restored(False)

    def _step_clocks(self, names, is_forward=False):
        return step_clocks(names, self.rng.choice([30, 2 * 86400]) * (1 if is_forward else self.rng.choice([-1, 1])))

    def _fire_trigger(self, name, signal_number):
        """Another coordinator may do all the work of the chosen kind; then the next step of any kind is taken."""
        self.control.arm_trigger(name, self.rng.randrange(8), signal_number, self.rng.choice(_STEP_PATTERNS))
        if not poll_until(lambda: self.control.get_fired_step(name), 4):
            self.control.disarm_trigger(name)
            if not self.control.get_fired_step(name):
                self.control.arm_trigger(name, 0, signal_number)
        wait_until(lambda: self.control.get_fired_step(name), RECOVERY_TIMEOUT_SECONDS)

    def _get_proxies(self, names):
        ports = [self.control.get_info(name).ports[0] for name in names]
        return [proxy for proxy in self.workload.proxies if int(proxy.coordinator_url.rsplit(":", 1)[1]) in ports]

    @staticmethod
    def _omit_coordinators(names):
        """The coordinators of a replicated store keep nothing on disk but their configuration."""
        return [name for name in names if not name.startswith("coordinator")]


def _is_server_process(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.name() == "postgres"
    return True
