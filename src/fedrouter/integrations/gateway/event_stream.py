"""Finds the boundaries of server-sent events. Events travel in blocks of one or more."""

import re

from fedrouter.http.client import HttpReply, TransferError

MAX_EVENT_SIZE = 64 << 20
DONE_DATA = b"[DONE]"

_EVENT_END = re.compile(rb"\n\r?\n")
_DATA_FIELD = re.compile(rb"^data: ?([^\r\n]*)", re.MULTILINE)


class EventBuffer:
    """Holds back an incomplete event, so that an error event can follow whatever has been forwarded."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def take_complete_events(self, chunk: bytes) -> bytes:
        """Return the events that `chunk` completes, each with its blank line."""
        if not self._buffer and chunk.endswith(b"\n\n"):
            return chunk
        search_start = max(0, len(self._buffer) - 2)
        self._buffer += chunk
        end = 0
        for separator in (b"\n\n", b"\n\r\n"):
            if (index := self._buffer.rfind(separator, search_start)) >= 0:
                end = search_start = index + len(separator)
                search_start -= 1
        events = bytes(self._buffer[:end])
        del self._buffer[:end]
        if len(self._buffer) > MAX_EVENT_SIZE:
            raise TransferError(f"an upstream event exceeds {MAX_EVENT_SIZE} bytes")
        return events

    def take_final_event(self) -> bytes:
        """At the end of the stream, return a final `[DONE]` that lacks its blank line."""
        is_done = _DATA_FIELD.findall(self._buffer) == [DONE_DATA]
        self._buffer.clear()
        return encode_event(DONE_DATA) if is_done else b""


class EventReader:
    """Reads the events of one reply. Its methods raise TransferError."""

    def __init__(self, reply: HttpReply) -> None:
        self.reply = reply
        self.unread_events = b""
        self._buffer = EventBuffer()

    async def read_events(self) -> bytes:
        """Return at least one event, or b"" at the end of the reply."""
        while chunk := await self.reply.read_chunk():
            if events := self._buffer.take_complete_events(chunk):
                return events
        return self._buffer.take_final_event()

    async def read_first_data(self) -> bytes:
        """Return the data of the first event that has any, or b"". Events that came with it are `unread_events`."""
        while events := await self.read_events():
            data, self.unread_events = split_first_event(events)
            if data:
                return data
        return b""


def split_first_event(events: bytes) -> tuple[bytes, bytes]:
    """Return the data of the first event that has any, and the events after it. Comments have no data."""
    start = 0
    for match in _EVENT_END.finditer(events):
        if data := b"\n".join(_DATA_FIELD.findall(events[start : match.start()])):
            return data, events[match.end() :]
        start = match.end()
    return b"", b""


def has_done_event(events: bytes) -> bool:
    return DONE_DATA in events and (events.endswith(b"\ndata: [DONE]\n\n") or DONE_DATA in _DATA_FIELD.findall(events))


def encode_event(data: bytes) -> bytes:
    return b"data: %b\n\n" % data.replace(b"\n", b"\ndata: ")
