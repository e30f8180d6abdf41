"""The protocol loses no commit in any state of the model, and loses one as soon as any of its rules is removed."""

import inspect
import textwrap

import pytest

from fedrouter.cluster.store import election, poll_rules, server_tracker, wal_matching
from fedrouter.cluster.store.pause_detector import PauseDetector
from tests.election_model.search import search_states
from tests.election_model.state import Budget, Node, Record
from tests.election_model.steps import STORAGE_FAULTS, Model


@pytest.mark.parametrize(
    ("storage_fault", "budget"),
    [
        *((fault, Budget(2 if fault == "primary_snapshot" else 1, 0, 1)) for fault in STORAGE_FAULTS[1:]),
        ("old_disk", Budget(1, 1, 1)),
        ("old_disk", Budget(1, 0, 2, 0)),
    ],
)
def test_no_state_loses_a_commit(storage_fault, budget):
    """These budgets include every one under which a test below expects a loss."""
    result = search_states(Model(storage_fault), budget)
    assert result.loss_trace == []
    assert result.max_timeline >= 2


# Rule -> (function, its source text, the replacement, storage fault, budget).
MUTATIONS = {
    "follow_only_a_current_leader": (
        server_tracker.select_upstream, "if is_current and", "if", "old_disk", Budget(1, 0, 2, 0),
    ),
    "two_voters": (election.find_promotion_obstacle, ">= QUORUM_SIZE", ">= 1", "old_disk", Budget(1, 0, 1, 0)),
    "voter_is_not_ahead": (
        election.find_promotion_obstacle, "server.position <= position", "True", "old_disk", Budget(1, 0, 1, 0),
    ),
    "voter_has_left_the_primary": (
        election.find_promotion_obstacle, "(name == candidate.name or", "(True or", "old_disk", Budget(1, 0, 1, 0),
    ),
    "voter_has_seen_the_term": (
        election.find_promotion_obstacle, "server.term == term", "True", "standby_snapshot", Budget(1, 0, 1),
    ),
    "voter_has_caught_up": (election.find_promotion_obstacle, "server.has_vote", "True", "old_disk", Budget(1, 0, 1)),
    "election_names_a_position": (
        election.find_promotion_obstacle, "position >= elected_position", "True", "old_disk", Budget(1, 1, 1),
    ),
    "election_needs_all_nodes": (election.select_winner, "required_peer_count <", "1 <", "old_disk", Budget(1, 1, 1)),
    "pause_ends_the_vote": (PauseDetector.record_poll, "max(lag, gap) >", "0 >", "standby_snapshot", Budget(1, 0, 1)),
    "term_needs_a_clock": (poll_rules.decide_poll, "if peers or", "if True or", "standby_snapshot", Budget(1, 0, 1)),
    "wal_matching": (wal_matching.match_primaries, "actual != expected", "False", "primary_snapshot", Budget(2, 0, 0)),
}  # fmt: skip


@pytest.mark.parametrize("rule", MUTATIONS)
def test_removing_a_rule_loses_a_commit(rule, monkeypatch):
    function, text, replacement, storage_fault, budget = MUTATIONS[rule]
    source, namespace = textwrap.dedent(inspect.getsource(function)), dict(function.__globals__)
    assert source.count(text) == 1
    exec(source.replace(text, replacement), namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)
    assert search_states(Model(storage_fault), budget).loss_trace


class UnnoticedReplayModel(Model):
    def observe_server(self, node):
        return super().observe_server(
            node._replace(wal=node.wal[:1], is_replaying=False) if node.is_replaying else node
        )


class CheckpointPositionModel(Model):
    """pg_waldump fails on `b`, which then announces its last checkpoint."""

    def measure_disk(self, name, node):
        return super().measure_disk(name, node._replace(wal=node.wal[:1]) if name == "b" else node)


class SingleUserRecoveryModel(Model):
    def generate_old_disk(self, state, name, node):
        if node.is_primary:
            wal = (*node.wal[:1], Record(1, "checkpoint"), Record(1, "shutdown"))
            yield "recovers on an old disk", state.restart_node(name, Node(wal, is_primary=True))


class BootstrapModel(Model):
    """Patroni creates a database. Any nodes that follow it are copied, as if its timeline were the latest."""

    def generate_old_disk(self, state, name, node):
        if state.promotion.name == name and state.promotion.elected_position:
            created = Node((Record(state.promotion.timeline, "initdb"),), is_running=True, is_primary=True)
            yield "creates a database", state.restart_node(name, created)


class ReusablePermitModel(Model):
    is_permit_single_use = False


class UnboundPermitModel(Model):
    has_permit_role = False


class SingleHolderModel(Model):
    """The documented limit: a primary forgets a commit that only one standby holds, and that one is unreachable."""

    is_sole_holder_reachable = False


@pytest.mark.parametrize(
    ("model_class", "storage_fault", "budget"),
    [
        (UnnoticedReplayModel, "child_crash", Budget(1, 0, 1)),
        (CheckpointPositionModel, "old_disk", Budget(1, 1, 1)),
        (SingleUserRecoveryModel, "old_disk", Budget(1, 1, 1)),
        (BootstrapModel, "old_disk", Budget(1, 1, 0)),
        (ReusablePermitModel, "primary_snapshot", Budget(2, 0, 0)),
        (UnboundPermitModel, "primary_snapshot", Budget(2, 0, 0)),
        (SingleHolderModel, "primary_snapshot", Budget(2, 0, 0)),
    ],
)
def test_breaking_an_assumption_loses_a_commit(model_class, storage_fault, budget):
    assert search_states(model_class(storage_fault), budget).loss_trace


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a primary resumes during a second fault")
@pytest.mark.parametrize("second_fault", ["has_connected_laggard", "has_restart_near_resume"])
def test_memory_snapshot_beside_a_lag_or_a_restart_loses_no_commit(second_fault):
    model = Model("primary_snapshot")
    setattr(model, second_fault, True)
    assert search_states(model, Budget(2, 1, 0)).loss_trace == []
