"""Reads sockets apart from the event loop, so that their owner decides when, and how many at a time."""

import asyncio
import functools
import os
import select
from collections.abc import Callable
from typing import cast

_MAX_READ_SIZE = 64 << 10


class SocketPoller:
    """Passes the input of its transports to their protocols, as the event loop would. It needs Linux.

    The kernel keeps the readable sockets in the order in which they became so, and their later input accumulates until
    they are read. `fileno` is readable while any of them is.
    """

    def __init__(self) -> None:
        self._epoll = select.epoll()
        self.fileno = self._epoll.fileno
        self._entries: dict[int, tuple[asyncio.Transport, Callable[[bytes], object], Callable[[], object]]] = {}

    def __len__(self) -> int:
        return len(self._entries)

    def add_transport(self, transport: asyncio.Transport, on_error: Callable[[], object]) -> Callable[[], None]:
        """Return a function that gives the socket back to the event loop. Call it once, also if the transport closes.

        `transport` is an open socket's own, below any TLS. `on_error` is called if a read fails, and must close it.
        """
        descriptor, protocol = transport.get_extra_info("socket").fileno(), transport.get_protocol()
        self._epoll.register(descriptor, select.EPOLLIN)
        transport.pause_reading()
        receive_data = (
            protocol.data_received
            if isinstance(protocol, asyncio.Protocol)
            else functools.partial(_fill_buffer, cast(asyncio.BufferedProtocol, protocol))
        )
        self._entries[descriptor] = transport, receive_data, on_error
        return functools.partial(self._remove_transport, descriptor, transport)

    def read_sockets(self, max_count: int) -> int:
        """Read each of up to `max_count` readable sockets once, and return their number."""
        ready_pairs, get_entry = self._epoll.poll(0, max_count), self._entries.get
        for descriptor, _ in ready_pairs:
            if (entry := get_entry(descriptor)) is None:
                continue
            transport, receive_data, on_error = entry
            try:
                # The descriptor of a closed transport may already be another socket's.
                if not transport.is_closing() and (data := os.read(descriptor, _MAX_READ_SIZE)):
                    receive_data(data)
                else:  # The event loop reports the end.
                    self._remove_transport(descriptor, transport)
            except BlockingIOError:
                continue
            except Exception as error:
                on_error()
                if not isinstance(error, OSError):
                    raise
        return len(ready_pairs)

    def _remove_transport(self, descriptor: int, transport: asyncio.Transport) -> None:
        if (entry := self._entries.get(descriptor)) is not None and entry[0] is transport:
            del self._entries[descriptor]
            try:
                self._epoll.unregister(descriptor)
            except OSError:  # The socket has been closed, which also unregisters it.
                return
            transport.resume_reading()


def _fill_buffer(protocol: asyncio.BufferedProtocol, data: bytes) -> None:
    """The protocol of TLS provides a buffer of at least `_MAX_READ_SIZE` bytes on request."""
    cast(memoryview, protocol.get_buffer(len(data)))[: len(data)] = data
    protocol.buffer_updated(len(data))
