"""A stand-in for the coordinator's poll endpoint, and a routing node in a real process."""

import contextlib
import dataclasses
import errno
import http.server
import json
import os
import signal
import subprocess
import sys
import threading
import time
from unittest import mock

import httpx
import msgspec
import numpy as np
import psutil

from fedrouter.embedders import fetch_embedder_files
from fedrouter.embedders.text_encryption import DigestDecryptor, get_key_directory
from fedrouter.errors import NotFoundError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.key_files import load_keys
from fedrouter.formats.messages import TablePoll
from fedrouter.formats.signatures import derive_public_key, generate_private_key
from fedrouter.policy.table.blend import Blend, BlendHeader
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.feedback.decision_ids import decrypt_token
from tests.support.cluster import wait_until
from tests.support.samples import add_input_costs, add_tasks, change_table, create_table_data

TOKEN = "test-token"


def create_embeddings(row_count, dimension=256, seed=0):
    return np.random.default_rng(seed).normal(size=(row_count, dimension)).astype(np.float32)


def create_blend(table, seed=0):
    """Return a blend in which the first model always fails and the second always succeeds."""
    queries = quantize_embeddings(create_embeddings(2000, table.embedding_space.dimension, seed))
    model_indices, costs = np.resize(np.uint8([0, 1]), 2000), np.full(2000, 0.01, "f4")
    header = BlendHeader(table.models, table.embedding_space)
    return Blend(header, queries, model_indices, model_indices.astype("f4"), costs)


def fail_writing(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


def read_feedback_rows(data_directory):
    paths = sorted((data_directory / "feedback").glob("*.jsonl"))
    return [json.loads(line) for path in paths for line in path.read_bytes().splitlines() if line.strip()]


def decrypt_text_records(data_directory, rows):
    """Return the text digest and the whole excerpt of each feedback row."""
    decryptor = DigestDecryptor(load_keys(get_key_directory(data_directory)))
    values = (decryptor.decrypt_digests(row["encrypted_digests"] or "") for row in rows)
    return [(digest, (row["excerpt"] or "") + names) for row, (digest, names) in zip(rows, values, strict=True)]


def list_readable_ids(keys, decision_ids):
    """Return those of `decision_ids` that one of `keys` decrypts."""
    readable_ids = []
    for decision_id in decision_ids:
        with contextlib.suppress(NotFoundError):
            readable_ids += [decision_id] * bool(decrypt_token(keys, *parse_decision_id(decision_id)))
    return readable_ids


class TablePublisher:
    """Serves whatever bytes a test publishes, also ones that a real coordinator would never send."""

    def __init__(self, directory):
        self.private_key = generate_private_key()
        self.tables = {}
        self.file_paths = {}
        self.status = None
        self.polls = []
        self.is_available, self.refusal = True, (503, b"")
        self.clock_offset_seconds = self.delay_seconds = 0
        self._latest = (0, b"")
        self._condition = threading.Condition()
        publisher = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                poll = msgspec.json.decode(self.rfile.read(int(self.headers["content-length"])), type=TablePoll)
                time.sleep(publisher.delay_seconds)
                self.send_reply(*publisher._answer_poll(poll))

            def do_GET(self):
                if self.path == "/v1/federation" and publisher.status:
                    self.send_reply(200, msgspec.json.encode(publisher.status))
                    return
                path = publisher.file_paths.get(self.path.removeprefix("/v1/files/"))
                self.send_reply(*((200, path.read_bytes()) if path else (404, b"")))

            def send_reply(self, status, content):
                self.send_response(status)
                self.send_header("content-length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

            def date_time_string(self):
                return super().date_time_string(time.time_ns() / 1e9 + publisher.clock_offset_seconds)

            def log_message(self, *arguments):
                pass

        self._server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self._server.handle_error = lambda *arguments: None
        threading.Thread(target=self._server.serve_forever, args=(0.02,), daemon=True).start()
        self.credentials = Credentials(
            role="node",
            name="node",
            token="node-token",
            coordinator_urls=(f"http://127.0.0.1:{self._server.server_port}",),
            public_key=derive_public_key(self.private_key),
        )
        self.credentials_path = directory / "credentials.json"
        self.credentials.save(self.credentials_path)

    def publish_table(self, version, embedder=None, is_uncertain=False, tasks=(), **arguments):
        """With `is_uncertain`, most requests that may explore do so. Otherwise only a few percent do."""
        data = create_table_data(version, seed=version, **arguments)
        if tasks:
            data = add_tasks(data, tasks)
        if is_uncertain:
            data = change_table(data, quality_margins=0.15)
        if embedder is not None:
            self.file_paths |= fetch_embedder_files(embedder)
            header = msgspec.structs.replace(data.header, embedder=embedder, embedding_space=embedder.embedding_space)
            data = add_input_costs(dataclasses.replace(data, header=header))
        content = data.to_bytes(self.private_key)
        self.tables[version] = RoutingTable.from_bytes(content)
        self.publish_bytes(version, content)
        return self.tables[version]

    def publish_bytes(self, version, content):
        with self._condition:
            self._latest = (version, content)
            self._condition.notify_all()

    def set_available(self, is_available):
        with self._condition:
            self.is_available = is_available
            self._condition.notify_all()

    def wait_for_polls(self, count=2):
        """Wait until the node has handled at least `count - 1` further replies."""
        expected_count = len(self.polls) + count
        wait_until(lambda: len(self.polls) >= expected_count)

    def close(self):
        self.set_available(False)
        self._server.shutdown()
        self._server.server_close()

    def _answer_poll(self, poll):
        served_version = poll.served_table.version if poll.served_table else 0
        with self._condition:
            self.polls.append(poll)
            self._condition.wait_for(
                lambda: self._latest[0] > served_version or not self.is_available, min(poll.wait_seconds, 0.3)
            )
            if not self.is_available:
                return self.refusal
            return (200, self._latest[1]) if self._latest[0] > served_version else (204, b"")


class RouterProcess:
    """`fedrouter router serve` in its own process group. A restart keeps the port and the directories."""

    def __init__(self, publisher, directory, *arguments):
        directory.mkdir(exist_ok=True)
        self.data_directory, self.floor_directory = directory / "data", directory / "floor"
        self.log_path = directory / "router.log"
        (directory / "token").write_text(TOKEN)
        self.command = [sys.executable, "-m", "fedrouter", "router", "serve", "--json", *map(str, arguments)]
        self.command += [f"--credentials={publisher.credentials_path}", f"--token-file={directory / 'token'}"]
        self.command += [f"--data-directory={self.data_directory}", f"--floor-directory={self.floor_directory}"]
        self.port = 0
        self.process = None

    def start(self):
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [*self.command, f"--port={self.port}"], stdout=subprocess.PIPE, stderr=log, start_new_session=True
            )
        with self.process.stdout as output:
            line = output.readline()
        assert b'"url"' in line, (line, self.log_path.read_text())
        self.url = json.loads(line)["url"]
        self.port = httpx.URL(self.url).port
        return self

    def send_signal(self, number):
        os.killpg(self.process.pid, number)

    def kill(self):
        if self.process is not None and self.process.poll() is None:
            self.send_signal(signal.SIGKILL)
            self.process.wait()

    def list_children(self):
        return psutil.Process(self.process.pid).children()

    def send_request(self, method, path, **arguments):
        headers = {"authorization": f"Bearer {TOKEN}", **arguments.pop("headers", {})}
        with httpx.Client(verify=False, trust_env=False, timeout=60) as client:
            return client.request(method, self.url + path, headers=headers, **arguments)

    def route(self, embedding, **fields):
        return self.send_request("POST", "/v1/route", json={"embedding": np.asarray(embedding).tolist(), **fields})

    def get_version(self):
        """Return None while the node is not ready."""
        return self.send_request("GET", "/readyz").json().get("table_version")

    def wait_for_version(self, version):
        wait_until(lambda: self.get_version() == version)
        return self

    def get_metric(self, name):
        lines = self.send_request("GET", "/metrics").text.splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"fedrouter_router_{name} "))


@contextlib.contextmanager
def stall_function(owner, name):
    """Block every call of the function `name` of `owner` until the block ends. Fail if the block waits for one."""

    def call_after_stall(*arguments):
        resume_event.wait()
        return function(*arguments)

    function, resume_event = getattr(owner, name), threading.Event()
    (timer := threading.Timer(30, resume_event.set)).start()
    try:
        with mock.patch.object(owner, name, call_after_stall):
            yield
        assert not resume_event.is_set(), f"the block waited for {name}"
    finally:
        timer.cancel()
        resume_event.set()
