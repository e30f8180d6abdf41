"""The asyncio client against servers that send exact bytes. The gateway runs it on uvloop, and LiteLLM on either."""

import asyncio
import contextlib
import itertools
import socket
import ssl
from random import Random
from types import SimpleNamespace
from unittest import mock

import pytest
import trustme
import uvloop
from yarl import URL

from fedrouter.http.client import ConnectError, HttpClient, TransferError
from fedrouter.http.client.connection import ClientConnection
from tests.support.connect_proxy import run_connect_proxy
from tests.support.mock_upstream import run_mock_upstream
from tests.support.sockets import drop_packets

OK_REPLY = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
# Tests wait for this to expire. It also limits connecting, which took over 1 s on busy cores.
SHORT_TIMEOUT_SECONDS = 5
CHUNKED_HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
NO_TRUST_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


@pytest.fixture(params=[asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def run(request):
    return request.param


@contextlib.asynccontextmanager
async def serve_replies(*replies):
    """Yield a client and the request heads by connection. A reply is a list of bytes to send, delays and "close"."""
    pending_replies, heads = list(replies), []

    async def handle_connection(reader, writer):
        heads.append(connection_heads := [])
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError), contextlib.closing(writer):
            while True:
                connection_heads.append(await reader.readuntil(b"\r\n\r\n"))
                for step in pending_replies.pop(0):
                    if step == "close":
                        return
                    writer.write(step) if isinstance(step, bytes) else await asyncio.sleep(step)

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
        url = URL.build(scheme="http", host="127.0.0.1", port=server.sockets[0].getsockname()[1], path="/v1")
        client = HttpClient(url, NO_TRUST_CONTEXT)
        client.server_url = url
        yield client, heads
        await client.close()


async def fetch_body(client, timeout_seconds=30, body=b""):
    with contextlib.closing(client.post(b"", body, timeout_seconds)) as reply:
        return await reply.read_body()


@pytest.mark.parametrize(
    ("steps", "is_reused"),
    [
        ([OK_REPLY], True),
        ([b"HTTP/1.1 103 Early Hints\r\nLink: x\r\n\r\n", 0.01, OK_REPLY], True),
        ([CHUNKED_HEAD, b"1\r\no\r\n", 0.01, b"1\r\nk\r\n0\r\n\r\n"], True),
        ([b"HTTP/1.0 200 OK\r\n\r\no", 0.01, b"k", "close"], False),
        ([b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok"], False),
        # The next request must not take this surplus reply for its own.
        ([OK_REPLY + b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nno"], False),
    ],
)
def test_framing_and_connection_reuse(run, steps, is_reused):
    async def check():
        async with serve_replies(steps, [OK_REPLY]) as (client, heads):
            assert [await fetch_body(client), await fetch_body(client)] == [b"ok", b"ok"]
        assert len(heads) == (1 if is_reused else 2)

    run(check())


@pytest.mark.parametrize(
    ("steps", "expected_message"),
    [
        (["close"], "closed before the end"),
        ([OK_REPLY[:-1], "close"], "closed before the end"),
        ([CHUNKED_HEAD, b"2\r\nok\r\n", "close"], "closed before the end"),
        ([b"SSH-2.0\r\n"], "not valid HTTP"),
        ([OK_REPLY[:-1]], "timeout"),
    ],
)
def test_incomplete_reply_raises_and_is_not_repeated(run, steps, expected_message):
    async def check():
        async with serve_replies(steps, [OK_REPLY]) as (client, heads):
            with pytest.raises(TransferError, match=expected_message) as caught:
                await fetch_body(client, SHORT_TIMEOUT_SECONDS if expected_message == "timeout" else 30)
            assert not isinstance(caught.value, ConnectError)
            assert await fetch_body(client) == b"ok"
        assert list(map(len, heads)) == [1, 1]

    run(check())


def test_abandoned_reply_does_not_reach_the_next_request(run):
    async def check():
        async with serve_replies([CHUNKED_HEAD, 0.05, b"2\r\nno\r\n0\r\n\r\n"], [OK_REPLY]) as (client, _):
            with contextlib.closing(client.post(b"", b"", 30)) as reply:
                await reply.read_head()
            assert await fetch_body(client) == b"ok"

    run(check())


def test_time_of_a_slow_reader_does_not_count_toward_the_timeout(run):
    async def check():
        size = 8 << 20
        steps = [b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % size, bytes(size)]
        async with serve_replies(steps) as (client, _):
            reply = client.post(b"", b"", SHORT_TIMEOUT_SECONDS)
            await reply.read_head()
            await asyncio.sleep(SHORT_TIMEOUT_SECONDS + 0.5)
            assert await reply.read_body() == bytes(size)

    run(check())


def test_idle_connection_expires(run, monkeypatch):
    async def check():
        async with serve_replies([OK_REPLY], [OK_REPLY]) as (client, heads):
            await fetch_body(client)
            await asyncio.sleep(0.2)
            await fetch_body(client)
        assert len(heads) == 2

    monkeypatch.setattr("fedrouter.http.client.client.KEEPALIVE_SECONDS", 0.05)
    run(check())


def test_plain_request_through_a_proxy_names_the_whole_url(run):
    async def check():
        async with serve_replies([OK_REPLY]) as (proxy, heads):
            proxy_url = proxy.server_url.with_user("a").with_password("b")
            client = HttpClient(URL("http://models.test:81/v1?x=1"), NO_TRUST_CONTEXT, proxy_url)
            assert await fetch_body(client) == b"ok"
            await client.close()
        assert heads[0][0].startswith(b"POST http://models.test:81/v1?x=1 HTTP/1.1\r\nhost: models.test:81\r\n")
        assert b"\r\nproxy-authorization: Basic YTpi\r\n" in heads[0][0]

    run(check())


def test_tunnel_verifies_the_server_and_reports_each_failure(run):
    authority, server_context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("models.test").configure_cert(server_context)
    authority.configure_trust(client_context := ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))

    async def check():
        url, proxy_url = URL(f"https://models.test:{server.port}/v1"), URL(proxy.url)
        for client, expected_message in (
            (HttpClient(url, NO_TRUST_CONTEXT, proxy_url), "CERTIFICATE_VERIFY_FAILED"),
            (HttpClient(URL(server.url), client_context), "IP address mismatch"),
            (HttpClient(url, client_context, proxy_url.with_password("wrong")), "status=407"),
            (HttpClient(url, client_context, proxy_url.with_port(closed_port.getsockname()[1])), "Errno"),
        ):
            with pytest.raises(ConnectError, match=expected_message):
                await fetch_body(client)
        client = HttpClient(url, client_context, proxy_url)
        for _ in range(2):
            assert b"one two" in await fetch_body(client, body=b'{"model": "secret-model"}')
        await client.close()

    with (
        run_mock_upstream(server_context) as server,
        run_connect_proxy("models.test", server.port) as proxy,
        socket.socket() as closed_port,
    ):
        closed_port.bind(("127.0.0.1", 0))
        run(check())
    assert len(server.requests) == 2 and b"secret-model" not in proxy.tunneled_bytes
    assert not any("proxy-authorization" in headers for headers, _ in server.requests)


@pytest.mark.parametrize("seed", range(20))
def test_relay_gets_chunks_only_from_their_size_line(seed):
    """The reads cut the stream anywhere, and a chunk's content looks like a chunk."""

    def relay_chunks(data):
        assert offset in chunk_offsets
        if is_consumed := data in chunks:
            parts.append(data.partition(b"\r\n")[2][:-2])
            relayed_chunks.append(data)
        return b"" if is_consumed else data

    async def feed_reads():
        nonlocal offset
        connection = ClientConnection(lambda _: None, lambda _: None)
        connection.replies.append(reply := mock.Mock(headers={}, parts=[], buffered_size=0))
        connection.data_received(CHUNKED_HEAD)
        for offset, end in itertools.pairwise([*sorted(read_offsets), None]):
            connection.set_relay(relay)
            connection.data_received(body[offset:end])
        reply.finish.assert_called_once_with(None)
        return b"".join(parts + reply.parts)

    random, parts, relayed_chunks, offset = Random(seed), [], [], 0
    contents = [random.choice((b"a\n", b"2\r\na\n\r\n", b"\n" * 17)) for _ in range(60)]
    chunks = [b"%x\r\n%b\r\n" % (len(content), content) for content in contents]
    body, chunk_offsets = b"".join(chunks) + b"0\r\n\r\n", list(itertools.accumulate(map(len, chunks), initial=0))
    read_offsets = {0, *random.sample(chunk_offsets, 50), *random.sample(range(len(body)), 60)}
    relay = SimpleNamespace(relay_chunks=relay_chunks, relay_part=lambda part: parts.append(part) or b"")
    assert asyncio.run(feed_reads()) == b"".join(contents) and relayed_chunks


def test_call_fails_if_its_server_is_lost_but_not_if_it_is_slow(monkeypatch):
    """The slow server replies only after the other call, which began later, has failed."""

    async def handle_connection(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(OK_REPLY[:-1])  # This also acknowledges the request.
        writers.put_nowait(writer)

    async def check():
        async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
            client = HttpClient(URL(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/v1"), NO_TRUST_CONTEXT)
            slow_call, slow_writer = asyncio.create_task(fetch_body(client, 60)), await writers.get()
            lost_call, lost_writer = asyncio.create_task(fetch_body(client, 30)), await writers.get()
            drop_packets(lost_writer.get_extra_info("socket"))
            with pytest.raises(TransferError) as caught:
                await lost_call
            slow_writer.write(OK_REPLY[-1:])
            assert not caught.value.is_timeout and await slow_call == b"ok"
            slow_writer.close(), lost_writer.close(), await client.close()

    options = {socket.TCP_KEEPIDLE: 1, socket.TCP_KEEPINTVL: 1, socket.TCP_KEEPCNT: 2}
    monkeypatch.setattr("fedrouter.http.client.client.PROBE_OPTIONS", options)
    writers = asyncio.Queue()
    uvloop.run(check())
