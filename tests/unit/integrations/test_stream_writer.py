"""A provider's chunk passes as it is only if it is one whole increment."""

import asyncio
from types import SimpleNamespace

import pytest

from fedrouter.integrations.gateway.event_stream import get_event_data
from fedrouter.integrations.gateway.stream_writer import StreamOutput, StreamWriter
from fedrouter.integrations.rules.answers import Answer, EventKind
from fedrouter.integrations.rules.apis import CHAT_API
from tests.support.mock_upstream import encode_chunk

EVENT = encode_chunk("mock", "one")


def frame_chunk(content, size_error=0):
    return b"%x\r\n%b\r\n" % (len(content) + size_error, content)


@pytest.mark.parametrize(
    ("data", "accepts_chunks", "is_write_paused", "relayed_count"),
    [
        (frame_chunk(EVENT), True, False, 1),
        (frame_chunk(EVENT), False, False, 0),
        (frame_chunk(EVENT), True, True, 0),
        (frame_chunk(EVENT, 2), True, False, 0),
        (frame_chunk(EVENT, -1), True, False, 0),
        (frame_chunk(EVENT) * 2, True, False, 2),
        (frame_chunk(EVENT) + b"0\r\n\r\n", True, False, 1),
        (frame_chunk(EVENT) + frame_chunk(EVENT)[:-1], True, False, 1),
        (frame_chunk(EVENT) + frame_chunk(EVENT, 2) + frame_chunk(EVENT), True, False, 1),
        (frame_chunk(encode_chunk("mock", "one", "stop")), True, False, 0),
        (frame_chunk(b'data: {"error": {"message": "failed"}}\n\n'), True, False, 0),
    ],
)
def test_chunk_relayed_count_or_left_unread(data, accepts_chunks, is_write_paused, relayed_count):
    async def relay_data():
        connection = SimpleNamespace(write=writes.append, is_write_paused=is_write_paused)
        writer = StreamWriter(connection, StreamOutput(), accepts_chunks, 0)
        writer.answer = answer
        assert writer.relay_chunks(data) == data[len(relayed_data) :] and writer.has_relayed == bool(relayed_count)
        await asyncio.sleep(0)

    writes, answer, relayed_data = [], Answer(CHAT_API), frame_chunk(EVENT) * relayed_count
    asyncio.run(relay_data())
    assert (writes, answer.text_parts) == ([relayed_data] * bool(relayed_count), ["one"] * relayed_count)


def test_text_that_is_not_kept_still_counts():
    answers = Answer(CHAT_API), Answer(CHAT_API, needs_text=False)
    for answer in answers:
        for event in (EVENT, encode_chunk("mock", "twö"), encode_chunk("mock", "", "error")):
            assert answer.read_event(get_event_data(event.strip())) is EventKind.CONTENT
    assert [(answer.get_output_size(), "".join(answer.text_parts)) for answer in answers] == [(6, "onetwö"), (6, "")]
