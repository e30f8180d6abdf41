"""Turns the operator's choice of an embedder into its pinned specification and files.

The embedders import NumPy, which the admin commands avoid, so each function imports them when it needs them.
"""

from collections.abc import Iterator
from pathlib import Path

from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import NewEmbeddingSpace
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import DEFAULT_DIMENSION, DEFAULT_EMBEDDING_SPACE_NAME, EmbeddingSpace


def resolve_embedding_space(
    embedder_name: str | None, space_name: str | None, dimension: int | None, allowlist: Path | None = None
) -> NewEmbeddingSpace:
    """Interpret the options `--embedder`, `--embedding-space`, `--dimension` and `--allowlist`. This may download."""
    if embedder_name is None:
        if allowlist is not None:
            raise InvalidInputError("--allowlist needs an embedder; a configured one has `allowlist` in [embedder]")
        name = DEFAULT_EMBEDDING_SPACE_NAME if space_name is None else space_name
        return NewEmbeddingSpace(EmbeddingSpace(name, DEFAULT_DIMENSION if dimension is None else dimension))
    if space_name is not None:
        raise InvalidInputError("an embedder names its own space, so give either it or --embedding-space")
    from fedrouter.embedders import resolve_embedder

    spec = resolve_embedder(embedder_name, dimension, allowlist=allowlist)
    return NewEmbeddingSpace(spec.embedding_space, spec)


def read_embedder_files(spec: EmbedderSpec | None) -> Iterator[bytes]:
    if spec is not None:
        from fedrouter.embedders import fetch_embedder_files

        yield from (path.read_bytes() for path in fetch_embedder_files(spec).values())
