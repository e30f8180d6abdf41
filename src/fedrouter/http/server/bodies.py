"""Readers of a request body that arrives in several parts."""

import asyncio
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np

from fedrouter.http.server.messages import RequestParser
from fedrouter.numerics.compilation import ALIGNMENT

# Below this size, copying a body costs less than changing the connection's protocol.
MIN_BUFFER_BODY_SIZE = 64 << 10
_HEAD_READ_SIZE = 4 << 10


class BodyReader(Protocol):
    is_complete: bool

    def read_input(self, data: bytes, offset: int) -> int:
        """Consume a non-empty part of the body at `offset`, and return its end."""

    def get_body(self) -> Any: ...


class FixedBodyReader:
    def __init__(self, size: int) -> None:
        self._remaining_size = size
        self._parts: list[bytes] = []
        self.is_complete = False

    def read_input(self, data: bytes, offset: int) -> int:
        self._parts.append(part := data[offset : offset + self._remaining_size])
        self._remaining_size -= len(part)
        self.is_complete = self._remaining_size == 0
        return offset + len(part)

    def get_body(self) -> bytes:
        return b"".join(self._parts)


class ChunkedBodyReader:
    def __init__(self) -> None:
        # The request's own head may offer an upgrade, after which llhttp would skip the body.
        self._parser = RequestParser()
        self._parser.feed_data(b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")
        self.is_complete = False

    def read_input(self, data: bytes, offset: int) -> int:
        # A chunked body can end only after an empty line, and llhttp must not see the next request. The first bytes
        # go one at a time, because that line may have begun in the previous read.
        if offset < 3 and data[offset] in b"\r\n":
            end = offset + 1
        else:
            index = data.find(b"\r\n\r\n", max(0, offset - 3))
            end = len(data) if index < 0 else index + 4
        self._parser.feed_data(data[offset:end])
        self.is_complete = self._parser.is_complete
        return end

    def get_body(self) -> bytes:
        return bytes(self._parser.body)


class BufferBodyReader:
    """Fills one aligned buffer. The buffer is not initialized, so it takes up memory only as the body arrives."""

    def __init__(self, size: int) -> None:
        array = np.empty(size + ALIGNMENT, np.uint8)
        self._body = self.free_space = array[-array.__array_interface__["data"][0] % ALIGNMENT :][:size].data
        self.is_complete = False

    def read_input(self, data: bytes, offset: int) -> int:
        part = memoryview(data)[offset : offset + len(self.free_space)]
        self.free_space[: len(part)] = part
        self.advance_position(len(part))
        return offset + len(part)

    def advance_position(self, size: int) -> None:
        self.free_space = self.free_space[size:]
        self.is_complete = not self.free_space

    def get_body(self) -> memoryview:
        return self._body


class BufferReceiver(asyncio.BufferedProtocol):
    """Stands in for a connection's protocol while its requests have large bodies, and receives those without a copy.

    A `BufferedProtocol` costs a second call per read, so a connection with small requests does not use it.
    """

    def __init__(
        self, connection: asyncio.Protocol, transport: asyncio.Transport,
        get_reader: Callable[[], BodyReader | None], count_body_size: Callable[[int], None],
    ) -> None:  # fmt: skip
        self._connection, self._transport = connection, transport
        self._get_reader, self._count_body_size = get_reader, count_body_size
        self._head_buffer = memoryview(bytearray(_HEAD_READ_SIZE))

    def get_buffer(self, sizehint: int) -> memoryview:
        reader = self._get_reader()
        return reader.free_space if isinstance(reader, BufferBodyReader) else self._head_buffer

    def buffer_updated(self, nbytes: int) -> None:
        if isinstance(reader := self._get_reader(), BufferBodyReader):
            reader.advance_position(nbytes)
            self._count_body_size(nbytes)
            return
        self._connection.data_received(self._head_buffer[:nbytes].tobytes())
        if not isinstance(self._get_reader(), BufferBodyReader):
            self._transport.set_protocol(self._connection)

    def eof_received(self) -> bool | None:
        return self._connection.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._connection.connection_lost(exc)

    def pause_writing(self) -> None:
        self._connection.pause_writing()

    def resume_writing(self) -> None:
        self._connection.resume_writing()
