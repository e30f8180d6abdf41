import ssl
import threading

import trustme

from fedrouter.formats.credentials import Credentials
from fedrouter.http.transport import CoordinatorConnection
from tests.faults.json_server import create_json_server


def test_request_that_outlives_its_connection_writes_to_no_other_file(tmp_path, monkeypatch):
    """A thread that still waits for a TLS reply must keep its descriptor, or a new file gets that number."""
    authority, context, reply_event = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), threading.Event()
    authority.issue_cert("127.0.0.1").configure_cert(context)
    server = create_json_server("127.0.0.1", 0, lambda path, fields: (200, {"ok": reply_event.wait()}))
    server.RequestHandlerClass.do_GET = lambda handler: handler.send_reply(503, {})  # Not ready, so the client hedges.
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    fast_server = create_json_server("127.0.0.1", 0, lambda path, fields: (200, {}))
    threading.Thread(target=fast_server.serve_forever, daemon=True).start()
    urls, pem = (
        (f"https://127.0.0.1:{server.server_port}", f"http://127.0.0.1:{fast_server.server_port}"),
        authority.cert_pem.bytes().decode(),
    )
    credentials = Credentials(
        role="node", name="n", token="t", coordinator_urls=urls, public_key="", ca_certificate=pem
    )
    monkeypatch.setattr("random.shuffle", lambda urls: None)
    earlier_threads, files = set(threading.enumerate()), []
    for index in range(3):
        with CoordinatorConnection(credentials, 0) as connection:
            connection.send_request("POST", "/v1/x", b"{}")
        files += [(tmp_path / f"{index}-{number}").open("w+b") for number in range(8)]
    reply_event.set()
    for thread in set(threading.enumerate()) - earlier_threads:
        thread.join(0.3)
    for file in files:
        file.close()
    assert [path for path in tmp_path.iterdir() if path.stat().st_size] == []
