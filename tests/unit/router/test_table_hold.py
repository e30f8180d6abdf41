from types import SimpleNamespace

import pytest

from fedrouter.router.state import table_hold, table_sync
from fedrouter.router.state.counters import DECISION_COUNT, PREPARED_VERSION, REQUESTED_VERSION, create_counters
from fedrouter.router.state.table_hold import HOLD_TIMEOUT_SECONDS, TableHold


@pytest.mark.parametrize(
    ("decision_count", "get_requested_version", "expected_seconds"),
    [
        (1, lambda seconds: 5, HOLD_TIMEOUT_SECONDS),
        (1, lambda seconds: 9 if seconds > 2 else 5, 2),
        (1, lambda seconds: 6, 0),
        (1, lambda seconds: 0, 0),
        (1, lambda seconds: 4, 0),
        (0, lambda seconds: 5, 0),
    ],
    ids=["timeout", "released", "late", "no_failover_client", "client_of_an_earlier_table", "idle"],
)
def test_node_waits_only_for_its_clients(monkeypatch, decision_count, get_requested_version, expected_seconds):
    counters, clock = create_counters(2), SimpleNamespace(seconds=0.0)

    def sleep(seconds):
        clock.seconds += seconds
        counters[1, REQUESTED_VERSION] = get_requested_version(clock.seconds)

    monkeypatch.setattr(table_hold, "time", SimpleNamespace(monotonic=lambda: clock.seconds, sleep=sleep))
    hold = TableHold(counters)
    counters[0, DECISION_COUNT] += decision_count
    sleep(0)
    hold.wait_for_release(5, 9)
    assert clock.seconds == pytest.approx(expected_seconds, abs=0.01)
    assert counters[:, PREPARED_VERSION].tolist() == [9 * decision_count] * 2


def test_hold_ends_before_another_follower_takes_over():
    assert HOLD_TIMEOUT_SECONDS < table_sync._TAKEOVER_INTERVAL_COUNT * table_sync._MAINTENANCE_INTERVAL_SECONDS
