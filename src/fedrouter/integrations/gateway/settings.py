"""The gateway config: one TOML file. docs/gateway.md describes each setting."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.formats.federation import ModelName
from fedrouter.formats.files import PathLike
from fedrouter.formats.settings_files import load_settings_file
from fedrouter.integrations.messages import DEFAULT_MAX_ATTEMPTS, RoutingSettings
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.router.settings import (
    DEFAULT_AUDIT_SIZE_MIB,
    DEFAULT_EXPLORATION_RATE,
    DEFAULT_MAX_EXPLORATION_RATE,
    AuditFailurePolicy,
    get_default_name,
)

AUTO_MODEL = "auto"


class UpstreamSettings(ModelSettings, frozen=True, kw_only=True):
    """One `[upstreams.NAME]` table, where NAME is the model's name in the pool."""

    base_url: str
    model: str | None = None
    api_key_variable: str | None = None
    timeout_seconds: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 600.0
    ca_certificate: Path | None = None
    proxy: str | None = None
    allow_plain_http: bool = False


class NodeOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The `[node]` table: keywords of `Router`."""

    name: str = msgspec.field(default_factory=get_default_name)
    floor_directory: Path | None = None
    exploration_rate: float = DEFAULT_EXPLORATION_RATE
    max_exploration_rate: float = DEFAULT_MAX_EXPLORATION_RATE
    blend_path: Path | None = None
    audit_size_mib: int = DEFAULT_AUDIT_SIZE_MIB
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
    judge: JudgeSettings | None = None
    node: NodeOptions = msgspec.field(default_factory=NodeOptions)

    def __post_init__(self) -> None:
        if AUTO_MODEL in self.upstreams:
            raise ValueError(f"an upstream cannot be named {AUTO_MODEL!r}")
        if self.judge is not None and self.judge.model not in self.upstreams:
            raise ValueError(f"[judge] has model={self.judge.model!r}, expected one of {list(self.upstreams)}")


def load_gateway_config(path: PathLike) -> GatewayConfig:
    return load_settings_file(path, GatewayConfig, "gateway config", "expected one [upstreams.NAME] per model")
