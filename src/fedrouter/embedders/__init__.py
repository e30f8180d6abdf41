"""Text embedders. The client and the gateway share them, so logged and live queries embed identically."""

from fedrouter.embedders.base import Embedder
from fedrouter.embedders.messages import extract_query_text
from fedrouter.embedders.settings import EmbedderSettings

__all__ = ["Embedder", "EmbedderSettings", "create_embedder", "extract_query_text"]


def create_embedder(settings: EmbedderSettings) -> Embedder:
    """Return the embedder for an endpoint if `settings.base_url` is set, and a local one otherwise."""
    if settings.base_url:
        from fedrouter.embedders.endpoint import EndpointEmbedder

        return EndpointEmbedder(settings, settings.base_url)
    from fedrouter.embedders.local import LocalEmbedder

    return LocalEmbedder(settings)
