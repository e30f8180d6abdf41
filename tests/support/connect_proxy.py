"""A corporate forward proxy on loopback: it tunnels authenticated CONNECT requests to one allowed port."""

import base64
import socket
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.support.sockets import list_readable_sockets

USER_INFO = "firm:proxy-password"


class _Handler(BaseHTTPRequestHandler):
    def do_CONNECT(self):
        proxy = self.server
        if self.headers.get("proxy-authorization") != "Basic " + base64.b64encode(USER_INFO.encode()).decode():
            return self.send_error(407)
        if self.path != proxy.allowed_target:
            return self.send_error(403)
        with suppress(OSError), socket.create_connection(("127.0.0.1", proxy.target_port)) as upstream:
            self.send_response(200)
            self.end_headers()
            peers = {self.connection: upstream, upstream: self.connection}
            while content := (source := list_readable_sockets(peers)[0]).recv(65536):
                proxy.tunneled_bytes += content
                peers[source].sendall(content)

    def log_message(self, *arguments):
        pass


@contextmanager
def run_connect_proxy(host_name, port):
    """Yield a proxy with `url` and `tunneled_bytes`. It resolves `host_name` to loopback, which no client can."""
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as proxy:
        proxy.allowed_target, proxy.target_port, proxy.tunneled_bytes = f"{host_name}:{port}", port, bytearray()
        proxy.url = f"http://{USER_INFO}@127.0.0.1:{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
