"""A busy worker reads its streams in slices and resumes its requests together. Any other delays nothing."""

import asyncio
import contextlib
import functools
import socket
import time
from unittest import mock

import pytest
import uvloop

from fedrouter.integrations.gateway.pacing import MIN_STREAM_COUNT, StreamPacer


class Receiver(asyncio.Protocol):
    def __init__(self, reads):
        self.data_received = reads.append


@contextlib.asynccontextmanager
async def open_streams(stream_count, cpu_share):
    """Yield a pacer, the senders of its streams and their reads. Its clock advances by 1 ms at each reading."""
    loop, reads, senders = asyncio.get_running_loop(), [], []
    with contextlib.ExitStack() as stack:
        clock = stack.enter_context(mock.patch("fedrouter.integrations.gateway.pacing.time", wraps=time))
        clock.monotonic.side_effect = lambda: clock.monotonic.call_count / 1000
        clock.process_time.side_effect = lambda: cpu_share * clock.monotonic.call_count / 1000
        pacer = StreamPacer(lambda: None)
        for _ in range(stream_count):
            sender, stream = socket.socketpair()
            transport = (await loop.create_connection(functools.partial(Receiver, reads), sock=stream))[0]
            senders.append(stack.enter_context(sender))
            stack.callback(transport.close)
            stack.callback(pacer.add_transport(transport, transport.abort))
        yield pacer, senders, reads


async def wait_for_reads(reads, read_count):
    """Return the highest number of reads in one iteration of the event loop."""
    max_count = 0
    async with asyncio.timeout(60):
        while (count := len(reads)) < read_count:
            await asyncio.sleep(0)
            max_count = max(max_count, len(reads) - count)
    return max_count


@pytest.mark.parametrize(
    ("stream_count", "cpu_share", "is_batched"),
    [(MIN_STREAM_COUNT, 1.0, True), (MIN_STREAM_COUNT - 1, 1.0, False), (MIN_STREAM_COUNT, 0.5, False)],
)
def test_requests_wait_only_in_a_busy_worker_with_many_streams(stream_count, cpu_share, is_batched):
    async def check():
        async with open_streams(stream_count, cpu_share) as (pacer, senders, reads):
            for round_count in range(1, 20):
                for sender in senders:
                    sender.send(b"event")
                await wait_for_reads(reads, round_count * stream_count)
            cancelled_task, *tasks = (asyncio.create_task(pacer.wait_for_batch()) for _ in range(3))
            await asyncio.sleep(0)
            assert [task.done() for task in tasks] == [not is_batched] * 2
            cancelled_task.cancel()
            await asyncio.wait_for(tasks[0], 60)
            assert tasks[1].done()

    uvloop.run(check())


@pytest.mark.parametrize("cpu_share", [0.1, 1.0])
def test_streams_take_turns_in_short_slices(cpu_share):
    async def check():
        async with open_streams(300, cpu_share) as (_, senders, reads):
            for index, sender in enumerate(senders):
                sender.send(b"%d" % index)
            await wait_for_reads(reads, 1)
            senders[0].send(b"again")
            senders[-1].send(b" and more")
            assert await wait_for_reads(reads, 301) <= 100
            assert reads == [b"%d" % index for index in range(299)] + [b"299 and more", b"again"]

    uvloop.run(check())
