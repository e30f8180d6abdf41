"""The gateway config: one TOML file. docs/gateway.md describes each setting."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import asdict

from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.firm_store.keys import Limits
from fedrouter.formats.federation import ModelName, Name
from fedrouter.formats.files import PathLike
from fedrouter.formats.identifiers import canonicalize_label, has_label
from fedrouter.formats.settings_files import load_settings_file
from fedrouter.integrations.messages import DEFAULT_MAX_ATTEMPTS, RoutingSettings
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.rules.providers import ClientSettings
from fedrouter.router.settings import (
    DEFAULT_AUDIT_RETENTION_DAYS,
    DEFAULT_EXPLORATION_RATE,
    DEFAULT_MAX_EXPLORATION_RATE,
    AuditFailurePolicy,
    get_default_name,
)

AUTO_MODEL = "auto"

_HeaderName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]+\Z")]


class EndpointSettings(ModelSettings, frozen=True, kw_only=True):
    """How to reach a model at one address. None stands for the upstream's value, or else the default."""

    base_url: str | None = None
    provider: Name | None = None
    model: str | None = None
    api_key_variable: str | None = None
    api_key_file: Path | None = None
    api_key_header: _HeaderName | None = None
    headers: dict[_HeaderName, Annotated[str, msgspec.Meta(pattern=r"^[ -~]*\Z")]] | None = None
    parameters: dict[str, Any] | None = None
    timeout_seconds: Annotated[float, msgspec.Meta(gt=0, le=86400)] | None = None
    ca_certificate: Path | None = None
    proxy: str | None = None
    allow_plain_http: bool | None = None
    uses_stated_cost: bool | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.api_key_variable and self.api_key_file:
            raise ValueError("api_key_variable and api_key_file are both set, expected one")


class UpstreamSettings(EndpointSettings, frozen=True, kw_only=True):
    """One `[upstreams.NAME]` table, where NAME is the model's name in the pool."""

    endpoints: tuple[EndpointSettings, ...] = ()

    def __post_init__(self) -> None:
        super().__post_init__()
        has_urls = [endpoint.base_url is not None for endpoint in self.endpoints]
        if (self.base_url is None) != bool(has_urls) or not all(has_urls):
            raise ValueError("expected base_url either here or in each of endpoints")
        for name, default in asdict(ModelSettings()).items():
            if any(getattr(endpoint, name) != default for endpoint in self.endpoints):
                raise ValueError(f"an endpoint has {name}, which applies to the whole model")

    def list_endpoints(self) -> list[EndpointSettings]:
        """Return each endpoint with this table's values where it has none. `headers` and `parameters` are merged."""
        return [self._complete_endpoint(endpoint) for endpoint in self.endpoints] or [self]

    def _complete_endpoint(self, endpoint: EndpointSettings) -> EndpointSettings:
        fields = {name: getattr(self, name) for name in EndpointSettings.__struct_fields__}
        if endpoint.api_key_variable or endpoint.api_key_file:
            fields |= {"api_key_variable": None, "api_key_file": None}
        for name, value in asdict(endpoint).items():
            if value is not None and name not in ModelSettings.__struct_fields__:
                fields[name] = merge_objects(fields[name], value)
        return EndpointSettings(**fields)


class NodeOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The `[node]` table: keywords of `Router`."""

    name: str = msgspec.field(default_factory=get_default_name)
    floor_directory: Path | None = None
    exploration_rate: float = DEFAULT_EXPLORATION_RATE
    max_exploration_rate: float = DEFAULT_MAX_EXPLORATION_RATE
    blend_path: Path | None = None
    audit_size_mib: int | None = None
    audit_retention_days: int = DEFAULT_AUDIT_RETENTION_DAYS
    on_audit_failure: AuditFailurePolicy = "drop"
    feedback_retention_days: int | None = None


class JudgeSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The `[judge]` table. docs/grading.md describes each setting."""

    model: ModelName
    # Off by default. It gives a firm without graders scores, but sends that share of requests to a second model, and
    # costs money. Turn it on where nobody posts feedback. See journal/grading.md.
    sample_rate: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    log_config: Path | None = None
    has_exclusions: bool = True
    waits_for_client: bool | None = None

    def __post_init__(self) -> None:
        if self.log_config is None and self.has_exclusions:
            raise ValueError("set log_config to the file with the firm's [exclude], or set has_exclusions = false")


class GatewayConfig(RoutingSettings, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    store_url: str | None = None
    embedder: EmbedderSettings | None = None
    upstreams: Annotated[dict[ModelName, UpstreamSettings], msgspec.Meta(min_length=1)]
    max_attempts: Annotated[int, msgspec.Meta(ge=1, le=64)] = DEFAULT_MAX_ATTEMPTS
    max_open_requests: Annotated[int, msgspec.Meta(ge=1)] = 8192
    max_request_mib: Annotated[int, msgspec.Meta(ge=1)] = 1024
    teams: Mapping[Name, Limits] = {}
    clients: Mapping[Name, ClientSettings] = {}
    requires_client: bool = False
    baseline_model: ModelName | None = None
    # Off by default, because it routes nothing. Turn it on to preview routing. See journal/holdout.md.
    shadow: bool = False
    # Off by default, because that share forgoes the saving. Turn it on to measure it. See journal/holdout.md.
    holdout_share: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = 0.0
    judge: JudgeSettings | None = None
    node: NodeOptions = msgspec.field(default_factory=NodeOptions)

    def __post_init__(self) -> None:
        if AUTO_MODEL in self.upstreams:
            raise ValueError(f"an upstream cannot be named {AUTO_MODEL!r}")
        if (self.shadow or self.holdout_share or self.baseline_model) and self.baseline_model not in self.upstreams:
            raise ValueError(f"baseline_model={self.baseline_model!r}, expected one of {list(self.upstreams)}")
        if len(set(map(canonicalize_label, self.teams))) < len(self.teams):
            raise ValueError(
                "two tables of [teams] differ only in letter case, spaces or zeros, expected one for each team"
            )
        if not all(has_label("client", name) for name in self.clients):
            raise ValueError("a table of [clients] is named like a missing value, such as None")
        if self.judge is not None and self.judge.model not in self.upstreams:
            raise ValueError(f"[judge] has model={self.judge.model!r}, expected one of {list(self.upstreams)}")


def load_gateway_config(path: PathLike, content: bytes | None = None) -> GatewayConfig:
    return load_settings_file(path, GatewayConfig, "gateway config", "expected one [upstreams.NAME] per model", content)


def merge_objects(base: Any, changes: Any) -> Any:
    """Return `changes`. If both are objects, the result also has the other members of `base`, at any depth."""
    if not (isinstance(base, dict) and isinstance(changes, dict)):
        return changes
    return base | {name: merge_objects(base.get(name), value) for name, value in changes.items()}
