"""The clients against real nodes that lag, and against a resolver that stalls."""

import asyncio
import contextlib
import math
import signal
import socket
import threading
import time

import pytest

import fedrouter
from fedrouter.errors import RetryLaterError
from tests.support.cluster import wait_until
from tests.support.embedder import get_test_spec
from tests.support.routing import TOKEN, RouterProcess, TablePublisher, create_embeddings

EMBEDDINGS = create_embeddings(4, 64)


@pytest.fixture
def lagging_node(tmp_path):
    """A node at version 5, which follows another publisher than the fixture `publisher`."""
    (directory := tmp_path / "lagging").mkdir()
    with contextlib.closing(TablePublisher(directory)) as publisher, contextlib.ExitStack() as stack:
        publisher.publish_table(5, models=("a", "b"))
        node = RouterProcess(publisher, directory)
        stack.callback(node.kill)
        node.start().wait_for_version(5).publisher = publisher
        yield node


@pytest.mark.parametrize("client_class", [fedrouter.RouterClient, fedrouter.AsyncRouterClient])
def test_lagging_node_neither_answers_nor_refuses_for_a_current_one(publisher, start_node, lagging_node, client_class):
    table_arguments = {"models": ("a", "b", "new"), "embedder": get_test_spec(64), "dimension": 64}
    space_name = publisher.publish_table(6, **table_arguments).embedding_space.name
    node = start_node().wait_for_version(6)
    client = client_class([lagging_node.url, node.url], TOKEN, timeout_seconds=60)

    with asyncio.Runner() as runner:

        def call_method(name, *arguments, **keywords):
            result = getattr(client, name)(*arguments, **keywords)
            return runner.run(result) if asyncio.iscoroutine(result) else result

        wait_until(lambda: call_method("get_table_info").table_version == 6)
        requests = {"route": EMBEDDINGS[0], "route_batch": EMBEDDINGS, "route_text": "a", "route_text_batch": ["a"]}
        for name, argument in requests.items():
            for keywords in ({}, {"allowed_models": ["new"]}, {"embedding_space": space_name}):
                client.nodes[0].probe_time, client.nodes[1].probe_time = 0.0, time.monotonic() + 60
                assert call_method(name, argument, **keywords).table_version == 6
        node.kill()
        client.timeout_seconds = 0.5
        with pytest.raises(RetryLaterError):
            call_method("get_table_info")
        client.timeout_seconds = 60
        threading.Timer(2, lagging_node.publisher.publish_table, (6,), table_arguments).start()
        assert call_method("route", EMBEDDINGS[0]).table_version == 6
        call_method("close" if client_class is fedrouter.RouterClient else "aclose")


def test_stalled_lookup_blocks_neither_a_hedge_nor_the_timeout(lagging_node, monkeypatch):
    resolve_host, resume_event, lookup_hosts = socket.getaddrinfo, threading.Event(), []

    def stall_lookup(host, *arguments, **keywords):
        if host == "localhost":
            lookup_hosts.append(host)
            resume_event.wait(20)
        return resolve_host(host, *arguments, **keywords)

    monkeypatch.setattr(socket, "getaddrinfo", stall_lookup)
    stalled_url, start_time = f"http://localhost:{lagging_node.port}", time.monotonic()
    with fedrouter.RouterClient([stalled_url, lagging_node.url], TOKEN) as client:
        assert [client.get_table_info().table_version for _ in range(4)] == [5] * 4
    with fedrouter.RouterClient(stalled_url, TOKEN, timeout_seconds=0.2) as client:
        for _ in range(2):
            with pytest.raises(RetryLaterError, match="timeout_seconds"):
                client.get_table_info()
        assert (time.monotonic() - start_time < 20, len(lookup_hosts)) == (True, 2)
        resume_event.set()
        client.timeout_seconds = 60
        assert client.get_table_info().table_version == 5


def test_infinite_timeout_outlasts_a_pause(lagging_node):
    lagging_node.send_signal(signal.SIGSTOP)
    threading.Timer(0.5, lagging_node.send_signal, (signal.SIGCONT,)).start()
    with fedrouter.RouterClient(lagging_node.url, TOKEN, timeout_seconds=math.inf) as client:
        assert client.get_table_info().table_version == 5


def test_timeout_bounds_sending_a_blend_to_nodes_that_are_down():
    with socket.socket() as first, socket.socket() as second:
        for listener in (first, second):
            listener.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{listener.getsockname()[1]}" for listener in (first, second)]
        with fedrouter.RouterClient(urls, TOKEN, timeout_seconds=0.5) as client:
            start_time = time.monotonic()
            with pytest.raises(RetryLaterError, match="2 of 2 nodes"):
                client.send_blend(b"blend")
            assert time.monotonic() - start_time < 0.9
