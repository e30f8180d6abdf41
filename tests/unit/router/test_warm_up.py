"""A node that is still compiling answers and records exactly what a compiled one does."""

import base64
import functools
import json
import threading

import numpy as np

from fedrouter.numerics import compilation
from fedrouter.router import engine
from fedrouter.router.audit import writer
from fedrouter.router.audit.reader import find_record
from fedrouter.router.serving import decision_encoding
from fedrouter.router.serving.request_decoding import QueryDecoder
from fedrouter.router.serving.warm_up import SERVER_KERNELS
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.counters import create_counters
from fedrouter.router.state.shared_state import SharedState
from fedrouter.router.state.table_loader import TableLoader
from tests.support.embedder import get_test_spec
from tests.support.routing import create_embeddings

EMBEDDINGS = create_embeddings(8) / 16
REQUESTS = [
    *({"embedding": row.tolist(), "input_tokens": 70_000} for row in EMBEDDINGS),
    *({"embedding": base64.b64encode(row).decode(), "client": "é" * 128, "matter": "7"} for row in EMBEDDINGS),
    {"query": "Is the lease valid?"},
    {"embedding": [0.0] * 256},
    {"embedding": "?" * 1368},
]


def test_interpreted_kernels_give_the_same_replies_and_records(publisher, open_router, tmp_path, monkeypatch):
    publisher.publish_table(5, embedder=get_test_spec())
    directory = open_router().data_directory
    compilation.wait_for_compilation()
    settings = NodeSettings(
        credentials=publisher.credentials, data_directory=directory, floor_directory=tmp_path / "floor"
    )
    for module in (engine, writer):
        monkeypatch.setattr(module, "get_time_ms", lambda: 1799380800123)
    monkeypatch.setattr(writer.secrets, "token_hex", lambda size: "00" * size)
    monkeypatch.setattr(decision_encoding, "get_json_head", lambda *_: b"Content-Length: ")

    def route_requests():
        counters, state = create_counters(1)[0], SharedState(settings)
        node = engine.DecisionEngine(settings, state, TableLoader(settings), counters)
        table, node.audit_writer.next_sequence = node.get_table(), 2**32 - 3
        decoder = QueryDecoder(256, 32, functools.partial(node.pack_options, table), node.get_embedder)
        assert list(decoder.decode_bodies([json.dumps(fields).encode() for fields in REQUESTS])) == [18]
        rows = node.decide_rows(table, decoder.embeddings, decoder.parameters, decoder.contexts, 18)
        replies = decision_encoding.DecisionEncoder(table, node.token_encoder).encode_replies(rows, 18)
        node.audit_writer.close()
        state.close()
        record = find_record(directory, f"{node.audit_writer.stream_id}-{2**32}")
        contents = [path.read_bytes() for path in sorted((directory / "audit").iterdir())]
        return replies, counters.tolist(), record.query.tolist(), contents

    expected_results = route_requests()
    for loader in SERVER_KERNELS:
        monkeypatch.setattr(loader, "_entry_point", None)
    compilation.compile_in_background((end_event := threading.Event()).wait)
    try:
        assert route_requests() == expected_results
    finally:
        end_event.set()
        compilation.wait_for_compilation()


def test_estimates_during_a_compilation_read_no_uninitialized_memory(publisher, monkeypatch):
    """NumPy would write a warning about a signaling NaN among the JSON lines of the log."""
    table, signaling_nan = publisher.publish_table(5), np.uint32(0x7F800001).view(np.float32)
    monkeypatch.setattr(np, "empty_like", lambda array: np.full_like(array, signaling_nan))
    monkeypatch.setattr("fedrouter.policy.table.routing_table.is_compiling", lambda: True)
    with np.errstate(all="raise"):
        assert list(table.estimate_models(EMBEDDINGS[0])) == list(table.models)
