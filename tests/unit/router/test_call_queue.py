"""`CallQueue` on a simulated clock, against a node that shares its time among all batches that it has received."""

from types import SimpleNamespace

import pytest

from fedrouter.router.client.call_queue import CallQueue
from fedrouter.router.messages import MAX_WAITING_BATCH_SIZE

TIMEOUT_SECONDS, STEP_SECONDS, LOAD_FACTOR = 10, 0.02, 3


def measure_goodput(bytes_per_second, batch_size, is_size_limited):
    """Return the share of the node's capacity that was answered in time, from the fourth timeout to the twelfth."""
    queue, request = CallQueue(1, is_size_limited), SimpleNamespace(body=bytes(batch_size))
    batches, submitted_count, answered_size = [], 0, 0
    for step in range(int(12 * TIMEOUT_SECONDS / STEP_SECONDS)):
        now = step * STEP_SECONDS
        while submitted_count * batch_size < LOAD_FACTOR * bytes_per_second * now:
            queue.calls.append((request, None, now))
            submitted_count += 1
        for _, _, call_time in queue.start_calls(now - TIMEOUT_SECONDS):
            batch = SimpleNamespace(call_time=call_time, start_time=now, active_size=queue.active_size, size=batch_size)
            if now < call_time + TIMEOUT_SECONDS:
                batch.is_active = True
                batches.append(batch)
            else:
                queue.note_timeout()
                queue.finish_call(request)
        for batch in batches:  # The node also works on those whose calls have failed.
            batch.size -= bytes_per_second * STEP_SECONDS / len(batches)
            if batch.is_active and now >= batch.call_time + TIMEOUT_SECONDS:
                queue.note_timeout()
                queue.record_duration(batch.active_size, 1)
            elif batch.is_active and batch.size <= 0:
                queue.record_duration(batch.active_size, (now - batch.start_time) / TIMEOUT_SECONDS)
                answered_size += batch_size * (now >= 4 * TIMEOUT_SECONDS)
            else:
                continue
            batch.is_active = False
            queue.finish_call(request)
        batches = [batch for batch in batches if batch.size > 0]
    return answered_size / (8 * TIMEOUT_SECONDS * bytes_per_second)


@pytest.mark.parametrize(("bytes_per_second", "batch_size"), [(2e6, 200_000), (1e5, 20_000), (5e6, 2_000_000)])
def test_lasting_overload_with_batches_keeps_most_of_the_goodput(bytes_per_second, batch_size):
    assert measure_goodput(bytes_per_second, batch_size, is_size_limited=False) < 0.05
    assert measure_goodput(bytes_per_second, batch_size, is_size_limited=True) > 0.9


def test_one_timeout_starves_no_caller_of_a_closed_loop():
    queue, request, expired_count = CallQueue(1, False), SimpleNamespace(body=b""), 0
    queue.calls.extend([(request, None, 0.0)] * 1500)
    queue.note_timeout()
    for step in range(int(3 * TIMEOUT_SECONDS / STEP_SECONDS)):
        now = step * STEP_SECONDS
        for _, _, call_time in list(queue.start_calls(now - TIMEOUT_SECONDS)):
            if now >= call_time + TIMEOUT_SECONDS:
                expired_count += 1
                queue.note_timeout()
            queue.finish_call(request)
            queue.calls.append((request, None, now))
    assert expired_count == 0


def test_fast_node_never_gets_more_batches_than_it_accepts():
    queue, request = CallQueue(1, True), SimpleNamespace(body=bytes(1 << 20))
    for _ in range(10):
        queue.calls.extend([(request, None, 0.0)] * 400)
        calls, size = list(queue.start_calls(-1)), queue.active_size
        assert size <= MAX_WAITING_BATCH_SIZE
        for _ in calls:
            queue.record_duration(size, 0.001)
            queue.finish_call(request)
    assert size == MAX_WAITING_BATCH_SIZE
