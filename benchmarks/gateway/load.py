"""A load generator on raw sockets, whose own cost is small beside a proxy's. It checks every reply."""

import itertools
import json
import selectors
import socket
import time
from typing import NamedTuple

import httptools

# The `openai` client's headers.
_HEADER_LINES = (
    "host: 127.0.0.1\r\naccept-encoding: gzip, deflate\r\nconnection: keep-alive\r\naccept: application/json\r\n"
    "content-type: application/json\r\nuser-agent: OpenAI/Python 3.80.0\r\nx-stainless-lang: python\r\n"
    "x-stainless-package-version: 3.80.0\r\nx-stainless-os: Linux\r\nx-stainless-arch: x64\r\n"
    "x-stainless-runtime: CPython\r\nx-stainless-runtime-version: 3.11.7\r\nx-stainless-async: false\r\n"
    "x-stainless-retry-count: 0\r\nx-stainless-read-timeout: 600\r\n"
)
_request_numbers = itertools.count()


def encode_head(path, token):
    """Return the head up to its content-length line."""
    return f"POST {path} HTTP/1.1\r\n{_HEADER_LINES}authorization: Bearer {token}\r\n".encode()


def encode_request(path, token, fields):
    return encode_head(path, token), json.dumps(fields).encode()


class Call(NamedTuple):
    """`requests` are sent in rotation."""

    port: int
    requests: list[tuple[bytes, bytes]]
    expected_parts: list[bytes]


class Connection:
    def __init__(self, call):
        self.socket = socket.create_connection(("127.0.0.1", call.port))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.TCP_NODELAY, 1)
        self._call = call
        self._parser = httptools.HttpResponseParser(self)

    def send_request(self):
        self._chunks, self._is_complete = [], False
        number = next(_request_numbers)
        head_start, body = self._call.requests[number % len(self._call.requests)]
        # Real requests differ in their length, so a server cannot reuse the whole head of an earlier one.
        body += b" " * (number % 4096)
        self.socket.sendall(b"%bcontent-length: %d\r\n\r\n%b" % (head_start, len(body), body))

    def receive_data(self):
        """Return whether the reply is complete."""
        if not (data := self.socket.recv(1 << 18)):
            raise ConnectionError("the server closed the connection")
        self._parser.feed_data(data)
        if self._is_complete:
            body = b"".join(self._chunks)
            if self._parser.get_status_code() != 200 or not all(part in body for part in self._call.expected_parts):
                raise AssertionError(f"wrong reply: status={self._parser.get_status_code()} body={body[:500]}")
        return self._is_complete

    def on_body(self, chunk):
        self._chunks.append(chunk)

    def on_message_complete(self):
        self._is_complete = True


def measure_latencies(call, rate, seconds):
    """Return each request's ms from its scheduled send time to its last byte, in an open loop at `rate` per second.

    A request takes a new connection if earlier ones occupy all others. The generator polls without sleeping, so that
    its own wake-up is not measured.
    """
    latencies, sent_count, indices_by_connection = [0.0] * round(rate * seconds), 0, {}
    with selectors.DefaultSelector() as selector:

        def open_connection():
            connection = Connection(call)
            return selector.register(connection.socket, selectors.EVENT_READ, connection).data

        idle_connections, start_time = [open_connection()], time.perf_counter() + 0.05
        while sent_count < len(latencies) or indices_by_connection:
            scheduled_time = start_time + sent_count / rate
            if sent_count < len(latencies) and time.perf_counter() >= scheduled_time:
                connection = idle_connections.pop() if idle_connections else open_connection()
                connection.send_request()
                indices_by_connection[connection], sent_count = sent_count, sent_count + 1
            elif time.perf_counter() > scheduled_time + 120:
                raise TimeoutError("no reply for 120 s")
            for key, _ in selector.select(0):
                if key.data.receive_data():
                    index = indices_by_connection.pop(key.data)
                    latencies[index] = 1000 * (time.perf_counter() - start_time - index / rate)
                    idle_connections.append(key.data)
        for key in list(selector.get_map().values()):
            key.fileobj.close()
    return latencies


def measure_throughput(call, seconds, connection_count=16):
    """Return requests per second in a closed loop. Requests in progress at the deadline finish and count."""
    with selectors.DefaultSelector() as selector:
        connections = [Connection(call) for _ in range(connection_count)]
        start_time, reply_count = time.perf_counter(), 0
        for connection in connections:
            selector.register(connection.socket, selectors.EVENT_READ, connection)
            connection.send_request()
        while selector.get_map():
            if not (events := selector.select(60)):
                raise TimeoutError("no reply for 60 s")
            for key, _ in events:
                if key.data.receive_data():
                    reply_count += 1
                    if time.perf_counter() < start_time + seconds:
                        key.data.send_request()
                    else:
                        selector.unregister(key.fileobj).fileobj.close()
        return reply_count / (time.perf_counter() - start_time)
