"""Waiting for sockets. Unlike `select.select`, it accepts descriptors above 1,023."""

import selectors


def list_readable_sockets(sockets, timeout_seconds=None):
    with selectors.DefaultSelector() as selector:
        for connection in sockets:
            selector.register(connection, selectors.EVENT_READ)
        return [key.fileobj for key, _ in selector.select(timeout_seconds)]
