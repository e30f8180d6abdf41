"""The endpoints of a model: each has its own address, key, headers and fixed parameters."""

import functools
import math
from collections.abc import Container
from pathlib import Path
from typing import Any

import msgspec
from yarl import URL

from fedrouter.embedders.service import create_request_headers, create_service_url, parse_http_url
from fedrouter.errors import InvalidInputError
from fedrouter.http.client import HttpClient, HttpReply, encode_headers
from fedrouter.http.server.listeners import load_token
from fedrouter.http.transport import create_client_tls_context
from fedrouter.integrations.gateway.requests import ModelRequest
from fedrouter.integrations.gateway.settings import EndpointSettings, UpstreamSettings, merge_objects
from fedrouter.integrations.rules.apis import APIS, CHAT_API, MESSAGES_API, TOKEN_COUNT_PATH, Api
from fedrouter.integrations.rules.providers import ModelEndpoint
from fedrouter.integrations.rules.request_fields import UPSTREAM_FALLBACK_FIELDS, list_upstream_fallbacks
from fedrouter.integrations.rules.request_profile import create_profile
from fedrouter.integrations.rules.restrictions import FIELD_NAME

_DEFAULT_TIMEOUT_SECONDS = 600.0
# The gateway writes these itself.
_RESERVED_HEADERS = frozenset(
    ("host", "content-length", "content-type", "transfer-encoding", "accept-encoding", "connection", "user-agent")
)
# The gateway reads a reply, and applies a request's restrictions, by the request's own values of these.
_RESERVED_PARAMETERS = frozenset(
    ("model", "messages", "input", "stream", "stream_options", "n", "background", FIELD_NAME, *UPSTREAM_FALLBACK_FIELDS)
)
# The base URLs that have replied as a LiteLLM proxy, and those that have answered otherwise. A reload keeps them.
_litellm_urls: set[str] = set()
_other_urls: set[str] = set()


class Upstream(ModelEndpoint):
    """One endpoint of the pool's `model`, which the provider knows as `upstream_model`."""

    def __init__(self, model: str, settings: EndpointSettings, name: str | None = None) -> None:
        self.model = model
        self.timeout_seconds = settings.timeout_seconds or _DEFAULT_TIMEOUT_SECONDS
        self.uses_stated_cost = settings.uses_stated_cost is not False
        # `stream_options` makes a chat stream report its usage. It is sent from this time on.
        self.stream_options_time = math.inf if "stream_options" in settings.unsupported else -math.inf
        self._is_declared_direct = "disable_fallbacks" in settings.unsupported
        try:
            proxy = None if settings.proxy is None else parse_http_url(settings.proxy, "proxy")
            self._clients = {
                path: _create_client(settings, path, proxy) for path in (*(api.path for api in APIS), TOKEN_COUNT_PATH)
            }
            self._headers = _create_headers(settings)
            self._parameters = {api.name: _select_parameters(settings.parameters or {}, api) for api in APIS}
        except InvalidInputError as error:
            raise InvalidInputError(f"[upstreams.{name or model}]: {error}") from error
        self._base_url = str(settings.base_url)
        self._header_lines = {api.name: encode_headers(self._headers[api.name]) for api in APIS}
        profiles = [create_profile(api, self._parameters[api.name]) for api in APIS]
        self.max_output_tokens = max(profile.max_output_tokens for profile in profiles)
        self.service_tiers = tuple({tier for profile in profiles for tier in profile.service_tiers})
        url = URL(self._base_url)
        failure_domain = settings.provider or str(url.origin())
        super().__init__(name or model, settings.provider or str(url.host), settings.model or model, failure_domain)

    def send_request(
        self, request: ModelRequest, asks_for_usage: bool, may_reuse: bool = True, assumes_proxy: bool = False
    ) -> HttpReply:
        document = {**request.document, "model": self.upstream_model}
        if (assumes_proxy or self._base_url in _litellm_urls) and not list_upstream_fallbacks(document):
            document["disable_fallbacks"] = True
        for name, value in self._parameters[request.api.name].items():
            old_value = document.get(name) if isinstance(value, dict) else None
            old_value = msgspec.json.decode(old_value) if isinstance(old_value, msgspec.Raw) else old_value
            document[name] = merge_objects(old_value, value)
        if asks_for_usage:
            document["stream_options"] = {**(request.fields.get("stream_options") or {}), "include_usage": True}
        return self._post_document(request.api.path, request, document, may_reuse)

    def states_proxy_cost(self, request: ModelRequest) -> bool:
        """A LiteLLM proxy adds its own list price to the usage of a chat stream, and to no other."""
        return request.is_stream and request.api is CHAT_API and self._base_url in _litellm_urls

    def is_identified(self) -> bool:
        """Return whether a reply or the config has shown if this is a LiteLLM proxy."""
        return self._base_url in _other_urls or self._base_url in _litellm_urls or self._is_declared_direct

    def refuses_proxy_field(self, status: int, body: bytes) -> bool:
        """Return whether `disable_fallbacks` may have caused an error. Not every provider names an unknown field."""
        return status in (400, 422) and self._base_url not in _litellm_urls and b"litellm" not in body.lower()

    def record_head(self, status: int, headers: Container[bytes], may_lack_header: bool) -> None:
        """A fallback of a LiteLLM proxy would be in no record, and could reach a provider that is not allowed.

        `may_lack_header` holds for a stream that accepts the proxy's field: one that starts with a keep-alive has none.
        """
        if b"x-litellm-version" in headers:
            _litellm_urls.add(self._base_url)
        elif status == 200 and not may_lack_header:
            _other_urls.add(self._base_url)

    def send_token_count(self, request: ModelRequest) -> HttpReply:
        return self._post_document(TOKEN_COUNT_PATH, request, {**request.document, "model": self.upstream_model}, True)

    def _post_document(self, path: str, request: ModelRequest, document: dict[str, Any], may_reuse: bool) -> HttpReply:
        """A header of the endpoint replaces the caller's. The caller times the reply, by a clock that omits pauses."""
        lines = self._header_lines[request.api.name]
        for line in request.header_lines.splitlines(keepends=True):
            if line.partition(b":")[0].decode() not in self._headers[request.api.name]:
                lines += line
        return self._clients[path].post(lines, msgspec.json.encode(document), math.inf, may_reuse)


def create_upstreams(model: str, settings: UpstreamSettings) -> list[Upstream]:
    endpoints = settings.list_endpoints()
    return [
        Upstream(model, endpoint, f"{model}.endpoints[{index}]" if len(endpoints) > 1 else model)
        for index, endpoint in enumerate(endpoints)
    ]


def _create_headers(settings: EndpointSettings) -> dict[str, dict[str, str]]:
    """Return the headers of each API, with names in lower case."""
    own_headers = {name.lower(): value for name, value in (settings.headers or {}).items()}
    key_header = (settings.api_key_header or "").lower()
    if names := sorted(_RESERVED_HEADERS & {*own_headers, key_header}):
        raise InvalidInputError(f"the gateway sets the headers {names} itself")
    headers = create_request_headers(settings.api_key_variable)
    key = headers.pop("authorization", "").removeprefix("Bearer ")
    if settings.api_key_file is not None:
        key = load_token(settings.api_key_file).decode()
    if key_header and not key:
        raise InvalidInputError("api_key_header needs api_key_variable or api_key_file")
    if key:
        headers |= {key_header: key} if key_header else {"authorization": f"Bearer {key}"}
    messages_headers = {"x-api-key": key} if key and not key_header else {}
    return {api.name: headers | (messages_headers if api is MESSAGES_API else {}) | own_headers for api in APIS}


def _select_parameters(parameters: dict[str, Any], api: Api) -> dict[str, Any]:
    """A table with the name of an API holds the parameters for that API alone."""
    own_parameters = parameters.get(api.name, {})
    if not isinstance(own_parameters, dict):
        raise InvalidInputError(f"parameters.{api.name} must be a table")
    api_names = [entry.name for entry in APIS]
    selected: dict[str, Any] = merge_objects(
        {name: value for name, value in parameters.items() if name not in api_names}, own_parameters
    )
    extra_names = extra_body if isinstance(extra_body := selected.get("extra_body"), dict) else ()
    if names := sorted(_RESERVED_PARAMETERS & {*selected, *extra_names}):
        raise InvalidInputError(f"parameters cannot set {names}")
    return selected


def _create_client(settings: EndpointSettings, path: str, proxy: URL | None) -> HttpClient:
    url = create_service_url(str(settings.base_url), path, bool(settings.allow_plain_http), bool(proxy))
    certificate_path = settings.ca_certificate
    change_time = certificate_path.stat().st_mtime_ns if certificate_path and certificate_path.exists() else 0
    return _get_shared_client(url, certificate_path, proxy, change_time)


@functools.cache
def _get_shared_client(url: URL, ca_certificate: Path | None, proxy: URL | None, change_time: int) -> HttpClient:
    """The models of one provider share their connections, also across reloads. `change_time` is only a cache key."""
    is_tls = url.scheme == "https" or (proxy is not None and proxy.scheme == "https")
    return HttpClient(url, create_client_tls_context(is_tls, ca_certificate), proxy)
