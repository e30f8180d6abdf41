"""A threaded HTTP server for a function from JSON to JSON."""

import contextlib
import inspect
import itertools
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec


class QuietHandler(BaseHTTPRequestHandler):
    """Keeps connections alive, and logs neither requests nor lost connections."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def log_message(self, *arguments):
        pass


class ThreadedServer(ThreadingHTTPServer):
    request_queue_size = 128


def create_json_server(host, port, handle_request):
    """`handle_request(path, fields)` returns a POST's status, reply and, optionally, headers. Every GET gets 200.

    A reply that is a generator yields the parts of an event stream. If it raises OSError, the connection is closed.
    """

    class Handler(QuietHandler):
        def do_GET(self):
            self.send_reply(200, {})

        def do_POST(self):
            size = int(self.headers["content-length"])
            if len(body := self.rfile.read(size)) == size:
                self.send_reply(*handle_request(self.path, msgspec.json.decode(body)))

        def send_stream(self, parts):
            self.wfile.write(b"HTTP/1.1 200 -\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n")
            for part in itertools.chain(parts, [b""]):
                self.wfile.write(b"%x\r\n%b\r\n" % (len(part), part))

        def send_reply(self, status, reply, headers=None):
            if inspect.isgenerator(reply):
                return self.send_stream(reply)
            body = msgspec.json.encode(reply)
            head = f"HTTP/1.1 {status} -\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n"
            head += "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
            self.wfile.write(head.encode() + b"\r\n" + body)

    return ThreadedServer((host, port), Handler)
