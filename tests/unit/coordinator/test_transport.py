"""Failover between coordinator URLs, against small scripted servers."""

import contextlib
import random
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import ConflictError, InvalidInputError, RetryLaterError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.messages import POLL_STREAM_MEDIA_TYPE, NodeState, TablePoll
from fedrouter.http import transport
from fedrouter.http.poll_reply import decode_poll_reply
from fedrouter.http.transport import CoordinatorConnection
from tests.support.cluster import wait_until
from tests.support.coordinator import find_free_port

OK = (200, b"[]")
UNAVAILABLE = (503, b'{"error": {"code": "store_unavailable", "message": "no primary"}}')
CONFLICT = (409, b'{"error": {"code": "round_closed", "message": "sealed"}}')


class ScriptedServer(ThreadingHTTPServer):
    """Sends `replies` in turn and repeats the last. While `is_released` is clear, it holds the replies back."""

    def __init__(self, replies, is_paused):
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.replies, self.is_paused, self.paths, self.probe_count = replies, is_paused, [], 0
        self.is_released = threading.Event()
        if not is_paused:
            self.is_released.set()


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.probe_count += 1
        if self.server.is_paused:
            self.server.is_released.wait()
        self.send_reply(*OK)

    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.server.paths.append(self.path)
        self.server.is_released.wait()
        self.send_reply(*self.server.replies[min(len(self.server.paths), len(self.server.replies)) - 1])

    def send_reply(self, status, body):
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("content-type", "text/html" if body.startswith(b"<html>") else "application/json")
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, *arguments):
        pass


@pytest.fixture
def start_server(monkeypatch):
    monkeypatch.setattr(transport.random, "shuffle", lambda urls: None)
    with contextlib.ExitStack() as stack:

        def start(*replies, is_paused=False):
            server = stack.enter_context(ScriptedServer(replies, is_paused))
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            stack.callback(server.shutdown)
            stack.callback(server.is_released.set)
            return server

        yield start


def create_credentials(*urls):
    return Credentials(role="admin", name="admin", token="token", coordinator_urls=urls, public_key="")


def send_requests(*urls, count=1, retry_seconds=0, timeout_seconds=500):
    with CoordinatorConnection(create_credentials(*urls), retry_seconds) as connection:
        return [connection.send_request("POST", "/x", b"1", timeout_seconds=timeout_seconds) for _ in range(count)]


def test_request_skips_failed_coordinators_and_stays_with_the_one_that_answers(start_server):
    paused, unavailable, healthy = start_server(OK, is_paused=True), start_server(UNAVAILABLE), start_server(OK)
    send_requests(f"http://127.0.0.1:{find_free_port()}", paused.url, unavailable.url, healthy.url, count=3)
    assert [len(server.paths) for server in (paused, unavailable, healthy)] == [1, 1, 3]


def test_connection_returns_to_its_first_coordinator(start_server, monkeypatch):
    monkeypatch.setattr(transport, "FAILBACK_SECONDS", 0)
    monkeypatch.setattr(transport, "PROBE_TIMEOUT_SECONDS", 60)
    restarted, other = start_server(UNAVAILABLE, OK), start_server(OK)
    send_requests(restarted.url, other.url, count=3)
    assert (len(restarted.paths), len(other.paths)) == (3, 1)


def test_members_of_a_failed_coordinator_spread_over_the_others(start_server, monkeypatch):
    monkeypatch.setattr(transport, "random", random.Random(1))
    monkeypatch.setattr(transport, "PROBE_TIMEOUT_SECONDS", 60)
    servers, failover_ports = [start_server(UNAVAILABLE), start_server(OK), start_server(OK)], set()
    for _ in range(20):
        servers[0].paths.clear()
        (response,) = send_requests(*(server.url for server in servers))
        if servers[0].paths:
            failover_ports.add(response.url.port)
    assert failover_ports == {server.server_port for server in servers[1:]}


@pytest.mark.parametrize("content", [b"", b"\n\n", b"\n{"])
def test_incomplete_poll_stream_confirms_nothing(content):
    headers, request = {"content-type": POLL_STREAM_MEDIA_TYPE}, httpx.Request("POST", "/v1/tables/poll")
    with pytest.raises(RetryLaterError, match="/v1/tables/poll returned"):
        decode_poll_reply(httpx.Response(200, headers=headers, content=content, request=request))


def test_slow_reply_of_a_ready_coordinator_is_not_duplicated(start_server, monkeypatch):
    monkeypatch.setattr(transport, "PROBE_TIMEOUT_SECONDS", 60)
    slow, other = start_server(OK), start_server(OK)
    slow.is_released.clear()
    threading.Thread(target=lambda: wait_until(lambda: slow.probe_count >= 2) and slow.is_released.set()).start()
    send_requests(slow.url, other.url)
    assert (len(slow.paths), len(other.paths)) == (1, 0)


def test_late_reply_counts_when_no_other_coordinator_answers(start_server):
    paused, unavailable = start_server(OK, is_paused=True), start_server(UNAVAILABLE)
    threading.Thread(target=lambda: wait_until(lambda: unavailable.paths) and paused.is_released.set()).start()
    assert send_requests(paused.url, unavailable.url)[0].status_code == 200
    assert len(paused.paths) == 1


def test_rejection_is_final(start_server):
    rejecting, other = start_server(CONFLICT), start_server(OK)
    with pytest.raises(ConflictError) as error:
        send_requests(rejecting.url, other.url, retry_seconds=60)
    assert (error.value.code, other.paths) == ("round_closed", [])


def test_outage_reports_the_coordinators_explanation(start_server):
    urls = start_server(UNAVAILABLE).url, start_server(OK, is_paused=True).url, f"http://127.0.0.1:{find_free_port()}"
    with pytest.raises(RetryLaterError, match="no primary") as error:
        send_requests(*urls, timeout_seconds=3)
    assert (error.value.code, error.value.exit_status) == ("store_unavailable", 75)


def test_admin_retry_repeats_its_request_id(start_server):
    server = start_server(UNAVAILABLE, (502, b"<html>"), OK)
    with AdminClient(create_credentials(server.url)) as client:
        assert client.list_firms() == client.list_firms() == []
    assert "?request_id=" in server.paths[0]
    assert server.paths[0] == server.paths[1] == server.paths[2] != server.paths[3]


@pytest.mark.parametrize("url", ["http://coordinator.example", "127.0.0.1:8600", "https://", "http://127.0.0.1:port"])
def test_unsafe_or_malformed_url_is_refused(url):
    with pytest.raises(InvalidInputError, match="coordinator_url"):
        transport.parse_coordinator_url(url)


@pytest.mark.parametrize("no_proxy", ["fd00::/8,127.0.0.1", "[::1], 127.0.0.1"])
def test_proxy_variables_work_or_give_a_clear_error(start_server, monkeypatch, no_proxy):
    for name, value in {"no_proxy": no_proxy, "https_proxy": "", "all_proxy": "socks4://127.0.0.1:1"}.items():
        monkeypatch.setenv(name, value)
    assert send_requests(start_server(OK).url)[0].status_code == 200
    CoordinatorConnection(create_credentials("https://127.0.0.1:8600")).close()
    with pytest.raises(InvalidInputError, match="ALL_PROXY"):
        CoordinatorConnection(create_credentials("https://coordinator.example"))


def test_silent_poll_moves_to_the_next_coordinator_without_a_probe(start_server):
    paused, healthy = start_server(OK, is_paused=True), start_server(OK)
    with CoordinatorConnection(create_credentials(paused.url, healthy.url), retry_seconds=0) as connection:
        poll = TablePoll("node", None, 500, NodeState(node_id="1"))
        connection.send_request("POST", "/v1/tables/poll", poll, timeout_seconds=500)
    assert (len(paused.paths), len(healthy.paths), paused.probe_count) == (1, 1, 0)


@pytest.mark.parametrize("http_status", [200, 302, 403, 404, 502])
def test_reply_of_a_proxy_without_a_backend_is_an_outage(start_server, http_status):
    proxy, healthy = start_server((http_status, b"<html>no backend</html>")), start_server(OK)
    assert send_requests(proxy.url, healthy.url)[0].url.port == healthy.server_port
    with pytest.raises(RetryLaterError, match=f"http_status={http_status}"):
        send_requests(proxy.url)
