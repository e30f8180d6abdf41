"""HTTP calls to the coordinators, with failover between their URLs.

A paused coordinator still accepts connections, and a timeout short enough to notice it would abort slow uploads.
So a request without incoming bytes triggers a probe of `/readyz`. If the probe fails, it is also sent to the
next URL, and the first reply counts. A poll has heartbeats and needs no probe: probes from thousands of nodes would
keep a busy coordinator from ever catching up. See journal/coordinator-failover.md and journal/table-distribution.md.
"""

import functools
import ipaddress
import math
import queue
import random
import ssl
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from types import TracebackType
from typing import Self, TypeVar

import httpx
import msgspec

from fedrouter.errors import FedRouterError, InvalidInputError, RetryLaterError, create_remote_error
from fedrouter.formats.changes import MAX_CHANGE_LOG_SIZE, Change, ChangeLog, load_change_log, split_changes
from fedrouter.formats.commands import (
    MAX_RETURNED_REVOCATION_COUNT,
    SetUrl,
    apply_url_commands,
    is_revocation,
    read_url_commands,
)
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import inherit_owner, lock_directory
from fedrouter.formats.messages import HEARTBEAT_SECONDS, PROTOCOL_HEADERS, TIME_HEADER_NAME, ErrorReply, TablePoll

ReplyT = TypeVar("ReplyT")

DEFAULT_RETRY_SECONDS = 60.0
DEFAULT_TIMEOUT_SECONDS = 15.0
MAX_BACKOFF_SECONDS = 0.5
PROBE_INTERVAL_SECONDS = 0.3
MAX_PROBE_INTERVAL_SECONDS = 0.9
PROBE_TIMEOUT_SECONDS = 0.7
# Without any byte for this long, a poll also goes to the next URL. Each such event doubles the timeout for a while.
SILENCE_TIMEOUT_SECONDS = HEARTBEAT_SECONDS + 0.8
SILENCE_BACKOFF_SECONDS = 60.0
# After one to two times this, a connection tries its first URL again, so that a restarted coordinator gets its share.
FAILBACK_SECONDS = 120.0
RETURN_INTERVAL_SECONDS = 60.0
# A coordinator verifies and adopts this many bytes of changes well within DEFAULT_TIMEOUT_SECONDS.
CHANGE_BATCH_SIZE = MAX_CHANGE_LOG_SIZE // 8

# The least `contact_timeout_seconds` that allows several SYN packets and a handshake.
MIN_CONTACT_TIMEOUT_SECONDS = 5.0

# No request is abandoned sooner, so a coordinator that answers promptly still gets it.
_MIN_ABANDON_SECONDS = 1.0
_ABANDON_CHECK_SECONDS = 0.1
_LOST_URLS_SUFFIX = ".urls.json"

# By public key: the URL commands that this process has seen. They apply to all of its connections.
_url_commands: dict[str, dict[Change, SetUrl]] = {}

# A 2xx response, or the reason for its absence.
_Outcome = httpx.Response | Exception
# Takes the URL, and a function to call whenever bytes of the reply arrive.
_SendAttempt = Callable[[str, Callable[[], None]], _Outcome]


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def create_client_tls_context(is_used: bool, ca_certificate: Path | str | None) -> ssl.SSLContext:
    """Return a context that trusts the system's CAs and `ca_certificate`, which is a PEM file or PEM text.

    Loading certificates is slow, so a context for plain HTTP, with `is_used` false, trusts nothing.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if is_used:
        context.load_default_certs()
        try:
            if isinstance(ca_certificate, Path):
                context.load_verify_locations(ca_certificate)
            elif ca_certificate:
                context.load_verify_locations(cadata=ca_certificate)
        except (OSError, TypeError) as error:
            source = f"={str(ca_certificate)!r}" if isinstance(ca_certificate, Path) else " in the credentials"
            raise InvalidInputError(f"ca_certificate{source} is not a PEM certificate: {error}") from error
    return context


_get_shared_tls_context = functools.cache(create_client_tls_context)


@functools.lru_cache(maxsize=256)
def parse_coordinator_url(text: str) -> str:
    """Return the URL without a trailing slash. Tokens travel in plain HTTP on loopback only."""
    try:
        url = httpx.URL(text)
    except httpx.InvalidURL as error:
        raise InvalidInputError(f"coordinator_url={text!r} is invalid: {error}") from error
    if url.scheme not in ("http", "https") or not url.host:
        raise InvalidInputError(f"coordinator_url={text!r} must start with https:// or http:// and name a host")
    if url.scheme == "http" and not is_loopback_host(url.host):
        raise InvalidInputError(f"coordinator_url={text} is not on loopback, so it must use https")
    return str(url).rstrip("/")


def record_url_commands(public_key: str, log: ChangeLog) -> None:
    if url_commands := read_url_commands(log.changes, public_key):
        _url_commands[public_key] = _url_commands.get(public_key, {}) | url_commands


def load_change_file(path: Path, public_key: str) -> ChangeLog:
    """Return a member's copy of the change log, and apply its URL commands to this process's connections."""
    record_url_commands(public_key, load_change_log(path.with_suffix(_LOST_URLS_SUFFIX)))
    record_url_commands(public_key, log := load_change_log(path))
    return log


def save_change_file(path: Path, public_key: str, log: ChangeLog) -> None:
    """Replace a member's copy. URL commands that `log` lacks stay beside it, because only an operator returns them."""
    urls_path = path.with_suffix(_LOST_URLS_SUFFIX)
    load_change_file(path, public_key)
    if lost_changes := _url_commands.get(public_key, {}).keys() - set(log.changes):
        ChangeLog(tuple(sorted(lost_changes))).save(urls_path)
    log.save(path)
    if not lost_changes:
        urls_path.unlink(missing_ok=True)


def decode_error_reply(http_status: int, body: bytes) -> FedRouterError:
    """Return the exception for an error reply, which may come from a proxy and then has no JSON body."""
    try:
        detail = msgspec.json.decode(body, type=ErrorReply).error
    except (msgspec.DecodeError, UnicodeError):
        return create_remote_error(http_status, "http_error", f"the server replied with http_status={http_status}")
    return create_remote_error(http_status, detail.code, detail.message)


def is_proxy_outage(http_status: int, error: FedRouterError) -> bool:
    """Only fedrouter's own refusal is final. A proxy without a backend may answer with any status but 413."""
    return error.code == "http_error" and http_status != 413


def _create_transport(url: str, context: ssl.SSLContext) -> httpx.HTTPTransport:
    """Use the environment's proxy, except for plain HTTP, which is for loopback only."""
    proxies, address = urllib.request.getproxies(), httpx.URL(url)
    is_direct = address.scheme == "http" or urllib.request.proxy_bypass(address.netloc.decode())
    proxy = None if is_direct else proxies.get("https") or proxies.get("all")
    try:
        return httpx.HTTPTransport(verify=context, proxy=proxy and (proxy if "://" in proxy else f"http://{proxy}"))
    except (ImportError, ValueError, httpx.InvalidURL) as error:
        raise InvalidInputError(
            f"HTTPS_PROXY or ALL_PROXY names no usable HTTP proxy; change it, or add {address.host} to NO_PROXY"
        ) from error


class _ObservedStream(httpx.SyncByteStream):
    def __init__(self, stream: httpx.SyncByteStream, on_data: Callable[[], None]) -> None:
        self._stream = stream
        self._on_data = on_data

    def __iter__(self) -> Iterator[bytes]:
        self._on_data()
        for chunk in self._stream:
            self._on_data()
            yield chunk

    def close(self) -> None:
        self._stream.close()


def decode_reply(response: httpx.Response, reply_type: type[ReplyT]) -> ReplyT:
    try:
        return msgspec.json.decode(response.content, type=reply_type)
    except msgspec.DecodeError as error:
        raise RetryLaterError(f"{response.url.path} returned an unexpected reply: {error}") from error


class _Attempts:
    """The attempts of one request, at most one per URL at a time. A reply is (URL, final outcome).

    Each wait calls `check_abandoned` at intervals with the latest failure. Its exception ends the request.
    """

    def __init__(
        self,
        send_attempt: _SendAttempt,
        is_ready: Callable[[str], bool] | None,
        check_abandoned: Callable[[RetryLaterError], None] | None,
    ) -> None:
        self._send_attempt = send_attempt
        self._is_ready = is_ready
        self._check_abandoned = check_abandoned
        self._outcomes: queue.SimpleQueue[tuple[str, _Outcome]] = queue.SimpleQueue()
        self._pending_urls: set[str] = set()
        self._probe_times: dict[str, float] = {}
        self._receiving_url = ""
        self.failure = RetryLaterError("no coordinator answered")

    def try_url(self, url: str, interval_seconds: float) -> tuple[str, _Outcome] | None:
        """Return a reply, or None once `url` has failed, or has become silent and not ready."""
        if url in self._pending_urls:
            return None
        self._pending_urls.add(url)
        self._schedule_probe(url, interval_seconds)
        if self._is_ready is None and self._check_abandoned is None:
            self._run_attempt(url)
        else:
            threading.Thread(target=self._run_attempt, args=(url,), daemon=True).start()
        if self._is_ready is None:
            return self._take_reply(None)
        while (reply := self._take_reply(self._get_probe_delay(url))) is None and url in self._pending_urls:
            if self._get_probe_delay(url) == 0:
                if not self._is_ready(url) and self._get_probe_delay(url) == 0:
                    return self._take_reply(0)
                interval_seconds = min(2 * interval_seconds, MAX_PROBE_INTERVAL_SECONDS)
                self._schedule_probe(url, interval_seconds)
        return reply

    def wait_for_reply(self, timeout_seconds: float | None) -> tuple[str, _Outcome] | None:
        """Wait for a late attempt. Without `timeout_seconds`, wait until all attempts have ended."""
        reply = None if timeout_seconds is None else self._take_reply(timeout_seconds)
        while timeout_seconds is None and reply is None and self._pending_urls:
            reply = self._take_reply(None)
        return reply

    def _schedule_probe(self, url: str, delay_seconds: float) -> None:
        self._probe_times[url] = time.monotonic() + delay_seconds

    def _get_probe_delay(self, url: str) -> float:
        return max(0.0, self._probe_times[url] - time.monotonic())

    def _run_attempt(self, url: str) -> None:
        self._outcomes.put((url, self._send_attempt(url, functools.partial(self._record_data, url))))

    def _record_data(self, url: str) -> None:
        """End the attempt if another one is already receiving, so that a table is not downloaded twice."""
        if (
            self._receiving_url not in ("", url)
            and self._get_probe_delay(self._receiving_url) > 0
            and self._receiving_url in self._pending_urls
        ):
            raise RetryLaterError(f"{url} answered after {self._receiving_url}")
        self._receiving_url = url
        self._schedule_probe(url, SILENCE_TIMEOUT_SECONDS)

    def _take_outcome(self, timeout_seconds: float | None) -> tuple[str, _Outcome]:
        """Raise queue.Empty after `timeout_seconds`."""
        if self._check_abandoned is None:
            return self._outcomes.get(timeout=timeout_seconds)
        deadline = time.monotonic() + (math.inf if timeout_seconds is None else timeout_seconds)
        while True:
            try:
                return self._outcomes.get(timeout=min(max(deadline - time.monotonic(), 0), _ABANDON_CHECK_SECONDS))
            except queue.Empty:
                self._check_abandoned(self.failure)
                if time.monotonic() >= deadline:
                    raise

    def _take_reply(self, timeout_seconds: float | None) -> tuple[str, _Outcome] | None:
        try:
            url, outcome = self._take_outcome(timeout_seconds)
        except queue.Empty:
            return None
        self._pending_urls.remove(url)
        if not isinstance(outcome, RetryLaterError):
            return url, outcome
        # A coordinator's own explanation says more than another's refused connection.
        if self.failure.code == RetryLaterError.code or outcome.code != RetryLaterError.code:
            self.failure = outcome
        return None


class CoordinatorConnection:
    """Sends idempotent requests to the first coordinator that answers, and stays with it for FAILBACK_SECONDS.

    A request is abandoned, also during an attempt, if no coordinator has answered any within `contact_timeout_seconds`
    of the first. Once `stop_event` is set, so is each slow request except a PUT.
    """

    def __init__(
        self,
        credentials: Credentials,
        retry_seconds: float = DEFAULT_RETRY_SECONDS,
        *,
        contact_timeout_seconds: float = math.inf,
        stop_event: threading.Event | None = None,
    ) -> None:
        self.credentials = credentials
        self._contact_timeout_seconds, self._stop_event = contact_timeout_seconds, stop_event
        self._first_request_time = math.inf
        self._retry_seconds = retry_seconds
        self._clients: dict[str, httpx.Client] = {}
        self._urls: list[str] = []
        self._current_url, self._failback_time = self._refresh_urls()[0], 0.0
        self._silence_seconds = self._backoff_end_time = self._next_return_time = 0.0
        self._mutex, self._request_count, self._is_closed = threading.Lock(), 0, False

    @contextmanager
    def use_retry_time(self, retry_seconds: float) -> Iterator[Self]:
        """Give the requests in the block this default for `retry_seconds`."""
        old_seconds, self._retry_seconds = self._retry_seconds, retry_seconds
        try:
            yield self
        finally:
            self._retry_seconds = old_seconds

    def list_urls(self) -> list[str]:
        """Return the credential's URLs, with those that the operators have added and without those removed."""
        urls = list(dict.fromkeys(map(parse_coordinator_url, self.credentials.coordinator_urls)))
        return apply_url_commands(urls, _url_commands.get(self.credentials.public_key, {}))

    def update_urls(self, log: ChangeLog) -> None:
        record_url_commands(self.credentials.public_key, log)

    def _refresh_urls(self) -> list[str]:
        if set(urls := self.list_urls()) != set(self._urls):
            for url in set(urls) - self._clients.keys():
                context = _get_shared_tls_context(url.startswith("https"), self.credentials.ca_certificate)
                self._clients = {**self._clients, url: httpx.Client(transport=_create_transport(url, context))}
            # With one order for all, the members of a failed coordinator would all move to the same other one.
            random.shuffle(urls)
            self._urls = urls
        return self._urls

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | msgspec.Struct | None = None,
        *,
        parameters: Mapping[str, str | int | float] | None = None,
        extra_headers: Mapping[str, str] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        retry_seconds: float | None = None,
    ) -> httpx.Response:
        """Return a 2xx response. Every URL is tried at least once.

        Raises RetryLaterError, with the outcome unknown, if no coordinator answers within `retry_seconds`, and
        another FedRouterError if one refuses the request.
        """
        is_message = isinstance(body, msgspec.Struct)
        content = msgspec.json.encode(body) if isinstance(body, msgspec.Struct) else body
        headers = {"content-type": "application/json" if is_message else "application/octet-stream"}
        headers.update(PROTOCOL_HEADERS | dict(extra_headers or {}), authorization=f"Bearer {self.credentials.token}")
        is_poll = isinstance(body, TablePoll)

        def send_attempt(url: str, on_data: Callable[[], None]) -> _Outcome:
            try:
                with (
                    self._use_client(url) as client,
                    client.stream(
                        method,
                        url + path,
                        content=content,
                        headers=headers | {TIME_HEADER_NAME: str(get_time_ms())},
                        params=parameters,
                        # Connecting gets the whole timeout: a shorter one never succeeds on a congested link, and a
                        # busy server still computes an abandoned handshake. Probes find another coordinator sooner.
                        timeout=timeout_seconds,
                    ) as response,
                ):
                    assert isinstance(response.stream, httpx.SyncByteStream)
                    if response.is_success:  # An error must not end an attempt that another coordinator answers.
                        self._contact_timeout_seconds = math.inf
                        response.stream = _ObservedStream(response.stream, on_data)
                    response.read()
            except httpx.RequestError as error:
                return RetryLaterError(f"{url}: {type(error).__name__}: {error}")
            except Exception as error:  # Raised again on the caller's thread.
                return error
            if response.is_success and not response.headers.get("content-type", "").startswith("text/html"):
                return response
            refusal = decode_error_reply(response.status_code, response.content)
            return RetryLaterError(f"{url}: {refusal}") if is_proxy_outage(response.status_code, refusal) else refusal

        def create_error(failure: RetryLaterError) -> RetryLaterError:
            return RetryLaterError(f"{method} {path.partition('?')[0]} failed: {failure}", failure.code)

        def check_abandoned(failure: RetryLaterError) -> None:
            is_stopped = self._stop_event is not None and self._stop_event.is_set() and method != "PUT"
            is_absent = time.monotonic() >= self._first_request_time + self._contact_timeout_seconds
            if (is_stopped or is_absent) and time.monotonic() >= start_time + _MIN_ABANDON_SECONDS:
                raise create_error(failure) from None

        urls, start_time = self._refresh_urls(), time.monotonic()
        self._first_request_time = min(self._first_request_time, start_time)
        is_ready = self._record_silence if is_poll else self._is_ready
        may_abandon = self._stop_event is not None or self._contact_timeout_seconds < math.inf
        attempts = _Attempts(
            send_attempt, is_ready if len(urls) > 1 else None, check_abandoned if may_abandon else None
        )
        deadline = start_time + (self._retry_seconds if retry_seconds is None else retry_seconds)
        backoff_seconds = 0.05
        if time.monotonic() >= self._failback_time:
            self._current_url = urls[0]
        while True:
            start_index = urls.index(self._current_url) if self._current_url in urls else 0
            for url in urls[start_index:] + urls[:start_index]:
                interval_seconds = self._get_silence_timeout() if is_poll else PROBE_INTERVAL_SECONDS
                if (reply := attempts.try_url(url, interval_seconds)) is not None:
                    break
            else:
                is_expired = time.monotonic() + backoff_seconds > deadline
                reply = attempts.wait_for_reply(None if is_expired else backoff_seconds * random.uniform(0.5, 1))
                if reply is None and is_expired:
                    raise create_error(attempts.failure)
            if reply is not None:
                if reply[0] != self._current_url:
                    self._failback_time = time.monotonic() + random.uniform(1, 2) * FAILBACK_SECONDS
                self._current_url, outcome = reply
                if isinstance(outcome, Exception):
                    raise outcome
                return outcome
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def _get_silence_timeout(self) -> float:
        return self._silence_seconds if time.monotonic() < self._backoff_end_time else SILENCE_TIMEOUT_SECONDS

    def _record_silence(self, url: str) -> bool:
        """Stand in for a failed probe."""
        self._silence_seconds = 2 * self._get_silence_timeout()
        self._backoff_end_time = time.monotonic() + SILENCE_BACKOFF_SECONDS
        return False

    def _is_ready(self, url: str) -> bool:
        try:
            with self._use_client(url) as client:
                return client.get(f"{url}/readyz", timeout=PROBE_TIMEOUT_SECONDS).is_success
        except httpx.RequestError:
            return False

    def fetch_json(
        self, method: str, path: str, reply_type: type[ReplyT], body: bytes | msgspec.Struct | None = None
    ) -> ReplyT:
        """Call `send_request` and decode the reply as `reply_type`."""
        return decode_reply(self.send_request(method, path, body), reply_type)

    def fetch_file(self, digest: str) -> bytes:
        """Download a file of the federation's embedder. The caller verifies `digest`."""
        return self.send_request("GET", f"/v1/files/{digest}").content

    def exchange_changes(self, log: ChangeLog, retry_seconds: float = 0) -> ChangeLog:
        """Give the coordinator a copy of the change log, and return the current log.

        Of a copy above CHANGE_BATCH_SIZE, only what the coordinator lacks is sent, in batches.
        """

        def send_changes(batch: ChangeLog) -> ChangeLog:
            return decode_reply(self.send_request("POST", "/v1/changes", batch, retry_seconds=retry_seconds), ChangeLog)

        self.update_urls(log)
        if len(msgspec.json.encode(log)) <= CHANGE_BATCH_SIZE:
            current_log = send_changes(log)
        else:
            current_log = send_changes(ChangeLog())
            for batch in split_changes(set(log.changes).difference(current_log.changes), CHANGE_BATCH_SIZE):
                current_log = send_changes(batch)
        self.update_urls(current_log)
        return current_log

    def return_revocations(self, log: ChangeLog) -> None:
        """Offer the latest revocations to a coordinator that refuses the token, which a restore may have lost."""
        revocations = ChangeLog(tuple(filter(is_revocation, log.changes))[-MAX_RETURNED_REVOCATION_COUNT:])
        if revocations.changes and time.monotonic() >= self._next_return_time:
            # The coordinator reads only a few of these requests at a time.
            self._next_return_time = time.monotonic() + random.uniform(0, RETURN_INTERVAL_SECONDS / 6)
            with suppress(FedRouterError):
                self.send_request("POST", "/v1/revocations", revocations, retry_seconds=0)
                self._next_return_time = time.monotonic() + RETURN_INTERVAL_SECONDS

    def update_change_file(self, path: Path, retry_seconds: float = 0) -> None:
        """Call `exchange_changes` with the copy in `path`, and bring that copy up to date."""
        old_log = load_change_file(path, self.credentials.public_key)
        while (log := self.exchange_changes(old_log, retry_seconds)) != old_log:
            # The caller may hold the lock of `path.parent` for its own output.
            (lock_path := path.with_name(f".{path.name}.lock")).touch(mode=0o600)
            inherit_owner(lock_path)
            with lock_directory(lock_path):
                if (stored_log := load_change_log(path)) == old_log:
                    save_change_file(path, self.credentials.public_key, log)
                    return
            # Another process has saved its reply meanwhile, which may be the later one.
            old_log = stored_log

    def close(self) -> None:
        """Close the sockets once no request uses them.

        A thread that still waits for a TLS reply would otherwise write to the next file that gets its descriptor.
        """
        self._is_closed = True
        self._change_request_count(0)

    @contextmanager
    def _use_client(self, url: str) -> Iterator[httpx.Client]:
        self._change_request_count(1)
        try:
            yield self._clients[url]
        finally:
            self._change_request_count(-1)

    def _change_request_count(self, change: int) -> None:
        with self._mutex:
            self._request_count += change
            if self._is_closed and not self._request_count:
                for client in self._clients.values():
                    client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        self.close()
