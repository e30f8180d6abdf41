"""A load generator on raw sockets, whose own cost is small beside a proxy's. It checks every reply."""

import json
import selectors
import socket
import statistics
import time

import httptools


def encode_request(path, token, fields):
    body = json.dumps(fields).encode()
    head = f"POST {path} HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer {token}\r\n"
    return f"{head}content-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n".encode() + body


class Connection:
    def __init__(self, port, request, expected_parts):
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.TCP_NODELAY, 1)
        self._request, self._expected_parts = request, expected_parts
        self._parser = httptools.HttpResponseParser(self)

    def send_request(self):
        self._chunks, self._is_complete = [], False
        self.socket.sendall(self._request)

    def receive_data(self):
        """Return whether the reply is complete."""
        if not (data := self.socket.recv(1 << 18)):
            raise ConnectionError("the server closed the connection")
        self._parser.feed_data(data)
        if self._is_complete:
            body = b"".join(self._chunks)
            if self._parser.get_status_code() != 200 or not all(part in body for part in self._expected_parts):
                raise AssertionError(f"wrong reply: status={self._parser.get_status_code()} body={body[:500]}")
        return self._is_complete

    def on_body(self, chunk):
        self._chunks.append(chunk)

    def on_message_complete(self):
        self._is_complete = True


def measure_latency(target, rate, seconds):
    """Return p50 and p99 in ms from the scheduled send time to the last byte, at `rate` requests per second."""
    connection, latencies, start_time = Connection(*target), [], time.perf_counter()
    with connection.socket:
        for index in range(round(rate * seconds)):
            scheduled_time = start_time + index / rate
            while time.perf_counter() < scheduled_time:
                pass
            connection.send_request()
            while not connection.receive_data():
                pass
            latencies.append(1000 * (time.perf_counter() - scheduled_time))
            if index and time.perf_counter() > start_time + 2 * seconds:
                break  # The server is saturated, which the latencies so far show.
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    return percentiles[49], percentiles[98]


def measure_throughput(target, seconds, connection_count=16):
    """Return requests per second in a closed loop. Requests in progress at the deadline finish and count."""
    with selectors.DefaultSelector() as selector:
        connections = [Connection(*target) for _ in range(connection_count)]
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
