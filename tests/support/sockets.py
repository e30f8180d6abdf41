"""Waiting for sockets, and cutting one off."""

import ctypes
import selectors
import socket
import struct


def list_readable_sockets(sockets, timeout_seconds=None):
    """Unlike `select.select`, this accepts descriptors above 1,023."""
    with selectors.DefaultSelector() as selector:
        for connection in sockets:
            selector.register(connection, selectors.EVENT_READ)
        return [key.fileobj for key, _ in selector.select(timeout_seconds)]


def drop_packets(server_socket):
    """Attach a socket filter whose one instruction accepts 0 bytes of each packet."""
    attach_filter_option, program = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    server_socket.setsockopt(socket.SOL_SOCKET, attach_filter_option, struct.pack("HP", 1, ctypes.addressof(program)))
