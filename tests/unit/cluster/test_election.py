"""The rules for votes, promotions and restarts of the replicated store."""

from unittest import mock

import msgspec
import psutil
import pytest

from fedrouter.cluster.store import promotion as promotion_script
from fedrouter.cluster.store.configuration import parse_node_addresses
from fedrouter.cluster.store.coordination import SharedState
from fedrouter.cluster.store.election import (
    NO_DATA,
    UNKNOWN_UPSTREAM,
    DiskState,
    Promotion,
    ServerState,
    Upstream,
    WalPosition,
    find_promotion_obstacle,
    select_most_advanced,
    should_step_down,
)
from fedrouter.cluster.store.etcd_client import Entry
from fedrouter.cluster.store.pause_detector import PauseDetector
from fedrouter.cluster.store.server_tracker import (
    MAX_POLLS_BEFORE_ELECTION,
    MAX_POLLS_WITHOUT_PRIMARY,
    MAX_STALLED_POLLS,
    ServerTracker,
    StopReason,
    select_upstream,
)

_, CANDIDATE, _ = parse_node_addresses(["a", "b", "c"])
LAST_PROMOTION = Promotion("store-0", timeline=2)
TERM = 7


def create_server(lsn, timeline=2, is_primary=False, has_vote=True, upstreams=("b:7430",), term=TERM, start_time="1"):
    return ServerState(
        position=WalPosition(timeline, lsn),
        is_primary=is_primary,
        has_vote=has_vote,
        upstreams=frozenset(upstreams),
        is_streaming=False,
        term=term,
        start_time=start_time,
        clock_seconds=0.0,
    )


def create_shared_state(promotion=LAST_PROMOTION, revision=1, announcing_names=(), leader_name=None, stopped_names=()):
    values = {f"supervisors/disks/{name}": None for name in announcing_names}
    values |= {f"supervisors/disks/{name}": DiskState(WalPosition(2, 1), False) for name in stopped_names}
    if promotion:
        values["supervisors/promotion"] = promotion
    entries = {
        f"/service/fedrouter/{key}": Entry(msgspec.json.encode(value), revision, None) for key, value in values.items()
    }
    if leader_name:
        entries["/service/fedrouter/leader"] = Entry(leader_name.encode(), TERM, None)
    return SharedState(entries, revision)


@pytest.mark.parametrize(
    ("peer", "is_allowed"),
    [
        pytest.param(create_server(100), True, id="equal"),
        pytest.param(create_server(99, upstreams=()), True, id="behind"),
        pytest.param(create_server(500, timeline=1), False, id="earlier_timeline"),
        pytest.param(create_server(99, upstreams=(), term=TERM - 1), False, id="earlier_term"),
        pytest.param(create_server(99, upstreams=(UNKNOWN_UPSTREAM,)), False, id="connects_or_replays"),
        pytest.param(create_server(101), False, id="ahead"),
        pytest.param(create_server(50, timeline=3), False, id="later_timeline"),
        pytest.param(create_server(99, has_vote=False), False, id="not_caught_up"),
        pytest.param(create_server(99, upstreams=("a:7430", "b:7430")), False, id="follows_previous_primary"),
        pytest.param(create_server(99, is_primary=True), False, id="primary"),
        pytest.param(None, False, id="unreachable"),
    ],
)
def test_promotion_needs_the_vote_of_a_peer(peer, is_allowed):
    servers = {"store-1": create_server(100, upstreams=("a:7430",))} | ({"store-2": peer} if peer else {})
    assert (find_promotion_obstacle(CANDIDATE, TERM, servers, LAST_PROMOTION) is None) == is_allowed


def test_candidate_without_a_vote_needs_both_peers():
    servers = {"store-1": create_server(100, has_vote=False), "store-2": create_server(100)}
    assert "voters=['store-2']" in find_promotion_obstacle(CANDIDATE, TERM, servers, LAST_PROMOTION)
    assert find_promotion_obstacle(CANDIDATE, TERM, servers | {"store-0": create_server(90)}, LAST_PROMOTION) is None


def test_candidate_has_no_vote_until_its_supervisor_has_seen_the_term():
    servers = {"store-1": create_server(100, term=TERM - 1), "store-2": create_server(100)}
    assert "voters=['store-2']" in find_promotion_obstacle(CANDIDATE, TERM, servers, LAST_PROMOTION)


def test_timeline_number_is_not_used_twice():
    servers = {"store-1": create_server(100), "store-2": create_server(100)}
    assert "timeline=3" in find_promotion_obstacle(CANDIDATE, TERM, servers, Promotion("store-0", timeline=3))
    assert "reset" in find_promotion_obstacle(CANDIDATE, TERM, servers, None)


def test_election_permits_one_promotion_of_its_winner():
    servers = {"store-1": create_server(100, has_vote=False)}
    assert find_promotion_obstacle(CANDIDATE, TERM, servers, Promotion("store-1", 3, WalPosition(2, 100))) is None
    assert find_promotion_obstacle(CANDIDATE, TERM, servers, Promotion("store-1", 3)) is not None
    assert find_promotion_obstacle(CANDIDATE, TERM, servers, Promotion("store-2", 3, WalPosition(2, 100))) is not None


@pytest.mark.parametrize("is_orphan", [False, True])
def test_script_of_a_killed_patroni_does_not_use_the_permission_of_an_election(monkeypatch, is_orphan):
    coordination, poller = mock.Mock(), mock.Mock()
    coordination.read_state.return_value = create_shared_state(Promotion("store-1", 3, WalPosition(2, 1)))
    poller.fetch_states.return_value = {"store-1": create_server(1)}
    monkeypatch.setattr(promotion_script, "Coordination", lambda *_: coordination)
    monkeypatch.setattr(promotion_script, "ServerPoller", lambda *_: poller)
    parent_pids = [1] if is_orphan else [200, 100, 1]
    monkeypatch.setattr(psutil.Process, "parents", lambda _: [mock.Mock(pid=pid) for pid in parent_pids])
    configuration = mock.Mock(address=CANDIDATE, peers=[])
    configuration.name = CANDIDATE.name
    assert promotion_script.authorize_promotion(configuration, supervisor_pid=100) != is_orphan
    assert coordination.record_promotion.called != is_orphan


def test_winner_of_an_election_is_not_promoted_on_an_older_disk():
    promotion = Promotion("store-1", 3, WalPosition(2, 100))
    assert "elected_position" in find_promotion_obstacle(CANDIDATE, TERM, {"store-1": create_server(99)}, promotion)


@pytest.mark.parametrize(
    ("leader_name", "leader", "expected"),
    [
        pytest.param("store-0", None, Upstream("store-0", TERM), id="silent_primary"),
        pytest.param("store-2", create_server(1), Upstream("store-2", TERM), id="candidate"),
        pytest.param("store-2", create_server(1, is_primary=True), Upstream(None, TERM), id="deposed_primary"),
        pytest.param("store-2", None, Upstream(None, TERM), id="unknown_role"),
        pytest.param("store-1", create_server(1), Upstream(None, TERM), id="own_lock"),
        pytest.param(None, None, Upstream(None, None), id="no_lock"),
    ],
)
def test_standby_follows_only_the_last_promoted_node_or_a_candidate(leader_name, leader, expected):
    assert select_upstream("store-1", create_shared_state(leader_name=leader_name), leader) == expected


def test_election_orders_by_timeline_then_lsn_then_role():
    disks = {"a": DiskState(WalPosition(2, 900), True), "b": DiskState(WalPosition(3, 100), False)}
    assert select_most_advanced(disks | {"c": DiskState(NO_DATA, False)}) == "b"
    assert select_most_advanced(disks | {"c": DiskState(WalPosition(3, 101), False)}) == "c"
    assert select_most_advanced(disks | {"c": DiskState(WalPosition(3, 100), True)}) == "c"


def test_full_disk_wins_an_election_only_with_more_wal():
    disks = {"a": DiskState(WalPosition(2, 900), True, is_full=True), "b": DiskState(WalPosition(2, 900), False)}
    assert select_most_advanced(disks) == "b"
    assert select_most_advanced(disks | {"b": DiskState(WalPosition(2, 899), False)}) == "a"
    # An election compares announcements as bytes, also with those of release 0.3.0.
    assert msgspec.json.encode(disks["b"]) == b'{"position":[2,900],"was_primary":false}'


def test_primary_with_a_full_disk_steps_down_only_if_a_failover_is_possible():
    voter = create_server(100)
    assert should_step_down(4096, [voter, voter])
    assert not should_step_down(2**30, [voter, voter])
    assert not should_step_down(4096, [voter, None])
    assert not should_step_down(4096, [voter, create_server(100, has_vote=False)])


@pytest.fixture
def tracker():
    return ServerTracker("store-1", required_peer_count=2, max_unanswered_polls=5)


def test_vote_needs_the_position_that_the_primary_had_after_the_start(tracker):
    shared = create_shared_state(leader_name="store-0")
    tracker.record_poll(create_server(50), shared, {"store-0": create_server(100, is_primary=True)})
    tracker.record_poll(create_server(500, timeline=3), shared, {"store-0": create_server(100, is_primary=True)})
    assert tracker.voting_start_time is None
    tracker.record_poll(create_server(100), shared, {"store-0": create_server(200, is_primary=True)})
    assert tracker.voting_start_time == "1"
    tracker.record_poll(create_server(150, start_time="2"), shared, {"store-0": create_server(200, is_primary=True)})
    assert tracker.voting_start_time != "2"


@pytest.mark.parametrize(("lsn_step", "primary_lsn", "is_stalled"), [(0, 900, True), (1, 900, False), (0, 50, False)])
def test_only_a_standby_that_is_behind_and_makes_no_progress_is_copied(tracker, lsn_step, primary_lsn, is_stalled):
    shared, peers = create_shared_state(leader_name="store-0"), {"store-0": create_server(primary_lsn, is_primary=True)}
    reasons = [
        tracker.record_poll(create_server(50 + index * lsn_step), shared, peers)
        for index in range(MAX_STALLED_POLLS + 2)
    ]
    assert reasons == [None] * (MAX_STALLED_POLLS + 1) + [StopReason.CANNOT_FOLLOW if is_stalled else None]


def test_winner_that_started_slowly_has_time_for_its_promotion(tracker):
    elected, authorized = Promotion("store-1", 3, WalPosition(2, 1)), Promotion("store-1", 3)
    for revision, promotion in enumerate([elected] * 100 + [authorized] * MAX_POLLS_WITHOUT_PRIMARY):
        shared = create_shared_state(promotion, revision, ["store-0", "store-2"])
        assert tracker.record_poll(create_server(1), shared, {}) is None


def test_server_stops_when_it_is_deposed_or_etcd_is_new(tracker):
    assert tracker.record_poll(create_server(1, is_primary=True), create_shared_state(), {}) == StopReason.DEPOSED
    assert tracker.record_poll(create_server(1), create_shared_state(None), {}) == StopReason.NEW_ETCD_CLUSTER


@pytest.mark.parametrize(("names", "reason"), [(["store-0", "store-2"], StopReason.NO_PRIMARY), (["store-2"], None)])
def test_server_gives_up_its_vote_only_if_all_nodes_can_hold_an_election(tracker, names, reason):
    reasons = [
        tracker.record_poll(create_server(1), create_shared_state(revision=revision, announcing_names=names), {})
        for revision in range(MAX_POLLS_WITHOUT_PRIMARY + 1)
    ]
    assert reasons == [None] * MAX_POLLS_WITHOUT_PRIMARY + [reason]


@pytest.mark.parametrize(
    ("promotion", "peer_has_vote", "needs_election"),
    [
        pytest.param(LAST_PROMOTION, True, False, id="two_voters"),
        pytest.param(LAST_PROMOTION, False, True, id="one_voter"),
        pytest.param(Promotion("store-0", timeline=3), True, True, id="stopped_during_its_promotion"),
        pytest.param(Promotion("store-2", timeline=3), False, False, id="promotion_in_progress"),
        pytest.param(Promotion("store-1", 2, NO_DATA), False, False, id="first_start"),
    ],
)
def test_election_starts_early_only_if_no_promotion_can_succeed(tracker, promotion, peer_has_vote, needs_election):
    peers = {"store-2": create_server(1, has_vote=peer_has_vote)}
    for revision in range(MAX_POLLS_BEFORE_ELECTION + 1):
        shared = create_shared_state(promotion, revision, ["store-2"], stopped_names=["store-0"])
        reason = tracker.record_poll(create_server(1), shared, peers)
    assert reason == (StopReason.NO_PRIMARY if needs_election else None)


def test_deposed_primary_is_stopped_although_it_runs_as_a_standby_by_then(tracker):
    shared = create_shared_state(Promotion("store-1", 2), leader_name="store-1")
    assert tracker.record_poll(create_server(1, is_primary=True), shared, {}) is None
    assert tracker.record_poll(create_server(2), create_shared_state(Promotion("store-0", 3)), {}) == StopReason.DEPOSED


def test_primary_whose_wal_position_falls_is_stopped(tracker):
    shared = create_shared_state(Promotion("store-1", 2), leader_name="store-1")
    reasons = [tracker.record_poll(create_server(lsn, is_primary=True), shared, {}) for lsn in (100, 100, 200, 199)]
    assert reasons == [None, None, None, StopReason.ROLLED_BACK]


@pytest.mark.parametrize(
    ("polls", "expected"),
    [
        pytest.param([(15, {}), (30, {}), (45, {"a": 1045, "b": 1045})], [False] * 3, id="partition"),
        pytest.param([(60, {}), (61, {"a": 1061})], [True, False], id="own_clock_jumps"),
        pytest.param([(1, {}), (2, {"a": 1060}), (3, {"b": 1061})], [False, True, False], id="own_clock_resumes"),
        pytest.param([(1, {"a": 1060, "b": 1001}), (2, {"a": 1061})], [False, False], id="one_peer_clock_steps"),
    ],
)
def test_pause_is_detected_by_the_own_clock_or_those_of_all_peers(polls, expected):
    detector = PauseDetector(initial_offset_seconds=1000)
    assert not detector.record_poll(0, {"a": 1000})
    assert [detector.record_poll(*poll) for poll in polls] == expected


@pytest.mark.parametrize(
    ("announcements", "peers", "expected"),
    [
        pytest.param({"announcing_names": ("store-1", "store-2")}, {}, StopReason.ISOLATED, id="both_wait"),
        pytest.param({"announcing_names": ("store-1",)}, {}, None, id="one_is_gone"),
        pytest.param({"announcing_names": ("store-1",), "stopped_names": ("store-2",)}, {}, None, id="one_is_stopped"),
        pytest.param(
            {"announcing_names": ("store-1", "store-2")}, {"store-1": create_server(5)}, None, id="one_answers"
        ),
    ],
)
def test_primary_makes_way_only_for_two_running_nodes_that_it_cannot_reach(announcements, peers, expected):
    tracker, primary = ServerTracker("store-0", 2, 100), create_server(5, is_primary=True)
    states = (create_shared_state(revision=index + 1, leader_name="store-0", **announcements) for index in range(20))
    assert next(filter(None, (tracker.record_poll(primary, state, peers) for state in states)), None) is expected


@pytest.mark.parametrize(
    ("lsn", "is_streaming", "expected"),
    [(5, False, StopReason.ISOLATED), (4, True, StopReason.ISOLATED), (5, True, None)],
)
def test_primary_makes_way_for_answering_nodes_that_cannot_reach_it(lsn, is_streaming, expected):
    tracker, primary, names = (
        ServerTracker("store-0", 2, 100),
        create_server(5, is_primary=True),
        ("store-1", "store-2"),
    )
    peer = msgspec.structs.replace(create_server(lsn), is_streaming=is_streaming, has_unreachable_peer=True)
    states = (create_shared_state(LAST_PROMOTION, index + 1, names, "store-0") for index in range(20))
    reasons = (tracker.record_poll(primary, state, dict.fromkeys(names, peer)) for state in states)
    assert next(filter(None, reasons), None) is expected


def test_primary_stays_while_its_lagging_standbys_reach_every_server():
    tracker, primary = ServerTracker("store-0", 2, 100), create_server(5, is_primary=True)
    peers = dict.fromkeys(names := ("store-1", "store-2"), msgspec.structs.replace(create_server(4), is_streaming=True))
    states = (create_shared_state(LAST_PROMOTION, index + 1, names, "store-0") for index in range(20))
    assert not any(tracker.record_poll(primary, state, peers) for state in states)


def test_primary_stays_while_both_peers_copy_it():
    """Each announces its start once, and then does not answer for as long as its copy takes."""
    tracker, primary = ServerTracker("store-0", 2, 100), create_server(5, is_primary=True)
    assert tracker.record_poll(primary, create_shared_state(leader_name="store-0"), {}) is None
    state = create_shared_state(revision=2, announcing_names=("store-1", "store-2"), leader_name="store-0")
    assert not any(tracker.record_poll(primary, state, {}) for _ in range(100))
