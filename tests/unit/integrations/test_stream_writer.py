"""A provider's chunk passes as it is only if it is one whole increment."""

import asyncio
from types import SimpleNamespace

import pytest

from fedrouter.integrations.gateway.stream_writer import StreamOutput, StreamWriter
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import CHAT_API
from tests.support.mock_upstream import encode_chunk

EVENT = encode_chunk("mock", "one")


def frame_chunk(content, size_error=0):
    return b"%x\r\n%b\r\n" % (len(content) + size_error, content)


@pytest.mark.parametrize(
    ("data", "accepts_chunks", "is_write_paused", "is_relayed"),
    [
        (frame_chunk(EVENT), True, False, True),
        (frame_chunk(EVENT), False, False, False),
        (frame_chunk(EVENT), True, True, False),
        (frame_chunk(EVENT, 2), True, False, False),
        (frame_chunk(EVENT, -1), True, False, False),
        (frame_chunk(EVENT) * 2, True, False, False),
        (frame_chunk(EVENT) + b"0\r\n\r\n", True, False, False),
        (frame_chunk(encode_chunk("mock", "one", "stop")), True, False, False),
        (frame_chunk(b'data: {"error": {"message": "failed"}}\n\n'), True, False, False),
    ],
)
def test_chunk_is_relayed_or_left_unread(data, accepts_chunks, is_write_paused, is_relayed):
    async def relay_data():
        connection = SimpleNamespace(write=writes.append, is_write_paused=is_write_paused)
        writer = StreamWriter(connection, StreamOutput(), accepts_chunks, 0)
        writer.answer = answer
        assert writer.relay_chunk(data) == writer.has_relayed == is_relayed
        await asyncio.sleep(0)

    writes, answer = [], Answer(CHAT_API)
    asyncio.run(relay_data())
    assert (writes, answer.text_parts) == (([data], ["one"]) if is_relayed else ([], []))
