"""POST requests to one URL: the request head, the connection pool, TLS and forward proxies."""

import asyncio
import base64
import socket
import ssl
from collections.abc import Mapping

import aiohappyeyeballs
import httptools
from yarl import URL

from fedrouter.http.client.connection import KEEPALIVE_SECONDS, ClientConnection
from fedrouter.http.client.reply import HttpReply

# After this time the host's next address is tried too (RFC 8305).
_NEXT_ADDRESS_DELAY_SECONDS = 0.25
# The transport writes a single buffer with less work, which pays for copying a body of this size.
_MAX_COPIED_SIZE = 16 << 10
# A server's kernel answers these probes however slow its reply is, so only a lost machine or link fails, after 60 s.
PROBE_OPTIONS = {socket.TCP_KEEPIDLE: 20, socket.TCP_KEEPINTVL: 5, socket.TCP_KEEPCNT: 8}


def encode_headers(headers: Mapping[str, str]) -> bytes:
    """Return complete header lines. No name or value may contain a line break."""
    return "".join(map("%s: %s\r\n".__mod__, headers.items())).encode()


class HttpClient:
    """It follows no redirect, keeps no cookie and repeats no request. Each event loop has its own connections.

    `tls_context` verifies both the server and an https:// proxy.
    """

    def __init__(self, url: URL, tls_context: ssl.SSLContext, proxy: URL | None = None) -> None:
        self._url, self._tls_context, self._proxy = url, tls_context, proxy
        self._idle_connections_by_loop: dict[asyncio.AbstractEventLoop, dict[ClientConnection, None]] = {}
        headers = {"host": str(url.host_port_subcomponent), "user-agent": "fedrouter", "accept-encoding": "identity"}
        target = url.raw_path_qs
        if proxy is not None and url.scheme == "http":
            target, headers = f"{url.origin()}{target}", headers | _create_proxy_headers(proxy)
        self._head_start = f"POST {target} HTTP/1.1\r\n".encode() + encode_headers(headers)

    def post(self, header_lines: bytes, body: bytes, timeout_seconds: float, may_reuse: bool = True) -> HttpReply:
        """Start the request, so that the caller can work until it reads the reply."""
        loop, pools = asyncio.get_running_loop(), self._idle_connections_by_loop
        head = b"%b%bcontent-length: %d\r\n\r\n" % (self._head_start, header_lines, len(body))
        parts = (head, body) if len(body) > _MAX_COPIED_SIZE else (head + body,)
        while may_reuse and (idle_connections := pools.get(loop)):
            if not (connection := idle_connections.popitem()[0]).is_closing():
                connection.send_requests(parts, [reply := HttpReply(connection, timeout_seconds)])
                break
        else:
            for closed_loop in [other for other in list(pools) if other.is_closed()]:
                pools.pop(closed_loop, None)
            connection = _create_connection(pools.setdefault(loop, {}))
            connection.connect_and_send(self._connect, parts, reply := HttpReply(connection, timeout_seconds))
        connection.set_timeout(timeout_seconds)
        return reply

    async def close(self) -> None:
        """Close the idle connections of the running event loop."""
        for connection in list(self._idle_connections_by_loop.pop(asyncio.get_running_loop(), ())):
            connection.close()
        await asyncio.sleep(0)  # A transport closes its socket in the loop's next iteration.

    async def _connect(self, connection: ClientConnection) -> asyncio.Transport:
        loop, url = asyncio.get_running_loop(), self._proxy or self._url
        addresses = await loop.getaddrinfo(url.raw_host, url.port, type=socket.SOCK_STREAM)
        stream = await aiohappyeyeballs.start_connection(addresses, happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_SECONDS)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in PROBE_OPTIONS.items():
            stream.setsockopt(socket.IPPROTO_TCP, option, value)
        handshake = _TunnelHandshake() if self._proxy is not None and self._url.scheme == "https" else None
        protocol = handshake or connection
        transport = connection.socket_transport = (await loop.create_connection(lambda: protocol, sock=stream))[0]
        try:
            if url.scheme == "https":
                transport = await self._start_tls(transport, protocol, url)
            if handshake is not None:
                await self._open_tunnel(transport, handshake, url)
                transport = await self._start_tls(transport, connection, self._url)
        except BaseException:
            connection.socket_transport.abort()
            raise
        return transport

    async def _start_tls(self, transport: asyncio.Transport, protocol: asyncio.Protocol, url: URL) -> asyncio.Transport:
        if transport.is_closing():
            raise ConnectionError("the connection closed before the TLS handshake")
        loop = asyncio.get_running_loop()
        tls_transport = await loop.start_tls(transport, protocol, self._tls_context, server_hostname=url.raw_host)
        if tls_transport is None:
            raise ConnectionError("the connection closed after the TLS handshake")
        return tls_transport

    async def _open_tunnel(self, transport: asyncio.Transport, handshake: "_TunnelHandshake", proxy: URL) -> None:
        authority = f"{self._url.host_subcomponent}:{self._url.port}"
        headers = encode_headers({"host": authority} | _create_proxy_headers(proxy))
        transport.write(b"CONNECT %b HTTP/1.1\r\n%b\r\n" % (authority.encode(), headers))
        await handshake.end_event.wait()
        if not 200 <= handshake.status < 300:
            raise ConnectionError(f"the proxy replied to CONNECT with status={handshake.status or None}")


class _TunnelHandshake(asyncio.Protocol):
    """Reads the head of a proxy's reply to CONNECT. `status` stays 0 if there is none."""

    def __init__(self) -> None:
        self.status, self.end_event = 0, asyncio.Event()
        self._parser = httptools.HttpResponseParser(self)

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.end_event.set()

    def connection_lost(self, error: Exception | None) -> None:
        self.end_event.set()

    def on_headers_complete(self) -> None:
        self.status = self._parser.get_status_code()
        self.end_event.set()


def _create_connection(idle_connections: dict[ClientConnection, None]) -> ClientConnection:
    """Return a connection that keeps itself in `idle_connections` between requests."""

    def keep_connection(connection: ClientConnection) -> None:
        if connection.has_unsent_data():  # A server may reply before it has read the whole request.
            connection.close()
        else:
            connection.set_timeout(KEEPALIVE_SECONDS)
            idle_connections[connection] = None

    return ClientConnection(keep_connection, lambda connection: idle_connections.pop(connection, None))


def _create_proxy_headers(proxy: URL) -> dict[str, str]:
    if proxy.user is None:
        return {}
    credentials = base64.b64encode(f"{proxy.user}:{proxy.password or ''}".encode()).decode()
    return {"proxy-authorization": f"Basic {credentials}"}
