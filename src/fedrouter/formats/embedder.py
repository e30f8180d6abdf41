"""The pinned description of a federation's embedder."""

import re
from typing import Annotated

import msgspec

from fedrouter.formats.federation import MAX_DIMENSION, Digest, EmbeddingSpace, Name, NonNegativeInteger
from fedrouter.formats.signatures import compute_digest

EMBEDDER_FORMAT_VERSION = 2
ALLOWLIST_FILE_NAME = "allowlist.txt"

EmbedderName = Annotated[str, msgspec.Meta(pattern=r"^[\x21-\x7e]{1,80}\Z")]


class EmbedderFile(msgspec.Struct, frozen=True):
    """A file of a model: its path in the repository, its SHA-256 and its size in bytes."""

    name: Name
    digest: Digest
    size: NonNegativeInteger


class EmbedderSpec(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that determines a text's vector.

    `revision` is the hub's commit, or None for a model from a directory. `architecture` and `text_rule` are open
    sets, so that a release can decode a table whose embedder it cannot run. Format version 2 ends `files` with the
    allowlist. Version 1 has none, and embeds every word.
    """

    format_version: int = EMBEDDER_FORMAT_VERSION
    model: EmbedderName
    revision: Name | None
    architecture: Name
    text_rule: Name
    dimension: Annotated[int, msgspec.Meta(ge=2, le=MAX_DIMENSION)]
    files: tuple[EmbedderFile, ...]

    @property
    def allowlist(self) -> EmbedderFile | None:
        return next((file for file in self.files if file.name == ALLOWLIST_FILE_NAME), None)

    @property
    def embedding_space(self) -> EmbeddingSpace:
        digests = (file.digest for file in self.files if file.name != ALLOWLIST_FILE_NAME)
        space = create_embedding_space(self.model, self.dimension, self.text_rule, self.architecture, *digests)
        return create_filtered_space(space, self.allowlist.digest) if self.allowlist else space

    def replace_allowlist(self, allowlist: EmbedderFile) -> "EmbedderSpec":
        files = (*(file for file in self.files if file.name != ALLOWLIST_FILE_NAME), allowlist)
        return msgspec.structs.replace(self, format_version=EMBEDDER_FORMAT_VERSION, files=files)


DEFAULT_ALLOWLIST = EmbedderFile(
    ALLOWLIST_FILE_NAME, "583dc8099478066ead1274326698205d4a481a3de1a5de4d01477bcda5f410f3", 591_444
)


def create_embedding_space(model: str, dimension: int, *identity_terms: object) -> EmbeddingSpace:
    """`identity_terms` is whatever else changes the vectors; equal names must imply comparable vectors."""
    digest = compute_digest("\n".join(map(str, (model, dimension, *identity_terms))).encode())
    return EmbeddingSpace(f"{model}@{digest[:12]}", dimension)


def create_filtered_space(unfiltered_space: EmbeddingSpace, allowlist_digest: str) -> EmbeddingSpace:
    """Return the space of the same model's vectors for texts that hold only the words of an allowlist."""
    model, _, digest = unfiltered_space.name.rpartition("@")
    return create_embedding_space(model, unfiltered_space.dimension, digest, allowlist_digest)


def is_text_space(space: EmbeddingSpace) -> bool:
    """Return whether `create_embedding_space` gave the name. A federation of ready vectors chooses its own."""
    return bool(re.fullmatch(".+@[0-9a-f]{12}", space.name))


def changes_only_allowlist(old: EmbedderSpec | None, new: EmbedderSpec | None) -> bool:
    return bool(old and new and new.allowlist and old != new and old.replace_allowlist(new.allowlist) == new)


def adds_default_allowlist(old_space: EmbeddingSpace | None, new_space: EmbeddingSpace) -> bool:
    """Return whether `new_space` is `old_space` with the default filter. A table of one routes the other's vectors."""
    return old_space is not None and create_filtered_space(old_space, DEFAULT_ALLOWLIST.digest) == new_space
