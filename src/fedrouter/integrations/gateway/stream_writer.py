"""Writes the body of a streamed reply as it arrives."""

import asyncio
import time

from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import encode_head
from fedrouter.integrations.gateway.event_stream import STREAM_TYPE, match_event_chunk, match_plain_event
from fedrouter.integrations.gateway.pacing import StreamPacer
from fedrouter.integrations.rules.answers import Answer

# `x-accel-buffering` keeps nginx in front of the gateway from holding events back.
_HEADER_LINES = b"cache-control: no-cache\r\nx-accel-buffering: no\r\n"
# The head waits this long for content, because only then can it have the answering model and an error's status.
MAX_HEAD_DELAY_SECONDS = 10.0
_KEEP_ALIVE_EVENT = b": keep-alive\n\n"


class StreamOutput:
    """Writes the parts that one batch of reads has relayed in one run.

    The kernel's code then stays in the caches, and a proxy or client on this machine is woken once for all of them.
    """

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.parts: list[tuple[HttpConnection, bytes]] = []
        self.pacer = StreamPacer(self.write_parts)

    def write_parts(self) -> None:
        parts, self.parts = self.parts, []
        for connection, content in parts:
            try:
                connection.write(content)
            except RuntimeError:  # The socket has failed, and the request's task is about to be cancelled.
                continue


class StreamWriter:
    """The head goes out with the first part, and has the `header_lines` of that time.

    After that part it is a BodyRelay, which forwards the events that are mere increments of `answer`, and then sets
    `has_relayed`. It leaves everything to the reader while the connection must drain.
    """

    __slots__ = (
        "_is_chunked", "_keep_alive_time", "_output", "answer", "connection", "has_relayed", "has_started",
        "header_lines", "poller",
    )  # fmt: skip

    answer: Answer

    def __init__(
        self, connection: HttpConnection, output: StreamOutput, accepts_chunks: bool, start_time: float
    ) -> None:
        self.connection, self._keep_alive_time = connection, start_time + MAX_HEAD_DELAY_SECONDS
        self._output, self.header_lines, self.has_started, self.has_relayed = output, b"", False, False
        self.poller = output.pacer
        # HTTP/1.0, which nginx speaks by default, has no chunks. Its body ends when the connection closes,
        # so only a reset can show that it is incomplete.
        self._is_chunked = accepts_chunks

    def keep_alive(self) -> None:
        """Relay a provider's keep-alive as a comment, which leaves any model free to answer."""
        if (now := time.monotonic()) >= self._keep_alive_time:
            self._keep_alive_time = now + 1
            self.write(_KEEP_ALIVE_EVENT)

    def relay_chunks(self, data: bytes) -> bytes:
        """A provider's chunk with one event is also the caller's, so it passes without the HTTP parser or a copy."""
        if not self._is_chunked or self.connection.is_write_paused:
            return data
        end, size, read_increment = 0, len(data), self.answer.read_increment
        while end < size and (match := match_event_chunk(data, end)):
            size_text, event_data = match.groups()
            chunk_end = end + int(size_text, 16) + len(size_text) + 4
            if chunk_end != match.end() or not read_increment(event_data):
                break
            end = chunk_end
        if end:
            self._queue_content(data[:end])
        return data[end:]

    def relay_part(self, part: bytes) -> bytes:
        if self.connection.is_write_paused:
            return part
        end = 0
        while (match := match_plain_event(part, end)) and self.answer.read_increment(match[1]):
            end = match.end()
        if end:
            self._queue_content(b"%x\r\n%b\r\n" % (end, part[:end]) if self._is_chunked else part[:end])
        return part[end:]

    def write(self, content: bytes, is_last: bool = False) -> None:
        """`content` must not be empty."""
        self._output.write_parts()
        if self._is_chunked:
            content = b"%x\r\n%b\r\n%b" % (len(content), content, b"0\r\n\r\n" if is_last else b"")
        elif is_last or not self.has_started:
            self.connection.set_reset_on_close(not is_last)
        if not self.has_started:
            lines = self.header_lines + _HEADER_LINES + b"transfer-encoding: chunked\r\n" * self._is_chunked
            content = b"%b%b\r\n%b" % (encode_head(200, STREAM_TYPE, int(time.time())), lines, content)
            self.has_started = True
        self.connection.write(content)

    def _queue_content(self, content: bytes) -> None:
        if not (parts := self._output.parts):
            self._output.loop.call_soon(self._output.write_parts)
        parts.append((self.connection, content))
        self.has_relayed = True
