"""The `[embedder]` table of a log config or a gateway config."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedrouter.formats.embedder import EmbedderName
from fedrouter.formats.federation import MAX_DIMENSION

# A token covers at least one byte, so this many bytes fit the 8,192 tokens of the OpenAI API in any language.
DEFAULT_MAX_BYTES = 8000


class EmbedderSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """docs/embedders.md describes each setting. `base_url` selects an endpoint; without it the model runs locally."""

    model: EmbedderName
    dimension: Annotated[int, msgspec.Meta(ge=2, le=MAX_DIMENSION)] | None = None
    max_bytes: Annotated[int, msgspec.Meta(ge=16, le=1_000_000)] = DEFAULT_MAX_BYTES
    allowlist: Path | None = None
    # False embeds every word, so centroids show names. It is for texts that name nobody; see journal/name-filter.md.
    filter_words: bool = True
    # For an endpoint.
    base_url: str | None = None
    api_key_variable: str | None = None
    deployment: str | None = None
    ca_certificate: Path | None = None
    allow_plain_http: bool = False
    timeout_seconds: Annotated[float, msgspec.Meta(gt=0, le=3600)] = 30.0
    # For a local model.
    directory: Path | None = None
    revision: str = "main"
    max_tokens: Annotated[int, msgspec.Meta(ge=8, le=32768)] = 256
    pooling: Literal["mean", "cls"] = "mean"
    thread_count: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None

    def __post_init__(self) -> None:
        if self.base_url and self.dimension is None:
            raise ValueError("an embedder with base_url needs dimension")
        if self.allowlist and not self.filter_words:
            raise ValueError("allowlist is set although filter_words is false")
