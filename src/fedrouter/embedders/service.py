"""Checks the settings of an OpenAI-compatible service that receives query text: an embedder or a gateway's upstream."""

import os
import time
from email.utils import parsedate_to_datetime

from yarl import URL

from fedrouter.errors import InvalidInputError
from fedrouter.http.transport import is_loopback_host


def parse_http_url(text: str, setting_name: str) -> URL:
    try:
        url = URL(text)
        if url.scheme in ("http", "https") and url.host and url.port:
            return url
    except ValueError:
        pass
    raise InvalidInputError(f"{setting_name} must start with https:// or http:// and name a host")


def create_service_url(base_url: str, path: str, allow_plain_http: bool, has_proxy: bool = False) -> URL:
    """Return the URL of `path` under `base_url`. Text travels in plain HTTP on loopback only, unless allowed."""
    url = parse_http_url(base_url, "base_url")
    if url.user is not None:
        raise InvalidInputError("base_url contains a user name; use api_key_variable")
    if url.scheme == "http" and not allow_plain_http and (has_proxy or not is_loopback_host(url.host or "")):
        raise InvalidInputError(f"base_url with host={url.host} needs https://, or allow_plain_http = true")
    return url.with_path(url.path.rstrip("/") + path, keep_query=True)


def parse_retry_after(value: str) -> float:
    """Return the seconds to wait. RFC 9110 permits a number or a date; anything else gives 0."""
    try:
        return float(value) if value.isdecimal() else parsedate_to_datetime(value).timestamp() - time.time()
    except (ValueError, OverflowError):
        return 0


def create_request_headers(api_key_variable: str | None) -> dict[str, str]:
    headers = {"content-type": "application/json"}
    if api_key_variable:
        api_key = os.environ.get(api_key_variable, "").strip()
        if not api_key or not api_key.isascii() or not api_key.isprintable():
            raise InvalidInputError(
                f"the environment variable named by api_key_variable={api_key_variable!r} "
                "is not set to one line of printable ASCII"
            )
        headers["authorization"] = f"Bearer {api_key}"
    return headers
