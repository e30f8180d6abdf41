"""Resolves host names for `RouterClient` in threads, so that a stalled lookup delays neither a hedge nor a timeout."""

import contextlib
import ipaddress
import os
import select
import socket
import threading
import weakref
from collections.abc import Generator, Sequence
from concurrent.futures import Future
from typing import Any

from fedrouter.router.client.nodes import Node

Addresses = Sequence[tuple[Any, ...]]

# A lookup stays here until an attempt has used it, so one that outlasts its attempt serves the next.
_lookups_by_node: "weakref.WeakKeyDictionary[Node, Future[Addresses]]" = weakref.WeakKeyDictionary()
os.register_at_fork(after_in_child=_lookups_by_node.clear)


def resolve_addresses(node: Node) -> Generator[tuple[int, int], None, Addresses]:
    """Yield a descriptor and the poll event to wait for, then return the result of `socket.getaddrinfo`."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(node.host)
        return _query_resolver(node)
    lookup = _lookups_by_node.get(node) or _start_lookup(node)
    reader, writer = socket.socketpair()

    def wake_reader(_: object) -> None:
        with writer, contextlib.suppress(OSError):
            writer.shutdown(socket.SHUT_WR)  # A forked child may hold a copy of `writer`.

    with reader:
        lookup.add_done_callback(wake_reader)
        yield reader.fileno(), select.POLLIN
    _lookups_by_node.pop(node, None)
    return lookup.result()


def _start_lookup(node: Node) -> Future[Addresses]:
    def run_lookup() -> None:
        try:
            lookup.set_result(_query_resolver(node))
        except OSError as error:
            lookup.set_exception(error)

    lookup = _lookups_by_node[node] = Future[Addresses]()
    threading.Thread(target=run_lookup, name="fedrouter-lookup", daemon=True).start()
    return lookup


def _query_resolver(node: Node) -> Addresses:
    return socket.getaddrinfo(node.host, node.port, type=socket.SOCK_STREAM)
