"""Listening sockets, the TLS context and bearer tokens."""

import contextlib
import errno
import fcntl
import hmac
import mmap
import os
import resource
import secrets
import socket
import ssl
import time
from pathlib import Path

from fedrouter.errors import AuthenticationError, InvalidInputError
from fedrouter.formats.files import write_file_atomically
from fedrouter.http.server.messages import RequestHead
from fedrouter.http.transport import is_loopback_host

_BACKLOG = 4096
_BIND_TIMEOUT_SECONDS = 2.0
_OPEN_FILE_LIMIT = 65536


def create_tls_context(host: str, certificate_path: Path | None, key_path: Path | None) -> ssl.SSLContext | None:
    """Return None for plain HTTP, which is permitted on loopback only."""
    if certificate_path is None:
        if key_path is not None or not is_loopback_host(host):
            raise InvalidInputError(f"--tls-certificate is required with --tls-key, and off loopback (host={host})")
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise InvalidInputError(
            f"cannot load TLS certificate {certificate_path} and key {key_path}: {error}"
        ) from error
    return context


class Listener(socket.socket):
    """One worker's descriptor of a shared listening socket. `connection_counts` is in memory that all workers share."""

    worker_index: int
    connection_counts: memoryview


def bind_listeners(host: str, port: int, count: int) -> list[Listener]:
    """Listen on one socket, and return a descriptor of it for each of `count` workers. Port 0 picks a free one."""
    connection_counts = memoryview(mmap.mmap(-1, 8 * count)).cast("q")
    with _bind_socket(host, port) as shared_socket:
        listeners = [Listener(fileno=os.dup(shared_socket.fileno())) for _ in range(count)]
    for index, listener in enumerate(listeners):
        listener.worker_index, listener.connection_counts = index, connection_counts
    return listeners


def expand_descriptor_table(descriptor: int) -> None:
    """Call this with any open `descriptor`, before the process starts a thread.

    Linux doubles the table when it is full. In a process with threads, that `accept` or `socket` then waits for an RCU
    grace period, which stops the event loop for 30 ms or more. See journal/gateway-profile.md.
    """
    soft_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    count = soft_limit if 0 <= soft_limit < _OPEN_FILE_LIMIT else _OPEN_FILE_LIMIT
    with contextlib.suppress(OSError):
        os.close(fcntl.fcntl(descriptor, fcntl.F_DUPFD, count - 1))


def _bind_socket(host: str, port: int) -> socket.socket:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= soft_limit < _OPEN_FILE_LIMIT:
        new_limit = _OPEN_FILE_LIMIT if hard_limit < 0 else min(hard_limit, _OPEN_FILE_LIMIT)
        resource.setrlimit(resource.RLIMIT_NOFILE, (new_limit, hard_limit))
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    deadline = time.monotonic() + _BIND_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_server((host, port), family=family, backlog=_BACKLOG)
        except OSError as error:
            # The workers of a killed server need a moment to exit.
            if error.errno != errno.EADDRINUSE or time.monotonic() > deadline:
                raise InvalidInputError(f"cannot listen on host={host} port={port}: {error}") from error
            time.sleep(0.02)


def load_token(path: Path, create: bool = False) -> bytes:
    """Read a bearer token. With `create`, generate the file first if it does not exist."""
    if create and not path.exists():
        write_file_atomically(path, f"{secrets.token_urlsafe(32)}\n".encode())
    try:
        token = path.read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"cannot read token file {str(path)!r}: {error}") from error
    if not token or not token.isascii() or not token.isprintable():
        raise InvalidInputError(f"token file {str(path)!r} must hold one line of printable ASCII")
    return token.encode()


def check_token(head: RequestHead, token: bytes) -> None:
    check_authorization(head.headers.get(b"authorization", b""), token)


def check_authorization(header_value: bytes, token: bytes) -> None:
    scheme, _, credential = header_value.partition(b" ")
    if scheme.lower() != b"bearer" or not hmac.compare_digest(credential.strip(), token):
        raise AuthenticationError("the request needs the header 'Authorization: Bearer TOKEN' with this server's token")
