"""Faults inside a firm: on routing nodes and on clients."""

import contextlib
import os
import resource
import shutil
import signal
import time

import psutil

from fedrouter.cluster.processes import is_alive, send_signal
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.settings import NodeSettings
from fedrouter.router.version_floor import open_floors
from tests.faults.firms import wait_for_uploads
from tests.faults.injector import FaultInjector
from tests.faults.processes import discard_unsynced_writes, is_ready, mark_written_back, step_clocks
from tests.faults.recording_proxy import LinkFault
from tests.faults.workload import RECOVERY_TIMEOUT_SECONDS
from tests.support.cluster import wait_until

_COMMON_KINDS = ("kill", "pause", "partition", "full_disk", "old_disk", "empty_disk", "power_loss", "clock_step")
_CLOCK_OFFSETS_SECONDS = (-2 * 86400, -30, 30, 2 * 86400)


class RouterFaults(FaultInjector):
    """A node always returns cut off from the coordinators, which would otherwise hide an old table at once."""

    def list_faults(self):
        kinds = ("restart", "kill_child", "pause_child", "kill_supervisor", "reboot", "corrupt_disk", "full_disk_kill")
        kinds += ("old_disk_while_running", "corrupt_disk_while_running", "full_disk_kill_child", "kill_beside_lag")
        return [("router", kind) for kind in (*_COMMON_KINDS, *kinds)]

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
        """A server dies while the other one lags. Clients must use that one, unless they send `min_table_version`."""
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
        with step_clocks(names, self.rng.choice(_CLOCK_OFFSETS_SECONDS)):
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
        open_floors(self._get_settings(name))[1].path.unlink()

    def _wait_until_listening(self, name):
        wait_until(lambda: is_ready(self._get_node(name)["url"], "/healthz"), RECOVERY_TIMEOUT_SECONDS)


class ClientFaults(FaultInjector):
    """Every attempt of a client is a new process, so each fault also covers a restart."""

    def list_faults(self):
        return [
            ("client", kind) for kind in (*_COMMON_KINDS, "kill_at_request", "power_loss_at_request", "lose_replies")
        ]

    def choose_names(self, role):
        self._firm = self.rng.choice(self.workload.client_firms)
        return [self._firm.name]

    def choose_duration(self, role):
        return self.rng.choice([0.5, 2])

    def wait_until_recovered(self, names):
        wait_for_uploads([self._firm], RECOVERY_TIMEOUT_SECONDS)

    def inject_kill(self, names, seconds):
        send_signal(self._wait_for_attempt(), signal.SIGKILL)

    def inject_pause(self, names, seconds):
        processes = self._wait_for_attempt()
        send_signal(processes, signal.SIGSTOP)
        time.sleep(seconds)
        send_signal(processes, signal.SIGCONT)

    def inject_partition(self, names, seconds):
        self._wait_for_attempt()
        with self.partition_party(names[0]):
            time.sleep(seconds)

    def inject_lose_replies(self, names, seconds):
        self._wait_for_attempt()
        with self.fail_links(self._get_proxies(), LinkFault.LOSING_REPLIES):
            time.sleep(seconds)

    def inject_kill_at_request(self, names, seconds):
        """Kill the client when the coordinator has accepted its ledger advance or upload, before the reply."""
        path_suffix, killed_pids = self.rng.choice(["/ledger", "/upload"]), []

        def kill_client(path):
            if path.endswith(path_suffix) and not killed_pids and (process := self._firm.process):
                process.kill()
                killed_pids.append(process.pid)

        for proxy in self._get_proxies():
            proxy.before_reply = kill_client
        wait_until(lambda: killed_pids, RECOVERY_TIMEOUT_SECONDS)

    def inject_power_loss(self, names, seconds):
        self._lose_power(self.inject_kill, names, seconds)

    def inject_power_loss_at_request(self, names, seconds):
        self._lose_power(self.inject_kill_at_request, names, seconds)

    def inject_clock_step(self, names, seconds):
        with step_clocks(names, self.rng.choice(_CLOCK_OFFSETS_SECONDS)):
            for _ in range(2):
                self.wait_until_recovered(names)

    def inject_full_disk(self, names, seconds):
        firm = self._firm
        with firm.lock:
            firm.may_be_refused, firm.file_size_limit = True, self.rng.choice([0, 100, 5000, 20000])
        self._wait_for_attempt()
        with firm.lock:
            firm.may_be_refused, firm.file_size_limit = False, resource.RLIM_INFINITY

    def inject_old_disk(self, names, seconds):
        copy_path = self._firm.state_directory.with_name("state-copy")
        with self._firm.lock:
            shutil.copytree(self._firm.state_directory, copy_path)
        mark_written_back(copy_path)
        for _ in range(self.rng.randint(2, 3)):
            self.wait_until_recovered(names)
        self._replace_state(lambda: copy_path.rename(self._firm.state_directory))

    def inject_empty_disk(self, names, seconds):
        self._replace_state(lambda: None)

    def _lose_power(self, kill_client, names, seconds):
        kill_client(names, seconds)
        with self._firm.lock:
            discard_unsynced_writes(self._firm.state_directory, self.rng)
            self._firm.checkpoint_path.unlink(missing_ok=True)

    def _replace_state(self, create_state):
        """The client must refuse to upload until its ledger is reset."""
        firm, is_rebooted = self._firm, self.rng.random() < 0.5
        with self.state_loss_lock if is_rebooted else contextlib.nullcontext():
            with firm.lock:
                firm.may_be_refused, firm.error_code = True, None
                shutil.rmtree(firm.state_directory)
                create_state()
                if is_rebooted:
                    firm.checkpoint_path.unlink()
            wait_until(lambda: "ledger" in (firm.error_code or ""), RECOVERY_TIMEOUT_SECONDS)
            wait_until(firm.reset_ledger, RECOVERY_TIMEOUT_SECONDS, 1)
        firm.may_be_refused = False

    def _wait_for_attempt(self):
        """Return the process of the next attempt at a random moment of its run, or none if it has ended."""
        wait_until(lambda: self._firm.process is None, RECOVERY_TIMEOUT_SECONDS, 0.005)
        pid = wait_until(lambda: self._firm.process, RECOVERY_TIMEOUT_SECONDS, 0.005).pid
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            time.sleep(self.rng.random() * self._firm.upload_seconds)
            return [process]
        return []

    def _get_proxies(self):
        return [proxy for proxy in self.workload.proxies if proxy.party_name == self._firm.name]
