"""What a firm's administrator and its client do during the faults, through the commands of the manual."""

import ast
import contextlib
import itertools
import json
import re
import shutil
import subprocess
import threading
import time
import traceback

from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.files import write_file_atomically
from fedrouter.formats.usage import get_month
from tests.faults.firm.callers import KEPT_MATTERS, MATTERS, ROTATED_KEYS_FILE_NAME, ROTATING_USER
from tests.faults.firm.history import ControlChange, LedgerUpload
from tests.faults.history import Anomaly
from tests.faults.node_requests import send_request
from tests.support.cluster import wait_until

RECOVERY_TIMEOUT_SECONDS = 180
_RETRY_EXIT_STATUS = 75
_SILENT_NODES_PATTERN = re.compile(r"nodes=(\[.*\]) are stopped or cut off")
_REFILL_ERRORS = "a key ID is unknown", "have no key", "are not blocked"


class Operations:
    """`directory` holds firm.json, log.parquet and log.toml."""

    def __init__(self, directory, store_url, admin, writer):
        self.directory, self.store_url, self.writer, self._admin = directory, store_url, writer, admin
        self.state_directory, self._stop_event = directory / "state", threading.Event()
        self._completed_start_times, self._block_lock, self._erasure_lock = {}, threading.Lock(), threading.Lock()
        # Set before the store loses writes, because the client must then keep its disk.
        self.is_store_restored = False
        self.months = [get_month(time.time())]
        # Held during each upload.
        self._upload_lock, self._rotated_keys = threading.Lock(), []

    def run_command(self, *arguments, accepted_statuses=(0,)):
        """Repeat the command while it exits 75, and return its JSON output."""
        return _repeat_call(lambda: self._try_command(*arguments, accepted_statuses=accepted_statuses))[0]

    def _try_command(self, *arguments, accepted_statuses=(0,)):
        """Return the JSON output, and the silent nodes of the command's warning."""
        command = [*FEDROUTER_COMMAND, *map(str, arguments), f"--store-url={self.store_url}", "--json"]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True, timeout=700)
        description = f"{arguments} exited {result.returncode}: {result.stderr[-1500:]}"
        # Until the nodes have returned a key or a block, a command cannot tell it from a mistyped one.
        is_refilling = self.is_store_restored and any(text in result.stderr for text in _REFILL_ERRORS)
        warning = _SILENT_NODES_PATTERN.search(result.stderr)
        silent_nodes = tuple(ast.literal_eval(warning[1])) if warning else ()
        if result.returncode == _RETRY_EXIT_STATUS and silent_nodes:
            return json.loads(result.stdout), silent_nodes  # The checker holds all other nodes to this change.
        if result.returncode == _RETRY_EXIT_STATUS or is_refilling:
            raise RetryLaterError(description)
        assert result.returncode in accepted_statuses, description
        return json.loads(result.stdout), ()

    def lose_client_disk(self):
        shutil.rmtree(self.state_directory, ignore_errors=True)
        get_checkpoint_path(load_credentials(self.directory / "firm.json")).unlink(missing_ok=True)

    def run_round(self):
        """The client starts from an empty disk, so only the store's ledger lets it upload. Return its output."""

        def upload_log():
            # An attempt that exits 75 may have completed its round.
            rounds = self._admin.list_rounds(1)
            if not (rounds and rounds[0].state == "open"):
                for earlier_round in rounds:
                    self._publish_round(earlier_round.round_id)
                rounds = [self._admin.open_round(3600)]
            with self._upload_lock:
                return rounds[0].round_id, self._try_command("client", "upload", "log.parquet", *options)[0]

        if not self.is_store_restored:
            self.lose_client_disk()
        options = "--log-config=log.toml", "--credentials=firm.json", f"--state-directory={self.state_directory}"
        start_time, (round_id, result) = time.monotonic(), _repeat_call(upload_log)
        self.writer.record_event(LedgerUpload(round_id=round_id, start_time=start_time, end_time=time.monotonic()))
        report = _repeat_call(lambda: self._publish_round(round_id))
        assert report.state == "published", report
        return result

    def rotate_gateway_key(self):
        """Give ROTATING_USER a new key, and revoke the previous one."""
        start_time = time.monotonic()
        key = self.run_command("gateway", "key", "add", f"--user={ROTATING_USER}", "--team=litigation")
        times = {"start_time": start_time, "end_time": time.monotonic()}
        self.writer.record_event(ControlChange(kind="add_key", subject=key["key_id"], **times))
        self._rotated_keys.append(key)
        write_file_atomically(self.directory / ROTATED_KEYS_FILE_NAME, json.dumps(self._rotated_keys).encode())
        for previous_key in self._rotated_keys[-2:-1]:
            self._change_control("revoke", previous_key["key_id"], "gateway", "key", "revoke", previous_key["key_id"])

    def replace_token(self, credentials_path):
        """Replace the token without a grace period, as after a leak. The old one must then have no access."""
        old_credentials = load_credentials(credentials_path)
        credentials = self._admin.create_credentials(old_credentials.role, old_credentials.name)
        with self._upload_lock:
            self._admin.replace_token(credentials, grace_seconds=0)
            credentials.save(credentials_path)
        if self._admin.is_token_valid(old_credentials.token):
            self.record_anomaly(f"the replaced token of name={credentials.name} is still valid")

    def wait_for_latest_table(self, nodes):
        version = self._admin.get_status().latest_table.version
        for node in nodes:

            def has_version(node=node):
                response = send_request({"url": node.url, "token": node.token}, "GET", "/readyz", None)
                return response.is_success and response.json()["table_version"] >= version

            wait_until(has_version, RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.3)

    @contextlib.contextmanager
    def run_loops(self, blockable_models, revocable_users, max_erasure_count):
        """Each step of the blocks adds one that the disks from before it lack."""

        def move_block(models):
            with self._block_lock:
                blocked_models = self._change_control("block", models[0], "router", "block", models[0])[
                    "blocked_models"
                ]
                if models[1] in blocked_models:
                    self._change_control("unblock", models[1], "router", "unblock", models[1])

        def erase_matter(matter):
            with self._erasure_lock:
                self._change_control("erase", matter, "client", "erase", f"--matter={matter}", "--unattributed=keep")

        def revoke_key(user):
            self._change_control("revoke", user, "gateway", "key", "revoke", f"--user={user}")

        loops = {
            move_block: itertools.cycle([blockable_models, blockable_models[::-1]]),
            erase_matter: [matter for matter in MATTERS if matter not in KEPT_MATTERS][:max_erasure_count],
            revoke_key: revocable_users,
            lambda _: self.rotate_gateway_key(): itertools.count(),
            lambda _: self.run_round(): itertools.count(),
        }
        self._completed_start_times = dict.fromkeys(loops, 0.0)
        threads = [threading.Thread(target=self._repeat_step, args=entry, daemon=True) for entry in loops.items()]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self._stop_event.set()
        for thread in threads:
            thread.join()

    def wait_for_progress(self):
        """Return once a block, an erasure, a revocation and a round have all begun and ended during this call."""
        start_time = time.monotonic()
        wait_until(lambda: min(self._completed_start_times.values()) > start_time, RECOVERY_TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def suspend_commands(self):
        """Let no block or erasure run. Each makes the nodes send their audit records at once."""
        with self._block_lock, self._erasure_lock:
            yield

    def record_anomaly(self, description):
        self.writer.record_event(Anomaly(description=description, end_time=time.monotonic()))

    def _publish_round(self, round_id):
        """The callers' random grades can make the coordinator hold a round."""
        if self._admin.wait_for_round(round_id).state == "held":
            self._admin.approve_round(round_id)
        return self._admin.wait_for_round(round_id)

    def _repeat_step(self, run_step, values):
        for value in values:
            if self._stop_event.wait(4):
                break
            start_time = time.monotonic()
            try:
                run_step(value)
            except Exception:
                self.record_anomaly(traceback.format_exc(limit=-1))
                break
            self._completed_start_times[run_step] = start_time
        self._completed_start_times[run_step] = float("inf")

    def _change_control(self, kind, subject, *arguments):
        """A block, an erasure or a revocation excuses its silent nodes only if it exits 75."""
        start_time, (result, silent_nodes) = time.monotonic(), _repeat_call(lambda: self._try_command(*arguments))
        if kind == "unblock":  # It exits 0, because a node that lacks it is on the safe side.
            silent_nodes = tuple(result["silent_nodes"])
        assert kind == "revoke" or tuple(result["silent_nodes"]) == silent_nodes, (arguments, result, silent_nodes)
        times = {"start_time": start_time, "end_time": time.monotonic()}
        self.writer.record_event(ControlChange(kind=kind, subject=subject, silent_nodes=silent_nodes, **times))
        return result


def _repeat_call(function):
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while True:
        try:
            return function()
        except RetryLaterError:
            if time.monotonic() > deadline:
                raise
        time.sleep(1)
