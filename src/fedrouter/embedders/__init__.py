"""Text embedders. Clients, nodes and gateways share them, so logged and live queries embed identically."""

from fedrouter.embedders.base import Embedder, EmbedderError, estimate_token_count
from fedrouter.embedders.loading import create_embedder, load_embedder, resolve_embedder
from fedrouter.embedders.messages import extract_query_text
from fedrouter.embedders.model_files import fetch_embedder_files
from fedrouter.embedders.settings import EmbedderSettings

__all__ = [
    "Embedder",
    "EmbedderError",
    "EmbedderSettings",
    "create_embedder",
    "estimate_token_count",
    "extract_query_text",
    "fetch_embedder_files",
    "load_embedder",
    "resolve_embedder",
]
