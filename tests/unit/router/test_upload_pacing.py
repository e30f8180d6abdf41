"""The size of the transactions that upload audit records follows the store's speed."""

import heapq
from types import SimpleNamespace

import pytest

from fedrouter.router.shared_store import pacing


@pytest.fixture
def pacer(monkeypatch):
    """It has measured a fast store. A `start_time` of -x stands for a transaction of x seconds."""
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0.0))
    pacer = pacing.UploadPacer(lambda rate: None)
    assert pacer.count_chunks(4096) == 1
    for _ in range(20):
        pacer.record_chunk("stream", 32768, -0.02)
    pacer.finish_upload(True)
    assert pacer.count_chunks(4096) == 8
    return pacer


def test_failed_upload_is_repeated_with_one_chunk(pacer):
    pacer.finish_upload(False)
    assert pacer.count_chunks(4096) == 1


def test_slow_store_gets_one_chunk_at_once_and_from_then_on(pacer):
    pacer.record_chunk("stream", 32768, -2.0)
    for _ in range(10):
        assert pacer.count_chunks(4096) == 1
        pacer.record_chunk("stream", 4096, -0.25)


@pytest.mark.parametrize("caller_count", [1, 4, 32])
def test_any_number_of_callers_gets_the_stores_rate(monkeypatch, caller_count):
    """Each caller sends its next batch after the reply, or a second after a refusal."""
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: now))
    pacer, send_times, row_count = pacing.BatchPacer(), [0.0] * caller_count, 0
    pacer.rate = 5000
    while (now := heapq.heappop(send_times)) < 100:
        delay_seconds = 1.0
        if not pacer.is_behind():
            delay_seconds, row_count = min(pacer.reserve_rows(4096), pacing.MAX_DELAY_SECONDS), row_count + 4096
        heapq.heappush(send_times, now + delay_seconds)
    assert 100 <= row_count / pacer.rate < 104


def test_backlog_lowers_the_rate_until_an_upload_is_short_again(monkeypatch):
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0.0))
    pacer, final_rates = pacing.UploadPacer((rates := []).append), []
    for chunk_count in 20, 100, 20:
        for _ in range(chunk_count):
            pacer.record_chunk("stream", 4096, -0.04)
        pacer.finish_upload(True)
        final_rates.append(rates[-1])
    assert final_rates == pytest.approx([81_920, 81_920 / 16, 81_920], rel=0.01)


def test_backlog_of_an_outage_leaves_batches_half_of_the_stores_rate(monkeypatch):
    """The last backlog has no outage before it."""
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0.0))
    pacer, final_rates = pacing.UploadPacer((rates := []).append), []
    pacer.record_outage()
    for chunk_count in 1000, 100, 20, 100:
        for _ in range(chunk_count):
            pacer.record_chunk("stream", 4096, -0.04)
        pacer.finish_upload(True)
        final_rates.append(rates[-1])
    assert rates[0] == 0 and final_rates == pytest.approx([51_200, 51_200, 81_920, 81_920 / 16], rel=0.01)


@pytest.mark.parametrize(("rate", "is_behind"), [(1000, True), (4096, True), (40_000, False), (0, False)])
def test_batch_at_a_low_rate_drains_at_a_later_higher_one(monkeypatch, rate, is_behind):
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0.0))
    (pacer := pacing.BatchPacer()).set_rate(2048)
    pacer.reserve_rows(50_000)
    pacer.set_rate(rate)
    assert pacer.is_behind() == is_behind


@pytest.mark.parametrize(("rate", "expected_seconds"), [(1000, 24.5), (2048, 24.5), (20_480, 3.35), (0, 1)])
def test_waiting_batch_drains_at_a_later_higher_rate(monkeypatch, rate, expected_seconds):
    """The rate changes after 1 s."""
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: sum(delays), sleep=(delays := []).append))
    (pacer := pacing.BatchPacer()).set_rate(2048)
    pacer.wait_for_rows(51_200, lambda: pacer.set_rate(rate if sum(delays) >= 1 else 2048))
    assert sum(delays) == pytest.approx(expected_seconds)
