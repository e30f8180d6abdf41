"""HTTP calls to the coordinators, with failover between their URLs."""

import ipaddress
import random
import ssl
import time
from collections.abc import Mapping
from types import TracebackType
from typing import Self, TypeVar

import httpx
import msgspec

from fedrouter.errors import FedRouterError, InvalidInputError, RetryLaterError, create_remote_error
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.messages import ErrorReply

ReplyT = TypeVar("ReplyT")

DEFAULT_RETRY_SECONDS = 60.0
DEFAULT_TIMEOUT_SECONDS = 15.0
CONNECT_TIMEOUT_SECONDS = 1.5
MAX_BACKOFF_SECONDS = 1.0


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def decode_error_reply(http_status: int, body: bytes) -> FedRouterError:
    """Return the exception for an error reply, which may come from a proxy and then has no JSON body."""
    try:
        detail = msgspec.json.decode(body, type=ErrorReply).error
    except (msgspec.DecodeError, UnicodeError):
        return create_remote_error(http_status, "http_error", f"the server replied with http_status={http_status}")
    return create_remote_error(http_status, detail.code, detail.message)


class CoordinatorConnection:
    """Sends idempotent requests to the first coordinator that answers, and stays with it until it fails."""

    def __init__(self, credentials: Credentials, retry_seconds: float = DEFAULT_RETRY_SECONDS) -> None:
        self.credentials = credentials
        self._retry_seconds = retry_seconds
        self._urls = [httpx.URL(url.rstrip("/")) for url in credentials.coordinator_urls]
        for url in self._urls:
            if url.scheme != "https" and not is_loopback_host(url.host):
                raise InvalidInputError(f"coordinator_url={url} is not on loopback, so it must use https")
        self._url_index = random.randrange(len(self._urls))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if any(url.scheme == "https" for url in self._urls):
            context.load_default_certs()
            if credentials.ca_certificate:
                context.load_verify_locations(cadata=credentials.ca_certificate)
        # Plain HTTP is for loopback only, so it must not reach a proxy named by the environment.
        self._client = httpx.Client(
            headers={"authorization": f"Bearer {credentials.token}"}, verify=context, mounts={"http://": None}
        )

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | msgspec.Struct | None = None,
        *,
        parameters: Mapping[str, str | int | float] | None = None,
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
        timeout = httpx.Timeout(timeout_seconds, connect=CONNECT_TIMEOUT_SECONDS)
        deadline = time.monotonic() + (self._retry_seconds if retry_seconds is None else retry_seconds)
        backoff_seconds = 0.05
        while True:
            for _ in self._urls:
                url = self._urls[self._url_index]
                try:
                    response = self._client.request(
                        method, f"{url}{path}", content=content, headers=headers, params=parameters, timeout=timeout
                    )
                except httpx.RequestError as error:
                    failure: FedRouterError = RetryLaterError(f"{type(error).__name__}: {error}")
                else:
                    if response.is_success:
                        return response
                    failure = decode_error_reply(response.status_code, response.content)
                    if not isinstance(failure, RetryLaterError):
                        raise failure
                self._url_index = (self._url_index + 1) % len(self._urls)
            if time.monotonic() + backoff_seconds > deadline:
                raise RetryLaterError(f"{method} {url}{path} failed: {failure}", failure.code)
            time.sleep(random.uniform(backoff_seconds / 2, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def fetch_json(
        self, method: str, path: str, reply_type: type[ReplyT], body: bytes | msgspec.Struct | None = None
    ) -> ReplyT:
        """Call `send_request` and decode the reply as `reply_type`."""
        try:
            return msgspec.json.decode(self.send_request(method, path, body).content, type=reply_type)
        except msgspec.DecodeError as error:
            raise RetryLaterError(f"{method} {path} returned an unexpected reply: {error}") from error

    def close(self) -> None:
        self._client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        self.close()
