"""Splits a stream into server-sent events. Here an event lacks its blank line, and its lines end with a line feed."""

import re

from fedrouter.http.client import TransferError
from fedrouter.integrations.rules.answers import DONE_DATA

MAX_EVENT_SIZE = 64 << 20
EVENT_END = b"\n\n"
STREAM_TYPE = b"text/event-stream"

_LINE_FEED, _CARRIAGE_RETURN = b"\n\r"
_DATA_FIELD = re.compile(rb"^data: ?(.*)", re.MULTILINE)
# An event with its blank line, whose data is one line. The second has it as one chunk, after the chunk's size.
match_plain_event = re.compile(rb"(?:event: [\w.]++\n)?+data: (.*+)(?<!\r)\n\n").match
match_event_chunk = re.compile(rb"([0-9a-fA-F]++)\r\n(?:event: [\w.]++\n)?+data: (.*+)(?<!\r)\n\n\r\n").match


class EventBuffer:
    """Holds back an incomplete event, so that an error event can follow whatever has been forwarded."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def is_empty(self) -> bool:
        return not self._buffer

    def take_events(self, chunk: bytes) -> list[bytes]:
        """Return the events that `chunk` completes."""
        if self._buffer:
            boundary = self._buffer[-2:] + chunk
            self._buffer += chunk
            if len(self._buffer) > MAX_EVENT_SIZE:
                raise TransferError(f"an upstream event exceeds {MAX_EVENT_SIZE} bytes")
            if EVENT_END not in boundary and b"\n\r\n" not in boundary:
                return []
            chunk = bytes(self._buffer)
        events = (chunk.replace(b"\r\n", b"\n") if _CARRIAGE_RETURN in chunk else chunk).split(EVENT_END)
        if (rest := events.pop()) or self._buffer:
            self._buffer[:] = rest
        return events

    def take_final_events(self) -> list[bytes]:
        """At the end of the stream, return a final `[DONE]` that lacks its blank line."""
        event, self._buffer = bytes(self._buffer).rstrip(), bytearray()
        return [event] if get_event_data(event) == DONE_DATA else []


def get_event_data(event: bytes) -> bytes:
    """A comment has no data."""
    if event[:6] == b"data: " and _LINE_FEED not in event:
        return event[6:]
    return b"\n".join(_DATA_FIELD.findall(event))


def encode_event(data: bytes) -> bytes:
    return b"data: %b\n\n" % data.replace(b"\n", b"\ndata: ")
