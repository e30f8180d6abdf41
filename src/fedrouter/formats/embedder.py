"""The pinned description of a federation's embedder."""

from typing import Annotated

import msgspec

from fedrouter.formats.federation import MAX_DIMENSION, Digest, EmbeddingSpace, Name, NonNegativeInteger
from fedrouter.formats.signatures import compute_digest

EMBEDDER_FORMAT_VERSION = 1

EmbedderName = Annotated[str, msgspec.Meta(pattern=r"^[\x21-\x7e]{1,80}\Z")]


class EmbedderFile(msgspec.Struct, frozen=True):
    """A file of a model: its path in the repository, its SHA-256 and its size in bytes."""

    name: Name
    digest: Digest
    size: NonNegativeInteger


class EmbedderSpec(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that determines a text's vector.

    `revision` is the hub's commit, or None for a model from a directory. `architecture` and `text_rule` are open
    sets, so that a release can decode a table whose embedder it cannot run.
    """

    format_version: int = EMBEDDER_FORMAT_VERSION
    model: EmbedderName
    revision: Name | None
    architecture: Name
    text_rule: Name
    dimension: Annotated[int, msgspec.Meta(ge=2, le=MAX_DIMENSION)]
    files: tuple[EmbedderFile, ...]

    @property
    def embedding_space(self) -> EmbeddingSpace:
        digests = (file.digest for file in self.files)
        return create_embedding_space(self.model, self.dimension, self.text_rule, self.architecture, *digests)


def create_embedding_space(model: str, dimension: int, *identity_terms: object) -> EmbeddingSpace:
    """`identity_terms` is whatever else changes the vectors; equal names must imply comparable vectors."""
    digest = compute_digest("\n".join(map(str, (model, dimension, *identity_terms))).encode())
    return EmbeddingSpace(f"{model}@{digest[:12]}", dimension)
