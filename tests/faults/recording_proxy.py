"""An HTTP proxy between one party and one coordinator, which records uploads and tables and can fail the link."""

import contextlib
import dataclasses
import enum
import re
import threading
import time

import httpx
import msgspec

from fedrouter.errors import RetryLaterError
from fedrouter.formats.admin_messages import ADD_MODEL, RETIRE_MODEL, SET_CONTEXT_SIZE, SET_PRICE
from fedrouter.formats.messages import PollReply, RepeatedUpload, TablePoll
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import decode_table
from fedrouter.formats.table_patch import apply_patch
from fedrouter.http.poll_reply import TablePatch, decode_poll_reply
from fedrouter.http.transport import decode_error_reply
from tests.faults.history import Anomaly, PoolChange, TableRead, Upload
from tests.faults.json_server import QuietHandler, ThreadedServer
from tests.faults.node_requests import create_tls_context

_UPLOAD_PATH = re.compile(r"/v1/rounds/(\d+)/upload")
_POOL_CHANGE_PATHS = (ADD_MODEL.path, RETIRE_MODEL.path, SET_PRICE.path, SET_CONTEXT_SIZE.path)
_HOP_HEADERS = {"host", "connection", "content-length", "transfer-encoding", "content-encoding", "date", "server"}
_UPSTREAM_TIMEOUT = httpx.Timeout(90, connect=1.5)


class LinkFault(enum.Enum):
    # Requests and replies are held, and delivered late when the link is connected again.
    PARTITIONED = enum.auto()
    # Requests take effect, and their connections are closed in place of a reply.
    LOSING_REPLIES = enum.auto()


class _Handler(QuietHandler):
    def forward_request(self):
        proxy, size = self.server, int(self.headers.get("content-length", 0))
        body = self.rfile.read(size)
        self.close_connection = True
        if len(body) < size:
            return
        receive_time = time.monotonic()
        proxy.wait_while_partitioned()
        headers = {name: value for name, value in self.headers.items() if name.lower() not in _HOP_HEADERS}
        response = proxy.exchange(self.command, self.path, headers, body, receive_time)
        proxy.before_reply(self.path)
        proxy.wait_while_partitioned()
        if response is None or LinkFault.LOSING_REPLIES in proxy.faults:
            return
        self.send_response(response.status_code)
        for name, value in response.headers.items():
            if name not in _HOP_HEADERS:
                self.send_header(name, value)
        self.send_header("content-length", str(len(response.content)))
        self.end_headers()
        self.wfile.write(response.content)
        self.close_connection = False

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = forward_request  # noqa: N815


class RecordingProxy(ThreadedServer):
    """An upload is recorded as the coordinator answered it, even if the reply is then lost."""

    def __init__(self, party_name, coordinator_url, writer, marker="", ca_certificate=None, listener=None):
        """`listener` is (host, port, TLS context) for a party on another machine. The default is loopback."""
        host, port, server_context = listener or ("127.0.0.1", 0, None)
        super().__init__((host, port), _Handler)
        if server_context:
            self.socket = server_context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.party_name = party_name
        self.coordinator_url = coordinator_url
        self.url = f"{'https' if server_context else 'http'}://{host}:{self.server_port}"
        self.faults = []
        self.before_reply = lambda path: None
        self.pending_upload_count = 0
        self._table_paths = {}  # By the digest in the proof.
        self._writer, self._marker, self._lock = writer, marker.encode(), threading.Lock()
        self._client = httpx.Client(
            base_url=coordinator_url,
            verify=create_tls_context(ca_certificate),
            trust_env=False,
            timeout=_UPSTREAM_TIMEOUT,
        )
        threading.Thread(target=self.serve_forever, args=(None,), daemon=True).start()

    def wait_while_partitioned(self):
        while LinkFault.PARTITIONED in self.faults:
            time.sleep(0.02)

    def exchange(self, method, path, headers, body, receive_time):
        """Return the coordinator's response, or None if there is none."""
        upload_match, response = _UPLOAD_PATH.fullmatch(path), None
        if self._marker and self._marker in f"{path}{headers}".encode() + body:
            self._record_anomaly(f"{self.party_name} sent query text in {method} {path}")
        with self._lock:
            self.pending_upload_count += bool(upload_match)
        start_time = time.monotonic()
        with contextlib.suppress(httpx.RequestError):
            response = self._client.request(method, path, headers=headers, content=body)
        times = {"start_time": start_time, "end_time": time.monotonic()}
        if upload_match:
            record_upload = self._record_upload if method == "PUT" else self._record_repeated_upload
            record_upload(int(upload_match[1]), body, response, times | {"delay_seconds": start_time - receive_time})
            with self._lock:
                self.pending_upload_count -= 1
        elif response is not None and response.status_code == 200 and path == "/v1/tables/poll":
            if not self._record_table(response, body, headers, times):
                return None
        elif path.startswith(_POOL_CHANGE_PATHS) and (response is None or not response.is_client_error):
            self._record_pool_change(path, msgspec.json.decode(body), times)
        if response is not None and response.status_code == 500:
            self._record_anomaly(f"{method} {path} returned http_status=500: {response.text[:200]}")
        return response

    def _record_pool_change(self, path, fields, times):
        if path.startswith(SET_PRICE.path):
            attribute, value = "price_factor", fields["factor"]
        elif path.startswith(SET_CONTEXT_SIZE.path):
            attribute, value = "context_tokens", fields["context_tokens"]
        else:
            attribute, value = "is_in_pool", path.startswith(ADD_MODEL.path)
        self._writer.record_event(PoolChange(attribute=attribute, value=value, **times))

    def _record_table(self, response, poll_body, headers, times):
        """Record the table that a poll returned. For a delta, that is the table which the coordinator holds.

        Return False for a patch whose parent is out of reach. It must not arrive, because its table has no record.
        """
        if isinstance(content := decode_poll_reply(response), PollReply):
            if (delta := content.delta) is None or not (content := self._fetch_table(delta.proof.version, headers)):
                return True
            if decode_table(content)[1] != delta.proof:
                self._record_anomaly(f"the delta of table version={delta.proof.version} has another digest")
        elif isinstance(content, TablePatch):
            served = msgspec.json.decode(poll_body, type=TablePoll).served_table
            path = self._table_paths.get(served.digest)
            parent = path.read_bytes() if path else self._fetch_table(served.version, headers)
            if not parent or decode_table(parent)[1].digest != served.digest:
                return False
            content = apply_patch(decode_table(parent)[0].arrays, content.content)
        proof, digest = decode_table(content)[1], self._writer.record_content(content)
        self._table_paths[proof.digest] = self._writer.directory / "contents" / digest
        self._writer.record_event(TableRead(version=proof.version, digest=digest, **times))
        return True

    def _fetch_table(self, version, headers):
        with contextlib.suppress(httpx.HTTPError):
            return self._client.get(f"/v1/tables/{version}", headers=headers).raise_for_status().content

    def _record_upload(self, round_id, body, response, times):
        outcome = {}
        if response is not None and response.is_success:
            outcome["receipt"] = msgspec.json.decode(response.content, type=Receipt)
        elif response is not None:
            error = decode_error_reply(response.status_code, response.content)
            outcome["refusal_code"] = None if isinstance(error, RetryLaterError) else error.code
        digest = self._writer.record_content(body)
        self._writer.record_event(Upload(firm_id=self.party_name, round_id=round_id, digest=digest, **outcome, **times))

    def _record_repeated_upload(self, round_id, body, response, times):
        """Record the bytes that the request stands for, from this proxy's own record of the earlier upload."""
        if response is not None and b'"upload_missing"' in response.content:
            return
        request = msgspec.json.decode(body, type=RepeatedUpload)
        fields = {"ledger_sequence": request.ledger_sequence, "latest_receipt": request.latest_receipt}
        earlier = Summary.from_bytes(
            (self._writer.directory / "contents" / request.latest_receipt.upload_digest).read_bytes()
        )
        content = dataclasses.replace(earlier, round_id=round_id, **fields).to_bytes()
        if compute_digest(content) != request.upload_digest:
            self._record_anomaly(f"{self.party_name} repeated an upload with other content in round_id={round_id}")
        self._record_upload(round_id, content, response, times | {"is_repeated": True})

    def _record_anomaly(self, description):
        self._writer.record_event(Anomaly(description=description, end_time=time.monotonic()))
