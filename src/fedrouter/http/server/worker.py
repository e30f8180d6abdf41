"""The event loop of one worker: accepts connections, enforces timeouts and shuts down gracefully."""

import asyncio
import contextlib
import signal
import ssl
import time
from collections.abc import Callable
from typing import Any

from fedrouter.http.server.acceptor import Acceptor
from fedrouter.http.server.application import ServerState
from fedrouter.http.server.listeners import Listener

SHUTDOWN_TIMEOUT_SECONDS = 5.0
# A busy client's next request arrives within this time, and its reply tells the client to disconnect.
_IDLE_GRACE_SECONDS = 0.1
_INTERRUPT_GRACE_SECONDS = 2.0


async def serve_http(
    state: ServerState,
    listener: Listener,
    tls_context: ssl.SSLContext | None = None,
    shutdown_timeout_seconds: float = SHUTDOWN_TIMEOUT_SECONDS,
    interrupt_replies: Callable[[], None] | None = None,
) -> None:
    """Serve until SIGTERM, then finish the requests that have begun. `interrupt_replies` is called at the timeout."""
    loop, stop_event = asyncio.get_running_loop(), asyncio.Event()
    loop.add_signal_handler(signal.SIGTERM, stop_event.set)
    loop.set_exception_handler(_log_loop_error)
    acceptor = Acceptor(state, listener, tls_context)
    while not stop_event.is_set():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stop_event.wait(), 1)
        # Counting ticks, not reading a clock, keeps a pause of this process from expiring its connections.
        state.seconds += 1
        for connection in list(state.connections):
            connection.check_deadline()
        acceptor.publish_connection_count()
    acceptor.close()
    state.is_stopping = True
    state.clear_heads()
    await _drain_connections(state, shutdown_timeout_seconds)
    if interrupt_replies is not None:
        interrupt_replies()
        await _drain_connections(state, _INTERRUPT_GRACE_SECONDS)
    for connection in list(state.connections):
        connection.abort()


async def _drain_connections(state: ServerState, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while state.connections and time.monotonic() < deadline:
        await asyncio.sleep(_IDLE_GRACE_SECONDS)
        for connection in list(state.connections):
            connection.close_if_idle()


def _log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Any client can cause a reset or a failed TLS handshake, so those must not fill the log."""
    if not isinstance(context.get("exception"), ConnectionError | ssl.SSLError):
        loop.default_exception_handler(context)
