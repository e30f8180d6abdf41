"""A reply that a poller reads ends as it would in the event loop, and its connection returns there."""

import asyncio
import contextlib
import socket
import ssl
import struct
from random import Random
from types import SimpleNamespace

import pytest
import trustme
import uvloop
from yarl import URL

from fedrouter.http.client import HttpClient, SocketPoller, TransferError
from tests.support.connect_proxy import run_connect_proxy

CHUNKED_HEAD, UNFRAMED_HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", b"HTTP/1.1 200 OK\r\n\r\n"
CONTENT = Random(0).randbytes(3 << 20)


@pytest.fixture(scope="module")
def authority():
    return trustme.CA()


@contextlib.asynccontextmanager
async def open_client(authority, scheme, has_proxy=False):
    """Yield a function that starts a request and returns its reply and the server's writer, and a relay."""
    server_context, client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    authority.issue_cert("127.0.0.1").configure_cert(server_context)
    authority.configure_trust(client_context)
    writers, poller, loop = asyncio.Queue(), SocketPoller(), asyncio.get_running_loop()
    relay = SimpleNamespace(poller=poller, relay_chunks=lambda data: data, relay_part=lambda part: part)

    async def handle_connection(reader, writer):
        with contextlib.suppress(asyncio.IncompleteReadError, OSError), contextlib.closing(writer):
            while await reader.readuntil(b"\r\n\r\n"):
                writers.put_nowait(writer)

    async def start_request(head):
        reply = client.post(b"", b"", 60)
        (writer := await writers.get()).write(head)
        await reply.read_head()
        writer.write(b"1\r\na\r\n" if head == CHUNKED_HEAD else b"a")
        assert await reply.read_chunk(relay) == b"a" and len(poller) == 1
        return reply, writer

    loop.add_reader(poller, poller.read_sockets, 1)
    tls_context = server_context if scheme == "https" else None
    async with (
        asyncio.timeout(60),
        await asyncio.start_server(handle_connection, "127.0.0.1", ssl=tls_context) as server,
    ):
        port = server.sockets[0].getsockname()[1]
        with run_connect_proxy("127.0.0.1", port) if has_proxy else contextlib.nullcontext() as proxy:
            url = URL.build(scheme=scheme, host="127.0.0.1", port=port)
            client = HttpClient(url, client_context, proxy and URL(proxy.url))
            yield start_request, relay
            await client.close()
    assert len(poller) == 0


async def read_rest(reply, relay):
    parts = []
    while part := await reply.read_chunk(relay):
        parts.append(part)
    return b"".join(parts)


@pytest.mark.parametrize(("scheme", "has_proxy"), [("http", False), ("https", False), ("https", True)])
def test_slow_reader_gets_the_whole_reply_and_the_connection_is_reused(authority, scheme, has_proxy):
    async def check():
        async with open_client(authority, scheme, has_proxy) as (start_request, relay):
            reply, writer = await start_request(CHUNKED_HEAD)
            writer.write(b"%x\r\n%b\r\n0\r\n\r\n" % (len(CONTENT), CONTENT))
            while len(relay.poller):  # The reply's buffer fills, which pauses the reading.
                await asyncio.sleep(0.001)
            assert reply.buffered_size < len(CONTENT) and await read_rest(reply, relay) == CONTENT
            reply, next_writer = await start_request(CHUNKED_HEAD)
            assert next_writer is writer
            reply.close()

    uvloop.run(check())


@pytest.mark.parametrize("scheme", ["http", "https"])
@pytest.mark.parametrize("head", [CHUNKED_HEAD, UNFRAMED_HEAD])
@pytest.mark.parametrize("is_reset", [False, True])
def test_only_an_orderly_close_ends_a_body_without_framing(authority, scheme, head, is_reset):
    async def check():
        async with open_client(authority, scheme) as (start_request, relay):
            reply, writer = await start_request(head)
            if is_reset:
                linger = struct.pack("ii", 1, 0)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            writer.transport.abort() if is_reset else writer.close()
            is_complete = head == UNFRAMED_HEAD and not is_reset
            with contextlib.nullcontext() if is_complete else pytest.raises(TransferError):
                assert await read_rest(reply, relay) == b""

    uvloop.run(check())


def test_closed_transport_gets_nothing_of_the_next_socket_with_its_descriptor():
    """The kernel gives a new socket the lowest free descriptor."""

    class Receiver(asyncio.Protocol):
        pass

    async def open_transport(reads):
        protocol, (stream, sender) = Receiver(), socket.socketpair()
        protocol.data_received = reads.append
        transport = (await asyncio.get_running_loop().create_connection(lambda: protocol, sock=stream))[0]
        return transport, sender, poller.add_transport(transport, transport.abort)

    async def check():
        old_transport, sender, remove_old_transport = await open_transport(old_reads := [])
        with sender:
            sender.send(b"old")
            old_transport.abort()
        while old_transport.get_protocol() is not None:
            await asyncio.sleep(0)
        await asyncio.sleep(0)
        transport, sender, _ = await open_transport(reads := [])
        with sender, contextlib.closing(transport):
            remove_old_transport()
            sender.send(b"new")
            assert (poller.read_sockets(2), old_reads, reads) == (1, [], [b"new"])

    poller = SocketPoller()
    uvloop.run(check())
