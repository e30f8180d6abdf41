"""Connections to the primary among several PostgreSQL hosts, under a deadline that a paused server cannot exceed."""

import contextlib
import os
import re
import socket
import ssl
import threading
import time
from concurrent.futures import Future
from typing import Any

import psycopg
from psycopg.conninfo import conninfo_to_dict

from fedrouter.errors import InvalidInputError
from fedrouter.http.transport import is_loopback_host

Endpoint = dict[str, str]  # One host's share of the parameters `host`, `hostaddr` and `port`.
_ENDPOINT_NAMES = "host", "hostaddr", "port"
_CONNECT_TIMEOUT_SECONDS = 2  # libpq's minimum.
_WATCHDOG_IDLE_SECONDS = 1.0


class _Watchdog:
    """Expires the deadlines of one process. A timer thread for each would cost more than a short transaction."""

    _wake_time: float | None  # None while there is no thread.

    def __init__(self) -> None:
        self._reset()
        os.register_at_fork(after_in_child=self._reset)

    def add_deadline(self, deadline: "Deadline") -> None:
        with self._condition:
            self._deadlines.add(deadline)
            if self._wake_time is None:
                threading.Thread(target=self._expire_deadlines, name="postgres-deadlines", daemon=True).start()
                self._wake_time = deadline.end_time
            elif deadline.end_time < self._wake_time:
                self._condition.notify()

    def remove_deadline(self, deadline: "Deadline") -> None:
        with self._condition:
            self._deadlines.discard(deadline)

    def _reset(self) -> None:
        self._condition = threading.Condition()
        self._deadlines: set[Deadline] = set()
        self._wake_time = None

    def _expire_deadlines(self) -> None:
        with self._condition:
            while True:
                for deadline in [entry for entry in self._deadlines if not entry.get_remaining_seconds()]:
                    self._deadlines.remove(deadline)
                    deadline.shut_down_socket()
                end_times = [entry.end_time for entry in self._deadlines]
                self._wake_time = min(end_times, default=time.monotonic() + _WATCHDOG_IDLE_SECONDS)
                if not (self._condition.wait(self._wake_time - time.monotonic()) or end_times or self._deadlines):
                    self._wake_time = None
                    return


_watchdog = _Watchdog()


class Deadline:
    """Shuts down the socket of a connection at a fixed time, which interrupts any call that is blocked on it.

    No libpq or server setting does: a paused server runs no timer, and its kernel still acknowledges packets.
    """

    def __init__(self, timeout_seconds: float) -> None:
        self.end_time = time.monotonic() + timeout_seconds
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self.has_expired = False
        _watchdog.add_deadline(self)

    def get_remaining_seconds(self) -> float:
        return max(0.0, self.end_time - time.monotonic())

    def watch_connection(self, connection: psycopg.Connection[Any] | None) -> None:
        """Replace the watched connection."""
        with self._lock:
            if self._socket is not None:
                self._socket.close()
                self._socket = None
            if connection is not None:
                # A duplicate, because libpq may close its descriptor and another thread may then reuse the number.
                self._socket = socket.socket(fileno=os.dup(connection.fileno()))
        if connection is not None and self.get_remaining_seconds() == 0:
            self.shut_down_socket()

    def cancel(self) -> None:
        _watchdog.remove_deadline(self)
        self.watch_connection(None)

    def shut_down_socket(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            self.has_expired = True
            if self._socket is not None:
                self._socket.shutdown(socket.SHUT_RDWR)


def _parse_url(url: str, url_name: str) -> dict[str, str]:
    # libpq ends the credentials at the first @ or /, and would quote the password's rest as a host or a port.
    if re.match(r"postgres(ql)?://(?=.*:.*@)([^@/]*@)?+[^?]*@", url):
        raise InvalidInputError(f"{url_name} is ambiguous; in a user name or a password, write @ as %40 and / as %2F")
    try:
        return {name: str(value) for name, value in conninfo_to_dict(url).items()}
    except psycopg.Error as error:
        # libpq's other messages quote the URL. Before an @, the supposed parameter is a part of the password.
        match = re.fullmatch(r'invalid URI query parameter: ("\w+")\s*', str(error))
        if match and "@" not in url.partition("?")[2]:
            raise InvalidInputError(f"{url_name} has the parameter {match[1]}, which libpq does not know") from None
        raise InvalidInputError(f"{url_name} is not of the form postgresql://USER:PASSWORD@HOST/NAME") from None


def _split_endpoints(parameters: dict[str, str], url_name: str) -> list[Endpoint]:
    """An empty value is left out, so that libpq takes it from the environment or a service file."""
    lists = {name: value.split(",") for name, value in parameters.items() if value}
    host_count = max(len(lists.get(name, [""])) for name in ("host", "hostaddr"))
    if len(lists.get("port", ())) == 1:
        lists["port"] *= host_count
    for name, values in lists.items():
        if len(values) != host_count:
            raise InvalidInputError(f"{url_name} has host_count={host_count} but {name}_count={len(values)}")
    return [{name: values[index] for name, values in lists.items() if values[index]} for index in range(host_count)]


def _is_remote_address(address: str) -> bool:
    """An empty address, or one that starts with / or @, is a Unix socket."""
    return address[:1] not in ("", "/", "@") and not is_loopback_host(address)


def _export_system_trust_store() -> None:
    """The OpenSSL in psycopg's wheel has default paths of its own, so only these variables lead it to the system's."""
    paths = ssl.get_default_verify_paths()
    variables = {paths.openssl_cafile_env: paths.cafile, paths.openssl_capath_env: paths.capath}
    if variables.keys().isdisjoint(os.environ):
        os.environ.update({name: path for name, path in variables.items() if path})


def _check_writable(connection: psycopg.Connection[Any], timeout_seconds: float) -> None:
    """Close `connection` and raise psycopg.Error unless its server accepts writes."""
    deadline = Deadline(timeout_seconds)
    try:
        deadline.watch_connection(connection)
        connection.autocommit = True
        if connection.execute("SHOW transaction_read_only").fetchone() == ("on",):
            raise psycopg.OperationalError(f"host={connection.info.host} port={connection.info.port} is read-only")
        connection.autocommit = False
    except psycopg.Error:
        connection.close()
        raise
    finally:
        deadline.cancel()


class PrimaryConnector:
    """Tries the hosts of a libpq URL in turn, the one that failed most recently last.

    A deposed primary still accepts connections as read-write, so a fixed order could select it every time.
    """

    def __init__(self, url: str, url_name: str = "database_url") -> None:
        parameters = _parse_url(url, url_name)
        self._endpoints = _split_endpoints({name: parameters.pop(name, "") for name in _ENDPOINT_NAMES}, url_name)
        self._lock = threading.Lock()
        if parameters.get("sslrootcert", os.environ.get("PGSSLROOTCERT")) == "system":
            _export_system_trust_store()
        # libpq would go by the start-up parameters, which a pooler repeats from before a promotion.
        parameters["target_session_attrs"] = "any"
        defaults = {"connect_timeout": str(_CONNECT_TIMEOUT_SECONDS)}
        addresses = (
            endpoint.get(name, os.environ.get(f"PG{name.upper()}", ""))
            for endpoint in self._endpoints
            for name in ("host", "hostaddr")
        )
        # Only libpq reads a service file, so its host counts as remote.
        has_service = ("service" in parameters or "PGSERVICE" in os.environ) and "host" not in self._endpoints[0]
        if has_service or any(_is_remote_address(address) for address in ",".join(addresses).split(",")):
            # libpq's default falls back to plain text, and never verifies the server.
            defaults["sslmode"] = os.environ.get("PGSSLMODE", "verify-full")
        has_certificate = "sslcert" in parameters or "PGSSLCERT" in os.environ
        if not (has_certificate or os.access(os.path.expanduser("~"), os.X_OK)):
            # libpq refuses TLS if it may not look for ~/.postgresql/postgresql.crt, as under systemd's ProtectHome.
            defaults["sslcertmode"] = "disable"
        # Behind a pooler in transaction mode, a prepared statement stays on a session that another client gets next.
        self._parameters: dict[str, Any] = (
            defaults | parameters | {"prepare_threshold": None, "client_encoding": "UTF8"}
        )

    def open_connection(self, timeout_seconds: float) -> tuple[psycopg.Connection[Any], Endpoint]:
        """Raise psycopg.OperationalError unless a primary accepts within `timeout_seconds`."""
        future: Future[tuple[psycopg.Connection[Any], Endpoint]] = Future()
        threading.Thread(
            target=self._try_endpoints, args=(future, timeout_seconds), name="postgres-connect", daemon=True
        ).start()
        try:
            return future.result(timeout_seconds)
        except TimeoutError:
            # The attempt goes on, so that the order of the hosts improves for the next one.
            future.add_done_callback(lambda _: None if future.exception() else future.result()[0].close())
            raise psycopg.OperationalError("no primary accepted a connection in time") from None

    def record_failure(self, endpoint: Endpoint) -> None:
        with self._lock:
            self._endpoints = sorted(self._endpoints, key=lambda entry: entry == endpoint)

    def _try_endpoints(self, future: Future[tuple[psycopg.Connection[Any], Endpoint]], timeout_seconds: float) -> None:
        failures = []
        for endpoint in self._endpoints:
            try:
                parameters: dict[str, Any] = self._parameters | endpoint
                connection = psycopg.connect(**parameters)
                _check_writable(connection, max(timeout_seconds, _CONNECT_TIMEOUT_SECONDS))
            except psycopg.Error as error:
                failures.append(" ".join(str(error).split()))
                self.record_failure(endpoint)
            else:
                future.set_result((connection, endpoint))
                return
        future.set_exception(psycopg.OperationalError("; ".join(failures)))
