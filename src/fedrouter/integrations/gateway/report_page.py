"""`GET /report`. A browser asks for the key, as the password of any user name."""

import asyncio
import time
from collections.abc import Callable
from urllib.parse import parse_qs

from fedrouter.errors import AuthenticationError, AuthorizationError, RetryLaterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import get_month
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import HttpError, RequestHead, encode_reply
from fedrouter.integrations.gateway.access import AccessControl, compute_credential_digest
from fedrouter.integrations.report.overview import UsageReader
from fedrouter.integrations.report.page import CONTENT_SECURITY_POLICY, render_page

_HEADER_LINES = (
    f"content-security-policy: {CONTENT_SECURITY_POLICY}; frame-ancestors 'none'\r\n"
    "cache-control: no-store\r\nreferrer-policy: no-referrer\r\nx-content-type-options: nosniff\r\n"
).encode()
_CHALLENGE_LINE = b'www-authenticate: Basic realm="fedrouter report", charset="UTF-8"\r\n'
# Each build takes a thread, and slows the worker's event loop.
_MAX_BUILD_COUNT = 2
_MAX_CLIENT_COUNT = 500


class ReportPage:
    def __init__(self, store: FirmStore, access: AccessControl, get_baseline_model: Callable[[], str | None]) -> None:
        self._store, self._access, self._get_baseline_model = store, access, get_baseline_model
        self._builds: set[asyncio.Future[str]] = set()

    def start_reply(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        try:
            self._access.get_grant(compute_credential_digest(head, accepts_password=True), "reporter")
        except (AuthenticationError, AuthorizationError):  # After a 403, a browser would keep sending the same key.
            message = "the report needs a key with role=reporter as the password, or as a bearer token"
            raise HttpError(401, AuthenticationError.code, message, _CHALLENGE_LINE) from None
        if len(self._builds) >= _MAX_BUILD_COUNT:
            raise RetryLaterError("the worker is building other reports", "overloaded")
        fields = {name: values[-1] for name, values in parse_qs(head.query.decode("latin-1")).items()}
        month, client = fields.get("month") or get_month(time.time()), fields.get("client", "").strip()[:128] or None
        build = asyncio.get_running_loop().run_in_executor(None, self._build_page, month, client)
        self._builds.add(build)
        build.add_done_callback(self._builds.discard)
        connection.reply_from_task(_encode_page(build))

    def _build_page(self, month: str, client: str | None) -> str:
        overview = UsageReader(self._store, None, month).read_overview(
            self._get_baseline_model(), client, _MAX_CLIENT_COUNT
        )
        return render_page(overview, is_served=True)


async def _encode_page(build: "asyncio.Future[str]") -> bytes:
    """The thread outlives a caller that leaves, so its build must keep counting."""
    return encode_reply(200, (await asyncio.shield(build)).encode(), b"text/html; charset=utf-8", _HEADER_LINES)
