"""Real clients under faults, with rows that can be traced: no combination of the sent bytes isolates too few queries.

Unlike the campaigns' check of totals, this one holds across erasures and changes of the embedder. The faults start with
a firm's first upload.
"""

import contextlib
import json
import random
import subprocess

import msgspec
import pytest

from fedrouter import RouterClient
from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.formats.admin_messages import NewEmbeddingSpace
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.formats.summary import Summary
from tests.faults.federation import Federation
from tests.faults.history import Anomaly, HistoryWriter, Upload
from tests.faults.processes import create_trigger_environment, discard_unsynced_writes
from tests.faults.recording_proxy import RecordingProxy
from tests.support.leak_checker import DIMENSION, TRACEABLE_MODELS, TraceableRows

# Each is a kind, and the end of the path whose reply it precedes or the file size limit.
FAULTS = [
    ("kill", "/ledger"),
    ("kill", "/upload"),
    ("power_loss", "/ledger"),
    ("power_loss", "/upload"),
    ("coordinator_kill", "/ledger"),
    ("coordinator_kill", "/upload"),
    ("full_disk", 0),
    ("full_disk", 5000),
]


class _MemoryWriter(HistoryWriter):
    def __init__(self, directory):
        super().__init__(directory)
        self.events = []

    def record_event(self, event):
        self.events.append(event)


class TracedFirm:
    """Query q belongs to the client `client-{q // 16}`."""

    def __init__(self, federation, directory):
        self.federation, self.directory = federation, directory
        self.tracer, self.writer = TraceableRows(), _MemoryWriter(directory / "history")
        self.erased_queries, self.query_count, self._log = set(), 0, None
        credentials = federation.admin.add_firm("traced", 100)
        self.proxy = RecordingProxy(credentials.name, credentials.coordinator_urls[0], self.writer)
        self.credentials = msgspec.structs.replace(credentials, coordinator_urls=(self.proxy.url,))
        self.credentials.save(directory / "credentials.json")
        self.log_options = [directory / "log.parquet", "--log-config", directory / "log.toml"]
        self.write_log_config(federation.admin.get_status().embedding_space)

    def write_log_config(self, space, feedback_paths=()):
        text = f'embedding_space = "{space.name}"\nfeedback_paths = {json.dumps(list(map(str, feedback_paths)))}'
        (self.directory / "log.toml").write_text(text)

    def create_rows(self, count):
        self.query_count += count
        return self.tracer.create_rows(range(self.query_count - count, self.query_count))

    def append_rows(self, count):
        self._log = self.create_rows(count) if self._log is None else self._log + self.create_rows(count)
        self._log.write_parquet(self.directory / "log.parquet")

    def send_feedback(self, count):
        rows, node = self.create_rows(count), self.federation.routers[0]
        with RouterClient([node["url"]], token=node["token"]) as client:
            for index, model in enumerate(rows.model.tolist()):
                decision = client.route(rows.embedding[index], allowed_models=[model], client=str(rows.client[index]))
                client.send_feedback(decision.decision_id, float(rows.quality[index]), float(rows.cost[index]))

    def list_uploads(self):
        digests = dict.fromkeys(event.digest for event in self.writer.events if isinstance(event, Upload))
        return [(self.writer.directory / "contents" / digest).read_bytes() for digest in digests]

    def run_command(self, command, *options, fault=(None, None)):
        """Return the exit status and the output. No upload that the command sends may hold an erased query."""
        (kind, argument), state_directory = fault, self.directory / "state"
        argv = [*FEDROUTER_COMMAND, "client", command, *options, "--state-directory", state_directory, "--json"]
        argv += ["--credentials", self.directory / "credentials.json"]
        limit = argument if kind == "full_disk" else "unlimited"
        event_count, control = len(self.writer.events), self.federation.control

        def inject_fault(path):
            if path.endswith(argument):
                self.proxy.before_reply = lambda path: None
                if kind == "coordinator_kill":
                    control.kill("coordinator-0")
                    control.start("coordinator-0")
                    raise ConnectionAbortedError
                process.kill()

        if isinstance(argument, str):
            self.proxy.before_reply = inject_fault
        argv = ["prlimit", f"--fsize={limit}:", *map(str, argv)]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            output = process.communicate()[0]
        assert "Traceback" not in output, output
        assert not isinstance(argument, str) or self.proxy.before_reply is not inject_fault, output
        if kind == "power_loss":
            discard_unsynced_writes(state_directory, random.Random(0))
            get_checkpoint_path(self.credentials).unlink(missing_ok=True)
        for event in self.writer.events[event_count:]:
            assert not isinstance(event, Anomaly), event
            content = (self.writer.directory / "contents" / event.digest).read_bytes()
            assert not self.erased_queries & self.tracer.find_covered_queries(content)
        return process.returncode, output

    def upload_log(self, *options):
        """Upload in the open round, and return the bytes that it counts."""
        exit_status, output = self.run_command("upload", *self.log_options, *options)
        assert exit_status == 0, output
        (entry,) = self.federation.admin.get_manifest().uploads
        assert entry.upload_digest in output
        return (self.writer.directory / "contents" / entry.upload_digest).read_bytes()

    def upload_in_new_round(self, *options, fault=None):
        open_new_round(self.federation.admin)
        if fault:
            self.run_command("upload", *self.log_options, *options, fault=fault)
        return self.upload_log(*options)

    def erase_client(self, index, *options, fault=None):
        options = "--client", f"client-{index}", *options
        if fault:
            kind, argument = fault  # An erasure sends no upload.
            self.run_command("erase", *options, fault=(kind, "/ledger" if argument == "/upload" else argument))
        exit_status, output = self.run_command("erase", *options)
        assert exit_status == 0 or "not_found" in output, output
        self.erased_queries |= set(range(16 * index, 16 * index + 16))


def open_new_round(admin):
    if (latest_round := admin.get_status().latest_round) and not latest_round.is_finished:
        admin.cancel_round(latest_round.round_id)
    admin.open_round()


@pytest.fixture
def create_firm(create_cluster, monkeypatch, tmp_path):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    with contextlib.ExitStack() as stack:

        def create_traced_firm(router_count=0):
            federation = Federation(create_cluster(TRACEABLE_MODELS, dimension=DIMENSION, router_count=router_count))
            if router_count:
                federation.publish_round()
            firm = TracedFirm(federation, tmp_path)
            stack.callback(get_checkpoint_path(firm.credentials).unlink, missing_ok=True)
            return firm

        yield create_traced_firm


@pytest.mark.parametrize("fault", FAULTS, ids=lambda fault: f"{fault[0]}-{str(fault[1]).strip('/')}")
def test_fault_during_the_first_upload_and_the_first_erasure(create_firm, fault):
    firm = create_firm()
    firm.append_rows(130)
    open_new_round(firm.federation.admin)
    firm.run_command("upload", *firm.log_options, fault=fault)
    firm.append_rows(1)
    assert firm.tracer.find_covered_queries(firm.upload_log()) >= set(range(130))
    firm.erase_client(0, fault=fault)
    firm.append_rows(60)
    covered_queries = firm.tracer.find_covered_queries(firm.upload_in_new_round())
    assert min(covered_queries) < 130 < max(covered_queries)
    assert firm.tracer.find_leaks(firm.list_uploads()) == []


@pytest.mark.parametrize("fault", [("kill", "/ledger"), ("power_loss", "/upload")], ids=["kill", "power_loss"])
def test_erasure_follows_a_first_upload_without_a_receipt(create_firm, fault):
    firm = create_firm()
    firm.append_rows(130)
    open_new_round(firm.federation.admin)
    firm.run_command("upload", *firm.log_options, fault=fault)
    firm.erase_client(0, fault=fault)
    firm.append_rows(1)
    assert firm.tracer.find_covered_queries(firm.upload_in_new_round())
    assert firm.tracer.find_leaks(firm.list_uploads()) == []


def test_client_that_is_slower_than_every_round_is_never_counted_and_leaks_nothing(create_firm):
    firm = create_firm()
    admin = firm.federation.admin
    firm.append_rows(130)
    open_new_round(admin)
    firm.proxy.before_reply = lambda path: path.endswith("/ledger") and open_new_round(admin)
    for row_count in (1, 4, 30):
        exit_status, output = firm.run_command("upload", *firm.log_options)
        assert exit_status == 75 and "round_closed" in output, output
        firm.append_rows(row_count)
    assert [overview.upload_count for overview in admin.list_rounds()] == [0] * 10
    firm.proxy.before_reply = lambda path: None
    assert firm.tracer.find_covered_queries(firm.upload_log()) >= set(range(130))
    assert firm.tracer.find_leaks(firm.list_uploads()) == []


def test_feedback_leaks_nothing_across_erasures_and_a_change_of_the_embedder(create_firm):
    firm = create_firm(router_count=1)
    federation, admin = firm.federation, firm.federation.admin
    node_directory = federation.control.directory / "router-0"
    firm.write_log_config(admin.get_status().embedding_space, [node_directory / "feedback"])
    firm.append_rows(96)
    firm.send_feedback(1)
    firm.upload_in_new_round(fault=("power_loss", "/upload"))
    for row_count in (63, 1):
        firm.send_feedback(row_count)
        content = firm.upload_in_new_round()
    assert has_flag(Summary.from_bytes(content).period_sums, SumFlag.ROUTED).any()
    assert firm.tracer.find_covered_queries(content) & set(range(96, 112))
    firm.erase_client(6, "--data-directory", node_directory, fault=("kill", "/ledger"))
    firm.send_feedback(4)
    firm.upload_in_new_round(fault=("kill", "/upload"))
    firm.erase_client(0, "--data-directory", node_directory)
    firm.send_feedback(45)
    firm.upload_in_new_round()

    # The new space has the same vectors, so the sums of both spaces can be subtracted.
    admin.cancel_round()
    admin.change_embedder(NewEmbeddingSpace(space := EmbeddingSpace("second", DIMENSION)))
    firm.write_log_config(space, [node_directory / "feedback"])
    firm.append_rows(21)
    content = firm.upload_in_new_round("--accept-embedding-space", space.name, fault=("power_loss", "/ledger"))
    assert Summary.from_bytes(content).embedding_space == space
    assert firm.tracer.find_leaks(firm.list_uploads()) == []
