"""Makes a gateway worker stop itself while 4 calls are open, so that its running time does not depend on the test's."""

import asyncio
import itertools
import os
import signal

from fedrouter.integrations.gateway.completions import CompletionService

_CALL_COUNT, _STOP_TICKS = 4, (0, 1, 2, 10, 11)
_find_answer, _watch_calls = CompletionService._find_answer, CompletionService._watch_calls
_barrier, _call_indices, _tick_indices = asyncio.Barrier(_CALL_COUNT), itertools.count(), itertools.count()


async def find_answer(service, *arguments):
    """The calls after the first start in one iteration of the event loop."""
    if 0 < next(_call_indices) <= _CALL_COUNT:
        await _barrier.wait()
    return await _find_answer(service, *arguments)


def watch_calls(service):
    _watch_calls(service)
    is_waiting = sum(call.upstream.has_connected() for call in service._calls) == _CALL_COUNT
    if is_waiting and next(_tick_indices) in _STOP_TICKS:
        os.kill(os.getpid(), signal.SIGSTOP)


CompletionService._find_answer, CompletionService._watch_calls = find_answer, watch_calls
