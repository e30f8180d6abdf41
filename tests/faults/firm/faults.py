"""Faults on a firm's gateways, routing node and store, each also during an outage of the coordinator."""

import contextlib
import itertools
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

from fedrouter.cluster.info import load_cluster_info
from fedrouter.cluster.launcher import start_store
from fedrouter.cluster.layout import FIRM_PREFIX, get_coordinator_directory, get_store_directory
from fedrouter.cluster.processes import is_alive
from fedrouter.cluster.store.configuration import load_node_configuration
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.cluster.store.status import open_status_reader
from fedrouter.firm_store import controls
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.firm_store.usage import SILENCE_SECONDS
from fedrouter.firm_store.usage_resending import is_resend_pending
from fedrouter.integrations.shared_memory import find_volatile_path
from fedrouter.router.state.shared_state import COORDINATOR_TIME_MS, read_stored_word
from tests.faults.file_systems import cut_power
from tests.faults.firm.history import STORE_ROLE, DiskStall, MonthTurn, Restart
from tests.faults.firm.operations import RECOVERY_TIMEOUT_SECONDS
from tests.faults.firm.service_checks import MAX_LOST_AUDIT_SECONDS
from tests.faults.history import StoreRestore
from tests.faults.injector import FaultInjector
from tests.faults.processes import ProcessControl, erase_third_floors, is_ready, step_clocks
from tests.faults.recording_proxy import LinkFault
from tests.support.cluster import run_command, wait_until

NODE_FAULT_KINDS = ("kill", "kill_child", "pause", "partition", "lost_replies", "reboot", "old_disk", "empty_disk")
NODE_FAULT_KINDS += ("partitioned_kill", "partitioned_disk_loss", "disk_loss_without_commands", "clock_step")
# Appended to a fault's kind.
OUTAGE_SUFFIX = "+outage"
# Both faults of a pair begin within a second.
FAULT_PAIRS = ("gateway:kill,store:kill", "gateway:partition,router:pause", "gateway:clock_step,store:pause")
FAULT_PAIRS += ("gateway:kill,store:errors", "gateway:empty_disk,router:empty_disk", "gateway:pause,store:kill")
# It comes last, because the clocks stay in the next month.
MONTH_TURN_FAULT = "firm:month_turn"
# Permission denied, a full disk, a serialization failure and an internal error.
_ERROR_STATES = "42501", "53100", "40001", "XX000"
_FAILING_TABLES = "usage_records", "usage_spend", "grades", "conversation_turns"
_SECONDS_BEFORE_TURN = 8
_COORDINATOR_NAME = "coordinator-0"
_MIN_STALL_SECONDS = 2


def get_floor_directory(cluster_directory, name):
    """It stands for the node's memory-backed storage."""
    return Path(cluster_directory, "floors", name)


def wait_for_coordinator_time(data_directory, min_time):
    wait_until(
        lambda: read_stored_word(data_directory, COORDINATOR_TIME_MS) > 1000 * min_time, RECOVERY_TIMEOUT_SECONDS
    )


def record_disk_stalls(writer):
    """Run until the process ends."""
    with (writer.directory / "disk-probe").open("wb", buffering=0) as file:
        while True:
            start_time = time.monotonic()
            file.write(b".")
            os.fsync(file.fileno())
            if (end_time := time.monotonic()) - start_time > _MIN_STALL_SECONDS:
                writer.record_event(DiskStall(start_time=start_time, end_time=end_time))
            time.sleep(0.25)


class FirmProcessControl(ProcessControl):
    def find_processes(self, name):
        processes, info = set(super().find_processes(name)), self.get_info(name)
        if info.role == "firm-postgres":
            processes.update(filter(is_alive, find_server_processes(Path(info.data_directory, "pgdata"))))
        return sorted(processes, key=lambda process: process.pid)

    def open_store_status(self):
        return open_status_reader(load_node_configuration(get_store_directory(self.directory, FIRM_PREFIX) / "store-0"))

    def clear_memory(self, name):
        """Delete what a node keeps only until a reboot."""
        floor_directory = get_floor_directory(self.directory, name)
        erase_third_floors(*floor_directory.glob("*.floor"))
        shutil.rmtree(floor_directory, ignore_errors=True)
        for map_name in ("circuits", "conversations", "usage"):
            if (path := find_volatile_path(Path(self.get_info(name).data_directory), map_name)) and path.exists():
                shutil.rmtree(path) if path.is_dir() else path.unlink()


class FirmFaultInjector(FaultInjector):
    """`proxies` maps a node's name to its StoreProxy. A fault on the store hits its primary's whole machine."""

    def __init__(self, cluster, operations, seed, proxies, clock_offsets_seconds):
        super().__init__(cluster, operations, seed, contextlib.nullcontext(), has_packet_filter=False)
        self.control, self._proxies = FirmProcessControl(cluster.directory), proxies
        self._clock_offsets_seconds = itertools.cycle(clock_offsets_seconds)
        self._has_outage, self._outage_stack = False, contextlib.ExitStack()
        self._clock_stack = contextlib.ExitStack()

    def list_faults(self):
        faults = [(role, kind) for role in ("gateway", "gateway", "router") for kind in NODE_FAULT_KINDS]
        store_kinds = (
            "kill",
            "pause",
            "errors",
            *(("old_disk", "empty_disk") if self.cluster.settings.replicated else ()),
        )
        faults += [(STORE_ROLE, kind) for kind in store_kinds * 2]
        if self.list_file_systems(self._proxies):
            roles = "gateway", "gateway", "router", STORE_ROLE
            faults += [(role, kind) for role in roles for kind in ("power_loss", "full_disk")]
            faults += [("gateway", "full_disk_kill"), (STORE_ROLE, "power_loss_all")]
        faults = [(role, kind + self.rng.choice(("", "", OUTAGE_SUFFIX))) for role, kind in faults]
        return [*faults, ("gateway", "rotate_token"), ("router", "rotate_token"), ("coordinator", "rotate_key")]

    def generate_names(self):
        """Yield the arguments of `inject_faults`. Each fourth is a pair, unless the disks cannot be replaced."""
        pairs = itertools.cycle(self.rng.sample(FAULT_PAIRS, len(FAULT_PAIRS)))
        for index, (role, kind) in enumerate(self.generate_schedule()):
            yield f"{role}:{kind}"
            if index % 3 == 2 and not self.list_file_systems(self._proxies):
                yield next(pairs)

    def inject_faults(self, names):
        """`names` has one ROLE:KIND, or several with commas, which then run at once."""
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: self.inject_fault(*name.split(":")), names.split(",")))

    def choose_names(self, role):
        if role == "firm":
            return list(self._proxies)
        if role != STORE_ROLE:
            return [self.rng.choice(self.cluster.get_processes(role)).name]
        if not self.cluster.settings.replicated:
            return ["firm-postgres-0"]
        index = self.control.find_primary_index()
        return [f"firm-postgres-{index}", f"firm-etcd-{index}"]

    def choose_duration(self, role):
        """The longer ones exceed the 6 s after which a worker counts as lost."""
        return self.rng.choice((0.5, 3, 8))

    def inject_fault(self, role, kind):
        """With an outage, the target must recover before the coordinator does."""
        self._has_outage, kind = kind.endswith(OUTAGE_SUFFIX), kind.removesuffix(OUTAGE_SUFFIX)
        with self._outage_stack:
            if kind not in ("old_disk", "restore", "new_database"):  # These first need a round.
                self._begin_outage()
            super().inject_fault(role, kind)

    def _begin_outage(self):
        if self._has_outage:
            self._has_outage = False
            self._outage_stack.enter_context(self.record_fault("coordinator", "kill", [_COORDINATOR_NAME]))
            self.control.kill(_COORDINATOR_NAME)
            self._outage_stack.callback(self.control.start, _COORDINATOR_NAME)

    def wait_until_recovered(self, names):
        """Afterwards, every node is ready and has polled the store."""
        if names == [_COORDINATOR_NAME]:
            wait_until(lambda: is_ready(self.cluster.coordinator_urls[0]), RECOVERY_TIMEOUT_SECONDS)
            return
        if self.cluster.settings.replicated and names[0] not in self._proxies:
            start_store(load_cluster_info(self.cluster.directory), FIRM_PREFIX)
        start_time_ms, nodes = 1000 * time.time(), (*self.cluster.routers, *self.cluster.gateways)

        def have_nodes_recovered():
            with contextlib.suppress(StoreUnavailableError):
                polls = store.run(controls.list_nodes)
                polled_names = {report.name for report, time_ms, _ in polls if time_ms > start_time_ms}
                return all(node.name in polled_names and is_ready(node.url) for node in nodes)

        with FirmStore(self.cluster.store_url) as store:
            wait_until(have_nodes_recovered, RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.3)

    def inject_kill(self, names, seconds, change_disks=None, is_reboot=False):
        self._begin_outage()
        kill_time, is_node = time.monotonic(), names[0] in self._proxies
        self.control.kill(*names)
        if is_node and (is_reboot or change_disks):
            self.control.clear_memory(names[0])
        if change_disks:
            change_disks()
        time.sleep(seconds)
        times = {"start_time": kill_time, "end_time": time.monotonic()}
        self.workload.writer.record_event(Restart(node=names[0], is_disk_lost=bool(change_disks), **times))
        for name in names:
            self.control.start(name)

    def inject_power_loss(self, names, seconds):
        directories, kill_time = self.list_file_systems(names), time.monotonic()
        assert directories, "a power loss needs --file-systems"
        self.control.kill(*names)
        node_names = [name for name in names if name in self._proxies]
        for directory in directories:
            cut_power(directory)
        for name in node_names:
            self.control.clear_memory(name)
        time.sleep(seconds)
        times = {"start_time": kill_time, "end_time": time.monotonic()}
        for name in node_names:
            self.workload.writer.record_event(Restart(node=name, is_disk_lost=False, **times))
        for name in names:
            self.control.start(name)

    def inject_power_loss_all(self, names, seconds):
        """All machines of the firm lose their power at once."""
        store_names = [info.name for info in self.cluster.get_processes("firm-postgres", "firm-etcd")]
        with contextlib.ExitStack() as stack:
            for name in self._proxies:
                stack.enter_context(self.record_fault(self.control.get_info(name).role, "power_loss", [name]))
            self.inject_power_loss([*store_names, *self._proxies], seconds)

    def inject_full_disk(self, names, seconds):
        """A single server stops when it cannot write its WAL, and its service manager would start it again."""
        assert self.list_file_systems(names), "a full disk needs --file-systems"
        with self.fill_disks(names):
            time.sleep(seconds + 8)
        for name in names if names[0] not in self._proxies else ():
            self.control.start(name)

    def inject_full_disk_kill(self, names, seconds):
        with self.fill_disks(names):
            time.sleep(seconds + 2)
            self.inject_kill(names, 0)
            time.sleep(10)

    def inject_clock_step(self, names, seconds):
        offset_seconds = next(self._clock_offsets_seconds)
        print(f"  offset_seconds={offset_seconds}", flush=True)
        with step_clocks(names, offset_seconds):
            time.sleep(seconds + 10)

    def inject_month_turn(self, names, seconds):
        """All clocks but the store's move to the last seconds of the month, and outvote that."""
        turn_time = (
            datetime.now(UTC).replace(day=1, hour=0, minute=0, second=0, microsecond=0) + timedelta(32)
        ).replace(day=1)
        offset_seconds = int(turn_time.timestamp() - time.time()) - _SECONDS_BEFORE_TURN
        start_time = time.monotonic() + turn_time.timestamp() - time.time() - offset_seconds
        self._clock_stack.enter_context(step_clocks([*names, _COORDINATOR_NAME], offset_seconds))
        self.workload.months.append(f"{turn_time:%Y-%m}")
        for gateway in self.cluster.get_processes("gateway"):
            wait_for_coordinator_time(Path(gateway.data_directory), turn_time.timestamp())
        # Each worker reads that time once a second.
        time.sleep(2)
        self.workload.writer.record_event(MonthTurn(start_time=start_time - 1, end_time=time.monotonic()))
        time.sleep(seconds + 10)

    def inject_errors(self, names, seconds):
        """The store stays up, and fails half of the inserts into some tables, each time with a random error."""

        def run_repeatedly(statement):
            def try_statement():
                with contextlib.suppress(StoreUnavailableError), FirmStore(self.cluster.store_url) as store:
                    return store.run(controls.TOPIC.procedure("shared")(run_statement))

            def run_statement(connection):
                connection.exec_driver_sql("SET LOCAL lock_timeout = 500")
                return connection.exec_driver_sql(statement) is not None

            wait_until(try_statement, RECOVERY_TIMEOUT_SECONDS)

        state = f"(ARRAY{list(_ERROR_STATES)})[1 + floor(random() * {len(_ERROR_STATES)})]"
        body = f"BEGIN IF random() < 0.5 THEN RAISE USING ERRCODE = {state}; END IF; RETURN NULL; END"
        run_repeatedly(f"CREATE OR REPLACE FUNCTION raise_error() RETURNS trigger LANGUAGE plpgsql AS $${body}$$")
        for table in _FAILING_TABLES:
            run_repeatedly(f"CREATE OR REPLACE TRIGGER errors BEFORE INSERT ON {table} EXECUTE FUNCTION raise_error()")
        time.sleep(seconds + 2)
        for table in _FAILING_TABLES:
            run_repeatedly(f"DROP TRIGGER IF EXISTS errors ON {table}")

    def inject_rotate_token(self, names, seconds):
        """The running node and the firm's client must take up their new credentials."""
        nodes = [node for node in (*self.cluster.routers, *self.cluster.gateways) if node.name == names[0]]
        for path in (nodes[0].credentials, self.workload.directory / "firm.json"):
            self.workload.replace_token(path)
        self.workload.wait_for_progress()
        self.workload.wait_for_latest_table(nodes)

    def inject_rotate_key(self, names, seconds):
        """A gateway then starts on an empty disk, with a credential that names the old key and no coordinator."""
        run_command("coordinator", "rotate-key", "--directory", get_coordinator_directory(self.control.directory))
        self.workload.wait_for_latest_table([*self.cluster.routers, *self.cluster.gateways])
        kind = "power_loss" if self.list_file_systems(self._proxies) else "empty_disk"
        self.inject_fault("gateway", kind + OUTAGE_SUFFIX)

    def inject_restore(self, names, seconds):
        """The only server returns from a backup, which loses acknowledged writes. No random schedule has this."""
        with self._record_restore():
            self.inject_old_disk(names, seconds)

    def inject_new_database(self, names, seconds):
        with self._record_restore():
            self.workload.wait_for_progress()
            self.inject_empty_disk(names, seconds)

    @contextlib.contextmanager
    def _record_restore(self):
        start_time, self.workload.is_store_restored = time.monotonic(), True
        yield
        # Until then, only a node's own disk has what the store has lost.
        self.wait_until_recovered(self.choose_names(STORE_ROLE))
        time.sleep(SILENCE_SECONDS)
        with FirmStore(self.cluster.store_url) as store:
            wait_until(lambda: not store.run(is_resend_pending), RECOVERY_TIMEOUT_SECONDS)
        self.workload.writer.record_event(StoreRestore(start_time=start_time, end_time=time.monotonic()))

    def inject_reboot(self, names, seconds):
        self.inject_kill(names, seconds, is_reboot=True)

    def inject_disk_loss_without_commands(self, names, seconds):
        """Only the node's periodic upload can have saved its audit log."""
        with self.workload.suspend_commands():
            time.sleep(MAX_LOST_AUDIT_SECONDS + 2)
            self.inject_empty_disk(names, 0)

    def inject_partition(self, names, seconds):
        with self._fail_link(names, LinkFault.PARTITIONED):
            time.sleep(seconds + 2)

    def inject_lost_replies(self, names, seconds):
        with self._fail_link(names, LinkFault.LOSING_REPLIES):
            time.sleep(seconds + 2)

    def inject_partitioned_kill(self, names, seconds):
        """The node restarts while it is cut off, with records that only its disk has."""
        with self._fail_link(names, LinkFault.PARTITIONED):
            time.sleep(seconds + 2)
            self.inject_kill(names, 0)
            time.sleep(8)

    def inject_partitioned_disk_loss(self, names, seconds):
        with self._fail_link(names, LinkFault.PARTITIONED):
            time.sleep(seconds + 2)
            self.inject_empty_disk(names, 0)
            time.sleep(5)

    def _fail_link(self, names, fault):
        return self.fail_links([self._proxies[names[0]]], fault)
