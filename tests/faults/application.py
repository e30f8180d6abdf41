"""An application that creates a `Router` and then forks two workers, as a preloading web server does.

Usage: python -m tests.faults.application CREDENTIALS DATA_DIRECTORY HOST PORT TOKEN KEYWORDS [GATEWAY_CONFIG]

Its workers offer the Router's methods under the paths of a routing node, so the same load and faults apply.
KEYWORDS are those of `Router`, as JSON. TOKEN is that of the other nodes, whose decisions it can then grade. With
GATEWAY_CONFIG, it also answers chat requests from those upstreams, through LiteLLM and the plug-in.
"""

import base64
import os
import signal
import sys
import threading
import time

import msgspec
import numpy as np

from fedrouter import FedRouterError, Router
from fedrouter.logging_setup import configure_logging
from tests.faults.json_server import create_json_server

WORKER_COUNT = 2


def call_router(router, path, fields):
    try:
        if path == "/v1/feedback":
            return 200, router.record_feedback(**fields)
        if path == "/v1/route/batch":
            texts = fields.pop("queries", None)
            batch = router.route_text_batch(texts, **fields) if texts else router.route_batch(**fields)
            return 200, msgspec.structs.asdict(batch) | {"models": list(batch.models)}
        if "query" in fields:
            return 200, router.route_text(fields.pop("query"), **fields)
        if isinstance(fields["embedding"], str):
            fields["embedding"] = np.frombuffer(base64.b64decode(fields["embedding"]), np.float32)
        return 200, router.route(**fields)
    except FedRouterError as error:
        return error.http_status, {"error": {"code": error.code, "message": str(error)}}


def start_worker(server):
    parent_pid = os.getpid()
    if os.fork() == 0:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        while os.getppid() == parent_pid:
            time.sleep(0.05)
        os._exit(0)


def main(credentials_path, data_directory, host, port, token, keywords, config_path=None):
    configure_logging()
    signal.signal(signal.SIGTERM, lambda *arguments: sys.exit())
    keywords = msgspec.json.decode(keywords) | {"timeout_seconds": 0, "feedback_secret": token.encode()}
    with Router(credentials_path, data_directory, **keywords) as router:
        if config_path:
            # Importing LiteLLM takes seconds.
            from tests.faults.plugin_host import create_completion_handler

            complete_chat = create_completion_handler(router, config_path)

        def handle_request(path, fields):
            return complete_chat(fields) if path == "/v1/chat/completions" else call_router(router, path, fields)

        server = create_json_server(host, int(port), handle_request)
        for _ in range(WORKER_COUNT):
            start_worker(server)
        while os.wait():
            start_worker(server)


if __name__ == "__main__":
    main(*sys.argv[1:])
