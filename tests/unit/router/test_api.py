"""One worker's API on fake transports, so that tests control what happens between two event-loop iterations."""

import asyncio
import gc
import json
import re
import weakref
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from fedrouter.embedders import estimate_token_count
from fedrouter.errors import EmbeddingSpaceError
from fedrouter.http.server.application import HttpLimits, ServerState
from fedrouter.router.audit.reader import find_record
from fedrouter.router.client.nodes import NodePool
from fedrouter.router.client.wire import create_text_batch_request
from fedrouter.router.options import RouteOptions
from fedrouter.router.serving import batch_backlog, batches
from fedrouter.router.serving.api import RouterApi
from fedrouter.router.state.counters import RequestCounters, create_counters
from tests.support.cluster import wait_until
from tests.support.embedder import get_test_spec
from tests.unit.router.test_http_protocol import Client, encode_request

TEXTS = [f"Is clause {index} of lease {index**2} valid?" for index in range(600)]


def create_sender(router):
    """Return a function that sends a request `depth` times on a new connection."""
    counters, probes = RequestCounters(create_counters(1)[0]), SimpleNamespace(endpoints={})
    api = RouterApi(router._get_engine(), router._feedback_log, router.settings, b"token", counters, probes)
    state, headers = ServerState(api, HttpLimits()), b"Authorization: Bearer token\r\n"

    def send_request(path, depth=1, extra_headers=b"", **fields):
        return Client(state).send(encode_request(json.dumps(fields).encode(), path, headers + extra_headers) * depth)

    return send_request


async def read_reply(client):
    while not client.output:
        await asyncio.sleep(0)
    return json.loads(client.get_replies()[0][1])


def get_expected_models(router, texts, cost_weight=None):
    token_counts = list(map(estimate_token_count, texts))
    return router.table.route_batch(router.embedder.embed_texts(texts), cost_weight, input_tokens=token_counts).models


@pytest.fixture
def router(publisher, open_router, monkeypatch):
    monkeypatch.setattr(batches, "_SLICE_SECONDS", 0)
    monkeypatch.setattr(batches, "_SLICE_SHARE", 0)
    monkeypatch.setattr(batches, "_CREDIT_FACTOR", 0)
    publisher.publish_table(5, embedder=get_test_spec())
    return open_router()


def test_slow_embedder_delays_no_other_request(router, monkeypatch):
    expected_models = get_expected_models(router, TEXTS[:20])
    embedding = router.embedder.embed_texts(TEXTS[:1])[0].tolist()
    monkeypatch.setattr(router.embedder, "is_inline", False)

    async def send_requests():
        send_request = create_sender(router)
        clients = [send_request(b"/v1/route", query=text) for text in TEXTS[:20]]
        clients += send_request(b"/v1/route", embedding=embedding), send_request(b"/v1/route/batch", queries=TEXTS[:20])
        assert router._get_engine().audit_writer.next_sequence == 1
        return await asyncio.gather(*map(read_reply, clients))

    *replies, batch = asyncio.run(send_requests())
    assert [reply["model"] for reply in replies] == expected_models + expected_models[:1]
    assert batch["models"] == expected_models and "-0." in replies[20]["decision_id"]


@pytest.mark.parametrize("method_name", ["embed_into", "decide"])
def test_query_overtakes_a_batch_which_then_restarts_on_the_new_table(publisher, router, monkeypatch, method_name):
    owner, calls = router.table if method_name == "decide" else router.embedder, []
    method = getattr(owner, method_name)
    monkeypatch.setattr(owner, method_name, lambda *arguments: calls.append(arguments) or method(*arguments))

    async def send_requests():
        send_request = create_sender(router)
        batch_client = send_request(b"/v1/route/batch", queries=TEXTS)
        while len(calls) < 2:
            await asyncio.sleep(0)
        publisher.publish_table(6, embedder=get_test_spec(64, seed=1), dimension=64)
        wait_until(lambda: router.table.version == 6)
        client = send_request(b"/v1/route", query=TEXTS[0])
        assert "-0." in (await read_reply(client))["decision_id"] and not batch_client.output
        return await read_reply(batch_client)

    batch = asyncio.run(send_requests())
    assert (batch["table_version"], batch["models"]) == (6, get_expected_models(router, TEXTS))
    assert batch["first_decision_id"].endswith("-1")


def test_batches_beyond_the_waiting_limit_are_refused_until_the_others_end(router, monkeypatch):
    monkeypatch.setattr(batch_backlog, "MAX_WAITING_BATCH_SIZE", 100)

    async def send_requests():
        send_request = create_sender(router)
        clients = [send_request(b"/v1/route/batch", queries=TEXTS[:5]) for _ in range(3)]
        await asyncio.gather(*map(read_reply, clients))
        await read_reply(last_client := send_request(b"/v1/route/batch", queries=TEXTS[:5]))
        return [status for client in (*clients, last_client) for status in client.get_statuses()]

    assert asyncio.run(send_requests()) == [200, 200, 503, 200]


@pytest.mark.parametrize(
    ("max_burst_size", "depth", "expected_statuses"),
    [(0, 3, [503, 503, 200]), (0, 1, [200]), (1 << 20, 3, [200, 200, 200])],
)
def test_lasting_overload_sheds_only_batches_with_a_request_behind_them(
    router, monkeypatch, max_burst_size, depth, expected_statuses
):
    monkeypatch.setattr(batch_backlog, "_MAX_PIPELINED_WAITING_SIZE", 100)
    monkeypatch.setattr(batch_backlog, "_MAX_BURST_SIZE", max_burst_size)

    async def send_requests(send_request, other_batch_count):
        other_clients = [send_request(b"/v1/route/batch", queries=TEXTS) for _ in range(other_batch_count)]
        client = send_request(b"/v1/route/batch", depth, queries=TEXTS[:5])
        while len(client.get_replies()) < depth:
            await asyncio.sleep(0)
        for batch in await asyncio.gather(*map(read_reply, other_clients)):
            assert batch["models"] == get_expected_models(router, TEXTS)
        assert json.loads(client.get_replies()[-1][1])["models"] == get_expected_models(router, TEXTS[:5])
        return client.get_statuses()

    async def send_during_and_after_overload():
        send_request = create_sender(router)
        return await send_requests(send_request, 2), await send_requests(send_request, 0)

    assert asyncio.run(send_during_and_after_overload()) == (expected_statuses, [200] * depth)


@pytest.mark.parametrize(
    ("has_timeout", "depth", "expected_statuses"), [(False, 1, [200]), (True, 1, [503]), (False, 2, [503, 200])]
)
def test_batch_behind_a_long_backlog_waits_unless_it_is_pipelined_or_states_a_timeout(
    router, monkeypatch, has_timeout, depth, expected_statuses
):
    """No batch has been answered, so the backlog seems endless. The header is that of the Python clients."""
    monkeypatch.setattr(batch_backlog, "_MIN_MEASURED_SECONDS", 0)
    request = create_text_batch_request(["a"], None, None, {})
    head = NodePool("http://127.0.0.1:1", "token").nodes[0].encode_request(request)
    (timeout_line,) = re.findall(rb"fedrouter-timeout-ms: 10000\r\n", head)

    async def send_requests():
        send_request = create_sender(router)
        other_clients = [send_request(b"/v1/route/batch", queries=TEXTS[:50]) for _ in range(16)]
        client = send_request(b"/v1/route/batch", depth, timeout_line * has_timeout, queries=TEXTS[:5])
        while len(client.get_replies()) < depth:
            await asyncio.sleep(0)
        await asyncio.gather(*map(read_reply, other_clients))
        return client.get_statuses()

    assert asyncio.run(send_requests()) == expected_statuses


def test_equal_batches_end_in_order_and_a_small_one_overtakes_them(router):
    async def send_requests():
        send_request = create_sender(router)
        clients = [send_request(b"/v1/route/batch", queries=texts) for texts in (*[TEXTS] * 8, TEXTS[:2])]
        first_batch = await read_reply(clients[0])
        assert sum(len(call.args[1]) for call in embed_and_record.call_args_list) < 2 * len(TEXTS)
        is_answered = [bool(client.output) for client in clients]
        return is_answered, [first_batch, *await asyncio.gather(*map(read_reply, clients[1:]))]

    with (
        mock.patch.object(router._get_engine(), "flush_batch_async", mock.AsyncMock()),
        mock.patch.object(batches, "embed_and_record", wraps=batches.embed_and_record) as embed_and_record,
    ):
        is_answered, replies = asyncio.run(send_requests())
    sequences = [int(reply["first_decision_id"].rpartition("-")[2]) for reply in replies]
    assert sequences == [*range(2, 8 * len(TEXTS), len(TEXTS)), 0]
    assert is_answered == [True, *[False] * 7, True]
    assert all(reply["models"] == get_expected_models(router, TEXTS) for reply in replies[:8])


def test_batches_share_a_slice_in_proportion_to_the_iteration_before_it(router, monkeypatch):
    clock = SimpleNamespace(seconds=1e9)
    monkeypatch.setattr(batches, "time", SimpleNamespace(perf_counter=lambda: clock.seconds))
    monkeypatch.setattr(batches, "_SLICE_SHARE", 0.25)

    async def send_requests():
        send_request = create_sender(router)
        clients = [send_request(b"/v1/route/batch", queries=TEXTS[:5]) for _ in range(30)]
        await asyncio.sleep(0)
        clock.seconds += 0.01
        await asyncio.sleep(0)
        assert router._get_engine().audit_writer.next_sequence == 150
        await asyncio.gather(*map(read_reply, clients))

    asyncio.run(send_requests())


@pytest.mark.parametrize("is_reset", [False, True])
def test_batch_is_dropped_only_if_no_reply_can_reach_its_client(router, is_reset):
    async def send_requests():
        send_request = create_sender(router)
        first_client, last_client = (send_request(b"/v1/route/batch", queries=TEXTS) for _ in range(2))
        first_client.abort() if is_reset else first_client.connection.eof_received()
        return await read_reply(last_client), first_client.get_statuses()

    reply, statuses = asyncio.run(send_requests())
    assert (reply["first_decision_id"].rpartition("-")[2], statuses) == (("0", []) if is_reset else ("600", [200]))


def test_failed_batch_leaves_no_cycle_that_keeps_its_rows(router, monkeypatch):
    def decode_rows(*arguments):
        row_references.append(weakref.ref(rows := np.zeros((3, 256), np.float32)))
        yield None
        return rows, RouteOptions(), None, None

    async def send_request():
        return await read_reply(create_sender(router)(b"/v1/route/batch"))

    row_references = []
    monkeypatch.setattr(batches, "decode_json_batch", decode_rows)
    gc.disable()
    try:
        assert "zero vector" in str(asyncio.run(send_request())) and row_references[0]() is None
    finally:
        gc.enable()


@pytest.mark.parametrize(("cost_weight", "expected_status"), [(10, 200), (-1, 400)])
def test_each_pipelined_long_prompt_gets_its_decision_or_error(router, cost_weight, expected_status):
    prompt = " ".join(TEXTS * 3)

    async def send_requests():
        client = create_sender(router)(b"/v1/route", 3, query=prompt, cost_weight=cost_weight)
        while len(client.get_replies()) < 3:
            await asyncio.sleep(0)
        return client.get_replies()

    expected_model = get_expected_models(router, [prompt], cost_weight)[0] if expected_status == 200 else None
    outcomes = [(status, json.loads(body).get("model")) for status, body in asyncio.run(send_requests())]
    assert outcomes == [(expected_status, expected_model)] * 3


def test_text_without_an_embedder_fails_no_request_beside_it(publisher, open_router):
    publisher.publish_table(5, dimension=4)
    router = open_router()

    async def send_requests():
        client = create_sender(router)(b"/v1/route", depth=0)
        bodies, headers = 4 * [b'{"query": "a"}', b'{"embedding": [1, 2, 3, 4]}'], b"Authorization: Bearer token\r\n"
        client.send(b"".join(encode_request(body, b"/v1/route", headers) for body in bodies))
        while len(client.get_replies()) < len(bodies):
            await asyncio.sleep(0)
        return client.get_statuses()

    assert asyncio.run(send_requests()) == 4 * [400, 200]


def test_input_tokens_of_zero_count_alike_in_single_requests_and_batches(router):
    async def send_requests():
        send_request = create_sender(router)
        decision = await read_reply(send_request(b"/v1/route", query=TEXTS[0], input_tokens=0))
        batch = await read_reply(send_request(b"/v1/route/batch", queries=TEXTS[:1], input_tokens=[0]))
        return decision["decision_id"], batch["first_decision_id"]

    records = [find_record(router.data_directory, decision_id) for decision_id in asyncio.run(send_requests())]
    assert [record.parameters["input_tokens"] for record in records] == [1, 1]


def test_vectors_must_state_their_space_after_a_change_to_one_of_the_same_dimension(publisher, router, open_router):
    embedding = [1.0] * router.table.embedding_space.dimension
    router.route(embedding)
    name = publisher.publish_table(6, embedder=get_test_spec(seed=1)).embedding_space.name
    wait_until(lambda: router.table.version == 6)
    router.close()
    router = open_router()

    async def get_statuses(**fields):
        send_request = create_sender(router)
        clients = [
            send_request(b"/v1/route", embedding=embedding, **fields),
            send_request(b"/v1/route/batch", embeddings=[embedding], **fields),
            send_request(b"/v1/route", query="a", **fields),
            send_request(b"/v1/route/batch", queries=["a"], **fields),
        ]
        await asyncio.gather(*map(read_reply, clients))
        return [status for client in clients for status in client.get_statuses()]

    assert asyncio.run(get_statuses()) == [400, 400, 200, 200]
    assert asyncio.run(get_statuses(embedding_space=name)) == [200] * 4
    for method, argument in ((router.route, embedding), (router.route_batch, [embedding])):
        with pytest.raises(EmbeddingSpaceError, match="must state"):
            method(argument)
        assert method(argument, embedding_space=name).table_version == 6
