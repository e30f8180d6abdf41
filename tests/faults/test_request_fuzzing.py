"""Damaged, oversized, slow and unauthorized requests to the coordinator and the routing node of a local cluster."""

import contextlib
import json
import re
import socket
import time
from pathlib import Path

import httpx
import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedrouter.errors import AuthorizationError
from fedrouter.formats.messages import PROTOCOL_HEADERS
from tests.faults.federation import DIMENSION, Federation, connect_to, encode_request_head, read_until_closed
from tests.faults.mutations import FUZZ_SETTINGS, mutate_bytes, mutate_container, mutate_json
from tests.support.cluster import run_cluster

MARKER = "PRIVILEGEDTEXT"
EMBEDDING = [0.731942 + index for index in range(DIMENSION)]
OPTIONS = {"cost_weight": 10, "allowed_models": ["small"], "min_quality": 0, "max_cost": 1, "min_table_version": 1}
ROUTER_BODIES = {
    "/v1/route": {"embedding": EMBEDDING, **OPTIONS},
    "/v1/route/batch": {"embeddings": [EMBEDDING, EMBEDDING], **OPTIONS},
    "/v1/feedback": {"decision_id": "0-0", "quality": 0.5, "cost": 0.01},
}
PROOF = {"version": 1, "digest": "0" * 64, "signature": "AAAA"}
RECEIPT = {"round_id": 1, "firm_id": "firm-0", "upload_digest": "0" * 64, "credited_weight": 1, "signature": "AAAA"}
COORDINATOR_BODIES = {
    "/v1/ledger": {"expected_sequence": 0, "new_sequence": 1, "ledger_digest": "0" * 64, "latest_receipt": RECEIPT},
    "/v1/progress": {"known": {"round_id": 1, "table_version": 1}, "wait_seconds": 0},
    "/v1/tables/poll": {"node_name": "node", "served_table": PROOF, "wait_seconds": 0, "node": {"node_id": "1"}},
    "/v1/admin/members/add": {"members": [{"role": "node", "name": "x", "token_digest": "1" * 64}]},
    "/v1/admin/members/revoke": {"role": "node", "name": "x"},
    "/v1/admin/firms/set-weight": {"name": "absent", "sample_weight": 5},
    "/v1/admin/models/set-price": {"name": "small", "factor": 1, "effective_time_ms": 5},
    "/v1/admin/rounds/get": {"round_id": 1},
    "/v1/admin/rounds/list": {"limit": 5},
    "/v1/admin/tables/republish": {"version": 1},
}


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    """A served table and an open round. No test may crash a process or make it log a traceback or the marker."""
    with run_cluster(tmp_path_factory.mktemp("fuzzing") / "cluster", dimension=DIMENSION) as cluster:
        federation = Federation(cluster, [800] * 4)
        federation.publish_round()
        federation.report = federation.admin.open_round()
        with httpx.Client(headers=PROTOCOL_HEADERS, trust_env=False, timeout=60) as federation.http:
            yield federation
        for process in cluster.processes:
            assert federation.control.is_running(process.name)
            assert not re.search(f"Traceback|worker exited|{MARKER}", Path(process.log_path).read_text())


def get_endpoint(federation, path):
    """Return the base URL and a token that may call `path`."""
    if path in ROUTER_BODIES:
        return federation.routers[0]["url"], federation.routers[0]["token"]
    credentials = federation.admin.credentials if "/admin/" in path else federation.firms[0]
    return federation.cluster.coordinator_urls[0], credentials.token


def check_response(response):
    if not response.is_success:
        error = response.json()["error"]
        assert response.status_code < 500 or error["code"] == "table_too_old", error
        assert "731942" not in error["message"]


@FUZZ_SETTINGS
@given(st.data())
def test_damaged_json_body_gets_a_json_reply(federation, data):
    path, body = data.draw(st.sampled_from([*ROUTER_BODIES.items()] * 3 + [*COORDINATOR_BODIES.items()]))
    content = data.draw(mutate_json(body).map(json.dumps) | mutate_bytes(json.dumps(body).encode()))
    url, token = get_endpoint(federation, path)
    check_response(federation.http.post(url + path, content=content, headers={"authorization": f"Bearer {token}"}))


@FUZZ_SETTINGS
@given(st.data())
def test_refused_upload_changes_nothing(federation, data):
    firm, round_id = federation.firms[0], federation.report.round_id
    content = federation.encode_summary(firm, federation.report, centroid_count=2)
    manifest = federation.admin.get_manifest(round_id)
    response = federation.http.put(
        f"{federation.cluster.coordinator_urls[0]}/v1/rounds/{round_id}/upload",
        content=data.draw(mutate_bytes(content) | mutate_container(content)),
        headers={"authorization": f"Bearer {firm.token}"},
    )
    check_response(response)
    if response.is_success:
        # Without a new round, every later example would be refused as a conflict before its validation.
        federation.admin.cancel_round(round_id)
        federation.report = federation.admin.open_round()
    else:
        assert federation.admin.get_manifest(round_id) == manifest


@FUZZ_SETTINGS
@given(st.data())
def test_damaged_http_message_ends_with_a_reply_or_a_close(federation, data):
    path = data.draw(st.sampled_from(["/v1/route", "/v1/route/batch", "/v1/tables/poll"]))
    url, token = get_endpoint(federation, path)
    body = json.dumps({**ROUTER_BODIES, **COORDINATOR_BODIES}[path]).encode()
    plain_head = encode_request_head("POST", path, token, len(body))
    chunked_head = re.sub(rb"Content-Length: \d+", b"Expect: 100-continue\r\nTransfer-Encoding: chunked", plain_head)
    requests = [(plain_head, body), (chunked_head, b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body))]
    head, content = data.draw(st.sampled_from(requests))
    with connect_to(url) as connection:
        with contextlib.suppress(OSError):
            connection.sendall(data.draw(st.just(head) | mutate_bytes(head)) + data.draw(mutate_bytes(content)))
            connection.sendall(plain_head + body)
            connection.shutdown(socket.SHUT_WR)
        assert b"HTTP/1.1 500" not in read_until_closed(connection)
    assert federation.get_served_version()


@pytest.mark.parametrize("path", ["/v1/route", "/v1/route/batch", "/v1/rounds/1/upload", "/v1/ledger"])
@pytest.mark.parametrize(
    ("token", "body_size", "expected_status"), [("valid", 2**30, 413), ("", 99, 401), ("x", 99, 401)]
)
def test_request_is_refused_before_its_body_is_sent(federation, path, token, body_size, expected_status):
    url, valid_token = get_endpoint(federation, path)
    with connect_to(url) as connection:
        method = "PUT" if path.endswith("upload") else "POST"
        connection.sendall(encode_request_head(method, path, valid_token if token == "valid" else token, body_size))
        assert connection.recv(12) == b"HTTP/1.1 %d" % expected_status


@pytest.mark.parametrize("path", ["/v1/route", "/v1/ledger"])
def test_endless_header_is_refused(federation, path):
    with connect_to(get_endpoint(federation, path)[0]) as connection, pytest.raises(ConnectionError):
        connection.sendall(f"POST {path} HTTP/1.1\r\nX: ".encode())
        for _ in range(600):
            connection.sendall(b"a" * 65536)
            time.sleep(0.05)


def test_connection_that_sends_one_header_byte_at_a_time_is_closed(federation):
    with contextlib.ExitStack() as stack:
        urls = [get_endpoint(federation, path)[0] for path in ("/v1/route", "/v1/ledger")]
        connections = {stack.enter_context(connect_to(url)) for url in urls}
        for byte in b"POST /" + b"a" * 120:
            for connection in list(connections):
                try:
                    connection.send(bytes([byte]))
                except ConnectionError:
                    connections.remove(connection)
            time.sleep(0.5 if connections else 0)
        assert not connections


@pytest.mark.parametrize("path", ROUTER_BODIES)
def test_error_does_not_quote_query_text(federation, path):
    url, token = get_endpoint(federation, path)
    body, headers = ROUTER_BODIES[path], {"authorization": f"Bearer {token}"}
    bodies = [MARKER, {**body, MARKER: 1}, *({**body, name: value} for name in body for value in (MARKER, [MARKER]))]
    for content in bodies:
        assert MARKER not in federation.http.post(url + path, json=content, headers=headers).text


def test_firm_can_neither_read_nor_replace_the_upload_of_another(federation):
    owner, other = federation.firms[1:3]
    report, url = federation.report, federation.cluster.coordinator_urls[0]
    content = federation.encode_summary(owner, report)
    with pytest.raises(AuthorizationError):
        federation.send_upload(other, report, content)
    receipt = federation.send_upload(owner, report, content)
    for body in (content, federation.encode_summary(owner, report, seed=1)):
        with pytest.raises(AuthorizationError):
            federation.send_upload(other, report, body)

    document = federation.http.get(f"{url}/openapi.json").json()
    paths = [
        path.format(round_id=report.round_id, version=report.round_id, digest=receipt.upload_digest)
        for path in document["paths"]
    ]
    for path in [*paths, "/metrics", "/console", f"/console/rounds/{report.round_id}"]:
        for method in ("GET", "POST", "DELETE"):
            response = federation.http.request(method, url + path, headers={"authorization": f"Bearer {other.token}"})
            assert not (response.is_success and ("/admin/" in path or "/console" in path)), path
            for secret in (owner.name.encode(), receipt.upload_digest.encode(), content[-64:]):
                assert secret not in response.content, path
    entries = msgspec.to_builtins(federation.admin.get_manifest(report.round_id).uploads)
    assert [(entry["firm_id"], entry["upload_digest"]) for entry in entries] == [(owner.name, receipt.upload_digest)]
