"""The clients' failover rules, on a simulated clock."""

import math
import random

import msgspec
import pytest

from fedrouter.errors import AuthenticationError, FedRouterError, InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.policy.decision import Decision
from fedrouter.router.client import wire
from fedrouter.router.client.failover import Call
from fedrouter.router.client.nodes import NodePool

REFUSED, SILENT = "refused", "silent"


class Simulation:
    """A node's behavior is a table version, REFUSED, SILENT, or an error as (status, code). A proxy has no code."""

    def __init__(self, *behaviors):
        self.behaviors = list(behaviors)
        self.pool = NodePool([f"http://127.0.0.1:{index + 1}" for index in range(len(behaviors))], "token")
        self.now = 100.0
        self.attempt_counts = [0] * len(behaviors)
        self.latency_seconds = [0] * len(behaviors)
        self.recovery = math.inf, 0, None  # The time from which a node has another behavior, its index and that one.

    def send_request(self, request=None):
        call = Call(self.pool, request or wire.create_route_request([1.0], 10.0, {}), self.now)
        while call.reply is None:
            self.now = max(self.now, call.wake_time)
            if (node := call.advance(self.now)) is None:
                continue
            self.attempt_counts[node.port - 1] += 1
            self.now += self.latency_seconds[node.port - 1]
            if self.now >= self.recovery[0]:
                self.behaviors[self.recovery[1]] = self.recovery[2]
            behavior = self.behaviors[node.port - 1]
            if behavior == REFUSED:
                call.record_failure(node, ConnectionRefusedError(), False, self.now)
            elif isinstance(behavior, tuple):
                body = msgspec.json.encode({"error": {"code": behavior[1], "message": behavior[1]}})
                call.record_reply(node, behavior[0], body if behavior[1] else b"<html>", self.now)
            elif behavior != SILENT:
                call.record_reply(node, 200, msgspec.json.encode(Decision("a", [], behavior, 0, 0, 0)), self.now)
        return call.reply

    def get_versions(self, count):
        return {self.send_request().table_version for _ in range(count)}


def test_healthy_nodes_share_the_load():
    simulation = Simulation(5, 5, 5)
    assert simulation.get_versions(300) == {5}
    assert simulation.attempt_counts == [100, 100, 100]


def test_slow_node_gets_few_requests_until_it_recovers():
    simulation = Simulation(5, 5, 5)

    def measure_shares(*latency_seconds):
        simulation.latency_seconds = latency_seconds
        simulation.get_versions(3000)
        simulation.attempt_counts = [0, 0, 0]
        simulation.get_versions(1000)
        return [count / 1000 for count in simulation.attempt_counts]

    assert measure_shares(0.01, 0.002, 0.002) == pytest.approx([0.016, 0.492, 0.492], abs=0.005)
    assert measure_shares(0.002, 0.002, 0.002) == pytest.approx([1 / 3] * 3, abs=0.02)
    assert measure_shares(0.00025, 0.0002, 0.0002) == pytest.approx([1 / 3] * 3, abs=0.03)


def test_slow_healthy_node_is_preferred_to_a_suspended_one():
    pool = Simulation(5, 5).pool
    slow_node, suspended_node = pool.nodes
    slow_node.mean_latency_ratio, suspended_node.reply_time = 3, 100.0
    suspended_node.suspend(100.0)
    assert {pool.select_node(pool.nodes, 100.0) for _ in range(10)} == {slow_node}


@pytest.mark.parametrize("behavior", [REFUSED, SILENT, (503, "no_table"), (503, "overloaded"), (401, "unauthorized")])
def test_failed_node_costs_one_attempt_and_is_probed_later(behavior):
    simulation = Simulation(behavior, 5, 5)
    assert simulation.get_versions(100) == {5}
    assert simulation.attempt_counts[0] == 1
    assert simulation.now <= 100 + simulation.pool.hedge_seconds
    simulation.behaviors[0], simulation.now = 5, 101.0
    simulation.get_versions(99)
    assert simulation.attempt_counts[0] == 34


def test_call_succeeds_after_every_node_has_shed_it():
    call = Call(Simulation(5, 5).pool, wire.create_route_request([1.0], 10.0, {}), 100.0)
    refusal = 503, msgspec.json.encode({"error": {"code": "overloaded", "message": "overloaded"}})
    replies = [refusal, refusal, (200, msgspec.json.encode(Decision("a", [], 5, 0, 0, 0)))]
    while replies:
        if (node := call.advance(now := max(call.wake_time, 100.0))) is not None:
            call.record_reply(node, *replies.pop(0), now)
    assert (call.reply.model, now) == ("a", pytest.approx(100.05))


def test_hedging_is_delayed_when_every_node_is_suspended():
    simulation = Simulation(SILENT, 5)
    simulation.pool.nodes[0].probe_time, simulation.pool.nodes[1].probe_time = 100.3, 100.4
    assert simulation.get_versions(1) == {5}
    assert simulation.now == pytest.approx(100.24)


def test_slow_node_is_preferred_to_a_silent_one_when_both_are_suspended():
    simulation = Simulation(SILENT, 5)
    silent_node, slow_node = simulation.pool.nodes
    silent_node.probe_time, slow_node.probe_time, slow_node.reply_time = 100.3, 100.4, 99.9
    assert simulation.get_versions(1) == {5}
    assert (simulation.attempt_counts, simulation.now) == ([0, 1], 100)


@pytest.mark.parametrize("is_first_node_replying", [False, True])
def test_hedge_to_a_suspended_node_is_prompt_if_only_that_node_replies_to_other_calls(is_first_node_replying):
    pool = Simulation(5, 5).pool
    first_node, second_node = pool.nodes
    first_node.probe_time, second_node.probe_time = 100.3, 100.4
    call = Call(pool, wire.create_route_request([1.0], 10.0, {}), 100.0)
    assert call.advance(100.0) is first_node
    second_node.reply_time = 100.01
    if is_first_node_replying:
        first_node.reply_time = 100.01
    assert call.advance(call.wake_time) is (None if is_first_node_replying else second_node)


@pytest.mark.parametrize(("latency_seconds", "expected_seconds"), [(0.001, 0.02), (0.03, 0.075), (5, 0.16)])
def test_hedge_interval_follows_the_latency_within_limits(latency_seconds, expected_seconds):
    pool, request = Simulation(5, 5).pool, wire.create_route_request([1.0], 10.0, {})
    body = msgspec.json.encode(Decision("a", [], 5, 0, 0, 0))
    for now in range(300):
        call = Call(pool, request, now)
        call.record_reply(call.advance(now), 200, body, now + latency_seconds)
    call = Call(pool, request, 400.0)
    call.advance(400.0)
    assert call.wake_time - 400 == pytest.approx(expected_seconds, rel=0.01)


def test_call_hedges_to_few_of_many_silent_nodes():
    simulation = Simulation(*[SILENT] * 16)
    with pytest.raises(RetryLaterError):
        simulation.send_request()
    assert sum(simulation.attempt_counts) == 6


def test_stall_of_the_client_itself_causes_no_hedge():
    pool = Simulation(5, 5).pool
    call = Call(pool, wire.create_route_request([1.0], 10.0, {}), 100.0)
    node = call.advance(100.0)
    assert (call.advance(100.1), node.probe_time) == (None, 0)
    assert call.advance(call.wake_time) not in (None, node)


def test_client_whose_timers_are_always_late_postpones_its_hedge_only_once():
    call = Call(Simulation(5, 5).pool, wire.create_route_request([1.0], 10.0, {}), 100.0)
    call.advance(100.0)
    while call.advance(now := call.wake_time + 0.01) is None:
        pass
    assert now == pytest.approx(100.045)


@pytest.mark.parametrize(("failure_seconds", "max_recovery_seconds"), [(0.01, 0.03), (0.2, 0.25), (30, 0.51)])
def test_suspension_grows_with_the_duration_of_the_failure(failure_seconds, max_recovery_seconds):
    simulation = Simulation(REFUSED, 5)
    while simulation.now < 100 + failure_seconds:
        simulation.get_versions(1)
        simulation.now += 0.001
    assert simulation.attempt_counts[0] <= 6 + 2 * failure_seconds
    simulation.behaviors[0] = 5
    while simulation.pool.nodes[0].probe_time:
        simulation.get_versions(1)
        simulation.now += 0.001
    assert simulation.now - 100 - failure_seconds <= max_recovery_seconds


@pytest.mark.parametrize("behavior", [REFUSED, SILENT, (503, "overloaded")])
@pytest.mark.parametrize("lagging_behavior", [5, (503, "table_too_old")])
def test_version_never_falls_when_the_only_current_node_fails(behavior, lagging_behavior):
    simulation = Simulation(5, 6)
    simulation.get_versions(2)
    simulation.behaviors[0] = lagging_behavior
    assert simulation.get_versions(20) == {6}
    simulation.behaviors[1] = behavior
    with pytest.raises(RetryLaterError, match="timeout_seconds=10"):
        simulation.send_request()
    simulation.recovery = simulation.now + 5, 0, 6
    assert simulation.get_versions(1) == {6}
    assert simulation.now - simulation.recovery[0] <= 0.5


def test_reply_is_discarded_if_a_concurrent_call_has_returned_a_higher_version():
    pool = Simulation(5, 6).pool
    calls = [Call(pool, wire.create_route_request([1.0], 10.0, {}), 100.0) for _ in range(2)]
    nodes = [call.advance(100.0) for call in calls]
    for call, node, version in zip(calls, nodes, (6, 5), strict=True):
        call.record_reply(node, 200, msgspec.json.encode(Decision("a", [], version, 0, 0, 0)), 100.0)
    assert (calls[0].reply.table_version, calls[1].reply, calls[1].advance(100.0)) == (6, None, nodes[0])


@pytest.mark.parametrize("behavior", [REFUSED, (503, "overloaded"), (503, "no_table")])
def test_call_outlasts_a_failure_of_all_nodes_that_ends_before_its_timeout(behavior):
    simulation = Simulation(behavior, behavior)
    simulation.recovery = 109, 1, 5
    assert simulation.get_versions(1) == {5}
    assert max(simulation.attempt_counts) < 40


@pytest.mark.parametrize(
    ("behavior", "error_class", "expected_seconds"),
    [
        (SILENT, RetryLaterError, 10),
        (REFUSED, RetryLaterError, 10),
        ((503, "table_too_old"), RetryLaterError, 10),
        ((401, "unauthorized"), AuthenticationError, 0),
        ((400, "invalid_embedding"), InvalidInputError, 0),
    ],
)
def test_call_fails_within_its_time_limit(behavior, error_class, expected_seconds):
    simulation = Simulation(behavior, behavior)
    with pytest.raises(error_class) as info:
        simulation.send_request()
    assert info.value.code == (behavior[1] if isinstance(behavior, tuple) else "unavailable")
    assert simulation.now - 100 == pytest.approx(expected_seconds, abs=0.06)


@pytest.mark.parametrize(
    "refusal", [(422, "no_allowed_model"), (400, "embedding_space_mismatch"), (400, "no_embedder")]
)
@pytest.mark.parametrize("first_index", [0, 1])
def test_refusal_that_depends_on_the_table_is_final_only_if_no_other_node_answers(refusal, first_index):
    simulation = Simulation(refusal, 6)
    simulation.pool._next_index = first_index
    assert simulation.get_versions(1) == {6}
    for behavior in (refusal, REFUSED, SILENT):
        simulation = Simulation(refusal, behavior)
        simulation.pool._next_index = first_index
        for _ in range(3):
            with pytest.raises(InvalidInputError, match=refusal[1]):
                simulation.send_request()
        assert simulation.now < 101 and simulation.attempt_counts[0] == 3


def test_feedback_passes_a_node_that_lacks_its_table_but_not_an_erasure():
    request = wire.create_feedback_request("id", 0.5, 0.1, None, {})
    assert request.body == b'{"decision_id":"id","quality":0.5,"cost":0.1}'  # It refuses unknown fields.
    for behavior, expected_count in (((400, "invalid_input"), 3), ((404, "erased"), 1), ((409, "conflict"), 1)):
        simulation = Simulation(*[behavior] * 3)
        with pytest.raises(FedRouterError, match=behavior[1]):
            simulation.send_request(request)
        assert sum(simulation.attempt_counts) == expected_count


def test_feedback_is_unknown_only_if_every_node_says_so():
    request = wire.create_feedback_request("id", 0.5, 0.1, None, {})
    with pytest.raises(NotFoundError):
        Simulation((404, "not_found"), (404, "not_found")).send_request(request)
    with pytest.raises(RetryLaterError):
        Simulation((404, "not_found"), REFUSED).send_request(request)


@pytest.mark.parametrize(
    "url", ["http://router.example:8700", "127.0.0.1:8700", "http://127.0.0.1:port", "https://a..b"]
)
def test_invalid_url_and_plain_http_off_loopback_are_refused(url):
    with pytest.raises(InvalidInputError, match="url="):
        NodePool([url], "token")


def test_refusal_waits_for_a_node_that_another_call_has_suspended():
    simulation = Simulation((422, "no_allowed_model"), 5)
    simulation.pool.nodes[1].suspend(simulation.now)
    assert simulation.get_versions(1) == {5}


@pytest.mark.parametrize("pause_seconds", [3, 15])
def test_hedges_do_not_prolong_the_backlog_of_a_pause(pause_seconds):
    """Two nodes serve their queues in order, also abandoned attempts, at 67% of their capacity."""
    random.seed(0)
    pool, request = Simulation(5, 5).pool, wire.create_route_request([1.0], 10.0, {})
    body, queues = msgspec.json.encode(Decision("a", [], 5, 0, 0, 0)), {node: [] for node in pool.nodes}
    calls = []
    for tick in range(6000):
        now = 100 + tick / 100
        calls = [call for call in calls if call.reply is None] + ([] if tick % 3 else [Call(pool, request, now)])
        for call in calls:
            if (node := call.advance(now)) is not None:
                queues[node].append(call)
        for node, queue in queues.items():
            is_paused = node is pool.nodes[0] and 105 <= now < 105 + pause_seconds
            if tick % 4 == 0 and queue and not is_paused and (call := queue.pop(0)).reply is None:
                call.record_reply(node, 200, body, now)
    assert sum(map(len, queues.values())) < 50


@pytest.mark.parametrize("http_status", [302, 400, 404, 421])
def test_reply_of_a_proxy_without_a_node_is_an_outage(http_status):
    simulation = Simulation((http_status, None), 5)
    assert simulation.get_versions(100) == {5}
    assert simulation.attempt_counts[0] < 5


def test_body_that_a_proxy_refuses_as_too_large_is_not_repeated():
    simulation = Simulation((413, None), (413, None))
    with pytest.raises(FedRouterError, match="http_status=413"):
        simulation.send_request()
    assert sum(simulation.attempt_counts) == 1
