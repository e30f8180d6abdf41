"""Faults on the clients that upload."""

import contextlib
import resource
import shutil
import signal
import time

import psutil

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.cluster.processes import send_signal
from tests.faults.firms import wait_for_uploads
from tests.faults.injector import CLOCK_OFFSETS_SECONDS, FIRM_FAULT_KINDS, FaultInjector
from tests.faults.processes import discard_unsynced_writes, mark_written_back, step_clocks
from tests.faults.recording_proxy import LinkFault
from tests.faults.workload import RECOVERY_TIMEOUT_SECONDS
from tests.support.cluster import wait_until

_UPLOAD_FAULT_KINDS = (*FIRM_FAULT_KINDS, "kill_at_request", "power_loss_at_request", "lose_replies")


def _read_acknowledged_uploads(state_directory):
    return {
        path.name: path.read_bytes()
        for path in state_directory.glob("uploads/*.summary")
        if path.with_suffix(".receipt.json").exists()
    }


def _read_erasure_digests(state_directory):
    releases = LedgerStore(state_directory).recover_header().releases
    return {release.ledger_digest for release in releases if release.kind == "erasure"}


class ClientFaults(FaultInjector):
    """Every attempt of a client is a new process, so each fault also covers a restart."""

    def list_faults(self):
        return [("client", kind) for kind in (*_UPLOAD_FAULT_KINDS, "erase_matter", "old_disk_after_erasure")]

    def choose_names(self, role):
        self._firm = self.rng.choice(self.workload.growing_firms)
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
        with step_clocks(names, self.rng.choice(CLOCK_OFFSETS_SECONDS)):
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
        copy_path = self._copy_state()
        for _ in range(self.rng.randint(2, 3)):
            self.wait_until_recovered(names)
        self._replace_state(lambda: copy_path.rename(self._firm.state_directory), may_catch_up=True)

    def inject_empty_disk(self, names, seconds):
        self._replace_state(lambda: None)

    def inject_erase_matter(self, names, seconds):
        """Another fault hits the erasure, or the upload that follows it."""
        self._firm = self.workload.erasing_firm
        names[0], kind = self._firm.name, self.rng.choice(["kill", "power_loss", "power_loss_at_request", "full_disk"])
        self._firm.request_erasure()
        getattr(self, f"inject_{kind}")(names, seconds)

    def inject_old_disk_after_erasure(self, names, seconds):
        """A copy that lacks only an erasure must repeat it. One that may also lack uploads may be refused instead."""
        self._firm = firm = self.workload.erasing_firm
        names[0] = firm.name
        with firm.lock:
            copy_path = self._copy_state()
            firm.erase_matter()
            erasures = _read_erasure_digests(firm.state_directory)
            shutil.rmtree(firm.state_directory)
            copy_path.rename(firm.state_directory)
        # Without `may_be_refused`, a refusal is an anomaly.
        self.wait_until_recovered(names)
        assert erasures <= _read_erasure_digests(firm.state_directory), "the client lost an erasure"
        copy_path = self._copy_state()
        wait_until(firm.erase_matter, RECOVERY_TIMEOUT_SECONDS, 1)
        self._replace_state(lambda: copy_path.rename(firm.state_directory), may_catch_up=True)

    def _copy_state(self):
        copy_path = self._firm.state_directory.with_name("state-copy")
        with self._firm.lock:
            shutil.copytree(self._firm.state_directory, copy_path)
        mark_written_back(copy_path)
        return copy_path

    def _lose_power(self, kill_client, names, seconds):
        kill_client(names, seconds)
        with self._firm.lock:
            discard_unsynced_writes(self._firm.state_directory, self.rng)
            self._firm.checkpoint_path.unlink(missing_ok=True)

    def _replace_state(self, create_state, may_catch_up=False):
        """The client must refuse to upload until its ledger is reset.

        With `may_catch_up`, it may instead repeat every lost erasure and acknowledged upload, byte for byte, and go on.
        """
        firm, is_rebooted = self._firm, self.rng.random() < 0.5
        with self.state_loss_lock if is_rebooted else contextlib.nullcontext():
            with firm.lock:
                firm.may_be_refused, firm.error_code = True, None
                uploads, success_count = _read_acknowledged_uploads(firm.state_directory), firm.success_count
                erasures = _read_erasure_digests(firm.state_directory)
                shutil.rmtree(firm.state_directory)
                create_state()
                lost_erasures = erasures - _read_erasure_digests(firm.state_directory)
                lost_uploads = uploads.items() - _read_acknowledged_uploads(firm.state_directory).items()
                if is_rebooted:
                    firm.checkpoint_path.unlink()

            def find_outcome():
                if "ledger" in (firm.error_code or ""):
                    return "refused"
                if may_catch_up and (lost_uploads or lost_erasures) and firm.success_count > success_count:
                    assert lost_erasures <= _read_erasure_digests(firm.state_directory), "the client lost an erasure"
                    different_uploads = lost_uploads - _read_acknowledged_uploads(firm.state_directory).items()
                    assert not different_uploads, f"the client continued without {sorted(dict(different_uploads))}"
                    return "caught_up"
                return None

            if wait_until(find_outcome, RECOVERY_TIMEOUT_SECONDS) == "refused":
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


class IdleClientFaults(ClientFaults):
    """The client that uploads by digest has its own schedule, so it takes no fault from the others."""

    def list_faults(self):
        return [("idle_client", kind) for kind in _UPLOAD_FAULT_KINDS]

    def choose_names(self, role):
        self._firm = self.workload.idle_firm
        return [self._firm.name]
