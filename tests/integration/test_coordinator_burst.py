"""What keeps a coordinator responsive when all clients arrive at once."""

import socket
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import trustme

from fedrouter.client.upload.session import fetch_status, fetch_table
from fedrouter.formats.credentials import Credentials
from fedrouter.http.transport import CoordinatorConnection
from tests.support.coordinator import run_coordinator


def test_connection_and_handshake_may_each_take_seconds():
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("127.0.0.1").configure_cert(context)

    class BusyServer(HTTPServer):
        request_queue_size = 0

        def get_request(self):
            # Until this connection leaves the queue, the kernel drops the client's SYN packets.
            time.sleep(2.5)
            super().get_request()[0].close()
            connection, address = super().get_request()
            time.sleep(2)
            return context.wrap_socket(connection, server_side=True), address

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(204)
            self.end_headers()

    with BusyServer(("127.0.0.1", 0), Handler) as server, socket.create_connection(server.server_address):
        threading.Thread(target=server.handle_request, daemon=True).start()
        urls, certificate = (f"https://127.0.0.1:{server.server_port}",), authority.cert_pem.bytes().decode()
        credentials = Credentials(
            role="firm", name="firm", token="token", coordinator_urls=urls, public_key="", ca_certificate=certificate
        )
        with CoordinatorConnection(credentials, retry_seconds=0) as connection:
            assert connection.send_request("GET", "/v1/federation").status_code == 204


def test_client_downloads_each_table_once_and_replaces_a_damaged_copy(tmp_path, monkeypatch):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        firm, paths = coordinator.admin.add_firm("firm", 100), []
        with CoordinatorConnection(firm) as connection:
            send_request = connection.send_request
            monkeypatch.setattr(connection, "send_request", lambda *call: paths.append(call[1]) or send_request(*call))

            def count_downloads():
                paths.clear()
                status = fetch_status(connection)
                assert fetch_table(connection, status, tmp_path).header.version == status.table_version
                return sum(path.startswith("/v1/tables/") for path in paths)

            for _ in range(2):
                coordinator.run_round([firm])
                assert [count_downloads(), count_downloads()] == [1, 0]
            content = (copy := tmp_path / "latest.table").read_bytes()
            for damaged_content in (b"", content[:-1] + bytes([content[-1] ^ 1]), b"x" + content[1:]):
                copy.write_bytes(damaged_content)
                assert [count_downloads(), count_downloads()] == [1, 0]
