"""A connection, as request handlers see it. `protocol` implements it."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, Protocol


class HttpConnection(Protocol):
    """A handler produces exactly one reply, in one of these ways, or raises."""

    # Writes a reply at once. The caller must have written the replies to earlier requests.
    write: Callable[[bytes], None]
    # Whether `drain` would wait.
    is_write_paused: bool

    def send_reply(self, reply: bytes) -> None:
        """Write a whole reply now, after the application's queued replies to earlier requests."""

    def reserve_reply(self) -> None:
        """Promise one call of `write_reserved_reply`. Later requests are handled, but their output waits for it."""

    def write_reserved_reply(self, reply: bytes) -> None:
        """Write the oldest reserved reply, and the output that waited for it."""

    def defer_reply(self) -> None:
        """Promise one call of `finish_reply`. Later requests wait for it, unless the endpoint `is_ordered`."""

    def finish_reply(self, reply: bytes, reply_count: int = 1) -> None:
        """Write the oldest `reply_count` deferred replies. A handler must not call this before it has returned."""

    def has_pipelined_input(self) -> bool:
        """Return whether the start of a later request is waiting for the deferred reply."""

    def is_lost(self) -> bool:
        """Return whether no reply can reach the client. One that has only shut down its output still gets replies."""

    def reply_from_future(self, future: "asyncio.Future[bytes]") -> None:
        """Defer the reply until `future` has it or has failed. A disconnect does not cancel `future`."""

    def reply_from_thread(self, create_reply: Callable[[], bytes]) -> None:
        """Run blocking work outside the event loop."""

    def reply_from_task(self, coroutine: Coroutine[Any, Any, bytes]) -> "asyncio.Task[bytes]":
        """`coroutine` may `write` the start of its reply, and returns the rest. A disconnect cancels it.

        After its first `write` it must call `abort` instead of raising. Later requests wait for its reply.
        The returned task can be cancelled before it starts.
        """

    async def drain(self) -> None:
        """Wait while the write buffer is full. A client that reads nothing for the idle timeout is disconnected."""

    def set_reset_on_close(self, is_enabled: bool) -> None:
        """While enabled, the client gets a reset instead of an orderly close, even if this process is killed."""

    def abort(self) -> None: ...


class ManagedConnection(Protocol):
    """A connection, as its worker sees it."""

    def check_deadline(self) -> None: ...

    def close_if_idle(self) -> None: ...

    def abort(self) -> None: ...
