"""Accepts a worker's share of the connections to a listening socket. See journal/routing-workers.md.

Clients keep few connections open for a long time, so each new one goes to a worker that has the fewest.
"""

import asyncio
import contextlib
import select
import socket
import ssl

from fedrouter.http.server.application import ServerState
from fedrouter.http.server.listeners import Listener
from fedrouter.http.server.protocol import HttpProtocol

_MAX_ACCEPT_COUNT = 64
# A worker may have this many times the fewest connections, so that a burst of connections needs few turns.
_MAX_IMBALANCE = 1.125
_PAUSE_SECONDS = 0.001
# After this many pauses in which no other worker accepted, the worker with the fewest connections counts as stalled.
_MAX_PAUSE_COUNT = 10


class Acceptor:
    def __init__(self, state: ServerState, listener: Listener, tls_context: ssl.SSLContext | None) -> None:
        self._state, self._listener, self._tls_context = state, listener, tls_context
        self._loop = asyncio.get_running_loop()
        self._pending_tasks: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._min_count = self._pause_count = 0
        self._poller = select.poll()
        self._poller.register(listener, select.POLLIN)
        listener.setblocking(False)
        self.publish_connection_count()
        self._loop.add_reader(listener, self._accept_connections)

    def publish_connection_count(self) -> int:
        """Return the worker's count, which includes connections in their handshake."""
        count = len(self._state.connections) + len(self._pending_tasks)
        self._listener.connection_counts[self._listener.worker_index] = count
        return count

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._loop.remove_reader(self._listener)
        self._listener.close()

    def _accept_connections(self) -> None:
        for _ in range(_MAX_ACCEPT_COUNT):
            count, min_count = self.publish_connection_count(), min(self._listener.connection_counts)
            if min_count != self._min_count:
                self._min_count, self._pause_count = min_count, 0
            is_imbalanced = count > _MAX_IMBALANCE * min_count and self._pause_count < _MAX_PAUSE_COUNT
            if is_imbalanced or count >= self._state.max_accepted_count:
                self._pause_accepting()
                return
            try:
                stream = self._listener.accept()[0]
            except BlockingIOError:
                return
            except OSError:  # No descriptor or memory is free, or the client has gone.
                self._pause_accepting()
                return
            self._pending_tasks.add(task := self._loop.create_task(self._open_connection(stream)))
            task.add_done_callback(self._pending_tasks.discard)

    def _pause_accepting(self) -> None:
        self._loop.remove_reader(self._listener)
        self._timer = self._loop.call_later(_PAUSE_SECONDS, self._resume_accepting)

    def _resume_accepting(self) -> None:
        self._pause_count = self._pause_count + 1 if self._poller.poll(0) else 0
        self._loop.add_reader(self._listener, self._accept_connections)

    async def _open_connection(self, stream: socket.socket) -> None:
        timeout_seconds = self._state.limits.head_timeout_seconds if self._tls_context else None
        # Any client can cause a reset or a failed TLS handshake, so those must not fill the log.
        with contextlib.suppress(OSError):
            await self._loop.connect_accepted_socket(
                lambda: HttpProtocol(self._state), stream, ssl=self._tls_context,
                ssl_handshake_timeout=timeout_seconds,
            )  # fmt: skip
