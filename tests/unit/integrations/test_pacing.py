"""The event loop sleeps only while it has many streams and no request waits for it."""

import asyncio
import time
from unittest import mock

import pytest

from fedrouter.integrations.gateway.pacing import MIN_STREAM_COUNT, LoopPacer


@pytest.mark.parametrize(
    ("stream_count", "has_urgent_work", "work_seconds", "is_paced"),
    [(MIN_STREAM_COUNT, False, 0.002, True), (MIN_STREAM_COUNT - 1, False, 0.002, False),
     (MIN_STREAM_COUNT, True, 0.002, False), (MIN_STREAM_COUNT, False, 0.05, False)],
)  # fmt: skip
def test_loop_sleeps_for_the_rest_of_a_period(stream_count, has_urgent_work, work_seconds, is_paced):
    async def run_periods():
        pacer = LoopPacer(lambda: stream_count, lambda: has_urgent_work)
        for _ in range(5):
            clock.monotonic.return_value += work_seconds
            pacer.start_if_needed()
            await asyncio.sleep(0.003)

    with mock.patch("fedrouter.integrations.gateway.pacing.time", wraps=time) as clock:
        clock.monotonic.return_value, clock.sleep.return_value = 1000.0, None
        if work_seconds > 0.01:  # Every period is then overdue, however many pass in one iteration above.
            clock.monotonic.side_effect = (1000 + index * work_seconds for index in range(10**6))
        asyncio.run(run_periods())
    seconds = [call.args[0] for call in clock.sleep.call_args_list]
    assert any(seconds) == is_paced and max(seconds, default=0) < 0.0051
