"""Drives a coordinator's store directly, or a coordinator process over HTTP."""

import contextlib
import os
import subprocess
from pathlib import Path

import httpx
import msgspec

from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.ports import allocate_port
from fedrouter.coordinator.admin_client import AdminClient, compute_token_digest
from fedrouter.coordinator.settings import initialize_coordinator, load_settings, open_store
from fedrouter.coordinator.store import builds, members, retention, rounds, tables, uploads
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.errors import FedRouterError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.messages import PROTOCOL_HEADERS, NodeState, TablePoll
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import derive_public_key
from fedrouter.formats.table import decode_table
from fedrouter.http.poll_reply import decode_poll_reply
from fedrouter.http.transport import CoordinatorConnection
from tests.support.cluster import wait_until
from tests.support.samples import create_summary, create_table_data

MODELS = ("a", "b", "c")
START_TIME_MS = 1_800_000_000_000
TRANSACTION_TIMEOUT_SECONDS = 120


def get_caller(name):
    return members.Caller("firm", name, compute_token_digest(f"token of {name}"))


class StoreDriver:
    """A store whose clock stands at `now_ms`. A default upload summarizes 800 queries."""

    def __init__(self, directory, now_ms=START_TIME_MS):
        self.directory, self.now_ms = directory, now_ms
        self.store = open_store(directory)
        self.store.clock = lambda: self.now_ms
        # A coordinator retries a transaction that PostgreSQL ends after an idle second, as on a busy machine.
        begin_transaction = self.store.database.begin_transaction
        self.store.database.begin_transaction = lambda lock, _: begin_transaction(lock, TRANSACTION_TIMEOUT_SECONDS)
        self.run = self.store.run
        self.public_key = derive_public_key(self.store.private_key)

    def advance_time(self, duration_ms):
        """Let time pass under a running coordinator. A change of `now_ms` alone is a clock step."""
        self.now_ms += duration_ms
        uptime_ms = self.run(procedure("read")(lambda transaction: transaction.state.uptime_ms))
        self.run(retention.record_uptime, uptime_ms, uptime_ms + duration_ms)

    def add_firms(self, **weights):
        entries = [api.NewMember("firm", name, get_caller(name).token_digest, weights[name]) for name in weights]
        return self.run(members.add_members, api.NewMembers(tuple(entries)))

    def open_round(self, deadline_seconds=60):
        return self.run(rounds.open_round, api.NewRound(deadline_seconds)).round_id

    def get_round(self, round_id=None):
        return self.run(rounds.get_round, api.RoundSelector(round_id))

    def seal_round(self):
        return self.run(rounds.seal_round, api.RoundSelector())

    def create_upload(self, name, round_id, sent_ms=None, **settings):
        content = create_summary(name, round_id=round_id, **settings).to_bytes()
        return uploads.parse_upload(get_caller(name), round_id, content, self.public_key, sent_ms)

    def upload(self, name, round_id, **settings):
        return self._run_batch(uploads.commit_uploads, self.create_upload(name, round_id, **settings))

    def read_status(self, caller):
        return self._run_batch(uploads.read_statuses, caller)

    def advance_ledger(self, caller, request):
        return self._run_batch(uploads.advance_ledgers, (caller, request))

    def _run_batch(self, run_batch, request):
        (outcome,) = run_batch(self.store, [request])
        if isinstance(outcome, FedRouterError):
            raise outcome
        return outcome

    def seal_full_round(self):
        round_id = self.open_round()
        for firm in self.run(members.list_firms, api.Request()):
            self.upload(firm.name, round_id)
        self.seal_round()
        return round_id

    def publish_round(self, seed=0):
        """Run a round that publishes a random table, and return the table's record."""
        return self.run(builds.publish_round, self.seal_full_round(), create_table_data(seed=seed), {})

    def list_tables(self):
        return self.run(tables.list_tables, api.Page())

    def read_table(self, version):
        """Return (TableData, TableProof)."""
        return decode_table(self.run(tables.read_table_content, version), self.public_key)

    def list_stored_uploads(self, round_id, *names):
        return sorted(self.run(uploads.read_upload_contents, round_id, list(names)))


def authorize(credentials):
    return {"authorization": f"Bearer {credentials.token}", **PROTOCOL_HEADERS}


def create_poll(connection, name="node", served_table=None, wait_seconds=0.0):
    """Return the poll of a starting node that holds the current change log."""
    digest = connection.exchange_changes(ChangeLog()).compute_prefix_digests()[-1]
    return TablePoll(name, served_table, wait_seconds, NodeState(node_id=name, change_digest=digest, is_starting=True))


def poll_table(credentials, served_table=None, wait_seconds=0.0, name="node"):
    """Return the bytes of a table after `served_table`, or no bytes."""
    with CoordinatorConnection(credentials, retry_seconds=0) as connection:
        poll = create_poll(connection, name, served_table, wait_seconds)
        reply = decode_poll_reply(connection.send_request("POST", "/v1/tables/poll", poll, timeout_seconds=120))
        return reply if isinstance(reply, bytes) else b""


def find_free_port():
    """An ephemeral port could become the source port of another test's connection before its server binds it."""
    return allocate_port(Path(f"/proc/{os.getpid()}"))


class CoordinatorProcess:
    """`fedrouter coordinator serve` on an initialized directory."""

    def __init__(self, directory, arguments=()):
        self.directory, self.log_path = directory, directory.parent / f"{directory.name}.log"
        self.credentials_path = directory / "admin.json"
        self.admin = AdminClient(load_credentials(self.credentials_path))
        self.url = self.admin.credentials.coordinator_urls[0]
        self.port = httpx.URL(self.url).port
        self.http = httpx.Client(base_url=self.url, headers=PROTOCOL_HEADERS, trust_env=False, timeout=60)
        command = [*FEDROUTER_COMMAND, "coordinator", "serve", f"--directory={directory}", f"--port={self.port}"]
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen([*command, *arguments], stdout=subprocess.DEVNULL, stderr=log_file)

    def upload(self, credentials, round_id, **settings):
        content = create_summary(credentials.name, round_id=round_id, **settings).to_bytes()
        with CoordinatorConnection(credentials, retry_seconds=0) as connection:
            return connection.fetch_json("PUT", f"/v1/rounds/{round_id}/upload", Receipt, content)

    def run_round(self, firms, **settings):
        round_id = self.admin.open_round().round_id
        for seed, credentials in enumerate(firms):
            self.upload(credentials, round_id, seed=seed, **settings)
        return self.admin.close_round(round_id)

    def get_metric(self, name):
        lines = self.http.get("/metrics").text.splitlines()
        return next(
            (float(line.split()[-1]) for line in lines if line.startswith(f"fedrouter_coordinator_{name} ")), None
        )


@contextlib.contextmanager
def run_coordinator(directory, arguments=(), scheme="http", ca_certificate=None, **setting_changes):
    """Yield a CoordinatorProcess that answers. A `directory` that does not exist is initialized with MODELS."""
    if not directory.exists():
        url = f"{scheme}://127.0.0.1:{find_free_port()}"
        initialize_coordinator(directory, MODELS, [url], ca_certificate=ca_certificate)
    msgspec.structs.replace(load_settings(directory), **setting_changes).save(directory)
    coordinator = CoordinatorProcess(directory, arguments)
    try:
        wait_until(lambda: b"coordinator_listening" in coordinator.log_path.read_bytes() or coordinator.process.poll())
        assert coordinator.process.poll() is None, coordinator.log_path.read_text()
        coordinator.admin.get_status()
        yield coordinator
    finally:
        coordinator.admin.close()
        coordinator.http.close()
        coordinator.process.kill()
        coordinator.process.wait()
