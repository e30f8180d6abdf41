"""`GET /report`. A browser asks for the key, as the password of any user name."""

import asyncio
import time
from collections.abc import Callable
from urllib.parse import parse_qs

from fedrouter.errors import AuthenticationError, AuthorizationError
from fedrouter.formats.usage import get_month
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import HttpError, RequestHead, encode_reply
from fedrouter.integrations.gateway.access import AccessControl
from fedrouter.integrations.gateway.report_process import PageRequest, build_page
from fedrouter.integrations.report.page import CONTENT_SECURITY_POLICY
from fedrouter.router.settings import NodeSettings

_HEADER_LINES = (
    f"content-security-policy: {CONTENT_SECURITY_POLICY}; frame-ancestors 'none'\r\n"
    "cache-control: no-store\r\nreferrer-policy: no-referrer\r\nx-content-type-options: nosniff\r\n"
).encode()
_CHALLENGE_LINE = b'www-authenticate: Basic realm="fedrouter report", charset="UTF-8"\r\n'
# Each build takes a process.
_MAX_BUILD_COUNT = 2


class ReportPage:
    def __init__(self, node: NodeSettings, access: AccessControl, get_baseline_model: Callable[[], str | None]) -> None:
        self._node, self._access, self._get_baseline_model = node, access, get_baseline_model
        self._builds: set[asyncio.Future[str]] = set()

    def start_reply(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        try:
            self._access.get_grant(self._access.find_digest(head, accepts_password=True), "reporter")
        except (AuthenticationError, AuthorizationError):  # After a 403, a browser would keep sending the same key.
            message = "the report needs a key with role=reporter as the password, or as a bearer token"
            return connection.send_reply(
                _encode_error(HttpError(401, AuthenticationError.code, message, _CHALLENGE_LINE))
            )
        if len(self._builds) >= _MAX_BUILD_COUNT:
            error = HttpError(503, "overloaded", "the worker is building other reports", b"retry-after: 1\r\n")
            return connection.send_reply(_encode_error(error))
        fields = {name: values[-1] for name, values in parse_qs(head.query.decode("latin-1")).items()}
        month, client = fields.get("month") or get_month(time.time()), fields.get("client", "").strip()[:128] or None
        node, baseline_model = self._node, self._get_baseline_model()
        request = PageRequest(node.store_url, str(node.data_directory), month, baseline_model, client)
        build = asyncio.get_running_loop().run_in_executor(None, build_page, request)
        self._builds.add(build)
        build.add_done_callback(self._builds.discard)
        connection.reply_from_task(_encode_page(build))


async def _encode_page(build: "asyncio.Future[str]") -> bytes:
    """The process outlives a caller that leaves, so its build must keep counting."""
    try:
        page = await asyncio.shield(build)
    except HttpError as error:
        return _encode_error(error)
    return encode_reply(200, page.encode(), b"text/html; charset=utf-8", _HEADER_LINES)


def _encode_error(error: HttpError) -> bytes:
    """A person reads this."""
    content = f"The report is not available: {error}\n".encode()
    return encode_reply(error.http_status, content, b"text/plain; charset=utf-8", error.headers + _HEADER_LINES)
