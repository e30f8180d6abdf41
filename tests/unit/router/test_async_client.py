"""`AsyncRouterClient` against scripted servers: pipelining, write coalescing and broken connections."""

import asyncio
import contextlib
import functools
import gc
import itertools
import json
import re
import socket

import msgspec
import pytest

from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.http.server.messages import encode_error_reply, encode_json_reply, encode_reply
from fedrouter.policy.decision import Decision
from fedrouter.router.client import AsyncRouterClient, RouterClient, async_connections
from fedrouter.router.client.async_connections import GROWTH_INTERVAL_SECONDS
from fedrouter.router.client.failover import Call

INVALID_COST_WEIGHT = 13
NO_HEDGE_SECONDS = 60


def encode_decision(cost_weight, headers=b""):
    """The reply's `region` identifies the request."""
    if cost_weight == INVALID_COST_WEIGHT:
        return encode_error_reply(InvalidInputError("invalid cost_weight"))
    return encode_reply(200, msgspec.json.encode(Decision("a", [], 5, int(cost_weight), 0, 0)), headers=headers)


def answer_all(connection, cost_weights):
    connection.transport.write(b"".join(map(encode_decision, cost_weights)))


class ScriptedConnection(asyncio.Protocol):
    """Calls `handle_requests` with the cost weights of the requests that each read completes."""

    def __init__(self, connections, handle_requests):
        self.connections, self.handle_requests = connections, handle_requests
        self.buffer, self.read_counts = b"", []

    def connection_made(self, transport):
        self.transport, self.index = transport, len(self.connections)
        self.connections.append(self)

    def data_received(self, data):
        self.buffer += data
        cost_weights = []
        while match := re.search(rb"Content-Length: (\d+)\r\n\r\n", self.buffer):
            if len(self.buffer) < (end := match.end() + int(match[1])):
                break
            cost_weights.append(json.loads(self.buffer[match.end() : end]).get("cost_weight"))
            self.buffer = self.buffer[end:]
        self.read_counts.append(len(cost_weights))
        self.handle_requests(self, cost_weights)


def run_client(use_client, *handlers, **options):
    """Return the result of `use_client`, and the connections of each server."""
    connection_lists = [[] for _ in handlers]

    async def start_server(connections, handler):
        return await asyncio.get_running_loop().create_server(
            lambda: ScriptedConnection(connections, handler), "127.0.0.1", 0
        )

    async def run():
        with contextlib.ExitStack() as stack:
            servers = [await start_server(*pair) for pair in zip(connection_lists, handlers, strict=True)]
            for server in servers:
                stack.callback(server.close)
            stack.callback(lambda: [each.transport.abort() for group in connection_lists for each in group])
            urls = [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
            async with AsyncRouterClient(urls, "token", **options) as client:
                return await use_client(client)

    return asyncio.run(run()), connection_lists


async def route_all(client, cost_weights):
    """Return each call's region, or the class of its error."""
    results = await asyncio.gather(*(client.route([1.0], weight) for weight in cost_weights), return_exceptions=True)
    return [result.region if isinstance(result, Decision) else type(result) for result in results]


def test_concurrent_calls_share_one_write_and_get_their_own_replies():
    results, servers = run_client(
        lambda client: route_all(client, range(20)), answer_all, answer_all, hedge_seconds=NO_HEDGE_SECONDS
    )
    assert results == [*range(13), InvalidInputError, *range(14, 20)]
    assert [count for server in servers for connection in server for count in connection.read_counts] == [20]


def test_large_burst_is_spread_over_the_nodes():
    results, servers = run_client(
        lambda client: route_all(client, range(100, 228)), answer_all, answer_all, hedge_seconds=NO_HEDGE_SECONDS
    )
    assert results == list(range(100, 228))
    assert [sum(sum(connection.read_counts) for connection in server) for server in servers] == [64, 64]


def test_large_requests_of_one_iteration_go_to_different_nodes():
    async def route_large_queries(client):
        await asyncio.gather(*(client.route([1.0] * 16384, weight) for weight in range(2)))

    _, servers = run_client(route_large_queries, answer_all, answer_all, hedge_seconds=NO_HEDGE_SECONDS)
    assert [sum(sum(connection.read_counts) for connection in server) for server in servers] == [1, 1]


def test_call_is_sent_while_many_earlier_ones_are_unanswered():
    cost_weights = []

    def answer_after_last_request(connection, new_cost_weights):
        cost_weights.extend(new_cost_weights)
        if len(cost_weights) == 6:
            answer_all(connection, cost_weights)

    async def route_in_two_groups(client):
        task = asyncio.create_task(route_all(client, range(5)))
        while not cost_weights:
            await asyncio.sleep(0)
        return await route_all(client, [5]), await task

    results, _ = run_client(route_in_two_groups, answer_after_last_request, hedge_seconds=NO_HEDGE_SECONDS)
    assert results == ([5], [0, 1, 2, 3, 4])


def test_replies_that_arrive_byte_by_byte_stay_in_order():
    def answer_slowly(connection, cost_weights):
        def write_bytes(content):
            if content:
                connection.transport.write(content[:1])
                asyncio.get_running_loop().call_soon(write_bytes, content[1:])

        write_bytes(b"".join(map(encode_decision, cost_weights)))

    assert run_client(lambda client: route_all(client, range(5)), answer_slowly)[0] == list(range(5))


@pytest.mark.parametrize("headers", [b"Connection: close\r\n", b""])
def test_requests_behind_the_last_reply_of_a_connection_are_sent_again(headers):
    def answer_first(connection, cost_weights):
        connection.transport.write(encode_decision(cost_weights[0], headers))
        connection.transport.close()

    assert run_client(lambda client: route_all(client, range(10)), answer_first)[0] == list(range(10))


@pytest.mark.parametrize("status_line", [b"HTTP/1.1 100 Continue", b"HTTP/1.1 103 Early Hints"])
def test_interim_reply_does_not_shift_the_replies(status_line):
    def answer_after_interim_reply(connection, cost_weights):
        replies = [status_line + b"\r\n\r\n", *map(encode_decision, cost_weights)]
        for index, reply in enumerate(replies):
            asyncio.get_running_loop().call_later(0.02 * index, connection.transport.write, reply)

    results, _ = run_client(
        lambda client: route_all(client, range(4)), answer_after_interim_reply, hedge_seconds=NO_HEDGE_SECONDS
    )
    assert results == [0, 1, 2, 3]


def test_reply_without_a_request_is_never_used():
    def answer_twice_at_first(connection, cost_weights):
        answer_all(connection, [99, *cost_weights] if connection.index == 0 else cost_weights)

    assert run_client(lambda client: route_all(client, [1, 2]), answer_twice_at_first)[0] == [1, 2]


def test_reply_to_a_cancelled_call_is_not_given_to_the_next():
    tasks = []

    def cancel_then_answer(connection, cost_weights):
        tasks[0].cancel()
        asyncio.get_running_loop().call_later(0.05, answer_all, connection, cost_weights)

    async def route_three(client):
        tasks.extend(asyncio.create_task(client.route([1.0], weight)) for weight in range(3))
        return [(await task).region for task in tasks[1:]]

    assert run_client(route_three, cancel_then_answer)[0] == [1, 2]


def test_silent_connection_to_the_only_node_does_not_block_later_calls():
    first_request_event = asyncio.Event()

    def ignore_first_connection(connection, cost_weights):
        first_request_event.set()
        if connection.index:
            answer_all(connection, cost_weights)

    async def route_after_stall(client):
        stalled_task = asyncio.create_task(client.route([1.0], 1))
        await first_request_event.wait()
        await asyncio.sleep(GROWTH_INTERVAL_SECONDS + client.hedge_seconds)
        results = await route_all(client, [2, 3])
        await client.aclose()
        with pytest.raises(RetryLaterError, match="closed"):
            await stalled_task
        return results

    assert run_client(route_after_stall, ignore_first_connection)[0] == [2, 3]


def test_busy_client_returns_no_lower_version_than_it_has_returned():
    def answer_with_versions(versions, connection, cost_weights):
        for _ in cost_weights:
            connection.transport.write(encode_json_reply(Decision("a", [], next(versions), 0, 0, 0)))

    async def collect_versions(client):
        versions = []

        async def route_repeatedly():
            for _ in range(10):
                versions.append((await client.route([1.0])).table_version)

        await asyncio.gather(*(route_repeatedly() for _ in range(100)))
        return versions

    sequences = itertools.repeat(5), itertools.chain([5] * 10, itertools.repeat(6))
    versions, _ = run_client(collect_versions, *(functools.partial(answer_with_versions, each) for each in sequences))
    assert (versions, versions[-1]) == (sorted(versions), 6)


@pytest.mark.parametrize(("busy_seconds", "expected_connection_count"), [(0, 2), (3600, 1)])
def test_deep_connection_gets_a_second_one_only_if_it_stays_deep(monkeypatch, busy_seconds, expected_connection_count):
    monkeypatch.setattr(async_connections, "GROWTH_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(async_connections, "_BUSY_SECONDS", busy_seconds)
    request_queue = asyncio.Queue()

    def ignore_requests(connection, cost_weights):
        for cost_weight in cost_weights:
            request_queue.put_nowait(cost_weight)

    async def count_connections(client):
        tasks = []
        for _ in range(9):
            tasks.append(asyncio.create_task(route_all(client, [1])))
            await request_queue.get()
        pool = client._dispatcher._connection_pools[client.nodes[0], "query"]
        await asyncio.gather(*pool._connect_tasks)
        return len(pool._connections)

    result, _ = run_client(count_connections, ignore_requests, hedge_seconds=NO_HEDGE_SECONDS)
    assert result == expected_connection_count


def test_queries_are_not_pipelined_behind_feedback():
    def ignore_feedback(connection, cost_weights):
        if None not in cost_weights:
            answer_all(connection, cost_weights)

    async def route_during_feedback(client):
        task = asyncio.create_task(client.send_feedback("id", 0.5, 0.1))
        results = await route_all(client, [1, 2])
        assert task.cancel()
        return results

    assert run_client(route_during_feedback, ignore_feedback, hedge_seconds=NO_HEDGE_SECONDS)[0] == [1, 2]


def test_silent_node_loses_no_call():
    results, _ = run_client(lambda client: route_all(client, range(100, 2100)), lambda *arguments: None, answer_all)
    assert results == list(range(100, 2100))


def test_timeout_covers_calls_that_wait_for_their_turn():
    results, (connections,) = run_client(
        lambda client: route_all(client, range(2000)), lambda *arguments: None, timeout_seconds=0.2
    )
    assert set(results) == {RetryLaterError}
    assert sum(sum(connection.read_counts) for connection in connections) < 2000


def test_newest_queued_call_starts_first_from_a_timeout_until_the_queue_is_empty(monkeypatch):
    def answer_unless_first(connection, cost_weights):
        received_weights.extend(cost_weights)
        if 0 not in cost_weights:
            answer_all(connection, cost_weights)

    async def overload_client(client):
        first_task = asyncio.create_task(route_all(client, [0]))
        await asyncio.sleep(1.5)
        return await route_all(client, [1, 2, 3]) + await first_task + await route_all(client, [4, 5, 6])

    received_weights = []
    monkeypatch.setattr("fedrouter.router.client.call_queue._MAX_ACTIVE_CALL_COUNT", 1)
    monkeypatch.setitem(async_connections.LIMITS_BY_CLASS, "query", async_connections.LIMITS_BY_CLASS["large"])
    results, _ = run_client(overload_client, answer_unless_first, hedge_seconds=NO_HEDGE_SECONDS, timeout_seconds=3)
    assert results == [1, 2, 3, RetryLaterError, 4, 5, 6]
    assert received_weights == [0, 3, 2, 1, 4, 5, 6]


def test_batches_beyond_the_size_limit_wait_in_the_client_and_delay_no_single_query():
    def answer_single_queries(connection, cost_weights):
        batch_weights.extend(weight for weight in cost_weights if weight >= 100)
        answer_all(connection, [weight for weight in cost_weights if weight < 100])

    async def send_calls(client):
        tasks = [asyncio.create_task(client.route_text_batch(["a" * (1 << 19)], 100 + index)) for index in range(20)]
        while len(batch_weights) < 4:
            await asyncio.sleep(0.01)
        results = [await route_all(client, [weight]) for weight in range(10)]
        for task in tasks:
            task.cancel()
        return results

    batch_weights = []
    results, _ = run_client(send_calls, answer_single_queries, hedge_seconds=NO_HEDGE_SECONDS, timeout_seconds=60)
    assert results == [[weight] for weight in range(10)]
    assert sorted(batch_weights) == [100, 101, 102, 103]


def test_unanswered_grades_delay_no_query(monkeypatch):
    def answer_queries(connection, cost_weights):
        answer_all(connection, filter(None, cost_weights))

    async def send_calls(client):
        tasks = [asyncio.create_task(client.send_feedback(f"{'0' * 20}-{index}", 1, 0.01)) for index in range(8)]
        await asyncio.sleep(0.1)
        results, is_done = await route_all(client, [1]), any(task.done() for task in tasks)
        for task in tasks:
            task.cancel()
        return results, is_done

    monkeypatch.setattr("fedrouter.router.client.call_queue._MAX_ACTIVE_CALL_COUNT", 4)
    assert run_client(send_calls, answer_queries, hedge_seconds=NO_HEDGE_SECONDS, timeout_seconds=20)[0] == ([1], False)


def test_refused_batch_is_repeated_without_pipelining():
    def refuse_pipelined_batches(connection, cost_weights):
        refusal = encode_error_reply(RetryLaterError("the node is overloaded", "overloaded"))
        reply = encode_json_reply({"models": ["a"], "table_version": 5})
        # The first connection is the one for pipelined requests.
        connection.transport.write((reply if connection.index else refusal) * len(cost_weights))

    async def send_batches(client):
        return await asyncio.gather(*(client.route_text_batch(["a"], 1) for _ in range(20)))

    batches, [connections] = run_client(send_batches, refuse_pipelined_batches, hedge_seconds=NO_HEDGE_SECONDS)
    assert len(batches) == sum(connections[0].read_counts) == 20
    assert all(max(connection.read_counts, default=0) <= 1 for connection in connections[1:])


def test_call_that_times_out_in_the_queue_leaves_no_cycle_that_keeps_its_body():
    async def use_client(client):
        gc.collect()
        gc.disable()
        try:
            await asyncio.gather(*(fail_call(client) for _ in range(100)))
            return sum(isinstance(entry, Call) for entry in gc.get_objects())
        finally:
            gc.enable()

    async def fail_call(client):
        with contextlib.suppress(RetryLaterError):
            await client.route_text_batch(["x" * 100_000] * 5)

    gc.collect()
    earlier_count = sum(isinstance(entry, Call) for entry in gc.get_objects())
    assert run_client(use_client, lambda *_: None, timeout_seconds=0.2)[0] - earlier_count < 20


def test_blocking_client_resets_the_connection_of_a_call_that_times_out():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = RouterClient(f"http://127.0.0.1:{listener.getsockname()[1]}", "token", timeout_seconds=0.5)
        with pytest.raises(RetryLaterError):
            client.route_text_batch(["text"])
        with listener.accept()[0] as connection, pytest.raises(ConnectionResetError):
            while connection.recv(4096):
                pass
