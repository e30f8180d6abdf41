import threading
from types import SimpleNamespace

import pytest

from fedrouter.errors import RetryLaterError
from fedrouter.router.state import table_hold, table_sync
from fedrouter.router.state.counters import DECISION_COUNT, REQUESTED_VERSION, create_counters
from fedrouter.router.state.table_hold import HOLD_SECONDS, MIN_BUSY_RATE, TableHold
from fedrouter.router.state.table_store import get_table_path
from tests.support.cluster import wait_until
from tests.support.routing import create_embeddings


def measure_hold(monkeypatch, rate, get_requested_version, preparation_seconds=0.5):
    """Return the simulated seconds from a table's arrival to its release."""
    counters, clock = create_counters(2), SimpleNamespace(seconds=0.0)

    def sleep(seconds):
        clock.seconds += seconds
        counters[:, DECISION_COUNT] = rate * clock.seconds
        counters[1, REQUESTED_VERSION] = get_requested_version(clock.seconds)

    functions = {"monotonic": lambda: clock.seconds, "time": lambda: 1000.25 + clock.seconds, "sleep": sleep}
    monkeypatch.setattr(table_hold, "time", SimpleNamespace(**functions))
    hold = TableHold(counters)
    sleep(preparation_seconds)
    hold.wait_for_release(5)
    return clock.seconds


@pytest.mark.parametrize(
    ("rate", "get_requested_version", "expected_seconds"),
    [
        (2 * MIN_BUSY_RATE, lambda seconds: 5, HOLD_SECONDS + 0.75),
        (2 * MIN_BUSY_RATE, lambda seconds: 5 + (seconds > 2), 2),
        (2 * MIN_BUSY_RATE, lambda seconds: 6, 0.5),
        (2 * MIN_BUSY_RATE, lambda seconds: 0, 0.5),
        (MIN_BUSY_RATE / 2, lambda seconds: 5, 0.5),
    ],
    ids=["timeout", "released", "late", "no_failover_client", "quiet"],
)
def test_only_a_busy_node_waits_and_only_for_its_clients(monkeypatch, rate, get_requested_version, expected_seconds):
    assert measure_hold(monkeypatch, rate, get_requested_version) == pytest.approx(expected_seconds, abs=0.01)


def test_node_with_a_long_preparation_still_waits_for_the_others(monkeypatch):
    seconds = measure_hold(monkeypatch, 2 * MIN_BUSY_RATE, lambda seconds: 5, preparation_seconds=10)
    assert seconds == pytest.approx(10 + HOLD_SECONDS / 2 + 0.75, abs=0.01)


def test_hold_ends_before_another_follower_takes_over():
    assert HOLD_SECONDS + 1 < table_sync._TAKEOVER_INTERVAL_COUNT * table_sync._MAINTENANCE_INTERVAL_SECONDS


def test_request_for_a_later_version_releases_the_stored_table(publisher, open_router, monkeypatch):
    counters, embedding, waiting_event = create_counters(1), create_embeddings(1)[0], threading.Event()
    hold = TableHold(counters)
    monkeypatch.setattr(table_hold, "HOLD_SECONDS", 600)
    monkeypatch.setattr(table_hold, "MIN_BUSY_RATE", -1)

    def wait_for_release(active_version):
        waiting_event.set()
        TableHold.wait_for_release(hold, active_version)

    hold.wait_for_release = wait_for_release
    monkeypatch.setattr(
        "fedrouter.router.in_process.TableFollower", lambda *arguments: table_sync.TableFollower(*arguments, hold)
    )
    publisher.publish_table(5)
    router = open_router(counters=counters[0])
    router.route(embedding, min_table_version=5)
    waiting_event.clear()
    publisher.publish_table(9)
    assert waiting_event.wait(60)
    try:
        assert get_table_path(router.data_directory, 9).exists()
        assert router.route(embedding, min_table_version=5).table_version == 5
    finally:
        with pytest.raises(RetryLaterError):
            router.route(embedding, min_table_version=2**70)
    wait_until(lambda: router.route(embedding).table_version == 9)
    assert counters[0, REQUESTED_VERSION] == 0
