"""When a standby may connect to a primary, and when a primary counts as rolled back."""

from unittest import mock

import msgspec
import pytest

from fedrouter.cluster.store.election import UNKNOWN_UPSTREAM, may_connect_receiver
from fedrouter.cluster.store.wal_matching import match_primaries
from tests.unit.cluster.test_election import create_server


@pytest.mark.parametrize(
    ("standby", "primary_digest", "standby_digest", "expected"),
    [
        pytest.param(create_server(50), "x", "x", {"a": True}, id="same_wal"),
        pytest.param(create_server(50), "y", "x", {"a": False}, id="other_wal"),
        pytest.param(create_server(50), "", "x", {"a": True}, id="segment_removed"),
        pytest.param(create_server(50), "y", None, {"a": True}, id="standby_stops_answering"),
        pytest.param(create_server(50), None, "x", {}, id="primary_stops_answering"),
        pytest.param(create_server(50, has_vote=False), "y", "x", {"a": True}, id="no_vote"),
        pytest.param(create_server(50, timeline=1), "y", "x", {"a": True}, id="other_timeline"),
    ],
)
def test_primary_must_hold_the_wal_of_each_voter_on_its_timeline(standby, primary_digest, standby_digest, expected):
    monitors = {"a": mock.Mock(), "b": mock.Mock()}
    monitors["a"].fetch_wal_digest.return_value = primary_digest
    monitors["b"].fetch_wal_digest.return_value = standby_digest
    assert match_primaries({"a": create_server(100, is_primary=True), "b": standby}, monitors) == expected


@pytest.mark.parametrize(
    ("local", "upstream_endpoint", "expected"),
    [
        pytest.param(None, "b:7430", True, id="starting"),
        pytest.param(create_server(1, upstreams=("b:7430", UNKNOWN_UPSTREAM)), "b:7430", True, id="connecting"),
        pytest.param(msgspec.structs.replace(create_server(1), is_streaming=True), "b:7430", False, id="streaming"),
        pytest.param(create_server(1, upstreams=("a:7430",)), "b:7430", False, id="previous_upstream"),
        pytest.param(None, "a:7430", False, id="unverified"),
        pytest.param(create_server(1, upstreams=()), None, False, id="no_upstream"),
    ],
)
def test_receiver_connects_only_to_a_verified_upstream(local, upstream_endpoint, expected):
    assert may_connect_receiver(local, upstream_endpoint, {"b:7430"}) == expected
