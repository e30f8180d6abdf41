"""Real nodes hold a prepared table until their client has found it on all of them."""

import asyncio
import contextlib

import pytest

import fedrouter
from fedrouter.router.messages import PREPARED_VERSION_HEADER
from tests.support.cluster import wait_until
from tests.support.routing import TOKEN, RouterProcess, TablePublisher, create_embeddings

EMBEDDINGS = create_embeddings(4)
HEADER_NAME = PREPARED_VERSION_HEADER.decode()
# Only a request can end the hold, and a decision counts as made during each preparation.
NODE_PROGRAM = """
import runpy
from fedrouter.router.state import table_hold
table_hold.HOLD_TIMEOUT_SECONDS = 3600
table_hold.TableHold.note_arrival = lambda self: setattr(self, "_arrival_decision_count", -1)
runpy.run_module("fedrouter", run_name="__main__")
"""


@pytest.fixture
def nodes(tmp_path):
    """Two nodes at version 5, each with its own `publisher`."""
    nodes = []
    with contextlib.ExitStack() as stack:
        for name in ("first", "second"):
            (directory := tmp_path / name).mkdir()
            publisher = stack.enter_context(contextlib.closing(TablePublisher(directory)))
            publisher.publish_table(5)
            nodes.append(node := RouterProcess(publisher, directory))
            node.command[1:3], node.publisher = ["-c", NODE_PROGRAM], publisher
            stack.callback(node.kill)
            node.start()
        yield [node.wait_for_version(5) for node in nodes]


def prepare_table(node, version):
    node.publisher.publish_table(version)
    wait_until(lambda: node.route(EMBEDDINGS[0]).headers.get(HEADER_NAME) == str(version))


@pytest.mark.parametrize(
    ("client_class", "method_name", "query"),
    [(fedrouter.RouterClient, "route", EMBEDDINGS[0]), (fedrouter.AsyncRouterClient, "route_batch", EMBEDDINGS)],
)
def test_nodes_switch_once_all_that_answer_have_prepared_the_table(nodes, client_class, method_name, query):
    client = client_class([node.url for node in nodes], TOKEN, timeout_seconds=60, hedge_seconds=60)

    def get_version():
        result = getattr(client, method_name)(query)
        return (runner.run(result) if asyncio.iscoroutine(result) else result).table_version

    def hold_version(version):
        """Call until both nodes have answered a request with the header."""
        wait_until(lambda: get_version() == client.prepared_version == version)
        reply_times = [node.reply_time for node in client.nodes]
        wait_until(lambda: get_version() and all(map(lambda a, b: a.reply_time > b, client.nodes, reply_times)))

    with asyncio.Runner() as runner:
        hold_version(5)
        prepare_table(nodes[0], 9)
        wait_until(lambda: get_version() and client.nodes[0].prepared_version == 9)
        assert {get_version() for _ in range(100)} == {5}
        prepare_table(nodes[1], 9)
        wait_until(lambda: get_version() and [node.get_version() for node in nodes] == [9, 9])
        assert HEADER_NAME not in nodes[0].route(EMBEDDINGS[0]).headers
        hold_version(9)
        prepare_table(nodes[0], 12)
        assert {get_version() for _ in range(100)} == {9}
        nodes[1].kill()
        wait_until(lambda: get_version() == 12)
        client.close() if client_class is fedrouter.RouterClient else runner.run(client.aclose())


def test_request_for_a_later_version_ends_a_hold_and_a_client_of_one_node_starts_none(nodes):
    first, second = nodes
    for value in ("5", "-1", "x", "9" * 30):
        assert first.send_request("GET", "/v1/table", headers={HEADER_NAME: value}).status_code == 200
    prepare_table(first, 9)
    assert first.route(EMBEDDINGS[0], min_table_version=5).json()["table_version"] == 5
    assert first.route(EMBEDDINGS[0], min_table_version=2**62).status_code == 503
    first.wait_for_version(9)
    with fedrouter.RouterClient(second.url, TOKEN, timeout_seconds=60) as client:
        assert {client.route(EMBEDDINGS[0]).table_version for _ in range(3)} == {5}
    second.publisher.publish_table(9)
    second.wait_for_version(9)
