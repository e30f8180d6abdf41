"""The HTTP state machine on a fake transport, so that tests control every read boundary and the clock."""

import asyncio
import atexit
import itertools
import re
import select
import socket

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.errors import AuthenticationError
from fedrouter.http.server import bodies
from fedrouter.http.server.application import Endpoint, HttpLimits, ServerState
from fedrouter.http.server.messages import encode_reply
from fedrouter.http.server.protocol import HttpProtocol

_EMPTY_SOCKET = socket.socket()
atexit.register(_EMPTY_SOCKET.close)


class EchoApplication:
    """`/deferred` replies at the next flush, `/reserved` later still, like the routing queue, and others at once."""

    def __init__(self):
        self.deferred_replies = []
        self.ordered_replies = []
        self.reserved_replies = []
        self.is_overloaded = False

    def resolve_endpoint(self, head):
        if head.path == b"/private":
            raise AuthenticationError("no token")
        if head.path == b"/ordered":
            return Endpoint(self.defer_request, 1000, is_ordered=True)
        return Endpoint(self.handle_request, 1000, self.handle_request if head.path == b"/buffer" else None)

    def handle_request(self, connection, head, body):
        if body == b"crash":
            raise ValueError("secret query")
        if head.path in (b"/deferred", b"/reserved"):
            self.deferred_replies.append((connection, body, head.path == b"/reserved"))
        else:
            connection.send_reply(encode_reply(200, bytes(body)))

    def defer_request(self, connection, head, body):
        connection.defer_reply()
        self.ordered_replies.append((connection, body))

    def finish_replies(self):
        while self.ordered_replies:
            connection, body = self.ordered_replies.pop(0)
            connection.finish_reply(encode_reply(200, body))
        self.flush_replies()
        while self.reserved_replies:
            connection, body = self.reserved_replies.pop(0)
            connection.write_reserved_reply(encode_reply(200, body))

    def flush_replies(self):
        while self.deferred_replies:
            connection, body, is_reserved = self.deferred_replies.pop(0)
            if is_reserved:
                connection.reserve_reply()
                self.reserved_replies.append((connection, body))
            else:
                connection.write(encode_reply(200, body))

    def shed_requests(self, request_count):
        return encode_reply(503, b"") * request_count * self.is_overloaded

    def count_error(self, http_status):
        pass


class Client:
    """The transport of one connection."""

    def __init__(self, state=None):
        self.state = state or ServerState(EchoApplication(), HttpLimits())
        self.output, self.is_closed, self.is_reading, self.unread_size = b"", False, True, 0
        self.connection = self.protocol = HttpProtocol(self.state)
        self.max_output_size = None
        self.connection.connection_made(self)

    def send(self, *parts):
        for part in filter(None, parts):
            while part and self.protocol is not self.connection:
                size = min(len(part), len(buffer := self.protocol.get_buffer(-1)))
                buffer[:size], part = part[:size], part[size:]
                self.protocol.buffer_updated(size)
            if part:
                self.connection.data_received(part)
        self.state.application.flush_replies()
        return self

    def advance_clock(self, seconds):
        for _ in range(seconds):
            self.state.seconds += 1
            self.connection.check_deadline()

    def get_replies(self):
        replies, rest = [], self.output
        while rest:
            head, _, rest = rest.partition(b"\r\n\r\n")
            size = int(match[1]) if (match := re.search(rb"Length: (\d+)", head)) else 0
            replies.append((int(head[9:12]), rest[:size]))
            rest = rest[size:]
        return replies

    def get_statuses(self):
        return [status for status, _ in self.get_replies()]

    def write(self, content):
        assert not self.is_closed
        self.output += content
        if self.max_output_size is not None and len(self.output) > self.max_output_size:
            self.protocol.pause_writing()

    def get_extra_info(self, name):
        return _EMPTY_SOCKET

    def get_protocol(self):
        return self.protocol

    def set_protocol(self, protocol):
        self.protocol = protocol

    def close(self):
        self.is_closed = True

    abort = write_eof = close

    def is_closing(self):
        return self.is_closed

    def can_write_eof(self):
        return True

    def get_write_buffer_size(self):
        return self.unread_size

    def pause_reading(self):
        self.is_reading = False

    def resume_reading(self):
        self.is_reading = True


def encode_request(body, path=b"/deferred", headers=b"", is_chunked=False):
    if is_chunked:
        chunks = b"".join(b"%x;name=value\r\n%b\r\n" % (len(part), part) for part in (body[:3], body[3:]) if part)
        head = b"POST %b HTTP/1.1\r\nHost: a\r\n%bTransfer-Encoding: chunked\r\n\r\n" % (path, headers)
        return head + chunks + b"0\r\n\r\n"
    return b"POST %b HTTP/1.1\r\nHost: a\r\n%bContent-Length: %d\r\n\r\n%b" % (path, headers, len(body), body)


BODIES = st.lists(st.sampled_from([b"\r\n", b"\r\n\r\n", b"0", b"x", encode_request(b"smuggled")]), max_size=4)
PATHS = st.sampled_from([b"/deferred", b"/now", b"/buffer", b"/ordered", b"/reserved"])


@pytest.fixture(autouse=True, scope="module")
def receive_small_bodies_into_buffers():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bodies, "MIN_BUFFER_BODY_SIZE", 2)
        yield


@settings(derandomize=True, deadline=None, max_examples=400)
@given(
    st.lists(st.tuples(BODIES.map(b"".join), PATHS, st.booleans()), max_size=6),
    st.lists(st.integers(0, 600), max_size=40),
)
def test_pipelined_replies_are_in_order_at_any_read_boundaries(requests, offsets):
    stream = b"".join(encode_request(body, path, is_chunked=is_chunked) for body, path, is_chunked in requests)
    offsets = [0, *sorted(offsets), len(stream)]
    client = Client().send(*(stream[start:end] for start, end in itertools.pairwise(offsets)))
    client.state.application.finish_replies()
    assert client.get_replies() == [(200, body) for body, _, _ in requests]
    assert client.state.buffered_size == 0


@settings(derandomize=True, deadline=None, max_examples=600)
@given(st.booleans(), st.lists(st.tuples(st.integers(0, 150), st.integers(0, 3), st.binary(max_size=3)), max_size=3))
def test_mutated_request_is_answered_or_times_out(is_chunked, edits):
    stream = bytearray(encode_request(b"hello", is_chunked=is_chunked) * 2)
    for start, size, replacement in edits:
        stream[start : start + size] = replacement
    client = Client().send(bytes(stream))
    client.advance_clock(125)
    assert client.is_closed
    assert set(client.get_statuses()) <= {200, 400, 408, 413}


@pytest.mark.parametrize(
    ("content", "expected_status"),
    [
        (b"POST /private HTTP/1.1\r\nHost: a\r\nContent-Length: 999\r\nExpect: 100-continue\r\n\r\n", 401),
        (b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1001\r\n\r\n", 413),
        (encode_request(b"x" * 1001, is_chunked=True), 413),
        (b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip, chunked\r\n\r\n", 501),
        (b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nExpect: nothing\r\n\r\n", 417),
        (b"GET / HTTP/1.1\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\nHost : a\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\n Host: a\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\nHost: a\r\nName: folded\r\n value\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\nHost: a\rName: b\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\nHost: a\0\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\nHost: a\n\nGET / HTTP/1.1\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1, 1\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 18446744073709551617\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding:\r\n\r\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\nx\n0\n\n", 400),
        (b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nxyz0\r\n\r\n", 400),
        (b"GET /\r\nHost: a\r\n\r\n", 400),
        (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 400),
        (b"GET / HTTP/1.1\nHost: a\n\n", 400),
        (b"\x16\x03\x01\x02\x00\x01", 400),
        (b"GET / HTTP/1.1\r\nHost: a\r\nCookie: " + b"x" * 20000, 431),
    ],
)
def test_bad_request_is_refused_after_earlier_replies_and_ends_the_connection(content, expected_status):
    client = Client().send(encode_request(b"first") + content, encode_request(b"ignored"))
    assert client.get_statuses() == [200, expected_status]
    assert client.is_closed and client.state.buffered_size == 0


def test_continue_is_sent_before_the_body_and_after_earlier_replies():
    request = encode_request(b"body", headers=b"Expect: 100-continue\r\n")
    client = Client().send(encode_request(b"first") + request[:-4])
    assert client.get_statuses() == [200, 100]
    assert client.send(b"body").get_replies()[-1] == (200, b"body")


def test_shed_requests_keep_their_order_and_the_connection():
    client, request = Client(), encode_request(b"body")
    client.connection.data_received(request)
    client.state.application.is_overloaded = True
    assert client.send(request * 3 + request[:-1], request[-1:]).get_statuses() == [200, 503, 503, 503, 200]


@pytest.mark.parametrize(("path", "expected_status"), [(b"/now", 200), (b"/private", 401)])
def test_reply_to_head_has_no_body(path, expected_status):
    output = Client().send(encode_request(b"body", path).replace(b"POST", b"HEAD")).output
    assert output.startswith(b"HTTP/1.1 %d" % expected_status)
    assert re.search(rb"\r\nDate: \w{3}, .* GMT\r\n.*Content-Length: [1-9]\d*\r\n\r\n\Z", output, re.DOTALL)


def test_absolute_target_empty_header_and_trailer_are_accepted():
    request = encode_request(b"body", b"http://a/now?b", b"Empty:\r\n", is_chunked=True)
    assert Client().send(b"\r\n" + request[:-2] + b"Host: b\r\n\r\n").get_replies() == [(200, b"body")]


def test_request_that_is_not_pipelined_is_never_shed():
    first, request = Client(), encode_request(b"body")
    first.send(request).state.application.is_overloaded = True
    assert Client(first.state).send(request[:9], request[9:], request).get_statuses() == [200, 200]


def test_pipelined_requests_of_an_ordered_endpoint_overlap_and_others_wait():
    client, request = Client(), encode_request(b"a", b"/ordered")
    client.send(request * 2, request + encode_request(b"b", b"/now") + request)
    assert (len(client.state.application.ordered_replies), client.output, client.is_reading) == (3, b"", False)
    client.state.application.finish_replies()
    assert (b"".join(body for _, body in client.get_replies()), client.is_reading) == (b"aaaba", True)


def test_deferred_reply_is_sent_after_the_client_shuts_down_its_output():
    client = Client().send(encode_request(b"a", b"/ordered"))
    assert client.connection.eof_received()
    client.state.application.finish_replies()
    assert (client.get_replies(), client.is_closed) == ([(200, b"a")], True)


def test_deferred_reply_to_a_closed_transport_is_dropped():
    client = Client().send(encode_request(b"a", b"/ordered") * 2)
    client.close()
    client.state.application.finish_replies()
    assert client.output == b""


def test_long_pipeline_yields_to_other_connections():
    async def count_replies():
        client, request = Client(), encode_request(b"a", b"/now")
        counts = [(len(client.send(request, request * 300).get_replies()), client.is_reading)]
        for _ in range(2):
            await asyncio.sleep(0)
            counts.append((len(client.get_replies()), client.is_reading))
        return counts

    assert asyncio.run(count_replies()) == [(129, False), (257, False), (301, True)]


def test_status_without_a_standard_phrase_is_encoded():
    assert encode_reply(529, b"").startswith(b"HTTP/1.1 529 \r\n")


@pytest.mark.parametrize("is_chunked", [False, True])
def test_offer_to_upgrade_is_ignored(is_chunked):
    headers = b"Connection: Upgrade, HTTP2-Settings\r\nHTTP2-Settings: AAEAAEAA\r\nUpgrade: h2c\r\n"
    request = encode_request(b"body", headers=headers, is_chunked=is_chunked)
    assert Client().send(request, request).get_replies() == [(200, b"body")] * 2


@pytest.mark.parametrize("cause", ["header", "version", "shutdown"])
def test_last_reply_announces_the_close(cause):
    client, request = Client(), encode_request(b"last", headers=b"Connection: close\r\n" * (cause == "header"))
    client.state.is_stopping = cause == "shutdown"
    client.send(request.replace(b"1.1", b"1.0") if cause == "version" else request + request)
    assert client.get_replies() == [(200, b"last")]
    assert client.is_closed and b"Connection: close" in client.output


@pytest.mark.parametrize(("prefix", "timeout_seconds"), [(b"POST /", 10), (encode_request(b"x" * 900)[:-900], 60)])
def test_slow_sender_cannot_extend_the_total_timeout(prefix, timeout_seconds):
    client = Client().send(prefix)
    for _ in range(timeout_seconds):
        client.send(b"x").advance_clock(1)
    assert not client.is_closed
    client.advance_clock(1)
    assert client.get_statuses() == [408]


def test_empty_lines_do_not_keep_an_unauthenticated_connection_open():
    client = Client()
    for _ in range(12):
        client.send(b"\r\n").advance_clock(1)
    assert client.is_closed


def test_idle_connection_is_closed_without_a_reply():
    client = Client().send(encode_request(b"a"))
    client.advance_clock(120)
    assert not client.is_closed
    client.advance_clock(1)
    assert client.is_closed and client.get_statuses() == [200]


@pytest.mark.parametrize("is_stopping", [False, True])
def test_request_that_arrives_before_the_idle_check_is_answered(is_stopping):
    """On a real socket, which the event loop has not read since the request arrived."""

    async def fetch_replies(client_socket, server_socket):
        loop, state, replies = asyncio.get_running_loop(), ServerState(EchoApplication(), HttpLimits()), []
        transport, connection = await loop.connect_accepted_socket(lambda: HttpProtocol(state), server_socket)
        for body in (b"first", b"second"):
            client_socket.send(encode_request(body, b"/now"))
            if replies:
                assert select.select([server_socket], [], [], 60)[0]
                state.seconds += state.limits.idle_timeout_seconds + 1
                connection.close_if_idle() if is_stopping else connection.check_deadline()
            replies.append((await loop.sock_recv(client_socket, 1000)).partition(b"\r\n\r\n")[2])
        transport.close()
        return replies

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        client.setblocking(False)
        assert uvloop.run(fetch_replies(client, listener.accept()[0])) == [b"first", b"second"]


def test_client_that_does_not_read_is_paused():
    client = Client()
    client.connection.pause_writing()
    assert not client.is_reading
    client.connection.resume_writing()
    assert client.is_reading


def test_pipelined_requests_wait_while_the_write_buffer_is_full():
    async def run_client():
        client = Client()
        client.max_output_size = 300
        reply_count = len(client.send(encode_request(b"body", b"/now") * 50).get_replies())
        client.advance_clock(60)
        client.max_output_size = None
        client.protocol.resume_writing()
        await asyncio.sleep(0)
        return reply_count, client.get_replies(), client.is_reading

    assert asyncio.run(run_client()) == (3, [(200, b"body")] * 50, True)


def test_connections_and_buffered_bodies_are_bounded():
    state = ServerState(EchoApplication(), HttpLimits(max_buffered_size=1000, max_connection_count=2))
    request = encode_request(b"x" * 700)
    first, second, third = Client(state).send(request[:-1]), Client(state).send(request[:-1]), Client(state)
    assert (first.send(b"x").get_statuses(), second.get_statuses(), third.get_statuses()) == ([200], [503], [503])


def test_failure_of_a_handler_reveals_nothing_and_keeps_the_connection(caplog):
    client = Client().send(encode_request(b"crash"), encode_request(b"next"))
    assert client.get_statuses() == [500, 200]
    assert b"secret" not in client.output and "secret" not in caplog.text


@pytest.mark.parametrize("last_body", [b"", b"a" * 1001], ids=["head", "whole"])
def test_head_with_another_length_is_not_parsed_again_but_is_checked(last_body):
    client, template = Client(), b"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\nX: y\r\n\r\n%b"
    client.send(template % (1, b"a"))
    client.state.application.resolve_endpoint = None
    client.send(template % (3, b"abc"), template % (0, b""), template % (1001, last_body))
    assert client.get_replies()[:3] == [(200, b"a"), (200, b"abc"), (200, b"")]
    assert client.get_statuses()[3:] == [413]


@pytest.mark.parametrize("ending", ["close_header", "end_of_input", "malformed_request", "shutdown"])
def test_connection_ends_only_after_its_reserved_replies(ending):
    headers = b"Connection: close\r\n" * (ending == "close_header")
    client = Client().send(encode_request(b"1", b"/reserved"), encode_request(b"2", b"/reserved", headers))
    if ending == "end_of_input":
        assert client.connection.eof_received()
    elif ending == "malformed_request":
        client.send(b"\0\r\n\r\n")
    client.connection.close_if_idle()
    client.advance_clock(200)
    assert (client.output, client.is_closed) == (b"", False)
    client.state.application.finish_replies()
    if ending == "shutdown":
        client.connection.close_if_idle()
    assert client.get_replies()[:2] == [(200, b"1"), (200, b"2")] and client.is_closed
    assert client.get_statuses()[2:] == [400] * (ending == "malformed_request")
    assert client.output.rpartition(b"HTTP/1.1")[2].count(b"Connection: close") == client.output.count(b": close")
    assert (b"Connection: close" in client.output) == (ending in ("close_header", "malformed_request"))


def test_reserved_reply_for_a_client_that_has_left_is_discarded():
    client = Client().send(encode_request(b"1", b"/reserved"), encode_request(b"2", b"/now"))
    client.close()
    client.connection.connection_lost(None)
    client.state.application.finish_replies()
    assert client.output == b""
