"""The embedder and the models behind a gateway. A text that ends with the number i has query i as its embedding."""

import base64
import contextlib
import json
import multiprocessing
import os
import threading
import time

from fedrouter.embedders import EmbedderSettings, create_embedder
from tests.faults.completions import MONTHLY_BUDGET, create_answer, create_tool_call, get_delay_seconds
from tests.faults.firms import ALL_MODELS
from tests.faults.history import has_texts
from tests.faults.json_server import create_json_server
from tests.faults.routing_load import PROCESS_TABLE_LOCK

_EMBEDDER_NAME = "query-index"


def create_embedding_space(dimension):
    """Return the space that the federation must have."""
    settings = EmbedderSettings(
        model=_EMBEDDER_NAME, dimension=dimension, base_url="http://127.0.0.1", filter_words=False
    )
    return create_embedder(settings).embedding_space


def _serve_provider(queries, connection):
    """Send the port, and serve until the parent closes `connection`."""

    def handle_request(path, fields):
        if path == "/v1/embeddings":
            query_indices = [int(text.split()[-1]) for text in fields["input"]]
            time.sleep(get_delay_seconds(query_indices[0]))
            embeddings = (base64.b64encode(queries[index]).decode() for index in query_indices)
            return 200, {"data": [{"index": index, "embedding": text} for index, text in enumerate(embeddings)]}
        text = next(message["content"] for message in fields["messages"] if message["role"] == "user")
        roles = [message["role"] for message in fields["messages"]]
        tool_calls = [create_tool_call(fields["messages"][0]["content"])] if roles == ["system", "user"] else ()
        return create_answer(fields["model"], int(text.split()[-1]), fields.get("stream"), tool_calls)

    os.setsid()
    server = create_json_server("127.0.0.1", 0, handle_request)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    connection.send(server.server_port)
    with contextlib.suppress(EOFError):
        connection.recv()


def start_provider(queries, config_path, **node_options):
    """Write the config of a gateway that uses the provider. That runs until the returned connection is closed.

    It has its own process and session, because a gateway takes a reply that waits for the harness for a stall.
    """
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    with PROCESS_TABLE_LOCK:
        context.Process(target=_serve_provider, args=(queries, child_connection), daemon=True).start()
    child_connection.close()
    base_url = f'base_url = "http://127.0.0.1:{connection.recv()}/v1"'
    lines = [f"monthly_budget = {MONTHLY_BUDGET}", *(f"upstreams.{model}.{base_url}" for model in ALL_MODELS)]
    if not has_texts(queries):
        settings = f'model = "{_EMBEDDER_NAME}", dimension = {queries.shape[1]}, filter_words = false'
        lines += [f"embedder = {{{settings}, {base_url}}}"]
    lines += [f"node.{name} = {json.dumps(value)}" for name, value in node_options.items()]
    config_path.write_text("\n".join(lines))
    return connection
