"""The gateway config: one TOML file. docs/gateway.md describes each setting."""

import functools
import os
import ssl
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from yarl import URL

from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import ModelName
from fedrouter.formats.files import PathLike
from fedrouter.formats.settings_files import load_settings_file
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT, MAX_COST_WEIGHT
from fedrouter.router.settings import (
    DEFAULT_AUDIT_SIZE_MIB,
    DEFAULT_MAX_EXPLORATION_RATE,
    AuditFailurePolicy,
    get_default_name,
)
from fedrouter.transport import is_loopback_host

AUTO_MODEL = "auto"


class UpstreamSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """One `[upstreams.NAME]` table, where NAME is the model's name in the pool."""

    base_url: str
    model: str | None = None
    api_key_variable: str | None = None
    context_tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None
    timeout_seconds: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 600.0
    ca_certificate: Path | None = None
    proxy: str | None = None
    allow_plain_http: bool = False

    def __post_init__(self) -> None:
        url = _parse_url(self.base_url, "base_url")
        if url.user is not None:
            raise ValueError("base_url contains a user name; use api_key_variable")
        is_local = is_loopback_host(url.host or "") and self.proxy is None
        if url.scheme == "http" and not is_local and not self.allow_plain_http:
            raise ValueError(f"base_url with host={url.host} needs https://, or allow_plain_http = true")
        if self.proxy is not None:
            _parse_url(self.proxy, "proxy")

    def read_api_key(self) -> str | None:
        if self.api_key_variable is None:
            return None
        api_key = os.environ.get(self.api_key_variable, "").strip()
        if not api_key or not api_key.isascii() or not api_key.isprintable():
            raise InvalidInputError(
                f"the environment variable named by api_key_variable={self.api_key_variable!r} "
                "is not set to one line of printable ASCII"
            )
        return api_key

    def create_tls_context(self) -> ssl.SSLContext | None:
        """Return None if only the system's CAs are trusted."""
        return None if self.ca_certificate is None else _load_tls_context(self.ca_certificate)


class NodeOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The `[node]` table: keywords of `Router`."""

    name: str = msgspec.field(default_factory=get_default_name)
    floor_directory: Path | None = None
    exploration_rate: float = 0.0
    max_exploration_rate: float = DEFAULT_MAX_EXPLORATION_RATE
    blend_path: Path | None = None
    audit_size_mib: int = DEFAULT_AUDIT_SIZE_MIB
    on_audit_failure: AuditFailurePolicy = "drop"


class GatewayConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    format_version: Literal[1] = 1
    embedder: EmbedderSettings
    upstreams: Annotated[dict[ModelName, UpstreamSettings], msgspec.Meta(min_length=1)]
    cost_weight: Annotated[float, msgspec.Meta(ge=0, le=MAX_COST_WEIGHT)] = DEFAULT_COST_WEIGHT
    max_attempts: Annotated[int, msgspec.Meta(ge=1, le=64)] = 3
    node: NodeOptions = msgspec.field(default_factory=NodeOptions)

    def __post_init__(self) -> None:
        if AUTO_MODEL in self.upstreams:
            raise ValueError(f"an upstream cannot be named {AUTO_MODEL!r}")


def load_gateway_config(path: PathLike) -> GatewayConfig:
    return load_settings_file(path, GatewayConfig, "gateway config", "expected [embedder] and [upstreams.NAME]")


def _parse_url(text: str, setting_name: str) -> URL:
    url = URL(text)
    if url.scheme not in ("http", "https") or not url.host:
        raise ValueError(f"{setting_name} must start with https:// or http:// and name a host")
    return url


@functools.cache
def _load_tls_context(ca_path: Path) -> ssl.SSLContext:
    """Upstreams share connections only if they share the context."""
    context = ssl.create_default_context()
    try:
        context.load_verify_locations(ca_path)
    except OSError as error:
        raise InvalidInputError(f"cannot load ca_certificate={str(ca_path)!r}: {error}") from error
    return context
