"""Releases up to 0.3.4 embedded every word. Their spaces of text continue under the default allowlist."""

from fedrouter.formats.admin_messages import NewEmbeddingSpace
from fedrouter.formats.embedder import DEFAULT_ALLOWLIST, create_filtered_space, is_text_space


def add_default_allowlist(space: NewEmbeddingSpace) -> NewEmbeddingSpace:
    """`space` is from such a release. Return it unchanged unless it is that of a named or a configured embedder."""
    if not is_text_space(space.embedding_space):
        return space
    return NewEmbeddingSpace(
        create_filtered_space(space.embedding_space, DEFAULT_ALLOWLIST.digest),
        space.embedder and space.embedder.replace_allowlist(DEFAULT_ALLOWLIST),
    )
