"""A worker's admission of batches, with a simulated clock and a worker that answers them in order."""

import collections
from types import SimpleNamespace
from unittest import mock

import pytest

from fedrouter.router.client.nodes import DEFAULT_TIMEOUT_SECONDS
from fedrouter.router.serving import batch_backlog

BATCH_SIZE, TICK_SECONDS = 100_000, 0.1


def simulate_worker(monkeypatch, arrival_counts, ticks_per_batch):
    """Return the latency of each answered batch, and the number of refused ones."""
    clock, backlog, queue = SimpleNamespace(seconds=0.0), batch_backlog.BatchBacklog(), collections.deque()
    monkeypatch.setattr(batch_backlog, "time", SimpleNamespace(perf_counter=lambda: clock.seconds))
    latencies, refused_count = [], 0
    for tick, arrival_count in enumerate(arrival_counts, 1):
        for _ in range(arrival_count):
            if backlog.is_full(DEFAULT_TIMEOUT_SECONDS):
                refused_count += 1
            else:
                queue.append((task := mock.Mock(["add_done_callback"]), clock.seconds))
                backlog.add_task(task, BATCH_SIZE)
        clock.seconds = tick * TICK_SECONDS
        if queue and tick % ticks_per_batch == 0:
            task, arrival_time = queue.popleft()
            backlog.count_answered_size(BATCH_SIZE)
            task.add_done_callback.call_args.args[0](task)
            latencies.append(clock.seconds - arrival_time)
    return latencies, refused_count


@pytest.mark.parametrize("arrival_count", [2, 3, 30])
@pytest.mark.parametrize("ticks_per_batch", [1, 2])
def test_lasting_overload_keeps_the_worker_busy_and_its_answers_within_half_the_timeout(
    monkeypatch, arrival_count, ticks_per_batch
):
    latencies, _ = simulate_worker(monkeypatch, [arrival_count] * 1600, ticks_per_batch)
    assert len(latencies) == 1600 // ticks_per_batch and max(latencies[-400:]) < 5


@pytest.mark.parametrize(
    ("arrival_counts", "ticks_per_batch"), [([33] + [1] * 200, 1), ([300] + [0] * 300, 1), ([1] * 16 + [0] * 900, 50)]
)
def test_short_backlog_single_burst_and_few_slow_batches_are_not_refused(monkeypatch, arrival_counts, ticks_per_batch):
    assert simulate_worker(monkeypatch, arrival_counts, ticks_per_batch)[1] == 0
